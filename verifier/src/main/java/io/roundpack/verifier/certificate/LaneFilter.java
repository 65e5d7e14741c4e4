package io.roundpack.verifier.certificate;

import com.google.common.primitives.Ints;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Applies one lane of {@link LinearTests} to all positions at once, with one precomputed bitset for each bucket of
 * slacks. It keeps every position that passes, and some that fail by less than a bucket.
 */
final class LaneFilter {
    private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;
    private static final int BUCKET_BITS = 8;

    private final int maxRequirement;
    private final int bucketShift;
    /** Bitset b holds the positions whose requirement is in bucket b or below. */
    private final long[] bitsets;

    LaneFilter(int[] requirements) {
        int wordCount = countWords(requirements.length);
        maxRequirement = Ints.max(requirements);
        bucketShift = Math.max(0, LinearTests.countBits(maxRequirement) - BUCKET_BITS);
        bitsets = new long[((maxRequirement >> bucketShift) + 1) * wordCount];
        for (int position = 0; position < requirements.length; position++) {
            bitsets[(requirements[position] >> bucketShift) * wordCount + position / Long.SIZE] |= 1L << position;
        }
        for (int word = wordCount; word < bitsets.length; word++) {
            bitsets[word] |= bitsets[word - wordCount];
        }
    }

    /** Returns the length of a bitset of positions, which is a whole number of vectors. */
    static int countWords(int positionCount) {
        return SPECIES.loopBound((positionCount - 1) / Long.SIZE + SPECIES.length());
    }

    void retainPassing(int slack, long[] positions) {
        int offset = (Math.min(slack, maxRequirement) >> bucketShift) * positions.length;
        for (int word = 0; word < positions.length; word += SPECIES.length()) {
            LongVector.fromArray(SPECIES, positions, word)
                    .and(LongVector.fromArray(SPECIES, bitsets, offset + word))
                    .intoArray(positions, word);
        }
    }
}
