package io.roundpack.migration.search;

import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Simulated annealing of a {@link Block}'s search costs plus its {@link OverloadPenalties}. A step tries a few
 * {@link SubsetExchange}s of a bin. Some steps first offer one or two of its items in exchange for any one entry, or try
 * to return a displaced item with a larger change to its two bins. No step adds a conflict or violates a restriction.
 * See journal/migration-search.md and journal/migration-subsets.md.
 */
final class Annealer {
    /**
     * The parameters of one run. Rates are per sweep.
     *
     * @param initialWeight in moves, for an overload of one mean item
     * @param decay falls to zero during the run, so that it ends feasible
     * @param sizeExponent that of the {@link SizeBias}
     * @param tableStepInterval one in this many steps scores an {@link ExchangeTable}, besides its subset exchanges
     */
    record Schedule(
            float initialWeight,
            float growth,
            float decay,
            Ramp temperature,
            Ramp sizeExponent,
            int tableStepInterval) {}

    /** A parameter that changes linearly during the run. */
    record Ramp(float first, float last) {
        float computeValue(float progress) {
            return first + (last - first) * progress;
        }
    }

    /** From this part of the run on, weights only grow. */
    private static final float QUENCH_START = 0.7f;

    /** Until the run has been feasible, the quench multiplies all weights by up to e to this power. */
    private static final float QUENCH_EXPONENT = 7;

    private static final int OVERLOADED_SELECTION_WEIGHT = 3;
    private static final double MIN_OVERLOADED_SHARE = 0.2;
    /** The weights need about this many sweeps to adapt, so a small budget shortens the sweeps. */
    private static final int MIN_SWEEP_COUNT = 300;

    /** In a larger block, updating the entries of a bin misses the processor's caches. */
    private static final int MAX_CACHED_ENTRY_COUNT = 12_000;
    /** Adapting the weights takes at most the inverse of this part of the work. With fewer sweeps, they adapt faster. */
    private static final int MIN_SWEEP_WORK_FACTOR = 3;

    private static final float MAX_RATE_FACTOR = 40;
    private static final int STEPS_PER_BIN_SWAP = 2;
    private static final int STEPS_PER_REPARTITION = 10;
    private static final int MAX_SUBSET_EXCHANGE_ATTEMPTS = 5;
    /** The index of subsets takes 1 KiB per bin and dimension, and a query reads every bin. A larger block has none. */
    private static final int MAX_INDEXED_CONSTRAINT_COUNT = 4096;
    /** The size exponent reaches its last value in this many stages, and keeps it for one more. */
    private static final int SIZE_STAGE_COUNT = 8;

    private static final int MIN_SWEEP_LENGTH = 20;
    /** An exchange that is worse by this many temperatures is practically never drawn. */
    private static final int NOISE_RANGE = 6;
    /** With samples, the usual temperature displaces items faster than a run can return them. See journal/time-series.md. */
    private static final float SAMPLE_TEMPERATURE_FACTOR = 0.2f;

    private final Block block;
    private final Schedule schedule;
    private final SeededRandom random;
    private final OverloadPenalties penalties;
    private final Repartition repartition;
    private final SizeBias sizeBias;
    private final @Nullable SubsetExchange subsetExchange;
    private final @Nullable BindingDimensions bindingDimensions;
    private final int[] activeEntries;
    private int @Nullable [] bestBins;
    private double bestCost = Double.POSITIVE_INFINITY;
    private long unchargedWork;

    /** Every entry of {@code block} must be assigned, without conflicts. */
    Annealer(Block block, Schedule schedule, SeededRandom random) {
        this.block = block;
        this.schedule = schedule;
        this.random = random;
        sizeBias = new SizeBias(block);
        unchargedWork = sizeBias.setExponent(schedule.sizeExponent().first());
        penalties = new OverloadPenalties(block, schedule.initialWeight());
        repartition = new Repartition(block, random);
        subsetExchange = (long) block.binCount * block.dimensionCount <= MAX_INDEXED_CONSTRAINT_COUNT
                ? new SubsetExchange(block, penalties, random)
                : null;
        bindingDimensions = block.hasSamples() ? new BindingDimensions(block, penalties) : null;
        activeEntries = new int[block.entryCount];
    }

