package io.roundpack.packing.lp;

import static io.roundpack.packing.lp.MutableLoad.NONE;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds loads of high worth under fixed prices by a random walk. Each move removes a few entries and adds the best pair
 * of types that fits.
 */
public final class HeuristicPricer {
    private static final double WALK_TOLERANCE = 0.05;
    private static final int RANDOM_ENTRY_PERCENT = 10;
    private static final int MAX_CANDIDATE_COUNT = 512;
    /** How far above 1 the worth of a load is expected to reach. */
    private static final double MAX_EXPECTED_EXCESS = 0.008;

    private static final double MAX_REPORTED_EXCESS_SHARE = 0.5;
    private static final int MAX_WINDOW_COUNT = 5;
    /** Tiny types complete a load in thousands of nearly equal ways. Loads of up to 3 entries are exempt. */
    private static final int MAX_COLLECTED_PER_MOVE = 48;

    private static final int MOVE_WORK = 450;
    private static final int WORD_WORK = 30;
    private static final int CANDIDATE_WORK = 4;
    private static final int WINDOW_WORK = 4;
    private static final int SETUP_WORK = 10_000;
    private static final int SETUP_WORK_PER_TYPE = 120;

    /** Receives the loads above a threshold that the moves of a walk come across, possibly more than once. */
    public interface LoadCollector {
        double getMinWorth();

        void add(Pattern load, double worth);
    }

    private final SeededRandom random;
    private final RankedTypes ranked;
    private final MutableLoad load;
    private final int[] removedRanks = new int[3];
    private final @Nullable LoadCollector collector;
    /** A direct-mapped cache of the hashes of the partial loads whose completions were collected. */
    private final int[] collectedHashes;

    /** For each type, how much more excess worth the reported loads that hold it may have. */
    private final double[] excessAllowances;

    private int collectedCount;

    public HeuristicPricer(PackingNode node, double[] prices, SeededRandom random, @Nullable LoadCollector collector) {
        this.random = random;
        this.collector = collector;
        ranked = new RankedTypes(node, prices);
        load = new MutableLoad(node, ranked);
        excessAllowances = new double[prices.length];
        Arrays.setAll(excessAllowances, type -> MAX_REPORTED_EXCESS_SHARE * prices[type] * node.getCount(type));
        load.work = SETUP_WORK + (long) SETUP_WORK_PER_TYPE * prices.length;
        collectedHashes = new int[collector == null ? 0 : 256 * Math.min(1024, Integer.highestOneBit(prices.length))];
    }

    /**
     * Walks from {@code start}, keeping one copy of {@code anchorType} so that different walks cover different rows.
     * Reports the best other load that it visits, if that is worth more than {@code minWorth}.
     *
     * @return the worth of that load, or {@code minWorth}
     */
    public double walk(
            Pattern start, int anchorType, int moveCount, double minWorth, WorkBudget budget, Consumer<Pattern> sink) {
        int anchorPosition = 0;
        while (start.getType(anchorPosition) != anchorType) {
            anchorPosition++;
        }
        for (int count = 0; count < start.size(); count++) {
            load.addEntry(ranked.ranks[start.getType((anchorPosition + count) % start.size())]);
        }
        double startWorth = load.getWorth();
        double bestWorth = minWorth;
        Pattern bestLoad = null;
        for (int move = 0; move < moveCount; move++) {
            if (applyMove() && load.getWorth() > bestWorth && Math.abs(load.getWorth() - startWorth) > 1e-12) {
                bestWorth = load.getWorth() + 1e-12;
                bestLoad = load.toPattern();
            }
        }
        while (load.size() > 0) {
            load.removeEntry(0);
        }
        if (bestLoad != null) {
            sink.accept(bestLoad);
            if (collector == null && bestWorth > 1) {
                recordExcess(bestLoad, anchorType, bestWorth - 1);
            }
        }
        budget.charge(load.work + (long) MOVE_WORK * moveCount);
        load.work = 0;
        return bestWorth;
    }

    /**
     * Keeps later walks from adding a type that enough reported loads already show to be overpriced. Otherwise every walk
     * takes the same few types, and each master solve corrects only those.
     */
    private void recordExcess(Pattern reportedLoad, int anchorType, double excess) {
        for (int type : reportedLoad.toArray()) {
            if (type != anchorType && excessAllowances[type] >= 0) {
                excessAllowances[type] -= excess;
                if (excessAllowances[type] < 0) {
                    ranked.index.removeType(ranked.ranks[type]);
                    load.work += MOVE_WORK;
                }
            }
        }
    }

