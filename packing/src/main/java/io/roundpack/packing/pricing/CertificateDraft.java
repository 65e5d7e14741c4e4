package io.roundpack.packing.pricing;

import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A price certificate under construction: it learns multipliers and lowers prices to make its tree small and true. */
public final class CertificateDraft {
    private static final int STRATUM_SIZE = 300;
    private static final int MAX_MULTIPLIER_COUNT = 123;

    private final PriceVector prices;
    private final SeededRandom random;
    /** Where {@link #repairPrices} ran out of budget. These are in the large subtrees that a sample can miss. */
    private final List<TreeSample.Node> interruptedNodes = new ArrayList<>();

    private Knapsack knapsack;
    private List<LagrangianBound> bounds;

    /** Creates a draft that modifies {@code prices}. */
    public CertificateDraft(PriceVector prices, SeededRandom random, WorkBudget budget) {
        this.prices = prices;
        this.random = random;
        knapsack = Knapsack.sortByPrice(prices, 1);
        bounds = List.of(new KnapsackRelaxation(knapsack).solve(new int[0], knapsack.size() / 2, budget));
    }

    /** Returns the estimated work units of the tree for {@code threshold}. */
    public double estimateWork(long threshold, WorkBudget budget) {
        return sampleTree(threshold, 3 * STRATUM_SIZE, budget).getWork();
    }

    /** Adds up to {@code count} multiplier vectors, and returns the estimated work of the tree without them. */
    public double addMultipliers(int count, long threshold, WorkBudget budget) {
        TreeSample sample = sampleTree(threshold, STRATUM_SIZE, budget);
        addMultipliers(count, threshold, sample.getNodes(), budget);
        return sample.getWork();
    }

    private void addMultipliers(int count, long threshold, List<TreeSample.Node> nodes, WorkBudget budget) {
        List<LagrangianBound> extended = new ArrayList<>(bounds);
        int allowedCount = Math.min(count, MAX_MULTIPLIER_COUNT - bounds.size());
        extended.addAll(MultiplierSelector.selectForNodes(knapsack, threshold, nodes, allowedCount, random, budget));
        bounds = extended;
    }

    /**
     * Lowers the price total by at most {@code amount}, along the gradient of the tree's size: each type loses in
     * proportion to its frequency in the nodes.
     */
    public void discountFrequentTypes(long amount, long threshold, WorkBudget budget) {
        List<TreeSample.Node> nodes =
                sampleTree(threshold, STRATUM_SIZE, budget).getNodes();
        double total = 0;
        double[] frequencies = new double[knapsack.size()];
        for (TreeSample.Node node : nodes) {
            for (int position : node.path()) {
                frequencies[position] += node.weight();
                total += node.weight();
            }
        }
        for (int position = 0; position < frequencies.length; position++) {
            int type = knapsack.types[position];
            prices.lowerPrice(
                    type, (long) (frequencies[position] / total * (double) amount) / prices.node.getCount(type));
        }
        reloadPrices(budget);
    }

    /**
     * Searches the tree, and lowers the prices of each load above {@code threshold} on the spot. That keeps the searched
     * part valid, and makes the reported loads diverse. Small subtrees go first.
     *
     * @return whether the search finished, so that no load is worth more than {@code threshold} any more
     */
    public boolean repairPrices(long threshold, WorkBudget budget, Consumer<Pattern> violatedLoads) {
        LoadStack stack = new LoadStack(knapsack, bounds);
        double[] sizes = new double[knapsack.size()];
        for (TreeSample.Node node :
                new TreeSample(knapsack, stack, threshold, STRATUM_SIZE, random, budget).getNodes()) {
            sizes[node.path()[0]] += node.weight();
        }
        List<Integer> rootChildren = IntStream.range(0, sizes.length)
                .boxed()
                .sorted(Comparator.comparingDouble(position -> sizes[position]))
                .toList();
        interruptedNodes.clear();
        for (int rootChild : rootChildren) {
            stack.reset(threshold);
            stack.skipChildrenBelow(rootChild);
            WorkBudget slice = budget.createSlice(budget.getRemaining() / (3 + 4L * interruptedNodes.size()));
            while (stack.advance(0, rootChild + 1, Math.min(BestLoads.WORK_QUANTUM, slice.getRemaining()))) {
                stack.chargeWork(slice);
                if (stack.isAboveThreshold()) {
                    Pattern load = stack.toPattern();
                    violatedLoads.accept(load);
                    prices.repair(load, threshold);
                    stack.reloadPathPrices();
                    slice.charge(500);
                }
                if (slice.isExhausted()) {
                    interruptedNodes.add(new TreeSample.Node(stack.copyPath(), 1));
                    break;
                }
            }
            stack.chargeWork(budget);
        }
        addMultipliers(2, threshold, interruptedNodes, budget);
        reloadPrices(budget);
        return interruptedNodes.isEmpty();
    }

    public BoundCertificate toCertificate(int bound) {
        return PriceCertificates.toCertificate(knapsack, bounds, bound);
    }

    private TreeSample sampleTree(long threshold, int stratumSize, WorkBudget budget) {
        return new TreeSample(knapsack, new LoadStack(knapsack, bounds), threshold, stratumSize, random, budget);
    }

    private void reloadPrices(WorkBudget budget) {
        knapsack = Knapsack.sortByPrice(prices, 1);
        bounds = bounds.stream()
                .map(bound -> new LagrangianBound(knapsack, bound.multipliers))
                .toList();
        budget.charge(knapsack.size() * (100 + 5L * bounds.size()));
    }
}