    /**
     * Writes the best feasible assignment into {@code hostByItem}, the latest among equals, and returns whether there was
     * one. Stops early at {@code sufficientMoveCount}. {@code budget} must be unused.
     */
    boolean run(int[] hostByItem, int sufficientMoveCount, WorkBudget budget) {
        float totalWork = (float) budget.getRemaining();
        long adaptationWork = block.entryCount * (10 + 5L * block.dimensionCount);
        long sweepWork = Math.max(budget.getRemaining() / MIN_SWEEP_COUNT, MIN_SWEEP_WORK_FACTOR * adaptationWork);
        float rateFactor = Math.min(MAX_RATE_FACTOR, Math.max(1, (float) sweepWork * MIN_SWEEP_COUNT / totalWork));
        float temperatureFactor = block.hasSamples() ? SAMPLE_TEMPERATURE_FACTOR : 1;
        recordState();
        while (bestCost > sufficientMoveCount && !budget.isExhausted()) {
            float progress = (float) budget.getUsed() / totalWork;
            if (!runSweep(
                    temperatureFactor * schedule.temperature().computeValue(progress), budget.createSlice(sweepWork))) {
                break;
            }
            float decay = schedule.decay() * Math.max(0, 1 - progress / QUENCH_START);
            // Otherwise the last overloads of a large block move on, for ever, to bins whose weights are still low.
            float commonGrowth = progress > QUENCH_START && bestBins == null
                    ? QUENCH_EXPONENT
                            / (1 - QUENCH_START)
                            * ((float) (budget.getUsed() + adaptationWork) / totalWork - progress)
                    : 0;
            int stage = Math.min(SIZE_STAGE_COUNT, (int) (progress * (SIZE_STAGE_COUNT + 1)));
            budget.charge(sizeBias.setExponent(schedule.sizeExponent().computeValue((float) stage / SIZE_STAGE_COUNT)));
            penalties.adaptWeights(rateFactor * schedule.growth() + commonGrowth, 1 - decay + commonGrowth);
            budget.charge(adaptationWork);
        }
        if (bestBins != null) {
            block.writeHosts(bestBins, hostByItem);
        }
        return bestBins != null;
    }

    /** Returns false if no entry has a reason to move. */
    private boolean runSweep(float temperature, WorkBudget budget) {
        // Entries of overloaded bins fill the array from the start, and the other active ones from the end.
        int overloadedCount = 0;
        int displacedCount = 0;
        for (int entry = 0; entry < block.entryCount; entry++) {
            if (isActive(entry)) {
                boolean overloaded = penalties.isOverloaded(block.getBin(entry));
                activeEntries[overloaded ? overloadedCount++ : activeEntries.length - ++displacedCount] = entry;
            }
        }
        int activeCount = OVERLOADED_SELECTION_WEIGHT * overloadedCount + displacedCount;
        int overloadedDraws = overloadedCount == 0
                ? 0
                : Math.max(OVERLOADED_SELECTION_WEIGHT * overloadedCount, (int) (MIN_OVERLOADED_SHARE * activeCount));
        int stepCount = activeCount == 0 ? 0 : Math.max(MIN_SWEEP_LENGTH, activeCount / 2);
        for (int step = 0; step < stepCount && unchargedWork <= budget.getRemaining(); step++) {
            int entry = random.nextInt(activeCount) < overloadedDraws
                    ? activeEntries[random.nextInt(overloadedCount)]
                    : activeEntries[activeEntries.length - 1 - random.nextInt(displacedCount)];
            if (isActive(entry)) {
                tryReturn(entry, temperature);
                if (subsetExchange == null || random.nextInt(schedule.tableStepInterval()) == 0) {
                    runTableStep(entry, selectCompanion(entry), temperature);
                }
                if (subsetExchange != null) {
                    exchangeSubsets(subsetExchange, block.getBin(entry), temperature);
                }
            }
        }
        budget.charge(unchargedWork);
        unchargedWork = 0;
        return activeCount > 0;
    }

