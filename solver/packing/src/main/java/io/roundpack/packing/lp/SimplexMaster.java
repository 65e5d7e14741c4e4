package io.roundpack.packing.lp;

import static io.roundpack.model.HostSupply.UNLIMITED_TYPE;

import io.roundpack.packing.node.AvailableHosts;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Solves the covering LP to a vertex by the primal simplex method with a dense basis inverse. A pivot is quadratic in
 * the row count, so it suits nodes of a few hundred types. Columns may be added between solves but not removed.
 *
 * <p>The rows of the item types come first. Each existing host type has two more: its negated count is at least its negated
 * maximum, and its count is at least its minimum.
 */
final class SimplexMaster {
    private static final double TOLERANCE = 1e-9;
    private static final double MIN_PIVOT = 1e-7;
    /** Random right-hand sides prevent degenerate pivots. They do not change which prices are feasible. */
    private static final double PERTURBATION = 1e-6;

    private static final int MAX_PIVOTS_PER_ROW = 50;

    private final AvailableHosts hosts;
    private final MasterColumns columns;
    private final double[] prices;
    private final double[] thresholds;

    /** The duals of the rows of the host types. */
    private final double[] hostDuals;

    private final int[] rowTypes;
    private final int[] rowByType;
    private final double[][] inverse;
    /** A column, or the complement of a row for that row's surplus. */
    private final int[] basis;

    private final double[] basicValues;
    private final double[] direction;
    private int cursor;
    private long work;

    /** Starts from the basis of single-copy hosts and pivots toward the current values of {@code columns}. */
    SimplexMaster(PackingNode node, MasterColumns columns, double[] prices, double[] thresholds, SeededRandom random) {
        this.thresholds = thresholds;
        hosts = node.getHosts();
        hostDuals = new double[2 * (thresholds.length - 1)];
        this.columns = columns;
        this.prices = prices;
        rowTypes = IntStream.range(0, prices.length)
                .filter(type -> node.getCount(type) > 0)
                .toArray();
        rowByType = new int[prices.length];
        basis = new int[rowTypes.length + hostDuals.length];
        inverse = new double[basis.length][basis.length];
        basicValues = new double[basis.length];
        direction = new double[basis.length];
        Arrays.fill(prices, 0);
        for (int row = 0; row < rowTypes.length; row++) {
            Pattern single = Pattern.of(rowTypes[row]);
            columns.add(single, 0);
            rowByType[rowTypes[row]] = row;
            inverse[row][row] = 1;
            basis[row] = columns.getIndex(single);
            basicValues[row] = node.getCount(rowTypes[row]) - PERTURBATION * random.nextDouble();
            prices[rowTypes[row]] = thresholds[UNLIMITED_TYPE];
        }
        for (int hostType = 1; hostType < thresholds.length; hostType++) {
            addHostRows(hostType, random);
        }
        int[] support = IntStream.range(0, columns.size())
                .filter(column -> columns.values[column] > 0)
                .toArray();
        for (int pivotCount = 0; pivotCount < 2 * support.length; pivotCount++) {
            int entering = support[0];
            double bestGain = 0;
            for (int column : support) {
                double gain = computeGain(column);
                if (gain > bestGain) {
                    bestGain = gain;
                    entering = column;
                }
            }
            if (bestGain <= TOLERANCE || !applyPivot(entering, bestGain)) {
                break;
            }
        }
    }

    /** Empty hosts meet the minimum, and the surplus of the maximum is basic. */
    private void addHostRows(int hostType, SeededRandom random) {
        int maxRow = getMaxRow(hostType);
        int minRow = maxRow + 1;
        Pattern empty = Pattern.of().withHostType(hostType);
        columns.add(empty, 0);
        basis[minRow] = columns.getIndex(empty);
        basis[maxRow] = ~maxRow;
        inverse[minRow][minRow] = 1;
        inverse[maxRow][maxRow] = -1;
        inverse[maxRow][minRow] = -1;
        basicValues[minRow] = hosts.getMinCount(hostType) + PERTURBATION * random.nextDouble();
        basicValues[maxRow] =
                hosts.getMaxCount(hostType) - hosts.getMinCount(hostType) + PERTURBATION * random.nextDouble();
        hostDuals[minRow - rowTypes.length] = hosts.getRelativeCost(hostType);
        thresholds[hostType] = 0;
    }

