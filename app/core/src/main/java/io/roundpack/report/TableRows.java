package io.roundpack.report;

import java.util.List;
import java.util.function.Function;

/** The first rows of a table, few enough for a browser. The CSV files of the plan are complete. */
record TableRows<T>(List<T> rows, int omittedCount) {
    static final int MAX_ROW_COUNT = 5_000;

    static <S, T> TableRows<T> createRows(List<S> sources, Function<S, T> rowFactory) {
        List<T> rows = sources.stream().limit(MAX_ROW_COUNT).map(rowFactory).toList();
        return new TableRows<>(rows, sources.size() - rows.size());
    }
}
