package io.roundpack.packing.bound;

import io.roundpack.packing.count.CountTree;
import io.roundpack.packing.hosts.ClaimTrees;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.pricing.PricingTree;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.CountProofStep;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.Step;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.List;
import java.util.function.Consumer;

/** Selects the kind of bound tree that a certificate has. */
public final class CertificateTrees {
    /** Searches one subtree; see {@link PricingTree#search}. */
    @FunctionalInterface
    public interface Searcher {
        BoundTreeResult search(Subtree subtree, WorkBudget budget, Consumer<Pattern> counterexamples);
    }

    /** See {@link CountTree#writeProof}. */
    @FunctionalInterface
    public interface ProofWriter {
        void writeProof(List<Step> path, Consumer<CountProofStep> sink);
    }

    private CertificateTrees() {}

    public static Searcher createSearcher(PackingNode node, BoundCertificate certificate) {
        if (certificate.hasHostTypes()) {
            return new ClaimTrees(node, certificate.getHostTypes())::search;
        }
        return certificate.getPrices().hasCountBranching()
                ? new CountTree(node, certificate)::search
                : new PricingTree(node, certificate)::search;
    }

    /** Returns whether the bound tree of {@code certificate} is one count tree or several. */
    public static boolean hasCountTrees(BoundCertificate certificate) {
        return certificate.hasHostTypes() || certificate.getPrices().hasCountBranching();
    }

    /** Returns the source of the proof streams of a certificate that {@link #hasCountTrees has count trees}. */
    public static ProofWriter createProofWriter(PackingNode node, BoundCertificate certificate) {
        return certificate.hasHostTypes()
                ? new ClaimTrees(node, certificate.getHostTypes())::writeProof
                : new CountTree(node, certificate)::writeProof;
    }

    public static Subtree getRootChildren(BoundCertificate certificate) {
        if (certificate.hasHostTypes()) {
            return ClaimTrees.getRootChildren(certificate.getHostTypes());
        }
        return certificate.getPrices().hasCountBranching()
                ? CountTree.ROOT_CHILDREN
                : PricingTree.getRootChildren(certificate.getPrices().getOrderCount());
    }
}
