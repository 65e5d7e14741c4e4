package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import io.roundpack.model.ReadOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads what restricts the host of each row: its groups and its pin. */
final class RuleReader {
    record RowRules(
            @Nullable String affinityGroup,
            List<String> antiAffinityGroups,
            @Nullable String currentHost,
            boolean pinned) {}

    private final Table table;
    private final ColumnHeaders headers;
    private final ReadOptions options;
    private final InputErrors errors;
    private final List<Cell> names;
    private final List<List<String>> affinityGroups;
    private final List<List<String>> antiAffinityGroups;
    private final List<Optional<String>> hosts;

    /** {@code hosts} has the current host of each row. */
    RuleReader(
            Table table,
            ColumnHeaders headers,
            List<Cell> names,
            List<Optional<String>> hosts,
            ReadOptions options,
            InputErrors errors) {
        this.table = table;
        this.headers = headers;
        this.options = options;
        this.errors = errors;
        this.names = names;
        this.hosts = hosts;
        affinityGroups = readGroups(ColumnHeaders.AFFINITY_GROUP);
        antiAffinityGroups = readGroups(ColumnHeaders.ANTI_AFFINITY_GROUP);
    }

    /** Returns the rules of each row, given its cluster. */
    List<RowRules> readRules(List<Optional<String>> clusters) {
        List<RvTools.Rules> clusterRules = (options.rvtools()
                        ? RvTools.readRules(table, clusters, options, errors)
                        : Optional.<List<RvTools.Rules>>empty())
                .orElse(Collections.nCopies(names.size(), RvTools.Rules.NONE));
        List<Boolean> flagPins = readPins(ColumnHeaders.PINNED);
        List<Boolean> hostPins = readPins(ColumnHeaders.PINNED_HOST);
        ImplicitRules implicitRules = new ImplicitRules(
                table,
                names,
                hosts,
                createTagGroups(affinityGroups, Lists.transform(clusterRules, RvTools.Rules::affinity)),
                createTagGroups(antiAffinityGroups, Lists.transform(clusterRules, RvTools.Rules::antiAffinity)),
                options,
                errors);
        List<RowRules> rules = new ArrayList<>();
        for (int index = 0; index < names.size(); index++) {
            List<String> affinity = joinGroups(
                    joinGroups(
                            affinityGroups.get(index), clusterRules.get(index).affinity()),
                    implicitRules.getAffinityGroups(index));
            if (affinity.size() > 1) {
                errors.addError(names.get(index)
                        .createError("has several affinity groups, in its affinity_group, rules or tags. Keep one."));
            }
            rules.add(new RowRules(
                    Iterables.getFirst(affinity, null),
                    joinGroups(
                            joinGroups(
                                    antiAffinityGroups.get(index),
                                    clusterRules.get(index).antiAffinity()),
                            implicitRules.getAntiAffinityGroups(index)),
                    hosts.get(index).orElse(null),
                    flagPins.get(index) || hostPins.get(index) || implicitRules.isPinned(index)));
        }
        checkSeparators(
                ColumnHeaders.AFFINITY_GROUP,
                Lists.transform(
                        rules, rule -> Stream.ofNullable(rule.affinityGroup()).toList()),
                Lists.transform(clusterRules, RvTools.Rules::affinity),
                clusters);
        checkSeparators(
                ColumnHeaders.ANTI_AFFINITY_GROUP,
                Lists.transform(rules, RowRules::antiAffinityGroups),
                Lists.transform(clusterRules, RvTools.Rules::antiAffinity),
                clusters);
        return rules;
    }

