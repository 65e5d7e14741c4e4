package io.roundpack.check;

import static io.roundpack.verifier.VerificationException.checkCondition;

import com.google.protobuf.ByteString;
import io.roundpack.engine.state.Blobs;
import io.roundpack.records.ledger.BlobReference;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.runtime.TaskCode;
import io.roundpack.runtime.WorkerTaskFunction;
import io.roundpack.service.proto.JobRequest;
import io.roundpack.store.Blob;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.ledger.ProofChecker.ProofCounts;
import io.roundpack.verifier.proto.ProofResult;
import io.roundpack.verifier.proto.ProofTask;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/** Re-proves a run's bounds in batch jobs. The backend need not hold the run, and receives no VM name. */
final class ProofJobs {
    /** Well below the limit on a message. */
    private static final int MAX_JOB_BYTES = 32 << 20;

    private ProofJobs() {}

    static ProofCounts proveBounds(AuditedRun run, Iterator<ProofTask> tasks, JobRunner runner, Duration timeLimit)
            throws IOException, InterruptedException {
        ProofCounts total = ProofCounts.ZERO;
        while (tasks.hasNext()) {
            JobRequest job = createNextJob(run, tasks, timeLimit);
            List<ByteString> results = runner.runJob(job);
            if (results.size() != job.getTaskInputsCount()) {
                throw new IOException(
                        "A job of " + job.getTaskInputsCount() + " tasks has " + results.size() + " results.");
            }
            for (ByteString content : results) {
                ProofResult result = ProofResult.parseFrom(content);
                checkCondition(result.getProved(), "%s", result.getFailure());
                total = total.addCounts(new ProofCounts(result.getCertificateCount(), result.getNodeCount()));
            }
        }
        return total;
    }

    private static JobRequest createNextJob(AuditedRun run, Iterator<ProofTask> tasks, Duration timeLimit)
            throws IOException {
        JobRequest.Builder job =
                JobRequest.newBuilder().setCodeVersion(TaskCode.getVersion()).setTimeLimitMillis(timeLimit.toMillis());
        // The rules need not be those of the run's own spec, which only a replay reads.
        Blob rules = Blob.of(RunSpec.newBuilder()
                .setProblem(run.rules().formatProblem())
                .build()
                .toByteString());
        job.addSharedInputs(rules.content());
        BlobReference spec = Blobs.createReference(rules);
        Set<BlobReference> sharedInputs = new HashSet<>();
        for (long byteCount = 0; byteCount < MAX_JOB_BYTES && tasks.hasNext(); ) {
            ProofTask task = tasks.next().toBuilder().setSpec(spec).build();
            job.addTaskInputs(WorkerTaskFunction.encodeProofTask(task));
            byteCount += task.getSerializedSize();
            Manifest parent = task.getClosingTask().getParent();
            for (BlobReference input : List.of(parent.getSpec(), parent.getIncumbent(), parent.getHints())) {
                if (input.getSize() > 0 && sharedInputs.add(input)) {
                    job.addSharedInputs(run.records().readBytes(input));
                    byteCount += input.getSize();
                }
            }
        }
        return job.build();
    }
}
