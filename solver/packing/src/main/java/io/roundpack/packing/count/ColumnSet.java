package io.roundpack.packing.count;

import java.util.Arrays;

/** The positions that a subtree may still use, numbered from 0 as the columns of its LPs. */
final class ColumnSet {
    /** Ascending. */
    final int[] positions;

    private final CountModel model;
    private final long[] prices;
    private final RowCache rowsById;
    private int priceVersion = -1;

    ColumnSet(CountModel model, int[] positions) {
        this.model = model;
        this.positions = positions;
        prices = new long[positions.length];
        rowsById = new RowCache(id -> model.getRow(id).selectIndexes(positions));
    }

    int size() {
        return positions.length;
    }

    /** Returns the column of {@code position}, or a negative number if it has none. */
    int findColumn(int position) {
        return Arrays.binarySearch(positions, position);
    }

    long[] getPrices() {
        if (priceVersion != model.priceVersion) {
            priceVersion = model.priceVersion;
            for (int column = 0; column < prices.length; column++) {
                prices[column] = model.getPrice(positions[column]);
            }
        }
        return prices;
    }

    Row getRow(int rowId) {
        return rowsById.getRow(rowId);
    }
}
