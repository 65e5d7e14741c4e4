package io.roundpack.formats.hosts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.primitives.Bytes;
import io.roundpack.formats.binding.Declarations;
import io.roundpack.formats.binding.HostFields;
import io.roundpack.formats.output.PlanCsv;
import io.roundpack.formats.table.OptionValues;
import io.roundpack.formats.vms.CapacityPolicy;
import io.roundpack.formats.vsphere.RvTools;
import io.roundpack.model.Host;
import io.roundpack.model.HostAction;
import io.roundpack.model.HostRecord;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputSource;
import io.roundpack.model.Plan;
import io.roundpack.model.Resource;
import io.roundpack.model.ResourceSamples;
import io.roundpack.model.SkippedCluster;
import io.roundpack.model.Workload;
import io.roundpack.model.schema.TableSchema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** The hosts as a plan leaves them, in a table that {@link NextHostsFormat} reads under the options of the plan's own input. */
public final class NextHostsCsv {
    public static final String FILE_NAME = "next-hosts.csv";

    /** The headers of the qualifiers in {@link HostRecord#location()}. */
    private static final List<String> QUALIFIER_HEADERS = List.of("Datacenter", "VI SDK Server");

    /** Precedes a file that --encoding would otherwise misread. */
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    /** The capacities of {@code host} are the cells to write, with a decimal point and without a unit. */
    private record Entry(
            HostRecord host,
            HostAction.Kind action,
            @Nullable String cluster) {}

    private record Column(String header, Function<Entry, String> formatter) {}

    private NextHostsCsv() {}

    /** {@code plans} are those of all clusters of one input. */
    public static byte[] formatHosts(List<Plan> plans) {
        return formatHosts(plans, Map.of());
    }

    /**
     * Returns what {@code storedContent} must be. Up to 0.7.0, an added host got the cells of its cluster's other hosts in the columns
     * that seemed to be locations. The run does not record which those were, so it may have any of their cells, or none.
     */
    public static byte[] formatExpectedContent(List<Plan> plans, byte[] storedContent) {
        Map<String, Map<String, String>> storedRows = new HashMap<>();
        if (plans.get(0).getWorkload().getSource().hostRecords().stream()
                .anyMatch(record -> !record.platformCells().isEmpty())) {
            try (CSVParser parser = CSVParser.parse(new String(storedContent, UTF_8), CSVFormat.DEFAULT)) {
                List<CSVRecord> rows = parser.getRecords();
                for (CSVRecord row : rows) {
                    Streams.forEachPair(
                            rows.get(0).stream().map(PlanCsv::unescapeField),
                            row.stream().map(PlanCsv::unescapeField),
                            storedRows.computeIfAbsent(PlanCsv.unescapeField(row.get(0)), name -> new HashMap<>())
                                    ::put);
                }
            } catch (IOException | UncheckedIOException e) {
                // A malformed file differs from every expected content.
                storedRows.clear();
            }
        }
        return formatHosts(plans, storedRows);
    }

    /** {@code storedRows} has the cells of an existing file, by host and header. */
    private static byte[] formatHosts(List<Plan> plans, Map<String, Map<String, String>> storedRows) {
        List<Entry> entries = new ArrayList<>();
        plans.forEach(plan -> addEntries(plan, storedRows, entries));
        Workload workload = plans.get(0).getWorkload();
        Map<String, HostRecord> records = indexRecords(workload);
        for (SkippedCluster cluster : workload.getSource().skippedClusters()) {
            List<Host> hosts = cluster.inventory().isEmpty()
                    ? cluster.hosts().stream()
                            .map(name -> new Host(name, Host.State.ON))
                            .toList()
                    : cluster.inventory();
            for (Host host : hosts) {
                HostRecord record = records.get(host.name());
                entries.add(new Entry(
                        record == null ? deriveRecord(host, List.of(), workload) : record,
                        HostAction.Kind.UNCHANGED,
                        cluster.name()));
            }
        }
        List<Column> columns = listColumns(workload, entries);
        byte[] table = PlanCsv.formatTable(
                columns.stream().map(Column::header).toList(),
                entries.stream()
                        .map(entry -> columns.stream()
                                .map(column -> column.formatter.apply(entry))
                                .toList())
                        .toList());
        boolean needsMark =
                !records.isEmpty() && workload.getSource().options().reading().encoding() != null;
        return needsMark ? Bytes.concat(BYTE_ORDER_MARK.getBytes(UTF_8), table) : table;
    }

    /** A run of 0.3.0 has no records, and its file follows from the planned hosts alone. */
    private static Map<String, HostRecord> indexRecords(Workload workload) {
        return Maps.uniqueIndex(workload.getSource().hostRecords(), HostRecord::name);
    }

