package io.roundpack.packing.local;

/** A reusable buffer of item subsets, smallest first, with their column sums. */
final class SubsetList {
    /** Indexed by {@code subset * columnCount + column}. */
    final int[] sums;
    /** Bit {@code i} stands for the item at index {@code i} of the enumerated list. */
    private final long[] members;

    private final int[] values;
    private final int columnCount;
    private final int sizeLimit;
    private final int sumLimit;
    private int next;
    private int parent;

    /**
     * Creates a buffer for {@code capacity} subsets of at most {@code sizeLimit} items.
     *
     * @param values indexed by {@code item * columnCount + column}
     * @param sumLimit a subset with a larger sum in any column is skipped, along with its supersets
     */
    SubsetList(int[] values, int columnCount, int capacity, int sizeLimit, int sumLimit) {
        this.values = values;
        this.columnCount = columnCount;
        this.sizeLimit = sizeLimit;
        this.sumLimit = sumLimit;
        members = new long[capacity];
        sums = new int[capacity * columnCount];
    }

    /** Lists at most {@code countLimit} subsets of the first 64 of {@code items} from index {@code first} on, and returns how many. */
    int enumerateSubsets(IntList items, int first, int countLimit) {
        int end = first + countLimit;
        parent = first;
        next = first + 1;
        for (int index = 0; index < Math.min(items.size(), Long.SIZE) && next < end; index++) {
            addChild(items, index);
        }
        // The first subset with the same parent as parent.
        int firstSibling = ++parent;
        for (; parent < next && next < end && Long.bitCount(members[parent]) < sizeLimit; parent++) {
            if (getParentMembers(parent) != getParentMembers(firstSibling)) {
                firstSibling = parent;
            }
            for (int sibling = firstSibling; sibling < parent && next < end; sibling++) {
                addChild(items, Long.numberOfTrailingZeros(members[sibling]));
            }
        }
        return next - first;
    }

    /** Replaces the content of {@code output} with {@code subset}, which was enumerated from {@code items}. */
    void collectMembers(int subset, IntList items, IntList output) {
        output.clear();
        for (long bits = members[subset]; bits != 0; bits &= bits - 1) {
            output.add(items.get(Long.numberOfTrailingZeros(bits)));
        }
    }

    private long getParentMembers(int subset) {
        return members[subset] & (members[subset] - 1);
    }

    private void addChild(IntList items, int index) {
        members[next] = members[parent] | (1L << index);
        // A constant count lets the compiler unroll the loop for the usual five dimensions and a price.
        int signs = columnCount == 6 ? addValues(items.get(index), 6) : addValues(items.get(index), columnCount);
        next += ~signs >>> 31;
    }

    /** Returns a negative value if a sum exceeds {@code sumLimit}. */
    private int addValues(int item, int count) {
        int signs = 0;
        for (int column = 0; column < count; column++) {
            int sum = sums[parent * count + column] + values[item * count + column];
            sums[next * count + column] = sum;
            signs |= sumLimit - sum;
        }
        return signs;
    }
}
