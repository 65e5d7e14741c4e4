package io.roundpack.service.master;

import com.google.common.util.concurrent.Uninterruptibles;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.RunDriver;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.RunOutcome;
import io.roundpack.engine.StopReason;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.service.proto.RunMetadata;
import io.roundpack.store.RunStore;
import io.roundpack.store.replicated.DiskFullException;
import io.roundpack.store.replicated.RunInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/**
 * The thread that drives one open run on the leader and closes it at its end. It restarts the driver after a storage
 * failure, such as a lost quorum or a full disk, until the run's deadline. A run that exhausts the heap is closed.
 */
final class HostedDriver {
    private static final Logger LOGGER = LoggerFactory.getLogger(HostedDriver.class);
    private static final Duration RESTART_DELAY = Duration.ofMillis(250);
    private static final String MEMORY_ADVICE =
            "Give the masters more memory and resume it, or solve it without a cluster.";
    private static final CloseReason HEAP_EXHAUSTED =
            CloseReason.forFailure("The run exhausted the leader's heap. " + MEMORY_ADVICE);

    private final DriverContext context;
    private final String runId;
    private final boolean inherited;
    private final Thread thread;
    private volatile @Nullable RunDriver driver;
    private volatile boolean stopped;
    private volatile @Nullable IOException lastError;
    private boolean passedTrial;

    /** @param inherited whether the run was open before this master became the leader */
    HostedDriver(DriverContext context, String runId, boolean inherited) {
        this.inherited = inherited;
        this.context = context;
        this.runId = runId;
        thread = new Thread(this::superviseDriver, "driver-" + runId);
        thread.setDaemon(true);
        thread.start();
    }

    boolean isActive() {
        return !stopped;
    }

    /** Returns why the run is making no progress. */
    Optional<IOException> findLastError() {
        return Optional.ofNullable(lastError);
    }

    /** Ends the thread soon and leaves the run open. The next driver's epoch fences a commit that is under way. */
    void requestStop() {
        stopped = true;
        cancelDriver();
    }

    /** Like {@link #requestStop}, and returns only once this thread can no longer close the run. */
    synchronized void stopDriver() {
        requestStop();
    }

    private void cancelDriver() {
        RunDriver currentDriver = driver;
        if (currentDriver != null) {
            currentDriver.cancelRun();
        }
    }

    /** Closes the run from any thread, because its own may be allocating until the master fails. */
    private void failForMemory() {
        cancelDriver();
        try {
            closeRun(HEAP_EXHAUSTED);
        } catch (IOException e) {
            recordError(e);
        }
    }

    private void superviseDriver() {
        MDC.put("run_id", runId);
        try (HeapAccounts.Account account = context.heapAccounts().openAccount(runId, this::failForMemory)) {
            while (!stopped) {
                try {
                    Optional<RunInfo> run = context.catalog().findRun(runId).filter(RunInfo::isOpen);
                    if (run.isEmpty()) {
                        return;
                    }
                    closeRun(driveRun(run.get(), account));
                } catch (IOException e) {
                    recordError(e);
                    Uninterruptibles.sleepUninterruptibly(RESTART_DELAY);
                } catch (OutOfMemoryError e) {
                    context.heapAccounts().handleOutOfMemory();
                    LOGGER.error("The driver ran out of memory", e);
                    Uninterruptibles.sleepUninterruptibly(RESTART_DELAY);
                }
            }
        } finally {
            stopped = true;
        }
    }

    private CloseReason driveRun(RunInfo run, HeapAccounts.Account account) throws IOException {
        if (context.heapAccounts().hasExhaustedHeap(runId)) {
            return HEAP_EXHAUSTED;
        }
        try {
            CloseReason reason = runDriver(run, account);
            return context.heapAccounts().hasExhaustedHeap(runId) ? driveRun(run, account) : reason;
        } catch (IOException e) {
            if (!run.remainingTime().isNegative() || lastError == null) {
                throw e;
            }
            // A restart failed too, and it began after the deadline.
            return CloseReason.forFailure(String.valueOf(e.getMessage()));
        } catch (RuntimeException | InterruptedException | StackOverflowError e) {
            LOGGER.error("The driver failed", e);
            return CloseReason.forFailure(e.toString());
        }
    }

    private CloseReason runDriver(RunInfo run, HeapAccounts.Account account) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        // No round is searched that could not be committed.
        context.catalog().checkSpace();
        if (lastError instanceof DiskFullException) {
            lastError = null;
        }
        RunStore store = context.catalog().openStore(runId, context.crashPoints());
        RunSpec spec = RunQueries.readDefinition(run, store).getSpec();
        // A run that an earlier leader left without round 0 may be what stopped that leader.
        boolean suspected = inherited && run.commitCount() == 0;
        if (!passedTrial && context.trial().exhaustsHeap(spec, suspected, () -> stopped)) {
            return CloseReason.forFailure("The run needs more than %d MiB, which is half of the leader's heap. %s"
                    .formatted(context.trial().getHeapBytes() >> 20, MEMORY_ADVICE));
        }
        if (stopped) {
            return new CloseReason(StopReason.CANCELLED, "");
        }
        passedTrial = true;
        RunDriver newDriver = new RunDriver(runId, store, context.backend(), context.function());
        driver = newDriver;
        if (stopped) {
            newDriver.cancelRun();
        }
        LOGGER.atInfo().addKeyValue("committed_rounds", run.commitCount()).log("Starting the driver");
        context.metrics().recordDriverStart();
        RunMetadata metadata = RunMetadata.parseFrom(run.metadata());
        RunLimits limits = new RunLimits(
                        run.remainingTime().minusNanos(System.nanoTime() - startNanos), metadata.getMaxRound())
                .withMaxWorkerSeconds(metadata.getMaxWorkerSeconds());
        RunOutcome outcome = newDriver.startRun(RunOptions.fromSpec(spec), limits, round -> {
            account.startRound();
            recordCommit(round);
        });
        return new CloseReason(outcome.stopReason(), outcome.lastTaskError());
    }

    private synchronized void closeRun(CloseReason reason) throws IOException {
        if (!stopped) {
            context.closeRun(runId, reason);
            stopped = true;
        }
    }

    private void recordCommit(RoundReport round) {
        lastError = null;
        context.changes().signalChange(runId);
        context.metrics().recordRound(round);
        LOGGER.atInfo()
                .addKeyValue("round", round.round())
                .addKeyValue("objective", round.incumbentObjective())
                .addKeyValue("lower_bound", round.lowerBound())
                .addKeyValue("cut_short", round.cutShort())
                .log("Committed a round");
    }

    private void recordError(IOException error) {
        IOException previous = lastError;
        if (!stopped && (previous == null || !Objects.equals(error.getMessage(), previous.getMessage()))) {
            LOGGER.warn("The driver stopped and will be restarted: {}", error.getMessage());
        }
        lastError = error;
    }
}