    private boolean isActive(int entry) {
        return (block.isDisplaced(entry) || penalties.isOverloaded(block.getBin(entry))) && block.isMovable(entry);
    }

    /** Returns none in half of the steps, and otherwise another item of the same bin, preferably a displaced one. */
    private int selectCompanion(int entry) {
        int bin = block.getBin(entry);
        int companion = Block.NONE;
        for (int drawCount = 2 * random.nextInt(2); drawCount > 0; drawCount--) {
            companion = block.getMembers(bin)[1 + random.nextInt(block.countMembers(bin) - 1)];
            if (companion != entry && block.isDisplaced(companion)) {
                break;
            }
        }
        return companion == Block.NONE || companion == entry || block.isPinned(companion) ? Block.NONE : companion;
    }

    private void tryReturn(int entry, float temperature) {
        int bin = block.getBin(entry);
        int origin = block.origins[entry];
        if (origin == Block.NONE || origin == bin) {
            return;
        }
        // Before the first feasible state, a repartition gains nothing for its time.
        if (bestBins != null && random.nextInt(STEPS_PER_REPARTITION) == 0) {
            if (repartition.tryReturn(entry, temperature * Math.max(0, drawNoise()))) {
                recordExchange(bin, origin);
            }
            unchargedWork += repartition.getWorkUnits();
        } else if (random.nextInt(STEPS_PER_BIN_SWAP) == 0) {
            trySwapBins(bin, origin, temperature);
        }
    }

    /** Exchanges the whole loads of two bins, which adds no overload. */
    private void trySwapBins(int bin, int origin, float temperature) {
        int memberCount = block.countMembers(bin) + block.countMembers(origin);
        unchargedWork += 20 + 4L * memberCount;
        float score = computeTransferCost(bin, origin) + computeTransferCost(origin, bin) - temperature * drawNoise();
        if (score < -temperature * drawNoise() && block.canSwapBins(bin, origin)) {
            int[] originMembers = Arrays.copyOfRange(block.getMembers(origin), 1, block.countMembers(origin));
            while (block.countMembers(bin) > 1) {
                block.moveEntry(block.getMembers(bin)[1], origin);
            }
            for (int member : originMembers) {
                block.moveEntry(member, bin);
            }
            penalties.swapBins(bin, origin);
            unchargedWork += 6L * block.dimensionCount * memberCount;
            recordExchange(bin, origin);
        }
    }

    private float computeTransferCost(int bin, int otherBin) {
        float cost = 0;
        for (int index = 1; index < block.countMembers(bin); index++) {
            int member = block.getMembers(bin)[index];
            cost += block.isPinned(member) ? Float.POSITIVE_INFINITY : block.computeTransferCost(member, otherBin);
        }
        return cost;
    }

    private void exchangeSubsets(SubsetExchange exchange, int bin, float temperature) {
        int otherBin = Block.NONE;
        for (int attempt = 0; attempt < MAX_SUBSET_EXCHANGE_ATTEMPTS && otherBin == Block.NONE; attempt++) {
            otherBin = exchange.tryExchange(bin, temperature);
        }
        unchargedWork += exchange.takeWork() + block.takeConflictWork();
        if (otherBin != Block.NONE) {
            recordExchange(bin, otherBin);
        }
    }

