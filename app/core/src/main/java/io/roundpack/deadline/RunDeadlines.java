package io.roundpack.deadline;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import io.grpc.Deadline;
import io.roundpack.model.Instance;
import io.roundpack.model.ResourceSamples;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Workload;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The instants at the end of a run, in order, on the monotonic clock.
 *
 * @param search the driver's last commit is complete
 * @param cutoff a driver or cluster that has not reported its end is abandoned
 * @param result result.json is on disk
 * @param outputTime the estimate of the work after the cutoff that cannot be skipped
 */
public record RunDeadlines(Deadline search, Deadline cutoff, Deadline result, Duration outputTime) {
    // The reserve covers cold code and several fsyncs on a loaded machine. See journal/deadline.md.
    private static final long MIN_RESERVE_MILLIS = 500;
    private static final long MAX_RESERVE_MILLIS = 10_000;
    private static final int RESERVE_DIVISOR = 50;
    private static final int VMS_PER_RESERVE_MILLISECOND = 10;
    /** The verifier replays the moves of every plan before the result is written. A fallback may move every VM. */
    private static final int VMS_PER_REPLAY_MILLISECOND = 8;
    /** Each further VM takes half as long, because its code is optimized and it has no row in the report. */
    private static final int COLD_VM_COUNT = 20_000;
    /** An entry is one demand or one group membership. */
    private static final int ENTRIES_PER_RESERVE_MILLISECOND = 80;
    /** A sample is checked, but has no cell in the CSV files or the report. */
    private static final int SAMPLES_PER_ENTRY = 2;

    /** The output of a large input takes about as long as its start-up. */
    private static final int START_UP_FACTOR = 2;
    /** A start-up may also be long because it has waited for a cluster. */
    private static final int MAX_SLOWDOWN_FACTOR = 4;

    private static final int FALLBACK_TIME_DIVISOR = 3;
    /** The output takes up to three times its estimate in a busy client. A short deadline cannot afford all of that. */
    private static final int OUTPUT_SLACK_FACTOR = 2;

    private static final int MAX_OUTPUT_SLACK_DIVISOR = 20;
    /** A stopped VM without a target is tested against every host. */
    private static final int TARGET_TESTS_PER_MILLISECOND = 2000;

    /** Up to this utilization, one of the first hosts that are tested has storage. */
    private static final double AMPLE_STORAGE_UTILIZATION = 0.75;

    // A caller of the Java API has no start-up to measure, and its output code is still cold.
    private static final long ASSUMED_START_UP_MILLIS = 2500;
    private static final int ASSUMED_START_UP_DIVISOR = 6;

    // The shortest command that writes a result, in a cold JVM.
    private static final long MIN_COMMAND_MILLIS = 2000;
    private static final int COMMAND_START_UP_FACTOR = 3;

    /** The share of the reserve that follows the cutoff. */
    static final double CUTOFF_SHARE = 0.75;

    /** A measurement may move a deadline, so whoever waits for one reads it again. */
    static final long POLL_NANOS = MILLISECONDS.toNanos(100);

    private static final int POLL_DIVISOR = 16;

    public static final Duration LATE_SPARE_TIME = Duration.ofSeconds(20);

    /** {@code startUpTime} measures how slow this machine is at present. */
    public static RunDeadlines create(long deadlineUnixMillis, Workload workload, Duration startUpTime) {
        long remainingMillis = deadlineUnixMillis - System.currentTimeMillis();
        long startupOverheadMillis = Math.max(
                Math.min(startUpTime.toMillis(), remainingMillis / 2),
                Math.min(ASSUMED_START_UP_MILLIS, remainingMillis / ASSUMED_START_UP_DIVISOR));
        long outputMillis = estimateOutputMillis(workload);
        long reserveMillis = Longs.constrainToRange(
                        Math.max(startupOverheadMillis, remainingMillis / RESERVE_DIVISOR),
                        MIN_RESERVE_MILLIS,
                        MAX_RESERVE_MILLIS)
                + outputMillis
                + Math.min(OUTPUT_SLACK_FACTOR * outputMillis, Math.max(0, remainingMillis) / MAX_OUTPUT_SLACK_DIVISOR);
        Deadline result = Deadline.after(remainingMillis, MILLISECONDS);
        Deadline cutoff = result.offset(-(long) (CUTOFF_SHARE * reserveMillis), MILLISECONDS);
        long measuredMillis = START_UP_FACTOR * (startUpTime.toMillis() - ASSUMED_START_UP_MILLIS);
        return new RunDeadlines(
                result.offset(-reserveMillis, MILLISECONDS),
                cutoff,
                result,
                Duration.ofMillis(
                        Longs.constrainToRange(measuredMillis, outputMillis, MAX_SLOWDOWN_FACTOR * outputMillis)));
    }

    /** Adds {@code time} to the output's estimate, and ends the search early enough for the sum, however short the deadline is. */
    public RunDeadlines reserveTime(Duration time) {
        Duration total = outputTime.plus(time);
        long shiftNanos = Math.min(
                0,
                result.timeRemaining(NANOSECONDS)
                        - total.plusMillis(MIN_RESERVE_MILLIS).toNanos()
                        - cutoff.timeRemaining(NANOSECONDS));
        return new RunDeadlines(
                search.offset(shiftNanos, NANOSECONDS), cutoff.offset(shiftNanos, NANOSECONDS), result, total);
    }

    /** Ends the search early enough for a copy of its last rounds that takes {@code time}. */
    public RunDeadlines reserveCopyTime(Duration time) {
        return new RunDeadlines(
                search.minimum(getLatestCutoff().offset(-time.toNanos(), NANOSECONDS)), cutoff, result, outputTime);
    }

