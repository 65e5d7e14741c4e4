package io.roundpack.packing.bound;

import io.roundpack.packing.count.CountTree;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.pricing.PricingTree;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.function.Consumer;

/** Selects the kind of bound tree that a price certificate has. */
public final class CertificateTrees {
    /** Searches one subtree; see {@link PricingTree#search}. */
    @FunctionalInterface
    public interface Searcher {
        BoundTreeResult search(Subtree subtree, WorkBudget budget, Consumer<Pattern> counterexamples);
    }

    private CertificateTrees() {}

    public static Searcher createSearcher(PackingNode node, BoundCertificate certificate) {
        return certificate.getPrices().hasCountBranching()
                ? new CountTree(node, certificate)::search
                : new PricingTree(node, certificate)::search;
    }

    public static Subtree getRootChildren(BoundCertificate certificate) {
        return certificate.getPrices().hasCountBranching()
                ? CountTree.ROOT_CHILDREN
                : PricingTree.getRootChildren(certificate.getPrices().getOrderCount());
    }
}
