package io.roundpack.migration.columns;

import static io.roundpack.migration.columns.PackedDemands.LANE_COUNT;
import static io.roundpack.migration.columns.PackedDemands.getLane;

import io.roundpack.packing.node.SeededRandom;
import java.util.Arrays;

/**
 * Finds the bundle with the highest price that fits a residual capacity. A bundle is any one item, or two of those that
 * are the most likely to move. Bundles are sorted by price, and prices are nearly linear in the demands, so a query reads
 * only the few words of a bitmap between the price of its residual and its threshold. See journal/move-auction.md.
 */
final class BundleIndex {
    static final int NONE = -1;

    private static final double MAX_PAIR_COUNT = 100_000;
    /** The chance of an item that no column moves to be paired, relative to one that moves for certain. */
    private static final double BASE_MOBILITY = 0.026;

    private static final double COLUMN_MOBILITY = 0.14;
    private static final double UNPLACED_MOBILITY = 20;

    private static final int LEVEL_COUNT = 64;
    /** The highest level holds every demand above this multiple of the mean of the paired items. */
    private static final double LEVEL_RANGE = 5;

    private static final int REGRESSION_PASS_COUNT = 20;

    /** The items that are paired. The first are the most likely to be left out. */
    final int[] mobileItems;
    /** By item: its demands, weighted so that they approximate its price. */
    final float[] sizes;
    /** These are by position, in descending order of price up to the width of a bucket. */
    final float[] prices;

    final int[] firstItems;
    final int[] secondItems;
    long work;

    private final PackedDemands packed;
    private final double[] laneWeights = new double[LANE_COUNT];
    private final long[] demands;
    private final int wordCount;
    /** One row of bits for each lane and level: the positions whose demand is at that level or lower. */
    private final long[] rows;
    /** In 1/65536: the levels for one unit of each lane. */
    private final int[] levelScales = new int[LANE_COUNT];
    /** By word, the highest price from that word on. */
    private final float[] maxPrices;
    /** By quantized size, the first word that has a bundle of at most that size. */
    private final int[] firstWords;

    private final float sizeScale;

    BundleIndex(Relaxation relaxation, double[] itemPrices, double pairsPerItem, SeededRandom random) {
        packed = relaxation.model.packed;
        int[] items = new int[relaxation.items.length];
        int itemCount = 0;
        for (int item : relaxation.items) {
            if (itemPrices[item] > 0 && !relaxation.restrictions.isFixed(item)) {
                items[itemCount++] = item;
            }
        }
        items = Arrays.copyOf(items, itemCount);
        sizes = new float[relaxation.prices.length];
        fitLaneWeights(relaxation, items);
        mobileItems = selectMobileItems(relaxation, items, pairsPerItem, random);

        int maxCount = itemCount + mobileItems.length * (mobileItems.length - 1) / 2;
        wordCount = maxCount / Long.SIZE + 1;
        prices = new float[maxCount];
        firstItems = new int[maxCount];
        secondItems = new int[maxCount];
        demands = new long[maxCount];
        int count = sortBundles(itemPrices, items);

        rows = new long[LANE_COUNT * LEVEL_COUNT * wordCount];
        writeRows(count);
        maxPrices = new float[wordCount + 1];
        float[] minSizes = new float[wordCount];
        Arrays.fill(minSizes, Float.POSITIVE_INFINITY);
        Arrays.fill(maxPrices, Float.NEGATIVE_INFINITY);
        float maxSize = Float.MIN_NORMAL;
        float maxPrice = 0;
        for (int position = count - 1; position >= 0; position--) {
            int word = position >> 6;
            float size =
                    sizes[firstItems[position]] + (secondItems[position] == NONE ? 0 : sizes[secondItems[position]]);
            minSizes[word] = size < minSizes[word] ? size : minSizes[word];
            maxSize = size > maxSize ? size : maxSize;
            maxPrice = prices[position] > maxPrice ? prices[position] : maxPrice;
            maxPrices[word] = maxPrice;
        }
        firstWords = new int[4 * wordCount];
        sizeScale = (firstWords.length - 1) / Math.max(1e-6f, maxSize);
        for (int cell = firstWords.length - 1, word = 0; cell >= 0; cell--) {
            while (word < wordCount && minSizes[word] * sizeScale > cell + 1.01f) {
                word++;
            }
            firstWords[cell] = word;
        }
        work += 3000 + 100L * relaxation.items.length + 24L * maxCount;
    }

