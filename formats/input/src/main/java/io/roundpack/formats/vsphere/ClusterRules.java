package io.roundpack.formats.vsphere;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.Names.normalizeName;
import static io.roundpack.model.ShellArguments.quoteArgument;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.roundpack.formats.binding.Binding;
import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.binding.VmFields;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.InputErrors;
import io.roundpack.formats.table.LabelChecker;
import io.roundpack.formats.table.LabelReader;
import io.roundpack.formats.table.Row;
import io.roundpack.formats.table.RowException;
import io.roundpack.formats.table.Table;
import io.roundpack.model.ReadOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The DRS rules of each row of a vInfo sheet, which lists their kinds in one column and their names in another. */
public final class ClusterRules {
    record Groups(List<String> affinity, List<String> antiAffinity) {
        static final Groups NONE = new Groups(List.of(), List.of());
    }

    private record RuleCells(List<String> cluster, Cell kinds, Cell names) {}

    private record Rule(List<String> cluster, String name) {}

    private final Map<Integer, RuleCells> cellsByRow = new HashMap<>();
    private final Map<Integer, Groups> groupsByRow = new HashMap<>();
    private final Map<Integer, RowException> errorsByRow = new HashMap<>();
    private final Map<Rule, Rule> parents = new HashMap<>();

    public ClusterRules(Table table, Binding binding, ReadOptions options) {
        List<BoundColumn> columns = Stream.of(VSphereFields.RULE_KINDS, VSphereFields.RULE_NAMES)
                .flatMap(field -> binding.findColumn(field).stream())
                .toList();
        for (Row row : columns.isEmpty() ? List.<Row>of() : table.getRows()) {
            List<Cell> cells = columns.stream()
                    .map(column -> row.getCell(column.index(), column.header()))
                    .toList();
            if (cells.stream().allMatch(cell -> cell.text().isEmpty())) {
                continue;
            }
            if (cells.size() == 1) {
                errorsByRow.put(
                        row.number(),
                        cells.get(0)
                                .createError("needs both the kinds and the names of the rules. Export both columns, or"
                                        + " ignore both."));
                continue;
            }
            List<String> cluster = Stream.of(VmFields.CLUSTER, VmFields.DATACENTER, VmFields.VCENTER)
                    .map(field -> DetailSheet.getText(binding, row, field))
                    .toList();
            cellsByRow.put(row.number(), new RuleCells(cluster, cells.get(0), cells.get(1)));
        }
        Set<String> doubtfulNames = findDoubtfulNames();
        for (Row row : table.getRows()) {
            RuleCells cells = cellsByRow.get(row.number());
            try {
                if (cells != null) {
                    addGroups(row.number(), cells, parseGroups(cells, doubtfulNames, options));
                }
            } catch (RowException e) {
                errorsByRow.put(row.number(), e);
            }
        }
    }

    /** Returns the groups of a row, and reports its invalid cells. Affinity rules that share a VM are merged under one name. */
    Groups getGroups(int row, InputErrors errors) {
        RowException error = errorsByRow.get(row);
        if (error != null) {
            errors.addError(error);
        }
        Groups groups = groupsByRow.get(row);
        RuleCells cells = cellsByRow.get(row);
        return groups == null || cells == null
                ? Groups.NONE
                : new Groups(
                        groups.affinity.stream()
                                .limit(1)
                                .map(name -> findRoot(new Rule(cells.cluster, name)).name)
                                .toList(),
                        groups.antiAffinity);
    }

    private void addGroups(int row, RuleCells cells, Groups groups) {
        groupsByRow.put(row, groups);
        for (String name : groups.affinity) {
            Rule root = findRoot(new Rule(cells.cluster, groups.affinity.get(0)));
            Rule otherRoot = findRoot(new Rule(cells.cluster, name));
            if (!root.equals(otherRoot)) {
                parents.put(otherRoot, root);
            }
        }
    }

    private Rule findRoot(Rule rule) {
        Rule root = rule;
        for (Rule parent = parents.get(root); parent != null; parent = parents.get(root)) {
            root = parent;
        }
        return root;
    }

    /**
     * A cell with more names than kinds may hold one name with a comma. Returns the parts that would join different cells, although no
     * cell with a kind for each name shows that they are rules.
     */
    private Set<String> findDoubtfulNames() {
        SetMultimap<String, String> textsByName = HashMultimap.create();
        Set<String> certainNames = new HashSet<>();
        for (RuleCells cells : cellsByRow.values()) {
            List<String> names = LabelReader.LIST_SPLITTER.splitToList(cells.names.text());
            names.forEach(name -> textsByName.put(name, cells.names.text()));
            if (names.size()
                    == LabelReader.LIST_SPLITTER.splitToList(cells.kinds.text()).size()) {
                certainNames.addAll(names);
            }
        }
        return textsByName.keySet().stream()
                .filter(name -> textsByName.get(name).size() > 1 && !certainNames.contains(name))
                .collect(Collectors.toSet());
    }

    private static Groups parseGroups(RuleCells cells, Set<String> doubtfulNames, ReadOptions options) {
        Cell namesCell = cells.names;
        List<String> kinds = LabelReader.LIST_SPLITTER.splitToList(cells.kinds.text());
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
                            + " name its kind in " + quoteText(cells.kinds.column()) + ".");
        }
        if (kinds.size() != names.size()
                && (names.isEmpty() || Set.copyOf(kinds).size() != 1)) {
            throw namesCell.createError(
                    "does not have one name for each rule in " + quoteText(cells.kinds.column()) + ".");
        }
        Groups groups = new Groups(new ArrayList<>(), new ArrayList<>());
        for (int index = 0; index < names.size(); index++) {
            String name = names.get(index);
            if (options.emptyValues().contains(name)) {
                continue;
            }
            switch (normalizeName(kinds.get(Math.min(index, kinds.size() - 1)))) {
                case "affinity" -> groups.affinity.add(name);
                case "antiaffinity" -> groups.antiAffinity.add(name);
                default ->
                    throw cells.kinds.createError("has a rule (" + quoteText(name)
                            + ") that is neither Affinity nor Anti Affinity. Give its VMs allowed_hosts or pin them, and"
                            + " pass --empty-value=" + quoteArgument(name) + ".");
            }
        }
        return groups;
    }
}
