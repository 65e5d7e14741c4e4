package io.roundpack.packing.lp;

import static io.roundpack.model.HostSupply.UNLIMITED_TYPE;
import static java.util.Objects.requireNonNull;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Alternates heuristic pricing and the proximal master on one node. */
public final class ColumnGeneration {
    private static final int MAX_COLUMNS_PER_TYPE = 12;
    private static final int KEPT_COLUMNS_PER_TYPE = 8;
    private static final int MAX_VIOLATED_PATTERNS_PER_TYPE = 2;
    private static final double MIN_COLUMN_DUAL_VALUE = 0.99;
    private static final int CENTER_UPDATE_COUNT = 12;
    private static final int MAX_MOVE_COUNT = 10;
    private static final double FINAL_STEP_SIZE = 0.001;
    private static final int COLUMN_COPY_WORK = 100;
    private static final long MAX_OVERRUN_WORK_PER_MOVE = 25_000;

    /** One in this many walks moves its start to a random host type. */
    private static final int TRANSFER_PERIOD = 4;

    /** With few item types, each walks several times, so that a pass has about this many walks for each host type. */
    private static final int WALKS_PER_HOST_TYPE = 8;

    private static final int MAX_WALKS_PER_TYPE = 16;

    private final PackingNode node;
    private final SeededRandom random;
    private final MasterColumns columns;
    private final Set<Pattern> violatedPatterns = new LinkedHashSet<>();
    private final double[] prices;
    private final double[] thresholds;

    /** The host types of which the node has a host left. */
    private final int[] availableHostTypes;

    /** One for each item type and each existing host type. */
    private final int rowCount;

    private final ProximalMaster master;
    private @Nullable SimplexMaster simplex;
    private double maxDualValue = Double.POSITIVE_INFINITY;

    /** Starts from {@code start}, whose columns must be feasible at {@code node}. */
    public ColumnGeneration(PackingNode node, WarmStart start, SeededRandom random) {
        this(node, start, null, random);
    }

    /** As the other constructor, with a bonus for staying unless {@code stays} is null. The dual objective then underestimates the hosts. */
    public ColumnGeneration(PackingNode node, WarmStart start, @Nullable StayRows stays, SeededRandom random) {
        columns = new MasterColumns(stays);
        this.node = node;
        this.random = random;
        prices = start.copyPrices();
        thresholds = start.copyThresholds();
        thresholds[UNLIMITED_TYPE] = node.getHosts().getAddedHostCost();
        availableHostTypes = IntStream.range(0, thresholds.length)
                .filter(hostType -> node.getHosts().getMaxCount(hostType) > 0)
                .toArray();
        rowCount = prices.length + thresholds.length - 1;
        columns.replaceColumns(start.getColumns());
        master = new ProximalMaster(node, columns, prices, thresholds, random);
    }

    /**
     * Keeps each price at or below its limit. Only the types with an infinite one need to be covered, and start walks.
     *
     * @param maxPrices by type
     */
    public void limitPrices(double[] maxPrices) {
        master.priceLimits = new PriceLimits(maxPrices);
    }

    /** Adds a feasible pattern and returns whether it is new. */
    public boolean addColumn(Pattern pattern) {
        return columns.add(pattern, 0);
    }

    /** Adds a feasible pattern that exact pricing found. Walks would hardly find it again, so the master never drops it. */
    public void addViolatedPattern(Pattern pattern) {
        addColumn(pattern);
        if (violatedPatterns.size() < MAX_VIOLATED_PATTERNS_PER_TYPE * rowCount) {
            violatedPatterns.add(pattern);
        }
    }

    /** Adds {@code penalties} to all later solves of the proximal master. Its solution then no longer covers the types with patterns. */
    public void addPenalties(PenaltyColumns penalties) {
        master.penalties = penalties;
    }

    /** Returns the patterns of {@link #addViolatedPattern}, oldest first. */
    public List<Pattern> getViolatedPatterns() {
        return List.copyOf(violatedPatterns);
    }

