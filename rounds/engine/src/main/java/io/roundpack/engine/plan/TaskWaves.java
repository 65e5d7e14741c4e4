package io.roundpack.engine.plan;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Divides the budget of a slot among tasks of decreasing size. Workers take tasks in order, so a fast worker takes
 * more of them, and the round ends about one small task after the mean finish time.
 */
final class TaskWaves {
    /** Each wave takes this share of the remaining budget, so a worker at that relative speed delays nothing. */
    static final double WAVE_SHARE = 0.4;
    /** A round in which a task is lost or work is scarce lasts at least as long as its longest task. */
    private static final double MAX_TASK_SHARE = 0.3;

    private static final int MAX_WAVE_COUNT = 10;

    private TaskWaves() {}

    /** Returns the budgets of the tasks of {@code slotCount} slots, in descending order. */
    static List<Long> divideBudget(long slotBudget, int slotCount, long minTaskBudget, int maxWaveCount) {
        List<Long> waves = new ArrayList<>();
        long remaining = slotBudget;
        for (int wavesLeft = Math.min(maxWaveCount, MAX_WAVE_COUNT); remaining > 0; wavesLeft--) {
            long affordableCount = Longs.constrainToRange(remaining / minTaskBudget, 1, wavesLeft);
            long budget = Math.max(
                    (long) Math.min(remaining * WAVE_SHARE, slotBudget * MAX_TASK_SHARE),
                    LongMath.divide(remaining, affordableCount, RoundingMode.CEILING));
            waves.addAll(Collections.nCopies(slotCount, budget));
            remaining -= budget;
        }
        return waves;
    }
}
