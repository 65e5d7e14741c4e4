package io.roundpack.packing.count;

import com.google.common.math.LongMath;
import io.roundpack.packing.node.PackingNode;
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
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the counts that a count tree branches on. Nested classes of similar types come from splitting the demand vectors
 * recursively. Where demands or prices cluster, as catalogue sizes do, a row also counts each cluster's size as a unit: one branch
 * on it shows that the sizes cannot add up to the capacity, for which the classes alone need thousands.
 */
final class SizeClasses {
    private static final int MAX_DIMENSION_COUNT = 6;

    /** A dimension weighs in by its utilization to this power, since only the full ones decide what fits. */
    private static final double UTILIZATION_EXPONENT = 12;

    private static final double MIN_UNIT_UTILIZATION = 0.8;

    /** The least share of the VMs in a cluster that serves as a unit. */
    private static final double MIN_UNIT_SHARE = 0.02;

    /** A size starts a new cluster if it is this many times the previous one, or the second ratio times the first. */
    private static final double CLUSTER_GAP = 1.03;

    private static final double CLUSTER_WIDTH = 1.25;
    private static final int MAX_UNIT_COUNT = 10;
    private static final int MAX_UNITS_PER_HOST = 1000;

    /** A size just below a multiple of the unit counts as that multiple, as when the unit carries a fixed overhead. */
    private static final double ROUNDING_OFFSET = 0.3;

    private static final int SORT_WORK = 45;

    /** The priced types. Each class is a range of it. */
    final int[] order;

    final List<CountRow> rows = new ArrayList<>();

    /** Whether most VMs are in separate clusters of one full resource, as catalogue sizes are. */
    boolean hasCatalogue;

    private final PackingNode node;
    private final WorkBudget budget;
    private final @Nullable SeededRandom random;

    /** The weighted relative demands, by dimension and type. */
    private final List<float[]> features = new ArrayList<>();

    private final Set<CountRow> weightedRows = new HashSet<>();

    private record Cluster(double meanSize, int copyCount) {}

    /** For trees whose prices differ from {@code prices}, so that the rows do not follow their details. */
    SizeClasses(PriceVector prices, WorkBudget budget) {
        this(prices, PriceVector.HOST_DUAL_VALUE, /* followsPrices= */ false, null, budget);
    }

    /**
     * With {@code random}, each cluster but the smallest may be left without a row, which gives a different tree.
     *
     * @param hostValue about the dual value of a full host
     */
    SizeClasses(PriceVector prices, long hostValue, @Nullable SeededRandom random, WorkBudget budget) {
        this(prices, hostValue, /* followsPrices= */ true, random, budget);
    }

    private SizeClasses(
            PriceVector prices,
            long hostValue,
            boolean followsPrices,
            @Nullable SeededRandom random,
            WorkBudget budget) {
        this.random = random;
        node = prices.node;
        this.budget = budget;
        order = IntStream.range(0, node.getTypeCount())
                .filter(type -> prices.getPrice(type) > 0 && node.getCount(type) > 0)
                .toArray();
        double hostCount = (double) prices.computeTotal() / (double) hostValue;
        double[] utilizations = new double[node.getDimensionCount()];
        for (int dimension = 0; dimension < utilizations.length; dimension++) {
            for (int type : order) {
                utilizations[dimension] += node.getCount(type) * node.getRelativeDemand(type, dimension) / hostCount;
            }
        }
        List<Integer> dimensions = IntStream.range(0, utilizations.length)
                .boxed()
                .sorted(Comparator.comparingDouble(dimension -> -utilizations[dimension]))
                .limit(MAX_DIMENSION_COUNT)
                .toList();
        for (int dimension : dimensions) {
            double weight = StrictMath.pow(Math.min(1, utilizations[dimension]), UTILIZATION_EXPONENT);
            features.add(listSizes(type -> weight * node.getRelativeDemand(type, dimension)));
        }
        splitClass(0, order.length);
        if (followsPrices) {
            separateOutliers(PriceOutliers.findPositions(prices, hostValue, order, features.get(0), budget));
        }
        float[] relativePrices = listSizes(type -> (double) prices.getPrice(type) / (double) hostValue);
        for (int dimension : dimensions) {
            if (dimension == dimensions.get(0) || utilizations[dimension] > MIN_UNIT_UTILIZATION) {
                addDivisorRow(dimension);
                float[] sizes = listSizes(type -> node.getRelativeDemand(type, dimension));
                boolean isCatalogue = addUnitRows(sizes, /* isSmallestOnly= */ false);
                hasCatalogue |= isCatalogue;
                if (isCatalogue && followsPrices) {
                    addUnitRows(listMedianPrices(sizes, relativePrices), /* isSmallestOnly= */ true);
                }
            }
        }
        addUnitRows(relativePrices, /* isSmallestOnly= */ false);
    }

