package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;

/**
 * The trimmed text of one field, with its row and the resource or special column that it belongs to.
 *
 * @param isNumeric whether a workbook stores it as a number, so that the text has a decimal point in any locale
 */
record Cell(int row, String column, String text, boolean isNumeric) {
    Cell withText(String newText) {
        return new Cell(row, column, newText, isNumeric);
    }

    RowException createError(String problem) {
        return createError(problem, "");
    }

    /** Errors with an equal column and {@code problem} are reported as one, with the {@code detail} of the first. */
    RowException createError(String problem, String detail) {
        return new RowException(row, column + " " + problem, column + " " + quoteText(text) + " " + problem + detail);
    }
}
