package io.roundpack.verifier.certificate;

import io.roundpack.model.Instance;
import io.roundpack.records.ledger.StepRecord;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.CountProofStep;
import java.util.List;
import java.util.function.Consumer;

/** The untrusted source of the proof streams of one count tree. Only one thread uses it. */
public interface CountTreeProducer {
    /** Must be thread-safe. */
    @FunctionalInterface
    interface Factory {
        /** @param nodePath the path of the certificate's node in the packing tree */
        CountTreeProducer openTree(Instance instance, List<StepRecord> nodePath, BoundCertificate certificate);
    }

    /** Writes the steps from the root node along {@code path}, and those of the subtree at its end. */
    void writeProof(List<StepRecord> path, Consumer<CountProofStep> sink);
}