    /** Moves the types at the positions {@code outliers} to the front of the order, as a class with subclasses of its own. */
    private void separateOutliers(BitSet outliers) {
        if (outliers.isEmpty()) {
            return;
        }
        int[] previousOrder = order.clone();
        int outlierCount = outliers.cardinality();
        int[] newStarts = new int[order.length + 1];
        newStarts[0] = outlierCount;
        for (int position = 0, outlierIndex = 0; position < order.length; position++) {
            boolean isOutlier = outliers.get(position);
            order[isOutlier ? outlierIndex++ : newStarts[position]] = previousOrder[position];
            newStarts[position + 1] = newStarts[position] + (isOutlier ? 0 : 1);
        }
        List<CountRow> remainingClasses = rows.stream()
                .map(row -> createClass(newStarts[row.getStart()], newStarts[row.getEnd()]))
                .filter(row -> row.getEnd() - row.getStart() > 1)
                .distinct()
                .toList();
        rows.clear();
        rows.add(createClass(0, order.length));
        splitClass(0, outlierCount);
        rows.addAll(remainingClasses);
        budget.charge(100L * order.length);
    }

    private static CountRow createClass(int start, int end) {
        return CountRow.newBuilder().setStart(start).setEnd(end).build();
    }

    /**
     * Returns by type the median price of its cluster of {@code sizes}. With an overhead for each VM, those count a host's units
     * where the sizes do not. Unlike the prices themselves, they also do so for the few types that are cheaper than their cluster.
     */
    private float[] listMedianPrices(float[] sizes, float[] prices) {
        int[] sorted = sortTypes(order, sizes);
        float[] medians = new float[sizes.length];
        for (int start = 0, end; start < sorted.length; start = end) {
            end = findClusterEnd(start, sorted, sizes);
            int[] cluster = sortTypes(Arrays.copyOfRange(sorted, start, end), prices);
            for (int type : cluster) {
                medians[type] = prices[cluster[cluster.length / 2]];
            }
        }
        return medians;
    }

    private static int findClusterEnd(int start, int[] sortedTypes, float[] sizes) {
        int end = start + 1;
        while (!isGapBefore(end, sortedTypes, sizes)
                && sizes[sortedTypes[end]] <= CLUSTER_WIDTH * sizes[sortedTypes[start]]) {
            end++;
        }
        return end;
    }

    /** Lists a class and its subclasses. It is split where that removes the most variance of one dimension. */
    private void splitClass(int start, int end) {
        if (end - start < 2) {
            return;
        }
        rows.add(createClass(start, end));
        int[] types = Arrays.copyOfRange(order, start, end);
        int bestSize = types.length / 2;
        double bestGain = 0;
        for (float[] feature : features) {
            int[] sorted = sortTypes(types, feature);
            double total = 0;
            for (int type : sorted) {
                total += feature[type];
            }
            double previousGain = bestGain;
            double sum = 0;
            for (int size = 1; size < sorted.length; size++) {
                sum += feature[sorted[size - 1]];
                double difference = sum / size - (total - sum) / (sorted.length - size);
                double gain = difference * difference * size * (sorted.length - size);
                if (gain > bestGain && feature[sorted[size - 1]] < feature[sorted[size]]) {
                    bestGain = gain;
                    bestSize = size;
                }
            }
            if (bestGain > previousGain) {
                System.arraycopy(sorted, 0, order, start, sorted.length);
            }
        }
        splitClass(start, start + bestSize);
        splitClass(start + bestSize, end);
    }

