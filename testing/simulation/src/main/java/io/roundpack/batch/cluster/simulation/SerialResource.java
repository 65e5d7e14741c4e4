package io.roundpack.batch.cluster.simulation;

/** A link or a thread, which serves one request at a time in the order of reservation. */
final class SerialResource {
    private long idleFromNanos;
    private long busyNanos;

    /** Returns when a request that arrives at {@code arrivalNanos} has been served. */
    long reserveTime(long arrivalNanos, long durationNanos) {
        idleFromNanos = Math.max(idleFromNanos, arrivalNanos) + durationNanos;
        busyNanos += durationNanos;
        return idleFromNanos;
    }

    long getBusyNanos() {
        return busyNanos;
    }
}
