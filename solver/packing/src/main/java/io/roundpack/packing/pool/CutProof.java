package io.roundpack.packing.pool;

import io.roundpack.packing.bound.CertificateTrees;
import io.roundpack.packing.hints.PoolRootRecord;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.pricing.PoolEnumerator;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.WorkBudget;
import java.util.List;
import java.util.Optional;

/** Proves a bound below the incumbent, which closes no node of the packing tree, by prices with subset-row cuts. */
public final class CutProof {
    private CutProof() {}

    /** Returns the duals of {@code record} as a certificate for the rounded-up value of their LP, if its tree closes. */
    public static Optional<BoundCertificate> createCertificate(
            PackingNode root, PoolRootRecord record, WorkBudget budget) {
        BoundCertificate certificate = BoundCertificate.newBuilder()
                .setBound((int) Math.ceil(record.getTarget() - record.getGap()))
                .setPrices(PoolPrices.fromFilter(record.getDuals()).toArgument(record.getPricing(), List.of()))
                .build();
        return certificate.getBound() > 1 && isClosed(root, certificate, budget)
                ? Optional.of(certificate)
                : Optional.empty();
    }

    /** Searches the whole tree once for all its subtrees. That is fixed work of {@code taskBudget}, so that one task closes all its inputs. */
    public static CertificateTrees.Searcher createSearcher(
            PackingNode root, BoundCertificate certificate, WorkBudget taskBudget) {
        WorkBudget enumerationBudget = new WorkBudget(Long.MAX_VALUE);
        boolean isClosed = isClosed(root, certificate, enumerationBudget);
        taskBudget.chargeFixedWork(enumerationBudget.getUsed());
        return isClosed
                ? (subtree, budget, counterexamples) -> new BoundTreeResult.Searched(List.of(subtree), List.of(), 1)
                : (subtree, budget, counterexamples) -> new BoundTreeResult.Refuted(1);
    }

    private static boolean isClosed(PackingNode root, BoundCertificate certificate, WorkBudget budget) {
        PriceArgument argument = certificate.getPrices();
        PoolPrices prices = PoolPrices.fromArgument(argument);
        long total = prices.computeTotal(root.copyCounts());
        long minDualValue = Math.floorDiv(total - 1, certificate.getBound() - 1) + 1;
        PoolEnumerator.Enumeration violated = PoolEnumerator.enumeratePatterns(
                root, argument, minDualValue, 1, prices.createPenalties(), pattern -> true, budget);
        // With several violated patterns, the enumeration may raise its threshold above all of them.
        boolean isEmpty =
                violated.minDualValue() == minDualValue && violated.patterns().isEmpty();
        return total > 0 && violated.isComplete() && isEmpty;
    }
}
