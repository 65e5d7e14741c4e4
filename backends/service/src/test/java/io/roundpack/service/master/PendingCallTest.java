package io.roundpack.service.master;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.roundpack.batch.TaskFunction;
import io.roundpack.batch.TaskOutput;
import io.roundpack.batch.cluster.worker.Worker;
import io.roundpack.service.proto.JobRequest;
import io.roundpack.service.proto.JobResponse;
import io.roundpack.service.proto.RunServiceGrpc;
import io.roundpack.service.proto.RunServiceGrpc.RunServiceFutureStub;
import io.roundpack.service.proto.SubmitRunRequest;
import io.roundpack.store.BlobReader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The calls that a leader has not answered hold a bounded share of its heap. */
class PendingCallTest extends MasterFixture {
    private static final long HEAP_BYTES = 64 << 20;

    private final List<Future<?>> calls = new ArrayList<>();
    private final List<Worker> workers = new ArrayList<>();
    private ManagedChannel channel;
    private RunServiceFutureStub stub;

    @BeforeEach
    void startSmallMaster() throws IOException {
        restartMaster(new RunPolicy(Optional.empty(), HEAP_BYTES, List.of()));
        submitRun("run", 0);
        waitForStop("run");
        channel = openChannel();
        stub = RunServiceGrpc.newFutureStub(channel);
    }

    @AfterEach
    void closeChannel() {
        channel.shutdownNow();
        workers.forEach(Worker::close);
    }

    @Test
    void jobsBeyondASixteenthOfTheHeapAreDeferredUntilOthersEnd() throws IOException {
        startJobs(12, 1 << 20);

        waitForRejections(8);
        assertThat(client.getRunStatus("run").hasStop()).isTrue();
        submitRun("other", 0);

        calls.forEach(call -> call.cancel(true));
        // The leader checks only a job that it has admitted.
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThatThrownBy(stub.runJob(JobRequest.getDefaultInstance())::get)
                        .hasMessageContaining("INVALID_ARGUMENT"));
    }

    @Test
    void smallCallsAreLimitedToo() throws IOException {
        startJobs(1100, 1);

        waitForRejections(1100 - 1024);
    }

    @Test
    void requestsThatAreStillBeingReceivedAreLimitedToAnEighthOfTheHeap() throws IOException {
        ByteString attachment = ByteString.copyFrom(new byte[3 << 20]);
        List<ClientCall<SubmitRunRequest, Empty>> uploads = new ArrayList<>();
        List<Status.Code> codes = new CopyOnWriteArrayList<>();
        for (int index = 0; index < 12; index++) {
            ClientCall<SubmitRunRequest, Empty> upload =
                    channel.newCall(RunServiceGrpc.getSubmitRunMethod(), CallOptions.DEFAULT);
            upload.start(
                    new ClientCall.Listener<>() {
                        @Override
                        public void onClose(Status status, Metadata trailers) {
                            codes.add(status.getCode());
                        }
                    },
                    new Metadata());
            upload.request(1);
            upload.sendMessage(SubmitRunRequest.newBuilder()
                    .setDefinition(createDefinition("large" + index).setAttachment(attachment))
                    .build());
            uploads.add(upload);
        }

        // Each call also flushes the connection.
        await().atMost(TIMEOUT).until(() -> {
            var unused = stub.getMasterStatus(Empty.getDefaultInstance()).get();
            return codes.size() >= 10;
        });
        assertThat(codes).containsOnly(Status.Code.UNAVAILABLE);
        submitRun("small", 0);

        uploads.forEach(ClientCall::halfClose);
        await().atMost(TIMEOUT).until(() -> codes.contains(Status.Code.OK));
    }

    @Test
    void stalledJobAboveTheInboundBudgetBlocksNoSubmission() throws IOException {
        ClientCall<JobRequest, JobResponse> upload =
                channel.newCall(RunServiceGrpc.getRunJobMethod(), CallOptions.DEFAULT);
        upload.start(new ClientCall.Listener<>() {}, new Metadata());
        upload.sendMessage(JobRequest.newBuilder()
                .addTaskInputs(ByteString.copyFrom(new byte[24 << 20]))
                .build());
        // Each call also flushes the connection. Flow control leaves at most 8 MiB in transit.
        await().atMost(TIMEOUT).until(() -> {
            var unused = stub.getMasterStatus(Empty.getDefaultInstance()).get();
            return upload.isReady();
        });

        submitRun("small", 0);

        waitForStop("small");
    }

    /** Its tasks end only when they are stopped. */
    private static final class BlockingFunction implements TaskFunction {
        static final String VERSION = "blocking";

        @Override
        public String getCodeVersion() {
            return VERSION;
        }

        @Override
        public TaskOutput runTask(ByteString input, BlobReader blobs) throws InterruptedException {
            new CountDownLatch(1).await();
            return new TaskOutput(input, ByteString.EMPTY);
        }

        @Override
        public ByteString combineSummaries(ByteString input, List<ByteString> summaries, BlobReader blobs) {
            return ByteString.EMPTY;
        }
    }

    /** Starts jobs that never end. With fewer than two machines, they would fail at once. */
    private void startJobs(int jobCount, int byteCount) throws IOException {
        workers.add(startWorker("first", new BlockingFunction()));
        workers.add(startWorker("second", new BlockingFunction()));
        await().atMost(TIMEOUT).until(() -> workers.stream().allMatch(Worker::isConnectedToAllMasters));
        JobRequest job = JobRequest.newBuilder()
                .setCodeVersion(BlockingFunction.VERSION)
                .addTaskInputs(ByteString.copyFrom(new byte[byteCount]))
                .setTimeLimitMillis(Duration.ofHours(1).toMillis())
                .build();
        for (int index = 0; index < jobCount; index++) {
            calls.add(stub.runJob(job));
        }
    }

    private void waitForRejections(int expectedCount) {
        await().atMost(TIMEOUT)
                .until(() -> calls.stream().filter(Future::isDone).count() >= expectedCount);
        assertThat(calls.stream().filter(Future::isDone))
                .hasSize(expectedCount)
                .allSatisfy(call -> assertThatThrownBy(call::get).hasMessageContaining("UNAVAILABLE"));
    }
}
