package io.roundpack.formats.binding;

import static io.roundpack.model.Names.normalizeName;

import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.Flags;
import io.roundpack.formats.table.Row;
import io.roundpack.formats.table.Table;
import io.roundpack.model.ShellArguments;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * A column of a table, with its meaning.
 *
 * @param header as the file spells it
 * @param field for a resource, a text field with its name, which is repeatable if the resource is a time series
 * @param unit the declared unit of its plain numbers, or empty
 * @param values the canonical value of each declared text, by {@link #computeValueKey}
 */
public record BoundColumn(
        int index, String header, Field field, String unit, Map<String, String> values, Origin origin) {
    public enum Origin {
        /** The header is the name of the field. */
        CANONICAL,
        SOURCE_FORMAT,
        /** The user's schema or options map it. */
        DECLARED
    }

    /** Returns whether this column of a resource is one of its samples. */
    public boolean isSample() {
        return field.isRepeatable();
    }

    /** Letter case does not distinguish values, and a value matches the text that a message advises for it. */
    public static String computeValueKey(String text) {
        return ShellArguments.sanitizeText(text).strip().toLowerCase(Locale.ROOT);
    }

    /**
     * Returns the canonical value of a cell's text; nothing if the field is an enumeration that neither has nor declares it. The
     * declarations for true and false cover all spellings of a flag, and an empty cell stays empty unless it is declared.
     */
    public Optional<String> findValue(String text) {
        if (values.isEmpty() && field.values().isEmpty()) {
            return Optional.of(text);
        }
        String flag = Flags.isTrue(text) ? "true" : Flags.isFalse(text) ? "false" : text;
        String value = values.getOrDefault(computeValueKey(text), values.get(computeValueKey(flag)));
        if (value != null || text.isEmpty() || field.values().isEmpty()) {
            return Optional.of(value == null ? text : value);
        }
        return field.values().stream()
                .filter(candidate -> normalizeName(candidate).equals(normalizeName(flag)))
                .findFirst();
    }

    /**
     * Returns the cells of {@code table}, which is the bound table or a selection of its rows, with canonical values. The cells of a
     * repeatable field are labelled with the header, and all others with the name of the field. An undeclared text stays as it is.
     */
    public List<Cell> readCells(Table table) {
        List<Cell> cells = new ArrayList<>(table.getRows().size());
        Map<String, String> valuesByText = new HashMap<>();
        boolean isPlain = values.isEmpty() && field.values().isEmpty();
        String label = field.isRepeatable() ? header : field.name();
        for (Row row : table.getRows()) {
            Cell cell = row.getCell(index, label);
            cells.add(
                    isPlain
                            ? cell
                            : cell.withText(valuesByText.computeIfAbsent(
                                    cell.text(), text -> findValue(text).orElse(text))));
        }
        return cells;
    }

    /** Reads the column of a resource. The samples of a time series report a common error once. */
    public List<Cell> readDemandCells(Table table) {
        List<Cell> cells = readCells(table);
        if (isSample()) {
            cells.replaceAll(cell -> cell.withErrorGroup(field.name()));
        }
        return cells;
    }
}
