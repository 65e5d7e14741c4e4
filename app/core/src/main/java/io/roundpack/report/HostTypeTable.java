package io.roundpack.report;

import io.roundpack.model.Host;
import io.roundpack.model.Plan;
import io.roundpack.model.Resource;
import io.roundpack.model.Workload;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The types of the existing hosts, the most frequent first. */
record HostTypeTable(List<Row> rows, int hiddenTypeCount) {
    private static final int MAX_ROW_COUNT = 50;

    /** One type. {@code capacities} has the usable capacity of each shown resource. */
    record Row(
            int hostCount,
            long usedCount,
            String typeCost,
            List<String> capacities,
            String labels,
            String firstName,
            String names) {}

    /** Returns null if the hosts are identical. */
    static @Nullable HostTypeTable createTable(Plan plan, List<ResourceRow> resources) {
        Workload workload = plan.getWorkload();
        if (workload.hasIdenticalHosts()) {
            return null;
        }
        int typeCount =
                workload.getInstance().getHostSupply().getExistingTypes().size();
        Set<String> countedHosts = Set.copyOf(plan.listCountedHosts());
        List<Row> rows = IntStream.rangeClosed(1, typeCount)
                .boxed()
                .sorted(Comparator.comparingInt(
                        type -> -workload.getHostsOfType(type).length()))
                .limit(MAX_ROW_COUNT)
                .map(type -> createRow(workload, type, countedHosts, resources))
                .toList();
        return new HostTypeTable(rows, typeCount - rows.size());
    }

    private static Row createRow(Workload workload, int type, Set<String> countedHosts, List<ResourceRow> resources) {
        List<Host> hosts = workload.getHostsOfType(type).stream()
                .mapToObj(workload.getHosts()::get)
                .toList();
        List<String> names = hosts.stream().map(Host::name).toList();
        Set<String> labels = new TreeSet<>(hosts.get(0).labels());
        hosts.forEach(host -> labels.retainAll(host.labels()));
        List<Resource> hostResources = workload.getHostResources(names.get(0));
        return new Row(
                hosts.size(),
                names.stream().filter(countedHosts::contains).count(),
                workload.getObjectiveUnit().isCost() ? formatCosts(hosts) : "",
                resources.stream()
                        .map(row -> hostResources.get(row.dimension()))
                        .map(resource -> resource.formatQuantity(ResourceRow.floorUsableQuantity(resource)))
                        .toList(),
                String.join(";", labels),
                names.get(0),
                String.join(", ", names));
    }

    /** Hosts with a cost of 0 may share a type with those that cost one unit. */
    private static String formatCosts(List<Host> hosts) {
        return hosts.stream()
                .map(Host::cost)
                .filter(Objects::nonNull)
                .map(BigDecimal::toPlainString)
                .distinct()
                .collect(Collectors.joining(", "));
    }
}
