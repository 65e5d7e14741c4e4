package io.roundpack.planning;

import static io.roundpack.model.BadInputException.joinEntries;
import static io.roundpack.model.BadInputException.quoteText;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;

import com.google.common.base.Ascii;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.roundpack.formats.output.PlanCsv;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.InputSource;
import io.roundpack.model.Plan;
import io.roundpack.model.Resource;
import io.roundpack.model.ResourceSamples;
import io.roundpack.model.UnplannedAction;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.model.schema.ColumnSchema;
import io.roundpack.model.schema.InputSchema;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The lines of a command's summary that show how the input was read, and what of it the plan leaves alone. */
public final class InputSummary {
    private InputSummary() {}

    /**
     * Returns the resource table, the rows that are not placed and what was ignored.
     *
     * @param workloads the clusters of one input
     */
    public static List<String> describeWorkloads(List<Workload> workloads) {
        List<String> lines = new ArrayList<>(PlanSummary.alignColumns(tabulateResources(workloads)));
        InputSource source = workloads.get(0).getSource();
        if (source.excludedRowCount() > 0) {
            lines.add("Excluded rows: " + source.excludedRowCount());
        }
        Multiset<UnplannedVm.Kind> kinds = TreeMultiset.create();
        workloads.forEach(workload -> workload.getUnplannedVms().forEach(vm -> kinds.add(vm.kind())));
        if (!kinds.isEmpty()) {
            lines.add("Of those, on the plan's hosts and listed in " + PlanCsv.UNPLANNED_FILE_NAME + ": "
                    + kinds.elementSet().stream()
                            .map(kind -> kinds.count(kind) + " " + Ascii.toLowerCase(kind.name()))
                            .collect(joining(", ")));
        }
        if (source.pinnedExcludedRowCount() > 0) {
            lines.add("Rows that a filter excludes, but that run on the plan's hosts, so they count and stay there: "
                    + source.pinnedExcludedRowCount() + ". If they are not running, pass --stopped instead.");
        }
        lines.addAll(listIgnoredContent(source));
        return lines;
    }

    /** Returns a line for each kind of content that the plan disregards because the user has ignored it. */
    public static List<String> listIgnoredContent(InputSource source) {
        List<String> lines = new ArrayList<>();
        InputSchema schema = source.options().reading().schema();
        addNames("Ignored columns: ", source.unusedColumns(), lines);
        addNames("Ignored columns of --hosts: ", source.unusedHostColumns(), lines);
        addNames("Ignored sheets: ", schema.ignoredSheets(), lines);
        addNames("Ignored comments: ", schema.ignoredComments(), lines);
        addNames("Ignored labels: ", schema.ignoredLabels(), lines);
        addNames(
                "Ignored values: ",
                schema.vms().columns().stream()
                        .flatMap(column -> column.values().entrySet().stream()
                                .filter(value -> value.getValue().equals(ColumnSchema.IGNORE))
                                .map(value -> column.header() + "=" + value.getKey()))
                        .toList(),
                lines);
        return lines;
    }

    /** Clusters get rows of their own only if their hosts differ. */
    private static List<List<String>> tabulateResources(List<Workload> workloads) {
        List<List<String>> firstCapacities = listCapacities(workloads.get(0));
        List<List<String>> rows = new ArrayList<>();
        rows.add(new ArrayList<>(List.of("Resource", "Unit", "Total demand", "Host capacity", "Usable capacity")));
        if (workloads.stream().allMatch(workload -> listCapacities(workload).equals(firstCapacities))) {
            rows.addAll(listResourceRows(workloads));
            return rows;
        }
        rows.get(0).add(0, "Cluster");
        for (Workload workload : workloads) {
            for (List<String> row : listResourceRows(List.of(workload))) {
                row.add(0, quoteText(String.valueOf(workload.getSource().cluster())));
                rows.add(row);
            }
        }
        return rows;
    }

    /** Returns the physical and the usable capacities of each resource. */
    private static List<List<String>> listCapacities(Workload workload) {
        return ResourceSamples.groupDimensions(workload.getResources()).stream()
                .map(samples -> listCapacities(workload, samples.firstDimension()))
                .toList();
    }

    private static List<String> listCapacities(Workload workload, int dimension) {
        return List.of(
                CapacityText.formatRange(workload, dimension, Resource::hostCapacity),
                CapacityText.formatRange(workload, dimension, Resource::computeUsableQuantity));
    }

    /** A time series has one row, that of its busiest sample. */
    private static List<List<String>> listResourceRows(List<Workload> workloads) {
        List<Resource> resources = workloads.get(0).getResources();
        List<List<String>> rows = new ArrayList<>();
        for (ResourceSamples samples : ResourceSamples.groupDimensions(resources)) {
            int dimension = samples.findBusiestDimension(workloads);
            Resource resource = resources.get(dimension);
            List<String> capacities = listCapacities(workloads.get(0), dimension);
            BigDecimal demand = workloads.stream()
                    .map(workload -> workload.computeTotalDemand(dimension))
                    .reduce(BigDecimal.ZERO, BigDecimal::add);
            rows.add(new ArrayList<>(List.of(
                    resource.formatName() + (resource.isSample() ? " (busiest of " + samples.countSamples() + ")" : ""),
                    resource.unit().isEmpty() ? "none" : resource.unit(),
                    Resource.formatNumber(Resource.roundTotal(demand)),
                    capacities.get(0),
                    capacities.get(1))));
        }
        return rows;
    }

    private static void addNames(String label, List<String> headers, List<String> lines) {
        if (!headers.isEmpty()) {
            lines.add(label + headers.stream().map(BadInputException::quoteText).collect(joining(", ")));
        }
    }

