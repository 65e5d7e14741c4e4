package io.roundpack.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.roundpack.batch.BatchBackend;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.Task;
import io.roundpack.batch.TaskFunction;
import io.roundpack.batch.TaskOutput;
import io.roundpack.store.BlobReader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InProcessFirstJobTest {
    private static final JobResult WORKER_RESULT =
            new JobResult(JobResult.Status.INCOMPLETE, List.of(), Map.of(), List.of(), Duration.ZERO);
    private static final Duration TIME_LIMIT = Duration.ofHours(1);

    private final List<Job> workerJobs = new ArrayList<>();

    private final BatchBackend workers = new BatchBackend() {
        @Override
        public JobResult runJob(Job job) {
            workerJobs.add(job);
            return WORKER_RESULT;
        }

        @Override
        public void cancelJobs(String owner) {}

        @Override
        public int getWorkerCount() {
            return 2;
        }
    };

    /** Returns its input, unless that is "fail" or "hang". */
    private final TaskFunction function = new TaskFunction() {
        @Override
        public String getCodeVersion() {
            return "test";
        }

        @Override
        public TaskOutput runTask(ByteString input, BlobReader sharedInputs) throws InterruptedException {
            if (input.toStringUtf8().equals("fail")) {
                throw new OutOfMemoryError();
            } else if (input.toStringUtf8().equals("hang")) {
                new CountDownLatch(1).await();
            }
            return new TaskOutput(input, input);
        }

        @Override
        public ByteString combineSummaries(ByteString input, List<ByteString> summaries, BlobReader sharedInputs) {
            return ByteString.copyFrom(summaries);
        }
    };

    private static Job createJob(String... inputs) {
        List<Task> tasks = Stream.of(inputs)
                .map(input -> new Task(ByteString.copyFromUtf8(input), Duration.ofMillis(1)))
                .toList();
        return new Job("owner", 1, "test", tasks, List.of(), ByteString.EMPTY, TIME_LIMIT);
    }

    @Test
    void onlyTheFirstJobRunsInThisProcess() throws IOException, InterruptedException {
        AtomicBoolean areWorkersStarted = new AtomicBoolean();
        BatchBackend backend =
                new InProcessFirstJob(workers, () -> areWorkersStarted.set(true), function, Duration.ofMinutes(10));

        JobResult result = backend.runJob(createJob("a", "b"));

        assertThat(result.status()).isEqualTo(JobResult.Status.COMPLETE);
        assertThat(result.results())
                .containsExactly(Optional.of(ByteString.copyFromUtf8("a")), Optional.of(ByteString.copyFromUtf8("b")));
        assertThat(result.combineSummaries(ByteString::copyFrom).toStringUtf8()).isEqualTo("ab");
        assertThat(areWorkersStarted).isFalse();
        assertThat(backend.runJob(createJob("a"))).isSameAs(WORKER_RESULT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"fail", "hang"})
    void theWorkersGetTheWholeJobAndItsRemainingTimeIfATaskDoesNotComplete(String input)
            throws IOException, InterruptedException {
        Job job = createJob("a", input);

        assertThat(new InProcessFirstJob(workers, () -> {}, function, Duration.ofMillis(50)).runJob(job))
                .isSameAs(WORKER_RESULT);

        assertThat(workerJobs).extracting(Job::tasks).containsExactly(job.tasks());
        assertThat(workerJobs.get(0).timeLimit()).isLessThan(TIME_LIMIT);
    }
}
