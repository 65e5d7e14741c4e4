package io.roundpack.packing.strategy;

import com.google.common.primitives.Longs;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.search.HeuristicTask;
import io.roundpack.search.RoundRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/** The work of a round while the kinds of task add to it. */
public final class RoundDraft {
    private final long budget;
    private final long maxTaskBudget;
    private final List<HeuristicTask> heuristics = new ArrayList<>();
    private int heuristicSlotCount;
    private int mainTreeSlotCount;
    private int boundTreeSlotCount;
    private double mainStartShare;
    private boolean hasOneNode;

    /** No task that fills a slot gets more than {@code maxTaskBudget}. */
    RoundDraft(long budget, long maxTaskBudget) {
        this.budget = budget;
        this.maxTaskBudget = Math.min(budget, maxTaskBudget);
    }

    /** Returns the work units per slot. */
    public long getBudget() {
        return budget;
    }

    /** Returns the work units of a task of {@link #addTasks}. */
    public long getMaxTaskBudget() {
        return maxTaskBudget;
    }

    /** Gives {@code slotCount} slots one task each. The tasks differ in their seeds. */
    public void addTasks(TaskInput.Builder input, int slotCount) {
        addTasks(input.build(), slotCount, maxTaskBudget);
        heuristicSlotCount += slotCount;
    }

    /** For a kind that gains from long tasks: divides its slots only if the round is longer than a task may be. */
    public void addLongTasks(TaskInput.Builder input, int slotCount, long minTaskBudget) {
        addDividedTasks(input, slotCount, maxTaskBudget < budget ? minTaskBudget : budget);
    }

    /**
     * Fills {@code slotCount} slots with tasks of decreasing budgets, none below {@code minTaskBudget}. The short ones come
     * last, so that slow machines and retries delay the round less.
     */
    public void addDividedTasks(TaskInput.Builder input, int slotCount, long minTaskBudget) {
        TaskInput built = input.build();
        for (long remaining = budget; remaining > 0; ) {
            long taskBudget = Longs.max(1, minTaskBudget, Math.min(maxTaskBudget, remaining / 2));
            taskBudget = remaining - taskBudget < Math.max(minTaskBudget, maxTaskBudget / 10) ? remaining : taskBudget;
            addTasks(built, slotCount, taskBudget);
            remaining -= taskBudget;
        }
        heuristicSlotCount += slotCount;
    }

    /** Fills one slot with a task whose budget is not the round's. */
    public void addTask(TaskInput.Builder input, long taskBudget) {
        addTasks(input.build(), 1, taskBudget);
        heuristicSlotCount++;
    }

    /** Fills one slot with a task that reads only {@code task}'s input. */
    public void addStandaloneTask(HeuristicTask task) {
        heuristics.add(task);
        heuristicSlotCount++;
    }

    /** Makes the round nothing but the visit of one node of the main tree, so that it ends at once. */
    public void limitToOneNode() {
        hasOneNode = true;
        mainTreeSlotCount++;
    }

    private void addTasks(TaskInput input, int count, long taskBudget) {
        heuristics.addAll(
                Collections.nCopies(count, new HeuristicTask(getKindName(input), input.toByteString(), taskBudget)));
    }

    /** Divides {@code slotCount} slots between the packing tree and the open bound trees. */
    public void addTreeSlots(PlanningContext context, int slotCount) {
        RoundRequest request = SlotAllocator.planTrees(context.frontier(), slotCount, context.limits());
        mainTreeSlotCount += request.mainTreeSlotCount();
        boundTreeSlotCount += request.boundTreeSlotCount();
    }

    /** Sets {@link RoundRequest#mainStartShare}. */
    public void setMainStartShare(double share) {
        mainStartShare = share;
    }

    /** Keeps the later kinds from using {@code slotCount} slots. */
    public void addIdleSlots(int slotCount) {
        heuristicSlotCount += slotCount;
    }

    public void addBoundTreeSlots(int slotCount) {
        boundTreeSlotCount += slotCount;
    }

    static String getKindName(TaskInput input) {
        return input.getKindCase().name().toLowerCase(Locale.ROOT);
    }

    public int countSlots() {
        return heuristicSlotCount + mainTreeSlotCount + boundTreeSlotCount;
    }

    RoundRequest toRequest() {
        return hasOneNode
                ? new RoundRequest(1, List.of(), 1, 0)
                : new RoundRequest(budget, heuristics, mainTreeSlotCount, boundTreeSlotCount, mainStartShare);
    }
}
