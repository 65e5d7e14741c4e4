package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.input.OtherSheets.getKey;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the pins and groups that a workbook has only in a sheet that is not read. */
final class UnreadRulesSheet {
    private static final Pattern GROUP_HEADER = Pattern.compile("(?i)affinity|apart|together");
    private static final Pattern SEPARATION = Pattern.compile("(?i)anti|apart|separate");

    private static final List<String> TYPE_HEADERS = List.of("Type", "Rule", "Rule type", "Kind");
    private static final Pattern GROUP_TYPE = Pattern.compile(
            "(vm)?(anti)?affinity(rule)?|separatevirtualmachines|keep(virtualmachines)?(together|apart)");

    private final Table allRows;
    private final List<String> nameHeaders;
    private final ReadOptions options;
    private final ListMultimap<String, RuleReader.RowRules> rulesByVm = ArrayListMultimap.create();

    /** {@code allRows} are the rows of the sheet that is read, and {@code placedNames} and {@code rules} those of the VMs to place. */
    UnreadRulesSheet(
            Table allRows,
            List<String> nameHeaders,
            List<Cell> placedNames,
            List<RuleReader.RowRules> rules,
            InputOptions options) {
        this.allRows = allRows;
        this.nameHeaders = Stream.concat(nameHeaders.stream(), Stream.of("Server", "Virtual Machine"))
                .toList();
        this.options = options.reading();
        Streams.forEachPair(placedNames.stream().map(name -> getKey(name.text())), rules.stream(), rulesByVm::put);
        rulesByVm.removeAll("");
    }

    /** Describes the first such rule of {@code rows} and its remedy. */
    Optional<String> findRule(RowSource rows) {
        return findRuleByHeader(rows)
                .or(() -> findRuleByType(rows))
                .map(cell -> "its column " + quoteText(cell.column()) + " may be a placement rule, as "
                        + quoteText(cell.text()) + " in row " + cell.row()
                        + ". Copy the rules to the sheet of the VMs or, only if they do not apply");
    }

    private Optional<Cell> findRuleByHeader(RowSource rows) {
        return OtherSheets.findCompleteHeader(rows, List.of(nameHeaders))
                .filter(match -> match.header().fields().stream().anyMatch(this::isUnreadRuleHeader))
                .flatMap(match -> {
                    Table table = new Table(match, new InputErrors());
                    Map<Integer, String> vmKeyByRow = new HashMap<>();
                    OtherSheets.readNames(table, nameHeaders, rulesByVm.keySet())
                            .forEach(name -> vmKeyByRow.put(name.row(), getKey(name.text())));
                    return table
                            .selectRows(row -> rulesByVm.containsKey(vmKeyByRow.get(row)))
                            .listUnusedColumns(this::isUnreadRuleHeader)
                            .stream()
                            .map(cells -> listUncopiedCells(cells, cell -> vmKeyByRow.getOrDefault(cell.row(), "")))
                            .filter(cells -> !cells.isEmpty())
                            .flatMap(cells -> RuleColumns.findRuleCell(cells, options).stream())
                            .findFirst();
                });
    }

    /** Where both sheets have a column, the one that is read decides, unless all its cells are empty. */
    private boolean isUnreadRuleHeader(String header) {
        return RuleColumns.isDefiniteRuleHeader(header)
                && !RuleColumns.isIgnored(header, options)
                && allRows.getOriginalHeader().findColumns(header).stream()
                        .allMatch(column -> allRows.getOriginalRows().stream()
                                .allMatch(row -> row.getField(column).isEmpty()));
    }

    /** A group is copied if its VMs share a group of that kind under any name. */
    private List<Cell> listUncopiedCells(List<Cell> cells, Function<Cell, String> getVmKey) {
        String header = cells.get(0).column();
        if (!GROUP_HEADER.matcher(header).find()) {
            return cells.stream()
                    .filter(cell ->
                            !rulesByVm.get(getVmKey.apply(cell)).stream().allMatch(RuleReader.RowRules::pinned))
                    .toList();
        }
        Map<String, Set<String>> commonGroupsByEntry = new HashMap<>();
        for (Cell cell : cells) {
            Set<String> groups = collectGroups(getVmKey.apply(cell), header);
            splitKeys(cell.text())
                    .forEach(entry -> commonGroupsByEntry
                            .computeIfAbsent(entry, key -> new HashSet<>(groups))
                            .retainAll(groups));
        }
        return cells.stream()
                .filter(cell -> splitKeys(cell.text()).stream()
                        .anyMatch(entry -> commonGroupsByEntry
                                .getOrDefault(entry, Set.of())
                                .isEmpty()))
                .toList();
    }

    /** Returns a VM's groups of the kind that {@code kind}, a header or a rule's type, names. */
    private Set<String> collectGroups(String vmKey, String kind) {
        boolean separatesVms = SEPARATION.matcher(kind).find();
        return rulesByVm.get(vmKey).stream()
                .flatMap(rules ->
                        separatesVms ? rules.antiAffinityGroups().stream() : Stream.ofNullable(rules.affinityGroup()))
                .collect(toSet());
    }

    /** Returns the type of the first enabled rule, such as VMAntiAffinity, whose row names a VM without a group. */
    private Optional<Cell> findRuleByType(RowSource rows) {
        List<Cell> types = new ArrayList<>();
        OtherSheets.findCompleteHeader(rows, List.of(TYPE_HEADERS)).ifPresent(match -> {
            Row header = match.header();
            List<Integer> typeColumns = TYPE_HEADERS.stream()
                    .flatMap(name -> header.findColumns(name).stream())
                    .toList();
            match.source().visitRows(row -> {
                typeColumns.stream()
                        .map(column -> row.getCell(column, header.getField(column)))
                        .filter(cell -> GROUP_TYPE
                                        .matcher(RuleColumns.normalizeText(cell.text()))
                                        .matches()
                                && header.findColumns("Enabled").stream()
                                        .map(row::getField)
                                        .noneMatch(text -> !text.isEmpty() && Flags.isFalse(text))
                                && namesUngroupedVm(row, cell.text()))
                        .forEach(types::add);
                return types.isEmpty();
            });
        });
        return types.stream().findFirst();
    }

    private boolean namesUngroupedVm(Row row, String type) {
        return row.fields().stream()
                .flatMap(text -> splitKeys(text).stream())
                .anyMatch(key ->
                        rulesByVm.containsKey(key) && collectGroups(key, type).isEmpty());
    }

    private static List<String> splitKeys(String text) {
        return LabelReader.LIST_SPLITTER.splitToList(getKey(text));
    }
}
