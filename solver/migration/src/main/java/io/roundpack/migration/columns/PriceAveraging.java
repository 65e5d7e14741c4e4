package io.roundpack.migration.columns;

import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Finds prices for a bound by {@link Bidding} with falling steps and penalties, and takes their mean over the last sweeps. Unlike
 * {@link ColumnGeneration} it needs no warm start, and converges at any size. See journal/move-auction.md.
 */
public final class PriceAveraging {
    private static final double FIRST_STEP_SIZE = 0.15;
    private static final double LAST_STEP_SIZE = 0.015;
    private static final double PENALTY_PER_STEP_SIZE = 0.6;
    private static final double FIRST_SCALE_GAIN = 8;
    private static final double LAST_SCALE_GAIN = 1;
    private static final double AVERAGED_SHARE = 0.25;
    private static final double EXCHANGE_THRESHOLD = 1;

    private PriceAveraging() {}

    /**
     * Replaces the prices of {@code relaxation}, which has the restrictions of the root, and adds columns.
     *
     * @param preferredHosts those that start active, as far as they take part in it
     */
    public static void computePrices(
            Relaxation relaxation, int[] preferredHosts, SeededRandom random, WorkBudget totalBudget) {
        WorkBudget budget = totalBudget.createSlice(totalBudget.getRemaining());
        double totalWork = (double) budget.getRemaining();
        int[] activeHosts = IntStream.concat(
                        Arrays.stream(preferredHosts).filter(host -> Arrays.binarySearch(relaxation.hosts, host) >= 0),
                        Arrays.stream(relaxation.hosts))
                .distinct()
                .limit(relaxation.hostLimit)
                .sorted()
                .toArray();
        Bidding bidding =
                new Bidding(relaxation, Drafts.keepItems(relaxation.model.fleet, activeHosts), random, budget);
        double[] means = relaxation.prices.clone();
        int averagedCount = 0;
        while (!budget.isExhausted()) {
            double progress = (double) budget.getUsed() / totalWork;
            double stepSize = FIRST_STEP_SIZE * StrictMath.pow(LAST_STEP_SIZE / FIRST_STEP_SIZE, progress);
            bidding.runSweep(PENALTY_PER_STEP_SIZE * stepSize, EXCHANGE_THRESHOLD);
            budget.charge(bidding.priceUpdate.updatePrices(
                    bidding.coverCounts,
                    stepSize,
                    FIRST_SCALE_GAIN * StrictMath.pow(LAST_SCALE_GAIN / FIRST_SCALE_GAIN, progress),
                    0,
                    relaxation.maxHostPrice * relaxation.hostLimit / means.length));
            averagedCount = progress > 1 - AVERAGED_SHARE ? averagedCount + 1 : 1;
            for (int item = 0; item < means.length; item++) {
                means[item] += (relaxation.prices[item] - means[item]) / averagedCount;
            }
        }
        relaxation.replacePrices(means);
    }
}
