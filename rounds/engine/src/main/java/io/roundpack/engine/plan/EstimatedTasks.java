package io.roundpack.engine.plan;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Plans one task per subtree, for a tree whose subtrees have work estimates and are costly to start. An interrupted search
 * returns several subtrees that must all start again, so a budget should suffice to close its subtree. Workers take the
 * longest tasks first, and the round ends with the smallest subtrees. See journal/pool-tree-rounds.md.
 */
final class EstimatedTasks {
    /** A task's budget is this multiple of its subtree's estimate, besides the start. */
    private static final double ESTIMATE_MARGIN = 2.5;
    /** More slots have more tasks each, within this range, because their rounds wait longer for a slow or lost task. */
    private static final int MIN_TASKS_PER_SLOT = 2;

    private static final int MAX_TASKS_PER_SLOT = 4;
    private static final int SLOTS_PER_FURTHER_TASK = 8;
    /** No subtree is split below this multiple of the work of a start. */
    private static final int MIN_SPLIT_START_COUNT = 3;

    private final List<RoundSchedule.Input> subtrees;
    private final int slotCount;
    private final long slotBudget;
    private final long startWork;
    private final int tasksPerSlot;
    private final double maxSubtreeWork;

    /** @param subtrees all that may be searched, in depth-first order */
    EstimatedTasks(List<RoundSchedule.Input> subtrees, int slotCount, long slotBudget, long startWork) {
        this.subtrees = subtrees;
        this.slotCount = slotCount;
        this.slotBudget = slotBudget;
        this.startWork = Math.min(slotBudget, startWork);
        double treeWork = 0;
        for (RoundSchedule.Input subtree : subtrees) {
            treeWork += subtree.open().getEstimatedWork();
        }
        tasksPerSlot =
                Ints.constrainToRange(slotCount / SLOTS_PER_FURTHER_TASK, MIN_TASKS_PER_SLOT, MAX_TASKS_PER_SLOT);
        // A larger subtree would take a chain of rounds at the end of the tree.
        maxSubtreeWork = Math.max(MIN_SPLIT_START_COUNT * startWork, treeWork / slotCount / tasksPerSlot);
    }

    /** Returns the estimate above which a task splits a subtree before it searches depth-first. */
    double getMaxSubtreeWork() {
        return maxSubtreeWork;
    }

    /** Returns the subtrees of this round in depth-first order, each with the budget of its task. */
    SortedMap<RoundSchedule.Input, Long> planBudgets() {
        // With few subtrees, each slot has fewer tasks and so longer ones.
        double maxBudget = Math.max(
                startWork,
                slotBudget * Doubles.constrainToRange((double) slotCount / subtrees.size(), 1.0 / tasksPerSlot, 1));
        List<RoundSchedule.Input> candidates = new ArrayList<>(subtrees);
        candidates.sort(Comparator.comparing(subtree -> subtree.open().getEstimatedWork() <= maxSubtreeWork));
        List<RoundSchedule.Input> selected = new ArrayList<>();
        double freeBudget = (double) slotCount * slotBudget;
        double remainingWork = 0;
        for (int index = 0; index < candidates.size() && freeBudget > 0; index++) {
            RoundSchedule.Input subtree = candidates.get(index);
            selected.add(subtree);
            freeBudget -= computeWork(subtree, ESTIMATE_MARGIN, maxBudget);
            remainingWork += computeWork(subtree, 1, maxBudget);
        }
        selected.sort(Comparator.comparingInt(subtree -> -subtree.open().getSizeRank()));
        SortedMap<RoundSchedule.Input, Long> budgets =
                new TreeMap<>(Comparator.comparingInt(RoundSchedule.Input::frontierIndex));
        for (RoundSchedule.Input subtree : selected) {
            // The first task of each slot starts at once. A later one gets a share of what remains of the round.
            double limit = budgets.size() < slotCount ? maxBudget : TaskWaves.WAVE_SHARE * remainingWork / slotCount;
            budgets.put(subtree, (long) computeWork(subtree, ESTIMATE_MARGIN, Math.min(maxBudget, limit)));
            remainingWork -= computeWork(subtree, 1, maxBudget);
        }
        return budgets;
    }

    /** Returns the work of a start and {@code margin} times the estimate, up to {@code limit}. */
    private double computeWork(RoundSchedule.Input subtree, double margin, double limit) {
        double work = subtree.open().hasEstimate() ? margin * subtree.open().getEstimatedWork() : limit;
        return Math.max(startWork, Math.min(limit, startWork + work));
    }
}
