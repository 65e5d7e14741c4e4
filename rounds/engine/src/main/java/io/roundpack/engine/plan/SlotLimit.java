package io.roundpack.engine.plan;

import io.roundpack.engine.proto.PlanFeedback;

/**
 * Narrows the rounds of a run that gets far fewer workers than it was planned for. The limit is committed with the
 * feedback and first set by a round that is cut short or shortened, so all earlier rounds are independent of the worker count. See
 * journal/slurm.md.
 */
public final class SlotLimit {
    /** A round may be cut short if it has more than this many slots for each worker. */
    private static final int MAX_SLOTS_PER_WORKER = 4;

    /** A backend may learn that it has more workers only from a job that asks for them. */
    private static final int GROWTH_FACTOR = 2;

    private final int maxSlotCount;
    private final PlanFeedback feedback;

    /** @param maxSlotCount the slot count of the run's options */
    public SlotLimit(int maxSlotCount, PlanFeedback feedback) {
        this.maxSlotCount = maxSlotCount;
        this.feedback = feedback;
    }

    /** Returns the parallelism that the next round is planned for. */
    public int getSlotCount() {
        return feedback.getSlotLimit() == 0 ? maxSlotCount : feedback.getSlotLimit();
    }

    /** Returns the least worker count for which a round of {@code usedSlotCount} slots is worth completing. */
    public int getMinWorkerCount(int usedSlotCount) {
        // A problem may exceed the slot count, and would then request the same round again.
        return (Math.min(usedSlotCount, getSlotCount()) + MAX_SLOTS_PER_WORKER - 1) / MAX_SLOTS_PER_WORKER;
    }

    /** Returns whether a round of {@code usedSlotCount} slots was cut short or shortened for lack of workers. */
    public boolean lacksWorkers(int usedSlotCount, int workerCount, boolean isCutShort) {
        return isCutShort && workerCount > 0 && workerCount < getMinWorkerCount(usedSlotCount);
    }

    /** Returns {@code next} with the limit after a round that ended with {@code workerCount} workers. */
    public PlanFeedback updateFeedback(PlanFeedback next, int workerCount, boolean lacksWorkers) {
        if (lacksWorkers) {
            // The tasks were not too slow, so their budgets need no lower cap.
            return next.toBuilder()
                    .setSlotLimit(workerCount)
                    .setBudgetCap(feedback.getBudgetCap())
                    .build();
        }
        if (feedback.getSlotLimit() == 0 || workerCount == 0) {
            return next;
        }
        int limit = workerCount < getSlotCount() ? workerCount : Math.max(workerCount, GROWTH_FACTOR * getSlotCount());
        return next.toBuilder().setSlotLimit(limit < maxSlotCount ? limit : 0).build();
    }
}
