package io.roundpack.service.master;

import com.google.protobuf.ByteString;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.cluster.simulation.SimulatedCluster;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.service.proto.SubmitRunRequest;
import io.roundpack.store.Blob;
import io.roundpack.store.InMemoryRunStore;
import io.roundpack.store.RunStore;
import io.roundpack.store.replicated.catalog.RunInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The real drivers and their pool on a simulated cluster, with one virtual core and a catalog in memory. */
final class SimulatedLeader implements DriverHost, AutoCloseable {
    static final Duration STEP_TIME = Duration.ofMillis(2);

    static final class StoredRun {
        final InMemoryRunStore store;
        final Blob definition;
        final ByteString metadata;
        final long submitNanos;
        final long deadlineNanos;

        @Nullable
        CloseReason closeReason;

        long closeNanos;

        StoredRun(InMemoryRunStore store, Blob definition, ByteString metadata, long submitNanos, long deadlineNanos) {
            this.store = store;
            this.definition = definition;
            this.metadata = metadata;
            this.submitNanos = submitNanos;
            this.deadlineNanos = deadlineNanos;
        }
    }

    final Map<String, StoredRun> runs = new LinkedHashMap<>();
    int driverStartCount;
    int peakJobCount;
    /** The probability that a step of a commit fails, or that a run cannot be opened or closed. */
    double storageFailureRate;

    private final SimulatedCluster cluster;
    private final DriverContext context;
    private final long driverHeapBytes;
    private final Random random;
    private DriverPool pool;
    private boolean leading = true;
    private long coreFreeNanos;

    SimulatedLeader(SimulatedCluster cluster, SearchTaskFunction function, long driverHeapBytes, long seed) {
        this.cluster = cluster;
        this.driverHeapBytes = driverHeapBytes;
        random = new Random(seed);
        context = new DriverContext(
                this,
                function,
                new TrialProcess(List.of(), 0),
                new HeapAccounts(),
                new StepPermits(Integer.MAX_VALUE, cluster.getTicker()),
                cluster.getTicker(),
                (delay, action) -> cluster.scheduleAction(delay, () -> runOnCore(action)),
                random);
        pool = new DriverPool(context, driverHeapBytes);
        runTick();
    }

    void submitRun(RunDefinition definition, int maxRound, Duration timeLimit) {
        submitRun(definition, "default", maxRound, timeLimit);
    }

    void submitRun(RunDefinition definition, String team, int maxRound, Duration timeLimit) {
        long nowNanos = cluster.getTicker().read();
        runs.put(
                definition.getRunId(),
                new StoredRun(
                        new InMemoryRunStore(point -> injectFailure()),
                        Blob.of(definition.toByteString()),
                        RunSupervisor.createMetadata(SubmitRunRequest.newBuilder()
                                        .setDefinition(definition)
                                        .setMaxRound(maxRound)
                                        .build())
                                .toBuilder()
                                .setTeam(team)
                                .build()
                                .toByteString(),
                        nowNanos,
                        nowNanos + timeLimit.toNanos()));
        addRun(definition.getRunId());
    }

    /** Drops all drivers, and after {@code electionTime} starts a leader that knows only the catalog. */
    void failOver(Duration electionTime) {
        leading = false;
        pool.stopDrivers();
        cluster.scheduleAction(electionTime, () -> {
            leading = true;
            pool = new DriverPool(context, driverHeapBytes);
            runs.keySet().forEach(this::addRun);
        });
    }

    HostedDriver getDriver(String runId) {
        return pool.findDriver(runId).orElseThrow();
    }

    private void addRun(String runId) {
        StoredRun run = runs.get(runId);
        if (leading && run.closeReason == null) {
            Duration remainingTime =
                    Duration.ofNanos(run.deadlineNanos - cluster.getTicker().read());
            pool.addRun(
                    new RunInfo(
                            runId,
                            run.metadata,
                            List.of(run.definition.id()),
                            Optional.empty(),
                            remainingTime,
                            Duration.ZERO,
                            run.store.countCommits()),
                    false);
        }
    }

    private void runOnCore(Runnable action) {
        long nowNanos = cluster.getTicker().read();
        coreFreeNanos = Math.max(coreFreeNanos, nowNanos) + STEP_TIME.toNanos();
        cluster.scheduleAction(Duration.ofNanos(coreFreeNanos - nowNanos), action);
    }

    private void runTick() {
        pool.handleTick();
        cluster.scheduleAction(DriverPool.TICK_INTERVAL, this::runTick);
    }

    private void injectFailure() throws IOException {
        if (random.nextDouble() < storageFailureRate) {
            throw new IOException("planted storage failure");
        }
    }

    @Override
    public RunStore openStore(String runId) throws IOException {
        injectFailure();
        return runs.get(runId).store;
    }

    @Override
    public RunSpec readSpec(RunInfo run, RunStore store) throws IOException {
        return RunDefinition.parseFrom(runs.get(run.runId()).definition.content())
                .getSpec();
    }

    @Override
    public CompletableFuture<JobResult> submitJob(Job job) {
        peakJobCount = Math.max(peakJobCount, cluster.getStatus().jobs().size());
        CompletableFuture<JobResult> result = new CompletableFuture<>();
        cluster.submitJob(job, result::complete);
        var unused = result.exceptionally(cancellation -> {
            cluster.cancelJobs(job.owner());
            return null;
        });
        return result;
    }

    @Override
    public void withdrawJob(String runId) {
        cluster.withdrawJobs(runId);
    }

    @Override
    public int getWorkerCount() {
        return cluster.getWorkers().size();
    }

    @Override
    public void recordDriverStart() {
        driverStartCount++;
    }

    @Override
    public void recordCommit(String runId, RoundReport round) {}

    @Override
    public void recordErrorChange(String runId) {}

    @Override
    public void closeRun(String runId, CloseReason reason) throws IOException {
        injectFailure();
        runs.get(runId).closeReason = reason;
        runs.get(runId).closeNanos = cluster.getTicker().read();
    }

    @Override
    public void close() {
        context.heapAccounts().close();
    }
}
