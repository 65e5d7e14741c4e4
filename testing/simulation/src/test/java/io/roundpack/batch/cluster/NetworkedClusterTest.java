package io.roundpack.batch.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.grpc.Server;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.roundpack.batch.Attempt;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.Task;
import io.roundpack.batch.TaskFunction;
import io.roundpack.batch.TaskOutput;
import io.roundpack.batch.cluster.master.BatchMaster;
import io.roundpack.batch.cluster.master.BatchMetrics;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.batch.cluster.worker.Worker;
import io.roundpack.batch.cluster.worker.WorkerOptions;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.Rpc;
import io.roundpack.store.BlobReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Masters and workers in one JVM, connected by gRPC over TLS on loopback. */
@Timeout(180)
class NetworkedClusterTest {
    private static final HostAndPort ANY_PORT = HostAndPort.fromParts("127.0.0.1", 0);
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private record Master(BatchMaster backend, Server server, HostAndPort address) {}

    /** Blocks its first task until that is interrupted. */
    private static final class BlockingWordCount extends WordCount {
        final CountDownLatch blocked = new CountDownLatch(1);
        final CountDownLatch interrupted = new CountDownLatch(1);

        @Override
        public TaskOutput runTask(ByteString input, BlobReader sharedInputs) throws IOException, InterruptedException {
            if (blocked.getCount() > 0) {
                blocked.countDown();
                try {
                    Thread.sleep(Long.MAX_VALUE);
                } finally {
                    interrupted.countDown();
                }
            }
            return super.runTask(input, sharedInputs);
        }
    }

    private final List<Runnable> cleanupActions = new ArrayList<>();
    private final ExecutorService submitter = Executors.newCachedThreadPool();
    private Credentials credentials;

    @BeforeEach
    void generateCredentials(@TempDir Path directory) throws IOException {
        credentials = Credentials.generateFiles(directory);
    }

    @AfterEach
    void stopNodes() {
        cleanupActions.forEach(Runnable::run);
        submitter.shutdownNow();
    }

    @Test
    void mostInputsAndSummariesBypassTheMaster() throws Exception {
        Master master = startMaster(ANY_PORT);
        MeterRegistry metrics = new SimpleMeterRegistry();
        new BatchMetrics(master.backend()).bindTo(metrics);
        int workerCount = 14;
        for (int index = 0; index < workerCount; index++) {
            startWorker(new WordCount(), master);
        }
        await().atMost(TIMEOUT).until(() -> master.backend().getWorkerCount() == workerCount);
        Job job = WordCount.createJob(1, 100, TIMEOUT);

        WordCount.assertComplete(job, master.backend().runJob(job));

        double textBytes = job.sharedInputs().get(0).content().size();
        assertThat(metrics.get("roundpack.batch.sent").functionCounter().count())
                .isBetween(textBytes, (workerCount - 1) * textBytes);
        assertThat(metrics.get("roundpack.batch.received").functionCounter().count())
                .isBetween(1.0, textBytes / 2);
    }

    @Test
    void aStandaloneTaskFetchesNoSharedInput() throws Exception {
        Master master = startMaster(ANY_PORT);
        MeterRegistry metrics = new SimpleMeterRegistry();
        new BatchMetrics(master.backend()).bindTo(metrics);
        startWorker(
                new WordCount() {
                    @Override
                    public TaskOutput runTask(ByteString input, BlobReader sharedInputs) {
                        return new TaskOutput(input, ByteString.EMPTY);
                    }
                },
                master);
        Job counting = WordCount.createJob(1, 10, TIMEOUT);
        ByteString input = ByteString.copyFromUtf8("shard");

        JobResult result = master.backend()
                .runJob(new Job(
                        counting.owner(),
                        counting.epoch(),
                        counting.codeVersion(),
                        List.of(new Task(input, Duration.ofMillis(1), true)),
                        counting.sharedInputs(),
                        ByteString.EMPTY,
                        TIMEOUT));

        assertThat(result.results()).containsExactly(Optional.of(input));
        assertThat(metrics.get("roundpack.batch.sent").functionCounter().count())
                .isLessThan(counting.sharedInputs().get(0).content().size() / 10.0);
    }

