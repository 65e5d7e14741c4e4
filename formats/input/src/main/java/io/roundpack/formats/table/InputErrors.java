package io.roundpack.formats.table;

import static io.roundpack.model.BadInputException.quoteText;
import static java.util.Objects.requireNonNull;

import io.roundpack.model.BadInputException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Collects the errors of one file, so that one message reports them all: each kind once, with all its rows. */
public final class InputErrors {
    private static final int MAX_KIND_COUNT = 50;
    private static final int MAX_NAMED_ROW_COUNT = 20;
    private static final int MAX_RANGE_COUNT = 500;

    private record Kind(RowException firstError, BitSet rows) {}

    private final List<String> columnErrors = new ArrayList<>();
    private final Map<String, Kind> kinds = new LinkedHashMap<>();
    private final BitSet rowsOfOtherKinds = new BitSet();
    private final Map<Integer, String> namesByRow = new HashMap<>();
    private List<Cell> rowNames = List.of();

    /** Passes on the errors of some rows, in a view that {@link #selectRows} returned. */
    private final Consumer<RowException> sink;

    public InputErrors() {
        sink = this::recordError;
    }

    private InputErrors(Consumer<RowException> sink) {
        this.sink = sink;
    }

    /** Returns a view that adds the errors of the rows whose number passes {@code condition}, and drops all others. */
    public InputErrors selectRows(IntPredicate condition) {
        return new InputErrors(error -> {
            if (condition.test(error.row)) {
                addError(error);
            }
        });
    }

    public void addColumnError(String message) {
        columnErrors.add(message);
    }

    public void addError(RowException error) {
        sink.accept(error);
    }

    private void recordError(RowException error) {
        if (kinds.size() < MAX_KIND_COUNT || kinds.containsKey(error.kind)) {
            kinds.computeIfAbsent(error.kind, key -> new Kind(error, new BitSet()))
                    .rows
                    .set(error.row);
        } else {
            rowsOfOtherKinds.set(error.row);
        }
    }

    /** Parses each cell. One that {@code parser} rejects is recorded, and yields {@code fallback}. */
    public <T extends @Nullable Object> List<T> parseCells(List<Cell> cells, Function<Cell, T> parser, T fallback) {
        List<T> values = new ArrayList<>(cells.size());
        for (Cell cell : cells) {
            try {
                values.add(parser.apply(cell));
            } catch (RowException e) {
                addError(e);
                values.add(fallback);
            }
        }
        return values;
    }

    /** Sets the names by which the message identifies rows. */
    public void setRowNames(List<Cell> names) {
        rowNames = names;
    }

    public boolean isEmpty() {
        return columnErrors.isEmpty() && kinds.isEmpty();
    }

    public void throwIfAny() {
        if (isEmpty()) {
            return;
        }
        rowNames.forEach(name -> namesByRow.put(name.row(), name.text()));
        List<String> lines = new ArrayList<>(columnErrors);
        kinds.values().stream()
                .sorted(Comparator.comparingInt(kind -> kind.firstError.row))
                .forEach(kind -> {
                    lines.add(requireNonNull(kind.firstError.getMessage()));
                    if (kind.rows.cardinality() > 1
                            || !namesByRow.getOrDefault(kind.firstError.row, "").isEmpty()) {
                        lines.add("  Affected: " + formatRows(kind.rows));
                    }
                });
        if (!rowsOfOtherKinds.isEmpty()) {
            lines.add("Other errors: " + formatRows(rowsOfOtherKinds));
        }
        BadInputException.checkNoProblems(lines);
    }

    private String formatRows(BitSet rows) {
        List<String> entries = new ArrayList<>();
        int row = rows.nextSetBit(0);
        for (; row >= 0 && entries.size() < MAX_NAMED_ROW_COUNT; row = rows.nextSetBit(row + 1)) {
            String name = namesByRow.getOrDefault(row, "");
            entries.add("row " + row + (name.isEmpty() ? "" : " (" + quoteText(name) + ")"));
        }
        while (row >= 0 && entries.size() < MAX_RANGE_COUNT) {
            int lastRow = rows.nextClearBit(row) - 1;
            entries.add(lastRow == row ? Integer.toString(row) : row + "-" + lastRow);
            row = rows.nextSetBit(lastRow + 1);
        }
        return String.join(", ", entries)
                + (row < 0 ? "" : " and " + rows.get(row, rows.length()).cardinality() + " more");
    }
}
