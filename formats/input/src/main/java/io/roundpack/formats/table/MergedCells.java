package io.roundpack.formats.table;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.dhatim.fastexcel.reader.CellRangeAddress;

/**
 * The cells of a sheet that span several rows. A workbook stores such a value only in its first row, so a group name
 * beside three VMs would apply to one. In the further columns of a merged cell, the meaning of its value is unknown.
 */
final class MergedCells {
    /** By column index, the first row of the merged cell that covers a row. */
    private final Map<Integer, RangeMap<Integer, Integer>> firstRows = new HashMap<>();

    /** By column index, the first cell of the latest merged cell. */
    private final Map<Integer, Cell> firstCells = new HashMap<>();

    private final List<CellRangeAddress> wideRanges;

    MergedCells(List<CellRangeAddress> ranges) {
        wideRanges = ranges.stream()
                .filter(range -> range.getLastColumn() > range.getFirstColumn())
                .toList();
        for (CellRangeAddress range : ranges) {
            int firstRow = range.getFirstRow() + 1;
            if (range.getLastRow() > range.getFirstRow()) {
                firstRows
                        .computeIfAbsent(range.getFirstColumn(), column -> TreeRangeMap.create())
                        .put(Range.closed(firstRow, range.getLastRow() + 1), firstRow);
            }
        }
    }

    /** Returns {@code rows} with {@link Cell#MERGED} wherever a value below {@code header} extends into another named column. */
    List<Row> markCoveredCells(List<Row> rows, Row header) {
        NavigableMap<Integer, Row> rowsByNumber = new TreeMap<>(Maps.uniqueIndex(rows, Row::number));
        for (CellRangeAddress range : wideRanges) {
            int endColumn = Math.min(range.getLastColumn() + 1, header.fields().size());
            rowsByNumber.subMap(range.getFirstRow() + 1, range.getLastRow() + 2).replaceAll((number, row) -> {
                Row marked = row;
                boolean hasValue = number > header.number()
                        && !row.getField(range.getFirstColumn()).isEmpty();
                for (int column = range.getFirstColumn() + 1; hasValue && column < endColumn; column++) {
                    if (!header.getField(column).isEmpty()) {
                        marked = marked.withField(column, Cell.MERGED);
                        marked.numericFields().clear(column);
                    }
                }
                return marked;
            });
        }
        return List.copyOf(rowsByNumber.values());
    }

    /** Returns {@code row} with empty cells in place of {@link Cell#MERGED} if it is a caption, which has no demand. */
    static Row unmergeCaption(Row row, List<Integer> resourceColumns) {
        if (!row.fields().contains(Cell.MERGED)) {
            return row;
        }
        List<String> demands = resourceColumns.stream().map(row::getField).toList();
        List<String> fields = row.fields().stream()
                .map(field -> field.equals(Cell.MERGED) ? "" : field)
                .toList();
        boolean isCaption = demands.stream().noneMatch(QuantityText::isQuantity)
                && (demands.contains(Cell.MERGED)
                        || fields.stream().filter(field -> !field.isEmpty()).count() == 1);
        return isCaption ? new Row(row.number(), fields, row.numericFields(), row.formulas(), row.formatUnits()) : row;
    }

    /** Returns {@code row} with the value of each merged cell that covers it. Call it in row order. */
    Row fillRow(Row row) {
        Row filled = row;
        for (Map.Entry<Integer, RangeMap<Integer, Integer>> entry : firstRows.entrySet()) {
            int column = entry.getKey();
            Integer firstRow = entry.getValue().get(row.number());
            Cell firstCell = firstCells.get(column);
            if (firstRow != null && firstRow == row.number()) {
                firstCells.put(column, row.getCell(column, ""));
            } else if (firstRow != null && firstCell != null && firstCell.row() == firstRow) {
                filled = filled.withField(column, firstCell.text());
                filled.numericFields().set(column, firstCell.isNumeric());
            }
        }
        return filled;
    }
}
