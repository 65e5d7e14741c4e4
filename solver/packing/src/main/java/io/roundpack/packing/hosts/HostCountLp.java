package io.roundpack.packing.hosts;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.ImmutableDoubleArray;
import io.roundpack.packing.node.AvailableHosts;
import io.roundpack.packing.node.HostCut;
import io.roundpack.packing.simplex.DualSimplex;
import io.roundpack.packing.simplex.LinearProgram;
import io.roundpack.packing.simplex.SparseVectors;
import io.roundpack.search.WorkBudget;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The LP that minimizes the cost of the hosts within bounds on their counts, subject to cuts. Its results are only proposals. */
final class HostCountLp {
    /** The cost of violating the cuts by one host. It makes the LP feasible, and its duals finite. */
    private static final double VIOLATION_COST = 1e6;

    private static final int ITERATIONS_PER_ROW = 50;
    /** The simplex takes a step over all columns for each one that it raises, so from this count on, equal types share a column. */
    private static final int MIN_MERGED_TYPE_COUNT = 500;

    /** Of the rows times the square of the columns, which the simplex needs. Above it, similar types share a column too. */
    private static final double MAX_STEP_WORK = 1e9;

    /** The bits of a coefficient's mantissa in which similar types agree, in the order in which they are tried. */
    private static final int[] MANTISSA_BIT_COUNTS = {8, 6, 5, 4, 3, 2};

    private static final int DOUBLE_MANTISSA_BIT_COUNT = 52;

    private static final double MAX_MULTIPLIER = 0x1p60;

    /** By host type. */
    final double[] counts;

    /** By cut. Non-negative integers in proportion to the duals. */
    final long[] multipliers;

    /** By cut, how far {@link #counts} exceed it, in hosts. */
    final double[] surpluses;

    /** The counts n have a sum of n(t) coefficients(t) of at least {@code total}. */
    private record Row(double[] coefficients, double total) {}

    HostCountLp(AvailableHosts hosts, List<HostCut> cuts, CountRanges ranges, WorkBudget budget) {
        int[] minCounts = ranges.minCounts;
        int[] maxCounts = ranges.maxCounts;
        List<Row> constraints = listRows(cuts, ranges);
        int rowCount = constraints.size();
        double[] scales = new double[rowCount];
        double[] demands = new double[rowCount];
        double[][] rows = new double[rowCount][];
        double maxActivity = 1 + Arrays.stream(maxCounts).sum();
        for (int row = 0; row < rowCount; row++) {
            rows[row] = constraints.get(row).coefficients;
            double deficit = constraints.get(row).total;
            scales[row] = 1;
            for (int hostType = 0; hostType < minCounts.length; hostType++) {
                deficit -= minCounts[hostType] * rows[row][hostType];
                scales[row] =
                        Math.max(scales[row], minCounts[hostType] < maxCounts[hostType] ? rows[row][hostType] : 0);
            }
            demands[row] = -Doubles.constrainToRange(
                    deficit / scales[row], hosts.getSupply().hasCosts() ? -maxActivity : -1, maxActivity);
        }
        // The columns are the rows' surpluses, the counts above their minimum, and the violation.
        int[] firstTypes = findFirstSimilarTypes(hosts, rows, minCounts.length);
        int columnCount = rowCount + (int) Arrays.stream(firstTypes).distinct().count() + 1;
        double[] costs = new double[columnCount];
        double[] upperBounds = new double[columnCount];
        Arrays.fill(upperBounds, 3 * maxActivity);
        SparseVectors columns = new SparseVectors();
        for (int row = 0; row < rowCount; row++) {
            columns.addEntry(row, 1);
            columns.finishVector();
        }
        int[] freeCounts = new int[minCounts.length];
        for (int hostType = 0; hostType < minCounts.length; hostType++) {
            freeCounts[firstTypes[hostType]] += maxCounts[hostType] - minCounts[hostType];
        }
        int[] columnByType = new int[minCounts.length];
        for (int hostType = 0, column = rowCount; hostType < minCounts.length; hostType++) {
            if (firstTypes[hostType] != hostType) {
                columnByType[hostType] = columnByType[firstTypes[hostType]];
                continue;
            }
            columnByType[hostType] = column;
            costs[column] = hosts.getRelativeCost(hostType);
            upperBounds[column++] = freeCounts[hostType];
            for (int row = 0; row < rowCount && freeCounts[hostType] > 0; row++) {
                if (rows[row][hostType] != 0) {
                    columns.addEntry(row, -rows[row][hostType] / scales[row]);
                }
            }
            columns.finishVector();
        }
        IntStream.range(0, rowCount).forEach(row -> columns.addEntry(row, -1));
        columns.finishVector();
        costs[columnCount - 1] = VIOLATION_COST;
        double[] weights = new double[rowCount];
        Arrays.fill(weights, 1);
        DualSimplex simplex = new DualSimplex(
                new LinearProgram(columns, costs, upperBounds, demands),
                IntStream.range(0, rowCount).toArray(),
                weights,
                budget);
        simplex.solveLp(Double.POSITIVE_INFINITY, ITERATIONS_PER_ROW * rowCount + 2 * columnCount, budget);
        budget.charge(5_000 + 30L * rowCount * columnCount);

        double[] values = simplex.computeValues();
        surpluses = Arrays.copyOf(values, cuts.size());
        counts = new double[minCounts.length];
        for (int hostType = counts.length - 1; hostType >= 0; hostType--) {
            double value = values[columnByType[hostType]];
            double share = firstTypes[hostType] == hostType
                    ? value
                    : Doubles.constrainToRange(value, 0, maxCounts[hostType] - minCounts[hostType]);
            values[columnByType[hostType]] -= share;
            counts[hostType] = minCounts[hostType] + share;
        }
        double[] duals = new double[cuts.size()];
        Arrays.setAll(duals, row -> -simplex.getDual(row) > 1e-9 ? -simplex.getDual(row) / scales[row] : 0);
        double maxDual = Math.max(Double.MIN_NORMAL, Doubles.max(duals));
        multipliers = Arrays.stream(duals)
                .mapToLong(dual -> (long) (dual / maxDual * MAX_MULTIPLIER))
                .toArray();
    }

