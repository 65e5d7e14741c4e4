package io.roundpack.formats.output;

import static io.roundpack.model.BadInputException.quoteText;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import io.roundpack.model.BadInputException;
import io.roundpack.model.HostAction;
import io.roundpack.model.Plan;
import io.roundpack.model.Resource;
import io.roundpack.model.ResourceSamples;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.CSVRecord;

/**
 * The CSV files of a plan. An apostrophe precedes any text that a spreadsheet would evaluate as a formula, also after
 * a character that another locale takes for the delimiter. An apostrophe there is doubled, so escaping is reversible.
 */
public final class PlanCsv {
    public static final String PLACEMENT_FILE_NAME = "placement.csv";
    public static final String MIGRATIONS_FILE_NAME = "migrations.csv";
    public static final String HOSTS_FILE_NAME = "hosts.csv";
    public static final String UNPLANNED_FILE_NAME = "unplanned.csv";
    public static final String RESTARTS_FILE_NAME = "restarts.csv";

    private static final CSVFormat FORMAT =
            CSVFormat.DEFAULT.builder().setRecordSeparator('\n').get();
    private static final List<String> PLACEMENT_HEADER = List.of("name", "host");
    private static final List<String> RESTARTS_HEADER = List.of("name", "host", "restart_host");
    private static final List<String> UNPLANNED_HEADER = List.of("name", "kind", "host", "action", "to_host");
    private static final List<String> MIGRATIONS_HEADER = List.of("name", "from_host", "to_host", "step");
    private static final CharMatcher FORMULA_CHARACTERS =
            CharMatcher.anyOf("=+-@'").precomputed();
    private static final CharMatcher CELL_SEPARATORS =
            CharMatcher.anyOf(";\t\r\n").precomputed();
    private static final Pattern ESCAPE = Pattern.compile("(?<![^;\\t\\r\\n])'");

    private PlanCsv() {}

    public static byte[] formatPlacement(Plan plan) {
        List<Vm> vms = plan.getWorkload().getInputVms();
        return formatTable(
                PLACEMENT_HEADER,
                IntStream.range(0, vms.size())
                        .mapToObj(vmIndex -> List.of(vms.get(vmIndex).name(), plan.getHostOfVm(vmIndex)))
                        .toList());
    }

    /** Lists every VM with the host on which it restarts if its own fails. That cell is empty if a pin exempts the VM. */
    public static byte[] formatRestarts(Plan plan) {
        List<Vm> vms = plan.getWorkload().getInputVms();
        return formatTable(
                RESTARTS_HEADER,
                IntStream.range(0, vms.size())
                        .mapToObj(vmIndex -> List.of(
                                vms.get(vmIndex).name(),
                                plan.getHostOfVm(vmIndex),
                                plan.findRestartHost(vmIndex).orElse("")))
                        .toList());
    }

    /** Lists every move with its VM's demands, and with the peak of a time series. */
    public static byte[] formatMigrations(Plan plan) {
        return formatMigrations(plan, plan.isOrdered() ? plan.getWorkload().getResources() : List.of());
    }

    /**
     * A plan without an order has no step column.
     *
     * @param resources those of the plan, or none for the file of a release before 0.3.0
     */
    public static byte[] formatMigrations(Plan plan, List<Resource> resources) {
        int columnCount = MIGRATIONS_HEADER.size() - (plan.isOrdered() ? 0 : 1);
        List<String> header = new ArrayList<>(MIGRATIONS_HEADER.subList(0, columnCount));
        List<ResourceSamples> columns = ResourceSamples.groupDimensions(resources);
        for (ResourceSamples samples : columns) {
            Resource resource = resources.get(samples.firstDimension());
            header.add(resource.name()
                    + (resource.isSample() ? " peak" : "")
                    + (resource.unit().isEmpty() ? "" : " (" + resource.unit() + ")"));
        }
        List<Vm> vms = plan.listMovingVms();
        List<List<String>> rows = new ArrayList<>();
        for (Plan.Migration move : plan.listMigrations()) {
            List<String> row = new ArrayList<>(
                    List.of(move.vmName(), move.fromHost(), move.toHost(), Integer.toString(move.step()))
                            .subList(0, columnCount));
            for (ResourceSamples samples : columns) {
                row.add(Resource.formatNumber(samples.computePeak(vms.get(rows.size()), resources)));
            }
            rows.add(row);
        }
        return formatTable(header, rows);
    }

