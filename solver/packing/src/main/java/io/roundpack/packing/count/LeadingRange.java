package io.roundpack.packing.count;

/**
 * The positions among which the first leading position of a node's patterns lies. A tree with leading positions bisects this range
 * before any other branching, so it has one independent subtree for each of them. See docs/design/count-tree.md.
 *
 * @param end exclusive. At the root it is beyond the leading positions, because a pattern may hold none of them
 * @param forcedRow the last listed row that was raised to 1 on the node's path, or -1
 */
record LeadingRange(int start, int end, int forcedRow) {
    /** That of a node whose branching the LP selects. */
    static final LeadingRange NONE = new LeadingRange(0, 0, -1);

    static LeadingRange createRoot(CountModel model) {
        return model.leadingCount == 0 ? NONE : new LeadingRange(0, model.leadingCount + 1, -1);
    }

    int size() {
        return end - start;
    }

    /** Returns a branching that removes a fractional count of the forced row from {@code solution}, or else the next bisection. */
    Branching selectBranching(CountModel model, NodeLp lp, LpSolution solution) {
        double count = forcedRow < 0 ? 0 : solution.computeCount(model.getListedRow(forcedRow));
        Branching rounding = new Branching(forcedRow, (int) count);
        return LpSolution.isFractional(count) && rounding.narrowsBothChildren(model, lp)
                ? rounding
                : selectBranching(model);
    }

    /** Splits off the first listed row that is a proper prefix of this non-empty range, or else its first position. */
    private Branching selectBranching(CountModel model) {
        for (int index : model.listedRowsByPosition[start]) {
            Row row = model.getListedRow(index);
            if (row.start == start && row.end < end && !row.isWeighted()) {
                return new Branching(index, 0);
            }
        }
        return new Branching(model.listedRowCount + start, 0);
    }

    /** Returns the range of a child of the node. A certificate of another build may have any {@code branching}. */
    LeadingRange createChild(CountModel model, Branching branching, int childIndex) {
        if (size() == 0 || branching.index() == forcedRow) {
            return this;
        }
        if (!branching.equals(selectBranching(model))) {
            return NONE;
        }
        boolean isRow = branching.index() < model.listedRowCount;
        int middle = isRow ? model.getListedRow(branching.index()).end : start + 1;
        if (childIndex == 0) {
            return isRow ? new LeadingRange(start, middle, branching.index()) : NONE;
        }
        return middle < model.leadingCount ? new LeadingRange(middle, end, forcedRow) : NONE;
    }
}
