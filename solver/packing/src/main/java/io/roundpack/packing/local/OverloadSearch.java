package io.roundpack.packing.local;

import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;

/**
 * Makes an assignment feasible on a fixed number of hosts. Each step exchanges a subset of a violated host's items
 * with a subset of another host's, to lower the weighted overload. The weight of a constraint grows while it is
 * violated and decays afterwards, which drives the search out of local minima.
 */
final class OverloadSearch {
    private static final double WEIGHT_GROWTH = 1.2;
    /** The part of a weight's growth that survives each decay. */
    private static final float WEIGHT_RETENTION = 0.8f;

    /** A step scans no further block once it can remove this part of the host's cost. */
    private static final double SUFFICIENT_GAIN = 0.5;

    private static final float MAX_WEIGHT = 1e6f;
    private static final float CONFLICT_PENALTY = ScaledItems.CAPACITY / 8f;
    /** Discounts current costs, so that rounding errors never pass for an improvement. */
    private static final float COST_DISCOUNT = 0.9999f;

    private static final int ENTRIES_PER_BLOCK = 1024;

    /** With dense conflicts no exchange is sufficient, and a scan of all of them could take seconds. */
    private static final long MAX_STEP_WORK = WorkBudget.UNITS_PER_SECOND / 10;

    private final Assignment assignment;
    private final ScaledItems items;
    private final int dimensionCount;
    private final SeededRandom random;
    /** By host, then dimension. One more element weighs the host's conflicts. */
    private final float[][] weights;

    private final int slotsPerHost;
    private final SubsetList entries;
    private final int[] entryCounts;
    /** By entry: the cost of its items that would leave their current host. */
    private final float[] moveCosts;

    private final ExchangeBlock[] blocks;
    private final float[] scores = new float[ENTRIES_PER_BLOCK];
    private final IntList outgoing = new IntList();
    private final IntList incoming = new IntList();
    private long stepCount;
    private long unchargedWork;
    private long chargedConflictWork;
    private float bestScore;
    private int bestOutgoing;
    private int bestIncoming;

    OverloadSearch(Assignment assignment, SeededRandom random) {
        this.assignment = assignment;
        this.random = random;
        items = assignment.items;
        chargedConflictWork = items.getConflictWork();
        dimensionCount = items.dimensionCount;
        int hostCount = assignment.getHostCount();
        weights = new float[hostCount][dimensionCount + 1];
        for (float[] hostWeights : weights) {
            Arrays.fill(hostWeights, 1);
        }
        double itemsPerHost = (double) items.itemCount / hostCount;
        slotsPerHost = itemsPerHost < 3.2 ? 8 : itemsPerHost < 5.2 ? 16 : itemsPerHost < 20 ? 32 : 64;
        entryCounts = new int[hostCount];
        int entryCount = hostCount * slotsPerHost;
        entries = new SubsetList(items, entryCount);
        moveCosts = new float[entryCount];
        blocks = new ExchangeBlock[(entryCount + ENTRIES_PER_BLOCK - 1) / ENTRIES_PER_BLOCK];
        for (int block = 0; block < blocks.length; block++) {
            blocks[block] = new ExchangeBlock(
                    dimensionCount, Math.min(ENTRIES_PER_BLOCK, entryCount - block * ENTRIES_PER_BLOCK));
        }
        updateAllHosts();
    }

    /** Assigns every item and returns whether the assignment became feasible. A further call continues the search. */
    boolean findFeasible(WorkBudget budget) {
        int[] unassignedItems = assignment.getItems(Assignment.NO_HOST).toArray();
        Arrays.sort(unassignedItems);
        for (int item : unassignedItems) {
            WorkBudget.checkInterrupt();
            assignGreedily(item);
        }
        updateAllHosts();
        return repairViolations(budget);
    }

    /** As {@link #findFeasible}, but {@code item} is the only unassigned item that gets a host. */
    boolean insertItem(int item, WorkBudget budget) {
        assignGreedily(item);
        updateAllHosts();
        return repairViolations(budget);
    }

