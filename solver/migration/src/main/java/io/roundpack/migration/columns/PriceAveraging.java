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
    /** Where few VMs move, most prices are 0, and the noise of larger steps would give every hole a value. */
    private static final double FINE_FIRST_STEP_SIZE = 0.08;

    private static final double FINE_LAST_STEP_SIZE = 0.005;
    private static final double LOW_MEAN_PRICE = 0.05;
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
            Relaxation relaxation, int[] preferredHosts, SeededRandom random, WorkBudget budget) {
        Bidding bidding = startBidding(relaxation, preferredHosts, random, budget);
        var unused = averagePrices(relaxation, bidding, FIRST_STEP_SIZE, LAST_STEP_SIZE, budget);
    }

    /**
     * As {@link #computePrices}, in small steps from the prices of {@code relaxation}, or from low ones if it has none.
     *
     * @return the mean number of VMs that the last sweeps moved. It converges long before the bound of the prices does
     */
    public static double refinePrices(
            Relaxation relaxation, int[] preferredHosts, SeededRandom random, WorkBudget budget) {
        boolean hasPrices = relaxation.hasPrices();
        double[] prices = relaxation.prices.clone();
        Bidding bidding = startBidding(relaxation, preferredHosts, random, budget);
        if (hasPrices) {
            System.arraycopy(prices, 0, relaxation.prices, 0, prices.length);
        } else {
            bidding.priceUpdate.initializePrices(LOW_MEAN_PRICE);
        }
        return averagePrices(relaxation, bidding, FINE_FIRST_STEP_SIZE, FINE_LAST_STEP_SIZE, budget);
    }

    private static Bidding startBidding(
            Relaxation relaxation, int[] preferredHosts, SeededRandom random, WorkBudget budget) {
        int[] activeHosts = IntStream.concat(
                        Arrays.stream(preferredHosts).filter(host -> Arrays.binarySearch(relaxation.hosts, host) >= 0),
                        Arrays.stream(relaxation.hosts))
                .distinct()
                .limit(relaxation.hostLimit)
                .sorted()
                .toArray();
        return new Bidding(
                relaxation, Drafts.keepItems(relaxation.model.migrationInstance, activeHosts), random, budget);
    }

    private static double averagePrices(
            Relaxation relaxation, Bidding bidding, double firstStepSize, double lastStepSize, WorkBudget budget) {
        double totalWork = (double) budget.getRemaining();
        double meanMovedCount = bidding.countMovedVms();
        double[] means = relaxation.prices.clone();
        int averagedCount = 0;
        while (!budget.isExhausted()) {
            double progress = 1 - (double) budget.getRemaining() / totalWork;
            double stepSize = firstStepSize * StrictMath.pow(lastStepSize / firstStepSize, progress);
            bidding.runSweep(PENALTY_PER_STEP_SIZE * stepSize, EXCHANGE_THRESHOLD);
            budget.charge(bidding.priceUpdate.updatePrices(
                    bidding.coverCounts,
                    stepSize,
                    FIRST_SCALE_GAIN * StrictMath.pow(LAST_SCALE_GAIN / FIRST_SCALE_GAIN, progress),
                    0,
                    relaxation.maxHostPrice * relaxation.hostLimit / means.length));
            averagedCount = progress > 1 - AVERAGED_SHARE ? averagedCount + 1 : 1;
            meanMovedCount += (bidding.countMovedVms() - meanMovedCount) / averagedCount;
            for (int item = 0; item < means.length; item++) {
                means[item] += (relaxation.prices[item] - means[item]) / averagedCount;
            }
        }
        relaxation.replacePrices(means);
        return meanMovedCount;
    }
}
