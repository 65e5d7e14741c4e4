package io.roundpack.packing.local;

import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;

/**
 * Finds the subsets of hosts' items that given demands could replace at a gain. Each subset is an entry whose columns are
 * the capacity that its removal leaves free and its negated price, so a query looks for entries that dominate it.
 *
 * <p>A match is cheaper than the query and yet frees more volume, which leaves a narrow range of prices. A rebuild
 * therefore sorts the entries by price, and a query scans only its range and an unsorted tail. The tail holds the
 * entries that free far more than their price, and those of the hosts that have changed since.
 */
final class HostSubsetIndex {
    private static final int MAX_SUBSET_SIZE = 8;
    private static final int BUCKET_COUNT = 2048;
    private static final int UNITS_PER_BUCKET = 2 * ScaledItems.CAPACITY / BUCKET_COUNT;
    private static final int MAX_SAMPLE_COUNT = 1024;
    private static final double OUTLIER_SHARE = 0.02;

    /** The entries of a host start at {@code host * slotsPerHost}. */
    final SubsetList entries;

    private final Assignment assignment;
    private final SeededRandom random;
    private final WorkBudget budget;
    private final int columnCount;
    private final int priceColumn;
    private final int slotsPerHost;
    private final int[] entryCounts;
    /** Defines volume. Any non-negative weights are correct, and those of the prices give the narrowest ranges. */
    private final long[] volumeWeights;

    private final DominanceIndex index;
    private final int[] entryByPosition;
    /** By host. Its entries at earlier positions are out of date. */
    private final int[] firstValidPositions;
    /** By price bucket, the end of the sorted entries with at most that price. */
    private final int[] endPositions = new int[BUCKET_COUNT + 1];
    /** By volume bucket, the first sorted entry that frees at least that volume. */
    private final int[] startPositions = new int[BUCKET_COUNT];

    private final IntList liveEntries = new IntList();
    private final int[] volumes;
    private int tailStart;
    private int tailEnd;
    private int rebuiltTailEnd;
    /** The work spent on scanning appended entries since the last rebuild. */
    private long tailWork;

    private long rebuildWork;
    /** How much longer the same work takes once the index outgrows the L2 cache. */
    private int slowdownPercent = 100;

    HostSubsetIndex(Assignment assignment, int[] itemValues, int slotsPerHost, SeededRandom random, WorkBudget budget) {
        this.assignment = assignment;
        this.slotsPerHost = slotsPerHost;
        this.random = random;
        this.budget = budget;
        priceColumn = assignment.items.dimensionCount;
        columnCount = priceColumn + 1;
        volumeWeights = new long[priceColumn];
        entryCounts = new int[assignment.getHostLimit()];
        firstValidPositions = new int[entryCounts.length];
        int slotCount = entryCounts.length * slotsPerHost;
        entries = new SubsetList(itemValues, columnCount, slotCount, MAX_SUBSET_SIZE, 2 * ScaledItems.CAPACITY);
        volumes = new int[slotCount];
        entryByPosition = new int[slotCount + slotCount / 4 + 16 * slotsPerHost];
        index = new DominanceIndex(columnCount, entryByPosition.length, ScaledItems.CAPACITY);
    }

    int getHost(int entry) {
        return entry / slotsPerHost;
    }

    /** Reads all hosts and prices again. {@code weights} are by dimension and sum to 1. */
    void indexAllHosts(double[] weights) {
        Arrays.setAll(volumeWeights, dimension -> (long) (weights[dimension] * 0x1p32));
        for (int host = 0; host < entryCounts.length; host++) {
            enumerateEntries(host);
        }
        rebuildIndex(true);
    }

    /** Brings the index up to date after {@code host} was changed, added or removed. */
    void indexHost(int host) {
        enumerateEntries(host);
        int count = entryCounts[host];
        if (tailWork > rebuildWork || tailEnd + count > entryByPosition.length) {
            rebuildIndex(false);
            return;
        }
        firstValidPositions[host] = tailEnd;
        for (int slot = 0; slot < count; slot++) {
            entryByPosition[tailEnd++] = host * slotsPerHost + slot;
        }
        index.setEntries(entries.sums, entryByPosition, tailEnd - count, tailEnd);
        chargeWork(columnCount * (100 + 4L * count));
    }

    /** Replaces the content of {@code matches} with the entries that dominate the values at {@code offset}. */
    void findMatches(int[] queries, int offset, IntList matches) {
        int from = startPositions[getBucket(computeVolume(queries, offset))];
        int to = endPositions[getBucket(-queries[offset + priceColumn])];
        index.setQuery(queries, offset);
        matches.clear();

        collectMatches(queries, offset, from, to, matches);
        collectMatches(queries, offset, tailStart, tailEnd, matches);
        tailWork += (tailEnd - rebuiltTailEnd) / 96;
        chargeWork(10L * columnCount + (Math.max(0, to - from) + tailEnd - tailStart) / 96);
    }

