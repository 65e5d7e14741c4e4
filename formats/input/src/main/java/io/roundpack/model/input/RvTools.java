package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.Names.normalizeName;
import static io.roundpack.model.ShellArguments.quoteArgument;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableBiMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Unit;
import io.roundpack.model.input.RowRoles.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** What --rvtools knows about the vInfo sheet. */
final class RvTools {
    private static final String SHEET_NAME = "vInfo";
    static final Pattern VM_SHEET = Pattern.compile("(?i)(tab)?" + SHEET_NAME);

    /** The sheets of an export, other than vInfo and vHost. */
    static final Pattern DETAIL_SHEET = Pattern.compile(
            "(?i)(tab)?d?v(CPU|Memory|Disk|Partition|Network|Floppy|CD|USB|Snapshot|Tools|Source|RP|Cluster|HBA|NIC"
                    + "|Switch|Port|SC.?VMK|Datastore|MultiPath|License|FileInfo|Health|MetaData)");

    private static final String CONNECTION_HEADER = "Connection state";
    private static final String RULE_KINDS_HEADER = "Cluster rule(s)";
    private static final String RULE_NAMES_HEADER = "Cluster rule name(s)";

    /** The disk's header ends in MB or MiB, depending on the version. Both mean MiB. */
    private static final Map<String, String> HEADERS = Map.of(
            "name",
            "VM",
            "cpu",
            "CPUs",
            "memory",
            "Memory",
            "disk",
            "Provisioned",
            "currenthost",
            "Host",
            "namespace",
            "VM ID");

    private static final Map<String, Unit> UNITS =
            Map.of("cpu", Unit.CORES, "memory", Unit.MEBIBYTES, "disk", Unit.MEBIBYTES);

    private record Marker(String header, Predicate<String> condition, Role role) {}

    private static final List<Marker> MARKERS = List.of(
            new Marker("Powerstate", text -> normalizeName(text).matches("poweredoff|suspended"), Role.STOPPED),
            new Marker("Resource pool", text -> (text + "/").contains("ESX Agents/"), Role.AGENT));

    /** Some exports have field names for headers: the sheet's name, and then the header or one of these keys. */
    private static final Pattern FIELD_NAME = Pattern.compile("(?:vInfo|vHost)(.+)");

    private static final ImmutableBiMap<String, String> HEADERS_BY_FIELD = ImmutableBiMap.<String, String>builder()
            .put("vInfoVMName", "VM")
            .put("vInfoObjectID", "VM ID")
            .put("vInfoClusterRule", RULE_KINDS_HEADER)
            .put("vInfoClusterRuleName", RULE_NAMES_HEADER)
            .put("vInfoFaultToleranceState", "FT State")
            .put("vInfoFTInfoRole", "FT Role")
            .put("vInfoProvisioned", "Provisioned MiB")
            .put("vInfoInUse", "In Use MiB")
            .put("vHostName", "Host")
            .put("vHostNumCpu", "# CPU")
            .put("vHostNumCpuCores", "# Cores")
            .put("vHostMemorySize", "# Memory")
            .put("vHostvCPUs", "# vCPUs")
            .build();

    /** The names of one VM's rules. */
    record Rules(List<String> affinity, List<String> antiAffinity) {
        static final Rules NONE = new Rules(List.of(), List.of());
    }

    private record ClusterRule(Optional<String> cluster, String name) {}

    private RvTools() {}

    static String getHeader(String column) {
        return HEADERS.getOrDefault(normalizeName(column), column);
    }

    static Unit getUnit(String resourceName) {
        return UNITS.getOrDefault(normalizeName(resourceName), Unit.NONE);
    }

    /** Returns {@code header} and the field name that stands for it in some vInfo sheets. */
    static List<String> listSpellings(String header) {
        return List.of(header, HEADERS_BY_FIELD.inverse().getOrDefault(header, SHEET_NAME + header));
    }

    /** Replaces the field names in a header with the usual headers. */
    static HeaderMatch translateHeader(HeaderMatch match) {
        List<String> headers = new ArrayList<>();
        for (String text : match.header().fields()) {
            Matcher field = FIELD_NAME.matcher(text);
            headers.add(HEADERS_BY_FIELD.getOrDefault(text, field.matches() ? field.group(1) : text));
        }
        return new HeaderMatch(match.source(), new Row(match.header().number(), headers), match.missingColumns());
    }

    /** Marks the rows that are not VMs to place. Ignoring a column marks none by it. */
    static void markRows(Table table, RowRoles roles, ReadOptions options) {
        for (Marker marker : MARKERS) {
            if (table.hasColumn(marker.header) && !RuleColumns.isIgnored(marker.header, options)) {
                roles.markRows(marker.header, marker.condition, marker.role);
            }
        }
        if (table.hasColumn(CONNECTION_HEADER) && !RuleColumns.isIgnored(CONNECTION_HEADER, options)) {
            for (Cell cell : table.readFilterColumn(CONNECTION_HEADER)) {
                Role role = RowRoles.ROLES_BY_CONNECTION_STATE.get(normalizeName(cell.text()));
                if (role != null) {
                    roles.markRow(cell.row(), role);
                }
            }
        }
    }

