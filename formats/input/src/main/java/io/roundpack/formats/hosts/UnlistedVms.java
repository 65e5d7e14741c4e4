package io.roundpack.formats.hosts;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.ShellArguments.quoteArgument;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.Streams;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import io.roundpack.formats.binding.Binding;
import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.binding.VmFields;
import io.roundpack.formats.table.InputErrors;
import io.roundpack.formats.table.Table;
import io.roundpack.formats.vms.RepeatedRows;
import io.roundpack.formats.vms.RowFilter;
import io.roundpack.formats.vms.RowRoles;
import io.roundpack.model.Host;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Refuses the hosts that report more VMs than the VM table has for them, because their load is unknown. A host that no row names is
 * closed instead.
 *
 * <p>If every host of a cluster reports exactly one more, that is a system VM, such as the controller that Nutanix omits from its lists.
 */
public final class UnlistedVms {
    /** Fewer hosts may each lack one VM by coincidence. */
    private static final int MIN_SYSTEM_VM_HOST_COUNT = 3;

    /** What the two files say about one host. */
    private static final class HostRows {
        private final HostsFile.Entry entry;
        private final int reportedCount;
        private Optional<String> cluster;
        private int runningCount;

        /** This and {@link #stoppedVcpuCount} are NaN if a row has no plain number. */
        private double runningVcpuCount;

        private double stoppedVcpuCount;

        /** Each row that is not running, as its cells in the columns of states. */
        private final Multiset<List<String>> stoppedStates = HashMultiset.create();

        HostRows(HostsFile.Entry entry) {
            this.entry = entry;
            reportedCount = entry.vmCount().count();
            cluster = entry.location().formatKey();
        }

        boolean isComparable() {
            return entry.vmCount().isKnown()
                    && entry.host().state() != Host.State.UNAVAILABLE
                    && (reportedCount == 0 || hasRows());
        }

        boolean hasRows() {
            return runningCount + stoppedStates.size() > 0;
        }

        /** Only its rows may show the cluster of a host. */
        boolean mayBeInCluster(Optional<String> other) {
            return cluster.isEmpty() || cluster.equals(other);
        }

        /** A count below the host's total omits some state, and the rows show which only if they reach that total. */
        boolean mayCountStoppedRows() {
            return !entry.vmCount().excludesStopped()
                    && entry.vmCount().totalCount() <= Math.max(reportedCount, runningCount + stoppedStates.size());
        }

        boolean hasExactVcpuCount() {
            int vcpuCount = entry.vmCount().vcpuCount();
            return vcpuCount == runningVcpuCount || vcpuCount == runningVcpuCount + stoppedVcpuCount;
        }

        /** Returns false if the count of VMs decides whether the rows are complete. */
        boolean hasUnlistedVcpus() {
            int surplusCount = reportedCount - runningCount;
            // Of several states, such as stopped and template, the host may count only some.
            double maxVcpuCount = runningVcpuCount + (stoppedStates.elementSet().size() > 1 ? stoppedVcpuCount : 0);
            return (!entry.vmCount().isKnown()
                            || (mayCountStoppedRows() && surplusCount > 0 && surplusCount <= stoppedStates.size()))
                    && !hasExactVcpuCount()
                    && entry.vmCount().vcpuCount() > maxVcpuCount;
        }

        int countRows(Set<List<String>> uncountedStates) {
            return !mayCountStoppedRows()
                    ? runningCount
                    : runningCount
                            + Multisets.filter(stoppedStates, state -> !uncountedStates.contains(state))
                                    .size();
        }
    }

    private UnlistedVms() {}