    @Test
    void theTaskOfALostWorkerIsRetried() throws Exception {
        Master master = startMaster(ANY_PORT);
        BlockingWordCount function = new BlockingWordCount();
        Worker lostWorker = startWorker(function, master);
        Job job = WordCount.createJob(1, 4, TIMEOUT);
        Future<JobResult> result = submitter.submit(() -> master.backend().runJob(job));
        function.blocked.await();

        lostWorker.close();
        await().atMost(TIMEOUT)
                .until(() -> master.backend().getStatus().workers().isEmpty());
        startWorker(new WordCount(), master);

        WordCount.assertComplete(job, result.get());
        assertThat(result.get().attempts().get(0).outcome()).isEqualTo(Attempt.Outcome.LOST);
    }

    @Test
    void aNewLeadersJobFencesTheOldLeadersJobOnTheWorkers() throws Exception {
        Master oldLeader = startMaster(ANY_PORT);
        Master newLeader = startMaster(ANY_PORT);
        BlockingWordCount function = new BlockingWordCount();
        startWorker(function, oldLeader, newLeader);
        Future<JobResult> staleResult =
                submitter.submit(() -> oldLeader.backend().runJob(WordCount.createJob(1, 4, TIMEOUT)));
        function.blocked.await();
        Job job = WordCount.createJob(2, 4, TIMEOUT);

        WordCount.assertComplete(job, newLeader.backend().runJob(job));

        assertThat(staleResult.get().status()).isEqualTo(JobResult.Status.FENCED);
    }

    @Test
    void aMasterThatWasRestoredToALowerEpochIsNotFenced() throws Exception {
        Master master = startMaster(ANY_PORT);
        startWorker(new WordCount(), master);
        Job laterJob = WordCount.createJob(25, 4, TIMEOUT);
        WordCount.assertComplete(laterJob, master.backend().runJob(laterJob));
        master.server().shutdownNow().awaitTermination();
        Job job = WordCount.createJob(2, 4, TIMEOUT);

        JobResult result = startMaster(master.address()).backend().runJob(job);

        WordCount.assertComplete(job, result);
    }

    @Test
    void aWorkerStopsItsAttemptsAndReconnectsWhenItsMasterRestarts() throws Exception {
        Master master = startMaster(ANY_PORT);
        BlockingWordCount function = new BlockingWordCount();
        startWorker(function, master);
        Job job = WordCount.createJob(1, 4, TIMEOUT);
        Future<JobResult> firstResult = submitter.submit(() -> master.backend().runJob(job));
        function.blocked.await();

        master.server().shutdownNow().awaitTermination();
        Master restarted = startMaster(master.address());
        function.interrupted.await();
        master.backend().close();

        assertThat(firstResult.get().status()).isEqualTo(JobResult.Status.FENCED);
        WordCount.assertComplete(job, restarted.backend().runJob(job));
    }

    @Test
    void interruptingTheSubmitterStopsItsAttempts() throws Exception {
        Master master = startMaster(ANY_PORT);
        BlockingWordCount function = new BlockingWordCount();
        startWorker(function, master);
        Future<JobResult> result =
                submitter.submit(() -> master.backend().runJob(WordCount.createJob(1, 4, Duration.ofDays(1))));
        function.blocked.await();

        result.cancel(true);

        function.interrupted.await();
        assertThat(master.backend().getStatus().jobs()).isEmpty();
    }

    private Master startMaster(HostAndPort address) throws IOException {
        BatchMaster backend = new BatchMaster(SchedulerOptions.DEFAULT);
        Server server = Rpc.startServer(address, credentials, backend.getServices());
        cleanupActions.add(backend::close);
        cleanupActions.add(server::shutdownNow);
        return new Master(backend, server, HostAndPort.fromParts(address.getHost(), server.getPort()));
    }

    private Worker startWorker(TaskFunction function, Master... masters) throws IOException {
        WorkerOptions options = new WorkerOptions(
                "worker-" + cleanupActions.size(),
                Stream.of(masters).map(Master::address).toList(),
                1,
                Optional.of(new WorkerOptions.PeerAddress(ANY_PORT, ANY_PORT.getHost())));
        Worker worker = Worker.start(options, credentials, function, () -> {});
        cleanupActions.add(worker::close);
        return worker;
    }
}
