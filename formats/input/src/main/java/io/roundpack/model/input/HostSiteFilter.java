package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies a filter on a site to the hosts, whose cell may also have a rack, or be empty. A text that fails {@code isPart} counts as empty, and {@code partResolver} gives the values of the VMs that a text stands for. */
record HostSiteFilter(
        RowFilter filter,
        Table table,
        String nameHeader,
        @Nullable String clusterHeader,
        Predicate<String> isPart,
        Function<String, List<String>> partResolver) {

    /** A host with an empty cell is in the site of its VMs, or else in that of its cluster. */
    void removeRows(VmColumns vmColumns, InputErrors errors) {
        List<Cell> cells = table.readFilterColumn(filter.header());
        // If no host passes, its location is of another kind, such as a rack.
        if (HostZones.isLocationHeader(filter.header()) && cells.stream().allMatch(cell -> isMarked(cell.text()))) {
            return;
        }
        List<Cell> names = table.readFilterColumn(nameHeader);
        List<String> clusters = clusterHeader == null
                ? Collections.nCopies(cells.size(), "")
                : Lists.transform(table.readFilterColumn(clusterHeader), Cell::text);
        SetMultimap<String, Boolean> marksByVmHost = HashMultimap.create();
        if (cells.stream().anyMatch(this::isUnknown) && vmColumns.hasColumn(filter.header())) {
            Streams.forEachPair(
                    vmColumns.readCurrentHosts().stream(),
                    vmColumns.readTexts(filter.header()).stream(),
                    (host, site) -> {
                        if (!site.isEmpty()) {
                            marksByVmHost.put(host, filter.marksRow(site));
                        }
                    });
        }
        List<Set<Boolean>> ownMarks = Streams.zip(
                        cells.stream(),
                        names.stream(),
                        (cell, name) ->
                                isUnknown(cell) ? marksByVmHost.get(name.text()) : Set.of(isMarked(cell.text())))
                .toList();
        SetMultimap<String, Boolean> marksByCluster = HashMultimap.create();
        Streams.forEachPair(clusters.stream(), ownMarks.stream(), marksByCluster::putAll);
        Set<Integer> removedRows = new HashSet<>();
        for (int index = 0; index < cells.size(); index++) {
            Set<Boolean> marks = ownMarks.get(index);
            // The hosts of a plan without clusters have been one cluster.
            if (marks.isEmpty() && (!clusters.get(index).isEmpty() || table.hasColumn(NextHostsCsv.ACTION_HEADER))) {
                marks = marksByCluster.get(clusters.get(index));
            }
            boolean isUndecided = ownMarks.get(index).isEmpty() && marks.size() != 1;
            if (isUndecided ? isInclusion() : !marks.contains(false)) {
                removedRows.add(cells.get(index).row());
            } else if (isUndecided && cells.get(index).text().isEmpty() && marksByCluster.containsValue(true)) {
                errors.addError(names.get(index)
                        .createError(
                                "has no " + quoteText(filter.header()) + ", so " + filter.option() + " may apply to it",
                                ". Fill in that cell."));
            }
        }
        table.removeRows(removedRows);
    }

    private boolean isInclusion() {
        return filter.option().equals(RowFilter.INCLUDE);
    }

    /** An empty cell is a value if the filter names it. */
    private boolean isUnknown(Cell cell) {
        return (cell.text().isEmpty() || !isPart.test(cell.text())) && filter.marksRow(cell.text()) == isInclusion();
    }

    private boolean isMarked(String text) {
        String site = HostZones.isLocationHeader(filter.header()) ? RackPositions.removePosition(text) : "";
        Stream<String> texts = site.isEmpty() ? Stream.of(text) : Stream.of(text, site);
        return isInclusion()
                ? Stream.concat(texts, partResolver.apply(text).stream()).allMatch(filter::marksRow)
                : texts.anyMatch(filter::marksRow);
    }
}
