package io.roundpack.packing.local;

import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Simulated annealing on the number of migrated VMs plus weighted overload. Moving an item that has already migrated
 * costs nothing more, so swaps grow into chains in which each overloaded host trades one item for a slightly smaller one.
 */
final class MigrationAnnealer {
    private static final double INITIAL_TEMPERATURE = 0.25;
    private static final double FINAL_TEMPERATURE = 0.1;
    private static final double INITIAL_WEIGHT = 100;
    private static final double MINIMUM_WEIGHT = 20;
    private static final double WEIGHT_STEP = 0.05;
    private static final double VIOLATED_SHARE = 0.1;
    private static final double SHARE_EXPONENT = 2;
    private static final double FIXED_EXCESS = 0.001;
    private static final double ROUND_COUNT = 2000;
    private static final double REPAIR_SHARE = 0.15;
    private static final double RETURN_SHARE = 0.2;
    private static final double SHIFT_SHARE = 0.1;
    private static final double FOCUS_SHARE = 0.3;
    private static final double CONFLICT_EXCESS = 0.05;
    private static final double MAXIMUM_WEIGHT = 1e12;

    private final Assignment assignment;
    private final ScaledItems items;
    private final int dimensionCount;
    private final int[] origins;
    private final int[] vmCounts;
    private final SeededRandom random;
    private final double[] weights;
    private final double[] penalties;
    /** By dimension, the items in order of demand, and each item's index in that order. */
    private final int[][] itemsByRank;

    private final int[][] ranks;
    private final IntList migratedItems = new IntList();
    private final int[] migratedIndexes;
    private final IntList violatedHosts = new IntList();
    private final IntList outgoing = new IntList();
    private final IntList incoming = new IntList();
    private long migrationCount;
    private long bestMigrationCount = Long.MAX_VALUE;
    private Optional<int[]> bestHosts = Optional.empty();

