package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.ShellArguments.quoteArgument;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.SkippedCluster;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Refuses a cluster whose usable hosts cannot all run or receive its VMs, by the unused columns of the hosts file. It checks workloads,
 * because the VM table may give the clusters.
 */
final class HostPlatforms {
    private static final Pattern MIGRATION_HEADER = Pattern.compile("(virtualmachine|vm)?" + RuleTags.MIGRATION);

    /** What a VM may require of its host under the same word. */
    private static final Pattern REQUIREMENT_HEADER = Pattern.compile(
            "(?:has|needs|requires)?v?(gpu|accelerator|fpga|sriov|nodeclass|hostclass)s?(?:model|type|name|required)?");

    private static final Pattern JAPANESE_CLUSTER_HEADER = Pattern.compile("\u30AF\u30E9\u30B9\u30BF\u30FC?\u540D?");

    private static final Pattern BOUNDARY_LABEL =
            Pattern.compile("(?i)((?<!time)zone|region|node-?(pool|group)|agentpool)=[\\w.-]+");

    /** Such a column describes a person, an add-in card, or the host at another time. */
    private static final Pattern OTHER_SUBJECT_HEADER =
            Pattern.compile("owner|customer|team|contact|adapter|accelerator|^(previous|former|planned|target)");

    /** The vendor of a device, as in "Intel X710 NIC". An "AMD GPU node" may have that vendor's CPU too, and "AMD NVMe" alone is a class of hosts. */
    private static final Pattern DEVICE_VENDOR = Pattern.compile(
            "(?i)\\b(?!^\\w+ (ssd|nvme)$)(intel|amd)( \\p{L}+\\d\\w*)? (nic|ssd|nvme|gpu|ethernet)s?\\b(?! (node|host|server))");

    /** Each group of {@code values} is one kind of host. */
    private enum Property {
        ARCHITECTURE(
                ".*", "(x86.64|x86|x64|amd64)|(aarch64|arm64|arm|armv\\d\\w?)|(ppc64(?:le|el)?)|(s390x)|(riscv64)"),
        /** It prevents only a live migration. */
        VENDOR(
                "(?!.*(gpu|graphic|nic|net|hba|ssd|disk)).*",
                "((?:genuine)?intel|xeon)|((?:authentic)?amd|epyc|opteron|ryzen)|(ampere|graviton\\d?|neoverse)"),
        HYPERVISOR(
                ".*(hypervisor|virtuali|platform|labels).*|type|os(image|type|name)?|operatingsystem",
                "((?:vmware)?esxi?|vmware|vsphere)|(kvm|qemu|ahv|proxmox|linux|ubuntu|debian|rhel)|(hyper-?v|windows)|(xen|xenserver|xcp-ng)|(ironic)");

        private final Pattern header;
        private final Pattern values;

        Property(String header, String values) {
            this.header = Pattern.compile(header);
            this.values = Pattern.compile("(?i)(?<![a-z\\d])(?:" + values + ")(?![a-z\\d])");
        }

        Optional<String> findKind(String text) {
            return values.matcher(DEVICE_VENDOR.matcher(text).replaceAll(""))
                    .results()
                    .findFirst()
                    .flatMap(match -> IntStream.rangeClosed(1, match.groupCount())
                            .filter(group -> match.group(group) != null)
                            .mapToObj(Integer::toString)
                            .findFirst());
        }
    }

    /**
     * A column in which the hosts of a cluster must be of one kind.
     *
     * @param kindFinder gives nothing for a text that shows no kind, and an empty kind for one that no usable host may have
     * @param demandRows the rows of the VM table that require the kind; empty if all do
     */
    private record Column(
            List<Cell> cells,
            Function<String, Optional<String>> kindFinder,
            boolean affectsOnlyMoves,
            Set<Integer> demandRows) {
        Column(List<Cell> cells, Function<String, Optional<String>> kindFinder, boolean affectsOnlyMoves) {
            this(cells, kindFinder, affectsOnlyMoves, Set.of());
        }

        boolean restrictsVm(Vm vm) {
            return (!affectsOnlyMoves || vm.currentHost() != null)
                    && (demandRows.isEmpty() || (demandRows.contains(vm.row()) && !vm.pinned()));
        }
    }

