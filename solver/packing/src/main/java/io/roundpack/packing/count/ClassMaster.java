package io.roundpack.packing.count;

import com.google.common.primitives.Ints;
import io.roundpack.packing.lp.HeuristicPricer;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.packing.CountRow;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The pattern LP with aggregated rows, so that its size does not depend on the number of VMs. A type's price is that of its
 * size class, plus a linear price of its demands and one for each of its large conflict groups. The primal simplex method
 * solves it inside a box around the previous prices.
 */
public final class ClassMaster {
    private static final double TOLERANCE = 1e-6;
    private static final int MAX_GROUP_COUNT = 12;
    private static final int MOVE_COUNT = 4;

    private record Column(Pattern pattern, int[] rows, double[] values) {}

    private final PackingNode node;
    private final SeededRandom random;
    private final int rowCount;
    private final double[][] featuresByType;
    private final int[][] rowsByType;
    private final List<Column> columns = new ArrayList<>();
    private final Set<Pattern> patterns = new HashSet<>();
    private final double[][] inverse;
    private final double[] basicValues;

    /** A column, or the complement of twice a row (plus 1 if negated) for the unit vectors that form the box. */
    private final int[] basis;

    private final double[] duals;
    private final double[] center;
    private double radius;

    public ClassMaster(PackingNode node, int classCount, SeededRandom random, WorkBudget budget) {
        this.node = node;
        this.random = random;
        int[] classes = listClasses(classCount, budget);
        Map<Integer, Integer> groupSizes = new TreeMap<>();
        for (int type = 0; type < classes.length; type++) {
            for (int group : node.getConflictGroups(type)) {
                groupSizes.merge(group, node.getCount(type), Integer::sum);
            }
        }
        List<Integer> groups = groupSizes.keySet().stream()
                .sorted(Comparator.comparingInt(group -> -groupSizes.getOrDefault(group, 0)))
                .limit(MAX_GROUP_COUNT)
                .toList();
        int dimensionCount = node.getDimensionCount();
        rowCount = dimensionCount + groups.size() + Ints.max(classes) + 1;
        rowsByType = new int[classes.length][];
        featuresByType = new double[classes.length][];
        basicValues = new double[rowCount];
        for (int type = 0; type < classes.length; type++) {
            List<Integer> rows =
                    new ArrayList<>(IntStream.range(0, dimensionCount).boxed().toList());
            rows.add(dimensionCount + groups.size() + classes[type]);
            Arrays.stream(node.getConflictGroups(type))
                    .filter(groups::contains)
                    .forEach(group -> rows.add(dimensionCount + groups.indexOf(group)));
            rowsByType[type] = Ints.toArray(rows);
            featuresByType[type] = new double[rows.size()];
            for (int index = 0; index < rows.size(); index++) {
                featuresByType[type][index] = index < dimensionCount ? node.getRelativeDemand(type, index) : 1;
                basicValues[rows.get(index)] += node.getCount(type) * featuresByType[type][index];
            }
        }
        inverse = new double[rowCount][rowCount];
        basis = new int[rowCount];
        duals = new double[rowCount];
        center = new double[rowCount];
        int fullest = 0;
        for (int row = 0; row < rowCount; row++) {
            inverse[row][row] = 1;
            basicValues[row] *= 1 + 1e-6 * random.nextDouble();
            basis[row] = ~(2 * row);
            fullest = row < dimensionCount && basicValues[row] > basicValues[fullest] ? row : fullest;
        }
        duals[fullest] = 1;
        center[fullest] = 1;
    }

    /** Cuts the hierarchy of size classes where its classes hold the most volume. */
    private int[] listClasses(int classCount, WorkBudget budget) {
        double[] volumes = WarmStart.createCold(node).copyPrices();
        SizeClasses hierarchy = new SizeClasses(PriceVector.roundPrices(node, volumes, List.of()), budget);
        double[] sums = new double[hierarchy.order.length + 1];
        for (int index = 0; index < hierarchy.order.length; index++) {
            sums[index + 1] = sums[index] + volumes[hierarchy.order[index]];
        }
        BitSet boundaries = new BitSet();
        List<CountRow> ranges = hierarchy.rows.stream()
                .filter(row -> row.getWeightsCount() == 0)
                .sorted(Comparator.comparingDouble(row -> sums[row.getStart()] - sums[row.getEnd()]))
                .toList();
        for (int index = 0; index < ranges.size() && boundaries.cardinality() < classCount; index++) {
            boundaries.set(ranges.get(index).getStart());
            boundaries.set(ranges.get(index).getEnd());
        }
        int[] classes = new int[node.getTypeCount()];
        for (int index = 0, label = -1; index < hierarchy.order.length; index++) {
            label += boundaries.get(index) || index == 0 ? 1 : 0;
            classes[hierarchy.order[index]] = label;
        }
        return classes;
    }