    /**
     * Refuses the groups of one cluster that differ only in separators. A row without a cluster may be in any. The names of {@code
     * clusterRules} are exported, so two of them are two groups.
     */
    private void checkSeparators(
            String column,
            List<List<String>> groups,
            List<List<String>> clusterRules,
            List<Optional<String>> clusters) {
        ListMultimap<Optional<String>, Cell> cellsByCluster = LinkedListMultimap.create();
        SetMultimap<Optional<String>, String> rulesByCluster = HashMultimap.create();
        SetMultimap<Optional<String>, String> groupsByCluster = LinkedHashMultimap.create();
        for (int index = 0; index < names.size(); index++) {
            Optional<String> cluster = clusters.get(index);
            rulesByCluster.putAll(cluster, clusterRules.get(index));
            for (String group : groups.get(index)) {
                if (groupsByCluster.put(cluster, group) && !rulesByCluster.containsEntry(cluster, group)) {
                    cellsByCluster.put(
                            cluster,
                            new Cell(
                                    names.get(index).row(),
                                    column,
                                    TagGroups.removeTagKey(group),
                                    /* isNumeric= */ false));
                }
            }
        }
        for (Optional<String> cluster : groupsByCluster.keySet()) {
            List<Cell> cells = Stream.of(cluster, Optional.<String>empty())
                    .distinct()
                    .flatMap(key -> cellsByCluster.get(key).stream())
                    .toList();
            LabelChecker.checkSeparators(cells, rulesByCluster.get(cluster), options, errors);
        }
    }

    private TagGroups createTagGroups(List<List<String>> columnGroups, List<List<String>> clusterRules) {
        return new TagGroups(Iterables.concat(Iterables.concat(columnGroups, clusterRules)), errors);
    }

    private static List<String> joinGroups(List<String> groups, List<String> moreGroups) {
        if (moreGroups.isEmpty()) {
            return groups;
        }
        Set<String> joined = new LinkedHashSet<>(groups);
        joined.addAll(moreGroups);
        return List.copyOf(joined);
    }

    private List<List<String>> readGroups(String column) {
        Optional<List<Cell>> cells = headers.readOptionalColumn(table, column);
        if (cells.isEmpty()) {
            return Collections.nCopies(names.size(), List.of());
        }
        List<List<String>> groups = new LabelReader(options, errors)
                .parseGroups(cells.get(), column.equals(ColumnHeaders.ANTI_AFFINITY_GROUP));
        new PartnerGroups(names, options, errors).checkColumn(headers.getHeader(column), cells.get(), groups);
        return groups;
    }

    void checkAffinityWithinClusters(List<Optional<String>> rowClusters) {
        Map<String, Integer> firstIndexes = new HashMap<>();
        for (int index = 0; index < names.size(); index++) {
            for (String group : affinityGroups.get(index)) {
                firstIndexes.putIfAbsent(group, index);
                int firstIndex = firstIndexes.getOrDefault(group, index);
                if (!rowClusters.get(firstIndex).equals(rowClusters.get(index))) {
                    errors.addError(names.get(index)
                            .createError(
                                    "is in another cluster than its affinity_group",
                                    " (" + quoteText(group) + ", first used in row "
                                            + names.get(firstIndex).row() + ")."));
                }
            }
        }
    }

    private List<Boolean> readPins(String column) {
        List<Boolean> pins = new ArrayList<>(Collections.nCopies(names.size(), false));
        List<Cell> cells = headers.readOptionalColumn(table, column).orElse(List.of());
        for (int index = 0; index < cells.size(); index++) {
            try {
                pins.set(index, parsePin(cells.get(index), hosts.get(index)));
            } catch (RowException e) {
                errors.addError(e);
            }
        }
        return pins;
    }

    /** A pin is the current host's name or, in the column pinned, a flag. */
    private boolean parsePin(Cell cell, Optional<String> host) {
        boolean acceptsFlags = cell.column().equals(ColumnHeaders.PINNED);
        if (LabelChecker.isEmpty(cell.text(), options) || (acceptsFlags && Flags.isFalse(cell.text()))) {
            return false;
        }
        if (host.isEmpty()) {
            throw cell.createError("pins a VM that has no current_host.");
        }
        if (!cell.text().equals(host.get()) && !(acceptsFlags && Flags.isTrue(cell.text()))) {
            throw cell.createError(
                    acceptsFlags
                            ? "must be true, yes or 1, or else false, no, 0 or empty"
                            : "must be empty or the VM's current_host",
                    acceptsFlags ? "." : " (" + quoteText(host.get()) + "), since a pinned VM never moves.");
        }
        return true;
    }
}
