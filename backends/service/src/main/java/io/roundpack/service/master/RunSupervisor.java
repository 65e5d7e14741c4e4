package io.roundpack.service.master;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.roundpack.engine.StopReason;
import io.roundpack.service.proto.ResumeRunRequest;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.service.proto.RunMetadata;
import io.roundpack.service.proto.SubmitRunRequest;
import io.roundpack.store.Blob;
import io.roundpack.store.replicated.LeadershipListener;
import io.roundpack.store.replicated.RunCatalog;
import io.roundpack.store.replicated.RunInfo;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens and closes runs, and keeps one driver on each open run while this master is the leader. */
final class RunSupervisor implements LeadershipListener, Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RunSupervisor.class);
    private static final long RECONCILE_INTERVAL_MILLIS = 500;
    /** Bounds how long a backlog of deletions delays a resume or a cancellation. */
    private static final int MAX_EXPIRED_RUNS_PER_PASS = 16;

    private final DriverContext context;
    private final RunPolicy policy;
    private final RunCatalog catalog;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
            .setNameFormat("run-supervisor")
            .setDaemon(true)
            .build());

    /** Held across catalog calls, so that no driver starts from limits that a resume is replacing. */
    private final Object controlLock = new Object();

    // Guarded by this, which is never held across a catalog call: the loss of leadership must not block.
    private final Map<String, HostedDriver> drivers = new HashMap<>();
    /** Present exactly while this master is the leader. */
    private @Nullable Future<?> reconciliation;

    RunSupervisor(DriverContext context, RunPolicy policy) {
        this.policy = policy;
        this.context = context;
        this.catalog = context.catalog();
    }

    @Override
    public synchronized void onLeadershipGained(long term) {
        if (!timer.isShutdown()) {
            reconciliation = timer.scheduleWithFixedDelay(
                    this::reconcileDrivers, 0, RECONCILE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    @Override
    public synchronized void onLeadershipLost() {
        if (reconciliation != null) {
            reconciliation.cancel(false);
            reconciliation = null;
        }
        drivers.values().forEach(HostedDriver::requestStop);
        drivers.clear();
        context.changes().signalAllRuns();
    }

    synchronized boolean isLeader() {
        return reconciliation != null;
    }

    synchronized int countActiveRuns() {
        return (int) drivers.values().stream().filter(HostedDriver::isActive).count();
    }

    Optional<IOException> findLastError(String runId) {
        return findDriver(runId).flatMap(HostedDriver::findLastError);
    }

    void submitRun(SubmitRunRequest request) throws IOException {
        RunDefinition definition = request.getDefinition();
        // A resume repeats the submission of a run that an earlier version may have accepted.
        if (!definition.getSpec().getCodeVersion().equals(context.function().getCodeVersion())
                && catalog.findRun(definition.getRunId()).isEmpty()) {
            context.function().checkCodeVersion(definition.getSpec());
        }
        checkArgument(
                definition.getSerializedSize() <= policy.getMaxDefinitionBytes(),
                "The run has %s bytes, but the cluster accepts at most %s.",
                definition.getSerializedSize(),
                policy.getMaxDefinitionBytes());
        RunInfo run = catalog.createRun(
                definition.getRunId(),
                createMetadata(request.getMaxRound(), request.getMaxWorkerSeconds()),
                List.of(Blob.of(definition.toByteString())),
                Duration.ofMillis(request.getRemainingMillis()));
        startDriver(run, /* inherited= */ false);
    }

    void resumeRun(ResumeRunRequest request) throws IOException {
        synchronized (controlLock) {
            RunInfo run = context.getRun(request.getRunId());
            ByteString metadata = createMetadata(request.getMaxRound(), request.getMaxWorkerSeconds());
            boolean unchanged = run.isOpen()
                    ? metadata.equals(run.metadata())
                    : run.remainingTime().isNegative();
            if (unchanged && !request.hasRemainingMillis()) {
                return;
            }
            findDriver(run.runId()).ifPresent(HostedDriver::stopDriver);
            Optional<Duration> timeLimit = request.hasRemainingMillis()
                    ? Optional.of(Duration.ofMillis(request.getRemainingMillis()))
                    : Optional.empty();
            startDriver(catalog.reopenRun(run.runId(), timeLimit, metadata), /* inherited= */ false);
        }
    }

    void cancelRun(String runId) throws IOException {
        synchronized (controlLock) {
            if (context.getRun(runId).isOpen()) {
                findDriver(runId).ifPresent(HostedDriver::stopDriver);
                context.closeRun(runId, new CloseReason(StopReason.CANCELLED, ""));
            }
        }
    }

    void deleteRun(String runId) throws IOException {
        synchronized (controlLock) {
            if (catalog.findRun(runId).filter(RunInfo::isOpen).isPresent()) {
                throw Status.FAILED_PRECONDITION
                        .withDescription("Run " + runId + " is still running. Cancel it first.")
                        .asRuntimeException();
            }
            if (catalog.deleteRun(runId)) {
                LOGGER.atInfo().addKeyValue("run_id", runId).log("Deleted a run");
            }
        }
    }

    @Override
    public synchronized void close() {
        timer.shutdown();
        onLeadershipLost();
    }

    /** Also starts the runs whose creation succeeded although the call that requested it failed, and deletes the expired ones. */
    private void reconcileDrivers() {
        try {
            synchronized (controlLock) {
                List<RunInfo> runs = catalog.listRuns();
                runs.forEach(run -> startDriver(run, /* inherited= */ true));
                for (RunInfo run : runs.stream()
                        .filter(policy::isExpired)
                        .limit(MAX_EXPIRED_RUNS_PER_PASS)
                        .toList()) {
                    deleteRun(run.runId());
                }
            }
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            // Anything that escapes would end this periodic task.
            LOGGER.warn("Cannot reconcile the runs: {}", e.toString());
        }
    }

    private synchronized void startDriver(RunInfo run, boolean inherited) {
        if (isLeader() && run.isOpen()) {
            drivers.values().removeIf(driver -> !driver.isActive());
            drivers.computeIfAbsent(run.runId(), runId -> new HostedDriver(context, runId, inherited));
        }
    }

    private synchronized Optional<HostedDriver> findDriver(String runId) {
        return Optional.ofNullable(drivers.get(runId));
    }

    private static ByteString createMetadata(int maxRound, int maxWorkerSeconds) {
        return RunMetadata.newBuilder()
                .setMaxRound(maxRound)
                .setMaxWorkerSeconds(maxWorkerSeconds)
                .build()
                .toByteString();
    }
}
