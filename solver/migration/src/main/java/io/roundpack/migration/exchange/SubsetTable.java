package io.roundpack.migration.exchange;

import io.roundpack.packing.node.SeededRandom;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The subsets of a few <em>mobile</em> items of each host, in buckets by their demand in the tightest dimension. A subset's id is its
 * host times {@link #SUBSET_COUNT} plus its bit mask of mobile items.
 *
 * <p>The five tightest dimensions are the lanes of one {@code long}, so two subtractions test whether two subsets can change places.
 * Demands are rounded down and rooms up, so that test has false positives but no false negatives.
 */
final class SubsetTable {
    static final int MAX_MOBILE_COUNT = 4;
    static final int SUBSET_COUNT = 1 << MAX_MOBILE_COUNT;

    private static final int[] LANE_BITS = {16, 15, 11, 11, 11};
    /** The lowest and the highest bit of each lane. */
    private static final long UNIT = 1L << 48 | 1L << 33 | 1L << 22 | 1L << 11 | 1;

    private static final long GUARD_BITS = 1L << 63 | 1L << 47 | 1L << 32 | 1L << 21 | 1L << 10;
    /** In units, what each lane leaves free below its guard bit for the rounding of a room. */
    private static final int LANE_MARGIN = 2 * MAX_MOBILE_COUNT + 4;

    private static final int HOSTS_PER_BUCKET = 2;
    private static final int MAX_BUCKET_BITS = 12;
    /** An entry of a bucket has the subset's demand, its space, and a tag: its host's version, its id and whether it has a staying item. */
    private static final int ENTRY_LENGTH = 3;
    /** A bucket that is full drops its outdated entries, and grows if more than this share is left. */
    private static final double MAX_VALID_SHARE = 0.6;

    /** The items that have moved are mobile, and with this chance so is one that has not. */
    private static final double STAYING_ITEM_CHANCE = 0.5;

    private final PartPlacement placement;
    private final SeededRandom random;
    private final int[] laneDimensions = new int[LANE_BITS.length];
    private final double[] laneScales = new double[LANE_BITS.length];
    /** By item. */
    private final long[] itemDemands;
    /** By host. The room includes the rounding errors of a subset and one further item. */
    private final long[] rooms;

    private final int[] mobileCounts;
    /** The number of updates. Outdated entries stay in their buckets, since removing them would miss the cache. */
    private final int[] versions;
    /** Indexed by {@code host * MAX_MOBILE_COUNT + bit}. */
    private final int[] mobileItems;
    /** By subset. */
    private final long[] demands;

    private final int bucketShift;
    private final long[][] buckets;
    private final int[] bucketLengths;
    private long work;

    /** Creates the table without any host. */
    SubsetTable(PartPlacement placement, SeededRandom random) {
        this.placement = placement;
        this.random = random;
        selectLanes();
        itemDemands = new long[placement.origins.length];
        Arrays.setAll(itemDemands, item -> packLanes(placement.demands, item));
        int hostCount = placement.countHosts();
        rooms = new long[hostCount];
        mobileCounts = new int[hostCount];
        mobileItems = new int[hostCount * MAX_MOBILE_COUNT];
        demands = new long[hostCount * SUBSET_COUNT];
        versions = new int[hostCount];
        int bucketBits =
                Math.min(MAX_BUCKET_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(hostCount / HOSTS_PER_BUCKET));
        bucketShift = Long.SIZE - 1 - bucketBits;
        buckets = new long[1 << bucketBits][];
        Arrays.setAll(buckets, bucket -> new long[4 * ENTRY_LENGTH]);
        bucketLengths = new int[buckets.length];
        work = 30L * itemDemands.length + (100L + 10L * placement.dimensionCount) * hostCount;
    }

    /** The root lets the many full hosts decide, instead of the few with much room. */
    private void selectLanes() {
        int dimensionCount = placement.dimensionCount;
        double[] roomScores = new double[dimensionCount];
        for (int index = 0; index < placement.residuals.length; index++) {
            if (placement.memberCounts[index / dimensionCount] > 0) {
                roomScores[index % dimensionCount] += Math.sqrt(
                        (double) placement.residuals[index] / placement.getMaxCapacity(index % dimensionCount));
            }
        }
        int[] ranking = IntStream.range(0, dimensionCount)
                .boxed()
                .sorted(Comparator.comparingDouble(dimension -> roomScores[dimension]))
                .mapToInt(Integer::intValue)
                .toArray();
        for (int lane = 0; lane < LANE_BITS.length; lane++) {
            laneDimensions[lane] = ranking[lane % dimensionCount];
            laneScales[lane] = (double) ((1 << (LANE_BITS[lane] - 1)) - LANE_MARGIN)
                    / placement.getMaxCapacity(laneDimensions[lane]);
        }
    }

    private long packLanes(long[] quantities, int row) {
        long packed = 0;
        for (int lane = 0; lane < LANE_BITS.length; lane++) {
            packed = packed << LANE_BITS[lane]
                    | (long) (quantities[row * placement.dimensionCount + laneDimensions[lane]] * laneScales[lane]);
        }
        return packed;
    }

    /** Returns whether two subsets may fit each other's hosts. A {@code space} is the demand plus the room of its host. */
    static boolean mayExchange(long firstDemand, long firstSpace, long secondDemand, long secondSpace) {
        return (((firstSpace | GUARD_BITS) - secondDemand) & ((secondSpace | GUARD_BITS) - firstDemand) & GUARD_BITS)
                == GUARD_BITS;
    }

    int countMobileItems(int host) {
        return mobileCounts[host];
    }

    int getMobileItem(int host, int bit) {
        return mobileItems[host * MAX_MOBILE_COUNT + bit];
    }

    /** Returns the mask of {@code item} on its host, or 0 if it is not mobile. */
    int findMask(int item) {
        int host = placement.hostByItem[item];
        int mask = 0;
        for (int bit = 0; bit < mobileCounts[host]; bit++) {
            mask |= getMobileItem(host, bit) == item ? 1 << bit : 0;
        }
        return mask;
    }

    long getItemDemand(int item) {
        return itemDemands[item];
    }

    long getDemand(int subset) {
        return demands[subset];
    }

    /** Returns the work since the last call. */
    long takeWork() {
        long taken = work;
        work = 0;
        return taken;
    }

    /** Draws the mobile items of {@code host} anew, and replaces its subsets. Every change of a host requires that. */
    void updateHost(int host) {
        int firstSubset = host * SUBSET_COUNT;
        versions[host]++;
        drawMobileItems(host);
        rooms[host] = packLanes(placement.residuals, host) + 2 * UNIT;
        for (int mask = 1; mask < 1 << mobileCounts[host]; mask++) {
            int item = getMobileItem(host, Integer.numberOfTrailingZeros(mask));
            int rest = firstSubset + (mask & (mask - 1));
            demands[firstSubset + mask] = demands[rest] + itemDemands[item];
            addEntry(firstSubset + mask);
        }
        work += 80 + (24L << mobileCounts[host]);
    }

    private void drawMobileItems(int host) {
        int memberCount = placement.memberCounts[host];
        int[] members = placement.members[host];
        boolean includesStayingItem = random.nextDouble() < STAYING_ITEM_CHANCE;
        int count = 0;
        int position = random.nextInt(memberCount);
        for (int visitedCount = 0; visitedCount < memberCount && count < MAX_MOBILE_COUNT; visitedCount++) {
            int item = members[position];
            if (!placement.isPinned[item]
                    && (placement.origins[item] != host || (includesStayingItem && visitedCount == 0))) {
                mobileItems[host * MAX_MOBILE_COUNT + count++] = item;
            }
            position = position + 1 == memberCount ? 0 : position + 1;
            work += 5;
        }
        mobileCounts[host] = count;
    }

    /** Returns the demand of {@code subset} plus the room of its host, rounded up. */
    long computeSpace(int subset) {
        return demands[subset] + rooms[subset / SUBSET_COUNT] + UNIT * Integer.bitCount(subset % SUBSET_COUNT);
    }

    /** Only the first mobile item can be on its origin. */
    private boolean hasStayingItem(int subset) {
        return subset % 2 == 1 && placement.origins[getMobileItem(subset / SUBSET_COUNT, 0)] == subset / SUBSET_COUNT;
    }

    private void addEntry(int subset) {
        int bucket = (int) (demands[subset] >>> bucketShift);
        if (bucketLengths[bucket] == buckets[bucket].length) {
            compactBucket(bucket);
        }
        long[] entries = buckets[bucket];
        int position = bucketLengths[bucket];
        entries[position] = demands[subset];
        entries[position + 1] = computeSpace(subset);
        entries[position + 2] = (long) versions[subset / SUBSET_COUNT] << Integer.SIZE
                | (long) subset << 1
                | (hasStayingItem(subset) ? 1 : 0);
        bucketLengths[bucket] = position + ENTRY_LENGTH;
    }

    private static int getSubset(long tag) {
        return (int) tag >>> 1;
    }

    private boolean isValid(long tag) {
        return versions[getSubset(tag) / SUBSET_COUNT] == (int) (tag >>> Integer.SIZE);
    }

    private void compactBucket(int bucket) {
        long[] entries = buckets[bucket];
        int length = 0;
        for (int position = 0; position < entries.length; position += ENTRY_LENGTH) {
            entries[length] = entries[position];
            entries[length + 1] = entries[position + 1];
            entries[length + 2] = entries[position + 2];
            length += isValid(entries[length + 2]) ? ENTRY_LENGTH : 0;
        }
        bucketLengths[bucket] = length;
        if (length > MAX_VALID_SHARE * entries.length) {
            buckets[bucket] = Arrays.copyOf(entries, 2 * entries.length);
        }
    }

    /**
     * Offers {@code consumer} the subsets of other hosts that may change places with {@code subset}, until it accepts one. It reads only
     * those that are at least about as large in the tightest dimension, since the others find {@code subset} themselves.
     *
     * @param maxStayingCount how many items that are on their origin both subsets may have together
     * @param consumer may update the table only if it accepts
     * @return the host of the accepted subset, or -1
     */
    int findPartner(int subset, int maxStayingCount, int maxEntryCount, IntPredicate consumer) {
        int remainingCount = maxStayingCount - (hasStayingItem(subset) ? 1 : 0);
        long demand = demands[subset];
        long space = computeSpace(subset);
        int firstBucket = (int) (demand >>> bucketShift);
        int bucketCount = (int) (space >>> bucketShift) - firstBucket + 1;
        int remainingLength = remainingCount < 0 ? 0 : ENTRY_LENGTH * maxEntryCount;
        int offset = random.nextInt(bucketCount);
        for (int count = 0; count < bucketCount && remainingLength > 0; count++) {
            long[] entries = buckets[firstBucket + offset];
            int end = bucketLengths[firstBucket + offset];
            int start = 0;
            if (end > remainingLength) {
                start = ENTRY_LENGTH * random.nextInt((end - remainingLength) / ENTRY_LENGTH + 1);
                end = start + remainingLength;
            }
            for (int position = start; position < end; position += ENTRY_LENGTH) {
                if (mayExchange(demand, space, entries[position], entries[position + 1])) {
                    long tag = entries[position + 2];
                    int partner = getSubset(tag);
                    work += 15;
                    if ((tag & 1) <= remainingCount
                            && isValid(tag)
                            && partner / SUBSET_COUNT != subset / SUBSET_COUNT
                            && consumer.test(partner)) {
                        work += (position - start) / 2;
                        return partner / SUBSET_COUNT;
                    }
                }
            }
            work += 20 + (end - start) / 2;
            remainingLength -= end - start + ENTRY_LENGTH;
            offset = offset + 1 == bucketCount ? 0 : offset + 1;
        }
        return -1;
    }
}
