package io.roundpack.execution.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Comparators;
import io.grpc.Deadline;
import io.roundpack.deadline.RunDeadlines;
import io.roundpack.execution.ExecutionMonitor;
import io.roundpack.execution.cluster.ClusterExecution.StartMode;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.setup.RunSetup;
import java.time.Duration;

/**
 * The time that a command has for collecting its cluster's rounds, however early its cutoff is. That is as necessary as round 0,
 * but an outage ends it.
 *
 * @param connectDeadline applies while it is unknown if the cluster has a leader
 * @param copyDeadline applies while the leader is reachable
 */
public record AttachWindow(ClusterClient client, Deadline connectDeadline, Deadline copyDeadline) {
    // The first connection runs more cold code than the start-up, which shows this machine's load.
    private static final long MIN_CONNECT_MILLIS = 1000;
    private static final int START_UP_FACTOR = 2;
    /** The runs of one input share the cores and the disk. */
    private static final long COPY_MILLIS_PER_CLUSTER = 30;

    /** Returns the window of a command that starts to collect now. */
    public static AttachWindow create(RunSetup setup, ClusterClient client) {
        StartMode mode = setup.selectExecutionMode();
        Deadline copyDeadline = mode == StartMode.CREATE
                ? setup.connectDeadline()
                : selectCopyDeadline(
                        mode,
                        setup.createDeadlines(),
                        Duration.ofNanos(System.nanoTime() - setup.startNanos()),
                        setup.workload().getSource().clusterCount());
        return new AttachWindow(client, setup.connectDeadline(), copyDeadline);
    }

    /** Returns by when a client that starts now has a response of a healthy cluster. */
    public static Deadline createConnectDeadline(Duration startUpTime) {
        return Deadline.after(MIN_CONNECT_MILLIS + START_UP_FACTOR * startUpTime.toMillis(), MILLISECONDS)
                .minimum(ClusterExecution.createProbeDeadline());
    }

    /** @param deadlines have only the fixed reserve */
    static Deadline selectCopyDeadline(StartMode mode, RunDeadlines deadlines, Duration startUpTime, int clusterCount) {
        long fleetMillis = COPY_MILLIS_PER_CLUSTER * clusterCount;
        Deadline latest = Deadline.after(ExecutionMonitor.LATE_RESULT_TIMEOUT_SECONDS, SECONDS);
        if (deadlines.result().isExpired()) {
            return latest.offset(fleetMillis, MILLISECONDS);
        }
        Deadline end = ClusterExecution.createProbeDeadline()
                .offset(fleetMillis, MILLISECONDS)
                .minimum(latest);
        if (mode != StartMode.RESUME_WITH_NEW_DEADLINE) {
            return end;
        }
        // A deadline that this command has set keeps its fixed reserve, unless not even the first response precedes
        // that.
        Deadline firstResponse = createConnectDeadline(startUpTime).offset(fleetMillis, MILLISECONDS);
        return end.minimum(Comparators.max(deadlines.cutoff(), firstResponse));
    }

    /** Returns the end of the window for what is now known of the cluster. It makes no call. */
    public Deadline getEnd() {
        // In this order, a leader that is found between the two reads is not missed.
        if (client.isConnecting()) {
            return connectDeadline;
        }
        return client.isLeaderReachable() ? copyDeadline : Deadline.after(0, SECONDS);
    }

    boolean isOpen() {
        return !getEnd().isExpired();
    }

    /** Returns {@code timeout}, or the end of the window if that is later. */
    Deadline extendTimeout(Deadline timeout) {
        return Comparators.max(timeout, getEnd());
    }
}
