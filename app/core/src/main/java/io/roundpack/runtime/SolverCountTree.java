package io.roundpack.runtime;

import io.roundpack.engine.tree.TreeRecords;
import io.roundpack.model.Instance;
import io.roundpack.packing.count.CountTree;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.records.ledger.StepRecord;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.CountProofStep;
import io.roundpack.verifier.certificate.CountTreeProducer;
import java.util.List;
import java.util.function.Consumer;

/** Gives the verifier the solver's search of a count tree as its untrusted source of proof streams. */
public final class SolverCountTree implements CountTreeProducer {
    private final CountTree tree;

    public SolverCountTree(Instance instance, BoundCertificate certificate) {
        tree = new CountTree(new RootTypes(instance).getNode(), certificate);
    }

    @Override
    public void writeProof(List<StepRecord> path, Consumer<CountProofStep> sink) {
        tree.writeProof(TreeRecords.decodePath(path), sink);
    }
}
