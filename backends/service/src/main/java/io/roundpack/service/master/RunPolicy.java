package io.roundpack.service.master;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Which runs a master accepts, and how long it keeps them.
 *
 * @param retention the time after which a stopped run is deleted; empty to keep it
 * @param heapBytes the master's maximum heap
 * @param trialCommand the command line of a JVM that reads a RunSpec from stdin and does what a driver does up to its
 *     first job; empty to start every run without a trial
 */
public record RunPolicy(Optional<Duration> retention, long heapBytes, List<String> trialCommand) {
    public static final RunPolicy DEFAULT =
            new RunPolicy(Optional.empty(), Runtime.getRuntime().maxMemory(), List.of());

    /** A submission is copied about six times on its way from the socket to the disks. */
    private static final int HEAP_BYTES_PER_DEFINITION_BYTE = 16;

    /** Several times the size of any input within the limits of docs/input.md. */
    private static final int MAX_DEFINITION_BYTES = 1 << 30;

    long getMaxDefinitionBytes() {
        return Math.min(MAX_DEFINITION_BYTES, heapBytes / HEAP_BYTES_PER_DEFINITION_BYTE);
    }

    /**
     * The submissions that wait for their turn to be stored, and separately the definitions of the runs that are being
     * read. One of the largest size always fits.
     */
    long getMaxPendingBytes() {
        return heapBytes / HEAP_BYTES_PER_DEFINITION_BYTE;
    }

    /** The submissions and jobs that are being received, in direct memory. A stalled one of the largest size blocks no other. */
    long getMaxInboundBytes() {
        return 2 * getMaxPendingBytes();
    }

    /** The memory of all admitted drivers, apart from the last one admitted. */
    long getDriverHeapBytes() {
        return heapBytes / 4;
    }

    /** Leaves the other half to the replica, the scheduler and the other runs. */
    long getRunHeapBytes() {
        return heapBytes / 2;
    }
}