    /** Returns the warnings that hold for the whole input, and not for one of its clusters. */
    public static List<String> listInputWarnings(InputSource source) {
        List<String> warnings = new ArrayList<>();
        describeEmptyClusters(source).ifPresent(warnings::add);
        if (!source.unmatchedFilters().isEmpty()) {
            warnings.add("Filters that match no row of the VM file: " + joinEntries(source.unmatchedFilters())
                    + ". Check their spelling.");
        }
        return warnings;
    }

    private static Optional<String> describeEmptyClusters(InputSource source) {
        List<String> names = source.skippedClusters().stream()
                .filter(cluster -> !cluster.isRefused())
                .map(cluster -> quoteText(cluster.name()))
                .toList();
        return names.isEmpty()
                ? Optional.empty()
                : Optional.of("Clusters without a VM to plan: " + joinEntries(names) + ". Check that the export is"
                        + " complete. " + PlanCsv.HOSTS_FILE_NAME + " lists their hosts with the action unchanged.");
    }

    /** Returns the warnings about host sizes, and about the hosts and rows that {@code plan} leaves out. */
    public static List<String> listWarnings(Plan plan) {
        Workload workload = plan.getWorkload();
        List<String> warnings = new ArrayList<>();
        workload.describeHostSizes().ifPresent(warnings::add);
        if (workload.getSource().clusterCount() == 1) {
            warnings.addAll(listInputWarnings(workload.getSource()));
        }
        List<String> unavailableHosts = workload.getHosts().stream()
                .filter(host -> host.state() == Host.State.UNAVAILABLE)
                .map(host -> quoteText(host.name()))
                .toList();
        if (!unavailableHosts.isEmpty()) {
            warnings.add("Hosts that are disconnected, filled by excluded rows, or report VMs that the input lacks: "
                    + joinEntries(unavailableHosts)
                    + ". They stay as they are, and neither they nor the VMs left on them are counted.");
        }
        if (workload.getHosts().stream().anyMatch(host -> host.state() == Host.State.OFF)
                && workload.getUnplannedVms().stream().anyMatch(vm -> vm.kind() == UnplannedVm.Kind.AGENT)) {
            warnings.add(
                    "The plan and its bounds assume that a host that is off starts agents with the largest demand of any host.");
        }
        Map<Boolean, List<String>> vmsByIsMove = plan.listUnplannedActions().stream()
                .filter(action -> action.kind() == UnplannedAction.Kind.RELOCATE)
                .collect(partitioningBy(
                        action -> workload.placesStoppedVms() && action.targetHost() != null,
                        mapping(action -> describeRow(action.vm()), toList())));
        List<String> movedVms = vmsByIsMove.getOrDefault(true, List.of());
        if (!movedVms.isEmpty()) {
            warnings.add("Stopped VMs and templates that the plan relocates: " + movedVms.size() + " ("
                    + joinEntries(movedVms) + "). Each is a row of " + PlanCsv.MIGRATIONS_FILE_NAME
                    + ", so relocate it only after the moves that precede it, and without a live migration.");
        }
        List<String> vms = vmsByIsMove.getOrDefault(false, List.of());
        if (!vms.isEmpty()) {
            warnings.add(
                    "Stopped VMs, templates and other unplanned VMs that must leave a host which is emptied, or where the plan"
                            + " takes their storage or violates their groups: " + vms.size() + " (" + joinEntries(vms)
                            + "). "
                            + PlanCsv.UNPLANNED_FILE_NAME
                            + " lists them with the action relocate and, where one has room, a target host."
                            + describeStorage(plan));
        }
        List<String> fixedVms = listFixedStoppedVms(workload);
        if (!fixedVms.isEmpty()) {
            warnings.add("Stopped VMs that stay and keep their hosts on, because no placement meets their groups or has"
                    + " their storage: " + fixedVms.size() + " (" + joinEntries(fixedVms) + ").");
        }
        return warnings;
    }

    private static String describeRow(UnplannedVm vm) {
        return quoteText(vm.name()) + " on " + quoteText(vm.host());
    }

    private static List<String> listFixedStoppedVms(Workload workload) {
        return Stream.concat(
                        workload.getVms().stream().filter(Vm::pinned).flatMap(vm -> Stream.ofNullable(vm.stoppedRow())),
                        workload.getUnplacedRows().stream())
                .filter(vm -> workload.placesStoppedVms()
                        && vm.kind() == UnplannedVm.Kind.STOPPED
                        && !vm.pinned()
                        && workload.getHosts()
                                        .get(workload.findHostIndex(vm.host()))
                                        .state()
                                == Host.State.ON)
                .map(InputSummary::describeRow)
                .toList();
    }

    /** Names the resources that count as storage if the plan lacks some, because the declared kind of one may be wrong. */
    private static String describeStorage(Plan plan) {
        List<Resource> resources = plan.getWorkload().getResources();
        List<UnplannedVm> vms = plan.listUnplannedActions().stream()
                .filter(action -> action.precedesMoves() || action.lacksTarget())
                .map(UnplannedAction::vm)
                .toList();
        List<String> names = IntStream.range(0, resources.size())
                .filter(dimension ->
                        vms.stream().anyMatch(vm -> vm.demands().get(dimension).signum() > 0))
                .mapToObj(dimension -> quoteText(resources.get(dimension).name()))
                .distinct()
                .toList();
        return names.isEmpty()
                ? ""
                : " A stopped VM keeps its " + joinEntries(names)
                        + " as storage. If only running VMs use a resource, pass --resource-kind NAME=runtime.";
    }
}