    private int[] sortTypes(int[] types, float[] feature) {
        long[] keys = new long[types.length];
        for (int index = 0; index < keys.length; index++) {
            keys[index] = ((long) Float.floatToIntBits(feature[types[index]]) << 32) | types[index];
        }
        Arrays.sort(keys);
        int[] sorted = new int[keys.length];
        for (int index = 0; index < keys.length; index++) {
            sorted[index] = (int) keys[index];
        }
        budget.charge((long) SORT_WORK * keys.length);
        return sorted;
    }

    /**
     * Adds a row that counts the demands in units of their greatest common divisor, if the capacity is no multiple of it. One
     * branch on that row removes the remainder from the capacity. The divisor is often smaller than every cluster's size.
     */
    private void addDivisorRow(int dimension) {
        long capacity = node.getCapacity(dimension);
        long divisor = 0;
        for (int type : order) {
            divisor = LongMath.gcd(divisor, node.getDemand(type, dimension));
        }
        budget.charge(20L * order.length);
        if (divisor == 0 || capacity % divisor == 0 || capacity / divisor > MAX_UNITS_PER_HOST) {
            return;
        }
        CountRow.Builder row = CountRow.newBuilder().setEnd(order.length);
        for (int type : order) {
            // A type that exceeds the capacity, as it can for one host type, is in no pattern.
            row.addWeights((int) Math.min(MAX_UNITS_PER_HOST + 1, node.getDemand(type, dimension) / divisor));
        }
        addDistinctRow(row.build());
    }

    /** Equal rows would each cost a trial of strong branching. */
    private void addDistinctRow(CountRow row) {
        if (weightedRows.add(row)) {
            rows.add(row);
        }
    }

    /** Adds a row for each of the largest clusters of {@code sizes}, which are shares of a host by type. Returns whether they hold most VMs. */
    private boolean addUnitRows(float[] sizes, boolean isSmallestOnly) {
        int[] sorted = sortTypes(order, sizes);
        double[] clusterSizes = new double[sizes.length];
        List<Cluster> clusters = new ArrayList<>();
        int minCopyCount = (int) (MIN_UNIT_SHARE * node.countItems());
        for (int start = 0, end; start < sorted.length; start = end) {
            end = findClusterEnd(start, sorted, sizes);
            double totalSize = 0;
            int copyCount = 0;
            for (int index = start; index < end; index++) {
                totalSize += (double) node.getCount(sorted[index]) * sizes[sorted[index]];
                copyCount += node.getCount(sorted[index]);
            }
            for (int index = start; index < end; index++) {
                clusterSizes[sorted[index]] = totalSize / copyCount;
            }
            if (copyCount >= minCopyCount && isGapBefore(start, sorted, sizes) && isGapBefore(end, sorted, sizes)) {
                clusters.add(new Cluster(totalSize / copyCount, copyCount));
            }
        }
        List<Cluster> units = clusters.stream()
                .filter(cluster -> cluster.meanSize() * MAX_UNITS_PER_HOST > 1)
                .sorted(Comparator.comparingInt(cluster -> -cluster.copyCount()))
                .limit(MAX_UNIT_COUNT)
                .toList();
        double minSize = units.stream().mapToDouble(Cluster::meanSize).min().orElse(0);
        for (Cluster unit : units) {
            if (unit.meanSize() > minSize && (isSmallestOnly || (random != null && random.nextInt(2) == 0))) {
                continue;
            }
            CountRow.Builder row = CountRow.newBuilder().setEnd(order.length);
            for (int type : order) {
                row.addWeights((int) (clusterSizes[type] / unit.meanSize() + ROUNDING_OFFSET));
            }
            addDistinctRow(row.build());
            budget.charge(20L * order.length);
        }
        return 2 * clusters.stream().mapToInt(Cluster::copyCount).sum() > node.countItems();
    }

    private static boolean isGapBefore(int index, int[] sortedTypes, float[] sizes) {
        return index == 0
                || index == sortedTypes.length
                || sizes[sortedTypes[index]] > CLUSTER_GAP * sizes[sortedTypes[index - 1]];
    }

    private float[] listSizes(IntToDoubleFunction sizeByType) {
        float[] sizes = new float[node.getTypeCount()];
        for (int type : order) {
            sizes[type] = (float) sizeByType.applyAsDouble(type);
        }
        return sizes;
    }
}
