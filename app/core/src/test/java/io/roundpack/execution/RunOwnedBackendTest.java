package io.roundpack.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.roundpack.batch.BatchBackend;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.Task;
import io.roundpack.store.InMemoryRunStore;
import io.roundpack.store.RunStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RunOwnedBackendTest {
    @Test
    void aJobAfterAResumeHasTheRunAsOwnerAndALaterEpochThanItsDriver() throws Exception {
        RunStore store = new InMemoryRunStore();
        long firstEpoch = store.acquireEpoch();
        long driverEpoch = store.acquireEpoch();
        List<Job> jobs = new ArrayList<>();
        BatchBackend recorder = new BatchBackend() {
            @Override
            public JobResult runJob(Job job) {
                jobs.add(job);
                return new JobResult(JobResult.Status.COMPLETE, List.of(), Map.of(), List.of(), Duration.ZERO);
            }

            @Override
            public void cancelJobs(String owner) {}

            @Override
            public int getWorkerCount() {
                return 1;
            }
        };

        var unused = new RunOwnedBackend(recorder, "run", store)
                .runJob(new Job(
                        "other",
                        firstEpoch,
                        "version",
                        List.of(new Task(ByteString.EMPTY, Duration.ZERO)),
                        List.of(),
                        ByteString.EMPTY,
                        Duration.ZERO));

        assertThat(jobs).singleElement().matches(job -> job.owner().equals("run") && job.epoch() > driverEpoch);
    }
}
