package io.roundpack.formats.table;

import static io.roundpack.model.Names.normalizeName;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The trimmed fields of one row, numbered from 1 as in a spreadsheet.
 *
 * @param numericFields the indexes of the fields that a workbook stores as numbers
 * @param formulas the formula of each field that has one, by index
 * @param formatUnits the word that the number format of a field displays beside it, by index
 */
public record Row(
        int number,
        List<String> fields,
        BitSet numericFields,
        Map<Integer, String> formulas,
        Map<Integer, String> formatUnits) {
    Row(int number, List<String> fields) {
        this(number, fields, new BitSet(0), Map.of(), Map.of());
    }

    public String getField(int index) {
        return index >= 0 && index < fields.size() ? fields.get(index) : "";
    }

    public Row withField(int index, String text) {
        List<String> newFields = new ArrayList<>(fields);
        while (newFields.size() <= index) {
            newFields.add("");
        }
        newFields.set(index, text);
        return new Row(number, newFields, numericFields, formulas, formatUnits);
    }

    public Cell getCell(int index, String column) {
        return new Cell(number, column, getField(index), numericFields.get(index));
    }

    /** Returns the columns with this header or, if there are none, with this header followed by a unit. */
    List<Integer> findColumns(String name) {
        List<Integer> exactMatches = findColumns(name, UnaryOperator.identity());
        return exactMatches.isEmpty()
                ? findColumns(name, field -> Header.parseHeader(field).name())
                : exactMatches;
    }

    private List<Integer> findColumns(String name, UnaryOperator<String> extractName) {
        String key = normalizeName(name);
        return IntStream.range(0, fields.size())
                .filter(index ->
                        normalizeName(extractName.apply(fields.get(index))).equals(key))
                .boxed()
                .toList();
    }

    public boolean hasColumn(String name) {
        return !findColumns(name).isEmpty();
    }
}
