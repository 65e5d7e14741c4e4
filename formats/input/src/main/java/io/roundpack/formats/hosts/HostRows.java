package io.roundpack.formats.hosts;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.roundpack.formats.binding.Field;
import io.roundpack.formats.binding.HostFields;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.LabelChecker;
import io.roundpack.formats.table.Row;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The cells of each host in the hosts table, joined by name with the vHost sheet of the VM workbook if that is another table. The sheet is
 * then the newer account of the same hosts, so its cells come first.
 */
public final class HostRows {
    private final HostsTable listed;
    private final Optional<HostsTable> exported;
    private final List<String> names;

    HostRows(HostsTable listed, Optional<HostsTable> exported) {
        this.listed = listed;
        this.exported = exported;
        names = List.copyOf(listed.readTexts(HostFields.NAME));
    }

    HostsTable getTable() {
        return listed;
    }

    Optional<HostsTable> findExportedTable() {
        return exported;
    }

    public List<String> listNames() {
        return names;
    }

    /** Returns for each host its non-empty canonical cells of {@code field}, from both tables. */
    public List<List<Cell>> readCells(Field field) {
        return transposeColumns(Stream.concat(readExportedColumns(field).stream(), listed.readColumns(field).stream())
                .toList());
    }

    /** As {@link #readCells}, but from the first table that has any for the host. */
    List<List<Cell>> readNewestCells(Field field) {
        return Streams.zip(
                        transposeColumns(readExportedColumns(field)).stream(),
                        transposeColumns(listed.readColumns(field)).stream(),
                        (first, second) -> first.isEmpty() ? second : first)
                .toList();
    }

    private List<List<Cell>> readExportedColumns(Field field) {
        return exported.stream()
                .flatMap(table -> table.readColumns(field).stream())
                .map(this::alignCells)
                .toList();
    }

    private List<List<Cell>> transposeColumns(List<List<Cell>> columns) {
        if (columns.isEmpty()) {
            return Collections.nCopies(names.size(), List.of());
        }
        return IntStream.range(0, names.size())
                .mapToObj(index -> columns.stream()
                        .map(column -> column.get(index))
                        .filter(cell -> !cell.text().isEmpty())
                        .toList())
                .toList();
    }

    /** Returns for each host its first cell of {@code field}, or an empty text. */
    public List<String> readTexts(Field field) {
        return Lists.transform(
                readCells(field), cells -> cells.isEmpty() ? "" : cells.get(0).text());
    }

    /** Returns for each host whether a cell of {@code field} has {@code value}. */
    public List<Boolean> matchValue(Field field, String value) {
        return readCells(field).stream()
                .map(cells -> !cells.isEmpty()
                        && cells.stream().anyMatch(cell -> cell.text().equals(value)))
                .toList();
    }

    /** Returns the cells of a column of the vHost sheet in the order and with the row numbers of the listed hosts. */
    List<Cell> alignCells(List<Cell> column) {
        List<String> exportedNames = exported.orElseThrow().readTexts(HostFields.NAME);
        Map<String, Cell> cellsByName = new HashMap<>();
        for (int index = 0; index < column.size(); index++) {
            cellsByName.put(LabelChecker.computeKey(exportedNames.get(index)), column.get(index));
        }
        List<Cell> aligned = new ArrayList<>();
        for (Row row : listed.table().getRows()) {
            Cell cell = cellsByName.get(LabelChecker.computeKey(names.get(aligned.size())));
            aligned.add(
                    cell == null
                            ? new Cell(row.number(), "", "", /* isNumeric= */ false)
                            : new Cell(row.number(), cell.column(), cell.text(), cell.isNumeric()));
        }
        return aligned;
    }
}
