package io.roundpack.packing.strategy;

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
    private final List<HeuristicTask> heuristics = new ArrayList<>();
    private int mainTreeSlotCount;
    private int boundTreeSlotCount;

    RoundDraft(long budget) {
        this.budget = budget;
    }

    /** Returns the work units per slot. */
    public long getBudget() {
        return budget;
    }

    /** Fills {@code slotCount} slots with one task each. The tasks differ in their seeds. */
    public void addTasks(TaskInput.Builder input, int slotCount) {
        TaskInput built = input.build();
        heuristics.addAll(
                Collections.nCopies(slotCount, new HeuristicTask(getKindName(built), built.toByteString(), budget)));
    }

    public void addMainTreeSlots(int slotCount) {
        mainTreeSlotCount += slotCount;
    }

    public void addBoundTreeSlots(int slotCount) {
        boundTreeSlotCount += slotCount;
    }

    static String getKindName(TaskInput input) {
        return input.getKindCase().name().toLowerCase(Locale.ROOT);
    }

    int countSlots() {
        return heuristics.size() + mainTreeSlotCount + boundTreeSlotCount;
    }

    RoundRequest toRequest() {
        return new RoundRequest(budget, heuristics, mainTreeSlotCount, boundTreeSlotCount);
    }
}