    private void collectMatches(int[] queries, int offset, int from, int to, IntList matches) {
        for (int position = index.findNextCandidate(from, to);
                position < to;
                position = index.findNextCandidate(position + 1, to)) {
            chargeWork(30);
            int entry = entryByPosition[position];
            if (position < firstValidPositions[getHost(entry)]) {
                index.removeEntry(position);
                chargeWork(100);
                continue;
            }
            int signs = 0;
            for (int column = 0; column < columnCount; column++) {
                signs |= entries.sums[entry * columnCount + column] - queries[offset + column];
            }
            if (signs >= 0) {
                matches.add(entry);
            }
        }
    }

    private void enumerateEntries(int host) {
        if (host >= assignment.getHostCount()) {
            entryCounts[host] = 0;
            return;
        }
        int first = host * slotsPerHost;
        for (int dimension = 0; dimension < priceColumn; dimension++) {
            entries.sums[first * columnCount + dimension] =
                    assignment.items.roundingErrors[dimension] - assignment.getExcesses(host)[dimension];
        }
        // A host with more subsets than slots gets a new sample of them each time.
        IntList hostItems = assignment.getItems(host);
        hostItems.shuffle(random);
        entries.startEnumeration(first);
        entryCounts[host] = entries.enumerateSubsets(hostItems, slotsPerHost);
        chargeWork(columnCount * (3L * hostItems.size() + entryCounts[host]));
    }

    private void rebuildIndex(boolean recalibrate) {
        liveEntries.clear();
        for (int host = 0; host < entryCounts.length; host++) {
            for (int entry = host * slotsPerHost, end = entry + entryCounts[host]; entry < end; entry++) {
                liveEntries.add(entry);
                volumes[entry] = computeVolume(entries.sums, entry * columnCount);
            }
        }
        int[] sample = new int[Math.min(MAX_SAMPLE_COUNT, liveEntries.size())];
        Arrays.setAll(sample, unused -> liveEntries.getRandom(random));
        if (recalibrate) {
            index.calibrateLevels(entries.sums, sample);
            chargeWork(8_000L * columnCount);
        }
        sortEntries(findSurplusLimit(sample));
        Arrays.fill(firstValidPositions, 0);
        index.setEntries(entries.sums, entryByPosition, 0, tailEnd);
        rebuiltTailEnd = tailEnd;
        tailWork = 0;
        slowdownPercent = (int) Math.max(115, Math.min(300, Math.sqrt(tailEnd * columnCount / 10.0)));
        rebuildWork = 10_000 + (10 + 3L * columnCount) * tailEnd;
        chargeWork(rebuildWork);
    }

    /** Returns the bucket above which the surplus of volume over price makes an entry an outlier. */
    private int findSurplusLimit(int[] sample) {
        int[] histogram = new int[BUCKET_COUNT];
        for (int entry : sample) {
            histogram[getBucket(volumes[entry] - getPrice(entry))]++;
        }
        int bucket = BUCKET_COUNT - 1;
        for (int count = histogram[bucket];
                bucket > 0 && count <= OUTLIER_SHARE * sample.length;
                count += histogram[bucket]) {
            bucket--;
        }
        return bucket;
    }

    /** A counting sort by price bucket, with one more bucket for the outliers. */
    private void sortEntries(int surplusLimit) {
        Arrays.fill(endPositions, 0);
        for (int live = 0; live < liveEntries.size(); live++) {
            endPositions[getSortBucket(liveEntries.get(live), surplusLimit)]++;
        }
        for (int bucket = 0, start = 0; bucket < endPositions.length; bucket++) {
            int count = endPositions[bucket];
            endPositions[bucket] = start;
            start += count;
        }
        tailStart = endPositions[BUCKET_COUNT];
        tailEnd = liveEntries.size();
        Arrays.fill(startPositions, tailStart);
        for (int live = 0; live < liveEntries.size(); live++) {
            int entry = liveEntries.get(live);
            int position = endPositions[getSortBucket(entry, surplusLimit)]++;
            entryByPosition[position] = entry;
            int volumeBucket = getBucket(volumes[entry]);
            startPositions[volumeBucket] = Math.min(startPositions[volumeBucket], position);
        }
        for (int bucket = BUCKET_COUNT - 2; bucket >= 0; bucket--) {
            startPositions[bucket] = Math.min(startPositions[bucket], startPositions[bucket + 1]);
        }
    }

    private int getSortBucket(int entry, int surplusLimit) {
        int price = getPrice(entry);
        return getBucket(volumes[entry] - price) > surplusLimit ? BUCKET_COUNT : getBucket(price);
    }

    private void chargeWork(long units) {
        budget.charge(units * slowdownPercent / 100);
    }

    private int getPrice(int entry) {
        return -entries.sums[entry * columnCount + priceColumn];
    }

    private int computeVolume(int[] values, int offset) {
        long volume = 0;
        for (int dimension = 0; dimension < volumeWeights.length; dimension++) {
            volume += volumeWeights[dimension] * values[offset + dimension];
        }
        return (int) (volume >> Integer.SIZE);
    }

    private static int getBucket(int value) {
        return Math.min(BUCKET_COUNT - 1, Math.max(0, value) / UNITS_PER_BUCKET);
    }
}
