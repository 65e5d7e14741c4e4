package io.roundpack.packing.lp;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds loads of high worth under fixed prices by a random walk. Each move removes a few entries and adds the best
 * pair of types that fits. Types are ranked by descending price, so the best partner of a type is the first set bit of
 * a {@link FitIndex} query.
 */
public final class HeuristicPricer {
    private static final double WALK_TOLERANCE = 0.05;
    private static final int RANDOM_ENTRY_PERCENT = 10;
    private static final int MAX_SCANNED_WORD_COUNT = 16;
    private static final int PRICE_LEVEL_COUNT = 2048;
    private static final int PARTNER_WORK = 10;
    private static final double MAX_EXPECTED_EXCESS = 0.008;
    private static final int MAX_WINDOW_COUNT = 4;
    private static final int MOVE_WORK = 400;
    private static final int CANDIDATE_WORK = 3;
    private static final int WORD_WORK = 6;
    private static final int EXACT_CHECK_WORK = 70;
    private static final int SETUP_WORK_PER_TYPE = 90;

    private final PackingNode node;
    private final SeededRandom random;
    private final int dimensionCount;
    private final int[] types;
    private final int[] ranks;
    private final int wordCount;
    /** By rank, padded with negative infinity up to the first rank of the word after the last. */
    private final double[] prices;

    private final long[] demands;
    private final FitIndex index;
    private final double priceScale;
    private final int[] priceLevels;
    /**
     * At {@code PRICE_LEVEL_COUNT + level}: the window that holds the last rank at that price level or above, times 64,
     * plus the number of such ranks in the window.
     */
    private final int[] partnerRanges = new int[3 * PRICE_LEVEL_COUNT];

    /** The ranks in the current load. */
    private final int[] load;

    private final int[] loadTypes;
    /** A direct-mapped cache of the hashes of the partial loads whose completions were collected. */
    private int[] collectedHashes = new int[0];

    private final int[] freeCounts;
    private final long[] residual;
    private int size;
    private double worth;
    /** The rank that the current move may not add back, or -1. */
    private int tabuRank = -1;

    private @Nullable LoadCollector collector;
    private long work;

    /** Receives all loads above a threshold that the moves of a walk come across. */
    public interface LoadCollector {
        double getMinWorth();

        /** Receives a load, possibly one that it has seen, as the first {@code size} entries of a reused array. */
        void accept(int[] loadTypes, int size, double worth);
    }

    public HeuristicPricer(PackingNode node, double[] pricesByType, SeededRandom random) {
        this.node = node;
        this.random = random;
        dimensionCount = node.getDimensionCount();
        types = rankTypes(node, pricesByType);
        wordCount = (types.length + 63) / 64;
        ranks = new int[node.getTypeCount()];
        prices = new double[64 * wordCount + 1];
        Arrays.fill(prices, Double.NEGATIVE_INFINITY);
        demands = new long[types.length * dimensionCount];
        freeCounts = new int[types.length];
        for (int rank = 0; rank < types.length; rank++) {
            ranks[types[rank]] = rank;
            prices[rank] = pricesByType[types[rank]];
            freeCounts[rank] = node.getCount(types[rank]);
            for (int dimension = 0; dimension < dimensionCount; dimension++) {
                demands[rank * dimensionCount + dimension] = node.getDemand(types[rank], dimension);
            }
        }
        index = new FitIndex(node, types);
        priceScale = (PRICE_LEVEL_COUNT - 1) / Math.max(1e-9, prices[0]);
        priceLevels = new int[types.length];
        Arrays.setAll(priceLevels, rank -> (int) (prices[rank] * priceScale));
        int rankCount = 0;
        for (int level = PRICE_LEVEL_COUNT - 1; level >= -PRICE_LEVEL_COUNT; level--) {
            while (rankCount < types.length && priceLevels[rankCount] >= level) {
                rankCount++;
            }
            int window = Math.max(0, rankCount / 32 - 1);
            partnerRanges[PRICE_LEVEL_COUNT + level] = 64 * window + rankCount - 32 * window;
        }
        load = new int[node.countItems()];
        loadTypes = new int[load.length];
        residual = new long[dimensionCount];
        Arrays.setAll(residual, node::getCapacity);
        work = (long) SETUP_WORK_PER_TYPE * types.length;
    }

