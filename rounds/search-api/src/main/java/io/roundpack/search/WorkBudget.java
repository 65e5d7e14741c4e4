package io.roundpack.search;

import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A deterministic substitute for a timer. One work unit is about one nanosecond on the reference core. */
public final class WorkBudget {
    public static final long UNITS_PER_SECOND = 1_000_000_000L;

    /** The fixed steps of a task may cost this much, however low its limit is. */
    private static final long MIN_OVERRUN = UNITS_PER_SECOND / 4;

    private final @Nullable WorkBudget parent;
    private long limit;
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

    /** Records {@code units} that a task cannot avoid or divide, and leaves {@link #getRemaining} as it was. */
    public void chargeFixedWork(long units) {
        used += units;
        limit = limit > Long.MAX_VALUE - units ? Long.MAX_VALUE : limit + units;
        if (parent != null) {
            parent.chargeFixedWork(units);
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
     * Returns whether the whole task has exceeded its limit by that limit again, and by at least a quarter of a second. A step that
     * goes on after {@link #isExhausted} to complete its result must stop then.
     *
     * @throws CancellationException if the thread is interrupted
     */
    public boolean isOverrun() {
        if (parent != null) {
            return parent.isOverrun();
        }
        checkInterrupt();
        return used - limit >= Math.max(limit, MIN_OVERRUN);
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
