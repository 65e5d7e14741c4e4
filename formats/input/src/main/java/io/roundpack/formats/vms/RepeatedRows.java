package io.roundpack.formats.vms;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import io.roundpack.formats.binding.Binding;
import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.binding.Declarations;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.InputErrors;
import io.roundpack.formats.table.Row;
import io.roundpack.formats.table.Table;
import io.roundpack.formats.vms.RowRoles.Role;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Names;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds the excluded rows that are another record of a selected VM, such as an older sample. A filter's header alone
 * does not show that, and a namesake that is dropped loses its demand, so the data must agree.
 */
public final class RepeatedRows {
    /** An export has a row for each device of a VM, and each repeats the VM's size. */
    private static final Pattern DEVICE_HEADER =
            Pattern.compile("(disk|nic|adapter|partition|snapshot)(name|id|key|label)?");

    private static final Pattern DEVICE_RESOURCE = Pattern.compile("(?i)disk|iops|net|bandwidth|throughput");

    /** An export has a row for each statistic, or for each time, of most VMs. */
    private static final Pattern STATISTIC_HEADER =
            Pattern.compile("(stat|statistic|metric|percentile)(name|id|key|label)?");

    private record Identity(String name, String namespace, String hostKey) {}

    private RepeatedRows() {}

    /** Returns the numbers of such rows. {@code hostKeys} has the host of each row of {@code table}. */
    public static Set<Integer> findRows(
            Table table,
            Binding binding,
            List<String> hostKeys,
            RowRoles roles,
            InputOptions options,
            InputErrors errors) {
        Set<Integer> candidateRows = new HashSet<>();
        Set<Integer> deviceRows = new HashSet<>();
        Set<Integer> diskRows = new HashSet<>();
        for (RowFilter filter : RowFilter.parseFilters(options.reading())) {
            List<Cell> cells = table.getCells(table.getColumnIndex(filter.header()), filter.header());
            String key = Names.simplifyText(filter.header());
            boolean namesDevice = DEVICE_HEADER.matcher(key).matches();
            if (filter.getRole() == Role.EXCLUDED
                    && !cells.isEmpty()
                    && (namesDevice || STATISTIC_HEADER.matcher(key).matches() || VmNames.holdsSampleTimes(cells))) {
                List<Integer> rows = cells.stream()
                        .filter(cell -> filter.marksRow(cell.text()))
                        .map(Cell::row)
                        .toList();
                candidateRows.addAll(rows);
                deviceRows.addAll(namesDevice ? rows : List.of());
                diskRows.addAll(namesDevice && key.matches("(disk|partition).*") ? rows : List.of());
            }
        }
        if (candidateRows.isEmpty()) {
            return Set.of();
        }
        List<Cell> names = binding.readNames(table);
        List<Cell> namespaces = VmNames.readQualifiers(table, binding).orElse(names);
        Map<Boolean, List<BoundColumn>> resourcesByStorage =
                binding.listResourceColumns(options.host().keySet()).stream()
                        .collect(partitioningBy(
                                column -> Declarations.isStorage(column.field().name(), options.reading())));
        Map<Identity, Integer> selectedIndexes = new HashMap<>();
        Map<Integer, Identity> candidates = new HashMap<>();
        for (int index = 0; index < names.size(); index++) {
            int row = names.get(index).row();
            Identity identity =
                    new Identity(names.get(index).text(), namespaces.get(index).text(), hostKeys.get(index));
            if (candidateRows.contains(row)) {
                candidates.put(index, identity);
            } else if (roles.isRunning(row)) {
                selectedIndexes.put(identity, index);
            }
        }
        candidates.values().retainAll(selectedIndexes.keySet());
        boolean repeatsMostVms = 2 * Set.copyOf(candidates.values()).size() > selectedIndexes.size();
        Set<Integer> repeatedRows = new HashSet<>();
        candidates.forEach((index, identity) -> {
            Row row = table.getRows().get(index);
            Row selectedRow = table.getRows().get(requireNonNull(selectedIndexes.get(identity)));
            if (repeatsMostVms
                    || (deviceRows.contains(row.number())
                            && repeatsSize(row, selectedRow, resourcesByStorage.getOrDefault(false, List.of())))) {
                repeatedRows.add(row.number());
                if (diskRows.contains(row.number()) && !roles.isExcluded(selectedRow.number())) {
                    checkDiskSizes(row, selectedRow, resourcesByStorage.getOrDefault(true, List.of()), errors);
                }
            }
        });
        return repeatedRows;
    }

    /** A size that the VM's rows do not share is that of one disk, and would be lost with {@code row}. */
    private static void checkDiskSizes(Row row, Row selectedRow, List<BoundColumn> storageColumns, InputErrors errors) {
        for (BoundColumn column : storageColumns) {
            Cell size = row.getCell(column.index(), column.field().name());
            if (!size.text().equals(selectedRow.getField(column.index()))
                    && size.text().matches(".*[1-9].*")) {
                errors.addError(size.createError(
                        "would be dropped by the filter",
                        ", as another disk of row " + selectedRow.number()
                                + ". Add it to that row if it uses the same storage, and delete this row."));
            }
        }
    }

    /** Storage and traffic belong to the device. */
    private static boolean repeatsSize(Row row, Row other, List<BoundColumn> columns) {
        return columns.stream()
                .filter(column ->
                        !DEVICE_RESOURCE.matcher(column.field().name()).find())
                .map(BoundColumn::index)
                .allMatch(column -> row.getField(column).equals(other.getField(column)));
    }
}
