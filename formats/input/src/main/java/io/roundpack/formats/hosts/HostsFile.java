package io.roundpack.formats.hosts;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.ShellArguments.quoteArgument;

import com.google.common.collect.Maps;
import io.roundpack.formats.binding.Binding;
import io.roundpack.formats.site.HostClusters;
import io.roundpack.formats.table.LabelChecker;
import io.roundpack.formats.table.Table;
import io.roundpack.formats.vsphere.SourceRules;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.HostRecord;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Workload;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The hosts of an input, and what they and the source format add to the VM table. It has no entries without --hosts.
 *
 * @param options the input's options, with a --host capacity for each resource that is planned
 * @param vmBinding the binding of the VM table, with the resources that were added to it
 * @param allHosts also has those that a filter removes
 * @param undeclaredLabelKeys a cluster whose hosts differ in one of these is refused
 * @param records the hosts as the table lists them, without their locations
 */
public record HostsFile(
        List<Entry> entries,
        InputOptions options,
        Binding vmBinding,
        SourceRules rules,
        List<String> ignoredColumns,
        List<ListedHost> allHosts,
        Set<String> undeclaredLabelKeys,
        List<HostRecord> records) {
    private static final Pattern NO_VALUE = Pattern.compile("(?i)\\p{Pd}*|none");

    /** The texts of a row of the hosts table, of which the missing ones are empty. */
    public record ListedHost(String name, String cluster, String failureDomain) {}

    /**
     * A host, with its capacities in the order of the resources.
     *
     * @param origin the row that lists it, for messages
     * @param runsVms whether that row counts VMs
     * @param vmCount the count of that row, until it is compared with the VM table
     */
    public record Entry(
            String origin, Host host, HostClusters.Location location, boolean runsVms, HostVmCount vmCount) {
        public Entry(String origin, Host host, HostClusters.Location location, boolean runsVms) {
            this(origin, host, location, runsVms, HostVmCount.NONE);
        }
    }

    /**
     * An empty cell leaves a host usable at the size of --host. So an --empty-value that may be meant for the VM table applies to the
     * hosts' states and numbers only if it says that there is no value, and not that it is unknown.
     */
    static List<String> listEmptyValues(Table vmTable, ReadOptions options) {
        return options.emptyValues().stream()
                .filter(text -> NO_VALUE.matcher(text).matches()
                        || vmTable.getRows().stream()
                                .noneMatch(row -> row.fields().contains(text)))
                .toList();
    }

    /**
     * Checks what depends on the clusters and on the demands.
     *
     * @throws BadInputException if the hosts of a cluster differ in a site column, or the units of the two tables seem to
     */
    public void checkWorkloads(List<Workload> workloads) {
        HostCapacities.checkPlainCapacities(workloads, options);
        Map<String, HostRecord> recordsByName = Maps.uniqueIndex(records, HostRecord::name);
        for (Workload workload : workloads) {
            List<HostRecord> hosts = workload.getInventory().stream()
                    .filter(host -> host.state() != Host.State.UNAVAILABLE)
                    .flatMap(host -> Stream.ofNullable(recordsByName.get(host.name())))
                    .toList();
            hosts.forEach(host -> checkSites(hosts.get(0), host));
        }
    }

    private static void checkSites(HostRecord first, HostRecord other) {
        first.sites().forEach((header, text) -> {
            String otherText = other.sites().getOrDefault(header, "");
            if (!LabelChecker.computeKey(text).equals(LabelChecker.computeKey(otherText))) {
                throw new BadInputException("the hosts " + quoteText(first.name()) + " and " + quoteText(other.name())
                        + " are in one cluster, but differ in " + quoteText(header) + " (" + quoteText(text) + " and "
                        + quoteText(otherText)
                        + "). To keep each VM among equal hosts, separate them with a column cluster"
                        + " or with --hosts-column " + quoteArgument("cluster=" + header)
                        + ". Only if every VM may run on both, pass --hosts-ignore-column " + quoteArgument(header)
                        + " instead of its declaration.");
            }
        });
    }
}