    /**
     * Parses the content of migrations.csv.
     *
     * @throws BadInputException if it is malformed or has no step column
     */
    public static List<Plan.Migration> parseMigrations(byte[] content) {
        try {
            List<List<String>> rows = parseTable(content);
            if (rows.isEmpty() || Collections.indexOfSubList(rows.get(0), MIGRATIONS_HEADER) != 0) {
                throw BadInputException.forRow(
                        1, "the header must start with " + quoteText(String.join(",", MIGRATIONS_HEADER)) + ".");
            }
            List<Plan.Migration> migrations = new ArrayList<>();
            for (List<String> row : rows.subList(1, rows.size())) {
                Integer step = row.size() == rows.get(0).size() ? Ints.tryParse(row.get(3)) : null;
                if (step == null || row.contains("")) {
                    throw BadInputException.forRow(
                            migrations.size() + 2,
                            quoteText(String.join(",", row))
                                    + " must be a name, two hosts, a step and the header's sizes.");
                }
                migrations.add(new Plan.Migration(row.get(0), row.get(1), row.get(2), step));
            }
            return migrations;
        } catch (IOException | UncheckedIOException | BadInputException e) {
            throw new BadInputException(MIGRATIONS_FILE_NAME + ": " + e.getMessage(), e);
        }
    }

    /** Lists every existing or new host with its action. */
    public static byte[] formatHosts(Plan plan) {
        return formatHosts(plan.listHostActions());
    }

    public static byte[] formatHosts(List<HostAction> actions) {
        return formatTable(
                List.of("host", "action"),
                actions.stream()
                        .map(action -> List.of(
                                action.hostName(),
                                Ascii.toLowerCase(action.kind().name())))
                        .toList());
    }

    /** Lists every unplanned VM with its action. */
    public static byte[] formatUnplannedVms(Plan plan) {
        return formatTable(
                UNPLANNED_HEADER,
                plan.listUnplannedActions().stream()
                        .map(action -> List.of(
                                action.vm().name(),
                                Ascii.toLowerCase(action.vm().kind().name()),
                                action.vm().host(),
                                Ascii.toLowerCase(action.kind().name()),
                                Strings.nullToEmpty(action.targetHost())))
                        .toList());
    }

    /** Reverses {@link #formatTable}. The first row is the header. */
    public static List<List<String>> parseTable(byte[] content) throws IOException {
        try (CSVParser parser = CSVParser.parse(new String(content, UTF_8), FORMAT)) {
            return parser.stream().map(PlanCsv::unescapeFields).toList();
        }
    }

    private static List<String> unescapeFields(CSVRecord record) {
        String[] fields = new String[record.size()];
        Arrays.setAll(fields, index -> unescapeField(record.get(index)));
        return List.of(fields);
    }

    private static String escapeField(String field) {
        String escaped = field;
        for (int index = FORMULA_CHARACTERS.lastIndexIn(field); index >= 0; index--) {
            if (FORMULA_CHARACTERS.matches(field.charAt(index))
                    && (index == 0 || CELL_SEPARATORS.matches(field.charAt(index - 1)))) {
                escaped = escaped.substring(0, index) + '\'' + escaped.substring(index);
            }
        }
        return escaped;
    }

    public static String unescapeField(String field) {
        return field.indexOf('\'') < 0 ? field : ESCAPE.matcher(field).replaceAll("");
    }

