package io.roundpack.packing.local;

/** A reusable buffer of item subsets, smallest first, with their total demands. */
final class SubsetList {
    private static final int MAX_SIZE = 3;
    /** A subset with a larger sum in any dimension is skipped, along with its supersets. */
    private static final int MAX_SUM = 2 * ScaledItems.CAPACITY;

    /** Indexed by {@code subset * dimensionCount + dimension}. */
    final int[] sums;
    /** Bit {@code i} stands for the item at index {@code i} of the enumerated list. */
    private final long[] members;

    private final int[] demands;
    private final int dimensionCount;
    private int next;
    private int parent;

    SubsetList(ScaledItems items, int capacity) {
        demands = items.demands;
        dimensionCount = items.dimensionCount;
        members = new long[capacity];
        sums = new int[capacity * dimensionCount];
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
        for (; parent < next && next < end && Long.bitCount(members[parent]) < MAX_SIZE; parent++) {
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

    /** Returns how many members of {@code subset} have at least {@code minIndex} in the enumerated list. */
    int countMembers(int subset, int minIndex) {
        return minIndex < Long.SIZE ? Long.bitCount(members[subset] >>> minIndex) : 0;
    }

    private long getParentMembers(int subset) {
        return members[subset] & (members[subset] - 1);
    }

    private void addChild(IntList items, int index) {
        members[next] = members[parent] | (1L << index);
        // A constant count lets the compiler unroll the loop for the usual five dimensions and a price.
        int signs =
                dimensionCount == 6 ? addDemands(items.get(index), 6) : addDemands(items.get(index), dimensionCount);
        next += ~signs >>> 31;
    }

    /** Returns a negative value if a sum exceeds {@link #MAX_SUM}. */
    private int addDemands(int item, int count) {
        int signs = 0;
        for (int dimension = 0; dimension < count; dimension++) {
            int sum = sums[parent * count + dimension] + demands[item * count + dimension];
            sums[next * count + dimension] = sum;
            signs |= MAX_SUM - sum;
        }
        return signs;
    }
}