    /**
     * Compares the count of each host of {@code hosts} with its rows.
     *
     * @param table all rows of the VM table
     * @param hostNames the current host of each of those rows
     * @return for an observation, the hosts without a row that report only their system VM
     */
    public static Set<String> checkCounts(
            HostsFile hosts, Table table, List<Optional<String>> hostNames, RowRoles roles, InputErrors errors) {
        List<HostsFile.Entry> inventory = hosts.entries();
        Binding binding = hosts.vmBinding();
        if (inventory.stream()
                .noneMatch(entry -> entry.runsVms() || entry.vmCount().vcpuCount() > 0)) {
            return Set.of();
        }
        Map<String, HostRows> hostsByKey = new LinkedHashMap<>();
        inventory.forEach(entry -> hostsByKey.put(entry.host().name().toLowerCase(Locale.ROOT), new HostRows(entry)));
        List<String> hostKeys = hostNames.stream()
                .map(name -> name.orElse("").toLowerCase(Locale.ROOT))
                .toList();
        Set<Integer> repeatedRows = RepeatedRows.findRows(
                table.selectRows(row -> true), binding, hostKeys, roles, hosts.options(), new InputErrors());
        Optional<Integer> countColumn = binding.findColumn(VmFields.COUNT).map(BoundColumn::index);
        Optional<Integer> clusterColumn = binding.findColumn(VmFields.CLUSTER).map(BoundColumn::index);
        Optional<Integer> cpuColumn = binding.findResourceColumn("cpu").map(BoundColumn::index);
        List<Integer> stateColumns = Stream.concat(
                        binding.listColumns(VmFields.STATE).stream().map(BoundColumn::index),
                        RowFilter.parseFilters(hosts.options().reading()).stream()
                                .filter(filter -> filter.getRole() == RowRoles.Role.STOPPED)
                                .map(filter -> table.getColumnIndex(filter.header())))
                .toList();
        Streams.forEachPair(table.getRows().stream(), hostKeys.stream(), (row, key) -> {
            HostRows host = hostsByKey.get(key);
            if (host == null || repeatedRows.contains(row.number())) {
                return;
            }
            host.cluster =
                    host.cluster.or(() -> clusterColumn.map(row::getField).filter(name -> !name.isEmpty()));
            int copyCount = Ints.constrainToRange(
                    countColumn
                            .map(row::getField)
                            .map(Doubles::tryParse)
                            .orElse(1.0)
                            .intValue(),
                    1,
                    HostVmCount.MAX_COUNT);
            double vcpuCount = copyCount
                    * cpuColumn.map(row::getField).map(Doubles::tryParse).orElse(Double.NaN);
            if (roles.isRunning(row.number())) {
                host.runningVcpuCount += vcpuCount;
                host.runningCount += copyCount;
            } else {
                host.stoppedVcpuCount += vcpuCount;
                host.stoppedStates.add(stateColumns.stream().map(row::getField).toList(), copyCount);
            }
        });
        boolean isObservation = hosts.options().reading().isObservation();
        List<HostRows> rowlessHosts = hostsByKey.values().stream()
                .filter(host -> isObservation && !host.hasRows())
                .toList();
        Set<String> idleHosts = checkHosts(
                hostsByKey.values().stream().filter(HostRows::isComparable).toList(), rowlessHosts, errors);
        checkVcpuCounts(
                hostsByKey.values().stream()
                        .filter(host -> host.entry.vmCount().vcpuCount() > 0
                                && host.entry.host().state() != Host.State.UNAVAILABLE
                                && host.entry.host().state() != Host.State.OFF)
                        .toList(),
                errors);
        return idleHosts;
    }

    /** The totals may include reservations, so they count only if those of at least half of {@code hosts} equal the sums of their rows. */
    private static void checkVcpuCounts(List<HostRows> hosts, InputErrors errors) {
        if (2 * hosts.stream().filter(HostRows::hasExactVcpuCount).count() >= hosts.size()) {
            hosts.stream()
                    .filter(HostRows::hasUnlistedVcpus)
                    .forEach(
                            host -> errors.addColumnError(
                                    host.entry.origin() + ": host "
                                            + quoteText(host.entry.host().name())
                                            + " reports more vCPUs in use ("
                                            + host.entry.vmCount().vcpuCount() + ") than its running rows have ("
                                            + Math.round(host.runningVcpuCount)
                                            + "), so the VM table may lack a VM. Export all VMs, and select among them with --exclude."
                                            + " Only if the others are per-host agents or no longer run, ignore that column of the hosts."));
        }
    }