    private static int[] rankTypes(PackingNode node, double[] prices) {
        long[] keys = new long[prices.length];
        int count = 0;
        for (int type = 0; type < prices.length; type++) {
            if (node.getCount(type) > 0) {
                keys[count++] = ((long) -Float.floatToIntBits(Math.abs((float) prices[type])) << 32) | type;
            }
        }
        Arrays.sort(keys, 0, count);
        int[] rankedTypes = new int[count];
        Arrays.setAll(rankedTypes, rank -> (int) keys[rank]);
        return rankedTypes;
    }

    /**
     * Walks from {@code start}, keeping one copy of {@code anchorType} so that different walks cover different rows.
     * Reports the best other load that it visits, if that is worth more than {@code minWorth}.
     *
     * @return the worth of that load, or {@code minWorth}
     */
    public double walk(
            Pattern start, int anchorType, int moveCount, double minWorth, WorkBudget budget, Consumer<Pattern> sink) {
        for (int position = 0; position < start.size(); position++) {
            addEntry(ranks[start.getType(position)]);
            if (start.getType(position) == anchorType) {
                load[position] = load[0];
                load[0] = ranks[anchorType];
            }
        }
        double startWorth = worth;
        double bestWorth = minWorth;
        int[] bestLoad = null;
        int[] removed = new int[3];
        for (int move = 0; move < moveCount; move++) {
            if (applyMove(removed) && worth > bestWorth && Math.abs(worth - startWorth) > 1e-12) {
                bestWorth = worth + 1e-12;
                bestLoad = Arrays.copyOf(load, size);
            }
        }
        while (size > 0) {
            removeEntry(size - 1);
        }
        worth = 0;
        if (bestLoad != null) {
            for (int position = 0; position < bestLoad.length; position++) {
                bestLoad[position] = types[bestLoad[position]];
            }
            sink.accept(Pattern.of(bestLoad));
        }
        budget.charge(work + (long) MOVE_WORK * moveCount);
        work = 0;
        return bestWorth;
    }

    /** Makes all later walks report to {@code loadCollector}. */
    public void setCollector(LoadCollector loadCollector) {
        collector = loadCollector;
        collectedHashes = new int[Math.min(1 << 18, 256 * Integer.highestOneBit(types.length))];
    }

    /** Returns whether the current partial load is new to the cache, and adds it. */
    private boolean markCollected() {
        long hash = 1;
        for (int position = 0; position < size; position++) {
            long mixed = (load[position] + 1) * 0x9E3779B97F4A7C15L;
            hash += (mixed ^ (mixed >>> 29)) * 0xBF58476D1CE4E5B9L;
        }
        int slot = (int) (hash >>> 40) & (collectedHashes.length - 1);
        boolean isNew = collectedHashes[slot] != (int) hash;
        collectedHashes[slot] = (int) hash;
        return isNew;
    }

    /** Reports each load of the current entries and one more type from {@code fromRank} on. */
    private void collectCompletions(LoadCollector target, int fromRank) {
        for (int rank = findFirstFit(fromRank, target.getMinWorth() - worth);
                rank >= 0;
                rank = findFirstFit(rank + 1, target.getMinWorth() - worth)) {
            for (int position = 0; position < size; position++) {
                loadTypes[position] = types[load[position]];
            }
            loadTypes[size] = types[rank];
            target.accept(loadTypes, size + 1, worth + prices[rank]);
        }
    }

