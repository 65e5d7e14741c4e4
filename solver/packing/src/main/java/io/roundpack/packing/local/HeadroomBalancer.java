package io.roundpack.packing.local;

import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;

/**
 * Spreads the free capacity of a feasible assignment so that few hosts become overloaded when demands drift. The search
 * leaves many hosts exactly full, and each of them would cost a migration after the slightest change.
 */
final class HeadroomBalancer {
    /** A host is safe when its free capacity is this fraction of the Euclidean norm of its items' demands. */
    private static final double SAFE_HEADROOM = 0.03;

    private static final int PROPOSALS_PER_BATCH = 256;

    private final Assignment assignment;
    private final ScaledItems items;
    private final int dimensionCount;
    /** The sum of squared scaled demands, indexed by {@code host * dimensionCount + dimension}. */
    private final long[] squareSums;

    private final double[] risks;
    private final IntList outgoing = new IntList();
    private final IntList incoming = new IntList();

    private HeadroomBalancer(Assignment assignment) {
        this.assignment = assignment;
        items = assignment.items;
        dimensionCount = items.dimensionCount;
        risks = new double[assignment.getHostCount()];
        squareSums = new long[risks.length * dimensionCount];
        for (int host = 0; host < risks.length; host++) {
            updateRisk(host);
        }
    }

    /** Moves and swaps {@code movableItems} among the non-empty hosts. The assignment stays feasible. */
    static void balanceHosts(Assignment assignment, IntList movableItems, SeededRandom random, WorkBudget budget) {
        HeadroomBalancer balancer = new HeadroomBalancer(assignment);
        while (!movableItems.isEmpty() && !budget.isExhausted()) {
            balancer.runBatch(movableItems, random);
            budget.charge(PROPOSALS_PER_BATCH * (15L + 2L * balancer.dimensionCount));
        }
    }

    private void runBatch(IntList movableItems, SeededRandom random) {
        for (int proposal = 0; proposal < PROPOSALS_PER_BATCH; proposal++) {
            int item = movableItems.getRandom(random);
            int otherItem = proposal % 8 == 0 ? items.noItem : movableItems.getRandom(random);
            int otherHost = assignment.getHost(otherItem == items.noItem ? random.nextInt(items.itemCount) : otherItem);
            trySwap(item, otherItem, otherHost);
        }
    }

    private void trySwap(int item, int otherItem, int otherHost) {
        int host = assignment.getHost(item);
        if (host == otherHost
                || computeRisk(host, item, otherItem) + computeRisk(otherHost, otherItem, item)
                        >= risks[host] + risks[otherHost]) {
            return;
        }
        outgoing.clear();
        outgoing.add(item);
        incoming.clear();
        if (otherItem != items.noItem) {
            incoming.add(otherItem);
        }
        assignment.exchangeItems(host, outgoing, otherHost, incoming);
        // The risk knows neither conflicts nor exact demands.
        if (assignment.isViolated(host) || assignment.isViolated(otherHost)) {
            assignment.exchangeItems(otherHost, outgoing, host, incoming);
        }
        updateRisk(host);
        updateRisk(otherHost);
    }

    /** Returns the risk of {@code host} once {@code addedItem} has replaced {@code removedItem}, infinite if overloaded. */
    private double computeRisk(int host, int removedItem, int addedItem) {
        int[] excesses = assignment.getExcesses(host);
        double risk = 0;
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            long removed = items.demands[removedItem * dimensionCount + dimension];
            long added = items.demands[addedItem * dimensionCount + dimension];
            long headroom = removed - added - excesses[dimension];
            if (headroom < 0) {
                return Double.POSITIVE_INFINITY;
            }
            if (headroom < SAFE_HEADROOM * ScaledItems.CAPACITY) {
                long squareSum = squareSums[host * dimensionCount + dimension] + added * added - removed * removed;
                double shortfall = Math.max(0, 1 - headroom / (SAFE_HEADROOM * Math.sqrt((double) squareSum)));
                risk += shortfall * shortfall;
            }
        }
        return risk;
    }

    private void updateRisk(int host) {
        IntList hostItems = assignment.getItems(host);
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            long squareSum = 0;
            for (int index = 0; index < hostItems.size(); index++) {
                long demand = items.demands[hostItems.get(index) * dimensionCount + dimension];
                squareSum += demand * demand;
            }
            squareSums[host * dimensionCount + dimension] = squareSum;
        }
        risks[host] = computeRisk(host, items.noItem, items.noItem);
    }
}
