package io.roundpack.packing.local;

import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.List;

/**
 * One pass of a search that keeps every host feasible and leaves the other items unassigned. It starts with far too few hosts
 * and adds them one by one, while exchanges with the unassigned items make all hosts fuller. Many unassigned items have many subsets and
 * hence tight fits. Price increases act as a temperature, which falls with their number so that those fits last.
 * The constants were tuned together (journal/local-search.md).
 */
final class EjectionSearch {
    /** For 1,000 items. */
    private static final double UNASSIGNED_COUNT = 230;

    private static final double UNASSIGNED_COUNT_EXPONENT = 0.5;

    private static final double SCHEDULE_EXPONENT = 1.4;
    /** In hosts, for the initial unassigned items, 5 items per host and an effort of 1. */
    private static final double PRICE_INCREMENT = 0.0004;

    /** The best increment depends on the instance, so each pass draws one within this factor of the above. */
    private static final double INCREMENT_SPREAD = 2.5;

    private static final double INCREMENT_EFFORT_EXPONENT = 0.5;
    private static final double INCREMENT_COUNT_OFFSET = 10;
    /** Per step, at an effort of 1. */
    private static final double QUERY_LIMIT = 700;

    private static final double QUERY_EFFORT_EXPONENT = 0.3;
    /** Enough for every subset of eight items. */
    private static final int MAX_SLOTS_PER_HOST = 256;
    /** Limits the index to about 150 MB. */
    private static final int MAX_INDEX_VALUE_COUNT = 6_000_000;
    /** The work between two rebuilds of the index, as a multiple of the work of a rebuild. */
    private static final double REINDEX_RATIO = 15;
    /** Above the volume that one host takes from the unassigned items, so that hosts are not added and removed in turn. */
    private static final double VOLUME_HYSTERESIS = 2.5;

    private static final int MAX_BATCH_STEP_COUNT = 50;
    private static final int MAX_SAMPLED_HOST_COUNT = 512;

    private final Assignment assignment;
    private final ScaledItems items;
    private final IntList unassigned;
    private final int lowerBound;
    private final SeededRandom random;
    private final WorkBudget budget;
    private final ItemPrices prices;
    private final EjectionExchanges exchanges;
    private final double[] unassignedVolumes;
    private final double[] indexedPrices;
    private final double totalWork;
    private final double initialVolume;
    private final double initialUnassignedCount;
    private final double initialIncrement;
    private List<Pattern> bestPatterns = List.of();
    /** The lowest sum of hosts and unassigned volume so far, among the states whose unassigned items fit into one host. */
    private double bestHostCount = Double.POSITIVE_INFINITY;

    private long lastPriceUpdateWork;

    /** Plans a pass over the whole of {@code budget}, which must be unused, with at most {@code hostLimit} hosts. */
    EjectionSearch(ScaledItems items, int lowerBound, int hostLimit, SeededRandom random, WorkBudget budget) {
        this.items = items;
        this.lowerBound = lowerBound;
        this.random = random;
        this.budget = budget;
        assignment = new Assignment(items, List.of(), hostLimit);
        unassigned = assignment.getItems(Assignment.NO_HOST);
        prices = new ItemPrices(items, lowerBound);
        unassignedVolumes = new double[items.dimensionCount];
        indexedPrices = new double[items.itemCount];
        totalWork = Math.max(1, budget.getRemaining());
        // In milliseconds per item.
        double effort = Math.max(0.01, totalWork / (1e6 * items.itemCount));
        double itemsPerHost = items.itemCount / Math.max(1, items.maximumVolume);
        initialUnassignedCount = Math.min(
                items.itemCount / 2.0,
                UNASSIGNED_COUNT * StrictMath.pow(items.itemCount / 1000.0, UNASSIGNED_COUNT_EXPONENT));
        initialVolume = initialUnassignedCount / itemsPerHost;
        initialIncrement = PRICE_INCREMENT
                * StrictMath.pow(INCREMENT_SPREAD, 2 * random.nextDouble() - 1)
                * StrictMath.pow(effort, -INCREMENT_EFFORT_EXPONENT)
                * Math.sqrt(5 / itemsPerHost);
        int queryLimit = (int) (QUERY_LIMIT * StrictMath.pow(Math.min(100, effort), QUERY_EFFORT_EXPONENT));
        int affordableSlotCount = MAX_INDEX_VALUE_COUNT / hostLimit / (items.dimensionCount + 1);
        int slotsPerHost = Math.max(8, Math.min(MAX_SLOTS_PER_HOST, affordableSlotCount));
        exchanges = new EjectionExchanges(assignment, slotsPerHost, queryLimit, random, budget);
    }