    /** Returns false, with the load unchanged, if no replacement is within the tolerance. */
    private boolean applyMove(int[] removed) {
        double minWorth = worth - WALK_TOLERANCE * random.nextDouble();
        boolean addsRandomEntry = random.nextInt(100) < RANDOM_ENTRY_PERCENT;
        int removedCount = Math.min(size - 1, addsRandomEntry ? 2 + random.nextInt(2) : 2);
        for (int count = 0; count < removedCount; count++) {
            removed[count] = removeEntry(1 + random.nextInt(size - 1));
        }
        int keptSize = size;
        tabuRank = removedCount > 0 ? removed[0] : -1;
        if (addsRandomEntry) {
            int rank = findFirstFit(random.nextInt(types.length), Double.NEGATIVE_INFINITY);
            if (rank >= 0) {
                addEntry(rank);
            }
        }
        if ((collector == null || markCollected()) && addBestPair(minWorth - worth)) {
            tabuRank = -1;
            for (int rank = findFirstFit(0, 0); rank >= 0; rank = findFirstFit(rank, 0)) {
                addEntry(rank);
            }
            return true;
        }
        if (size > keptSize) {
            removeEntry(keptSize);
        }
        for (int count = 0; count < removedCount; count++) {
            addEntry(removed[count]);
        }
        return false;
    }

    /** Adds the one or two types of the highest total price found, if that exceeds {@code minGain}. */
    private boolean addBestPair(double minGain) {
        long packedResidual = index.packResidual(residual);
        double bestGain = minGain;
        int bestFirst = findFirstFit(0, minGain);
        int bestSecond = -1;
        if (bestFirst >= 0) {
            bestGain = prices[bestFirst];
        }
        LoadCollector target = collector;
        double collectedGain = Double.POSITIVE_INFINITY;
        if (target != null) {
            collectedGain = target.getMinWorth() - worth;
            collectCompletions(target, 0);
        }
        double scannedGain = Math.min(bestGain, collectedGain);
        int skippedWordCount = countRanksAbove(scannedGain / 2) / 64 - MAX_SCANNED_WORD_COUNT / 2;
        int word = wordCount > MAX_SCANNED_WORD_COUNT && skippedWordCount > 0 ? random.nextInt(skippedWordCount) : 0;
        for (int scanned = 0; scanned < 64 * MAX_SCANNED_WORD_COUNT && 2 * prices[64 * word] > scannedGain; word++) {
            long candidates = index.findCandidates(packedResidual, 2 * word);
            double firstPrice = prices[Math.min(64 * word + 32, types.length - 1)];
            double maxGain = Math.max(scannedGain, 1 - worth) + MAX_EXPECTED_EXCESS;
            int partnerSpan = countRanksAbove(scannedGain - firstPrice)
                    - Math.max(64 * word, countRanksAbove(maxGain - firstPrice));
            int windowCount = Math.max(1, Math.min(MAX_WINDOW_COUNT, (partnerSpan + 96) / 64));
            work += 4 * WORD_WORK + (CANDIDATE_WORK + 3L * windowCount) * Long.bitCount(candidates);
            scanned += Long.bitCount(candidates);
            while ((candidates = skipUnpairable(candidates, word, packedResidual, scannedGain, windowCount)) != 0) {
                int first = 64 * word + Long.numberOfTrailingZeros(candidates);
                candidates &= candidates - 1;
                if (canAdd(first)) {
                    addEntry(first);
                    int second = findFirstFit(first, scannedGain - prices[first]);
                    if (second >= 0 && target != null) {
                        collectCompletions(target, second);
                    }
                    removeEntry(size - 1);
                    if (second >= 0 && prices[first] + prices[second] > bestGain) {
                        bestGain = prices[first] + prices[second];
                        scannedGain = Math.min(bestGain, collectedGain);
                        bestFirst = first;
                        bestSecond = second;
                    }
                }
            }
        }
        if (bestFirst >= 0) {
            addEntry(bestFirst);
        }
        if (bestSecond >= 0) {
            addEntry(bestSecond);
        }
        return bestFirst >= 0;
    }