    /** Returns for each host type the one whose column it shares. A cut is tested exactly, so an inexact column can only weaken a bound. */
    private static int[] findFirstSimilarTypes(AvailableHosts hosts, double[][] rows, int typeCount) {
        int[] firstTypes = findFirstEqualTypes(hosts, rows, typeCount, DOUBLE_MANTISSA_BIT_COUNT);
        for (int bitCount : MANTISSA_BIT_COUNTS) {
            double columnCount = (double) Arrays.stream(firstTypes).distinct().count();
            if (typeCount < MIN_MERGED_TYPE_COUNT || rows.length * columnCount * columnCount <= MAX_STEP_WORK) {
                break;
            }
            firstTypes = findFirstEqualTypes(hosts, rows, typeCount, bitCount);
        }
        return firstTypes;
    }

    private static double truncateMantissa(double value, int bitCount) {
        return Double.longBitsToDouble(
                Double.doubleToLongBits(value) & (-1L << (DOUBLE_MANTISSA_BIT_COUNT - bitCount)));
    }

    /** Returns for each host type the first one whose cost and coefficients agree in {@code bitCount} bits, or itself if there are few types. */
    private static int[] findFirstEqualTypes(AvailableHosts hosts, double[][] rows, int typeCount, int bitCount) {
        int[] firstTypes = IntStream.range(0, typeCount).toArray();
        Map<ImmutableDoubleArray, Integer> firstTypeByColumn = new HashMap<>();
        for (int hostType = 1; hostType < typeCount && typeCount >= MIN_MERGED_TYPE_COUNT; hostType++) {
            ImmutableDoubleArray.Builder column = ImmutableDoubleArray.builder(rows.length + 1);
            for (double[] row : rows) {
                column.add(truncateMantissa(row[hostType], bitCount));
            }
            firstTypes[hostType] = firstTypeByColumn.merge(
                    column.add(truncateMantissa(hosts.getRelativeCost(hostType), bitCount))
                            .build(),
                    hostType,
                    Math::min);
        }
        return firstTypes;
    }

    /** Returns a row for each cut, and then for each limit of a cost class that its types' ranges do not imply. */
    private static List<Row> listRows(List<HostCut> cuts, CountRanges ranges) {
        List<Row> rows = new ArrayList<>();
        for (HostCut cut : cuts) {
            rows.add(new Row(
                    cut.thresholds().stream()
                            .mapToDouble(BigInteger::doubleValue)
                            .toArray(),
                    cut.total().doubleValue()));
        }
        int[] lowest = ranges.sumByClass(ranges.minCounts);
        int[] highest = ranges.sumByClass(ranges.maxCounts);
        for (int index = 1; index < lowest.length; index++) {
            if (ranges.minClassCounts[index] > lowest[index]) {
                rows.add(createClassRow(ranges, index, 1, ranges.minClassCounts[index]));
            }
            if (ranges.maxClassCounts[index] < highest[index]) {
                rows.add(createClassRow(ranges, index, -1, ranges.maxClassCounts[index]));
            }
        }
        return rows;
    }

    private static Row createClassRow(CountRanges ranges, int classIndex, int sign, int limit) {
        return new Row(
                Arrays.stream(ranges.classByType)
                        .mapToDouble(index -> index == classIndex ? sign : 0)
                        .toArray(),
                sign * limit);
    }
}