    /**
     * Runs one pricing pass and one master solve.
     *
     * @param stepSize the relative price change of an uncovered type per center update
     * @param moveCount the length of the pricing walk for each type
     */
    public void runIteration(double stepSize, int moveCount, WorkBudget budget) {
        generateColumns(moveCount, budget);
        solveMaster(stepSize, CENTER_UPDATE_COUNT, budget);
    }

    /**
     * Runs at least one iteration, with a falling step size, and returns their number. Small nodes stop before {@code budget} is
     * exhausted.
     *
     * @param priorIterationCount the iterations behind the warm start
     */
    public int runIterations(double firstStepSize, int priorIterationCount, WorkBudget budget) {
        int maxCount = 100 + node.getTypeCount();
        double totalWork = Math.max(1, budget.getRemaining());
        int count = 0;
        do {
            // Shifting dual value between resources needs large steps, and precise prices need small ones.
            double progress = Math.max(1 - budget.getRemaining() / totalWork, (double) count / maxCount);
            double stepSize = firstStepSize * StrictMath.pow(FINAL_STEP_SIZE / firstStepSize, progress * progress);
            int iteration = priorIterationCount + count;
            // While the columns are poor, long walks are wasted.
            generateColumns(Math.min(MAX_MOVE_COUNT, 1 + iteration / 30), budget);
            solveMaster(stepSize, Math.min(CENTER_UPDATE_COUNT, 8 + iteration / 10), budget);
        } while (++count < maxCount && !budget.isExhausted());
        return count;
    }

    /** Walks once for each type, from one of its columns drawn in proportion to their values. A pass may exceed {@code budget}, but skips its remaining walks once it has done so by several times its usual work. */
    public void generateColumns(int moveCount, WorkBudget budget) {
        int[] startColumns = new int[prices.length];
        double[] coverage = new double[prices.length];
        for (int column = 0; column < columns.size(); column++) {
            double value = columns.values[column];
            for (int entry = columns.offsets[column]; value > 0 && entry < columns.offsets[column + 1]; entry++) {
                int type = columns.entries[entry];
                coverage[type] += value;
                if (random.nextDouble() * coverage[type] <= value) {
                    startColumns[type] = column;
                }
            }
        }
        HeuristicPricer pricer = new HeuristicPricer(node, prices, random);
        StayPricer stayPricer = columns.stays == null ? null : new StayPricer(pricer, columns.stays, random);
        maxDualValue = 0;
        int walkCount = node.hasHostTypes()
                ? Math.min(MAX_WALKS_PER_TYPE, 1 + WALKS_PER_HOST_TYPE * availableHostTypes.length / prices.length)
                : 1;
        long overrunWork = MAX_OVERRUN_WORK_PER_MOVE * moveCount * walkCount * prices.length;
        long initialWork = budget.getUsed();
        long remainingWork = budget.getRemaining();
        for (int type = 0; type < prices.length; type++) {
            WorkBudget.checkInterrupt();
            if (master.priceLimits != null && master.priceLimits.hasLimit(type)) {
                continue;
            }
            for (int walk = 0; walk < walkCount && node.getCount(type) > 0; walk++) {
                boolean isCovered = coverage[type] > 0;
                Pattern start = isCovered ? columns.getPattern(startColumns[type]) : Pattern.of(type);
                int hostType = node.hasHostTypes() ? selectHostType(type, start, isCovered) : UNLIMITED_TYPE;
                if (hostType < 0) {
                    break;
                }
                if (!isCovered) {
                    start = start.withHostType(hostType);
                    addColumn(start);
                }
                if (budget.getUsed() - initialWork - overrunWork > remainingWork) {
                    continue;
                }
                if (stayPricer != null) {
                    stayPricer.walk(
                            start,
                            hostType,
                            thresholds,
                            type,
                            moveCount,
                            isCovered ? MIN_COLUMN_DUAL_VALUE : 0,
                            budget,
                            this::addColumn);
                } else {
                    double threshold = thresholds[hostType];
                    double minDualValue = isCovered ? MIN_COLUMN_DUAL_VALUE * threshold : 0;
                    double dualValue = pricer.walk(
                            start, hostType, threshold, type, moveCount, minDualValue, budget, this::addColumn);
                    maxDualValue = Math.max(maxDualValue, dualValue - (threshold - 1));
                }
            }
        }
    }

