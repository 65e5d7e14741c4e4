package io.roundpack.packing.pricing;

import io.roundpack.packing.node.FractionalPattern;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A price certificate under construction: it learns multipliers and lowers prices to make its tree small and true. */
public final class CertificateDraft {
    private static final int MIN_STRATUM_SIZE = 300;
    private static final int TYPES_PER_SAMPLE = 16;
    /** With five dimensions, this fills 64 lanes. */
    private static final int MAX_MULTIPLIER_COUNT = 59;

    private static final int MAX_BATCH_SIZE = 9;
    /** A tree this small costs less than another batch of multipliers saves. */
    private static final double NEGLIGIBLE_WORK = 5e7;

    private final int stratumSize;
    private final long[] discounts;
    private final SeededRandom random;
    private PriceVector prices;
    private Knapsack knapsack;
    private List<LagrangianBound> bounds = List.of();

    /** Creates a draft that modifies {@code prices}. */
    public CertificateDraft(PriceVector prices, SeededRandom random) {
        this.prices = prices;
        this.random = random;
        knapsack = Knapsack.sortByDemand(prices);
        stratumSize = Math.max(MIN_STRATUM_SIZE, knapsack.size() / TYPES_PER_SAMPLE);
        discounts = new long[prices.node.getTypeCount()];
    }

    /** Returns the estimated work units of the tree for {@code threshold}. */
    public double estimateWork(long threshold, WorkBudget budget) {
        return sampleTree(threshold, 3 * stratumSize, budget).getWork();
    }

    /**
     * Chooses the multiplier vectors anew, in growing batches, until more would not pay. The present ones compete with
     * new candidates.
     *
     * @return the estimated work of the tree before the last batch
     */
    public double selectMultipliers(long threshold, WorkBudget budget) {
        List<LagrangianBound> candidates = bounds;
        bounds = List.of(new KnapsackRelaxation(knapsack).computeBound(new int[0], knapsack.size() / 2, budget));
        double work = Double.POSITIVE_INFINITY;
        for (int batchSize = 2; batchSize <= MAX_BATCH_SIZE && work > NEGLIGIBLE_WORK; batchSize++) {
            TreeSample sample = sampleTree(threshold, MIN_STRATUM_SIZE, budget);
            addMultipliers(batchSize, candidates, threshold, sample.getNodes(), budget);
            work = sample.getWork();
        }
        return work;
    }

    private void addMultipliers(
            int count,
            List<LagrangianBound> candidates,
            long threshold,
            List<TreeSample.Node> nodes,
            WorkBudget budget) {
        List<LagrangianBound> extended = new ArrayList<>(bounds);
        extended.addAll(
                MultiplierSelector.selectForNodes(knapsack, threshold, nodes, candidates, count, random, budget));
        bounds = extended;
    }

    /**
     * Improves {@code shares} by one sample of the tree, and adds a multiplier vector.
     *
     * @return the estimated work of the tree before the step
     */
    public double improveDiscountShares(DiscountShares shares, long threshold, WorkBudget budget) {
        TreeSample sample = sampleAndAddMultiplier(threshold, budget);
        double[] frequencies = new double[discounts.length];
        for (TreeSample.Node node : sample.getNodes()) {
            for (int position : node.path()) {
                frequencies[knapsack.types[position]] += node.weight();
            }
        }
        shares.addSample(frequencies);
        return sample.getWork();
    }

    /** Returns the LP solutions of about {@code count} random nodes of the tree, and adds a multiplier vector. */
    public List<FractionalPattern> sampleSolutions(long threshold, int count, WorkBudget budget) {
        KnapsackRelaxation relaxation = new KnapsackRelaxation(knapsack);
        return TreeSample.resampleNodes(
                        sampleAndAddMultiplier(threshold, budget).getNodes(), count, random)
                .stream()
                .map(node -> relaxation.computeSolution(node.path(), budget))
                .toList();
    }

    private TreeSample sampleAndAddMultiplier(long threshold, WorkBudget budget) {
        if (bounds.size() >= MAX_MULTIPLIER_COUNT) {
            selectMultipliers(threshold, budget);
        }
        TreeSample sample = sampleTree(threshold, stratumSize, budget);
        addMultipliers(1, List.of(), threshold, sample.getNodes(), budget);
        return sample;
    }

    /** Continues with the present multipliers and {@code newPrices}, which have no discounts and which it modifies. */
    public void replacePrices(PriceVector newPrices, WorkBudget budget) {
        prices = newPrices;
        Arrays.fill(discounts, 0);
        reloadPrices(budget);
    }

    /** Replaces the present discounts with ones that lower the price total by about {@code totalDiscount}. */
    public void applyDiscount(DiscountShares shares, long totalDiscount, WorkBudget budget) {
        for (int type = 0; type < discounts.length; type++) {
            long discount =
                    (long) (shares.getShare(type) * (double) totalDiscount) / Math.max(1, prices.node.getCount(type));
            long change = Math.min(prices.getPrice(type), discount - discounts[type]);
            discounts[type] += change;
            prices.lowerPrice(type, change);
        }
        reloadPrices(budget);
    }

    /**
     * Runs a {@link PriceRepair} on the whole tree, small subtrees first.
     *
     * @return whether the search finished, so that no pattern has a dual value above {@code threshold} any more
     */
    public boolean repairPrices(long threshold, WorkBudget budget, Consumer<Pattern> violatedPatterns) {
        PatternStack stack = new PatternStack(knapsack, bounds);
        double[] sizes = new double[knapsack.size()];
        for (TreeSample.Node node :
                new TreeSample(knapsack, stack, threshold, stratumSize, random, budget).getNodes()) {
            sizes[node.path()[0]] += node.weight();
        }
        List<Integer> rootChildren = IntStream.range(0, sizes.length)
                .boxed()
                .sorted(Comparator.comparingDouble(position -> sizes[position]))
                .toList();
        // Searches run out of budget in the large subtrees that a sample can miss.
        List<TreeSample.Node> interruptedNodes = new ArrayList<>();
        for (int rootChild : rootChildren) {
            stack.reset(threshold);
            WorkBudget slice = budget.createSlice(budget.getRemaining() / (3 + 4L * interruptedNodes.size()));
            PriceRepair.repairChild(stack, rootChild, slice, violatedPatterns)
                    .ifPresent(path -> interruptedNodes.add(new TreeSample.Node(path, 1)));
        }
        addMultipliers(2, List.of(), threshold, interruptedNodes, budget);
        reloadPrices(budget);
        return interruptedNodes.isEmpty();
    }

    public BoundCertificate toCertificate(int bound) {
        return PriceCertificates.toCertificate(knapsack, bounds, bound);
    }

    private TreeSample sampleTree(long threshold, int sampleSize, WorkBudget budget) {
        return new TreeSample(knapsack, new PatternStack(knapsack, bounds), threshold, sampleSize, random, budget);
    }

    private void reloadPrices(WorkBudget budget) {
        knapsack = Knapsack.sortByDemand(prices);
        bounds = bounds.stream()
                .map(bound -> new LagrangianBound(knapsack, bound.multipliers))
                .toList();
        budget.charge(knapsack.size() * (300 + 10L * bounds.size()));
    }
}
