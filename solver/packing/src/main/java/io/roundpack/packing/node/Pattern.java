package io.roundpack.packing.node;

import java.util.Arrays;

/** An immutable pattern: type ids in ascending order, one entry per copy. */
public final class Pattern {
    private final int[] types;
    private final int hash;

    private Pattern(int[] sortedTypes) {
        types = sortedTypes;
        // Arrays.hashCode collides heavily on short arrays of small integers.
        int mixed = 0;
        for (int type : sortedTypes) {
            mixed = Integer.rotateLeft((mixed + type + 1) * 0x9E3779B1, 15);
        }
        hash = mixed;
    }

    public static Pattern of(int... types) {
        return copyOf(types, types.length);
    }

    /** Returns the pattern of the first {@code length} entries of {@code types}, which may be in any order. */
    public static Pattern copyOf(int[] types, int length) {
        int[] sortedTypes = Arrays.copyOf(types, length);
        Arrays.sort(sortedTypes);
        return new Pattern(sortedTypes);
    }

    public int size() {
        return types.length;
    }

    public int getType(int index) {
        return types[index];
    }

    public int[] toArray() {
        return types.clone();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Pattern pattern && hash == pattern.hash && Arrays.equals(types, pattern.types);
    }

    @Override
    public int hashCode() {
        return hash;
    }

    @Override
    public String toString() {
        return Arrays.toString(types);
    }
}
