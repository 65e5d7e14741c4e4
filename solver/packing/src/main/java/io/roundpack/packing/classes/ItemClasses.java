package io.roundpack.packing.classes;

import com.google.common.primitives.ImmutableLongArray;
import com.google.common.primitives.Ints;
import io.roundpack.model.HostSupply;
import io.roundpack.model.Instance;
import io.roundpack.packing.bound.CertificateTrees;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A partition of the items, and the node without conflicts that has one type for each of its classes. Immutable. */
public final class ItemClasses {
    /** More host types of one size are relaxed to identical hosts, because no LP or tree could price each. */
    private static final int MAX_PRICED_HOST_TYPE_COUNT = 64;

    private static final int ITEM_WORK = 200;
    private static final int DEMAND_WORK = 15;

    final Instance instance;
    public final PackingNode node;

    /** The type of each item in {@link #node}. Never modified. */
    final int[] classByItem;

    /** Labels with equal demands become one class, and one with several restrictions becomes one class for each. */
    private ItemClasses(Instance instance, int[] labels, long[][] demandsByLabel, WorkBudget budget) {
        this.instance = instance;
        long[][] demands = new long[labels.length][];
        Arrays.setAll(demands, item -> demandsByLabel[labels[item]]);
        int[][] conflictGroups = new int[labels.length][];
        Arrays.fill(conflictGroups, new int[0]);
        RootTypes types = new RootTypes(
                new Instance(instance.copyCapacities(), demands, conflictGroups, instance.getHostSupply()));
        node = hasOneHostSize(instance) && instance.getHostSupply().getTypeCount() > MAX_PRICED_HOST_TYPE_COUNT
                ? types.getNode().withIdenticalHosts()
                : types.getNode();
        classByItem = IntStream.range(0, labels.length).map(types::getType).toArray();
        budget.charge((ITEM_WORK + (long) DEMAND_WORK * instance.getDimensionCount()) * labels.length);
    }

    /** Returns the search of a {@code certificate} with {@code item_classes}. Its counterexamples are no patterns of the root. */
    public static CertificateTrees.Searcher createSearcher(
            Instance instance, BoundCertificate certificate, WorkBudget budget) {
        PackingNode node = roundDown(instance, Ints.toArray(certificate.getItemClassesList()), budget).node;
        CertificateTrees.Searcher searcher = CertificateTrees.createSearcher(node, certificate);
        return (subtree, subtreeBudget, counterexamples) -> searcher.search(subtree, subtreeBudget, pattern -> {});
    }

    /** Returns whether the host types differ only in their counts and in the items that they accept. */
    public static boolean hasOneHostSize(Instance instance) {
        HostSupply supply = instance.getHostSupply();
        ImmutableLongArray capacities = ImmutableLongArray.copyOf(instance.copyCapacities());
        return !supply.hasCosts()
                && supply.getExistingTypes().stream()
                        .allMatch(type -> type.capacities().equals(capacities));
    }

    /** Returns the classes of the items with equal demands, which relax only the conflicts. */
    public static ItemClasses createExact(Instance instance) {
        return roundDown(
                instance, IntStream.range(0, instance.getItemCount()).toArray(), new WorkBudget(Long.MAX_VALUE));
    }

    /**
     * Gives the items of each label their least demand in each dimension, which is a relaxation.
     *
     * @param labels by item, not negative
     */
    static ItemClasses roundDown(Instance instance, int[] labels, WorkBudget budget) {
        long[][] minima = new long[Ints.max(labels) + 1][];
        for (int item = 0; item < labels.length; item++) {
            if (minima[labels[item]] == null) {
                minima[labels[item]] = instance.copyDemands(item);
            }
            long[] minimum = minima[labels[item]];
            for (int dimension = 0; dimension < minimum.length; dimension++) {
                minimum[dimension] = Math.min(minimum[dimension], instance.getDemand(item, dimension));
            }
        }
        return new ItemClasses(instance, labels, minima, budget);
    }

    /** Gives the items of each label their mean demands. That is no relaxation, but its prices resemble the true ones. */
    static ItemClasses roundToMean(Instance instance, int[] labels, WorkBudget budget) {
        int[] counts = new int[Ints.max(labels) + 1];
        double[][] sums = new double[counts.length][instance.getDimensionCount()];
        for (int item = 0; item < labels.length; item++) {
            counts[labels[item]]++;
            for (int dimension = 0; dimension < instance.getDimensionCount(); dimension++) {
                sums[labels[item]][dimension] += (double) instance.getDemand(item, dimension);
            }
        }
        long[][] means = new long[counts.length][instance.getDimensionCount()];
        for (int label = 0; label < counts.length; label++) {
            for (int dimension = 0; dimension < instance.getDimensionCount(); dimension++) {
                means[label][dimension] = Math.min(
                        instance.getCapacity(dimension), (long) (sums[label][dimension] / Math.max(1, counts[label])));
            }
        }
        return new ItemClasses(instance, labels, means, budget);
    }

    /** Returns {@link #node} with the free cuts of the items themselves, which a certificate for {@code root} may use. */
    PackingNode createProofNode(PackingNode root) {
        return node.withHosts(node.getHosts().withFreeCuts(root.getHosts()));
    }

    int getClassCount() {
        return node.getTypeCount();
    }

    /**
     * Returns {@code solution} with one type for each item. A column occurs once for each of its hosts that has at least {@code
     * minValue}, and the occurrences of a class take its items in turn.
     */
    public WarmStart expandSolution(WarmStart solution, double minValue) {
        int[][] itemsByClass = groupItems(classByItem);
        int[] usedCounts = new int[itemsByClass.length];
        List<WarmStart.Column> columns = new ArrayList<>();
        for (WarmStart.Column column : solution.getColumns()) {
            for (double value = column.value(); value >= minValue; value--) {
                int[] items = Arrays.stream(column.pattern().toArray())
                        .map(type -> itemsByClass[type][usedCounts[type]++ % itemsByClass[type].length])
                        .toArray();
                columns.add(new WarmStart.Column(Pattern.of(items), Math.min(1, value)));
            }
        }
        double[] prices = solution.copyPrices();
        return new WarmStart(
                columns,
                Arrays.stream(classByItem).mapToDouble(type -> prices[type]).toArray());
    }

    /** Returns {@link #classByItem} as records hold it. */
    public List<Integer> listClasses() {
        return Ints.asList(classByItem);
    }

    /** Returns the ascending items of each label from 0 to the highest. */
    static int[][] groupItems(int[] labels) {
        int[] counts = new int[Ints.max(labels) + 1];
        for (int label : labels) {
            counts[label]++;
        }
        int[][] items = Arrays.stream(counts).mapToObj(int[]::new).toArray(int[][]::new);
        for (int item = labels.length - 1; item >= 0; item--) {
            items[labels[item]][--counts[labels[item]]] = item;
        }
        return items;
    }
}
