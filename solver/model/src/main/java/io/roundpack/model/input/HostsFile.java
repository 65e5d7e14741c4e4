package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.input.OptionValues.normalizeName;

import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Parses the file of --hosts: a table of host names, states and clusters, or the vHost sheet of RVTools. */
final class HostsFile {
    private static final List<String> NAME_HEADERS = List.of("name", "host");
    private static final String STATE_HEADER = "state";
    private static final String MAINTENANCE_HEADER = "in Maintenance Mode";
    private static final List<String> RVTOOLS_CAPACITY_HEADERS = List.of("# Cores", "# Memory");
    private static final Map<String, Host.State> STATES = Map.of(
            "on", Host.State.ON,
            "poweredon", Host.State.ON,
            "connected", Host.State.ON,
            "off", Host.State.OFF,
            "poweredoff", Host.State.OFF,
            "standby", Host.State.OFF,
            "maintenance", Host.State.MAINTENANCE);

    record Entry(int row, Host host, Optional<String> cluster) {}

    private HostsFile() {}

    /** Returns no entries if {@code options} name no hosts file. */
    static List<Entry> readEntries(InputOptions options) {
        String path = options.reading().hostsFile();
        return path == null
                ? List.of()
                : InputFile.parseFile(Path.of(path), options.reading().encoding(), file -> parseEntries(file, options));
    }

    private static List<Entry> parseEntries(InputFile file, InputOptions options) {
        ReadOptions reading = options.reading();
        // The vHost sheet comes first, because other sheets of RVTools have columns Name and State.
        HeaderMatch match = file.findHeader(null, List.of(NAME_HEADERS, List.of(MAINTENANCE_HEADER)));
        if (!match.isComplete()) {
            match = file.findHeader(null, List.of(NAME_HEADERS, List.of(STATE_HEADER)));
        }
        if (!match.isComplete()) {
            throw match.createError("--hosts requires the columns name and state (on, off or maintenance).");
        }
        InputErrors errors = new InputErrors();
        Table table = new Table(match, errors);
        RowFilter.parseFilters(reading).stream()
                .filter(filter -> RuleColumns.isClusterHeader(filter.header()) && table.hasColumn(filter.header()))
                .forEach(filter -> filter.applyTo(table));
        LabelReader labels = new LabelReader(reading, errors);
        List<Cell> nameCells = table.readColumn(
                NAME_HEADERS.stream().filter(table::hasColumn).findFirst().orElseThrow(), "name");
        errors.setRowNames(nameCells);
        List<Optional<String>> names = labels.parseNames(nameCells);
        List<Host.State> states = readStates(table, names.size(), errors);
        String clusterHeader = Stream.of(
                        new ColumnHeaders(options).getHeader(ColumnHeaders.CLUSTER), ColumnHeaders.CLUSTER)
                .filter(header -> table.hasColumn(header) && !RuleColumns.isIgnored(header, reading))
                .findFirst()
                .orElse(null);
        List<Optional<String>> clusters = clusterHeader == null
                ? Collections.nCopies(names.size(), Optional.empty())
                : labels.parseNames(table.readColumn(clusterHeader, ColumnHeaders.CLUSTER));
        if (reading.rvtools() && clusterHeader != null) {
            clusters = Clusters.nameStandaloneHosts(clusters, names);
        }
        RuleColumns.checkHostColumns(table, clusters, reading, errors);
        checkEqualCapacities(table, options, errors);
        checkNames(nameCells, names, reading, errors);
        errors.throwIfAny();
        if (names.isEmpty()) {
            throw new BadInputException("the file has no hosts.");
        }
        List<Entry> entries = new ArrayList<>();
        for (int index = 0; index < names.size(); index++) {
            entries.add(new Entry(
                    nameCells.get(index).row(),
                    new Host(names.get(index).orElseThrow(), states.get(index)),
                    clusters.get(index)));
        }
        return entries;
    }

    private static List<Host.State> readStates(Table table, int hostCount, InputErrors errors) {
        List<Host.State> states = table.hasColumn(STATE_HEADER)
                ? errors.parseCells(table.readColumn(STATE_HEADER, STATE_HEADER), HostsFile::parseState, Host.State.ON)
                : new ArrayList<>(Collections.nCopies(hostCount, Host.State.ON));
        if (table.hasColumn(MAINTENANCE_HEADER)) {
            List<Boolean> flags = errors.parseCells(
                    table.readColumn(MAINTENANCE_HEADER, MAINTENANCE_HEADER), Flags::parseFlag, false);
            for (int index = 0; index < hostCount; index++) {
                if (flags.get(index)) {
                    states.set(index, Host.State.MAINTENANCE);
                }
            }
        }
        return states;
    }

    private static Host.State parseState(Cell cell) {
        Host.State state = STATES.get(normalizeName(cell.text()));
        if (state == null) {
            throw cell.createError("must be on, off or maintenance.");
        }
        return state;
    }

    private static void checkNames(
            List<Cell> cells, List<Optional<String>> names, ReadOptions reading, InputErrors errors) {
        Map<Optional<String>, Cell> firstUses = new HashMap<>();
        for (int index = 0; index < cells.size(); index++) {
            Cell cell = cells.get(index);
            Cell firstUse = firstUses.putIfAbsent(names.get(index), cell);
            if (LabelChecker.isEmpty(cell.text(), reading)) {
                errors.addError(cell.createError("is missing."));
            } else if (firstUse != null && names.get(index).isPresent()) {
                errors.addError(cell.createError("is a duplicate", ", first used in row " + firstUse.row() + "."));
            }
        }
    }

    /** The model has one host size, so a column that shows several must not be dropped silently. */
    private static void checkEqualCapacities(Table table, InputOptions options, InputErrors errors) {
        List<String> capacityKeys = Stream.concat(options.host().keySet().stream(), RVTOOLS_CAPACITY_HEADERS.stream())
                .map(name -> normalizeName(Header.parseHeader(name).name()))
                .toList();
        for (List<Cell> cells : table.listUnusedColumns(header -> !RuleColumns.isIgnored(header, options.reading())
                && capacityKeys.contains(
                        normalizeName(Header.parseHeader(header).name())))) {
            Cell first = cells.get(0);
            cells.stream()
                    .filter(cell -> !cell.text().equals(first.text()))
                    .findFirst()
                    .ifPresent(cell -> errors.addError(cell.createError("differs from row " + first.row() + " ("
                            + quoteText(first.text())
                            + "), but all hosts have the capacities of --host. Give --host the"
                            + " smallest and pass --ignore-column " + quoteText(cell.column())
                            + ", or solve each cluster alone with --include.")));
        }
    }
}
