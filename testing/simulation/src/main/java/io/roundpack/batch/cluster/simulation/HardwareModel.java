package io.roundpack.batch.cluster.simulation;

import java.time.Duration;

/**
 * The machines and the network of a simulated cluster. Each machine runs one worker process.
 *
 * @param maxSlowdown each machine's slowdown is uniform between 1 and this
 * @param latency one way, between any two machines
 * @param linkBytesPerSecond of each machine, in each direction
 * @param messageTime the scheduler thread's time for each message that it receives or sends
 * @param sendTime a sender thread's time for each message
 */
public record HardwareModel(
        int machineCount,
        int slotsPerMachine,
        double maxSlowdown,
        Duration latency,
        double linkBytesPerSecond,
        Duration messageTime,
        Duration sendTime) {

    /**
     * Returns a model with the links of the machines of docs/scaling.md. The message time is twice what MasterBenchmark
     * measures. The send time is all that a message cost the leader of 1,000 machines.
     */
    public static HardwareModel ofSize(int machineCount, int slotsPerMachine) {
        return new HardwareModel(
                machineCount,
                slotsPerMachine,
                2,
                Duration.ofMillis(1),
                180e6,
                Duration.ofNanos(6_000),
                Duration.ofNanos(48_000));
    }

    long computeTransferNanos(long byteCount) {
        return (long) (1e9 * (double) byteCount / linkBytesPerSecond);
    }
}
