package io.roundpack.formats.table;

/** An error in one row, which {@link InputErrors} collects so that reading can continue. */
public final class RowException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public final int row;

    /** Equal for errors that have one cause and one remedy. */
    final String kind;

    public RowException(int row, String kind, String message) {
        super("row " + row + ": " + message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
        this.row = row;
        this.kind = kind;
    }
}