    /** Returns false, with the load unchanged, if no replacement is within the tolerance. */
    private boolean applyMove() {
        double minWorth = load.getWorth() - WALK_TOLERANCE * random.nextDouble();
        boolean addsRandomEntry = random.nextInt(100) < RANDOM_ENTRY_PERCENT;
        int removedCount = Math.min(load.size() - 1, addsRandomEntry ? 2 + random.nextInt(2) : 2);
        for (int count = 0; count < removedCount; count++) {
            removedRanks[count] = load.removeEntry(1 + random.nextInt(load.size() - 1));
        }
        int keptSize = load.size();
        load.tabuRank = removedCount > 0 ? removedRanks[0] : NONE;
        if (addsRandomEntry) {
            addIfPresent(load.findFirstFit(random.nextInt(ranked.types.length), Double.NEGATIVE_INFINITY));
        }
        boolean hasMoved = (collector == null || markCollected()) && addBestPair(minWorth - load.getWorth());
        load.tabuRank = NONE;
        if (hasMoved) {
            for (int rank = load.findFirstFit(0, 0); rank != NONE; rank = load.findFirstFit(rank, 0)) {
                load.addEntry(rank);
            }
        } else {
            if (load.size() > keptSize) {
                load.removeEntry(keptSize);
            }
            for (int count = 0; count < removedCount; count++) {
                load.addEntry(removedRanks[count]);
            }
        }
        return hasMoved;
    }

    /** Adds the one or two types of the highest total price found, if that exceeds {@code minGain}. */
    private boolean addBestPair(double minGain) {
        double[] prices = ranked.prices;
        long packedResidual = load.packResidual();
        int bestFirst = load.findFirstFit(0, minGain);
        int bestSecond = NONE;
        double bestGain = bestFirst == NONE ? minGain : prices[bestFirst];
        double collectedGain = collector == null ? Double.POSITIVE_INFINITY : collector.getMinWorth() - load.getWorth();
        collectedCount = 0;
        collectCompletions(0);
        double scannedGain = Math.min(bestGain, collectedGain);
        int surplusRankCount = ranked.countRanksAbove(scannedGain / 2) - MAX_CANDIDATE_COUNT;
        int firstRank = surplusRankCount > MAX_CANDIDATE_COUNT ? random.nextInt(surplusRankCount) & -64 : 0;
        for (int scanned = 0; scanned < MAX_CANDIDATE_COUNT && 2 * prices[firstRank] > scannedGain; firstRank += 64) {
            long candidates = ranked.index.findCandidates(packedResidual, firstRank);
            int windowCount = countWindows(firstRank, scannedGain);
            scanned += Long.bitCount(candidates);
            load.work += WORD_WORK + (CANDIDATE_WORK + (long) WINDOW_WORK * windowCount) * Long.bitCount(candidates);
            while ((candidates = ranked.skipUnpairable(candidates, firstRank, packedResidual, scannedGain, windowCount))
                    != 0) {
                int first = firstRank + Long.numberOfTrailingZeros(candidates);
                candidates &= candidates - 1;
                int second = findPartner(first, scannedGain);
                if (second != NONE && prices[first] + prices[second] > bestGain) {
                    bestGain = prices[first] + prices[second];
                    bestFirst = first;
                    bestSecond = second;
                }
                scannedGain = collectedCount < MAX_COLLECTED_PER_MOVE ? Math.min(bestGain, collectedGain) : bestGain;
            }
        }
        addIfPresent(bestFirst);
        addIfPresent(bestSecond);
        return bestFirst != NONE;
    }

    /** Returns how many windows of partners span the plausible gains for the 64 ranks from {@code firstRank} on. */
    private int countWindows(int firstRank, double minGain) {
        double price = ranked.prices[Math.min(firstRank + 32, ranked.types.length - 1)];
        double maxGain = Math.max(minGain, 1 - load.getWorth()) + MAX_EXPECTED_EXCESS;
        int span =
                ranked.countRanksAbove(minGain - price) - Math.max(firstRank, ranked.countRanksAbove(maxGain - price));
        return Math.max(2, Math.min(MAX_WINDOW_COUNT, (span + 112) / 64));
    }

    private int findPartner(int first, double minGain) {
        if (!load.canAdd(first)) {
            return NONE;
        }
        load.addEntry(first);
        int second = load.findFirstFit(first, minGain - ranked.prices[first]);
        if (second != NONE) {
            collectCompletions(second);
        }
        load.removeEntry(load.size() - 1);
        return second;
    }

    private void addIfPresent(int rank) {
        if (rank != NONE) {
            load.addEntry(rank);
        }
    }

    /** Returns whether the current partial load is new to the cache, and adds it. */
    private boolean markCollected() {
        long hash = load.computeHash();
        int slot = (int) (hash >>> 40) & (collectedHashes.length - 1);
        boolean isNew = collectedHashes[slot] != (int) hash;
        collectedHashes[slot] = (int) hash;
        return isNew;
    }

    /** Reports each load of the current entries and one more type from {@code fromRank} on. */
    private void collectCompletions(int fromRank) {
        for (int rank = fromRank; collector != null && collectedCount < MAX_COLLECTED_PER_MOVE; rank++) {
            rank = load.findFirstFit(rank, collector.getMinWorth() - load.getWorth());
            if (rank == NONE) {
                return;
            }
            load.addEntry(rank);
            collector.add(load.toPattern(), load.getWorth());
            collectedCount += load.size() > 3 ? 1 : 0;
            load.removeEntry(load.size() - 1);
        }
    }
}
