package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.input.OtherSheets.getKey;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the pins and groups that a workbook has only in a sheet that is not read. */
final class UnreadRulesSheet {
    private static final Pattern GROUP_HEADER = Pattern.compile("(?i)affinity|apart|together");
    private static final Pattern SEPARATION = Pattern.compile("(?i)anti|apart|separate");

    /** In PowerCLI's list of rules, false under this header separates the VMs. */
    private static final String KEEP_TOGETHER = "KeepTogether";

    private static final List<String> TYPE_HEADERS = List.of("Type", "Rule", "Rule type", "Kind", KEEP_TOGETHER);
    private static final List<String> MEMBER_HEADERS = List.of("Members", "VMs", "Virtual Machines");
    private static final List<String> GROUP_HEADERS = List.of("Group", "Group name", "Rule name");

    /** The normalized names of the sheets whose notes are about this plan, and not about a project such as a move to a cloud. */
    private static final Pattern RULES_SHEET =
            Pattern.compile("(vm|drs|placement)?(rule|constraint|restriction|exception|pin|note|tag)s?");

    private static final Pattern GROUP_TYPE = Pattern.compile(
            "(vm)?(anti)?affinity(rule)?|separatevirtualmachines|keep(virtualmachines)?(together|apart)");

    private static final Pattern TEXT_HEADER =
            Pattern.compile("(note|comment|remark|rule|constraint|restriction|tag)s?");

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
        this.nameHeaders = Stream.concat(
                        nameHeaders.stream(), Stream.of("Server", "Virtual Machine", "Server Name", "Hostname"))
                .toList();
        this.options = options.reading();
        Streams.forEachPair(placedNames.stream().map(name -> getKey(name.text())), rules.stream(), rulesByVm::put);
        rulesByVm.removeAll("");
    }

    /** Describes the first such rule of {@code rows} and its remedy. */
    Optional<String> findRule(String sheetName, RowSource rows) {
        return findRuleByHeader(rows)
                .or(() -> findRuleByType(rows))
                .or(() -> findRuleByMembers(rows))
                .or(() -> findRuleBySheetName(sheetName, rows))
                .or(() -> findRuleInNotes(sheetName, rows))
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
                            .forEach(name -> vmKeyByRow.put(name.row(), findVmKey(name.text())));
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
        return RuleColumns.isDefiniteRuleHeader(header) && isUnreadHeader(header);
    }

    private boolean isUnreadHeader(String header) {
        return !RuleColumns.isIgnored(header, options)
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
                        .filter(cell -> statesMissingGroup(cell, row) && isEnabled(header, row))
                        .forEach(types::add);
                return types.isEmpty();
            });
        });
        return types.stream().findFirst();
    }

    private boolean statesMissingGroup(Cell type, Row row) {
        if (!OptionValues.containsName(List.of(KEEP_TOGETHER), type.column())) {
            return GROUP_TYPE.matcher(RuleColumns.normalizeText(type.text())).matches()
                    && namesUngroupedVm(row, type.text());
        }
        // A handwritten "Keep together" = "no" states no rule.
        boolean separatesVms =
                type.column().equals(KEEP_TOGETHER) && type.text().equalsIgnoreCase("false");
        return (separatesVms || Flags.isTrue(type.text()))
                && countVms(row) > 1
                && namesUngroupedVm(row, separatesVms ? "apart" : "together");
    }

    private static boolean isEnabled(Row header, Row row) {
        return header.findColumns("Enabled").stream().map(row::getField).noneMatch(Flags::isFalse);
    }

    private long countVms(Row row) {
        return row.fields().stream()
                .flatMap(text -> splitKeys(text).stream())
                .filter(rulesByVm::containsKey)
                .distinct()
                .count();
    }

    /** In a sheet such as Anti-affinity, a row is a rule if it has a group or several VMs, unless a column gives its type. */
    private Optional<Cell> findRuleBySheetName(String sheetName, RowSource rows) {
        if (!GROUP_TYPE
                        .matcher(RuleColumns.normalizeText(sheetName).replaceFirst("(group|rule)s?$", ""))
                        .matches()
                || OtherSheets.findCompleteHeader(rows, List.of(List.of("Type", "Rule type", "Kind", KEEP_TOGETHER)))
                        .isPresent()) {
            return Optional.empty();
        }
        return HeaderMatch.findHeader(rows, List.of(GROUP_HEADERS)).flatMap(match -> {
            Row header = match.header();
            List<Integer> groupColumns = GROUP_HEADERS.stream()
                    .flatMap(name -> header.findColumns(name).stream())
                    .toList();
            return new Table(match, new InputErrors())
                    .getRows().stream()
                            // A sheet Affinity may list the rules of either kind.
                            .filter(row -> namesUngroupedVm(row, sheetName)
                                    && namesUngroupedVm(row, "apart")
                                    && isEnabled(header, row))
                            .flatMap(row -> IntStream.range(0, row.fields().size())
                                    .filter(column -> groupColumns.contains(column) || countVms(row) > 1)
                                    .mapToObj(column -> row.getCell(column, header.getField(column))))
                            .filter(cell ->
                                    !LabelChecker.isEmpty(cell.text(), options) && RuleColumns.statesRule(cell.text()))
                            .findFirst();
        });
    }

    private Optional<Cell> findRuleInNotes(String sheetName, RowSource rows) {
        if (!RULES_SHEET.matcher(RuleColumns.normalizeText(sheetName)).matches()) {
            return Optional.empty();
        }
        HostStems hosts = new HostStems(rulesByVm.values().stream()
                .map(rules -> Optional.ofNullable(rules.currentHost()))
                .toList());
        return OtherSheets.findCompleteHeader(rows, List.of(nameHeaders)).flatMap(match -> {
            Table table = new Table(match, new InputErrors());
            List<Cell> names = OtherSheets.readNames(table, nameHeaders, rulesByVm.keySet());
            return table
                    .listUnusedColumns(header -> TEXT_HEADER
                                    .matcher(RuleColumns.normalizeText(header))
                                    .matches()
                            && isUnreadHeader(header))
                    .stream()
                    .flatMap(cells -> IntStream.range(0, cells.size())
                            .filter(index -> rulesByVm
                                            .get(findVmKey(names.get(index).text()))
                                            .stream()
                                            .anyMatch(rules -> RuleNotes.statesMissingRule(
                                                    cells.get(index).text(),
                                                    rules.pinned(),
                                                    RuleNotes.hasGroup(rules),
                                                    hosts))
                                    && isEnabled(match.header(), table.getRows().get(index)))
                            .mapToObj(cells::get))
                    .findFirst();
        });
    }

    /** The sheet that is read may omit a VM's domain. */
    private String findVmKey(String name) {
        return rulesByVm.containsKey(getKey(name)) ? getKey(name) : HostStems.getKey(name);
    }

    /** Checks a sheet with one row for each group. */
    private Optional<Cell> findRuleByMembers(RowSource rows) {
        return OtherSheets.findCompleteHeader(rows, List.of(MEMBER_HEADERS))
                .filter(match -> match.header().fields().stream().anyMatch(this::isUnreadRuleHeader))
                .flatMap(match -> {
                    Table table = new Table(match, new InputErrors());
                    List<Cell> members = OtherSheets.readNames(table, MEMBER_HEADERS, rulesByVm.keySet());
                    return table
                            .listUnusedColumns(header -> isUnreadRuleHeader(header)
                                    && GROUP_HEADER.matcher(header).find())
                            .stream()
                            .flatMap(cells -> IntStream.range(0, cells.size())
                                    .filter(index -> Stream.of(cells.get(index).column(), "apart")
                                                    .allMatch(kind -> lacksCommonGroup(
                                                            members.get(index).text(), kind))
                                            && isEnabled(
                                                    match.header(),
                                                    table.getRows().get(index)))
                                    .mapToObj(cells::get))
                            .flatMap(cell -> RuleColumns.findRuleCell(List.of(cell), options).stream())
                            .findFirst();
                });
    }

    private boolean namesUngroupedVm(Row row, String type) {
        return row.fields().stream().anyMatch(text -> lacksCommonGroup(text, type));
    }

    /** Returns whether {@code text} lists VMs to place, and no group of that {@code type} has them all. */
    private boolean lacksCommonGroup(String text, String type) {
        return splitKeys(text).stream()
                .filter(rulesByVm::containsKey)
                .map(key -> collectGroups(key, type))
                .reduce((first, second) -> Set.copyOf(Sets.intersection(first, second)))
                .filter(Set::isEmpty)
                .isPresent();
    }

    private static List<String> splitKeys(String text) {
        return LabelReader.LIST_SPLITTER.splitToList(getKey(text));
    }
}