    private boolean repairViolations(WorkBudget budget) {
        IntList violatedHosts = new IntList();
        for (collectViolatedHosts(violatedHosts); !violatedHosts.isEmpty(); collectViolatedHosts(violatedHosts)) {
            for (int index = 0; index < violatedHosts.size(); index++) {
                budget.charge(computeUnchargedWork());
                unchargedWork = 0;
                chargedConflictWork = items.getConflictWork();
                if (budget.isExhausted()) {
                    return false;
                }
                if (assignment.isViolated(violatedHosts.get(index))) {
                    runStep(violatedHosts.get(index));
                }
            }
        }
        return true;
    }

    /** The constants in {@link #unchargedWork} include the conflict tests of small subsets on hosts of similar sizes. */
    private long computeUnchargedWork() {
        return Math.max(unchargedWork, items.getConflictWork() - chargedConflictWork);
    }

    private void assignGreedily(int item) {
        int bestHost = 0;
        float lowestIncrease = Float.POSITIVE_INFINITY;
        for (int host = 0; host < assignment.getHostCount() && lowestIncrease > 0; host++) {
            int[] excesses = assignment.getExcesses(host);
            float increase = CONFLICT_PENALTY * assignment.countConflicts(item, host);
            for (int dimension = 0; dimension < dimensionCount; dimension++) {
                increase += Math.max(0, excesses[dimension] + items.demands[item * dimensionCount + dimension]);
            }
            if (increase < lowestIncrease) {
                lowestIncrease = increase;
                bestHost = host;
            }
            unchargedWork += 2L * dimensionCount
                    + (items.conflictSlowdown - 1L) * assignment.getItems(host).size();
        }
        assignment.moveItem(item, bestHost);
        assignment.updateExcesses(bestHost);
        unchargedWork += 2L * dimensionCount * assignment.getItems(bestHost).size();
    }

    private void collectViolatedHosts(IntList violatedHosts) {
        violatedHosts.clear();
        for (int host = 0; host < assignment.getHostCount(); host++) {
            if (assignment.isViolated(host)) {
                violatedHosts.add(host);
            }
        }
        violatedHosts.shuffle(random);
        unchargedWork += 3L * assignment.getHostCount();
    }

    private void runStep(int host) {
        float cost = computeCost(host);
        bestScore = cost;
        int blockCount = (assignment.getHostCount() * slotsPerHost - 1) / ENTRIES_PER_BLOCK + 1;
        int firstBlock = random.nextInt(blockCount);
        double sufficientScore = (1 - SUFFICIENT_GAIN) * cost;
        for (int offset = 0; offset < blockCount && bestScore > sufficientScore; offset++) {
            for (int slot = 1;
                    slot < entryCounts[host] && bestScore > 0 && computeUnchargedWork() < MAX_STEP_WORK;
                    slot++) {
                scoreExchanges(host * slotsPerHost + slot, (firstBlock + offset) % blockCount);
            }
        }
        if (bestScore < cost) {
            int otherHost = bestIncoming / slotsPerHost;
            collectExchange(bestOutgoing, bestIncoming);
            assignment.exchangeItems(host, outgoing, otherHost, incoming);
            updateHost(otherHost);
        }
        raiseWeights(host);
        updateHost(host);
        if (++stepCount % (assignment.getHostCount() + 16) == 0) {
            for (float[] hostWeights : weights) {
                for (int index = 0; index < hostWeights.length; index++) {
                    hostWeights[index] = 1 + WEIGHT_RETENTION * (hostWeights[index] - 1);
                }
            }
            updateAllHosts();
        }
    }

    /** Scores each exchange as the new cost of both hosts minus the current cost of the other host. */
    private void scoreExchanges(int outgoingEntry, int blockIndex) {
        int host = outgoingEntry / slotsPerHost;
        ExchangeBlock block = blocks[blockIndex];
        System.arraycopy(block.initialScores, 0, scores, 0, block.initialScores.length);
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            int demand = entries.sums[outgoingEntry * dimensionCount + dimension];
            block.addTargetCosts(dimension, demand, scores);
            block.addSourceCosts(
                    dimension, assignment.getExcesses(host)[dimension] - demand, weights[host][dimension], scores);
        }

