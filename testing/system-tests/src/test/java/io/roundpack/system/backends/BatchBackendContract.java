package io.roundpack.system.backends;

import static io.roundpack.system.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.roundpack.batch.Attempt;
import io.roundpack.batch.Attempt.Outcome;
import io.roundpack.batch.AttemptPolicy;
import io.roundpack.batch.BatchBackend;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.JobResult.Status;
import io.roundpack.batch.Task;
import io.roundpack.batch.slurm.EchoElement;
import io.roundpack.store.Blob;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the driver may assume of every backend, checked with real worker processes that run {@link EchoElement}. */
@Timeout(180)
abstract class BatchBackendContract<T extends BatchBackend & AutoCloseable> {
    static final List<String> JVM_OPTIONS = List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC");

    private static final Duration LONG_LIMIT = Duration.ofMinutes(2);
    private static final Blob SHARED_INPUT = Blob.of(ByteString.copyFromUtf8("shared"));

    @TempDir
    private Path signalDirectory;

    @AutoClose
    private T backend;

    /** Returns a backend with one slot, which therefore runs tasks one after another. */
    abstract T createBackend(Path directory) throws IOException;

    @BeforeEach
    void startBackend(@TempDir Path directory) throws IOException {
        backend = createBackend(directory);
    }

    @Test
    void resultsAndSummariesAreInTaskOrderAndAStaleEpochIsFenced() throws Exception {
        JobResult result = backend.runJob(createJob(2, LONG_LIMIT, "echo:a", "read:" + SHARED_INPUT.id(), "echo:b"));

        assertThat(result.status()).isEqualTo(Status.COMPLETE);
        assertThat(listResults(result)).containsExactly("a", "shared", "b");
        assertThat(result.combineSummaries(ByteString::copyFrom).toStringUtf8()).isEqualTo("asharedb");
        assertThat(backend.runJob(createJob(1, LONG_LIMIT, "echo:a")).status()).isEqualTo(Status.FENCED);
    }

    @Test
    void failedAndLostAttemptsAreRetried() throws Exception {
        JobResult result = backend.runJob(createJob(
                1,
                LONG_LIMIT,
                "fail-once:" + signalDirectory.resolve("failed"),
                "crash-once:" + signalDirectory.resolve("crashed")));

        assertThat(result.status()).isEqualTo(Status.COMPLETE);
        assertThat(listResults(result)).containsExactly("retried", "retried");
        assertThat(result.attempts())
                .extracting(Attempt::outcome)
                .containsOnly(Outcome.FAILED, Outcome.LOST, Outcome.SUCCEEDED);
    }

    @Test
    void aTaskThatAlwaysFailsIsAbandonedAndLeavesTheOtherResults() throws Exception {
        JobResult result = backend.runJob(createJob(1, LONG_LIMIT, "fail:planted", "echo:a"));

        assertThat(result.status()).isEqualTo(Status.INCOMPLETE);
        assertThat(result.results()).containsExactly(Optional.empty(), Optional.of(ByteString.copyFromUtf8("a")));
        assertThat(result.attempts())
                .filteredOn(attempt -> attempt.error().contains("planted"))
                .hasSize(AttemptPolicy.MAX_FAILURE_COUNT);
    }

    @Test
    void aJobWhoseTaskHangsEndsAtItsTimeLimit() throws Exception {
        JobResult result = backend.runJob(createJob(1, Duration.ofSeconds(1), "sleep:3600000"));

        assertThat(result.status()).isEqualTo(Status.INCOMPLETE);
        assertThat(result.results()).containsExactly(Optional.empty());
    }

    @Test
    void cancellationKeepsTheResultsSoFar() throws Exception {
        FutureTask<JobResult> result =
                new FutureTask<>(() -> backend.runJob(createJob(1, LONG_LIMIT, "echo:a", "block:" + signalDirectory)));
        new Thread(result).start();
        waitUntil(
                "the second task's start",
                () -> !MoreFiles.listFiles(signalDirectory).isEmpty());

        backend.cancelJobs("run");

        assertThat(result.get().status()).isEqualTo(Status.CANCELLED);
        assertThat(result.get().results()).extracting(Optional::isPresent).containsExactly(true, false);
    }

    private static Job createJob(long epoch, Duration timeLimit, String... inputs) {
        List<Task> tasks = Arrays.stream(inputs)
                .map(input -> new Task(ByteString.copyFromUtf8(input), LONG_LIMIT))
                .toList();
        return new Job("run", epoch, EchoElement.VERSION, tasks, List.of(SHARED_INPUT), ByteString.EMPTY, timeLimit);
    }

    private static List<String> listResults(JobResult result) {
        return result.results().stream()
                .map(content -> content.orElseThrow().toStringUtf8())
                .toList();
    }
}
