package io.roundpack.service.master;

import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.roundpack.batch.TaskFunction;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.batch.cluster.worker.Worker;
import io.roundpack.batch.cluster.worker.WorkerOptions;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.testing.SyntheticProblem;
import io.roundpack.engine.testing.SyntheticTree;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.Rpc;
import io.roundpack.search.SearchProblem;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.service.proto.RunMetadata;
import io.roundpack.service.proto.RunStatus;
import io.roundpack.store.replicated.ReplicaOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A single master, a worker and a client in this process. Every run searches a tree that is too large to finish. */
abstract class MasterFixture {
    static final String CODE_VERSION = "test";
    static final Duration TIMEOUT = Duration.ofSeconds(60);
    static final int UNLIMITED_ROUNDS = Integer.MAX_VALUE;

    private static final SearchProblem PROBLEM = new SyntheticProblem(
            new SyntheticTree.KnownSize(1, 1L << 50, 8, 100), 1000, SyntheticProblem.Strategy.MAIN_TREE);

    ClusterClient client;
    MeterRegistry registry;
    /** Gets the problem definition whenever the master loads one. */
    volatile Consumer<String> loadListener = definition -> {};

    /** Runs whenever the worker loads a problem. */
    volatile Runnable taskListener = () -> {};

    private final Credentials credentials = Credentials.createEphemeral();

    /** Bound without listening, so that no other process gets the port while the master restarts. */
    @AutoClose
    private final Socket portReservation = new Socket();

    @TempDir
    private Path directory;

    private HostAndPort address;
    private Worker worker;
    private MasterNode master;

    @BeforeEach
    void startClientAndWorker() throws IOException {
        portReservation.setReuseAddress(true);
        portReservation.bind(new InetSocketAddress("127.0.0.1", 0));
        address = HostAndPort.fromParts("127.0.0.1", portReservation.getLocalPort());
        startMaster(RunPolicy.DEFAULT, ReplicaOptions.DEFAULT_RESERVED_BYTES);
        client = new ClusterClient(List.of(address), credentials, TIMEOUT);
        worker = startWorker("worker", new SearchTaskFunction(CODE_VERSION, definition -> {
            taskListener.run();
            return PROBLEM;
        }));
    }

    /** Starts a worker that counts as a machine of its own. The caller closes it. */
    Worker startWorker(String name, TaskFunction function) throws IOException {
        return Worker.start(
                new WorkerOptions(name, List.of(address), 1, Optional.empty(), name), credentials, function, () -> {});
    }

    @AfterEach
    void stopAll() throws IOException {
        client.close();
        worker.close();
        master.close();
    }

    void restartMaster(RunPolicy policy) throws IOException {
        master.close();
        startMaster(policy, ReplicaOptions.DEFAULT_RESERVED_BYTES);
    }

    /**
     * Restarts the master with a heap that any one driver fills, and lets {@code runId} hold it until {@code release}. Its task has
     * started on return, because a job that has not is withdrawn for a more urgent run.
     */
    void fillMemory(String runId, CompletableFuture<?> release) throws IOException {
        restartMaster(new RunPolicy(Optional.empty(), 4096, List.of()));
        CompletableFuture<Boolean> start = new CompletableFuture<>();
        taskListener = () -> {
            start.complete(true);
            release.join();
        };
        submitRun(runId, 1);
        await().atMost(TIMEOUT).until(start::isDone);
        waitForStatus(runId, status -> status.getCommitCount() == 1);
    }

    void restartMasterWithFullDisk() throws IOException {
        master.close();
        startMaster(RunPolicy.DEFAULT, Long.MAX_VALUE);
    }

    Path getDataDirectory() {
        return directory;
    }

    /** Returns a channel without the client's retries. The caller shuts it down. */
    ManagedChannel openChannel() {
        return Rpc.openChannel(address, credentials);
    }

    static SearchTaskFunction createFunction() {
        return new SearchTaskFunction(CODE_VERSION, definition -> PROBLEM);
    }

    /** The problem definition of the run is its id. */
    static RunDefinition.Builder createDefinition(String runId) {
        RunOptions options = new RunOptions(
                ByteString.copyFromUtf8(runId), 1, 1, PlanningOptions.DEFAULT.withBudgetRange(1000, 8000));
        return RunDefinition.newBuilder().setRunId(runId).setSpec(options.toSpec(CODE_VERSION));
    }

    void submitRun(String runId, int maxRound) throws IOException {
        submitRun(createDefinition(runId), maxRound);
    }

    void submitRun(RunDefinition.Builder definition, int maxRound) throws IOException {
        client.submitRun(definition.build(), Deadline.after(1, TimeUnit.HOURS), createLimits(maxRound));
    }

    static RunMetadata createLimits(int maxRound) {
        return RunMetadata.newBuilder().setMaxRound(maxRound).build();
    }

    RunStatus waitForStatus(String runId, Predicate<RunStatus> condition) {
        return await().atMost(TIMEOUT)
                .pollInterval(Duration.ofMillis(10))
                .until(() -> client.getRunStatus(runId), condition);
    }

    RunStatus waitForStop(String runId) {
        return waitForStatus(runId, RunStatus::hasStop);
    }

    void waitForMoreRounds(String runId) throws IOException {
        int commitCount = client.getRunStatus(runId).getCommitCount();
        waitForStatus(runId, status -> status.getCommitCount() > commitCount + 1);
    }

    private void startMaster(RunPolicy policy, long reservedBytes) throws IOException {
        registry = new SimpleMeterRegistry();
        ReplicaOptions replica =
                new ReplicaOptions(directory, List.of(address), 0, ReplicaOptions.StartMode.CREATE, reservedBytes);
        SearchTaskFunction function = new SearchTaskFunction(CODE_VERSION, definition -> {
            loadListener.accept(definition.toStringUtf8());
            return PROBLEM;
        });
        master = MasterNode.start(
                new MasterNode.Options(address, replica, SchedulerOptions.DEFAULT, policy),
                credentials,
                function,
                registry);
    }
}