    private static void addEntries(Plan plan, Map<String, Map<String, String>> storedRows, List<Entry> entries) {
        Workload workload = plan.getWorkload();
        Map<String, Host.State> states =
                workload.getHosts().stream().collect(Collectors.toMap(Host::name, Host::state));
        Map<String, HostRecord> records = indexRecords(workload);
        List<HostRecord> ownRecords = workload.getSource().hostRecords().stream()
                .filter(record -> states.containsKey(record.name()))
                .toList();
        for (HostAction action : plan.listHostActions()) {
            String name = action.hostName();
            HostRecord record = states.containsKey(name) ? records.get(name) : null;
            // Null for a temporary host that does not exist, and for the host of a skipped cluster.
            Host.State state = switch (action.kind()) {
                case KEEP, ADD, POWER_ON, SPARE -> Host.State.ON;
                case POWER_OFF, POWER_OFF_AFTER_RELOCATION -> Host.State.OFF;
                case TEMPORARY, OFF, MAINTENANCE, UNCHANGED -> record == null ? states.get(name) : record.state();
            };
            if (state == null) {
                continue;
            }
            entries.add(new Entry(
                    record == null
                            ? createAddedRecord(name, state, ownRecords, storedRows.get(name), workload)
                            : record.withState(state, record.vmCount()),
                    action.kind(),
                    workload.getSource().cluster()));
        }
    }

    /** Returns whether a release up to 0.7.0 has read the hosts. The file of such a run must keep its bytes, which verify compares. */
    private static boolean hasInferredColumns(Workload workload) {
        return workload.getSource().hostRecords().stream().allMatch(record -> record.declaredCells() == null);
    }

    /** An added host has the planned size, and the cells that all hosts of its cluster share. */
    private static HostRecord createAddedRecord(
            String name,
            Host.State state,
            List<HostRecord> ownRecords,
            @Nullable Map<String, String> storedCells,
            Workload workload) {
        List<BigDecimal> capacities = new ArrayList<>();
        for (Resource resource : workload.getHostResources(name)) {
            int dimension = capacities.size();
            BigDecimal capacity = resource.hostCapacity();
            // The planned size is positive even in a resource that no host has and no VM needs.
            boolean mayBeSmaller = hasInferredColumns(workload)
                    || Workload.sumDemands(workload.getVms(), dimension).signum() == 0;
            capacities.add(
                    mayBeSmaller
                            ? capacity.min(
                                    findMinCapacity(ownRecords, dimension).orElse(capacity))
                            : capacity);
        }
        // With agents, the largest host may differ between the samples of a resource, which has one column.
        for (ResourceSamples samples : ResourceSamples.groupDimensions(workload.getResources())) {
            List<BigDecimal> values = capacities.subList(samples.firstDimension(), samples.endDimension());
            Collections.fill(values, Collections.max(values));
        }
        Map<String, String> platformCells = new HashMap<>();
        for (HostRecord record : ownRecords) {
            record.platformCells().forEach((header, text) -> {
                if (storedCells == null
                        ? ownRecords.stream()
                                .allMatch(other ->
                                        text.equals(other.platformCells().get(header)))
                        : text.equals(storedCells.get(header))) {
                    platformCells.put(header, text);
                }
            });
        }
        return deriveRecord(
                        new Host(name, state, capacities),
                        ownRecords.isEmpty() ? List.of() : ownRecords.get(0).location(),
                        workload)
                .withSharedCells(
                        ownRecords.stream()
                                .map(HostRecord::sites)
                                .filter(sites -> !sites.isEmpty())
                                .findFirst()
                                .orElse(Map.of()),
                        platformCells);
    }

    private static Optional<BigDecimal> findMinCapacity(List<HostRecord> records, int dimension) {
        return records.stream()
                .filter(record -> record.state().acceptsVms()
                        && !record.capacities().isEmpty()
                        && isNumber(record.capacities().get(dimension)))
                .map(record -> new BigDecimal(record.capacities().get(dimension)))
                .reduce(BigDecimal::min);
    }

    /** A capacity that --host gives stays empty, so that the file does not cap a later, larger --host. */
    private static HostRecord deriveRecord(Host host, List<String> location, Workload workload) {
        OptionValues hostOption =
                new OptionValues("--host", workload.getSource().options().host());
        List<String> cells = new ArrayList<>();
        for (BigDecimal capacity : host.acceptsVms() ? host.capacities() : List.<BigDecimal>of()) {
            String name = workload.getResources().get(cells.size()).name();
            boolean isLimit = hostOption.findValue(name) != null
                    && capacity.compareTo(CapacityPolicy.parseCapacity(hostOption, name)
                                    .amount())
                            >= 0;
            boolean isDerived = RvTools.getFormat(workload.getSource().options().reading())
                    .resources()
                    .containsKey(name);
            cells.add(isLimit || isDerived ? "" : capacity.toPlainString());
        }
        return new HostRecord(host.name(), host.state(), location, cells);
    }

