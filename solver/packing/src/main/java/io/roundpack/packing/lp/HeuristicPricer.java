package io.roundpack.packing.lp;

import static io.roundpack.packing.lp.MutablePattern.NONE;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Finds patterns of high dual value under fixed prices by a random walk. Each move removes a few entries and adds the best pair
 * of types that fits.
 */
public final class HeuristicPricer {
    static final double WALK_TOLERANCE = 0.05;
    private static final int RANDOM_ENTRY_PERCENT = 10;
    /** A search that accepts no worse pattern leaves local optima only through random entries. */
    private static final int GREEDY_RANDOM_ENTRY_PERCENT = 40;

    private static final int MAX_CANDIDATE_COUNT = 512;
    /** How far above the threshold the dual value of a pattern is expected to reach. */
    private static final double MAX_EXPECTED_EXCESS = 0.008;

    private static final double MAX_REPORTED_EXCESS_SHARE = 0.5;
    private static final int MAX_WINDOW_COUNT = 5;

    /** Per move. Among nearly equal types, every candidate passes the filter. */
    private static final int MAX_PARTNER_WORK = 1500;

    private static final int MOVE_WORK = 450;
    private static final int WORD_WORK = 30;
    private static final int CANDIDATE_WORK = 4;
    private static final int WINDOW_WORK = 4;
    private static final int SETUP_WORK = 10_000;
    private static final int SETUP_WORK_PER_TYPE = 120;

    final PackingNode node;
    final RankedTypes ranked;
    final MutablePattern pattern;

    private final SeededRandom random;
    private final int[] removedRanks = new int[3];

    /** For each type, how much more excess dual value the reported patterns that hold it may have. */
    private final double[] excessAllowances;

    /** The dual value of a full host in the current walk. */
    private double threshold = 1;

    public HeuristicPricer(PackingNode node, double[] prices, SeededRandom random) {
        this.node = node;
        this.random = random;
        ranked = new RankedTypes(node, prices);
        pattern = new MutablePattern(node, ranked);
        excessAllowances = new double[prices.length];
        Arrays.setAll(excessAllowances, type -> MAX_REPORTED_EXCESS_SHARE * prices[type] * node.getCount(type));
        pattern.work += SETUP_WORK + (long) SETUP_WORK_PER_TYPE * prices.length;
    }

    /**
     * Walks from {@code start}, keeping one copy of {@code anchorType} so that different walks cover different rows.
     * Reports the best other pattern that it visits, if that has a dual value above {@code minDualValue}.
     *
     * @param hostType admits {@code anchorType}. If it is not that of {@code start}, the walk starts from the entries that fit
     * @param hostThreshold that of {@code hostType}
     * @return the dual value of that pattern, or {@code minDualValue}
     */
    double walk(
            Pattern start,
            int hostType,
            double hostThreshold,
            int anchorType,
            int moveCount,
            double minDualValue,
            WorkBudget budget,
            Consumer<Pattern> sink) {
        loadStart(start, hostType, hostThreshold, anchorType);
        double startDualValue = hostType != start.getHostType() ? -1 : pattern.getDualValue();
        double bestDualValue = minDualValue;
        Pattern bestPattern = null;
        for (int move = 0; move < moveCount; move++) {
            if (applyMove(WALK_TOLERANCE * threshold, RANDOM_ENTRY_PERCENT)
                    && pattern.getDualValue() > bestDualValue
                    && Math.abs(pattern.getDualValue() - startDualValue) > 1e-12) {
                bestDualValue = pattern.getDualValue() + 1e-12;
                bestPattern = pattern.toPattern();
            }
        }
        pattern.clear();
        if (bestPattern != null) {
            sink.accept(bestPattern);
            if (bestDualValue > threshold) {
                recordExcess(bestPattern, anchorType, bestDualValue - threshold);
            }
        }
        budget.charge(pattern.work + (long) MOVE_WORK * moveCount);
        pattern.work = 0;
        return bestDualValue;
    }

    /** Fills the empty pattern with the entries of {@code start} that fit, {@code anchorType} first. */
    void loadStart(Pattern start, int hostType, double hostThreshold, int anchorType) {
        int anchorPosition = 0;
        while (start.getType(anchorPosition) != anchorType) {
            anchorPosition++;
        }
        threshold = hostThreshold;
        pattern.setHostType(hostType);
        boolean isTransferred = hostType != start.getHostType();
        for (int count = 0; count < start.size(); count++) {
            int rank = ranked.ranks[start.getType((anchorPosition + count) % start.size())];
            if (!isTransferred || pattern.canAdd(rank)) {
                pattern.addEntry(rank);
            }
        }
    }

    /**
     * Completes {@code anchorType} with random types on a host of {@code hostType}, improves that pattern for about {@code work}, and returns it. Its copies
     * are not available to later calls.
     */
    public Pattern takePattern(int anchorType, int hostType, long work, WorkBudget budget) {
        pattern.setHostType(hostType);
        for (int rank = ranked.ranks[anchorType]; rank != NONE; rank = findRandomFit()) {
            pattern.addEntry(rank);
        }
        for (long endWork = pattern.work + work; pattern.work < endWork; pattern.work += MOVE_WORK) {
            applyMove(0, GREEDY_RANDOM_ENTRY_PERCENT);
        }
        budget.charge(pattern.work);
        pattern.work = 0;
        Pattern taken = pattern.toPattern();
        pattern.discardEntries();
        return taken;
    }

