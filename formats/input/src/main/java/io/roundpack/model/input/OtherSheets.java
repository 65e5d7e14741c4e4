package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.ShellArguments.quoteArgument;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.roundpack.model.InputOptions;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Refuses a workbook in which a sheet that is not read has further VMs on the planned hosts, rules, or other facts about those hosts. */
final class OtherSheets {
    private static final List<String> NAME_HEADERS = List.of(ColumnHeaders.NAME, "VM", "VM Name");
    private static final List<String> HOST_HEADERS =
            List.of(ColumnHeaders.CURRENT_HOST, "Host", "VMHost", "ESX Host", "Node", "ESXi Host");

    /** Beside a host, these headers may also have its model or asset name. */
    private static final List<String> SERVER_HEADERS = List.of("Virtual Machine", "Server", "Server Name");

    /** Such a sheet lists no running VMs, although it may have Name beside Host, unless it has the headers of the sheet that is read. */
    private static final Pattern OTHER_OBJECTS_SHEET = Pattern.compile(
            HostsFile.HOSTS_SHEET + "|(vm )?templates|(decommissioned|decom|retired|deleted|removed)( vms)?");

    private final Table allRows;
    private final InputOptions options;
    private final ColumnHeaders headers;
    private final Set<String> hostKeys;
    private final List<String> nameHeaders;

    /** {@code allRows} are the rows of the sheet that is read. */
    OtherSheets(Table allRows, List<String> plannedHosts, InputOptions options) {
        this.allRows = allRows;
        this.options = options;
        headers = new ColumnHeaders(options);
        hostKeys = plannedHosts.stream().map(OtherSheets::getKey).collect(toSet());
        nameHeaders = listHeaders(ColumnHeaders.NAME, NAME_HEADERS);
    }

    /** {@code source} is the sheet that is read, and {@code placedNames} and {@code rules} are those of the VMs to place. */
    void checkSheets(
            InputFile file,
            RowSource source,
            List<Cell> placedNames,
            List<RuleReader.RowRules> rules,
            UnreadHostsSheet hostsSheet,
            InputErrors errors) {
        checkHostsWorkbook(file, hostsSheet, errors);
        if (!(source instanceof SheetRows sheet)) {
            return;
        }
        // But for vHost, the other sheets of RVTools describe the VMs of vInfo.
        boolean isRvTools = RvTools.VM_SHEET.matcher(sheet.name()).matches();
        Set<String> vmKeys = collectKeys(allRows.readFilterColumn(headers.getHeader(ColumnHeaders.NAME)));
        UnreadRulesSheet rulesSheet = new UnreadRulesSheet(allRows, nameHeaders, placedNames, rules, options);
        file.checkOtherSheets(sheet.name(), (sheetName, rows) -> {
                    if (isConfirmed(sheetName)
                            || (isRvTools
                                    && RvTools.DETAIL_SHEET.matcher(sheetName).matches())) {
                        return Optional.empty();
                    }
                    return findOtherVm(sheetName, rows, nameHeaders, Sets.union(vmKeys, hostKeys))
                            .or(() -> listsServersWithVcpus(rows)
                                    ? findOtherVm(sheetName, rows, SERVER_HEADERS, Sets.union(vmKeys, hostKeys))
                                    : Optional.empty())
                            .or(() -> rulesSheet.findRule(sheetName, rows))
                            .or(() -> hostsSheet.findContradiction(sheetName, rows, file))
                            .map(problem -> describeSheet(sheetName, problem));
                })
                .forEach(errors::addColumnError);
    }

    /** Checks the sheets about maintenance in a separate workbook of --hosts. Its other sheets may be other inventories. */
    private void checkHostsWorkbook(InputFile vmFile, UnreadHostsSheet hostsSheet, InputErrors errors) {
        String path = options.reading().hostsFile();
        if (path == null || !InputFile.isWorkbook(Path.of(path))) {
            return;
        }
        InputFile file = InputFile.readFile(Path.of(path), /* encoding= */ null);
        if (!file.computeSha256().equals(vmFile.computeSha256())) {
            file.checkOtherSheets(
                            Strings.nullToEmpty(options.reading().hostsSheet()),
                            (sheetName, rows) ->
                                    UnreadHostsSheet.isMaintenanceSheet(sheetName) && !isConfirmed(sheetName)
                                            ? hostsSheet
                                                    .findContradiction(sheetName, rows, vmFile)
                                                    .map(problem -> "in --hosts, " + describeSheet(sheetName, problem))
                                            : Optional.empty())
                    .forEach(errors::addColumnError);
        }
    }

    private boolean isConfirmed(String sheetName) {
        return options.reading().emptyValues().contains("sheet " + sheetName);
    }

