package io.roundpack.model.input;

import io.roundpack.model.BadInputException;

/** The trimmed text of one CSV field, with its row and the resource or special column that it belongs to. */
record Cell(int row, String column, String text) {
    BadInputException createError(String problem) {
        return BadInputException.forRow(row, column + " " + BadInputException.quoteText(text) + " " + problem);
    }
}
