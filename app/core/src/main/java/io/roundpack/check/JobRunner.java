package io.roundpack.check;

import com.google.protobuf.ByteString;
import io.roundpack.batch.BatchBackend;
import io.roundpack.service.master.ClientJobs;
import io.roundpack.service.proto.JobRequest;
import io.roundpack.service.proto.JobResponse;
import java.io.IOException;
import java.util.List;

/** Runs a batch job outside any run's rounds. Interrupting the calling thread cancels the job. */
@FunctionalInterface
public interface JobRunner {
    /**
     * Returns the result of each task, which two machines have confirmed unless the workers are local.
     *
     * @throws IOException if the job is incomplete
     */
    List<ByteString> runJob(JobRequest request) throws IOException, InterruptedException;

    static JobRunner forBackend(BatchBackend backend) {
        return request -> {
            JobResponse response = ClientJobs.describeResult(backend.runJob(ClientJobs.createJob(request)));
            if (!response.getError().isEmpty()) {
                throw new IOException("The batch job failed: " + response.getError());
            }
            return response.getTaskResultsList();
        };
    }
}
