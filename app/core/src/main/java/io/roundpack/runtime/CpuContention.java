package io.roundpack.runtime;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** How long the calling thread has run, and how long it has waited for a core, by the kernel's count. */
public record CpuContention(long runNanos, long waitNanos) {
    private static final Path STATISTICS_FILE = Path.of("/proc/thread-self/schedstat");

    /** On an idle machine, the starting workers and the compilers make a thread wait this multiple of its run time. */
    private static final double OWN_WAIT_RATIO = 1.5;

    /** Tasks in cold code also wait for the compiler, which is slowed as much. */
    private static final int COLD_CODE_FACTOR = 2;

    /** Damps a short sample. */
    private static final long PRIOR_RUN_NANOS = 10_000_000;

    /** Listing the workers reads every process of the machine, so the runs of a site share one list. */
    private static final Supplier<List<ProcessHandle>> WORKERS = Suppliers.memoizeWithExpiration(
            () -> ProcessHandle.current().children().toList(), Duration.ofSeconds(1));

    /** Returns zeros on a system without these counts. */
    public static CpuContention readCounts() {
        try {
            List<String> fields = Splitter.on(' ').splitToList(Files.readString(STATISTICS_FILE));
            return new CpuContention(Long.parseLong(fields.get(0)), Long.parseLong(fields.get(1)));
        } catch (IOException e) {
            return new CpuContention(0, 0);
        }
    }

    /** Returns the CPU time of the workers that this process has started, divided by the cores. */
    public static Duration measureWorkerTime() {
        return measureTimePerCore(WORKERS.get().stream());
    }

    private static Duration measureTimePerCore(Stream<ProcessHandle> processes) {
        return processes
                .flatMap(process -> process.info().totalCpuDuration().stream())
                .reduce(Duration.ZERO, Duration::plus)
                .dividedBy(Runtime.getRuntime().availableProcessors());
    }

    /** Returns the share of its cores that this process and its workers have used since its start. */
    private static double measureOwnCpuShare() {
        Duration time = measureTimePerCore(Stream.of(ProcessHandle.current())).plus(measureWorkerTime());
        return (double) time.toMillis() / ManagementFactory.getRuntimeMXBean().getUptime();
    }

    /** Returns how long the thread has waited since {@code start} for workers whose {@link #measureWorkerTime} has grown by {@code workerTime}. */
    public Duration computeWorkerWait(CpuContention start, Duration workerTime) {
        return Duration.ofNanos(Math.max(0, Math.min(waitNanos - start.waitNanos, workerTime.toNanos())));
    }

    /** Returns the factor, at least 1, by which other processes have slowed the thread since {@code start}. */
    public double computeSlowdown(CpuContention start) {
        return computeSlowdown(start, CpuContention::measureOwnCpuShare);
    }

    /** @param ownCpuShare that share of the wait is due to the command's own threads */
    double computeSlowdown(CpuContention start, Supplier<Double> ownCpuShare) {
        double waitRatio = (double) (waitNanos - start.waitNanos) / (runNanos - start.runNanos + PRIOR_RUN_NANOS);
        if (waitRatio <= OWN_WAIT_RATIO) {
            return 1;
        }
        double ownWaitRatio = Math.max(OWN_WAIT_RATIO, ownCpuShare.get() * waitRatio);
        return 1 + COLD_CODE_FACTOR * Math.max(0, waitRatio - ownWaitRatio);
    }
}