    private final List<Column> columns = new ArrayList<>();

    /** The columns that may restrict only the VMs of a later night. */
    private final List<Column> conditionalColumns = new ArrayList<>();

    /** The columns in which a host that is evacuated must agree with the usable ones. */
    private final List<Column> sourceColumns = new ArrayList<>();

    private final Map<String, Integer> indexByHost = new HashMap<>();

    /** If only the VM table closes such a host, {@link ClosedHostCells} does not keep its cells for a later night. */
    private final Set<String> usableHosts = new HashSet<>();

    /** Creates the platforms of no hosts. */
    HostPlatforms() {}

    /** {@code options} have the columns that are ignored in {@code table}. */
    HostPlatforms(
            Table table,
            List<Optional<String>> names,
            List<Host.State> states,
            VmColumns vmColumns,
            ReadOptions options) {
        for (int index = 0; index < names.size(); index++) {
            indexByHost.put(names.get(index).orElseThrow(), index);
            if (states.get(index).acceptsVms()) {
                usableHosts.add(names.get(index).orElseThrow());
            }
        }
        SharedDividers dividers = new SharedDividers(Lists.transform(names, Optional::orElseThrow), vmColumns, options);
        for (List<Cell> cells : table.listUnusedColumns(header -> !RuleColumns.isIgnored(header, options))) {
            String key = RuleColumns.normalizeText(cells.get(0).column());
            for (Property property : Property.values()) {
                if (property.header.matcher(key).matches()
                        && !OTHER_SUBJECT_HEADER.matcher(key).find()) {
                    addProperty(new Column(cells, property::findKind, property == Property.VENDOR));
                }
            }
            if (dividers.dividesHosts(cells)
                    || (JAPANESE_CLUSTER_HEADER.matcher(key).matches()
                            && !vmColumns.hasColumn(cells.get(0).column()))) {
                addProperty(new Column(cells, dividers.createPartFinder(cells), /* affectsOnlyMoves= */ false));
            }
            if (key.endsWith("labels")) {
                addProperty(new Column(cells, HostPlatforms::findBoundaries, /* affectsOnlyMoves= */ false));
            }
            if (HostZones.isLocationHeader(cells.get(0).column())) {
                addProperty(new Column(cells, RackPositions::findSiteCode, /* affectsOnlyMoves= */ false));
                // HostZones compares the sites of the usable hosts.
                sourceColumns.add(new Column(
                        cells,
                        text -> HostZones.findSiteKey(text, options).filter(site -> !LabelChecker.isPlaceholder(text)),
                        /* affectsOnlyMoves= */ false));
            }
            if (isMigrationHeader(key)) {
                // Beside hosts that have the flag, an empty cell or a dash means that it is not set.
                boolean hasFlags = cells.stream().anyMatch(cell -> permitsMigration(cell.text()));
                // Any other value counts as that flag, unless the header may name a project.
                boolean hasValues = !key.matches("(vm)?(move|migrate|migration)")
                        && cells.stream().anyMatch(cell -> !isUnset(cell.text()));
                columns.add(new Column(
                        cells,
                        text -> Optional.of("")
                                .filter(kind -> hasFlags
                                        ? !permitsMigration(text)
                                        : forbidsMigration(text) || (hasValues && isUnset(text))),
                        /* affectsOnlyMoves= */ true));
            }
            findRequirement(key).ifPresent(word -> addRequirement(cells, word, vmColumns, options));
        }
        columns.stream().filter(Column::affectsOnlyMoves).forEach(conditionalColumns::add);
    }

    private void addProperty(Column column) {
        columns.add(column);
        sourceColumns.add(column);
    }

    /** Returns the same key for all CPU models of one vendor. */
    static Optional<String> findCpuVendor(String model) {
        return Property.VENDOR.findKind(model);
    }

    static boolean isMigrationHeader(String header) {
        return MIGRATION_HEADER.matcher(RuleColumns.normalizeText(header)).matches();
    }

    private static boolean isUnset(String text) {
        return text.isEmpty() || !RuleColumns.statesRule(text);
    }

