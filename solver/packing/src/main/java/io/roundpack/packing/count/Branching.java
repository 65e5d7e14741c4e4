package io.roundpack.packing.count;

/**
 * A split of a node: child 0 has a count above {@code limit}, and child 1 a count of at most {@code limit}.
 *
 * @param index a listed row, or the number of listed rows plus a position for the copies of that position alone
 */
record Branching(int index, int limit) {
    static final int CHILD_COUNT = 2;

    static Branching decode(long encoded) {
        return new Branching((int) (encoded >>> 32), (int) encoded);
    }

    long encode() {
        return ((long) index << 32) | limit;
    }

    /** Returns whether each child has tighter bounds than {@code lp}. A rounding error can suggest a split that does not. */
    boolean narrowsBothChildren(CountModel model, NodeLp lp) {
        if (index < model.listedRowCount) {
            int row = lp.findRow(model.dimensionCount + index);
            return row == lp.rowCount || (lp.rowLowerBounds[row] <= limit && limit < lp.rowUpperBounds[row]);
        }
        int column = lp.columns.findColumn(index - model.listedRowCount);
        return column >= 0 && lp.lowerBounds[column] <= limit && limit < lp.upperBounds[column];
    }

    /** Returns whether a child has no copy of any position in a listed row, so that its LP needs no row for that. */
    boolean excludesRow(CountModel model, int childIndex) {
        return index < model.listedRowCount && childIndex == 1 && limit == 0;
    }

    /** Restricts {@code lp} to one child, and returns false if that leaves a count no value. */
    boolean applyChild(CountModel model, NodeLp lp, int childIndex) {
        if (excludesRow(model, childIndex)) {
            return lp.excludeRow(model.dimensionCount + index);
        }
        if (index < model.listedRowCount) {
            int rowId = model.dimensionCount + index;
            return childIndex == 0
                    ? lp.restrictRow(rowId, limit + 1L, Long.MAX_VALUE)
                    : lp.restrictRow(rowId, 0, limit);
        }
        int column = lp.columns.findColumn(index - model.listedRowCount);
        if (column < 0) {
            return childIndex == 1;
        }
        if (childIndex == 0 ? lp.upperBounds[column] <= limit : lp.lowerBounds[column] > limit) {
            return false;
        }
        lp.restrictColumn(column, childIndex == 0 ? limit + 1 : 0, childIndex == 0 ? Integer.MAX_VALUE : limit);
        return true;
    }
}
