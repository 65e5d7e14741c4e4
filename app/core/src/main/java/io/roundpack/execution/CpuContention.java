package io.roundpack.execution;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** How long the calling thread has run, and how long it has waited for a core, by the kernel's count. */
record CpuContention(long runNanos, long waitNanos) {
    private static final Path STATISTICS_FILE = Path.of("/proc/thread-self/schedstat");

    /** On an idle machine, the starting workers and the compilers make a thread wait this multiple of its run time. */
    private static final double OWN_WAIT_RATIO = 1.5;

    /** Tasks in cold code also wait for the compiler, which is slowed as much. */
    private static final int COLD_CODE_FACTOR = 2;

    /** Damps a short sample. */
    private static final long PRIOR_RUN_NANOS = 10_000_000;

    /** Returns zeros on a system without these counts. */
    static CpuContention readCounts() {
        try {
            List<String> fields = Splitter.on(' ').splitToList(Files.readString(STATISTICS_FILE));
            return new CpuContention(Long.parseLong(fields.get(0)), Long.parseLong(fields.get(1)));
        } catch (IOException e) {
            return new CpuContention(0, 0);
        }
    }

    /** Returns the factor, at least 1, by which other processes have slowed the thread since {@code start}. */
    double computeSlowdown(CpuContention start) {
        double waitRatio = (double) (waitNanos - start.waitNanos) / (runNanos - start.runNanos + PRIOR_RUN_NANOS);
        return 1 + COLD_CODE_FACTOR * Math.max(0, waitRatio - OWN_WAIT_RATIO);
    }
}
