package io.roundpack.engine;

import com.google.common.base.Ticker;
import io.roundpack.batch.BatchBackend;
import io.roundpack.batch.JobResult;
import io.roundpack.store.RunStore;
import io.roundpack.store.WriteRejectedException;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Starts or resumes one run. A driver holds nothing that is not committed, so after any exception or crash a new one
 * continues from the last commit.
 */
public final class RunDriver {
    private final DriverEnvironment environment;
    private final BatchBackend backend;
    private final Cancellation cancellation = new Cancellation();

    /**
     * Creates a driver that writes each commit while the next job runs.
     *
     * @param runId the owner of the run's jobs
     * @param function the same function as the workers run
     */
    public RunDriver(String runId, RunStore store, BatchBackend backend, SearchTaskFunction function) {
        this.backend = backend;
        this.environment = new DriverEnvironment(
                runId,
                store,
                backend::getWorkerCount,
                function,
                Ticker.systemTicker(),
                CommitWriter.BACKGROUND_THREADS);
    }

    /** Creates a driver that does everything on the calling thread, so that {@code ticker} may be a virtual clock. */
    public RunDriver(String runId, RunStore store, BatchBackend backend, SearchTaskFunction function, Ticker ticker) {
        this.backend = backend;
        this.environment =
                new DriverEnvironment(runId, store, backend::getWorkerCount, function, ticker, Runnable::run);
    }

    /**
     * Commits round 0 unless the store holds it, and then runs rounds until a {@link StopReason} applies. A run of
     * another code version first gets a round without tasks, which drops its hints and its open bound trees. If the
     * problem has a refinement, its rounds follow those of the search, also after the round limit. The stop reason is
     * the search's if the refinement has finished, and otherwise the limit that ended it.
     *
     * @param listener called after each commit of this driver, in order and before this method returns
     * @throws IllegalArgumentException if the store holds a run with other options
     * @throws WriteRejectedException if a later driver has fenced this one
     */
    public RunOutcome startRun(RunOptions options, RunLimits limits, Consumer<RoundReport> listener)
            throws IOException, InterruptedException {
        return startRun(options, limits, listener, Optional.empty());
    }

    /** As {@link #startRun(RunOptions, RunLimits, Consumer)}, with a time limit that {@code forecasts} changes between rounds. */
    public RunOutcome startRun(
            RunOptions options,
            RunLimits limits,
            Consumer<RoundReport> listener,
            Optional<TimeForecast.Source> forecasts)
            throws IOException, InterruptedException {
        try (RoundLoop loop = new RoundLoop(environment, options, limits, listener, cancellation)) {
            DriverStep step = planStep(loop, forecasts);
            while (step instanceof DriverStep.RunJob next) {
                Optional<JobResult> result = cancellation.runCancellable(() -> backend.runJob(next.job()));
                if (result.isPresent()) {
                    loop.finishRound(result.get());
                }
                step = planStep(loop, forecasts);
            }
            return ((DriverStep.Stop) step).outcome();
        }
    }

    private DriverStep planStep(RoundLoop loop, Optional<TimeForecast.Source> forecasts)
            throws IOException, InterruptedException {
        if (forecasts.isPresent()) {
            TimeForecast.Source source = forecasts.get();
            cancellation.runCancellable(source::awaitForecast).ifPresent(loop::applyForecast);
            if (loop.needsOvertime()) {
                loop.awaitCommit();
                cancellation
                        .runCancellable(() -> {
                            source.awaitResult();
                            return source.awaitForecast();
                        })
                        .ifPresent(loop::applyForecast);
            }
        }
        return loop.planStep();
    }

    /** Commits a round that keeps only the incumbent, so that {@link #startRun} repeats a search whose claims were refuted. */
    public void revokeProof(RunOptions options, Consumer<RoundReport> listener) throws IOException {
        try (RoundLoop loop = new RoundLoop(environment, options, RunLimits.NONE, listener, cancellation)) {
            loop.revokeProof();
        }
    }

    /** Like {@link #startRun}, with the options that round 0 stored. */
    public RunOutcome resumeRun(RunLimits limits, Consumer<RoundReport> listener)
            throws IOException, InterruptedException {
        if (environment.store().countCommits() == 0) {
            throw new IOException("Run " + environment.runId() + " has no committed round to resume from.");
        }
        return startRun(RunOptions.fromSpec(new CommittedRun(environment.store()).readSpec()), limits, listener);
    }

    /**
     * Makes the driver return {@link StopReason#CANCELLED} promptly; callable from any thread. The running round is
     * discarded, so a resumed run has the same rounds as an uninterrupted one.
     */
    public void cancelRun() {
        cancellation.cancel();
    }
}
