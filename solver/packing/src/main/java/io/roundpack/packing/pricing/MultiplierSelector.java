package io.roundpack.packing.pricing;

import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Chooses the multiplier vectors of a pricing tree. */
final class MultiplierSelector {
    private static final int INITIAL_COUNT = 11;
    private static final int CANDIDATES_PER_VECTOR = 10;
    private static final int EVALUATED_NODE_COUNT = 2000;

    private MultiplierSelector() {}

    /** Returns the LP duals of evenly spaced suffixes, each after one of the types before it. */
    static List<LagrangianBound> selectInitial(Knapsack knapsack, WorkBudget budget) {
        KnapsackRelaxation relaxation = new KnapsackRelaxation(knapsack);
        int count = knapsack.capacities.length == 1 ? 1 : Math.min(INITIAL_COUNT, 1 + knapsack.size() / 3);
        List<LagrangianBound> bounds = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            int start = index * knapsack.size() / count;
            bounds.add(relaxation.computeBound(index == 0 ? new int[0] : new int[] {start / 2}, start, budget));
        }
        return bounds;
    }

    /**
     * Returns at most {@code maxCount} vectors that prune many of {@code allNodes}. The candidates are the LP duals of some
     * of these nodes or their ancestors, and a greedy set cover chooses among them.
     */
    static List<LagrangianBound> selectForNodes(
            Knapsack knapsack,
            long threshold,
            List<TreeSample.Node> allNodes,
            List<LagrangianBound> knownCandidates,
            int maxCount,
            SeededRandom random,
            WorkBudget budget) {
        List<TreeSample.Node> nodes = TreeSample.resampleNodes(allNodes, EVALUATED_NODE_COUNT, random);
        KnapsackRelaxation relaxation = new KnapsackRelaxation(knapsack);
        List<LagrangianBound> candidates = new ArrayList<>(knownCandidates);
        for (TreeSample.Node node : TreeSample.resampleNodes(nodes, CANDIDATES_PER_VECTOR * (maxCount + 1), random)) {
            if (budget.isOverrun()) {
                break;
            }
            int[] path = Arrays.copyOf(node.path(), node.path().length - random.nextInt(node.path().length));
            LagrangianBound candidate = relaxation.computeBound(path, knapsack.findFirstChild(path), budget);
            candidates.add(candidate);
        }
        List<BitSet> prunedNodes = candidates.stream()
                .map(candidate -> findPrunedNodes(knapsack, candidate, threshold, nodes, budget))
                .toList();
        List<LagrangianBound> selected = new ArrayList<>();
        while (selected.size() < maxCount) {
            int best = -1;
            double bestWeight = 0;
            for (int candidate = 0; candidate < candidates.size(); candidate++) {
                double weight = 0;
                BitSet pruned = prunedNodes.get(candidate);
                for (int index = pruned.nextSetBit(0); index >= 0; index = pruned.nextSetBit(index + 1)) {
                    weight += nodes.get(index).weight();
                }
                budget.charge(nodes.size() / 32 + 3L * pruned.cardinality());
                if (weight > bestWeight) {
                    bestWeight = weight;
                    best = candidate;
                }
            }
            if (best < 0) {
                break;
            }
            selected.add(candidates.get(best));
            BitSet covered = (BitSet) prunedNodes.get(best).clone();
            prunedNodes.forEach(pruned -> pruned.andNot(covered));
        }
        return selected;
    }

    private static BitSet findPrunedNodes(
            Knapsack knapsack, LagrangianBound bound, long threshold, List<TreeSample.Node> nodes, WorkBudget budget) {
        WorkBudget.checkInterrupt();
        BitSet pruned = new BitSet(nodes.size());
        long work = 0;
        for (int index = 0; index < nodes.size(); index++) {
            long slack = bound.capacity - threshold - 1;
            for (int position : nodes.get(index).path()) {
                if (slack < bound.requirements[position]) {
                    pruned.set(index);
                    break;
                }
                slack += knapsack.prices[position] - bound.weights[position];
                work += 4;
            }
        }
        budget.charge(work);
        return pruned;
    }
}
