package io.roundpack.service.master;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.roundpack.service.proto.JobRequest;
import io.roundpack.service.proto.RunServiceGrpc;
import io.roundpack.service.proto.RunServiceGrpc.RunServiceFutureStub;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The calls that a leader has not answered hold a bounded share of its heap. */
class PendingCallTest extends MasterFixture {
    private static final long HEAP_BYTES = 64 << 20;

    private final List<Future<?>> calls = new ArrayList<>();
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
    void smallCallsAreLimitedToo() {
        startJobs(1100, 1);

        waitForRejections(1100 - 1024);
    }

    /** Starts jobs that wait, because no worker has their code version. */
    private void startJobs(int jobCount, int byteCount) {
        JobRequest job = JobRequest.newBuilder()
                .setCodeVersion("absent")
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