        unchargedWork += (dimensionCount + 1L) * (40 + block.initialScores.length / 4);
        float moveCost = moveCosts[outgoingEntry];
        for (int index = block.findScoreBelow(scores, 0, bestScore - moveCost);
                index >= 0;
                index = block.findScoreBelow(scores, index + 1, bestScore - moveCost)) {
            int incomingEntry = blockIndex * ENTRIES_PER_BLOCK + index;
            if (incomingEntry / slotsPerHost != host) {
                float score = scores[index]
                        + moveCost
                        + (items.hasConflicts ? computeConflictCost(outgoingEntry, incomingEntry) : 0);
                if (score < bestScore) {
                    bestScore = score;
                    bestOutgoing = outgoingEntry;
                    bestIncoming = incomingEntry;
                }
            }
        }
    }

    private float computeConflictCost(int outgoingEntry, int incomingEntry) {
        int host = outgoingEntry / slotsPerHost;
        int otherHost = incomingEntry / slotsPerHost;
        collectExchange(outgoingEntry, incomingEntry);
        unchargedWork +=
                items.conflictSlowdown * (40 + 10L * assignment.getItems(host).size());
        return CONFLICT_PENALTY
                * (weights[host][dimensionCount] * assignment.countConflictsAfter(host, outgoing, incoming)
                        + weights[otherHost][dimensionCount]
                                * assignment.countConflictsAfter(otherHost, incoming, outgoing));
    }

    private void collectExchange(int outgoingEntry, int incomingEntry) {
        entries.collectMembers(outgoingEntry, assignment.getItems(outgoingEntry / slotsPerHost), outgoing);
        entries.collectMembers(incomingEntry, assignment.getItems(incomingEntry / slotsPerHost), incoming);
    }

    private float computeCost(int host) {
        float cost = CONFLICT_PENALTY * weights[host][dimensionCount] * assignment.getConflictCount(host);
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            cost += weights[host][dimension]
                    * ExchangeBlock.computePenalty(assignment.getExcesses(host)[dimension]);
        }
        return COST_DISCOUNT * cost;
    }

    private void raiseWeights(int host) {
        for (int index = 0; index <= dimensionCount; index++) {
            int violation =
                    index < dimensionCount ? assignment.getExcesses(host)[index] : assignment.getConflictCount(host);
            if (violation > 0) {
                weights[host][index] = Math.min(MAX_WEIGHT, (float) (weights[host][index] * WEIGHT_GROWTH));
            }
        }
    }

    private void updateAllHosts() {
        for (int host = 0; host < entryCounts.length; host++) {
            updateHost(host);
        }
    }

    /** Enumerates and scores the subsets of {@code host} again after its items or weights changed. */
    private void updateHost(int host) {
        int first = host * slotsPerHost;
        ExchangeBlock block = blocks[first / ENTRIES_PER_BLOCK];
        int start = first % ENTRIES_PER_BLOCK;
        Arrays.fill(block.initialScores, start, start + slotsPerHost, Float.POSITIVE_INFINITY);
        if (host >= assignment.getHostCount()) {
            return;
        }
        IntList hostItems = assignment.getItems(host);
        hostItems.shuffle(random);
        // The pairs and triples consist of the first items, which should be those that move in any case.
        int movingCount = items.stayingItems == null
                ? hostItems.size()
                : items.stayingItems.partitionItems(hostItems, assignment.getHostType(host));
        int count = entries.enumerateSubsets(hostItems, first, slotsPerHost);
        entryCounts[host] = count;
        Arrays.fill(block.initialScores, start, start + count, -computeCost(host));
        for (int slot = 0; items.stayingItems != null && slot < count; slot++) {
            moveCosts[first + slot] = StayingItems.MOVE_COST * entries.countMembers(first + slot, movingCount);
            block.initialScores[start + slot] += moveCosts[first + slot];
        }
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            Arrays.fill(block.weights[dimension], start, start + count, weights[host][dimension]);
            int excess = assignment.getExcesses(host)[dimension];
            for (int slot = 0; slot < count; slot++) {
                int demand = entries.sums[(first + slot) * dimensionCount + dimension];
                block.demands[dimension][start + slot] = demand;
                block.remainingExcesses[dimension][start + slot] = excess - demand;
            }
        }
        unchargedWork += 100 + 4L * (count + hostItems.size()) * (dimensionCount + 1);
    }
}