    /** Returns those of {@code rowlessHosts} that report only a system VM. They count toward the size of their cluster. */
    private static Set<String> checkHosts(List<HostRows> hosts, List<HostRows> rowlessHosts, InputErrors errors) {
        Map<Optional<String>, Boolean> hasSystemVmsByCluster = new HashMap<>();
        Set<List<String>> fileStates = findUncountedStates(hosts, /* systemVmCount= */ 0);
        for (Collection<HostRows> cluster :
                Multimaps.index(hosts, host -> host.cluster).asMap().values()) {
            Optional<String> key = cluster.iterator().next().cluster;
            long rowlessCount = rowlessHosts.stream()
                    .filter(host -> host.mayBeInCluster(key))
                    .count();
            int systemVmCount = hasSystemVms(cluster, rowlessCount) ? 1 : 0;
            if (cluster.stream().anyMatch(HostRows::hasRows)) {
                hasSystemVmsByCluster.put(key, systemVmCount > 0);
            }
            Set<List<String>> uncountedStates =
                    systemVmCount == 0 ? fileStates : findUncountedStates(cluster, systemVmCount);
            for (HostRows host : cluster) {
                int rowCount = host.countRows(uncountedStates);
                if (host.reportedCount > rowCount + systemVmCount) {
                    errors.addColumnError(describeDifference(host, rowCount));
                }
            }
        }
        return rowlessHosts.stream()
                .filter(host -> host.reportedCount == 1
                        && Set.copyOf(Maps.filterKeys(hasSystemVmsByCluster, host::mayBeInCluster)
                                        .values())
                                .equals(Set.of(true)))
                .map(host -> host.entry.host().name())
                .collect(toSet());
    }

    private static boolean hasSystemVms(Collection<HostRows> cluster, long rowlessCount) {
        Set<List<String>> uncountedStates = findUncountedStates(cluster, /* systemVmCount= */ 1);
        List<HostRows> activeHosts = cluster.stream()
                .filter(host -> host.entry.host().state() == Host.State.ON)
                .toList();
        return !activeHosts.isEmpty()
                && activeHosts.size() + rowlessCount >= MIN_SYSTEM_VM_HOST_COUNT
                && activeHosts.stream().allMatch(host -> host.reportedCount == host.countRows(uncountedStates) + 1);
    }

    /** Returns the states of the stopped rows that one host's count is too low to include. No other host counts such rows then. */
    private static Set<List<String>> findUncountedStates(Collection<HostRows> hosts, int systemVmCount) {
        return hosts.stream()
                .flatMap(host -> {
                    int stoppedCount = host.reportedCount - systemVmCount - host.runningCount;
                    return host.stoppedStates.elementSet().stream()
                            .filter(state -> stoppedCount >= 0 && stoppedCount < host.stoppedStates.count(state));
                })
                .collect(toSet());
    }

    private static String describeDifference(HostRows host, int rowCount) {
        int uncountedRowCount = host.runningCount + host.stoppedStates.size() - rowCount;
        return host.entry.origin() + ": host " + quoteText(host.entry.host().name())
                + " reports more VMs than the VM table has for it ("
                + host.reportedCount + ", but the table has " + rowCount
                + (uncountedRowCount == 0
                        ? ""
                        : ", beside " + uncountedRowCount + " in a state that the hosts do not count")
                + "), so its load is unknown. Export all VMs, and select among them with --exclude. Only if the others are"
                + " per-host agents or no longer run, or if the column is no count, pass "
                + host.entry.vmCount().headers().stream()
                        .map(header -> "--hosts-ignore-column " + quoteArgument(header))
                        .collect(joining(" or "))
                + ".";
    }
}
