package io.roundpack.runtime;

import com.google.protobuf.ByteString;
import io.roundpack.batch.TaskFunction;
import io.roundpack.batch.TaskOutput;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.store.BlobReader;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.certificate.PackingRules;
import io.roundpack.verifier.ledger.ProofChecker;
import io.roundpack.verifier.ledger.ProofChecker.ProofCounts;
import io.roundpack.verifier.ledger.RecordReader;
import io.roundpack.verifier.proto.ProofResult;
import io.roundpack.verifier.proto.ProofTask;
import java.io.IOException;
import java.util.List;

/** The code of a cluster's workers, which run the tasks of searches and of full verifications. */
public final class WorkerTaskFunction implements TaskFunction {
    /** No protobuf message starts with a zero byte, so no search task's input does. */
    private static final ByteString PROOF_TASK_PREFIX = ByteString.copyFrom(new byte[1]);

    private final SearchTaskFunction search = TaskCode.createTaskFunction();

    /** Returns the input of a batch task whose result is a {@link ProofResult}. */
    public static ByteString encodeProofTask(ProofTask task) {
        return PROOF_TASK_PREFIX.concat(task.toByteString());
    }

    @Override
    public String getCodeVersion() {
        return search.getCodeVersion();
    }

    @Override
    public TaskOutput runTask(ByteString input, BlobReader sharedInputs) throws IOException {
        if (!input.startsWith(PROOF_TASK_PREFIX)) {
            return search.runTask(input, sharedInputs);
        }
        ProofTask task = ProofTask.parseFrom(input.substring(PROOF_TASK_PREFIX.size()));
        PackingRules rules = new RecordReader(sharedInputs).readRules(task.getSpec());
        ProofResult.Builder result = ProofResult.newBuilder();
        try {
            ProofCounts counts = new ProofChecker(rules, sharedInputs, search::replayTask).checkTask(task);
            result.setProved(true)
                    .setCertificateCount(counts.certificateCount())
                    .setNodeCount(counts.nodeCount());
        } catch (VerificationException e) {
            result.setFailure(String.valueOf(e.getMessage()));
        }
        return new TaskOutput(result.build().toByteString(), ByteString.EMPTY);
    }

    @Override
    public ByteString combineSummaries(ByteString input, List<ByteString> summaries, BlobReader sharedInputs)
            throws IOException {
        return search.combineSummaries(input, summaries, sharedInputs);
    }
}
