package io.roundpack.packing.dive;

import io.roundpack.packing.hints.PartialPlacement;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.lp.WarmStartRecords;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A genetic algorithm over dives that stop shortly before their end. A child keeps the hosts that most of its parents
 * share and dives from there. It competes only with its first parent, so that the population stays diverse
 * (journal/accumulating-search.md).
 */
public final class Recombination {
    private static final int PARENT_COUNT = 5;
    private static final double INHERITED_SHARE = 0.55;
    /** The items that a member leaves unassigned. */
    private static final int MEMBER_ITEM_COUNT = 90;
    /** The LP of those items alone would reward fractional solutions, so the estimate also continues to this many. */
    private static final int LOOKAHEAD_ITEM_COUNT = 25;

    /** From this budget per type on, a task can afford dives of effort 2, which are several times as likely to succeed per second. */
    private static final long MIN_HIGH_EFFORT_WORK_PER_TYPE = 2_500_000;
    /** Smaller patterns are priced exhaustively at any effort, and gain more from further generations. */
    private static final int MIN_HIGH_EFFORT_PATTERN_SIZE = 3;

    /** For a step at effort 1. */
    private static final double FIXED_SHARE = 0.16;

    private static final int ITERATION_COUNT = 3;

    private static final double MAX_STEP_SIZE = 0.2;
    private static final int FIRST_ITERATION_COUNT = 8;
    private static final int FINAL_ITERATION_COUNT = 4;
    private static final long COMPLETION_WORK = 30_000_000;
    private static final int CHILD_WORK = 100_000;
    private static final int COLUMN_WORK = 200;

    /**
     * What one task adds to a population.
     *
     * @param improved the members that are new or have a lower estimate, by ascending index
     * @param childCount all children, rejected ones included
     */
    public record Offspring(List<PartialPlacement> improved, int childCount) {}

    private final DiveNode root;
    private final Incumbent incumbent;
    private final SeededRandom random;
    private final WorkBudget budget;
    /** Divides the hosts that a step fixes, and multiplies its iterations and pricing walks. */
    private final int effort;

    public Recombination(
            PackingNode root, WarmStart start, Incumbent incumbent, SeededRandom random, WorkBudget budget) {
        this.root = DiveNode.createRoot(root, start);
        this.incumbent = incumbent;
        this.random = random;
        this.budget = budget;
        boolean isLongTask = budget.getRemaining() >= MIN_HIGH_EFFORT_WORK_PER_TYPE * root.getTypeCount();
        effort = isLongTask && this.root.estimatePatternSize() >= MIN_HIGH_EFFORT_PATTERN_SIZE ? 2 : 1;
    }

    /** Returns the first member with the lowest estimate for each index, by ascending index. */
    public static List<PartialPlacement> selectFittest(Stream<PartialPlacement> members) {
        SortedMap<Integer, PartialPlacement> fittest = new TreeMap<>();
        members.forEachOrdered(member -> fittest.merge(
                member.getIndex(), member, (kept, other) -> other.getEstimate() < kept.getEstimate() ? other : kept));
        return List.copyOf(fittest.values());
    }

    /**
     * Evolves a copy of {@code population} until the budget is exhausted or the incumbent has improved. Each missing index
     * below {@code size} first gets a dive from the root.
     */
    public Offspring createOffspring(List<PartialPlacement> population, int size) {
        int[] missingIndexes = IntStream.range(0, size)
                .filter(index -> population.stream().noneMatch(member -> member.getIndex() == index))
                .toArray();
        random.shuffle(missingIndexes, missingIndexes.length);
        int initialHostCount = incumbent.getHostCount();
        List<PartialPlacement> members = population;
        int childCount = 0;
        while (root.mayImprove(incumbent) && incumbent.getHostCount() == initialHostCount) {
            budget.charge(CHILD_WORK);
            boolean isMissing = childCount < missingIndexes.length;
            int index = isMissing ? missingIndexes[childCount] : random.nextInt(size);
            DiveNode node = runDive(isMissing ? root : crossParents(members, index), MEMBER_ITEM_COUNT);
            DiveNode lookahead = runDive(node, LOOKAHEAD_ITEM_COUNT);
            if (budget.isExhausted()) {
                // The dive is unfinished, or its estimate has not converged.
                break;
            }
            PartialPlacement child = PartialPlacement.newBuilder()
                    .setIndex(index)
                    .setHosts(WarmStartRecords.toPatternList(node.fixedHosts))
                    .setEstimate((node.estimateHostCount() + lookahead.estimateHostCount()) / 2 / root.getMeanCost())
                    .build();
            members = selectFittest(Stream.concat(members.stream(), Stream.of(child)));
            childCount++;
            if (node.computeTarget(incumbent) < incumbent.getHostCount()) {
                BacktrackingDive.searchPlacement(node, incumbent, random, budget.createSlice(COMPLETION_WORK));
            }
        }
        return new Offspring(
                members.stream().filter(member -> !population.contains(member)).toList(), childCount);
    }

    /** Fixes the hosts of the highest value in the mean of the member at {@code index} and a few random ones. */
    private DiveNode crossParents(List<PartialPlacement> members, int index) {
        List<WarmStart.Column> columns = new ArrayList<>();
        for (int count = 0; count < PARENT_COUNT; count++) {
            PartialPlacement parent = members.get(count == 0 ? index : random.nextInt(members.size()));
            for (Pattern host : WarmStartRecords.toPatterns(parent.getHosts())) {
                columns.add(new WarmStart.Column(host, 1.0 / PARENT_COUNT));
            }
        }
        budget.charge((long) COLUMN_WORK * columns.size());
        WarmStart mean = root.solution.withColumns(columns).limitColumns(columns.size());
        return root.withSolution(mean)
                .fixBestColumns(INHERITED_SHARE, false, random)
                .solveLp(MAX_STEP_SIZE, FIRST_ITERATION_COUNT, effort, random, budget);
    }

    /** Dives until at most {@code itemCount} items remain, the hosts run out or the budget is exhausted. */
    private DiveNode runDive(DiveNode start, int itemCount) {
        DiveNode node = start;
        while (node.residual.countItems() > itemCount && !node.lacksHosts() && !budget.isExhausted()) {
            double share = Math.min(FIXED_SHARE / effort, 1 - (itemCount - 1.0) / node.residual.countItems());
            node = node.fixBestColumns(share, true, random)
                    .solveLp(MAX_STEP_SIZE, effort * ITERATION_COUNT, effort, random, budget);
        }
        return node.solveLp(MAX_STEP_SIZE / 3, FINAL_ITERATION_COUNT, effort, random, budget);
    }
}