    /** Returns the row of the maximum of an existing host type. That of its minimum follows. */
    private int getMaxRow(int hostType) {
        return rowTypes.length + 2 * (hostType - 1);
    }

    /** Updates the prices, the thresholds and the values of the columns in place. */
    void solveLp(WorkBudget budget) {
        int pivotCount = 0;
        while (pivotCount < MAX_PIVOTS_PER_ROW * basis.length && improveBasis()) {
            pivotCount++;
        }
        Arrays.fill(columns.values, 0);
        for (int row = 0; row < basis.length; row++) {
            if (basis[row] >= 0) {
                columns.values[basis[row]] = Math.max(0, basicValues[row]);
            }
        }
        budget.charge(work);
        work = 0;
    }

    /** Pivots on the best variable of the next block that has an improving one. Returns false at the optimum. */
    private boolean improveBasis() {
        int variableCount = basis.length + columns.size();
        int entering = 0;
        double bestGain = TOLERANCE;
        for (int scanned = 0;
                scanned < variableCount && (scanned < 8 * basis.length || bestGain == TOLERANCE);
                scanned++) {
            cursor = cursor + 1 < columns.size() ? cursor + 1 : -basis.length;
            double gain = computeGain(cursor);
            if (gain > bestGain) {
                bestGain = gain;
                entering = cursor;
            }
        }
        return bestGain > TOLERANCE && applyPivot(entering, bestGain);
    }

    /** Returns the negated reduced cost. */
    private double computeGain(int variable) {
        work += 5;
        if (variable >= 0) {
            return columns.computeDualValue(variable, prices) - thresholds[columns.hostTypes[variable]];
        }
        return ~variable < rowTypes.length ? -prices[rowTypes[~variable]] : -hostDuals[~variable - rowTypes.length];
    }

    private boolean applyPivot(int entering, double gain) {
        int leavingRow = -1;
        double minRatio = Double.POSITIVE_INFINITY;
        for (int row = 0; row < basis.length; row++) {
            direction[row] = multiplyColumn(inverse[row], entering);
            if (direction[row] > MIN_PIVOT && basicValues[row] < minRatio * direction[row]) {
                minRatio = basicValues[row] / direction[row];
                leavingRow = row;
            }
        }
        if (leavingRow < 0) {
            return false;
        }
        double[] pivotRow = inverse[leavingRow];
        double scale = 1 / direction[leavingRow];
        for (int index = 0; index < rowTypes.length; index++) {
            pivotRow[index] *= scale;
            prices[rowTypes[index]] -= gain * pivotRow[index];
        }
        for (int index = 0; index < hostDuals.length; index++) {
            pivotRow[rowTypes.length + index] *= scale;
            hostDuals[index] -= gain * pivotRow[rowTypes.length + index];
        }
        for (int hostType = 1; hostType < thresholds.length; hostType++) {
            thresholds[hostType] =
                    hosts.getRelativeCost(hostType) + hostDuals[2 * hostType - 2] - hostDuals[2 * hostType - 1];
        }
        for (int row = 0; row < basis.length; row++) {
            if (row != leavingRow && Math.abs(direction[row]) > 1e-13) {
                subtractMultiple(inverse[row], pivotRow, direction[row]);
                basicValues[row] = Math.max(0, basicValues[row] - minRatio * direction[row]);
                work += 20 + pivotRow.length / 4;
            }
        }
        basis[leavingRow] = entering;
        basicValues[leavingRow] = minRatio;
        work += 10L * basis.length;
        return true;
    }

    private double multiplyColumn(double[] inverseRow, int variable) {
        if (variable < 0) {
            return -inverseRow[~variable];
        }
        int hostType = columns.hostTypes[variable];
        double sum =
                hostType == UNLIMITED_TYPE ? 0 : inverseRow[getMaxRow(hostType) + 1] - inverseRow[getMaxRow(hostType)];
        for (int entry = columns.offsets[variable]; entry < columns.offsets[variable + 1]; entry++) {
            sum += inverseRow[rowByType[columns.entries[entry]]];
        }
        return sum;
    }

    private static void subtractMultiple(double[] target, double[] source, double factor) {
        for (int index = 0; index < target.length; index++) {
            target[index] -= factor * source[index];
        }
    }
}
