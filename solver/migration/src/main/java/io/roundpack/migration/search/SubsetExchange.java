package io.roundpack.migration.search;

import io.roundpack.packing.node.SeededRandom;

/**
 * An annealing step that exchanges a random subset of one bin with a subset of any other. A {@link SubsetIndex} finds
 * the few partners that nearly fit, of which full hosts have far more among subsets than among single items.
 */
final class SubsetExchange {
    /** The search for partners ends with the bin in which it reaches this many. */
    private static final int MAX_PARTNER_COUNT = 8;
    /** In all but one of this many steps, only displaced entries leave a feasible bin. */
    private static final int STEPS_PER_DISPLACEMENT = 4;
    /** The query admits an overload with this penalty, in moves. */
    private static final float TOLERATED_PENALTY = 1;

    private final Block block;
    private final OverloadPenalties penalties;
    private final SubsetIndex index;
    private final SeededRandom random;
    private final int dimensionCount;
    private int bestPartner;
    private float bestScore;
    private long work;

    SubsetExchange(Block block, OverloadPenalties penalties, SeededRandom random) {
        this.block = block;
        this.penalties = penalties;
        this.random = random;
        dimensionCount = block.dimensionCount;
        index = new SubsetIndex(block, random);
    }

    /** Must be called whenever the members of {@code bin} have changed. */
    void invalidateBin(int bin) {
        index.invalidateBin(bin);
    }

    /** Returns the work units since the last call. */
    long takeWork() {
        long units = work;
        work = 0;
        return units;
    }

    /** Returns the bin with which {@code bin} has exchanged items, or none. The caller updates the penalties of both. */
    int tryExchange(int bin, float temperature) {
        work += 20 + index.refreshBins();
        boolean overloaded = penalties.isOverloaded(bin);
        int subsetCount = index.countSubsets(bin, !overloaded && random.nextInt(STEPS_PER_DISPLACEMENT) != 0);
        if (subsetCount == 1) {
            return Block.NONE;
        }
        int subset = bin * SubsetIndex.SLOT_COUNT + 1 + random.nextInt(subsetCount - 1);
        queryPartners(subset, random.nextInt(overloaded ? 2 : STEPS_PER_DISPLACEMENT) != 0);
        drawPartner(subset, temperature);
        if (bestPartner == Block.NONE) {
            return Block.NONE;
        }
        moveSubset(subset, SubsetIndex.getBin(bestPartner));
        moveSubset(bestPartner, bin);
        return SubsetIndex.getBin(bestPartner);
    }

    private void queryPartners(int subset, boolean displacedOnly) {
        int bin = SubsetIndex.getBin(subset);
        index.resetMatches(displacedOnly);
        for (int rest = subset; !SubsetIndex.isEmpty(rest); rest = index.getParent(rest)) {
            int origin = block.origins[index.getLastEntry(rest)];
            if (origin != Block.NONE) {
                index.admitBin(origin);
            }
        }
        index.matches[bin] = 0;
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            float demand = index.demands[subset * dimensionCount + dimension];
            float excess = block.getExcess(bin, dimension);
            float tolerance = ExchangeTable.computeOverload(TOLERATED_PENALTY / penalties.getBinWeight(bin, dimension));
            // The bin may keep its overload, or pass it on.
            index.filterMatches(
                    dimension, demand - Math.min(0, excess) + tolerance, demand - Math.max(0, excess) - tolerance);
        }
        work += 60 + dimensionCount * (20L + block.binCount / 5) + block.binCount / 2;
    }

    /** Scores the origins of the subset's entries first, and then the bins from a random one on. */
    private void drawPartner(int subset, float temperature) {
        bestPartner = Block.NONE;
        bestScore = -temperature * GumbelNoise.drawNoise(random);
        int partnerCount = 0;
        for (int rest = subset; !SubsetIndex.isEmpty(rest); rest = index.getParent(rest)) {
            int origin = block.origins[index.getLastEntry(rest)];
            if (origin != Block.NONE) {
                partnerCount += scorePartners(subset, origin, temperature);
            }
        }
        long[] matches = index.matches;
        int bin = random.nextInt(matches.length);
        for (int offset = 0; offset < matches.length && partnerCount < MAX_PARTNER_COUNT; offset++) {
            if (matches[bin] != 0) {
                partnerCount += scorePartners(subset, bin, temperature);
            }
            bin = bin + 1 == matches.length ? 0 : bin + 1;
        }
    }

    /** Consumes the matches in {@code otherBin}, and returns their number. */
    private int scorePartners(int subset, int otherBin, float temperature) {
        int bin = SubsetIndex.getBin(subset);
        long slots = index.matches[otherBin];
        index.matches[otherBin] = 0;
        float baseScore = computeCost(subset, otherBin) - penalties.getPenalty(bin) - penalties.getPenalty(otherBin);
        for (long remaining = slots; remaining != 0; remaining &= remaining - 1) {
            int partner = otherBin * SubsetIndex.SLOT_COUNT + Long.numberOfTrailingZeros(remaining);
            float score = baseScore + computeCost(partner, bin) - temperature * GumbelNoise.drawNoise(random);
            work += score < bestScore ? 25 + 8L * dimensionCount : 25;
            for (int dimension = 0; dimension < dimensionCount && score < bestScore; dimension++) {
                score += computePenalty(subset, partner, dimension) + computePenalty(partner, subset, dimension);
            }
            if (score < bestScore && !addsConflict(subset, partner) && !addsConflict(partner, subset)) {
                bestScore = score;
                bestPartner = partner;
            }
        }
        return Long.bitCount(slots);
    }

    private float computeCost(int subset, int targetBin) {
        float cost = 0;
        for (int rest = subset; !SubsetIndex.isEmpty(rest); rest = index.getParent(rest)) {
            cost += block.computeTransferCost(index.getLastEntry(rest), targetBin);
        }
        return cost;
    }

    /** Returns the penalty of the bin of {@code removed} once {@code added} has replaced it. */
    private float computePenalty(int removed, int added, int dimension) {
        int bin = SubsetIndex.getBin(removed);
        float excess = block.getExcess(bin, dimension)
                + (index.demands[added * dimensionCount + dimension]
                        - index.demands[removed * dimensionCount + dimension]);
        if (excess <= 0) {
            return 0;
        }
        float weight =
                penalties.getBinWeight(bin, dimension) + sumWeights(added, dimension) - sumWeights(removed, dimension);
        return weight * ExchangeTable.computePenalty(excess);
    }

    private float sumWeights(int subset, int dimension) {
        float weight = 0;
        for (int rest = subset; !SubsetIndex.isEmpty(rest); rest = index.getParent(rest)) {
            weight += penalties.getEntryWeight(index.getLastEntry(rest), dimension);
        }
        return weight;
    }

    private boolean addsConflict(int removed, int added) {
        for (int rest = added; !SubsetIndex.isEmpty(rest); rest = index.getParent(rest)) {
            if (block.hasConflict(
                    index.getLastEntry(rest),
                    SubsetIndex.getBin(removed),
                    member -> index.containsEntry(removed, member))) {
                return true;
            }
        }
        return false;
    }

    private void moveSubset(int subset, int bin) {
        for (int rest = subset; !SubsetIndex.isEmpty(rest); rest = index.getParent(rest)) {
            block.moveEntry(index.getLastEntry(rest), bin);
        }
    }
}
