package io.roundpack.batch.cluster.scheduler;

import com.google.common.base.Ticker;

/** What all jobs of one scheduler share. */
final class SchedulerContext {
    final SchedulerOptions options;
    final WorkerRegistry workers;
    final long masterId;

    /** The last tick at which there was more than one job. */
    long lastSharedNanos = Long.MIN_VALUE;

    private final Ticker ticker;
    private final long originNanos;
    private long lastId;

    SchedulerContext(SchedulerOptions options, Ticker ticker, long masterId) {
        this.options = options;
        this.ticker = ticker;
        this.masterId = masterId;
        workers = new WorkerRegistry(options);
        originNanos = ticker.read();
    }

    /** Returns the time since the scheduler started. */
    long getNowNanos() {
        return ticker.read() - originNanos;
    }

    long allocateId() {
        return ++lastId;
    }
}
