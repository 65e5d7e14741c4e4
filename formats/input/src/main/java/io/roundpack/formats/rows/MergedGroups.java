package io.roundpack.formats.rows;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import io.roundpack.formats.binding.Binding;
import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.binding.VmFields;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.InputErrors;
import io.roundpack.formats.table.LabelChecker;
import io.roundpack.formats.table.LabelReader;
import io.roundpack.formats.table.Table;
import io.roundpack.formats.vms.VmNames;
import io.roundpack.model.Names;
import io.roundpack.model.ReadOptions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Refuses a group column whose merged cells were saved as CSV, so that only the first member of each group has its name.
 * A group of one VM is valid, so the names must agree: the empty cells below it are those of its replicas, and the group
 * is named after them or is not the only such one.
 */
public final class MergedGroups {
    private static final Pattern SINGLE_COUNT = Pattern.compile("(0*1([.,]0*)?)?");

    private MergedGroups() {}

    /** {@code table} has all rows, also those that are not placed. */
    public static void checkColumns(Table table, Binding binding, ReadOptions options, InputErrors errors) {
        if (options.emptyValues().contains("")) {
            return;
        }
        Set<Integer> copiedRows = binding.readCells(table, VmFields.COUNT).orElse(List.of()).stream()
                .filter(cell -> !SINGLE_COUNT.matcher(cell.text()).matches())
                .map(Cell::row)
                .collect(toSet());
        List<Cell> names = binding.readNames(table);
        for (BoundColumn column : Iterables.concat(
                binding.listColumns(VmFields.AFFINITY_GROUP),
                binding.listColumns(VmFields.ANTI_AFFINITY_GROUP),
                binding.listColumns(VmFields.SPREAD_GROUP))) {
            findMergedCells(column.readCells(table), names, copiedRows, options)
                    .forEach(cell -> errors.addError(cell.createError(
                            "may stand for the group above it, since no group has two rows. Fill in the groups, or pass"
                                    + " --empty-value= if these VMs have none.")));
        }
    }

    /** The copies of each of {@code copiedRows} share its groups, which therefore need no other row. */
    private static List<Cell> findMergedCells(
            List<Cell> cells, List<Cell> names, Set<Integer> copiedRows, ReadOptions options) {
        Set<String> groups = new HashSet<>();
        for (Cell cell : cells) {
            for (String group : LabelReader.LIST_SPLITTER.split(cell.text())) {
                if (!LabelChecker.isEmpty(group, options) && !groups.add(group)) {
                    return List.of();
                }
            }
        }
        if (groups.isEmpty()) {
            return List.of();
        }
        List<String> stems = names.stream()
                .map(name -> VmNames.findStem(name.text().toLowerCase(Locale.ROOT)))
                .toList();
        Multiset<String> stemCounts = HashMultiset.create(stems);
        List<Cell> mergedCells = new ArrayList<>();
        boolean isNamedAfterStem = false;
        for (int start = 0; start < cells.size(); start++) {
            if (LabelChecker.isEmpty(cells.get(start).text(), options)
                    || copiedRows.contains(cells.get(start).row())) {
                continue;
            }
            String stem = stems.get(start);
            int end = start + 1;
            while (end < cells.size()
                    && cells.get(end).text().isEmpty()
                    && stems.get(end).equals(stem)) {
                end++;
            }
            // A stem that all VMs have, as in vm1 and vm2, shows no replicas.
            if (end - start > 1 && end - start == stemCounts.count(stem) && end - start < cells.size()) {
                mergedCells.add(cells.get(start + 1));
                String word = Names.simplifyText(stem);
                isNamedAfterStem |= word.length() > 1
                        && Names.simplifyText(cells.get(start).text()).contains(word);
            }
        }
        return mergedCells.size() > 1 || isNamedAfterStem ? mergedCells : List.of();
    }
}
