package io.roundpack.runtime;

import com.google.protobuf.ByteString;
import io.roundpack.batch.TaskFunction;
import io.roundpack.batch.TaskOutput;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.proto.TaskInput;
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

/** The code of all workers, which run the tasks of searches and of full verifications. */
public final class WorkerTaskFunction implements TaskFunction {
    private final SearchTaskFunction search = TaskCode.createTaskFunction();

    /** Returns the input of a batch task whose result is a {@link ProofResult}. */
    public static ByteString encodeProofTask(ProofTask task) {
        return TaskInput.newBuilder().setProofTask(task.toByteString()).build().toByteString();
    }

    @Override
    public String getCodeVersion() {
        return search.getCodeVersion();
    }

    @Override
    public TaskOutput runTask(ByteString input, BlobReader sharedInputs) throws IOException {
        TaskInput taskInput = TaskInput.parseFrom(input);
        if (!taskInput.hasProofTask()) {
            return search.runTask(input, sharedInputs);
        }
        ProofTask task = ProofTask.parseFrom(taskInput.getProofTask());
        PackingRules rules = new RecordReader(sharedInputs).readRules(task.getSpec());
        ProofResult.Builder result = ProofResult.newBuilder();
        try {
            ProofCounts counts = new ProofChecker(
                            rules, sharedInputs, search::replayTask, SolverCountTree::new, SolverHostTrees::new)
                    .checkTask(task);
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
