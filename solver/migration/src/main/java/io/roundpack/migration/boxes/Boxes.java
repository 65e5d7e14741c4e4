package io.roundpack.migration.boxes;

import java.util.List;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Counts how many copies of each of some boxes fit into given quantities. It computes in floating point, so a count may be
 * wrong if a quantity is within a millionth of a multiple of the size. No result depends on the width of a vector.
 */
final class Boxes {
    /** Arrays that are indexed by box or by point have a multiple of this length. */
    static final int PADDING = 16;
    /** No host holds more copies of a box. */
    static final int MAX_COPY_COUNT = 200;

    static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
    static final VectorSpecies<Integer> INTS = FLOATS.withLanes(int.class);

    /** Keeps a quantity of 0 from cancelling the infinite scale of a dimension that a box ignores. */
    static final float MIN_QUANTITY = 1e-6f;

    private static final float TOLERANCE = 1.000001f;
    /** Adding it rounds a float to an integer, which its lowest bits then hold. */
    private static final float ROUNDING_OFFSET = 0x1.8p23f;

    private static final long WORK_PER_VECTOR = 2;

    /** By dimension and box. */
    private final float[][] scales;

    private final int length;

    /** @param sizes by box and dimension; 0 for a dimension that the box ignores */
    Boxes(List<long[]> sizes, int dimensionCount) {
        length = padLength(sizes.size());
        scales = new float[dimensionCount][length];
        for (int box = 0; box < sizes.size(); box++) {
            for (int dimension = 0; dimension < dimensionCount; dimension++) {
                scales[dimension][box] = computeScale(sizes.get(box)[dimension]);
            }
        }
    }

    static int padLength(int count) {
        return (count + PADDING - 1) / PADDING * PADDING;
    }

    /** Returns the copies for one unit of a quantity. */
    static float computeScale(long size) {
        return size == 0 ? Float.POSITIVE_INFINITY : TOLERANCE / (float) size;
    }

    /** Rounds non-negative {@code ratios} down. */
    static IntVector roundDown(FloatVector ratios) {
        return ratios.sub(0.5f).add(ROUNDING_OFFSET).reinterpretAsInts().sub(Float.floatToIntBits(ROUNDING_OFFSET));
    }

    /** Returns the work of one call of the methods below. */
    long estimateWork() {
        return 15 + WORK_PER_VECTOR * (2L + scales.length) * length / PADDING;
    }

    /** Returns the sum of {@code prices} times the copies. */
    long computeValue(long[] quantities, int[] prices) {
        IntVector sums = IntVector.zero(INTS);
        for (int box = 0; box < length; box += FLOATS.length()) {
            // The optimizing compiler keeps vectors in registers only within one method.
            FloatVector ratios = FloatVector.broadcast(FLOATS, MAX_COPY_COUNT + 1);
            for (int dimension = 0; dimension < scales.length; dimension++) {
                FloatVector ratio = FloatVector.fromArray(FLOATS, scales[dimension], box)
                        .mul((float) quantities[dimension] + MIN_QUANTITY);
                ratios = ratios.blend(ratio, ratio.lt(ratios));
            }
            sums = sums.add(roundDown(ratios).mul(IntVector.fromArray(INTS, prices, box)));
        }
        return sums.reduceLanes(VectorOperators.ADD);
    }

    /** Adds {@code weight} times the copies of each box to {@code counts}. */
    void addCopies(long[] quantities, int weight, int[] counts) {
        for (int box = 0; box < length; box += FLOATS.length()) {
            FloatVector ratios = FloatVector.broadcast(FLOATS, MAX_COPY_COUNT + 1);
            for (int dimension = 0; dimension < scales.length; dimension++) {
                FloatVector ratio = FloatVector.fromArray(FLOATS, scales[dimension], box)
                        .mul((float) quantities[dimension] + MIN_QUANTITY);
                ratios = ratios.blend(ratio, ratio.lt(ratios));
            }
            roundDown(ratios)
                    .mul(weight)
                    .add(IntVector.fromArray(INTS, counts, box))
                    .intoArray(counts, box);
        }
    }
}