    /**
     * Keeps later walks from adding a type that enough reported patterns already show to be overpriced. Otherwise every walk
     * takes the same few types, and each master solve corrects only those.
     */
    void recordExcess(Pattern reportedPattern, int anchorType, double excess) {
        for (int type : reportedPattern.toArray()) {
            if (type != anchorType && excessAllowances[type] >= 0) {
                excessAllowances[type] -= excess;
                if (excessAllowances[type] < 0) {
                    ranked.index.removeType(ranked.ranks[type]);
                    pattern.work += MOVE_WORK;
                }
            }
        }
    }

    /** Returns false, with the pattern unchanged, if no replacement loses less than a random part of {@code tolerance}. */
    private boolean applyMove(double tolerance, int randomEntryPercent) {
        double minDualValue = pattern.getDualValue() - tolerance * random.nextDouble();
        boolean addsRandomEntry = random.nextInt(100) < randomEntryPercent;
        int removedCount = Math.min(pattern.size() - 1, addsRandomEntry ? 2 + random.nextInt(2) : 2);
        for (int count = 0; count < removedCount; count++) {
            removedRanks[count] = pattern.removeEntry(1 + random.nextInt(pattern.size() - 1));
        }
        int keptSize = pattern.size();
        pattern.tabuRank = removedCount > 0 ? removedRanks[0] : NONE;
        boolean hasMoved = completePattern(addsRandomEntry, minDualValue);
        if (!hasMoved) {
            if (pattern.size() > keptSize) {
                pattern.removeEntry(keptSize);
            }
            for (int count = 0; count < removedCount; count++) {
                pattern.addEntry(removedRanks[count]);
            }
        }
        return hasMoved;
    }

    /** Fills the pattern and clears its tabu rank. Returns false if no pair reaches {@code minDualValue}; a random entry then remains. */
    boolean completePattern(boolean addsRandomEntry, double minDualValue) {
        if (addsRandomEntry) {
            addIfPresent(findRandomFit());
        }
        boolean hasPair = addBestPair(minDualValue - pattern.getDualValue());
        pattern.tabuRank = NONE;
        if (hasPair) {
            for (int rank = pattern.findFirstFit(0, 0); rank != NONE; rank = pattern.findFirstFit(rank, 0)) {
                pattern.addEntry(rank);
            }
        }
        return hasPair;
    }

    /** Adds the one or two types of the highest total price found, if that exceeds {@code minGain}. */
    private boolean addBestPair(double minGain) {
        double[] prices = ranked.prices;
        long partnerWork = MAX_PARTNER_WORK;
        long packedResidual = pattern.packResidual();
        int bestFirst = pattern.findFirstFit(0, minGain);
        int bestSecond = NONE;
        double bestGain = bestFirst == NONE ? minGain : prices[bestFirst];
        int surplusRankCount = ranked.countRanksAbove(bestGain / 2) - MAX_CANDIDATE_COUNT;
        int firstRank = surplusRankCount > MAX_CANDIDATE_COUNT ? random.nextInt(surplusRankCount) & -64 : 0;
        for (int scanned = 0;
                scanned < MAX_CANDIDATE_COUNT && partnerWork > 0 && 2 * prices[firstRank] > bestGain;
                firstRank += 64) {
            long candidates = pattern.findCandidates(packedResidual, firstRank);
            int windowCount = countWindows(firstRank, bestGain);
            scanned += Long.bitCount(candidates);
            pattern.work += WORD_WORK + (CANDIDATE_WORK + (long) WINDOW_WORK * windowCount) * Long.bitCount(candidates);
            while (partnerWork > 0
                    && (candidates =
                                    ranked.skipUnpairable(candidates, firstRank, packedResidual, bestGain, windowCount))
                            != 0) {
                int first = firstRank + Long.numberOfTrailingZeros(candidates);
                candidates &= candidates - 1;
                long previousWork = pattern.work;
                int second = findPartner(first, bestGain);
                partnerWork -= pattern.work - previousWork;
                if (second != NONE && prices[first] + prices[second] > bestGain) {
                    bestGain = prices[first] + prices[second];
                    bestFirst = first;
                    bestSecond = second;
                }
            }
        }
        addIfPresent(bestFirst);
        addIfPresent(bestSecond);
        return bestFirst != NONE;
    }

    /** Returns how many windows of partners span the plausible gains for the 64 ranks from {@code firstRank} on. */
    private int countWindows(int firstRank, double minGain) {
        double price = ranked.prices[Math.min(firstRank + 32, ranked.types.length - 1)];
        double maxGain = Math.max(minGain, threshold - pattern.getDualValue()) + MAX_EXPECTED_EXCESS;
        int span =
                ranked.countRanksAbove(minGain - price) - Math.max(firstRank, ranked.countRanksAbove(maxGain - price));
        return Math.max(2, Math.min(MAX_WINDOW_COUNT, (span + 112) / 64));
    }

    private int findPartner(int first, double minGain) {
        if (!pattern.canAdd(first)) {
            return NONE;
        }
        pattern.addEntry(first);
        int second = pattern.findFirstFit(first, minGain - ranked.prices[first]);

        pattern.removeEntry(pattern.size() - 1);
        return second;
    }

    private int findRandomFit() {
        return pattern.findFirstFit(random.nextInt(ranked.types.length), Double.NEGATIVE_INFINITY);
    }

    private void addIfPresent(int rank) {
        if (rank != NONE) {
            pattern.addEntry(rank);
        }
    }
}
