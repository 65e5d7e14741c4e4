package io.roundpack.service.master;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.Striped;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.grpc.Deadline;
import io.grpc.Status;
import io.roundpack.engine.StopReason;
import io.roundpack.rpc.Caller;
import io.roundpack.rpc.DaemonThreads;
import io.roundpack.rpc.Role;
import io.roundpack.service.client.RunLabels;
import io.roundpack.service.client.StoredDefinition;
import io.roundpack.service.proto.CancelRunRequest;
import io.roundpack.service.proto.DeleteRunRequest;
import io.roundpack.service.proto.LimitSearchRequest;
import io.roundpack.service.proto.ResumeRunRequest;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.service.proto.RunMetadata;
import io.roundpack.service.proto.SubmitRunRequest;
import io.roundpack.store.Blob;
import io.roundpack.store.RunReader;
import io.roundpack.store.WriteRejectedException;
import io.roundpack.store.replicated.LeadershipListener;
import io.roundpack.store.replicated.catalog.RunCatalog;
import io.roundpack.store.replicated.catalog.RunInfo;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens and closes runs, and gives each open run a driver while this master is the leader. */
final class RunSupervisor implements LeadershipListener, Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RunSupervisor.class);
    private static final long RECONCILE_INTERVAL_MILLIS = 500;
    /** Bounds how long a backlog of deletions delays the next pass. */
    private static final int MAX_EXPIRED_RUNS_PER_PASS = 256;
    /**
     * A trial takes half a second, so a large backlog gets none. A run that stops leaders stays in it while the others
     * end, and is then one of few.
     */
    private static final int MAX_SUSPECTED_RUN_COUNT = 4;

    private static final Caller RETENTION_CALLER = new Caller("retention", Role.ADMIN, Caller.DEFAULT_TEAM, "0");

    private final DriverContext context;
    private final RunPolicy policy;
    private final RunCatalog catalog;
    private final RunAccess access;
    private final RunWatches watches;
    private final ScheduledExecutorService timer = DaemonThreads.createPool("run-supervisor", 2);

    /** Held across catalog calls, so that no driver starts from limits that a resume is replacing. */
    private final Striped<Lock> runLocks = Striped.lazyWeakLock(Integer.MAX_VALUE >> 1);

    /** Present exactly while this master is the leader. Written under this lock, which is never held across a catalog call. */
    private volatile @Nullable Leadership leadership;

    private record Leadership(DriverPool drivers, List<Future<?>> periodicTasks) {}

    private interface RunLock extends AutoCloseable {
        @Override
        void close();
    }

    RunSupervisor(DriverContext context, RunCatalog catalog, RunWatches watches, RunPolicy policy) {
        this.policy = policy;
        this.context = context;
        this.catalog = catalog;
        access = new RunAccess(catalog);
        this.watches = watches;
    }

    @Override
    public synchronized void onLeadershipGained(long term) {
        if (!timer.isShutdown()) {
            DriverPool drivers = new DriverPool(context, policy.getDriverHeapBytes());
            long tickMillis = DriverPool.TICK_INTERVAL.toMillis();
            leadership = new Leadership(
                    drivers,
                    List.of(
                            timer.scheduleWithFixedDelay(
                                    () -> reconcileRuns(drivers), 0, RECONCILE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS),
                            timer.scheduleWithFixedDelay(
                                    drivers::handleTick, tickMillis, tickMillis, TimeUnit.MILLISECONDS)));
        }
    }

    @Override
    public synchronized void onLeadershipLost() {
        Leadership lost = leadership;
        leadership = null;
        if (lost != null) {
            lost.periodicTasks().forEach(task -> task.cancel(false));
            lost.drivers().stopDrivers();
        }
        watches.signalAllRuns();
    }

    /** Fails unless this master is the leader. */
    DriverPool getDrivers() throws IOException {
        return findDrivers().orElseThrow(() -> new IOException("This master is not the leader."));
    }

    int countActiveRuns() {
        return findDrivers().map(DriverPool::countRuns).orElse(0);
    }

    int countQueuedRuns() {
        return findDrivers().map(DriverPool::countQueuedRuns).orElse(0);
    }

    RunPolicy getPolicy() {
        return policy;
    }

    /** @param parts those that the request's definition names */
    void submitRun(SubmitRunRequest request, List<ByteString> parts, Caller caller, Deadline deadline)
            throws IOException {
        RunDefinition definition = request.getDefinition();
        StoredDefinition stored =
                new StoredDefinition(definition, parts.stream().map(Blob::of).toList());
        String clientVersion = request.getClientCodeVersion().isEmpty()
                ? definition.getSpec().getCodeVersion()
                : request.getClientCodeVersion();
        // A resume repeats the submission of a run that an earlier version may have accepted.
        if (!clientVersion.equals(context.function().getCodeVersion())
                && access.findRun(definition.getRunId(), caller).isEmpty()) {
            context.function().checkCodeVersion(definition.getSpec());
        }
        RunLabels.checkLabels(definition.getTags().getLabelsMap());
        checkArgument(
                stored.countBytes() <= policy.getMaxDefinitionBytes(),
                "The run has %s bytes, but the cluster accepts at most %s.",
                stored.countBytes(),
                policy.getMaxDefinitionBytes());
        try (RunLock unused = lockRun(definition.getRunId())) {
            // A client that was killed before it recorded the response submits the run again.
            if (catalog.peekTombstone(definition.getRunId())) {
                throw Status.NOT_FOUND
                        .withDescription("Run " + definition.getRunId() + " has been deleted.")
                        .asRuntimeException();
            }
            // A new run is never refused for its id, which a slow clock makes look old.
            if (request.getResumeIdsCount() > 0 && catalog.precedesTombstones(definition.getRunId())) {
                throw Status.NOT_FOUND
                        .withDescription("Run " + definition.getRunId()
                                + " is older than all deleted runs that the cluster remembers.")
                        .asRuntimeException();
            }
            RunInfo run = catalog.createRun(
                    definition.getRunId(),
                    createMetadata(request).toBuilder()
                            .setDefinitionBytes(Math.toIntExact(stored.countBytes()))
                            .setTeam(caller.team())
                            .build()
                            .toByteString(),
                    stored.listBlobs(),
                    getRemainingTime(deadline));
            // The result may be a run that existed before.
            RunAccess.checkTeam(run, caller);
            getDrivers().addRun(run, /* suspected= */ false);
        } catch (WriteRejectedException e) {
            if (e.getReason() != WriteRejectedException.Reason.CONFLICT || !isStored(stored, caller)) {
                throw e;
            }
        }
    }

    private boolean isStored(StoredDefinition definition, Caller caller) throws IOException {
        RunInfo run = access.getRun(definition.head().getRunId(), caller);
        RunReader store = catalog.openStore(run.runId());
        return StoredDefinition.readParts(RunQueries.readDefinition(run, store), store)
                .hasEqualContent(definition);
    }

    /** @param deadline is used if the request has one */
    void resumeRun(ResumeRunRequest request, Caller caller, Deadline deadline) throws IOException {
        try (RunLock unused = lockRun(request.getRunId())) {
            RunInfo run = access.getRun(request.getRunId(), caller);
            RunMetadata metadata = RunMetadata.parseFrom(run.metadata());
            if (!ResumeRules.changesRun(request, run, metadata)) {
                return;
            }
            run = stopDriver(run, caller);
            if (!ResumeRules.changesRun(request, run, metadata)) {
                return;
            }
            RunInfo reopened = catalog.reopenRun(
                    run.runId(),
                    request.hasRemainingMillis() ? Optional.of(getRemainingTime(deadline)) : Optional.empty(),
                    ResumeRules.applyRequest(request, run, metadata).toByteString());
            getDrivers().addRun(reopened, /* suspected= */ false);
            watches.signalStatusChange(run.runId());
        }
    }

    void limitSearch(LimitSearchRequest request, Caller caller) throws IOException {
        getDrivers()
                .findDriver(access.getRun(request.getRunId(), caller).runId())
                .ifPresent(driver -> driver.limitSearch(request));
    }

    void requestInitialRound(String runId, Caller caller) throws IOException {
        getDrivers().requestInitialRound(access.getRun(runId, caller).runId());
    }

    void cancelRun(CancelRunRequest request, Caller caller) throws IOException {
        try (RunLock unused = lockRun(request.getRunId())) {
            RunInfo run = access.getRun(request.getRunId(), caller);
            if (run.isOpen()
                    && request.getExpectedReopenCount() == getReopenCount(run)
                    && stopDriver(run, caller).isOpen()) {
                context.host().closeRun(run.runId(), new CloseReason(StopReason.CANCELLED, ""));
            }
        }
    }

    /** Returns the state of {@code run} once its driver, which does not take the run's lock, can no longer close it. */
    private RunInfo stopDriver(RunInfo run, Caller caller) throws IOException {
        getDrivers().findDriver(run.runId()).ifPresent(HostedDriver::stopDriver);
        return run.isOpen() ? access.getRun(run.runId(), caller) : run;
    }

    /** Returns false if the run is kept, because it fails the request's precondition. */
    @CanIgnoreReturnValue
    boolean deleteRun(DeleteRunRequest request, Caller caller) throws IOException {
        String runId = request.getRunId();
        try (RunLock unused = lockRun(runId)) {
            RunInfo run = access.findRun(runId, caller).orElse(null);
            if (run == null) {
                return true;
            } else if (run.isOpen() && !request.hasExpectedReopenCount()) {
                throw Status.FAILED_PRECONDITION
                        .withDescription("Run " + runId + " is still running. Cancel it first.")
                        .asRuntimeException();
            } else if (run.isOpen()
                    || run.timeSinceClose().toMillis() < request.getMinAgeMillis()
                    || (request.hasExpectedReopenCount() && request.getExpectedReopenCount() != getReopenCount(run))) {
                return false;
            }
            if (catalog.deleteRun(runId)) {
                LOGGER.atInfo().addKeyValue("run_id", runId).log("Deleted a run");
            }
            return true;
        }
    }

    @Override
    public synchronized void close() {
        timer.shutdown();
        onLeadershipLost();
    }

    private Optional<DriverPool> findDrivers() {
        return Optional.ofNullable(leadership).map(Leadership::drivers);
    }

    private RunLock lockRun(String runId) {
        Lock lock = runLocks.get(runId);
        lock.lock();
        return lock::unlock;
    }

    private void reconcileRuns(DriverPool drivers) {
        try {
            addMissingDrivers(drivers);
            if (policy.retention().isPresent()) {
                for (RunInfo run : catalog.listClosedRuns(policy.retention().get(), MAX_EXPIRED_RUNS_PER_PASS)) {
                    deleteRun(
                            DeleteRunRequest.newBuilder()
                                    .setRunId(run.runId())
                                    .setExpectedReopenCount(getReopenCount(run))
                                    .setMinAgeMillis(policy.retention().get().toMillis())
                                    .build(),
                            RETENTION_CALLER);
                }
            }
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            // Anything that escapes would end this periodic task.
            LOGGER.warn("Cannot reconcile the runs: {}", e.toString());
        }
    }

    /** Queues the inherited runs, and those whose creation succeeded although the call that requested it failed. */
    private void addMissingDrivers(DriverPool drivers) throws IOException {
        List<RunInfo> runs = catalog.listOpenRuns().stream()
                .filter(run -> drivers.findDriver(run.runId()).isEmpty())
                .sorted(Comparator.comparing(RunInfo::remainingTime))
                .toList();
        boolean hasFewSuspects =
                runs.stream().filter(run -> run.commitCount() == 0).count() <= MAX_SUSPECTED_RUN_COUNT;
        for (RunInfo listed : runs) {
            try (RunLock unused = lockRun(listed.runId())) {
                // A call may have changed the run since the listing.
                catalog.peekRun(listed.runId())
                        .ifPresent(run -> drivers.addRun(run, hasFewSuspects && run.commitCount() == 0));
            }
        }
    }

    static RunMetadata createMetadata(SubmitRunRequest request) {
        RunDefinition definition = request.getDefinition();
        RunMetadata.Builder metadata = RunMetadata.newBuilder()
                .setMaxRound(request.getMaxRound())
                .setMaxWorkerSeconds(request.getMaxWorkerSeconds())
                .addAllResumeIds(request.getResumeIdsList())
                .setDefinitionBytes(definition.getSerializedSize())
                .setSpecBytes(definition.getSpec().getSerializedSize())
                .setHostsDiffer(definition.getHostsDiffer())
                .setCostUnit(definition.getCostUnit())
                .setMovesLimited(definition.getMovesLimited());
        if (definition.hasTags()) {
            metadata.setTags(definition.getTags());
        }
        if (definition.hasBoundLimit()) {
            metadata.setBoundLimit(definition.getBoundLimit());
        }
        if (definition.hasSharesLimits()) {
            metadata.setSharesLimits(definition.getSharesLimits());
        }
        return metadata.build();
    }

    private static int getReopenCount(RunInfo run) throws IOException {
        return RunMetadata.parseFrom(run.metadata()).getReopenCount();
    }

    private static Duration getRemainingTime(Deadline deadline) {
        return Duration.ofMillis(deadline.timeRemaining(TimeUnit.MILLISECONDS));
    }
}