    /**
     * Returns the rules of each row, if the table has them. Affinity rules that share a VM are merged under one name, so
     * that a row has at most one.
     */
    static Optional<List<Rules>> readRules(
            Table table, List<Optional<String>> clusters, ReadOptions options, InputErrors errors) {
        if (!List.of(RULE_KINDS_HEADER, RULE_NAMES_HEADER).stream()
                .allMatch(header -> table.hasUnusedColumn(header) && !RuleColumns.isIgnored(header, options))) {
            return Optional.empty();
        }
        Map<Integer, Cell> kindsByRow = new HashMap<>();
        table.readColumn(RULE_KINDS_HEADER, RULE_KINDS_HEADER).forEach(cell -> kindsByRow.put(cell.row(), cell));
        List<Cell> nameCells = table.readColumn(RULE_NAMES_HEADER, RULE_NAMES_HEADER);
        Set<String> doubtfulNames = findDoubtfulNames(nameCells, kindsByRow);
        List<Rules> rules = errors.parseCells(
                nameCells,
                names -> parseRules(kindsByRow.getOrDefault(names.row(), names), names, doubtfulNames, options),
                Rules.NONE);
        return Optional.of(mergeAffinityRules(rules, clusters));
    }

    /**
     * A cell with more names than kinds may hold one name with a comma. Returns the parts that would join different cells,
     * although no cell with a kind for each name shows that they are rules.
     */
    private static Set<String> findDoubtfulNames(List<Cell> nameCells, Map<Integer, Cell> kindsByRow) {
        SetMultimap<String, String> textsByName = HashMultimap.create();
        Set<String> certainNames = new HashSet<>();
        for (Cell cell : nameCells) {
            List<String> names = LabelReader.LIST_SPLITTER.splitToList(cell.text());
            names.forEach(name -> textsByName.put(name, cell.text()));
            if (names.size()
                    == Iterables.size(LabelReader.LIST_SPLITTER.split(
                            kindsByRow.getOrDefault(cell.row(), cell).text()))) {
                certainNames.addAll(names);
            }
        }
        return textsByName.keySet().stream()
                .filter(name -> textsByName.get(name).size() > 1 && !certainNames.contains(name))
                .collect(Collectors.toSet());
    }

    private static Rules parseRules(Cell kindsCell, Cell namesCell, Set<String> doubtfulNames, ReadOptions options) {
        List<String> kinds = LabelReader.LIST_SPLITTER.splitToList(kindsCell.text());
        List<String> names = options.literalValues().contains(namesCell.text())
                ? List.of(namesCell.text())
                : LabelReader.splitNames(namesCell);
        if (LabelChecker.isFailure(namesCell.text()) && !LabelChecker.isEmpty(namesCell.text(), options)) {
            throw LabelChecker.createUnknownError(namesCell);
        }
        if (names.stream().anyMatch(doubtfulNames::contains) && names.size() > 1) {
            throw namesCell.createError(
                    "is ambiguous: it may be one rule's name, or list several.",
                    " Pass --literal-value=" + quoteArgument(namesCell.text()) + " if it is one name, or else give each"
                            + " name its kind in " + quoteText(RULE_KINDS_HEADER) + ".");
        }
        if (kinds.size() != names.size()
                && (names.isEmpty() || Set.copyOf(kinds).size() != 1)) {
            throw namesCell.createError(
                    "does not have one name for each rule in " + quoteText(RULE_KINDS_HEADER) + ".");
        }
        Rules rules = new Rules(new ArrayList<>(), new ArrayList<>());
        for (int index = 0; index < names.size(); index++) {
            String name = names.get(index);
            if (options.emptyValues().contains(name)) {
                continue;
            }
            switch (normalizeName(kinds.get(Math.min(index, kinds.size() - 1)))) {
                case "affinity" -> rules.affinity.add(name);
                case "antiaffinity" -> rules.antiAffinity.add(name);
                default ->
                    throw kindsCell.createError("has a rule (" + quoteText(name) + ") that is neither Affinity nor Anti"
                            + " Affinity. Pass --empty-value=" + quoteArgument(name)
                            + " to ignore it, and pin its VMs if"
                            + " they must not move.");
            }
        }
        return rules;
    }

    private static List<Rules> mergeAffinityRules(List<Rules> rules, List<Optional<String>> clusters) {
        Map<ClusterRule, ClusterRule> parents = new HashMap<>();
        for (int index = 0; index < rules.size(); index++) {
            List<String> names = rules.get(index).affinity;
            for (String name : names) {
                ClusterRule root = findRoot(parents, new ClusterRule(clusters.get(index), names.get(0)));
                ClusterRule otherRoot = findRoot(parents, new ClusterRule(clusters.get(index), name));
                if (!root.equals(otherRoot)) {
                    parents.put(otherRoot, root);
                }
            }
        }
        List<Rules> merged = new ArrayList<>();
        for (Rules rowRules : rules) {
            Optional<String> cluster = clusters.get(merged.size());
            merged.add(new Rules(
                    rowRules.affinity.stream()
                            .limit(1)
                            .map(name -> findRoot(parents, new ClusterRule(cluster, name)).name)
                            .toList(),
                    rowRules.antiAffinity));
        }
        return merged;
    }

    private static ClusterRule findRoot(Map<ClusterRule, ClusterRule> parents, ClusterRule rule) {
        ClusterRule root = rule;
        for (ClusterRule parent = parents.get(root); parent != null; parent = parents.get(root)) {
            root = parent;
        }
        return root;
    }
}
