package io.roundpack.service.client;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import io.grpc.Deadline;
import io.roundpack.rpc.Credentials;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.service.proto.RunMetadata;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UploadLimiterTest {
    private static final Duration LONG_TIMEOUT = Duration.ofHours(1);
    private static final Duration SHORT_TIMEOUT = Duration.ofMillis(1);
    private static final Deadline RUN_DEADLINE = Deadline.after(1, HOURS);

    private final AtomicBoolean isLeaderReachable = new AtomicBoolean();
    private final UploadLimiter limiter = new UploadLimiter(isLeaderReachable::get);

    @Test
    void theTimeoutOfAQueuedUploadStartsAtTheSuccessOfTheFormer() throws Exception {
        List<Deadline> deadlines = new ArrayList<>();
        FutureTask<Boolean> second = new FutureTask<>(() -> {
            limiter.runUpload(1, RUN_DEADLINE, LONG_TIMEOUT, deadlines::add);
            return true;
        });
        Thread thread = new Thread(second);

        runAtLimit(limiter, deadline -> {
            thread.start();
            await().atMost(Duration.ofMinutes(1)).until(() -> thread.getState() == Thread.State.TIMED_WAITING);
            deadlines.add(Deadline.after(LONG_TIMEOUT.toHours(), HOURS));
        });

        assertThat(second.get()).isTrue();
        assertThat(deadlines).hasSize(2).isSorted();
    }

    @Test
    void aSubmissionTimesOutBehindTheStalledUploadsOfOtherClients() throws IOException {
        try (Socket closedPort = new Socket()) {
            closedPort.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            List<HostAndPort> masters = List.of(
                    HostAndPort.fromParts(closedPort.getLocalAddress().getHostAddress(), closedPort.getLocalPort()));
            Credentials credentials = Credentials.createEphemeral();
            try (LeaderConnection other = new LeaderConnection(masters, credentials);
                    ClusterClient client = new ClusterClient(masters, credentials, SHORT_TIMEOUT)) {
                runAtLimit(
                        other.monitor.uploadLimiter,
                        deadline -> assertThatIOException()
                                .isThrownBy(() -> client.submitRun(
                                        RunDefinition.newBuilder()
                                                .setRunId("run")
                                                .build(),
                                        deadline,
                                        RunMetadata.getDefaultInstance()))
                                .isInstanceOf(ClusterUnreachableException.class)
                                .withMessageContaining("acknowledged no submission"));
            }
        }
    }

    @Test
    void failedUploadsReleaseTheirBytes() throws IOException {
        assertThatIOException()
                .isThrownBy(() -> runAtLimit(limiter, deadline -> {
                    throw new IOException("The run is rejected.");
                }));

        limiter.runUpload(UploadLimiter.MAX_BYTES, RUN_DEADLINE, SHORT_TIMEOUT, deadline -> {});
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anUploadBehindFailedOnesGetsAWholeTimeoutOnlyFromAReachableLeader(boolean isReachable) throws Exception {
        List<Deadline> deadlines = new ArrayList<>();
        List<Future<?>> uploads = new ArrayList<>();

        assertThatIOException()
                .isThrownBy(() -> runAtLimit(limiter, deadline -> {
                    uploads.add(enqueueUpload(RUN_DEADLINE, deadlines::add));
                    deadlines.add(Deadline.after(LONG_TIMEOUT.toHours(), HOURS));
                    isLeaderReachable.set(isReachable);
                    throw new IOException("The upload has timed out.");
                }));
        uploads.get(0).get();

        assertThat(deadlines.get(1).isBefore(deadlines.get(0))).isEqualTo(!isReachable);
    }

    @Test
    void queuedUploadsStartInTheOrderOfTheDeadlinesOfTheirRuns() throws Exception {
        List<Integer> order = new ArrayList<>();
        List<Future<?>> uploads = new ArrayList<>();

        // The outer upload leaves room for one at a time.
        limiter.runUpload(UploadLimiter.MAX_BYTES, RUN_DEADLINE, LONG_TIMEOUT, outerDeadline -> {
            limiter.runUpload(UploadLimiter.MAX_BYTES, RUN_DEADLINE, LONG_TIMEOUT, innerDeadline -> {
                for (int hours : List.of(3, 1, 4, 2)) {
                    uploads.add(enqueueUpload(Deadline.after(hours, HOURS), deadline -> order.add(hours)));
                }
            });
            await().atMost(Duration.ofMinutes(1)).until(() -> uploads.stream().allMatch(Future::isDone));
        });

        assertThat(order).containsExactly(1, 2, 3, 4);
    }

    /** Returns once the large {@code upload} waits. */
    private Future<?> enqueueUpload(Deadline runDeadline, UploadLimiter.Upload upload) {
        FutureTask<Boolean> task = new FutureTask<>(() -> {
            limiter.runUpload(UploadLimiter.MAX_BYTES, runDeadline, LONG_TIMEOUT, upload);
            return true;
        });
        Thread thread = new Thread(task);
        thread.start();
        await().atMost(Duration.ofMinutes(1)).until(() -> thread.getState() == Thread.State.TIMED_WAITING);
        return task;
    }

    /** Runs {@code upload} as the second of two large ones. */
    private static void runAtLimit(UploadLimiter limiter, UploadLimiter.Upload upload) throws IOException {
        limiter.runUpload(
                UploadLimiter.MAX_BYTES,
                RUN_DEADLINE,
                LONG_TIMEOUT,
                deadline -> limiter.runUpload(UploadLimiter.MAX_BYTES, RUN_DEADLINE, SHORT_TIMEOUT, upload));
    }
}