    private static String describeSheet(String sheetName, String problem) {
        return "the sheet " + quoteText(sheetName) + " is not read, but " + problem + ", pass --empty-value "
                + quoteArgument("sheet " + sheetName) + ".";
    }

    private List<String> listHeaders(String column, List<String> synonyms) {
        return Stream.concat(Stream.of(headers.getHeader(column)), synonyms.stream())
                .toList();
    }

    private boolean listsServersWithVcpus(RowSource rows) {
        return findCompleteHeader(rows, List.of(SERVER_HEADERS, List.of("vCPU", "vCPUs", "Virtual Machine")))
                .filter(match -> nameHeaders.stream().noneMatch(match.header()::hasColumn))
                .isPresent();
    }

    /** A sheet that mostly repeats the known names is another snapshot of the same VMs. */
    private Optional<String> findOtherVm(
            String sheetName, RowSource rows, List<String> nameHeaders, Set<String> knownKeys) {
        List<String> hostHeaders = listHeaders(ColumnHeaders.CURRENT_HOST, HOST_HEADERS);
        List<String> resourceHeaders = headers.listResources().stream()
                .flatMap(
                        name -> listHeaders(
                                name,
                                ResourceFamily.findByName(name)
                                        .map(OtherSheets::listDemandHeaders)
                                        .orElse(List.of()))
                                .stream())
                .toList();
        return findCompleteHeader(rows, List.of(nameHeaders, hostHeaders, resourceHeaders))
                .filter(match -> !hostKeys.isEmpty())
                .filter(match -> !OTHER_OBJECTS_SHEET.matcher(sheetName).matches()
                        || (match.header().hasColumn(nameHeaders.get(0))
                                && match.header().hasColumn(hostHeaders.get(0))))
                .flatMap(match -> {
                    Table table = new Table(match, new InputErrors());
                    List<Cell> hosts = readFirstColumn(table, hostHeaders);
                    List<Cell> names = IntStream.range(0, hosts.size())
                            .filter(index ->
                                    hostKeys.contains(getKey(hosts.get(index).text())))
                            .mapToObj(readNames(table, nameHeaders, knownKeys)::get)
                            .toList();
                    List<Cell> otherNames = names.stream()
                            .filter(name -> !name.text().isEmpty() && !LabelChecker.isFailure(name.text()))
                            .filter(name -> !knownKeys.contains(getKey(name.text())))
                            // In a table of hosts, the header VM may stand for their number.
                            .filter(name -> !name.isNumeric() || name.column().equals(nameHeaders.get(0)))
                            .toList();
                    return otherNames.stream().findFirst().filter(name -> 2 * otherNames.size() > names.size());
                })
                .map(name -> "has other VMs on the planned hosts, such as " + quoteText(name.text()) + " in row "
                        + name.row()
                        + ". Put all VMs of these hosts in one sheet or, only if that sheet's VMs are not on them");
    }

    private static List<String> listDemandHeaders(ResourceFamily family) {
        return switch (family) {
            case CPU -> List.of("cpu", "CPUs", "vCPU", "vCPUs", "NumCpu", "cores");
            case MEMORY -> List.of("memory", "mem", "RAM");
            case STORAGE -> List.of();
        };
    }

    static Optional<HeaderMatch> findCompleteHeader(RowSource rows, List<List<String>> requiredColumns) {
        return HeaderMatch.findHeader(rows, requiredColumns).filter(HeaderMatch::isComplete);
    }

    /** Of several columns of names, as those of a snapshot and of its VM, returns the one with the most {@code keys}. */
    static List<Cell> readNames(Table table, List<String> nameHeaders, Set<String> keys) {
        return nameHeaders.stream()
                .filter(table.getOriginalHeader()::hasColumn)
                .map(header -> readFirstColumn(table, List.of(header)))
                .max(Comparator.comparingInt(
                        cells -> Sets.intersection(collectKeys(cells), keys).size()))
                .orElseThrow();
    }

    /** Returns the first column with one of {@code candidates}. A header may repeat in a sheet that is not planned. */
    private static List<Cell> readFirstColumn(Table table, List<String> candidates) {
        String header = candidates.stream()
                .filter(table.getOriginalHeader()::hasColumn)
                .findFirst()
                .orElseThrow();
        int column = table.getOriginalHeader().findColumns(header).get(0);
        return Lists.transform(table.getRows(), row -> row.getCell(column, header));
    }

    private static Set<String> collectKeys(List<Cell> names) {
        return names.stream()
                .map(name -> getKey(name.text()))
                .filter(key -> !key.isEmpty())
                .collect(toSet());
    }

    static String getKey(String name) {
        return name.toLowerCase(Locale.ROOT);
    }
}
