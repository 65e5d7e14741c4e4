package io.roundpack.runtime;

import io.roundpack.engine.tree.TreeRecords;
import io.roundpack.model.Instance;
import io.roundpack.packing.bound.CertificateTrees;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.tree.TreeNode;
import io.roundpack.records.ledger.StepRecord;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.CountProofStep;
import io.roundpack.verifier.certificate.CountTreeProducer;
import java.util.List;
import java.util.function.Consumer;

/** Gives the verifier the solver's search of a count tree as its untrusted source of proof streams. */
public final class SolverCountTree implements CountTreeProducer {
    private final CertificateTrees.ProofWriter tree;

    public SolverCountTree(Instance instance, List<StepRecord> nodePath, BoundCertificate certificate) {
        TreeNode node =
                TreeNode.createRoot(new RootTypes(instance).getNode()).followPath(TreeRecords.decodePath(nodePath));
        tree = CertificateTrees.createProofWriter(node.getProblem(), certificate);
    }

    @Override
    public void writeProof(List<StepRecord> path, Consumer<CountProofStep> sink) {
        tree.writeProof(TreeRecords.decodePath(path), sink);
    }
}
