package io.roundpack.verifier.certificate;

import com.google.common.primitives.Ints;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Applies {@link LinearTests} to all positions at once, with one precomputed bitset for each lane and bucket of slacks.
 * It keeps every position that passes, and some that fail by less than a bucket.
 */
final class ChildFilter {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
    private static final int BUCKET_BITS = 8;

    private final int laneCount;
    private final int wordCount;
    private final int[] maxRequirements;
    private final int[] bucketShifts;
    /** For each bucket and lane, the positions whose requirement is in that bucket or below. */
    private final long[] bitsets;

    private final int[] bucketOffsets;

    ChildFilter(LinearTests tests, int positionCount) {
        laneCount = tests.laneCount;
        wordCount = LONGS.loopBound((positionCount - 1) / Long.SIZE + LONGS.length());
        maxRequirements = new int[tests.initialSlacks.length];
        bucketShifts = maxRequirements.clone();
        bucketOffsets = maxRequirements.clone();
        bitsets = new long[Math.multiplyExact(laneCount << BUCKET_BITS, wordCount)];
        for (int lane = 0; lane < laneCount; lane++) {
            int[] requirements = tests.copyRequirements(lane);
            maxRequirements[lane] = Ints.max(requirements);
            bucketShifts[lane] = Math.max(0, LinearTests.countBits(maxRequirements[lane]) - BUCKET_BITS);
            for (int position = 0; position < positionCount; position++) {
                int bucket = requirements[position] >> bucketShifts[lane];
                bitsets[(bucket * laneCount + lane) * wordCount + position / Long.SIZE] |= 1L << position;
            }
        }
        for (int word = laneCount * wordCount; word < bitsets.length; word++) {
            bitsets[word] |= bitsets[word - laneCount * wordCount];
        }
    }

    /** Returns an empty bitset of positions, padded to a whole number of vectors. */
    long[] createBitset() {
        return new long[wordCount];
    }

    /**
     * Copies the positions that may pass from {@code source} to {@code target}, and returns false if there are none.
     * The bits of {@code target} below {@code firstPosition} are unspecified.
     */
    boolean filterPositions(int[] slacks, int firstPosition, long[] source, long[] target) {
        for (int lane = 0; lane < slacks.length; lane += INTS.length()) {
            IntVector.fromArray(INTS, slacks, lane)
                    .min(IntVector.fromArray(INTS, maxRequirements, lane))
                    .lanewise(VectorOperators.ASHR, IntVector.fromArray(INTS, bucketShifts, lane))
                    .mul(laneCount * wordCount)
                    .intoArray(bucketOffsets, lane);
        }
        boolean hasPositions = false;
        for (int word = LONGS.loopBound(firstPosition / Long.SIZE); word < wordCount; word += LONGS.length()) {
            LongVector bits = LongVector.fromArray(LONGS, source, word);
            for (int lane = 0; lane < laneCount; lane++) {
                bits = bits.and(LongVector.fromArray(LONGS, bitsets, bucketOffsets[lane] + lane * wordCount + word));
            }
            bits.intoArray(target, word);
            hasPositions |= bits.compare(VectorOperators.NE, 0).anyTrue();
        }
        return hasPositions;
    }
}
