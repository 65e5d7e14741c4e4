package io.roundpack.search;

import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * The work of one round. It may leave slots unused. The engine may lower all budgets by a common factor, for example
 * before the deadline.
 *
 * @param budget work units per slot
 * @param heuristics any number of tasks, which workers take longest first
 * @param mainTreeSlotCount slots that the engine fills with subtrees of the main tree
 * @param boundTreeSlotCount slots that the engine fills with subtrees of bound trees
 * @param mainStartShare the share of {@code budget} that starting a subtree of the main tree takes, if the problem
 *     gives {@link OpenSubtree#estimatedWork estimates}, or else 0. Each task of such a tree has one subtree.
 */
public record RoundRequest(
        long budget,
        List<HeuristicTask> heuristics,
        int mainTreeSlotCount,
        int boundTreeSlotCount,
        double mainStartShare) {
    public RoundRequest {
        heuristics = List.copyOf(heuristics);
    }

    public RoundRequest(long budget, List<HeuristicTask> heuristics, int mainTreeSlotCount, int boundTreeSlotCount) {
        this(budget, heuristics, mainTreeSlotCount, boundTreeSlotCount, 0);
    }

    /** Returns the round's planned length: {@code budget}, unless a heuristic is longer. */
    public long getLength() {
        return heuristics.stream().mapToLong(HeuristicTask::budget).reduce(Math.max(1, budget), Math::max);
    }

    /** Returns how many slots the heuristics occupy for the round's length. */
    public int countHeuristicSlots() {
        return (int)
                Math.ceil(heuristics.stream().mapToDouble(HeuristicTask::budget).sum() / getLength());
    }

    public int countSlots() {
        return countHeuristicSlots() + mainTreeSlotCount + boundTreeSlotCount;
    }

    /** Returns a request in which all budgets are scaled so that its length is at most {@code maxLength}. */
    public RoundRequest limitLength(long maxLength) {
        long length = getLength();
        LongUnaryOperator scale =
                units -> Math.max(1, length <= maxLength ? units : (long) ((double) units / length * maxLength));
        return new RoundRequest(
                scale.applyAsLong(budget),
                heuristics.stream()
                        .map(task -> task.withBudget(scale.applyAsLong(task.budget())))
                        .toList(),
                mainTreeSlotCount,
                boundTreeSlotCount,
                mainStartShare);
    }
}
