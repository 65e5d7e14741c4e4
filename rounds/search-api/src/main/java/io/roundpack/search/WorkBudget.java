package io.roundpack.search;

import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/** A deterministic substitute for a timer. One work unit is about one nanosecond on the reference core. */
public final class WorkBudget {
    public static final long UNITS_PER_SECOND = 1_000_000_000L;

    private final @Nullable WorkBudget parent;
    private final long limit;
    private long used;

    public WorkBudget(long limit) {
        this(null, limit);
    }

    private WorkBudget(@Nullable WorkBudget parent, long limit) {
        this.parent = parent;
        this.limit = limit;
    }

    /** Returns a budget of at most {@code units} whose charges also count against this one. */
    public WorkBudget createSlice(long units) {
        return new WorkBudget(this, Math.min(units, getRemaining()));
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
        if (Thread.currentThread().isInterrupted()) {
            throw new CancellationException("The task attempt was interrupted.");
        }
        return used >= limit;
    }

    public long getUsed() {
        return used;
    }

    public long getRemaining() {
        return Math.max(0, limit - used);
    }
}
