package io.roundpack.packing.local;

/**
 * The current hosts of a node's item types.
 *
 * @param originByType an index into {@code hostTypeByOrigin}, or {@link #NO_ORIGIN}
 */
public record ItemOrigins(int[] originByType, int[] hostTypeByOrigin) {
    public static final int NO_ORIGIN = 0;
}
