package io.roundpack.migration.columns;

import io.roundpack.migration.fleet.Fleet;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/** Rounds a relaxation: it fixes the heaviest columns, prices the rest again, and repeats. Some items may be left out. */
final class Dive {
    static final double TEMPERATURE = 0.04;

    private static final double PROXIMITY = 0.3;
    private static final int MASTER_STEP_COUNT = 30;
    private static final int PRICING_STEP_COUNT = 30;
    private static final int ITERATIONS_PER_STEP = 2;
    /** A step fixes one column for this many hosts whatever their weights, and more if the budget is short. */
    private static final int HOSTS_PER_FORCED_COLUMN = 100;
    /** A step fixes at most one column for this many hosts. */
    private static final int HOSTS_PER_COLUMN = 8;

    /** The steps get cheaper as the hosts get fewer, and many fix further columns with certain weights. */
    private static final double STEP_SPEEDUP = 3;

    private static final double MAX_FORCED_SHARE = 0.3;
    private static final double CERTAIN_WEIGHT = 0.9;
    private static final double WEIGHT_NOISE = 0.1;
    /** A column with less weight is dropped once it loses an item. */
    private static final double MIN_SHORTENED_WEIGHT = 0.01;

    private record Candidate(Column column, double score) {}

    private final int[] hostByItem;
    private final SeededRandom random;
    private final WorkBudget budget;
    private final BitSet closedHosts = new BitSet();
    private Relaxation relaxation;
    private int stayCount;

    /** Changes {@code relaxation}, and writes the host of each of its items, or none, to {@code hostByItem}. */
    Dive(Relaxation relaxation, int[] hostByItem, SeededRandom random, WorkBudget budget) {
        this.relaxation = relaxation;
        this.hostByItem = hostByItem;
        this.random = random;
        this.budget = budget;
        for (int item : relaxation.items) {
            hostByItem[item] = Fleet.NO_HOST;
        }
    }

    /**
     * Returns whether it reached the end. It takes larger steps to stay near its budget, and after an overrun it fixes all that it can at once.
     *
     * @param reserve the part of a host that is held back at first. It shrinks with the root of the hosts that are left
     * @param minStayCount it gives up if the relaxation cannot keep that many VMs, net of the ceilings of items left out
     */
    boolean fixColumns(double reserve, double minStayCount, int firstIterationCount) {
        int hostCount = relaxation.hostLimit;
        for (int iterationCount = firstIterationCount;
                relaxation.hostLimit > 0 && relaxation.items.length > 0;
                iterationCount = ITERATIONS_PER_STEP) {
            long initialWork = budget.getUsed();
            relaxation.reserve = reserve * Math.sqrt((relaxation.hostLimit - 1.0) / hostCount);
            for (int iteration = 0; iteration < iterationCount && !budget.isOverrun(); iteration++) {
                relaxation.improvePrices(TEMPERATURE, PROXIMITY, MASTER_STEP_COUNT, budget);
                relaxation.generateColumns(PRICING_STEP_COUNT, TEMPERATURE, random, budget);
            }
            if (stayCount + relaxation.estimateStayCount() < minStayCount) {
                return false;
            }
            relaxation.improvePrices(TEMPERATURE, PROXIMITY, MASTER_STEP_COUNT * 4 / 3, budget);
            if (budget.isOverrun()) {
                fixHeaviestColumns(relaxation.hostLimit);
                break;
            }
            double affordableStepCount = STEP_SPEEDUP
                    * iterationCount
                    / ITERATIONS_PER_STEP
                    * budget.getRemaining()
                    / (budget.getUsed() - initialWork);
            double forcedShare = budget.isExhausted()
                    ? MAX_FORCED_SHARE
                    : Math.max(1.0 / HOSTS_PER_FORCED_COLUMN, Math.min(MAX_FORCED_SHARE, 1 / affordableStepCount));
            int fixedCount = fixHeaviestColumns((int) (forcedShare * relaxation.hostLimit));
            if (fixedCount == 0) {
                break;
            }
            removeFixedColumns(fixedCount);
        }
        return true;
    }

    private int fixHeaviestColumns(int forcedCount) {
        List<Candidate> candidates = new ArrayList<>();
        long freeCount = relaxation.hostLimit
                - Arrays.stream(relaxation.hosts)
                        .filter(relaxation.restrictions::isRequired)
                        .count();
        for (int host : relaxation.hosts) {
            Candidate best = null;
            for (Column column : relaxation.getColumns(host)) {
                double score = column.weight * (1 + WEIGHT_NOISE * random.nextDouble());
                best = best == null || score > best.score() ? new Candidate(column, score) : best;
            }
            if (best != null && (freeCount > 0 || relaxation.restrictions.isRequired(host))) {
                candidates.add(best);
            }
        }
        candidates.sort(Comparator.comparingDouble(candidate -> -candidate.score()));
        int fixedCount = 0;
        for (Candidate candidate : candidates) {
            Column column = candidate.column();
            boolean isRequired = relaxation.restrictions.isRequired(column.host);
            if (fixedCount > forcedCount
                    && (fixedCount > relaxation.hostLimit / HOSTS_PER_COLUMN || column.weight < CERTAIN_WEIGHT)) {
                break;
            }
            if ((isRequired || freeCount > 0)
                    && Arrays.stream(column.items).allMatch(item -> hostByItem[item] == Fleet.NO_HOST)) {
                fixColumn(column);
                fixedCount++;
                freeCount -= isRequired ? 0 : 1;
            }
        }
        return fixedCount;
    }

    /** An item without a price is covered anyway, so it is left for its origin while that is open. */
    private void fixColumn(Column column) {
        for (int item : column.items) {
            int origin = relaxation.model.fleet.getOrigin(item);
            int count = relaxation.model.countStayingVms(item, column.host);
            if (count > 0
                    || relaxation.getColumns(origin).isEmpty()
                    || closedHosts.get(origin)
                    || relaxation.prices[item] > TEMPERATURE
                    || relaxation.restrictions.isFixed(item)) {
                hostByItem[item] = column.host;
                stayCount += count;
            }
        }
        closedHosts.set(column.host);
    }

    private void removeFixedColumns(int fixedCount) {
        Relaxation rest = relaxation.selectPart(
                Arrays.stream(relaxation.items)
                        .filter(item -> hostByItem[item] == Fleet.NO_HOST)
                        .toArray(),
                Arrays.stream(relaxation.hosts)
                        .filter(host -> !closedHosts.get(host))
                        .toArray(),
                relaxation.hostLimit - fixedCount);
        long work = 5000 + 3L * hostByItem.length;
        for (int host : rest.hosts) {
            for (Column column : relaxation.getColumns(host)) {
                if (isIntact(column)) {
                    rest.addColumn(column);
                } else if (column.weight > MIN_SHORTENED_WEIGHT) {
                    rest.addColumn(host, column.items);
                }
                work += 100 + 4L * column.items.length;
            }
        }
        budget.charge(work);
        relaxation = rest;
    }

    private boolean isIntact(Column column) {
        for (int item : column.items) {
            if (hostByItem[item] != Fleet.NO_HOST) {
                return false;
            }
        }
        return true;
    }
}
