package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;

import java.text.Normalizer;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Refuses the group or host names of one column whose literal reading is probably not the intended one. */
final class LabelChecker {
    private static final Set<String> PLACEHOLDERS = Set.of("-", "n/a", "#n/a", "nan", "none", "null");

    private final Map<String, Cell> firstUses = new HashMap<>();

    /** Returns the column's first Unicode-equivalent spelling of {@code label}, which is part of {@code cell}. */
    String checkLabel(Cell cell, String label) {
        String key = Normalizer.normalize(label, Normalizer.Form.NFKC).toLowerCase(Locale.ROOT);
        if (PLACEHOLDERS.contains(key)) {
            throw cell.createError(
                    "is ambiguous: it may be a name or a placeholder. Leave the cell empty for no value.");
        }
        Cell firstUse = firstUses.putIfAbsent(key, new Cell(cell.row(), cell.column(), label));
        if (firstUse == null) {
            return label;
        }
        if (!Normalizer.normalize(firstUse.text(), Normalizer.Form.NFC)
                .equals(Normalizer.normalize(label, Normalizer.Form.NFC))) {
            throw cell.createError("is ambiguous: row " + firstUse.row() + " spells it " + quoteText(firstUse.text())
                    + ". Use one spelling, or names that differ in more than case.");
        }
        return firstUse.text();
    }
}