    public static byte[] formatTable(List<String> header, List<List<String>> rows) {
        StringBuilder text = new StringBuilder();
        try (CSVPrinter printer = new CSVPrinter(text, FORMAT)) {
            for (List<String> row : Iterables.concat(List.of(header), rows)) {
                for (String field : row) {
                    printer.print(escapeField(field));
                }
                printer.println();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString().getBytes(UTF_8);
    }

    /**
     * Parses the content of placement.csv.
     *
     * @throws BadInputException unless it assigns each VM of {@code workload} exactly once and is feasible
     */
    public static Plan parsePlacement(byte[] content, Workload workload) {
        return parsePlacement(content, Optional.empty(), Optional.empty(), workload);
    }

    /** As {@link #parsePlacement(byte[], Workload)}, with the content of restarts.csv if the workload tolerates a failure, and of unplanned.csv if it places stopped VMs. */
    public static Plan parsePlacement(
            byte[] content, Optional<byte[]> restarts, Optional<byte[]> unplanned, Workload workload) {
        try (CSVParser parser = CSVParser.parse(new String(content, UTF_8), FORMAT)) {
            Map<String, String> hostByName = parseAssignments(parser.getRecords());
            List<String> hostByVm = new ArrayList<>();
            for (Vm vm : workload.getInputVms()) {
                String host = hostByName.remove(vm.name());
                if (host == null) {
                    throw new BadInputException("VM " + quoteText(vm.name()) + " is missing.");
                }
                hostByVm.add(host);
            }
            if (!hostByName.isEmpty()) {
                throw new BadInputException(
                        "VM " + quoteText(hostByName.keySet().iterator().next()) + " is not in the instance.");
            }
            if (unplanned.isPresent()) {
                hostByVm.addAll(parseStoppedHosts(unplanned.get(), workload));
            }
            return new Plan(
                    workload,
                    hostByVm,
                    restarts.isEmpty() ? List.of() : parseRestarts(restarts.get(), workload, hostByVm));
        } catch (IOException | UncheckedIOException | BadInputException e) {
            throw new BadInputException(
                    PLACEMENT_FILE_NAME + (restarts.isEmpty() ? "" : " or " + RESTARTS_FILE_NAME)
                            + (unplanned.isEmpty() ? "" : " or " + UNPLANNED_FILE_NAME) + ": " + e.getMessage(),
                    e);
        }
    }

    /** Returns the final host of each stopped VM that {@code workload} places. */
    private static List<String> parseStoppedHosts(byte[] content, Workload workload) throws IOException {
        List<List<String>> rows = parseTable(content);
        List<UnplannedVm> vms = workload.getUnplannedVms();
        if (rows.size() != vms.size() + 1 || rows.stream().anyMatch(row -> row.size() != UNPLANNED_HEADER.size())) {
            throw new BadInputException("the unplanned VMs must have the header "
                    + quoteText(String.join(",", UNPLANNED_HEADER)) + " and " + vms.size() + " rows.");
        }
        Map<UnplannedVm, String> targetByVm = new IdentityHashMap<>();
        IntStream.range(0, vms.size())
                .forEach(index -> targetByVm.put(vms.get(index), Iterables.getLast(rows.get(index + 1))));
        List<String> hosts = new ArrayList<>();
        for (Vm vm : workload.getVms()) {
            if (vm.stoppedRow() != null) {
                String target = targetByVm.getOrDefault(vm.stoppedRow(), "");
                hosts.add(target.isEmpty() ? vm.stoppedRow().host() : target);
            }
        }
        return hosts;
    }

    private static List<Optional<String>> parseRestarts(byte[] content, Workload workload, List<String> hostByVm)
            throws IOException {
        List<List<String>> rows = parseTable(content);
        int rowCount = workload.getInputVms().size();
        if (rows.size() != rowCount + 1 || !rows.get(0).equals(RESTARTS_HEADER)) {
            throw new BadInputException("the restarts must have the header "
                    + quoteText(String.join(",", RESTARTS_HEADER)) + " and " + rowCount + " rows.");
        }
        List<Optional<String>> restartHosts = new ArrayList<>();
        Map<Integer, Optional<String>> restartHostByItem = new HashMap<>();
        for (Vm vm : workload.getInputVms()) {
            List<String> expected = List.of(vm.name(), hostByVm.get(restartHosts.size()));
            List<String> row = rows.get(restartHosts.size() + 1);
            if (row.size() != RESTARTS_HEADER.size()
                    || !row.subList(0, expected.size()).equals(expected)) {
                throw BadInputException.forRow(
                        restartHosts.size() + 2,
                        "the restart must be " + quoteText(String.join(",", expected)) + " and a restart_host.");
            }
            Optional<String> restartHost = Optional.of(row.get(expected.size())).filter(host -> !host.isEmpty());
            restartHostByItem.put(workload.getItemOfVm(restartHosts.size()), restartHost);
            restartHosts.add(restartHost);
        }
        // A stopped VM follows the running members of its affinity group.
        while (restartHosts.size() < hostByVm.size()) {
            restartHosts.add(
                    restartHostByItem.getOrDefault(workload.getItemOfVm(restartHosts.size()), Optional.empty()));
        }
        return restartHosts;
    }

    private static Map<String, String> parseAssignments(List<CSVRecord> records) {
        if (records.isEmpty() || !records.get(0).toList().equals(PLACEMENT_HEADER)) {
            throw BadInputException.forRow(1, "the header must be \"name,host\".");
        }
        Map<String, String> hostByName = new LinkedHashMap<>();
        for (CSVRecord record : records.subList(1, records.size())) {
            List<String> fields = unescapeFields(record);
            if (fields.size() != PLACEMENT_HEADER.size() || fields.get(1).isEmpty()) {
                throw BadInputException.forRow(
                        record.getRecordNumber(), quoteText(String.join(",", fields)) + " must be a name and a host.");
            }
            if (hostByName.put(fields.get(0), fields.get(1)) != null) {
                throw BadInputException.forRow(
                        record.getRecordNumber(), "VM " + quoteText(fields.get(0)) + " is assigned twice.");
            }
        }
        return hostByName;
    }
}