    private static boolean permitsMigration(String text) {
        return HostHints.parseFlag(text).orElse(HostStates.findState(text) == Host.State.ON);
    }

    private static boolean forbidsMigration(String text) {
        return HostHints.parseFlag(text).equals(Optional.of(false))
                || RuleTags.isProhibition(text)
                || LabelChecker.isFailure(text)
                || requireNonNullElse(HostStates.findState(text), Host.State.ON) != Host.State.ON;
    }

    private static Optional<String> findBoundaries(String labels) {
        return Optional.of(BOUNDARY_LABEL
                        .matcher(labels)
                        .results()
                        .map(MatchResult::group)
                        .distinct()
                        .sorted()
                        .collect(joining(",")))
                .filter(text -> !text.isEmpty());
    }

    private static Optional<String> findRequirement(String header) {
        return Optional.of(REQUIREMENT_HEADER.matcher(RuleColumns.normalizeText(header)))
                .filter(Matcher::matches)
                .map(match -> match.group(1));
    }

    /** A VM with a flag or a number needs a host with any value, and one with a name needs the same value on all. */
    private void addRequirement(List<Cell> cells, String word, VmColumns vmColumns, ReadOptions options) {
        Predicate<String> isPresent = text -> HostHints.parseFlag(text)
                .orElse(!LabelChecker.isEmpty(text, options) && !LabelChecker.isPlaceholder(text));
        if (cells.stream().anyMatch(cell -> isPresent.test(cell.text()) && !QuantityText.isQuantity(cell.text()))) {
            conditionalColumns.add(new Column(
                    cells, text -> Optional.of(LabelChecker.computeKey(text)), /* affectsOnlyMoves= */ false));
        }
        List<Cell> demands = vmColumns.listOtherHeaders().stream()
                .filter(header -> findRequirement(header).equals(Optional.of(word)))
                .flatMap(header -> vmColumns.readCells(header).stream())
                .filter(cell -> isPresent.test(cell.text()))
                .toList();
        if (!demands.isEmpty() && cells.stream().anyMatch(cell -> !cell.text().isEmpty())) {
            boolean acceptsAny = demands.stream()
                    .map(Cell::text)
                    .allMatch(text -> HostHints.parseFlag(text).isPresent() || QuantityText.isQuantity(text));
            columns.add(new Column(
                    cells,
                    text -> Optional.of(!isPresent.test(text) ? "" : acceptsAny ? word : LabelChecker.computeKey(text)),
                    /* affectsOnlyMoves= */ false,
                    demands.stream().map(Cell::row).collect(toSet())));
        }
    }

    /** Throws a {@link BadInputException} for the first conflict. A cluster without a plan counts too, because next-hosts.csv lacks the columns. */
    void checkWorkloads(List<Workload> workloads) {
        for (Workload workload : workloads) {
            checkCluster(
                    workload.getInventory(),
                    column -> workload.getVms().stream().anyMatch(column::restrictsVm));
            checkEvacuatedHosts(workload);
        }
        for (SkippedCluster cluster : workloads.get(0).getSource().skippedClusters()) {
            checkCluster(
                    cluster.inventory(),
                    column -> column.demandRows.isEmpty() && (!column.affectsOnlyMoves || cluster.error() != null));
        }
    }

    private void checkEvacuatedHosts(Workload workload) {
        if (workload.getInventory().stream().noneMatch(host -> host.state() == Host.State.MAINTENANCE)) {
            return;
        }
        Set<String> runningVmHosts = workload.getVms().stream()
                .flatMap(vm -> Stream.ofNullable(vm.currentHost()))
                .collect(toSet());
        Set<String> stoppedVmHosts = workload.getUnplannedVms().stream()
                .filter(vm -> vm.kind() == UnplannedVm.Kind.STOPPED && !vm.pinned())
                .map(UnplannedVm::host)
                .collect(toSet());
        for (Column column : sourceColumns) {
            Set<String> sources = column.affectsOnlyMoves ? runningVmHosts : Sets.union(runningVmHosts, stoppedVmHosts);
            List<Integer> indexes = workload.getInventory().stream()
                    .filter(host -> host.acceptsVms()
                            || (host.state() == Host.State.MAINTENANCE && sources.contains(host.name())))
                    .flatMap(host -> Stream.ofNullable(indexByHost.get(host.name())))
                    .toList();
            findConflict(List.of(column), indexes, /* mayMoveVms= */ true, any -> true)
                    .ifPresent(message -> {
                        throw new BadInputException(message);
                    });
        }
    }

