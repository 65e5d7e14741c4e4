package io.roundpack.service.master;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ticker;
import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.common.reflect.Reflection;
import io.grpc.Deadline;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.roundpack.batch.cluster.master.BatchMaster;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.engine.StopReason;
import io.roundpack.rpc.Caller;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.DaemonThreads;
import io.roundpack.rpc.Role;
import io.roundpack.service.proto.ResumeRunRequest;
import io.roundpack.service.proto.RunMetadata;
import io.roundpack.service.proto.SubmitRunRequest;
import io.roundpack.store.CrashPoints;
import io.roundpack.store.replicated.Replica;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.store.replicated.catalog.RunInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A call that reads its run as open while the run's driver is closing it. */
class ConcurrentCloseTest {
    private static final Caller CALLER = new Caller("client", Role.CLIENT, Caller.DEFAULT_TEAM, "1");

    private final RunWatches watches = new RunWatches();
    private final CountDownLatch closeStarted = new CountDownLatch(1);
    private final CountDownLatch closeAllowed = new CountDownLatch(1);
    private final Closer resources = Closer.create();

    @TempDir
    private Path directory;

    private RunAccess access;

    @AfterEach
    void stopSupervisor() throws IOException {
        closeAllowed.countDown();
        resources.close();
    }

    @ParameterizedTest
    @CsvSource({"OPTIMAL, 0", "MAX_ROUNDS, 1"})
    void theResumeSeesTheStop(StopReason reason, int expectedReopenCount) throws Exception {
        RunSupervisor supervisor = startSupervisor(reason);

        RunInfo run = changeClosingRun(
                supervisor,
                () -> supervisor.resumeRun(
                        ResumeRunRequest.newBuilder()
                                .setRunId("run")
                                .setMaxRound(7)
                                .build(),
                        CALLER,
                        Deadline.after(1, TimeUnit.HOURS)));

        RunMetadata metadata = RunMetadata.parseFrom(run.metadata());
        assertThat(metadata.getResumeIdsCount()).isEqualTo(expectedReopenCount);
        assertThat(metadata.getReopenCount()).isEqualTo(expectedReopenCount);
    }

    /** Returns the run after {@code change}, which starts during its closing. */
    private RunInfo changeClosingRun(RunSupervisor supervisor, RunService.Action change) throws Exception {
        supervisor.submitRun(
                SubmitRunRequest.newBuilder()
                        .setDefinition(MasterFixture.createDefinition("run"))
                        .build(),
                List.of(),
                CALLER,
                Deadline.after(1, TimeUnit.HOURS));
        assertThat(closeStarted.await(1, TimeUnit.MINUTES)).isTrue();
        FutureTask<RunInfo> call = new FutureTask<>(() -> {
            change.run();
            return access.getRun("run", CALLER);
        });
        Thread thread = new Thread(call);

        thread.start();
        await().atMost(MasterFixture.TIMEOUT).until(() -> thread.getState() == Thread.State.BLOCKED);
        closeAllowed.countDown();
        return call.get();
    }

    /** Returns the supervisor of a leader whose drivers close each run for {@code reason}, after {@link #closeAllowed}. */
    private RunSupervisor startSupervisor(StopReason reason) throws IOException {
        // A single master opens no connection, and this one has no server.
        List<HostAndPort> masters = List.of(HostAndPort.fromParts("127.0.0.1", 0));
        Replica replica = resources.register(Replica.open(
                new ReplicaOptions(directory, masters, 0, ReplicaOptions.StartMode.CREATE, 0),
                Credentials.createEphemeral()));
        access = new RunAccess(replica.getCatalog());
        BatchMaster batchMaster = new BatchMaster(SchedulerOptions.DEFAULT);
        resources.register(batchMaster::close);
        DriverHost leaderHost = new LeaderHost(
                replica.getCatalog(),
                batchMaster,
                MasterFixture.CODE_VERSION,
                new MasterMetrics(new SimpleMeterRegistry(), replica),
                watches,
                CrashPoints.NONE);
        DriverHost host = Reflection.newProxy(DriverHost.class, (proxy, method, arguments) -> {
            if (method.getName().equals("closeRun")) {
                closeStarted.countDown();
                closeAllowed.await();
                arguments[1] = new CloseReason(reason, "");
            }
            return method.invoke(leaderHost, arguments);
        });
        ScheduledExecutorService threads = DaemonThreads.createPool("driver", 2);
        resources.register(threads::shutdown);
        DriverContext context = new DriverContext(
                host,
                MasterFixture.createFunction(),
                new TrialProcess(List.of(), RunPolicy.DEFAULT.getRunHeapBytes()),
                resources.register(new HeapAccounts()),
                new StepPermits(Integer.MAX_VALUE, Ticker.systemTicker()),
                Ticker.systemTicker(),
                (delay, action) -> {
                    var unused = threads.schedule(action, delay.toNanos(), TimeUnit.NANOSECONDS);
                },
                new Random(1));
        RunSupervisor supervisor =
                resources.register(new RunSupervisor(context, replica.getCatalog(), watches, RunPolicy.DEFAULT));
        replica.start(supervisor);
        await().atMost(MasterFixture.TIMEOUT).ignoreExceptions().untilAsserted(supervisor::getDrivers);
        return supervisor;
    }
}
