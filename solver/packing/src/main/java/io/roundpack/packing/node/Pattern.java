package io.roundpack.packing.node;

import static io.roundpack.model.HostSupply.UNLIMITED_TYPE;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** An immutable pattern: type ids in ascending order, one entry per copy, and the type of its host. */
public final class Pattern {
    private final int[] types;
    private final int hostType;
    private final int hash;

    private Pattern(int[] sortedTypes, int hostType) {
        types = sortedTypes;
        this.hostType = hostType;
        // Arrays.hashCode collides heavily on short arrays of small integers.
        int mixed = hostType * 0x85EBCA6B;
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
        return new Pattern(sortedTypes, UNLIMITED_TYPE);
    }

    /** Returns the same entries on a host of {@code newHostType}. */
    public Pattern withHostType(int newHostType) {
        return newHostType == hostType ? this : new Pattern(types, newHostType);
    }

    /** Returns the first {@code length} entries of {@code newTypes} on a host of this pattern's type. */
    public Pattern withEntries(int[] newTypes, int length) {
        return copyOf(newTypes, length).withHostType(hostType);
    }

    /** Returns the pattern in which each entry is replaced by its value in {@code newTypes}. */
    public Pattern mapTypes(IntUnaryOperator newTypes) {
        return withEntries(Arrays.stream(types).map(newTypes).toArray(), types.length);
    }

    public int getHostType() {
        return hostType;
    }

    public int size() {
        return types.length;
    }

    public int getType(int index) {
        return types[index];
    }

    /** Returns the total price of the entries. {@code prices} is indexed by type. */
    public double sumPrices(double[] prices) {
        double sum = 0;
        for (int type : types) {
            sum += prices[type];
        }
        return sum;
    }

    public int[] toArray() {
        return types.clone();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Pattern pattern
                && hash == pattern.hash
                && hostType == pattern.hostType
                && Arrays.equals(types, pattern.types);
    }

    @Override
    public int hashCode() {
        return hash;
    }

    @Override
    public String toString() {
        return Arrays.toString(types) + (hostType == UNLIMITED_TYPE ? "" : " on host type " + hostType);
    }
}
