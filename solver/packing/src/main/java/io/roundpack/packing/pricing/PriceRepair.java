package io.roundpack.packing.pricing;

import io.roundpack.packing.hints.RepairPart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.WorkBudget;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Searches a pricing tree and lowers the prices of each pattern above the threshold on the spot. Lower prices keep the
 * searched part valid, so one pass yields prices that no pattern refutes, and the patterns that it reports are diverse. Passes
 * over different parts of a tree combine by the minimum of each price.
 */
public final class PriceRepair {
    /** The shares of the threshold's excess over a host's dual value that may pay for the lowered prices. */
    private static final double MIN_RESERVE_SHARE = 0.25;

    private static final double MAX_RESERVE_SHARE = 0.8;

    /** The hosts of bound that a pass typically costs. A larger reserve than needed makes the pass far longer. */
    private static final double EXPECTED_LOSS = 0.05;

    private PriceRepair() {}

    /**
     * The certificate after the repair of a part.
     *
     * @param remainder what the budget did not cover
     */
    public record Result(BoundCertificate repaired, Optional<RepairPart> remainder) {}

    /**
     * Repairs one part of the tree, as far as {@code budget} allows. Parts divide the nodes of depth 2 by a hash, so their
     * sizes are proportional to their shares.
     */
    public static Result repairPart(
            PackingNode node,
            BoundCertificate certificate,
            RepairPart part,
            WorkBudget budget,
            Consumer<Pattern> violatedPatterns) {
        Knapsack knapsack = PriceCertificates.readKnapsack(node, certificate);
        long threshold = computeRepairThreshold(node, certificate);
        PatternStack stack =
                new PatternStack(knapsack, PriceCertificates.readBounds(knapsack, certificate.getPrices()));
        int first = part.getFirstPosition();
        while (first < knapsack.size()
                && repairRootChild(stack, threshold, first, knapsack.size(), part, budget, violatedPatterns)) {
            first++;
        }
        // A child that exceeds a whole budget is skipped, so that every pass ends.
        int next = Math.max(first, part.getFirstPosition() + 1);
        return new Result(
                PriceCertificates.replacePrices(certificate, knapsack).build(),
                next < knapsack.size()
                        ? Optional.of(part.toBuilder().setFirstPosition(next).build())
                        : Optional.empty());
    }

    /** Repairs the share of {@code part} below the root's child {@code first}, and returns whether the budget sufficed. */
    private static boolean repairRootChild(
            PatternStack stack,
            long threshold,
            int first,
            int childCount,
            RepairPart part,
            WorkBudget budget,
            Consumer<Pattern> violatedPatterns) {
        stack.reset(threshold);
        if (!stack.push(first)) {
            return true;
        }
        repairCurrentPattern(stack, budget, violatedPatterns);
        for (int second : stack.listChildren()) {
            double share = ((((long) first * childCount + second) * 0x9E3779B97F4A7C15L) >>> 11) * 0x1.0p-53;
            budget.charge(3);
            if (part.getStartShare() <= share
                    && share < part.getEndShare()
                    && repairChild(stack, second, budget, violatedPatterns).isPresent()) {
                return false;
            }
        }
        return true;
    }

    /** Returns {@code first} with the lower price of each type, for two repairs of one certificate. */
    public static BoundCertificate combineParts(BoundCertificate first, BoundCertificate second) {
        BoundCertificate.Builder combined = first.toBuilder();
        for (int type = 0; type < first.getPrices().getPricesCount(); type++) {
            combined.getPricesBuilder()
                    .setPrices(
                            type,
                            Math.min(
                                    first.getPrices().getPrices(type),
                                    second.getPrices().getPrices(type)));
        }
        return combined.build();
    }

    /** Returns the certificate of {@code repaired}, with a lower bound than {@code original} if the reserve ran out. */
    public static BoundCertificate finishRepair(
            PackingNode node, BoundCertificate original, BoundCertificate repaired) {
        Knapsack knapsack = Knapsack.sortByDemand(PriceCertificates.readPrices(node, repaired));
        int bound = knapsack.priceVector.computeBound(computeRepairThreshold(node, original));
        return PriceCertificates.replacePrices(original, knapsack)
                .setBound(Math.min(original.getBound(), bound))
                .build();
    }

    /** Repairs the subtree of one child of the stack's current pattern, and returns the path at which {@code budget} ran out, if any. */
    static Optional<int[]> repairChild(
            PatternStack stack, int child, WorkBudget budget, Consumer<Pattern> violatedPatterns) {
        int[] parent = stack.copyPath();
        stack.skipChildrenBelow(child);
        while (stack.advance(parent.length, child + 1, Math.min(BestPatterns.WORK_QUANTUM, budget.getRemaining()))) {
            repairCurrentPattern(stack, budget, violatedPatterns);
            if (budget.isExhausted()) {
                int[] path = stack.copyPath();
                stack.moveTo(parent, parent.length);
                return Optional.of(path);
            }
        }
        stack.chargeWork(budget);
        return Optional.empty();
    }

    private static void repairCurrentPattern(
            PatternStack stack, WorkBudget budget, Consumer<Pattern> violatedPatterns) {
        stack.chargeWork(budget);
        if (stack.isAboveThreshold()) {
            violatedPatterns.accept(stack.toPattern());
            stack.lowerPathPrices();
            budget.charge(1000);
        }
    }

    private static long computeRepairThreshold(PackingNode node, BoundCertificate certificate) {
        long threshold = PriceCertificates.readPrices(node, certificate).computeThreshold(certificate.getBound());
        double excess = (double) Math.max(0, threshold - PriceVector.HOST_DUAL_VALUE);
        double expectedLoss = EXPECTED_LOSS * PriceVector.HOST_DUAL_VALUE / (certificate.getBound() - 1);
        return threshold
                - (long) Math.max(MIN_RESERVE_SHARE * excess, Math.min(MAX_RESERVE_SHARE * excess, expectedLoss));
    }
}