    private void checkCluster(List<Host> hosts, Predicate<Column> isRelevant) {
        List<Integer> indexes = hosts.stream()
                .filter(host -> host.acceptsVms() || usableHosts.contains(host.name()))
                .flatMap(host -> Stream.ofNullable(indexByHost.get(host.name())))
                .toList();
        findConflict(columns, indexes, hosts.size() > 1, isRelevant).ifPresent(message -> {
            throw new BadInputException(message);
        });
    }

    /** Checks the hosts in any state, given the cluster of each. */
    void checkAllHosts(List<Optional<String>> clusters, InputErrors errors) {
        Multimaps.asMap(Multimaps.index(indexByHost.values(), clusters::get))
                .values()
                .forEach(indexes -> findConflict(columns, indexes, indexes.size() > 1, column -> true)
                        .ifPresent(errors::addColumnError));
    }

    /** Returns the columns that {@link NextHostsCsv} must repeat, because the usable hosts of a cluster may conflict in them later. */
    List<List<Cell>> listRetainedColumns(List<Optional<String>> clusters) {
        Collection<List<Integer>> clusterIndexes = Multimaps.asMap(Multimaps.index(
                        Maps.filterKeys(indexByHost, usableHosts::contains).values(), clusters::get))
                .values();
        return conditionalColumns.stream()
                .filter(column -> clusterIndexes.stream()
                        .anyMatch(indexes -> indexes.size() > 1
                                && findConflict(List.of(column), indexes, /* mayMoveVms= */ true, any -> true)
                                        .isPresent()))
                .map(Column::cells)
                .toList();
    }

    /** Returns the texts of one host in {@code columns}, by header. */
    static Map<String, String> formatCells(List<List<Cell>> columns, int hostIndex) {
        return columns.stream()
                .map(cells -> cells.get(hostIndex))
                .filter(cell -> !cell.text().isEmpty())
                .collect(toMap(
                        Cell::column,
                        cell -> BadInputException.CONTROL_CHARACTERS.replaceFrom(cell.text(), ' '),
                        (first, second) -> first));
    }

    /** Describes the first conflict among the hosts with these indexes. */
    private static Optional<String> findConflict(
            List<Column> columns, List<Integer> hostIndexes, boolean mayMoveVms, Predicate<Column> isRelevant) {
        for (Column column : columns) {
            if ((column.affectsOnlyMoves && !mayMoveVms) || !isRelevant.test(column)) {
                continue;
            }
            Map<String, Cell> cellsByKind = new LinkedHashMap<>();
            for (Cell cell : Lists.transform(hostIndexes, column.cells::get)) {
                column.kindFinder.apply(cell.text()).ifPresent(kind -> cellsByKind.putIfAbsent(kind, cell));
            }
            Cell unsuitableCell = cellsByKind.get("");
            if (unsuitableCell != null) {
                return Optional.of(describeCell(unsuitableCell, "may keep VMs off the host"));
            }
            if (cellsByKind.size() > 1) {
                List<Cell> cells = List.copyOf(cellsByKind.values());
                return Optional.of(describeCell(
                        cells.get(1),
                        "differs from " + quoteText(cells.get(0).text()) + " in row "
                                + cells.get(0).row() + ", and VMs may be unable to move between them"));
            }
        }
        return Optional.empty();
    }

    private static String describeCell(Cell cell, String problem) {
        return "row " + cell.row() + " of --hosts: the column " + quoteText(cell.column()) + " is not used, but "
                + quoteText(cell.text()) + " " + problem
                + ". Give such hosts a name of their own in a column cluster, or pass " + IgnoredHostColumns.OPTION
                + " " + quoteArgument(cell.column())
                + " if each VM that is not pinned can move to every host.";
    }
}