    /** Returns an available host type that admits {@code type}, or -1 if there is none. */
    private int selectHostType(int type, Pattern start, boolean isCovered) {
        if (isCovered && node.getHosts().getMaxCount(start.getHostType()) > 0 && random.nextInt(TRANSFER_PERIOD) > 0) {
            return start.getHostType();
        }
        int offset = random.nextInt(availableHostTypes.length);
        for (int count = 0; count < availableHostTypes.length; count++) {
            int hostType = availableHostTypes[(offset + count) % availableHostTypes.length];
            if (node.admitsType(hostType, type)) {
                return hostType;
            }
        }
        return -1;
    }

    /** Runs {@code updateCount} center updates of the master on the columns so far. */
    public void solveMaster(double stepSize, int updateCount, WorkBudget budget) {
        simplex = null;
        master.solveLp(stepSize, updateCount, budget);
        if (columns.size() > MAX_COLUMNS_PER_TYPE * rowCount) {
            budget.charge((long) COLUMN_COPY_WORK * columns.size());
            columns.replaceColumns(columns.selectBest(prices, thresholds, KEPT_COLUMNS_PER_TYPE * rowCount));
            violatedPatterns.forEach(this::addColumn);
        }
    }

    /** Solves the master on the columns so far to a vertex. The work grows with the cube of the type count. */
    public void solveMasterExactly(WorkBudget budget) {
        if (simplex == null) {
            simplex = new SimplexMaster(node, columns, prices, thresholds, random);
        }
        simplex.solveLp(budget);
    }

    /** Returns the dual objective: an estimate of the LP value, not a bound. */
    public double getObjective() {
        return WarmStart.computeObjective(node, prices, thresholds);
    }

    /** Returns the highest dual value that the last pricing pass found, as if every threshold were 1. */
    public double getMaxDualValue() {
        return maxDualValue;
    }

    /**
     * Adds {@code changes} to the prices that have a limit. Each other price falls by what its columns have gained on average, so
     * that the solution stays nearly optimal.
     */
    public void shiftLimitedPrices(double[] changes) {
        PriceLimits limits = requireNonNull(master.priceLimits);
        for (int column = 0; column < columns.size(); column++) {
            double change = 0;
            int unlimitedCount = 0;
            for (int entry = columns.offsets[column]; entry < columns.offsets[column + 1]; entry++) {
                boolean hasLimit = limits.hasLimit(columns.entries[entry]);
                change += hasLimit ? changes[columns.entries[entry]] : 0;
                unlimitedCount += hasLimit ? 0 : 1;
            }
            for (int entry = columns.offsets[column]; entry < columns.offsets[column + 1]; entry++) {
                int type = columns.entries[entry];
                if (!limits.hasLimit(type)) {
                    prices[type] -= columns.values[column] * change / unlimitedCount / node.getCount(type);
                }
            }
        }
        Arrays.setAll(prices, type -> Math.max(0, prices[type] + (limits.hasLimit(type) ? changes[type] : 0)));
    }

    /** Returns how many copies of each type the solution holds. */
    public double[] computeCoverage() {
        double[] coverage = new double[prices.length];
        for (int column = 0; column < columns.size(); column++) {
            for (int entry = columns.offsets[column]; entry < columns.offsets[column + 1]; entry++) {
                coverage[columns.entries[entry]] += columns.values[column];
            }
        }
        return coverage;
    }

    public double[] copyPrices() {
        return prices.clone();
    }

    /** Returns the prices and the best columns, at most {@code columnsPerType} times the row count. */
    public WarmStart createSnapshot(int columnsPerType) {
        return new WarmStart(columns.selectBest(prices, thresholds, columnsPerType * rowCount), prices, thresholds);
    }
}
