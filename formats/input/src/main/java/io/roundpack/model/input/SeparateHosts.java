package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.ShellArguments.quoteArgument;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import io.roundpack.model.ReadOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Refuses a cluster with a host that an unused column of the VM table shows to be standalone, or the target of a replication. */
final class SeparateHosts {
    static final Pattern CLUSTERED_HEADER = Pattern.compile("isclustered");

    private static final Pattern STANDALONE_HEADER = Pattern.compile("((vm)?host)?isstandalone");
    private static final Pattern PARENT_HEADER = Pattern.compile("((vm)?host)?parent");
    private static final Pattern REPLICATION_HEADER = Pattern.compile("replicationmode");
    private static final Pattern REPLICATION_MODE = Pattern.compile("(?i)primary|(extended ?)?replica");

    /** A row on a planned host. */
    private record Entry(Cell cell, String vmName, String host) {}

    private final Table table;
    private final List<Cell> names;
    private final List<String> hosts;
    private final Clusters clusters;
    private final ReadOptions options;
    private final InputErrors errors;

    /** {@code names} and {@code hosts} have an element for each row of {@code table}. */
    SeparateHosts(
            Table table,
            List<Cell> names,
            List<String> hosts,
            Clusters clusters,
            ReadOptions options,
            InputErrors errors) {
        this.table = table;
        this.names = names;
        this.hosts = hosts;
        this.clusters = clusters;
        this.options = options;
        this.errors = errors;
    }

    /** {@code plannedHosts} include those without a row. */
    void checkColumns(List<String> plannedHosts) {
        Multiset<Optional<String>> hostCounts =
                HashMultiset.create(Lists.transform(plannedHosts, clusters::getHostCluster));
        checkClusters(
                STANDALONE_HEADER,
                cluster -> hostCounts.count(cluster) > 1,
                entries -> checkStandaloneHosts(entries, Flags::isTrue));
        checkClusters(
                PARENT_HEADER,
                cluster -> cluster.isEmpty() && hostCounts.count(cluster) > 1,
                entries -> checkStandaloneHosts(entries, text -> StandaloneHosts.isDefaultParent(text, options)));
        // A member of a named cluster may have only VMs that are not clustered.
        checkClusters(CLUSTERED_HEADER, Optional::isEmpty, entries -> {
            if (entries.stream().anyMatch(entry -> Flags.isTrue(entry.cell.text()))) {
                checkStandaloneHosts(entries, Flags::isFalse);
            }
        });
        checkClusters(REPLICATION_HEADER, cluster -> true, this::checkReplicas);
    }

    private void checkClusters(
            Pattern header, Predicate<Optional<String>> clusterCondition, Consumer<List<Entry>> checker) {
        for (List<Cell> cells : RuleColumns.listCheckedColumns(table, header, options)) {
            List<Entry> entries = IntStream.range(0, cells.size())
                    .mapToObj(index ->
                            new Entry(cells.get(index), names.get(index).text(), hosts.get(index)))
                    .toList();
            Multimaps.asMap(Multimaps.index(entries, entry -> clusters.getHostCluster(entry.host)))
                    .forEach((cluster, clusterEntries) -> {
                        if (clusterCondition.test(cluster)) {
                            checker.accept(clusterEntries);
                        }
                    });
        }
    }

    private void checkStandaloneHosts(List<Entry> entries, Predicate<String> isStandalone) {
        Multimaps.asMap(Multimaps.index(entries, Entry::host)).values().stream()
                .filter(rows -> rows.stream().allMatch(entry -> isStandalone.test(entry.cell.text())))
                .findFirst()
                .ifPresent(rows -> addError(rows.get(0), "may be standalone"));
    }

    /** Hyper-V replicates a VM only to a server outside its cluster. */
    private void checkReplicas(List<Entry> entries) {
        Map<String, Entry> firstCopies = new HashMap<>();
        for (Entry entry : entries) {
            if (REPLICATION_MODE.matcher(entry.cell.text()).matches()) {
                Entry first = firstCopies.computeIfAbsent(entry.vmName, name -> entry);
                if (!first.host.equals(entry.host) && !first.cell.text().equalsIgnoreCase(entry.cell.text())) {
                    addError(
                            entry,
                            "replicates " + quoteText(entry.vmName) + " with " + quoteText(first.host)
                                    + ", so they are in different clusters");
                    return;
                }
            }
        }
    }

    private void addError(Entry entry, String problem) {
        Cell cell = entry.cell;
        errors.addColumnError(
                "row " + cell.row() + ": " + quoteText(cell.text()) + " in the column " + quoteText(cell.column())
                        + " shows that host " + quoteText(entry.host) + " " + problem
                        + ". Write each host's cluster in a column cluster, or its own name if it is standalone. Only if every VM can move to every host, pass --ignore-column "
                        + quoteArgument(cell.column()) + ".");
    }
}