    /**
     * Returns the patterns of the best state. They omit its unassigned items, which usually fit into one more host. With
     * lossy scaling, a pattern may exceed a capacity by a rounding error.
     */
    List<Pattern> runPass() {
        spreadItems((int) Math.max(0, (3.0 * lowerBound + assignment.getHostLimit()) / 4 - initialVolume));
        long nextReindexWork = 0;
        while (!budget.isExhausted() && bestHostCount > lowerBound) {
            long usedWork = budget.getUsed();
            if (usedWork >= nextReindexWork) {
                updatePrices();

                nextReindexWork = usedWork + (long) (REINDEX_RATIO * (budget.getUsed() - usedWork));
            }
            double volumeLimit = 1 + initialVolume * StrictMath.pow(1 - usedWork / totalWork, SCHEDULE_EXPONENT);
            double smallestVolume = runBatch();
            if (smallestVolume > volumeLimit && assignment.getHostCount() < assignment.getHostLimit()) {
                exchanges.addHost();
            } else if (assignment.getHostCount() > 0
                    && (unassigned.isEmpty() || smallestVolume < volumeLimit - VOLUME_HYSTERESIS)) {
                exchanges.removeCheapestHost(indexedPrices);
            }
        }
        return bestPatterns.isEmpty() ? assignment.toPatterns() : bestPatterns;
    }

    /** Gives each item, largest first, to the host with the most room in its dimensions. Small items stay unassigned. */
    private void spreadItems(int hostCount) {
        while (assignment.getHostCount() > hostCount) {
            assignment.removeHost(assignment.getHostCount() - 1);
        }
        int sampledHostCount = Math.min(hostCount, MAX_SAMPLED_HOST_COUNT);
        for (int item = 0, host = 0; item < items.itemCount; item++) {
            int bestHost = Assignment.NO_HOST;
            double bestRoom = -1;
            for (int sample = 0; sample < sampledHostCount; sample++) {
                host = host + 1 < hostCount ? host + 1 : 0;
                double room = computeRoom(host, item);
                if (room > bestRoom && items.countConflicts(item, assignment.getItems(host)) == 0) {
                    bestRoom = room;
                    bestHost = host;
                }
            }
            if (bestHost != Assignment.NO_HOST) {
                assignment.moveItem(item, bestHost);
                assignment.updateExcesses(bestHost);
            }
        }
        budget.charge(2L * items.itemCount * sampledHostCount * items.dimensionCount);
    }

    /** Returns the dot product of the item's demands and the host's free capacities, or -1 if the item does not fit. */
    private double computeRoom(int host, int item) {
        int[] excesses = assignment.getExcesses(host);
        double room = 0;
        for (int dimension = 0; dimension < excesses.length; dimension++) {
            int demand = items.demands[item * excesses.length + dimension];
            if (excesses[dimension] + demand > 0) {
                return -1;
            }
            room -= (double) demand * excesses[dimension];
        }
        return room;
    }

    /** Runs a few steps and returns the smallest unassigned volume that occurred. */
    private double runBatch() {
        double relativeUnassignedCount = (unassigned.size() + INCREMENT_COUNT_OFFSET) / initialUnassignedCount;
        double increment = initialIncrement * relativeUnassignedCount * relativeUnassignedCount;
        double smallestVolume = recordState();
        int stepCount = Math.min(MAX_BATCH_STEP_COUNT, 2 * unassigned.size());
        // A batch adds at most one host, so even a short pass needs several batches for each.
        double endWork = budget.getUsed() + totalWork / (10 * initialVolume + 50);
        for (int step = 0; step < stepCount && !unassigned.isEmpty() && budget.getUsed() < endWork; step++) {
            int item = selectItem();
            if (exchanges.tryAssign(item)) {
                smallestVolume = Math.min(smallestVolume, recordState());
            } else {
                prices.raisePrice(item, increment * (0.5 + random.nextDouble()));
                exchanges.setPrice(item, prices.getPrice(item));
            }
        }
        return smallestVolume;
    }

    private int selectItem() {
        int first = unassigned.getRandom(random);
        int second = unassigned.getRandom(random);
        return items.squaredNorms[first] > items.squaredNorms[second] ? first : second;
    }

    /** Keeps the current state if it is the best so far, and returns the unassigned volume. */
    private double recordState() {
        double volume = updateVolumes();
        if (volume <= 1 && assignment.getHostCount() + volume < bestHostCount) {
            bestHostCount = assignment.getHostCount() + volume;
            bestPatterns = assignment.toPatterns();
            budget.charge(20L * items.itemCount);
        }
        return volume;
    }

    private void updatePrices() {
        updateVolumes();
        prices.updateBasePrices(
                assignment.getHostCount(), unassignedVolumes, (budget.getUsed() - lastPriceUpdateWork) / totalWork);
        lastPriceUpdateWork = budget.getUsed();
        for (int item = 0; item < items.itemCount; item++) {
            indexedPrices[item] = prices.getPrice(item);
        }
        exchanges.setAllPrices(indexedPrices, prices.copyWeights());
        budget.charge(3L * items.itemCount * items.dimensionCount);
    }

    /** Updates {@code unassignedVolumes}, which are in hosts, and returns their maximum. */
    private double updateVolumes() {
        double maximum = 0;
        for (int dimension = 0; dimension < unassignedVolumes.length; dimension++) {
            long total = 0;
            for (int index = 0; index < unassigned.size(); index++) {
                total += items.demands[unassigned.get(index) * unassignedVolumes.length + dimension];
            }
            unassignedVolumes[dimension] = (double) total / items.capacities[dimension];
            maximum = Math.max(maximum, unassignedVolumes[dimension]);
        }
        budget.charge(20 + (long) unassigned.size() * unassignedVolumes.length);
        return maximum;
    }
}
