package io.roundpack.packing.local;

/** A reusable buffer of item subsets, smallest first, with their column sums. */
final class SubsetList {
    private final int columnCount;
    /** Bit {@code i} stands for the item at index {@code i} of the enumerated list. */
    final long[] members;
    /** Indexed by {@code subset * columnCount + column}. */
    final int[] sums;

    SubsetList(int columnCount, int capacity) {
        this.columnCount = columnCount;
        members = new long[capacity];
        sums = new int[capacity * columnCount];
    }

    /**
     * Writes subsets of the first 64 of {@code items} from index {@code first} on, and returns their number. The caller
     * has set the sums of the empty subset, at {@code first}.
     *
     * @param values indexed by {@code item * columnCount + column}
     * @param sumLimit a subset with a larger sum in any column is skipped, along with its supersets
     */
    int enumerateSubsets(int first, IntList items, int[] values, int sizeLimit, int countLimit, int sumLimit) {
        members[first] = 0;
        int next = first + 1;
        int end = first + countLimit;
        for (int parent = first; parent < next && next < end && Long.bitCount(members[parent]) < sizeLimit; parent++) {
            int indexLimit = Math.min(items.size(), Long.numberOfTrailingZeros(members[parent]));
            for (int index = 0; index < indexLimit && next < end; index++) {
                members[next] = members[parent] | (1L << index);
                int maximum =
                        addValues(parent * columnCount, values, items.get(index) * columnCount, next * columnCount);
                next += (maximum - sumLimit - 1) >>> 31;
            }
        }
        return next - first;
    }

    private int addValues(int parentOffset, int[] values, int valueOffset, int childOffset) {
        int maximum = 0;
        for (int column = 0; column < columnCount; column++) {
            int sum = sums[parentOffset + column] + values[valueOffset + column];
            sums[childOffset + column] = sum;
            maximum = Math.max(maximum, sum);
        }
        return maximum;
    }

    /** Replaces the content of {@code output} with the members of {@code subset}, which was enumerated from {@code items}. */
    void collectMembers(int subset, IntList items, IntList output) {
        output.clear();
        for (long bits = members[subset]; bits != 0; bits &= bits - 1) {
            output.add(items.get(Long.numberOfTrailingZeros(bits)));
        }
    }
}
