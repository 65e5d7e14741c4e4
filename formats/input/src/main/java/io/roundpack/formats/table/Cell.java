package io.roundpack.formats.table;

import static io.roundpack.model.BadInputException.quoteText;

/**
 * The trimmed text of one field, with its row and the resource or special column that it belongs to.
 *
 * @param isNumeric whether a workbook stores it as a number, so that the text has a decimal point in any locale
 * @param errorGroup the column or, for a sample, its resource
 */
public record Cell(int row, String column, String text, boolean isNumeric, String errorGroup) {
    /** The text of a formula without a trustworthy saved value. Every column refuses the text of an error. */
    static final String UNCALCULATED = "#UNCALCULATED!";

    /** The text of a cell that is merged with one in another column, whose value may or may not apply to it. */
    public static final String MERGED = "#MERGED!";

    public Cell(int row, String column, String text, boolean isNumeric) {
        this(row, column, text, isNumeric, column);
    }

    /** Returns whether a workbook gives the cell no certain value. */
    public boolean isUnreadable() {
        return text.equals(UNCALCULATED) || text.equals(MERGED);
    }

    public Cell withText(String newText) {
        return new Cell(row, column, newText, isNumeric, errorGroup);
    }

    public Cell withErrorGroup(String newErrorGroup) {
        return new Cell(row, column, text, isNumeric, newErrorGroup);
    }

    public RowException createError(String problem) {
        return createError(problem, "");
    }

    /** Errors with an equal {@code errorGroup} and {@code problem} are reported as one, with the {@code detail} of the first. */
    public RowException createError(String problem, String detail) {
        if (text.equals(UNCALCULATED)) {
            return new RowException(
                    row,
                    errorGroup + " uncalculated",
                    column + " is a formula that was not calculated. Open the workbook in a spreadsheet, recalculate"
                            + " and save it, or make the exporting program write values.");
        }
        if (text.equals(MERGED)) {
            return new RowException(
                    row,
                    errorGroup + " merged",
                    column + " is merged with the cell on its left. Unmerge them, and give each its value.");
        }
        return new RowException(
                row, errorGroup + " " + problem, column + " " + quoteText(text) + " " + problem + detail);
    }
}