    private void runTableStep(int first, int second, float temperature) {
        int bin = block.getBin(first);
        // An entry's own table holds the other items of its origin, and hence most of its returns.
        ExchangeTable table = penalties.getTable(random.nextInt(3) == 0 ? first : random.nextInt(block.entryCount));
        if (bindingDimensions == null) {
            penalties.scoreExchanges(table, first, second);
            unchargedWork += block.dimensionCount * 25L + table.scores.length * (block.dimensionCount + 1L) * 4 / 10;
        } else {
            table.resetScores();
        }
        float limit = penalties.getPenalty(bin) - addMoveCost(table, first) - addMoveCost(table, second);
        for (int entry : block.originalEntries[bin]) {
            table.addToScore(entry, -block.searchCosts[entry]);
        }
        table.addToScores(block.getMembers(bin), block.countMembers(bin), Float.POSITIVE_INFINITY);
        unchargedWork += 100 + 6L * block.countMembers(bin);
        float unchangedScore = limit - temperature * drawNoise();
        if (bindingDimensions != null) {
            unchargedWork +=
                    bindingDimensions.addPenalties(table, first, second, unchangedScore + NOISE_RANGE * temperature);
        }

        int partner = drawPartner(table, first, second, unchangedScore, temperature);
        if (partner != Block.NONE) {
            int otherBin = block.getBin(partner);
            block.moveEntry(first, otherBin);
            if (second != Block.NONE) {
                block.moveEntry(second, otherBin);
            }
            if (!block.isVacancy(partner)) {
                block.moveEntry(partner, bin);
            }
            recordExchange(bin, otherBin);
        }
        unchargedWork += block.takeConflictWork();
    }

    /** Credits the exchanges that return {@code entry} to its origin, and returns the cost of leaving its bin. */
    private float addMoveCost(ExchangeTable table, int entry) {
        int origin = entry == Block.NONE ? Block.NONE : block.origins[entry];
        if (origin == Block.NONE) {
            return 0;
        } else if (origin == block.getBin(entry)) {
            return block.searchCosts[entry];
        }
        table.addToScores(block.getMembers(origin), block.countMembers(origin), -block.searchCosts[entry]);
        return 0;
    }

    /** Samples the Boltzmann distribution of the scores. {@code unchangedScore} includes its noise. */
    private int drawPartner(ExchangeTable table, int first, int second, float unchangedScore, float temperature) {
        float bestScore = unchangedScore;
        int partner = Block.NONE;
        for (int position = table.findScoreBelow(0, bestScore + NOISE_RANGE * temperature);
                position >= 0;
                position = table.findScoreBelow(position + 1, bestScore + NOISE_RANGE * temperature)) {
            float score = table.scores[position] - temperature * drawNoise();
            unchargedWork += 15;
            if (score < bestScore && !addsConflict(first, second, table.firstEntry + position)) {
                bestScore = score;
                partner = table.firstEntry + position;
            }
        }
        return partner;
    }

    private float drawNoise() {
        return GumbelNoise.drawNoise(random);
    }

    private boolean addsConflict(int first, int second, int partner) {
        int otherBin = block.getBin(partner);
        return block.hasConflict(first, otherBin, partner, Block.NONE)
                || (second != Block.NONE && block.hasConflict(second, otherBin, partner, Block.NONE))
                || block.hasConflict(partner, block.getBin(first), first, second);
    }

    private void recordExchange(int bin, int otherBin) {
        penalties.updateBin(bin);
        penalties.updateBin(otherBin);
        if (subsetExchange != null) {
            subsetExchange.invalidateBin(bin);
            subsetExchange.invalidateBin(otherBin);
        }
        unchargedWork += 100
                + (block.entryCount > MAX_CACHED_ENTRY_COUNT ? 12L : 4L)
                        * block.dimensionCount
                        * (block.countMembers(bin) + block.countMembers(otherBin));
        recordState();
    }

    private void recordState() {
        if (penalties.isFeasible() && block.computeCost() <= bestCost) {
            bestCost = block.computeCost();
            bestBins = block.copyBins();
            unchargedWork += block.entryCount / 4;
        }
    }
}