    public double[] computePrices() {
        double[] prices = new double[rowsByType.length];
        for (int type = 0; type < prices.length; type++) {
            prices[type] = Math.max(0, computeDotProduct(rowsByType[type], featuresByType[type], duals));
        }
        return prices;
    }

    public void addColumn(Pattern pattern) {
        if (patterns.add(pattern)) {
            double[] sums = new double[rowCount];
            for (int type : pattern.toArray()) {
                for (int index = 0; index < rowsByType[type].length; index++) {
                    sums[rowsByType[type][index]] += featuresByType[type][index];
                }
            }
            int[] rows =
                    IntStream.range(0, rowCount).filter(row -> sums[row] != 0).toArray();
            columns.add(new Column(
                    pattern,
                    rows,
                    Arrays.stream(rows).mapToDouble(row -> sums[row]).toArray()));
        }
    }

    /** Walks once for each row, from its basic column or a random type. Returns the highest dual value found. */
    public double generateColumns(WorkBudget budget) {
        HeuristicPricer pricer = new HeuristicPricer(node, computePrices(), random, null);
        double maxDualValue = 0;
        for (int row = 0; row < 2 * rowCount; row++) {
            Pattern start = row < rowCount && basis[row] >= 0
                    ? columns.get(basis[row]).pattern()
                    : Pattern.of(random.nextInt(rowsByType.length));
            int anchor = start.getType(random.nextInt(start.size()));
            maxDualValue = Math.max(maxDualValue, pricer.walk(start, anchor, MOVE_COUNT, 1, budget, this::addColumn));
        }
        return maxDualValue;
    }

    /** Solves the master with each dual within {@code newRadius} of its present value. */
    public void solveMaster(double newRadius, WorkBudget budget) {
        Arrays.setAll(center, row -> Math.max(center[row] - radius, Math.min(center[row] + radius, duals[row])));
        radius = newRadius;
        Arrays.fill(duals, 0);
        for (int index = 0; index < rowCount; index++) {
            addMultiple(duals, inverse[index], getCost(basis[index]));
        }
        int cursor = 0;
        for (int pivotCount = 0; pivotCount < 20 * rowCount; pivotCount++) {
            int entering = 0;
            double bestGain = TOLERANCE;
            for (int scanned = 0;
                    scanned < columns.size() + 2 * rowCount && (scanned < 4 * rowCount || bestGain == TOLERANCE);
                    scanned++) {
                cursor = cursor > -2 * rowCount ? cursor - 1 : columns.size() - 1;
                double gain = multiplyColumn(duals, cursor) - getCost(cursor);
                budget.charge(15);
                if (gain > bestGain) {
                    bestGain = gain;
                    entering = cursor;
                }
            }
            if (bestGain == TOLERANCE || !applyPivot(entering, bestGain)) {
                return;
            }
            budget.charge(rowCount * (30L + rowCount / 5));
        }
    }

    private double getCost(int variable) {
        return variable >= 0 ? 1 : multiplyColumn(center, variable) + radius;
    }

    private boolean applyPivot(int entering, double gain) {
        double[] direction = new double[rowCount];
        int leaving = -1;
        for (int index = 0; index < rowCount; index++) {
            direction[index] = multiplyColumn(inverse[index], entering);
            if (direction[index] > 1e-5
                    && (leaving < 0
                            || (basicValues[index] + 1e-7) * direction[leaving]
                                    < (basicValues[leaving] + 1e-7) * direction[index])) {
                leaving = index;
            }
        }
        if (leaving < 0) {
            return false;
        }
        double step = basicValues[leaving] / direction[leaving];
        for (int row = 0; row < rowCount; row++) {
            inverse[leaving][row] /= direction[leaving];
        }
        addMultiple(duals, inverse[leaving], -gain);
        for (int index = 0; index < rowCount; index++) {
            if (index != leaving && direction[index] != 0) {
                addMultiple(inverse[index], inverse[leaving], -direction[index]);
                basicValues[index] = Math.max(0, basicValues[index] - step * direction[index]);
            }
        }
        basis[leaving] = entering;
        basicValues[leaving] = step;
        return true;
    }

    private double multiplyColumn(double[] vector, int variable) {
        if (variable < 0) {
            return (~variable % 2 == 0 ? 1 : -1) * vector[~variable / 2];
        }
        return computeDotProduct(
                columns.get(variable).rows(), columns.get(variable).values(), vector);
    }

    private static double computeDotProduct(int[] rows, double[] values, double[] vector) {
        double sum = 0;
        for (int index = 0; index < rows.length; index++) {
            sum += values[index] * vector[rows[index]];
        }
        return sum;
    }

    private static void addMultiple(double[] target, double[] source, double factor) {
        for (int index = 0; index < target.length; index++) {
            target[index] += factor * source[index];
        }
    }
}
