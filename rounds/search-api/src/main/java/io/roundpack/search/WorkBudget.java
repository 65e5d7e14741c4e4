package io.roundpack.search;

import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A deterministic substitute for a timer. One work unit is about one nanosecond on the reference core. */
public final class WorkBudget {
    public static final long UNITS_PER_SECOND = 1_000_000_000L;

    private final @Nullable WorkBudget parent;
    private final long limit;
    private final BooleanSupplier isTimedOut;
    private long used;

    public WorkBudget(long limit) {
        this(limit, () -> false);
    }

    /** Nothing remains once {@code isTimedOut} holds. That is not deterministic, so no task may use it. */
    public WorkBudget(long limit, BooleanSupplier isTimedOut) {
        this(null, limit, isTimedOut);
    }

    private WorkBudget(@Nullable WorkBudget parent, long limit, BooleanSupplier isTimedOut) {
        this.parent = parent;
        this.limit = limit;
        this.isTimedOut = isTimedOut;
    }

    /** Returns a budget of at most {@code units} whose charges also count against this one. */
    public WorkBudget createSlice(long units) {
        return new WorkBudget(this, Math.min(units, getRemaining()), isTimedOut);
    }

    public void charge(long units) {
        used += units;
        if (parent != null) {
            parent.charge(units);
        }
    }

    /**
     * Returns whether the search must stop and return its open subtrees.
     *
     * @throws CancellationException if the thread is interrupted, so that a cancelled attempt yields no output
     */
    public boolean isExhausted() {
        checkInterrupt();
        return used >= limit || isTimedOut.getAsBoolean();
    }

    /**
     * For the loops that must finish even without budget.
     *
     * @throws CancellationException if the thread is interrupted
     */
    public static void checkInterrupt() {
        if (Thread.currentThread().isInterrupted()) {
            throw new CancellationException("The task attempt was interrupted.");
        }
    }

    public long getUsed() {
        return used;
    }

    public long getRemaining() {
        return isTimedOut.getAsBoolean() ? 0 : Math.max(0, limit - used);
    }
}