    /** Fits the prices by least squares with non-negative weights. Any such weights give correct results. */
    private void fitLaneWeights(Relaxation relaxation, int[] items) {
        double[][] products = new double[LANE_COUNT][LANE_COUNT];
        double[] errors = new double[LANE_COUNT];
        for (int item : items) {
            long demand = packed.demands[item];
            for (int lane = 0; lane < LANE_COUNT; lane++) {
                errors[lane] += getLane(demand, lane) * relaxation.prices[item];
                for (int other = 0; other < LANE_COUNT; other++) {
                    products[lane][other] += getLane(demand, lane) * getLane(demand, other);
                }
            }
        }
        for (int step = 0; step < REGRESSION_PASS_COUNT * LANE_COUNT; step++) {
            int lane = step % LANE_COUNT;
            double change = Math.max(-laneWeights[lane], errors[lane] / (1 + products[lane][lane]));
            laneWeights[lane] += change;
            for (int other = 0; other < LANE_COUNT; other++) {
                errors[other] -= change * products[lane][other];
            }
        }
        HostModel model = relaxation.model;
        for (int item : relaxation.items) {
            sizes[item] = computeSize(model.demands, item * model.dimensionCount);
        }
    }

    /** Returns the size of the demands or residuals that start at {@code offset}. */
    float computeSize(long[] quantities, int offset) {
        double size = 0;
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            size += laneWeights[lane] * packed.laneScales[lane] * quantities[offset + packed.laneDimensions[lane]];
        }
        return (float) size;
    }

    /** Draws the items to pair, preferably those that the relaxation's solution does not keep on their origins. */
    private int[] selectMobileItems(Relaxation relaxation, int[] items, double pairsPerItem, SeededRandom random) {
        double[] mobilities = new double[relaxation.prices.length];
        double[] coverages = new double[mobilities.length];
        for (int host : relaxation.hosts) {
            for (Column column : relaxation.getColumns(host)) {
                for (int item : column.items) {
                    boolean stays = relaxation.model.migrationInstance.getOrigin(item) == host;
                    mobilities[item] += stays ? 0 : column.weight + COLUMN_MOBILITY;
                    coverages[item] += column.weight;
                }
                work += 5 + 2L * column.items.length;
            }
        }
        long[] keys = new long[items.length];
        for (int index = 0; index < items.length; index++) {
            int item = items[index];
            double mobility = BASE_MOBILITY + mobilities[item] + UNPLACED_MOBILITY * Math.max(0, 1 - coverages[item]);
            keys[index] = (long) Float.floatToIntBits((float) (random.nextDouble() / mobility)) << 32 | item;
        }
        Arrays.sort(keys);
        int[] selected = new int
                [Math.min(items.length, (int) Math.sqrt(2 * Math.min(MAX_PAIR_COUNT, pairsPerItem * items.length)))];
        Arrays.setAll(selected, index -> (int) keys[index]);
        return selected;
    }

    /** A counting sort, whose first pass counts and whose second one writes. Returns the number of bundles. */
    private int sortBundles(double[] itemPrices, int[] items) {
        double maxPrice = Double.MIN_NORMAL;
        for (int item : items) {
            maxPrice = Math.max(maxPrice, itemPrices[item]);
        }
        int[] offsets = new int[prices.length / 8 + 8];
        int lastBucket = offsets.length - 1;
        double bucketScale = (lastBucket - 1) / (2 * maxPrice);
        int[] buckets = new int[mobileItems.length];
        float[] mobilePrices = new float[buckets.length];
        long[] mobileDemands = new long[buckets.length];
        for (int index = 0; index < buckets.length; index++) {
            mobilePrices[index] = (float) itemPrices[mobileItems[index]];
            mobileDemands[index] = packed.demands[mobileItems[index]];
            buckets[index] = (int) (itemPrices[mobileItems[index]] * bucketScale);
        }
        for (int item : items) {
            offsets[lastBucket - (int) (itemPrices[item] * bucketScale)]++;
        }
        for (int first = 1; first < buckets.length; first++) {
            for (int second = 0; second < first; second++) {
                offsets[lastBucket - buckets[first] - buckets[second]] +=
                        PackedDemands.fitsHost(mobileDemands[first] + mobileDemands[second]) ? 1 : 0;
            }
        }
        int count = 0;
        for (int bucket = 0; bucket < offsets.length; bucket++) {
            int size = offsets[bucket];
            offsets[bucket] = count;
            count += size;
        }
        for (int item : items) {
            int position = offsets[lastBucket - (int) (itemPrices[item] * bucketScale)]++;
            writeBundle(position, item, NONE, (float) itemPrices[item], packed.demands[item]);
        }
        for (int first = 1; first < buckets.length; first++) {
            for (int second = 0; second < first; second++) {
                long demand = mobileDemands[first] + mobileDemands[second];
                if (PackedDemands.fitsHost(demand)) {
                    writeBundle(
                            offsets[lastBucket - buckets[first] - buckets[second]]++,
                            mobileItems[first],
                            mobileItems[second],
                            mobilePrices[first] + mobilePrices[second],
                            demand);
                }
            }
        }
        return count;
    }

    private void writeBundle(int position, int firstItem, int secondItem, float price, long demand) {
        firstItems[position] = firstItem;
        secondItems[position] = secondItem;
        prices[position] = price;
        demands[position] = demand;
    }

    private void writeRows(int count) {
        long[] bitsByLevel = new long[LEVEL_COUNT];
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            double sum = 0;
            for (int item : mobileItems) {
                sum += getLane(packed.demands[item], lane);
            }
            levelScales[lane] =
                    (int) Math.min(65536, 65536.0 * LEVEL_COUNT * mobileItems.length / (1 + LEVEL_RANGE * sum));
            for (int word = 0; word < wordCount; word++) {
                for (int position = word << 6, end = Math.min(count, position + Long.SIZE);
                        position < end;
                        position++) {
                    bitsByLevel[findLevel(demands[position], lane)] |= 1L << position;
                }
                long bits = 0;
                for (int level = 0; level < LEVEL_COUNT; level++) {
                    bits |= bitsByLevel[level];
                    bitsByLevel[level] = 0;
                    rows[(lane * LEVEL_COUNT + level) * wordCount + word] = bits;
                }
            }
        }
    }

    private int findLevel(long quantities, int lane) {
        return Math.min(LEVEL_COUNT - 1, getLane(quantities, lane) * levelScales[lane] >> 16);
    }

    /** Returns the position at which the search for a residual of {@code size} starts. */
    int findStart(float size) {
        return firstWords[Math.max(0, Math.min(firstWords.length - 1, (int) (size * sizeScale)))] << 6;
    }

    /** Returns the first position from {@code start} on whose bundle may fit {@code residual} and has more than {@code minPrice}. */
    int findBundle(long residual, float minPrice, int start) {
        int word = start >> 6;
        if (maxPrices[word] <= minPrice) {
            return NONE;
        }
        int row0 = findLevel(residual, 0) * wordCount;
        int row1 = (LEVEL_COUNT + findLevel(residual, 1)) * wordCount;
        int row2 = (2 * LEVEL_COUNT + findLevel(residual, 2)) * wordCount;
        int row3 = (3 * LEVEL_COUNT + findLevel(residual, 3)) * wordCount;
        int row4 = (4 * LEVEL_COUNT + findLevel(residual, 4)) * wordCount;
        int found = NONE;
        int candidateCount = 0;
        for (long mask = -1L << start; found == NONE && maxPrices[word] > minPrice; word++, mask = -1L) {
            long candidates = mask
                    & rows[row0 + word]
                    & rows[row1 + word]
                    & rows[row2 + word]
                    & rows[row3 + word]
                    & rows[row4 + word];
            for (; candidates != 0; candidates &= candidates - 1) {
                int position = word << 6 | Long.numberOfTrailingZeros(candidates);
                candidateCount++;
                if (PackedDemands.fitsResidual(demands[position], residual) && prices[position] > minPrice) {
                    found = position;
                    break;
                }
            }
        }
        work += 25 + 2L * (word - (start >> 6)) + 6L * candidateCount;
        return found;
    }
}
