package io.roundpack.deadline;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.MapMaker;
import io.grpc.Deadline;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;

/** The output of an open run. Those of one process that are due at about the same time share its cores. */
public final class PendingOutput implements AutoCloseable {
    /** Weak, because a run may never be closed. */
    private static final Set<PendingOutput> OUTPUTS =
            Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

    private static final long OVERLAP_SECONDS = 10;

    private final Deadline deadline;
    private final Duration cpuTime;

    private PendingOutput(Deadline deadline, Duration cpuTime) {
        this.deadline = deadline;
        this.cpuTime = cpuTime;
    }

    /** Registers an output that is due at {@code deadline}, and takes {@code cpuTime} on one core. */
    public static PendingOutput registerOutput(Deadline deadline, Duration cpuTime) {
        PendingOutput output = new PendingOutput(deadline, cpuTime);
        OUTPUTS.add(output);
        return output;
    }

    /** Returns the time for which the other outputs that are now registered may occupy {@code coreCount} cores. */
    public Duration estimateDelay(int coreCount) {
        Deadline earliest = deadline.offset(-OVERLAP_SECONDS, SECONDS);
        Deadline latest = deadline.offset(OVERLAP_SECONDS, SECONDS);
        return OUTPUTS.stream()
                .filter(other ->
                        !other.equals(this) && earliest.isBefore(other.deadline) && other.deadline.isBefore(latest))
                .map(other -> other.cpuTime)
                .reduce(Duration.ZERO, Duration::plus)
                .dividedBy(coreCount);
    }

    @Override
    public void close() {
        OUTPUTS.remove(this);
    }
}
