package io.roundpack.model.input;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import io.roundpack.model.Host;
import io.roundpack.model.HostAction;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputSource;
import io.roundpack.model.Plan;
import io.roundpack.model.Resource;
import io.roundpack.model.SkippedCluster;
import io.roundpack.model.Workload;
import io.roundpack.model.files.PlanCsv;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The hosts as a plan leaves them, in a table that {@link HostsFile} reads under the options of the plan's own input. */
public final class NextHostsCsv {
    public static final String FILE_NAME = "next-hosts.csv";

    /** Tells the reader that the names are escaped as in all files of a plan. */
    static final String ACTION_HEADER = "plan_action";

    private record Entry(
            Host host, HostAction.Kind action, @Nullable String cluster) {}

    private record Column(String header, Function<Entry, String> formatter) {}

    private NextHostsCsv() {}

    /** {@code plans} are those of all clusters of one input. */
    public static byte[] formatHosts(List<Plan> plans) {
        List<Entry> entries = new ArrayList<>();
        plans.forEach(plan -> addEntries(plan, entries));
        Workload workload = plans.get(0).getWorkload();
        for (SkippedCluster cluster : workload.getSource().skippedClusters()) {
            List<Host> hosts = cluster.inventory().isEmpty()
                    ? cluster.hosts().stream()
                            .map(name -> new Host(name, Host.State.ON))
                            .toList()
                    : cluster.inventory();
            hosts.forEach(host -> entries.add(new Entry(host, HostAction.Kind.UNCHANGED, cluster.name())));
        }
        List<Column> columns = listColumns(workload, entries);
        return PlanCsv.formatTable(
                columns.stream().map(Column::header).toList(),
                entries.stream()
                        .map(entry -> columns.stream()
                                .map(column -> column.formatter.apply(entry))
                                .toList())
                        .toList());
    }

    private static void addEntries(Plan plan, List<Entry> entries) {
        Workload workload = plan.getWorkload();
        Map<String, Host.State> states =
                workload.getHosts().stream().collect(Collectors.toMap(Host::name, Host::state));
        for (HostAction action : plan.listHostActions()) {
            String name = action.hostName();
            // Null for a temporary host that does not exist, and for the host of a skipped cluster.
            Host.State state = switch (action.kind()) {
                case KEEP, ADD, POWER_ON, SPARE -> Host.State.ON;
                case POWER_OFF, POWER_OFF_AFTER_RELOCATION -> Host.State.OFF;
                case TEMPORARY, OFF, MAINTENANCE, UNCHANGED -> states.get(name);
            };
            if (state != null) {
                List<BigDecimal> capacities = workload.getHostResources(name).stream()
                        .map(Resource::hostCapacity)
                        .toList();
                entries.add(new Entry(
                        new Host(name, state, capacities),
                        action.kind(),
                        workload.getSource().cluster()));
            }
        }
    }

    private static List<Column> listColumns(Workload workload, List<Entry> entries) {
        InputSource source = workload.getSource();
        OptionValues headers = new OptionValues(
                HostsFile.COLUMN_OPTION, source.options().reading().hostsColumns());
        Function<String, String> findHeader = name -> requireNonNullElse(headers.findValue(name), name);
        List<Column> columns = new ArrayList<>();
        columns.add(new Column(findHeader.apply(ColumnHeaders.NAME), entry -> entry.host.name()));
        columns.add(new Column(
                findHeader.apply(HostStates.STATE),
                entry -> entry.host.state() == Host.State.UNAVAILABLE
                        ? "disconnected"
                        : Ascii.toLowerCase(entry.host.state().name())));
        for (String flag : List.of(HostStates.MAINTENANCE, HostStates.SCHEDULABLE)) {
            if (headers.findValue(flag) != null) {
                columns.add(new Column(
                        findHeader.apply(flag),
                        entry -> Boolean.toString((entry.host.state() == Host.State.MAINTENANCE)
                                == flag.equals(HostStates.MAINTENANCE))));
            }
        }
        if (source.cluster() != null) {
            columns.add(new Column(
                    findHeader.apply(ColumnHeaders.CLUSTER), entry -> requireNonNullElse(entry.cluster, "")));
        }
        List<Resource> resources = workload.getResources();
        for (int dimension = 0; dimension < resources.size(); dimension++) {
            String name = resources.get(dimension).name();
            Function<Entry, String> formatter =
                    createCapacityFormatter(resources.get(dimension), dimension, source.options());
            if (headers.findValue(name) != null
                    || entries.stream().map(formatter).anyMatch(text -> !text.isEmpty())) {
                columns.add(new Column(findHeader.apply(name), formatter));
            }
        }
        columns.add(new Column(ACTION_HEADER, entry -> Ascii.toLowerCase(entry.action.name())));
        return columns;
    }

    /** A capacity that --host gives stays empty, so that the file does not cap a later, larger --host. */
    private static Function<Entry, String> createCapacityFormatter(
            Resource resource, int dimension, InputOptions options) {
        OptionValues hostOption = new OptionValues("--host", options.host());
        BigDecimal limit = hostOption.findValue(resource.name()) == null
                ? null
                : CapacityPolicy.parseCapacity(hostOption, resource.name()).amount();
        return entry -> {
            // The capacities of a host that accepts no VMs are not read.
            if (!entry.host.acceptsVms() || entry.host.capacities().isEmpty()) {
                return "";
            }
            BigDecimal capacity = entry.host.capacities().get(dimension);
            if (limit != null && capacity.compareTo(limit) >= 0) {
                return "";
            }
            // A mark before exactly three digits could separate thousands.
            String number = (capacity.scale() == 3 ? capacity.setScale(4) : capacity).toPlainString();
            return (options.decimalMark() == InputOptions.DecimalMark.COMMA ? number.replace('.', ',') : number)
                    + resource.unit();
        };
    }
}