    MigrationAnnealer(Assignment assignment, int[] origins, int[] vmCounts, SeededRandom random) {
        this.assignment = assignment;
        this.origins = origins;
        this.vmCounts = vmCounts;
        this.random = random;
        items = assignment.items;
        dimensionCount = items.dimensionCount;
        weights = new double[assignment.getHostCount()];
        Arrays.fill(weights, INITIAL_WEIGHT);
        penalties = new double[weights.length];
        for (int host = 0; host < weights.length; host++) {
            updatePenalty(host);
        }
        itemsByRank = new int[dimensionCount][];
        ranks = new int[dimensionCount][items.itemCount];
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            rankItems(dimension);
        }
        migratedIndexes = new int[items.itemCount];
        for (int item = 0; item < items.itemCount; item++) {
            recordMove(item, origins[item], assignment.getHost(item));
        }
    }

    private void rankItems(int dimension) {
        itemsByRank[dimension] = IntStream.range(0, items.itemCount)
                .boxed()
                .sorted(Comparator.comparingInt(item -> items.demands[item * dimensionCount + dimension]))
                .mapToInt(Integer::intValue)
                .toArray();
        for (int rank = 0; rank < items.itemCount; rank++) {
            ranks[dimension][itemsByRank[dimension][rank]] = rank;
        }
    }

    /** Cools down over the whole of {@code budget}, and returns the hosts in the best feasible state that it visited. */
    Optional<int[]> anneal(WorkBudget budget) {
        double totalWork = budget.getRemaining();
        recordIfBest(budget);
        while (!budget.isExhausted() && bestMigrationCount > 0) {
            double progress = budget.getUsed() / totalWork;
            double temperature = INITIAL_TEMPERATURE + progress * (FINAL_TEMPERATURE - INITIAL_TEMPERATURE);
            double endWork = budget.getUsed() + totalWork / ROUND_COUNT;
            while (budget.getUsed() <= endWork && bestMigrationCount > 0) {
                proposeMove(temperature, budget);
            }
            double decay = 1
                    + WEIGHT_STEP
                            * VIOLATED_SHARE
                            * StrictMath.pow(Math.max(0, 1 - REPAIR_SHARE - progress), SHARE_EXPONENT);
            for (int host = 0; host < weights.length; host++) {
                weights[host] = penalties[host] > 0
                        ? Math.min(MAXIMUM_WEIGHT, weights[host] * (1 + WEIGHT_STEP))
                        : Math.max(MINIMUM_WEIGHT, weights[host] / decay);
            }
            budget.charge(100 + 2L * weights.length);
        }
        return bestHosts;
    }

    private void proposeMove(double temperature, WorkBudget budget) {
        budget.charge(25 + 3L * dimensionCount);
        int item = selectItem();
        int host = assignment.getHost(item);
        int otherHost;
        int otherItem;
        double choice = random.nextDouble();
        if (choice < RETURN_SHARE && origins[item] != Assignment.NO_HOST && origins[item] != host) {
            otherHost = origins[item];
            IntList otherItems = assignment.getItems(otherHost);
            int index = random.nextInt(otherItems.size() + 1);
            otherItem = index < otherItems.size() ? otherItems.get(index) : items.noItem;
        } else if (choice >= 1 - SHIFT_SHARE) {
            otherHost = random.nextInt(weights.length);
            otherItem = items.noItem;
        } else {
            otherItem = selectSimilarItem(item, host);
            otherHost = assignment.getHost(otherItem);
        }
        if (otherHost == host) {
            return;
        }
        double change = computeMigrationChange(item, host, otherHost)
                + (otherItem == items.noItem ? 0 : computeMigrationChange(otherItem, otherHost, host))
                + weights[host] * (computeOverload(host, item, otherItem) - penalties[host])
                + weights[otherHost] * (computeOverload(otherHost, otherItem, item) - penalties[otherHost]);
        // The number of leading zeros is a cheap, reproducible substitute for a logarithm.
        double threshold = temperature * 0.693 * (Long.numberOfLeadingZeros(random.nextLong()) + random.nextDouble());
        if (change > threshold) {
            return;
        }
        outgoing.clear();
        outgoing.add(item);
        incoming.clear();
        if (otherItem != items.noItem) {
            incoming.add(otherItem);
        }
        budget.charge(2L
                * dimensionCount
                * (assignment.getItems(host).size()
                        + assignment.getItems(otherHost).size()));
        if (items.hasConflicts) {
            change += CONFLICT_EXCESS
                    * (weights[host] * assignment.countConflictsAfter(host, outgoing, incoming)
                            + weights[otherHost] * assignment.countConflictsAfter(otherHost, incoming, outgoing));
        }
        if (change <= threshold) {
            assignment.exchangeItems(host, outgoing, otherHost, incoming);
            recordMove(item, host, otherHost);
            if (otherItem != items.noItem) {
                recordMove(otherItem, otherHost, host);
            }
            updatePenalty(host);
            updatePenalty(otherHost);
            recordIfBest(budget);
        }
    }

    /** Returns a migrated item, or any item of a host that is violated or holds a migrated one. */
    private int selectItem() {
        if (!migratedItems.isEmpty() && random.nextDouble() >= FOCUS_SHARE) {
            return migratedItems.getRandom(random);
        }
        int host = !violatedHosts.isEmpty() && (migratedItems.isEmpty() || random.nextInt(2) == 0)
                ? violatedHosts.getRandom(random)
                : assignment.getHost(migratedItems.getRandom(random));
        return assignment.getItems(host).getRandom(random);
    }

    /** Returns an item whose demand tends to be close to that of {@code item} in the fullest dimension of {@code host}. */
    private int selectSimilarItem(int item, int host) {
        int[] excesses = assignment.getExcesses(host);
        int fullest = 0;
        for (int dimension = 1; dimension < dimensionCount; dimension++) {
            fullest = excesses[dimension] > excesses[fullest] ? dimension : fullest;
        }
        int radius = 2 + (items.itemCount >> random.nextInt(7));
        int fromRank = Math.max(0, ranks[fullest][item] - radius);
        int toRank = Math.min(items.itemCount, ranks[fullest][item] + radius + 1);
        return itemsByRank[fullest][fromRank + random.nextInt(toRank - fromRank)];
    }

    private int computeMigrationChange(int item, int fromHost, int toHost) {
        return (origins[item] == fromHost ? vmCounts[item] : 0) - (origins[item] == toHost ? vmCounts[item] : 0);
    }

    /** Returns the overload of {@code host}, in hosts, once {@code addedItem} has replaced {@code removedItem}. */
    private double computeOverload(int host, int removedItem, int addedItem) {
        int[] excesses = assignment.getExcesses(host);
        long overload = 0;
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            overload += Math.max(
                    0,
                    excesses[dimension]
                            - items.demands[removedItem * dimensionCount + dimension]
                            + items.demands[addedItem * dimensionCount + dimension]);
        }
        return Long.signum(overload) * FIXED_EXCESS + (double) overload / ScaledItems.CAPACITY;
    }

    private void updatePenalty(int host) {
        boolean wasViolated = penalties[host] > 0;
        penalties[host] =
                computeOverload(host, items.noItem, items.noItem) + CONFLICT_EXCESS * assignment.getConflictCount(host);
        if (wasViolated && penalties[host] == 0) {
            violatedHosts.removeValue(host);
        } else if (!wasViolated && penalties[host] > 0) {
            violatedHosts.add(host);
        }
    }

    private void recordMove(int item, int fromHost, int toHost) {
        migrationCount += computeMigrationChange(item, fromHost, toHost);
        if (fromHost == origins[item]) {
            migratedIndexes[item] = migratedItems.size();
            migratedItems.add(item);
        }
        if (toHost == origins[item]) {
            int index = migratedIndexes[item];
            migratedItems.swap(index, migratedItems.size() - 1);
            migratedIndexes[migratedItems.get(index)] = index;
            migratedItems.removeLast();
        }
    }

    private void recordIfBest(WorkBudget budget) {
        if (violatedHosts.isEmpty() && migrationCount < bestMigrationCount) {
            bestMigrationCount = migrationCount;
            bestHosts = Optional.of(assignment.copyHosts());
            budget.charge(items.itemCount);
        }
    }
}
