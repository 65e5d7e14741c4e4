package io.roundpack.packing.local;

import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Finds the entries that are at least as large as a query in every column. Values are quantized to levels, and each
 * (column, level) has a bitset of the entries at that level or above, so a query is the intersection of one bitset per
 * column. Quantization is monotonic: it adds false candidates but never hides a match.
 */
public final class DominanceIndex {
    /** The number of bitsets that the vector loop intersects. Further columns filter its non-zero words. */
    public static final int KERNEL_COLUMN_COUNT = 6;

    private static final int LEVEL_COUNT = 128;
    private static final int BUCKET_COUNT = 4096;
    /** Vector API code is far slower than scalar code until it is compiled, which a short search never repays. */
    private static final long SCALAR_WORD_COUNT = 20_000_000;

    /** Counts up to {@link #SCALAR_WORD_COUNT} per JVM. Races are harmless, since both loops give equal results. */
    private static long scannedWordCount;

    private final int columnCount;
    private final int wordsPerBitset;
    private final long[] words;
    private final int maximumMagnitude;
    private final int bucketShift;
    /** Indexed by {@code column * BUCKET_COUNT + bucket}. */
    private final byte[] levels;

    private final long[] bitsByLevel = new long[LEVEL_COUNT];
    private final int[] bitsetOffsets;

    /** Creates an empty index. Values are clamped to the range of plus or minus {@code maximumMagnitude}, a power of 2. */
    public DominanceIndex(int columnCount, int entryCount, int maximumMagnitude) {
        this.columnCount = columnCount;
        this.maximumMagnitude = maximumMagnitude;
        bucketShift = Integer.numberOfTrailingZeros(2 * maximumMagnitude / BUCKET_COUNT);
        // An odd number of cache lines spreads the bitsets over all cache sets.
        wordsPerBitset = ((entryCount + 511) / 512 | 1) * 8;
        words = new long[columnCount * LEVEL_COUNT * wordsPerBitset];
        levels = new byte[columnCount * BUCKET_COUNT];
        bitsetOffsets = new int[Math.max(columnCount, KERNEL_COLUMN_COUNT)];
    }

