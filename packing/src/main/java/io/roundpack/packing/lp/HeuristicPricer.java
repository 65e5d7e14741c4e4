package io.roundpack.packing.lp;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Finds loads of high worth under fixed prices by a random walk. Each move removes a few entries and adds the best
 * pair of types that fits. Types are ranked by descending price, so the best partner of a type is the first set bit of
 * a {@link FitIndex} query.
 */
final class HeuristicPricer {
    private static final double WALK_TOLERANCE = 0.1;
    private static final int RANDOM_ENTRY_PERCENT = 20;
    private static final int MOVE_WORK = 400;
    private static final int CANDIDATE_WORK = 12;
    private static final int WORD_WORK = 6;
    private static final int EXACT_CHECK_WORK = 45;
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

    /** The ranks in the current load. */
    private final int[] load;

    private final int[] freeCounts;
    private final long[] residual;
    private int size;
    private double worth;
    /** The rank that the current move may not add back, or -1. */
    private int tabuRank = -1;

    private long work;

    HeuristicPricer(PackingNode node, double[] pricesByType, SeededRandom random) {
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
        load = new int[node.countItems()];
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
    double walk(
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
        if (addBestPair(minWorth - worth)) {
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
        int partnerWord = wordCount - 1;
        for (int word = 0; 2 * prices[64 * word] > bestGain; word++) {
            long candidates = index.findCandidates(packedResidual, word);
            work += WORD_WORK + (long) CANDIDATE_WORK * Long.bitCount(candidates);
            for (; candidates != 0; candidates &= candidates - 1) {
                int first = 64 * word + Long.numberOfTrailingZeros(candidates);
                long remainder = index.subtractDemand(packedResidual, first);
                double minPrice = bestGain - prices[first];
                while (partnerWord > word && prices[64 * partnerWord] <= minPrice) {
                    partnerWord--;
                }
                if (remainder >= 0 && mayHavePartner(remainder, partnerWord, minPrice) && canAdd(first)) {
                    addEntry(first);
                    int second = findFirstFit(first, minPrice);
                    removeEntry(size - 1);
                    if (second >= 0) {
                        bestGain = prices[first] + prices[second];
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

    /** Tests only the two words just above {@code minPrice}: near optimal prices, a much dearer type rarely fits. */
    private boolean mayHavePartner(long remainder, int word, double minPrice) {
        return mayFitInWord(remainder, word, minPrice) || (word > 0 && mayFitInWord(remainder, word - 1, minPrice));
    }

    private boolean mayFitInWord(long remainder, int word, double minPrice) {
        for (long candidates = index.findCandidates(remainder, word); candidates != 0; candidates &= candidates - 1) {
            int rank = 64 * word + Long.numberOfTrailingZeros(candidates);
            if (prices[rank] <= minPrice) {
                return false;
            }
            if (index.subtractDemand(remainder, rank) >= 0) {
                return true;
            }
        }
        return false;
    }

    /** Returns the first rank from {@code fromRank} on that can be added and has a price above {@code minPrice}, or -1. */
    private int findFirstFit(int fromRank, double minPrice) {
        long packedResidual = index.packResidual(residual);
        long rankMask = -1L << fromRank;
        for (int word = fromRank >> 6; prices[64 * word] > minPrice; word++, rankMask = -1L) {
            work += WORD_WORK;
            long candidates = index.findCandidates(packedResidual, word) & rankMask;
            for (; candidates != 0; candidates &= candidates - 1) {
                int rank = 64 * word + Long.numberOfTrailingZeros(candidates);
                if (prices[rank] <= minPrice) {
                    return -1;
                }
                work++;
                if (index.subtractDemand(packedResidual, rank) >= 0 && canAdd(rank)) {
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
