package io.roundpack.packing.local;

import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.List;

/**
 * One pass of a search that keeps every host feasible and the other items in a pool. It empties some hosts into the
 * pool, then adds hosts back one by one while exchanges with the pool make all hosts fuller. A large pool offers many
 * subsets and hence tight fits, which the later, smaller pools disturb as little as possible.
 */
final class PoolSearch {
    private static final double POOL_SIZE = 280;
    private static final double POOL_GROWTH = 0.5;
    private static final double SCHEDULE_EXPONENT = 1.3;
    private static final double INCREMENT = 0.0016;
    private static final double INCREMENT_EFFORT_EXPONENT = 0.8;
    private static final double INCREMENT_POOL_EXPONENT = 2;
    private static final double INCREMENT_POOL_OFFSET = 5;
    private static final double INCREMENT_DENSITY_EXPONENT = 0.5;
    private static final double BOOST = 0;
    private static final double BOOST_LENGTH = 0.1;
    private static final double QUERY_LIMIT = 500;
    private static final double SLOTS_PER_ITEM = 11;
    private static final double REINDEX_RATIO = 15;
    private static final double SLACK_MARGIN = 0.03;

    private final Assignment assignment;
    private final ScaledItems items;
    private final IntList pool;
    private final int lowerBound;
    private final SeededRandom random;
    private final WorkBudget budget;
    private final ItemPrices prices;
    private final PoolExchanges exchanges;
    private final double[] poolVolumes;
    private final double[] indexedPrices;
    private final double totalWork;
    private final double initialPoolVolume;
    private final double initialPoolSize;
    private final double increment;
    private List<Pattern> bestLoads = List.of();
    double bestHostCount = 1e9;

    PoolSearch(Assignment assignment, double[] lpPrices, int lowerBound, SeededRandom random, WorkBudget budget) {
        this.assignment = assignment;
        this.lowerBound = lowerBound;
        this.random = random;
        this.budget = budget;
        items = assignment.items;
        pool = assignment.getItems(Assignment.NO_HOST);
        prices = new ItemPrices(items, lpPrices);
        poolVolumes = new double[items.dimensionCount];
        indexedPrices = new double[items.itemCount];
        totalWork = budget.getRemaining();
        double effort = totalWork / (1e6 * items.itemCount);
        double itemsPerHost = items.itemCount / Math.max(1, items.maximumVolume);
        initialPoolSize =
                Math.min(items.itemCount / 2.0, POOL_SIZE * StrictMath.pow(items.itemCount / 1000.0, POOL_GROWTH));
        initialPoolVolume = initialPoolSize / itemsPerHost;
        increment = INCREMENT
                * StrictMath.pow(effort, -INCREMENT_EFFORT_EXPONENT + 0.3)
                * StrictMath.pow(5 / itemsPerHost, INCREMENT_DENSITY_EXPONENT);
        int slotsPerHost = 8;
        while (slotsPerHost
                < Math.min(256, Math.min(SLOTS_PER_ITEM * itemsPerHost, 0.9 * StrictMath.pow(2, itemsPerHost)))) {
            slotsPerHost *= 2;
        }
        exchanges = new PoolExchanges(
                assignment, slotsPerHost, 1 + (int) (QUERY_LIMIT * StrictMath.pow(effort, 0.3)), random, budget);
    }

    List<Pattern> run() {
        updatePrices();
        while (assignment.getHostCount() > 0 && measurePool() < initialPoolVolume) {
            assignment.removeCheapestHost(indexedPrices);
        }
        long reindexTime = 0;
        double lastProgress = 0;
        while (!budget.isExhausted() && bestHostCount > lowerBound) {
            double progress = budget.getUsed() / totalWork;
            if (budget.getUsed() >= reindexTime) {
                long start = budget.getUsed();
                prices.decaySurcharges(progress - lastProgress);
                lastProgress = progress;
                updatePrices();
                exchanges.indexAllHosts();
                reindexTime = start + (long) (REINDEX_RATIO * (budget.getUsed() - start));
            }
            double volumeLimit = 1 + initialPoolVolume * StrictMath.pow(1 - progress, SCHEDULE_EXPONENT);
            double smallestVolume = runSteps(Math.min(50, 2 * pool.size()), progress);
            if (smallestVolume > volumeLimit && assignment.getHostCount() < assignment.getHostLimit()) {
                exchanges.indexHost(assignment.addHost());
            } else if (assignment.getHostCount() > 0 && (pool.isEmpty() || smallestVolume < volumeLimit - 2.5)) {
                exchanges.indexHost(assignment.removeCheapestHost(indexedPrices));
                exchanges.indexHost(assignment.getHostCount());
            }
        }
        if (bestLoads.isEmpty()) {
            bestHostCount = assignment.getHostCount() + 1.3 * measurePool();
            bestLoads = assignment.toPatterns();
        }
        return bestLoads;
    }

    private double runSteps(int stepCount, double progress) {
        double stepIncrement = increment
                * (1 + BOOST * StrictMath.exp(-progress / BOOST_LENGTH))
                * StrictMath.pow((pool.size() + INCREMENT_POOL_OFFSET) / initialPoolSize, INCREMENT_POOL_EXPONENT);
        double smallestVolume = measurePool();
        double endWork = budget.getUsed() + totalWork / (10 * initialPoolVolume + 50);
        for (int step = 0; step < stepCount && !pool.isEmpty() && budget.getUsed() < endWork; step++) {
            int item = pool.get(random.nextInt(pool.size()));
            if (!exchanges.tryAssign(item)) {
                prices.raisePrice(item, stepIncrement * (0.5 + random.nextDouble()));
                exchanges.setPrice(item, prices.getPrice(item));
                continue;
            }
            double volume = measurePool();
            smallestVolume = Math.min(smallestVolume, volume);
            if (volume <= 1 && assignment.getHostCount() + volume < bestHostCount) {
                bestHostCount = assignment.getHostCount() + volume;
                bestLoads = assignment.toPatterns();
                budget.charge(20L * items.itemCount);
            }
        }
        return smallestVolume;
    }

    private void updatePrices() {
        double volume = measurePool();
        prices.updateBasePrices(
                Math.min(lowerBound, assignment.getHostCount() + volume + SLACK_MARGIN), poolVolumes, volume);
        for (int item = 0; item < items.itemCount; item++) {
            indexedPrices[item] = prices.getPrice(item);
            exchanges.setPrice(item, indexedPrices[item]);
        }
        budget.charge(2L * items.itemCount * items.dimensionCount);
    }

    /** Updates {@code poolVolumes} and returns their maximum. */
    private double measurePool() {
        double maximum = 0;
        for (int dimension = 0; dimension < poolVolumes.length; dimension++) {
            long total = 0;
            for (int index = 0; index < pool.size(); index++) {
                total += items.demands[pool.get(index) * poolVolumes.length + dimension];
            }
            poolVolumes[dimension] = (double) total / items.capacities[dimension];
            maximum = Math.max(maximum, poolVolumes[dimension]);
        }
        budget.charge(10 + pool.size() * poolVolumes.length / 2);
        return maximum;
    }
}
