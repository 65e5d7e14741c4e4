package io.roundpack.packing.local;

import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Finds the entries that are at least as large as a query in every column. Values are quantized to levels, and each
 * (column, level) has a bitset of the positions whose entry is at that level or above, so a query is the intersection of
 * one bitset per column. Quantization is monotonic: it adds false candidates but never hides a match.
 */
public final class DominanceIndex {
    private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;
    /** With two lanes the vector loop is slower than the scalar one. */
    private static final boolean IS_VECTORIZED = SPECIES.length() >= 4;
    /** The vector loop intersects this many columns, the last ones. Any others only filter its results. */
    private static final int KERNEL_COLUMN_COUNT = 6;

    private static final int LEVEL_COUNT = 64;
    private static final int BUCKET_COUNT = 4096;

    private final int columnCount;
    private final int wordsPerBitset;
    /** Indexed by {@code (column * LEVEL_COUNT + level) * wordsPerBitset + word}. */
    private final long[] words;

    private final int maximumMagnitude;
    private final int bucketShift;
    /** Indexed by {@code column * BUCKET_COUNT + bucket}. */
    private final byte[] levels;

    private final long[] bitsByLevel = new long[LEVEL_COUNT];
    /** Where the query's bitsets start, last column first. With too few columns, that one is repeated. */
    private final int[] offsets;

    /** Creates an empty index. Values are clamped to plus or minus {@code maximumMagnitude}, a power of 2. */
    public DominanceIndex(int columnCount, int positionCount, int maximumMagnitude) {
        this.columnCount = columnCount;
        this.maximumMagnitude = maximumMagnitude;
        bucketShift = Integer.numberOfTrailingZeros(2 * maximumMagnitude / BUCKET_COUNT);
        // An odd number of cache lines spreads the bitsets over all cache sets.
        wordsPerBitset = ((positionCount + 511) / 512 | 1) * 8;
        // The last vector of a scan may reach beyond its bitset.
        words = new long[columnCount * LEVEL_COUNT * wordsPerBitset + SPECIES.length()];
        levels = new byte[columnCount * BUCKET_COUNT];
        offsets = new int[Math.max(columnCount, KERNEL_COLUMN_COUNT)];
    }

    /**
     * Sets the levels to the quantiles of {@code sampleEntries}. Every position must be set again afterwards.
     *
     * @param values indexed by {@code entry * columnCount + column}
     */
    public void calibrateLevels(int[] values, int[] sampleEntries) {
        int[] histogram = new int[BUCKET_COUNT];
        double levelsPerEntry = LEVEL_COUNT / (sampleEntries.length + 1.0);
        for (int column = 0; column < columnCount; column++) {
            Arrays.fill(histogram, 0);
            for (int entry : sampleEntries) {
                histogram[getBucket(values[entry * columnCount + column])]++;
            }
            int smallerCount = 0;
            for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
                levels[column * BUCKET_COUNT + bucket] = (byte) (smallerCount * levelsPerEntry);
                smallerCount += histogram[bucket];
            }
        }
    }

    /** Sets the positions from {@code from} up to {@code to}, exclusive, and leaves later positions undefined. */
    public void setEntries(int[] values, int[] entryByPosition, int from, int to) {
        for (int start = from; start < to; start = (start | 63) + 1) {
            int end = Math.min(to, (start | 63) + 1);
            for (int column = 0; column < columnCount; column++) {
                for (int position = start; position < end; position++) {
                    bitsByLevel[getLevel(column, values[entryByPosition[position] * columnCount + column])] |=
                            1L << position;
                }
                flushBits(column * LEVEL_COUNT * wordsPerBitset + start / Long.SIZE, ~(-1L << start));
            }
        }
    }

    public void removeEntry(int position) {
        flushBits((columnCount - 1) * LEVEL_COUNT * wordsPerBitset + position / Long.SIZE, ~(1L << position));
    }

    /** Starts a query for the {@code columnCount} values at {@code offset}. */
    public void setQuery(int[] values, int offset) {
        // A constant count lets the compiler unroll the loop.
        if (columnCount == KERNEL_COLUMN_COUNT) {
            selectBitsets(values, offset, KERNEL_COLUMN_COUNT);
        } else {
            selectBitsets(values, offset, columnCount);
            Arrays.fill(offsets, columnCount, offsets.length, offsets[0]);
        }
    }

    /** Returns the first position from {@code from} on whose entry may dominate the query, but at most {@code to}. */
    public int findNextCandidate(int from, int to) {
        int toWord = (to + 63) >> 6;
        for (int word = from >> 6; word < toWord; ) {
            word = IS_VECTORIZED ? skipEmptyVectors(word, toWord) : word;
            for (int endWord = IS_VECTORIZED ? Math.min(toWord, word + SPECIES.length()) : toWord;
                    word < endWord;
                    word++) {
                long bits = intersectWords(word) & (word == from >> 6 ? -1L << from : -1L);
                if (bits != 0) {
                    return Math.min(to, word * Long.SIZE + Long.numberOfTrailingZeros(bits));
                }
            }
        }
        return to;
    }

    private void selectBitsets(int[] values, int offset, int count) {
        for (int column = 0; column < count; column++) {
            int level = getLevel(column, values[offset + column]);
            offsets[count - 1 - column] = (column * LEVEL_COUNT + level) * wordsPerBitset;
        }
    }

    private int skipEmptyVectors(int fromWord, int toWord) {
        int word = fromWord;
        for (; word < toWord; word += SPECIES.length()) {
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

    private long intersectWords(int word) {
        long bits = words[offsets[0] + word]
                & words[offsets[1] + word]
                & words[offsets[2] + word]
                & words[offsets[3] + word]
                & words[offsets[4] + word]
                & words[offsets[5] + word];
        for (int column = KERNEL_COLUMN_COUNT; column < columnCount && bits != 0; column++) {
            bits &= words[offsets[column] + word];
        }
        return bits;
    }

    /** Writes {@code bitsByLevel} to one word of each of a column's bitsets, and clears it. */
    private void flushBits(int lowestLevelIndex, long keptBits) {
        long bits = 0;
        for (int level = LEVEL_COUNT - 1; level >= 0; level--) {
            bits |= bitsByLevel[level];
            bitsByLevel[level] = 0;
            int index = lowestLevelIndex + level * wordsPerBitset;
            words[index] = (words[index] & keptBits) | bits;
        }
    }

    private int getLevel(int column, int value) {
        return levels[column * BUCKET_COUNT + getBucket(value)];
    }

    private int getBucket(int value) {
        return (Math.max(-maximumMagnitude, Math.min(value, maximumMagnitude - 1)) + maximumMagnitude) >> bucketShift;
    }
}
