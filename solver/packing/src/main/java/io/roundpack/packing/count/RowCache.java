package io.roundpack.packing.count;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;

/** Keeps a bounded number of rows. The row of a conflict group has a weight for each column, and an instance may have more groups than VMs. */
final class RowCache {
    private static final int MAX_ROW_COUNT = 4 * CountTree.MAX_GROUP_ROW_COUNT;

    private final Map<Integer, Row> rowsById = new HashMap<>();
    private final IntFunction<Row> factory;

    RowCache(IntFunction<Row> factory) {
        this.factory = factory;
    }

    Row getRow(int id) {
        if (rowsById.size() > MAX_ROW_COUNT) {
            rowsById.clear();
        }
        return rowsById.computeIfAbsent(id, factory::apply);
    }
}