    /**
     * Clears the lowest bits of {@code candidates} up to the first type that may have a partner with which it gains more
     * than {@code minGain}. It tests only the cheapest such partners, in {@code windowCount} windows: near optimal
     * prices, no load is worth much more than 1.
     */
    private long skipUnpairable(long candidates, int word, long packedResidual, double minGain, int windowCount) {
        int gainLevel = (int) (minGain * priceScale) + PRICE_LEVEL_COUNT - 1;
        gainLevel = Math.max(PRICE_LEVEL_COUNT, Math.min(3 * PRICE_LEVEL_COUNT - 1, gainLevel));
        long remaining = candidates;
        for (; remaining != 0; remaining &= remaining - 1) {
            int first = 64 * word + Long.numberOfTrailingZeros(remaining);
            long remainder = index.subtractDemand(packedResidual, first);
            int partnerRange = partnerRanges[gainLevel - priceLevels[first]];
            int window = partnerRange >> 6;
            long partners = index.findCandidates(remainder, window) & ~(-1L << partnerRange);
            for (int count = 1; ; count++) {
                if (partners != 0 && FitIndex.isValid(remainder) && hasFit(remainder, partners, window)) {
                    return remaining;
                }
                if (count == windowCount) {
                    break;
                }
                window = Math.max(0, window - 2);
                partners = index.findCandidates(remainder, window);
            }
        }
        return 0;
    }

    private boolean hasFit(long packedResidual, long candidates, int window) {
        for (long remaining = candidates; remaining != 0; remaining &= remaining - 1) {
            work += PARTNER_WORK;
            if (FitIndex.isValid(
                    index.subtractDemand(packedResidual, 32 * window + Long.numberOfTrailingZeros(remaining)))) {
                return true;
            }
        }
        return false;
    }

    /** Returns an upper estimate of the number of types with a price above {@code minPrice}. */
    private int countRanksAbove(double minPrice) {
        int partnerRange = partnerRanges[
                PRICE_LEVEL_COUNT + (int) Math.max(0, Math.min(PRICE_LEVEL_COUNT, minPrice * priceScale))];
        return 32 * (partnerRange >> 6) + (partnerRange & 63);
    }

    /** Returns the first rank from {@code fromRank} on that can be added and has a price above {@code minPrice}, or -1. */
    private int findFirstFit(int fromRank, double minPrice) {
        long packedResidual = index.packResidual(residual);
        long rankMask = -1L << fromRank;
        for (int word = fromRank >> 6; prices[64 * word] > minPrice; word++, rankMask = -1L) {
            work += WORD_WORK;
            long candidates = index.findCandidates(packedResidual, 2 * word) & rankMask;
            for (; candidates != 0; candidates &= candidates - 1) {
                int rank = 64 * word + Long.numberOfTrailingZeros(candidates);
                if (prices[rank] <= minPrice) {
                    return -1;
                }
                work++;
                if (FitIndex.isValid(index.subtractDemand(packedResidual, rank)) && canAdd(rank)) {
                    return rank;
                }
            }
        }
        return -1;
    }

    private boolean canAdd(int rank) {
        work += EXACT_CHECK_WORK;
        if (freeCounts[rank] == 0 || rank == tabuRank) {
            return false;
        }
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            if (demands[rank * dimensionCount + dimension] > residual[dimension]) {
                return false;
            }
        }
        for (int position = 0; position < size && node.hasAnyConflict(types[rank]); position++) {
            if (node.hasConflict(types[rank], types[load[position]])) {
                return false;
            }
        }
        return true;
    }

    private void addEntry(int rank) {
        load[size++] = rank;
        freeCounts[rank]--;
        worth += prices[rank];
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            residual[dimension] -= demands[rank * dimensionCount + dimension];
        }
    }

    private int removeEntry(int position) {
        int rank = load[position];
        load[position] = load[--size];
        freeCounts[rank]++;
        worth -= prices[rank];
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            residual[dimension] += demands[rank * dimensionCount + dimension];
        }
        return rank;
    }
}