    /** Returns until when the cutoff may wait for a cluster's last rounds. It leaves only the least reserve. */
    public Deadline getLatestCutoff() {
        return Comparators.max(
                cutoff, result.offset(-outputTime.plusMillis(MIN_RESERVE_MILLIS).toNanos(), NANOSECONDS));
    }

    /** Returns when the proof check is abandoned. The check of the plan runs beside it, and is about half of the output. */
    public Deadline getProofCutoff() {
        return getLatestCutoff().minimum(cutoff.offset(outputTime.toNanos() / 2, NANOSECONDS));
    }

    /** Returns the time that the output of {@code workload} takes on one core. */
    public static long estimateOutputMillis(Workload workload) {
        int vmCount = workload.getVms().size();
        long coldVmCount = vmCount - Math.max(0, vmCount - COLD_VM_COUNT) / 2;
        long vmMillis = coldVmCount / VMS_PER_RESERVE_MILLISECOND;
        if (!workload.hasCurrentHosts()) {
            return vmMillis;
        }
        Instance instance = workload.getInstance();
        long resourceCount =
                ResourceSamples.groupDimensions(workload.getResources()).size();
        long demandCount = resourceCount + (instance.getDimensionCount() - resourceCount) / SAMPLES_PER_ENTRY;
        long entryCount = IntStream.range(0, instance.getItemCount())
                .mapToLong(item -> demandCount + instance.copyConflictGroups(item).length)
                .sum();
        return Math.max(vmMillis, Math.min(MAX_RESERVE_MILLIS, entryCount / ENTRIES_PER_RESERVE_MILLISECOND))
                + coldVmCount / VMS_PER_REPLAY_MILLISECOND
                + estimateTargetTestCount(workload) / TARGET_TESTS_PER_MILLISECOND;
    }

    private static long estimateTargetTestCount(Workload workload) {
        List<UnplannedVm> stoppedVms = workload.getUnplannedVms().stream()
                .filter(vm -> vm.kind() == UnplannedVm.Kind.STOPPED && !workload.placesStoppedVms())
                .toList();
        double minHostCount = 0;
        double storageHostCount = 0;
        for (int dimension = 0; dimension < workload.getResources().size() && !stoppedVms.isEmpty(); dimension++) {
            double capacity = workload.getResources()
                    .get(dimension)
                    .computeUsableQuantity()
                    .doubleValue();
            double runningDemand = workload.computeTotalDemand(dimension).doubleValue();
            double stoppedDemand = 0;
            for (UnplannedVm vm : stoppedVms) {
                stoppedDemand += vm.demands().get(dimension).doubleValue();
            }
            minHostCount = Math.max(minHostCount, runningDemand / capacity);
            if (stoppedDemand > 0) {
                storageHostCount = Math.max(storageHostCount, (runningDemand + stoppedDemand) / capacity);
            }
        }
        return storageHostCount <= AMPLE_STORAGE_UTILIZATION * minHostCount
                ? 0
                : (long) stoppedVms.size() * workload.getHosts().size();
    }

    /** Returns whether a command can compute and write round 0 within {@code commandMillis} of its start. */
    public static boolean isAttainable(long commandMillis, Duration startUpTime) {
        return commandMillis
                >= Longs.constrainToRange(
                        COMMAND_START_UP_FACTOR * startUpTime.toMillis(), MIN_COMMAND_MILLIS, MAX_RESERVE_MILLIS);
    }

    /** Returns these deadlines, each at least {@code minimum} from now, for a command that cannot be late. */
    public RunDeadlines extendTo(Duration minimum) {
        Deadline earliest = Deadline.after(minimum.toNanos(), NANOSECONDS);
        return new RunDeadlines(
                Comparators.max(search, earliest),
                Comparators.max(cutoff, earliest),
                Comparators.max(result, earliest),
                Duration.ZERO);
    }

    /** Returns the deadline of the result of a search that ends at {@code searchEndUnixMillis}. */
    public static long addReserve(long searchEndUnixMillis, Workload workload, Duration startUpTime) {
        RunDeadlines deadlines = create(searchEndUnixMillis, workload, startUpTime);
        return searchEndUnixMillis
                + deadlines.result.timeRemaining(MILLISECONDS)
                - deadlines.search.timeRemaining(MILLISECONDS);
    }

    /** Returns the time for reducing the moves of a plan that no round has searched. It leaves {@link #outputTime}. */
    public Duration getFallbackTime() {
        return getFallbackTime(Duration.ZERO);
    }

    /** As {@link #getFallbackTime()}, and leaves {@code margin} too. */
    public Duration getFallbackTime(Duration margin) {
        return Comparators.min(
                getRemainingTime(result).dividedBy(FALLBACK_TIME_DIVISOR),
                getRemainingTime(result.offset(-outputTime.plus(margin).toNanos(), NANOSECONDS)));
    }

    /** Returns how long to wait for a {@code deadline} that may move. A distant one is read rarely. */
    public static long computePollNanos(Deadline deadline) {
        long remainingNanos = deadline.timeRemaining(NANOSECONDS);
        return Math.min(remainingNanos, Math.max(POLL_NANOS, remainingNanos / POLL_DIVISOR));
    }

    /** Returns the time until {@code deadline}, or zero after it. */
    public static Duration getRemainingTime(Deadline deadline) {
        return Duration.ofNanos(Math.max(0, deadline.timeRemaining(NANOSECONDS)));
    }
}
