package io.roundpack.engine;

import com.google.common.base.Ticker;
import io.roundpack.batch.BatchBackend;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.store.InMemoryRunStore;
import io.roundpack.store.RunReader;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Drives the start of a run in memory, without workers. */
public final class DryRun {
    private static final class CancellingBackend implements BatchBackend {
        @Override
        public JobResult runJob(Job job) {
            return new JobResult(JobResult.Status.CANCELLED, List.of(), Map.of(), List.of(), Duration.ZERO);
        }

        @Override
        public void cancelJobs(String owner) {}

        @Override
        public int getWorkerCount() {
            return 0;
        }
    }

    private DryRun() {}

    /** Returns a store that holds round 0, byte for byte as every other driver of {@code spec} commits it. */
    public static RunReader computeInitialRound(SearchTaskFunction function, RunSpec spec) throws IOException {
        return runDriver(function, spec, 0);
    }

    /** Also plans round 1, so that the problem allocates what it builds only on demand. */
    public static void runUntilFirstJob(SearchTaskFunction function, RunSpec spec) throws IOException {
        var unused = runDriver(function, spec, 1);
    }

    private static RunReader runDriver(SearchTaskFunction function, RunSpec spec, int maxRound) throws IOException {
        InMemoryRunStore store = new InMemoryRunStore();
        try {
            new RunDriver("dry-run", store, new CancellingBackend(), function, Ticker.systemTicker())
                    .startRun(RunOptions.fromSpec(spec), RunLimits.NONE.withMaxRound(maxRound), report -> {});
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("A dry run was interrupted.");
        }
        return store;
    }
}