    /**
     * Sets the levels to the quantiles of {@code sample}, which holds {@code sampleCount} consecutive entries. Every
     * entry must be set again afterwards.
     */
    public void calibrateLevels(int[] sample, int sampleCount) {
        int[] histogram = new int[BUCKET_COUNT];
        double levelsPerEntry = LEVEL_COUNT / (sampleCount + 1.0);
        for (int column = 0; column < columnCount; column++) {
            Arrays.fill(histogram, 0);
            for (int entry = 0; entry < sampleCount; entry++) {
                histogram[getBucket(sample[entry * columnCount + column])]++;
            }
            int smallerCount = 0;
            for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
                levels[column * BUCKET_COUNT + bucket] = (byte) (smallerCount * levelsPerEntry);
                smallerCount += histogram[bucket];
            }
        }
    }

    /**
     * Replaces {@code slotCount} entries from {@code firstEntry} on. The first {@code entryCount} are read from {@code
     * values}, indexed by {@code entry * columnCount + column}, and the others are removed.
     */
    public void setEntries(int[] values, int firstEntry, int entryCount, int slotCount) {
        for (int from = firstEntry, end = firstEntry + slotCount; from < end; ) {
            int to = Math.min(end, (from | 63) + 1);
            long keptBits = ~((-1L << from) & (-1L >>> -to));
            for (int column = 0; column < columnCount; column++) {
                for (int entry = from; entry < Math.min(to, firstEntry + entryCount); entry++) {
                    bitsByLevel[getLevel(column, values[entry * columnCount + column])] |= 1L << entry;
                }
                flushBits(column * LEVEL_COUNT * wordsPerBitset + (from >> 6), keptBits);
            }
            from = to;
        }
    }

    private void flushBits(int lowestLevelIndex, long keptBits) {
        long bits = 0;
        for (int level = LEVEL_COUNT - 1; level >= 0; level--) {
            bits |= bitsByLevel[level];
            bitsByLevel[level] = 0;
            int index = lowestLevelIndex + level * wordsPerBitset;
            words[index] = (words[index] & keptBits) | bits;
        }
    }

    /**
     * Writes to {@code candidates}, in ascending order, the entries in words {@code fromWord} (inclusive) to {@code
     * toWord} (exclusive) that may dominate the query at {@code queryOffset} in {@code queries}. A word has 64 entries.
     *
     * @return the number of candidates
     */
    public int findCandidates(int[] queries, int queryOffset, int fromWord, int toWord, int[] candidates) {
        int[] offsets = bitsetOffsets;
        // A constant count lets the compiler unroll the loop.
        if (columnCount == KERNEL_COLUMN_COUNT) {
            selectBitsets(queries, queryOffset, KERNEL_COLUMN_COUNT);
        } else {
            selectBitsets(queries, queryOffset, columnCount);
            Arrays.fill(offsets, columnCount, offsets.length, offsets[0]);
        }
        boolean vectorized = scannedWordCount >= SCALAR_WORD_COUNT;
        if (!vectorized) {
            scannedWordCount += toWord - fromWord;
        }
        int candidateCount = 0;
        for (int word = fromWord; word < toWord; ) {
            int endWord = toWord;
            if (vectorized) {
                word = VectorLoop.skipEmptyWords(words, offsets, word, toWord);
                endWord = Math.min(toWord, word + VectorLoop.SPECIES.length());
            }
            candidateCount = collectCandidates(word, endWord, candidates, candidateCount);
            word = endWord;
        }
        return candidateCount;
    }

    private void selectBitsets(int[] queries, int queryOffset, int count) {
        for (int column = 0; column < count; column++) {
            int level = getLevel(column, queries[queryOffset + column]);
            bitsetOffsets[column] = (column * LEVEL_COUNT + level) * wordsPerBitset;
        }
    }

    private int collectCandidates(int fromWord, int toWord, int[] candidates, int initialCount) {
        int[] offsets = bitsetOffsets;
        int candidateCount = initialCount;
        for (int word = fromWord; word < toWord; word++) {
            long bits = words[offsets[0] + word]
                    & words[offsets[1] + word]
                    & words[offsets[2] + word]
                    & words[offsets[3] + word]
                    & words[offsets[4] + word]
                    & words[offsets[5] + word];
            for (int column = KERNEL_COLUMN_COUNT; bits != 0 && column < offsets.length; column++) {
                bits &= words[offsets[column] + word];
            }
            for (; bits != 0; bits &= bits - 1) {
                candidates[candidateCount++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
            }
        }
        return candidateCount;
    }

    private int getLevel(int column, int value) {
        return levels[column * BUCKET_COUNT + getBucket(value)];
    }

    private int getBucket(int value) {
        return (Math.max(-maximumMagnitude, Math.min(value, maximumMagnitude - 1)) + maximumMagnitude) >> bucketShift;
    }

    /** A class of its own, so that a short search does not even load the Vector API. */
    private static final class VectorLoop {
        static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;

        /** Returns the first word of the first vector with a non-empty intersection, or of the incomplete last one. */
        static int skipEmptyWords(long[] words, int[] offsets, int fromWord, int toWord) {
            int word = fromWord;
            for (int lastWord = toWord - SPECIES.length(); word <= lastWord; word += SPECIES.length()) {
                LongVector bits = LongVector.fromArray(SPECIES, words, offsets[0] + word)
                        .and(LongVector.fromArray(SPECIES, words, offsets[1] + word))
                        .and(LongVector.fromArray(SPECIES, words, offsets[2] + word))
                        .and(LongVector.fromArray(SPECIES, words, offsets[3] + word))
                        .and(LongVector.fromArray(SPECIES, words, offsets[4] + word))
                        .and(LongVector.fromArray(SPECIES, words, offsets[5] + word));
                if (bits.compare(VectorOperators.NE, 0).anyTrue()) {
                    break;
                }
            }
            return word;
        }
    }
}