    private static List<Column> listColumns(Workload workload, List<Entry> entries) {
        InputSource source = workload.getSource();
        TableSchema declared = Declarations.resolveSchema(source.options()).hosts();
        Function<String, String> findHeader = name -> Iterables.getFirst(declared.listHeaders(name), name);
        List<Column> columns = new ArrayList<>();
        columns.add(new Column(findHeader.apply(HostFields.NAME.name()), entry -> entry.host.name()));
        columns.add(new Column(
                findHeader.apply(HostFields.STATE.name()),
                entry -> entry.host.state() == Host.State.UNAVAILABLE
                        ? "disconnected"
                        : Ascii.toLowerCase(entry.host.state().name())));
        for (String flag : List.of(HostFields.MAINTENANCE.name(), HostFields.SCHEDULABLE.name())) {
            if (!declared.listHeaders(flag).isEmpty()) {
                columns.add(new Column(
                        findHeader.apply(flag),
                        entry -> Boolean.toString((entry.host.state() == Host.State.MAINTENANCE)
                                == flag.equals(HostFields.MAINTENANCE.name()))));
            }
        }
        if (source.cluster() != null) {
            columns.add(new Column(
                    findHeader.apply(HostFields.CLUSTER.name()),
                    entry -> entry.host.location().isEmpty()
                            ? requireNonNullElse(entry.cluster, "")
                            : entry.host.location().get(0)));
            for (int level = 0; level < QUALIFIER_HEADERS.size(); level++) {
                int index = level + 1;
                String ownHeader = findHeader.apply(List.of(HostFields.DATACENTER, HostFields.VCENTER)
                        .get(level)
                        .name());
                boolean isListed = !hasInferredColumns(workload)
                        && entries.stream()
                                .anyMatch(entry -> OptionValues.containsName(
                                        List.copyOf(entry.host.sites().keySet()), ownHeader));
                addFilledColumn(
                        columns,
                        new Column(
                                isListed ? ownHeader : QUALIFIER_HEADERS.get(level),
                                entry -> getCell(entry.host.location(), index)),
                        entries);
            }
        }
        List<Resource> resources = workload.getResources();
        for (ResourceSamples samples : ResourceSamples.groupDimensions(resources)) {
            int dimension = samples.firstDimension();
            String name = resources.get(dimension).name();
            Column column = new Column(
                    findHeader.apply(name),
                    createCapacityFormatter(resources.get(dimension), dimension, source.options()));
            if (!declared.listHeaders(name).isEmpty()) {
                if (hasInferredColumns(workload) || !hasColumn(columns, column.header)) {
                    columns.add(column);
                }
            } else {
                addFilledColumn(columns, column, entries);
            }
        }
        addRepeatedColumns(columns, entries, HostRecord::sites);
        addRepeatedColumns(columns, entries, HostRecord::platformCells);
        addRepeatedColumns(columns, entries, record -> requireNonNullElse(record.declaredCells(), Map.of()));
        addFilledColumn(columns, new Column("VM Count", entry -> entry.host.vmCount()), entries);
        addFilledColumn(
                columns,
                new Column(
                        HostFields.SYSTEM_VM_MEMORY.name(),
                        entry -> entry.host.systemVmMebibytes() == 0
                                ? ""
                                : Integer.toString(entry.host.systemVmMebibytes())),
                entries);
        addFilledColumn(
                columns, new Column(HostFields.UNCHECKED_CELLS.name(), entry -> entry.host.uncheckedCells()), entries);
        columns.add(new Column(HostFields.PLAN_ACTION.name(), entry -> Ascii.toLowerCase(entry.action.name())));
        return columns;
    }

    /** Adds a column for each header of the cells, unless {@code columns} has it. */
    private static void addRepeatedColumns(
            List<Column> columns, List<Entry> entries, Function<HostRecord, Map<String, String>> cellGetter) {
        for (String header : entries.stream()
                .flatMap(entry -> cellGetter.apply(entry.host).keySet().stream())
                .distinct()
                .toList()) {
            if (!hasColumn(columns, header)) {
                columns.add(
                        new Column(header, entry -> cellGetter.apply(entry.host).getOrDefault(header, "")));
            }
        }
    }

    private static boolean hasColumn(List<Column> columns, String header) {
        return OptionValues.containsName(columns.stream().map(Column::header).toList(), header);
    }

    /** Adds {@code column} unless all its cells are empty. */
    private static void addFilledColumn(List<Column> columns, Column column, List<Entry> entries) {
        if (entries.stream().map(column.formatter).anyMatch(text -> !text.isEmpty())) {
            columns.add(column);
        }
    }

    private static Function<Entry, String> createCapacityFormatter(
            Resource resource, int dimension, InputOptions options) {
        return entry -> {
            String cell = getCell(entry.host.capacities(), dimension);
            if (!isNumber(cell)) {
                return cell;
            }
            return NextHostsFormat.formatNumber(new BigDecimal(cell), options.decimalMark()) + resource.unit();
        };
    }

    private static String getCell(List<String> cells, int index) {
        return cells.isEmpty() ? "" : cells.get(index);
    }

    private static boolean isNumber(String cell) {
        return !cell.isEmpty() && Character.isDigit(cell.charAt(0));
    }
}
