package io.roundpack.packing.local;

import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Finds the entries that are at least as large as a query in every column. Values are quantized to levels, and each
 * (column, level) has a bitset of the entries at that level or above, so a query is the intersection of one bitset per
 * column. Quantization is monotonic: it adds false candidates but never hides a match.
 *
 * <p>Entries are stored in tiles of 512, and a batch of queries runs against one tile at a time, which keeps the tile in
 * the L1 cache.
 */
public final class DominanceIndex {
    public static final int ENTRIES_PER_TILE = 512;

    private static final int WORDS_PER_BITSET = ENTRIES_PER_TILE / Long.SIZE;
    /** The vector loop intersects this many columns, the last ones. Any others only filter its results. */
    private static final int KERNEL_COLUMN_COUNT = 6;

    private static final int LEVEL_COUNT = 64;
    private static final int BUCKET_COUNT = 4096;
    /** Capped at one bitset. */
    private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED.length() <= WORDS_PER_BITSET
            ? LongVector.SPECIES_PREFERRED
            : LongVector.SPECIES_512;

    private final int columnCount;
    /** By tile, then {@code (column * LEVEL_COUNT + level) * WORDS_PER_BITSET + word}. */
    private final long[][] tiles;

    private final int maximumMagnitude;
    private final int bucketShift;
    /** Indexed by {@code column * BUCKET_COUNT + bucket}. */
    private final byte[] levels;

    private final long[] bitsByLevel = new long[LEVEL_COUNT];
    private final int offsetsPerQuery;
    /** Where each query's bitsets start in a tile, last column first. With too few columns, that one is repeated. */
    private final int[] bitsetOffsets;

    /** Creates an empty index. Values are clamped to the range of plus or minus {@code maximumMagnitude}, a power of 2. */
    public DominanceIndex(int columnCount, int entryCount, int queryCount, int maximumMagnitude) {
        this.columnCount = columnCount;
        this.maximumMagnitude = maximumMagnitude;
        bucketShift = Integer.numberOfTrailingZeros(2 * maximumMagnitude / BUCKET_COUNT);
        tiles = new long[countTiles(entryCount)][columnCount * LEVEL_COUNT * WORDS_PER_BITSET];
        levels = new byte[columnCount * BUCKET_COUNT];
        offsetsPerQuery = Math.max(columnCount, KERNEL_COLUMN_COUNT);
        bitsetOffsets = new int[queryCount * offsetsPerQuery];
    }

    public static int countTiles(int entryCount) {
        return (entryCount + ENTRIES_PER_TILE - 1) / ENTRIES_PER_TILE;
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
                flushBits(
                        tiles[from / ENTRIES_PER_TILE],
                        column * LEVEL_COUNT * WORDS_PER_BITSET + from % ENTRIES_PER_TILE / Long.SIZE,
                        keptBits);
            }
            from = to;
        }
    }

    private void flushBits(long[] words, int lowestLevelIndex, long keptBits) {
        long bits = 0;
        for (int level = LEVEL_COUNT - 1; level >= 0; level--) {
            bits |= bitsByLevel[level];
            bitsByLevel[level] = 0;
            int index = lowestLevelIndex + level * WORDS_PER_BITSET;
            words[index] = (words[index] & keptBits) | bits;
        }
    }

    /** Stores a query from {@code values}, indexed by {@code query * columnCount + column}. */
    public void setQuery(int query, int[] values) {
        // A constant count lets the compiler unroll the loop.
        if (columnCount == KERNEL_COLUMN_COUNT) {
            setQueryValues(query, values, KERNEL_COLUMN_COUNT);
        } else {
            setQueryValues(query, values, columnCount);
            int first = query * offsetsPerQuery;
            Arrays.fill(bitsetOffsets, first + columnCount, first + offsetsPerQuery, bitsetOffsets[first]);
        }
    }

    private void setQueryValues(int query, int[] values, int count) {
        for (int column = 0; column < count; column++) {
            setQueryValue(query, column, values[query * count + column]);
        }
    }

    public void setQueryValue(int query, int column, int value) {
        bitsetOffsets[query * offsetsPerQuery + columnCount - 1 - column] =
                (column * LEVEL_COUNT + getLevel(column, value)) * WORDS_PER_BITSET;
    }

    /** Returns the first query from {@code fromQuery} on that may have candidates in {@code tile}, or {@code toQuery}. */
    public int findNextQuery(int tile, int fromQuery, int toQuery) {
        long[] words = tiles[tile];
        int[] offsets = bitsetOffsets;
        for (int query = fromQuery; query < toQuery; query++) {
            int first = query * offsetsPerQuery;
            for (int word = 0; word < WORDS_PER_BITSET; word += SPECIES.length()) {
                LongVector bits = LongVector.fromArray(SPECIES, words, offsets[first] + word)
                        .and(LongVector.fromArray(SPECIES, words, offsets[first + 1] + word))
                        .and(LongVector.fromArray(SPECIES, words, offsets[first + 2] + word))
                        .and(LongVector.fromArray(SPECIES, words, offsets[first + 3] + word))
                        .and(LongVector.fromArray(SPECIES, words, offsets[first + 4] + word))
                        .and(LongVector.fromArray(SPECIES, words, offsets[first + 5] + word));
                if (bits.compare(VectorOperators.NE, 0).anyTrue()) {
                    return query;
                }
            }
        }
        return toQuery;
    }

    /** Writes the entries of {@code tile} that may dominate {@code query} to {@code candidates}, and returns their number. */
    public int collectCandidates(int tile, int query, int[] candidates) {
        long[] words = tiles[tile];
        int[] offsets = bitsetOffsets;
        int first = query * offsetsPerQuery;
        int candidateCount = 0;
        for (int word = 0; word < WORDS_PER_BITSET; word++) {
            long bits = words[offsets[first] + word]
                    & words[offsets[first + 1] + word]
                    & words[offsets[first + 2] + word]
                    & words[offsets[first + 3] + word]
                    & words[offsets[first + 4] + word]
                    & words[offsets[first + 5] + word];
            for (int column = KERNEL_COLUMN_COUNT; column < columnCount && bits != 0; column++) {
                bits &= words[offsets[first + column] + word];
            }
            for (; bits != 0; bits &= bits - 1) {
                candidates[candidateCount++] =
                        tile * ENTRIES_PER_TILE + word * Long.SIZE + Long.numberOfTrailingZeros(bits);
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
}
