package io.roundpack.verifier.certificate;

import static io.roundpack.verifier.VerificationException.checkCondition;

import com.google.common.primitives.Longs;
import io.roundpack.model.Instance;
import io.roundpack.records.packing.CountBranching;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.proto.HostClaim;
import io.roundpack.verifier.proto.HostClaims;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Proves the claims of docs/move-bound.md that need a count tree. */
public final class HostProofs {
    /** A certificate records no effort, so this is the typical cost on a worker. See journal/move-verifier.md. */
    private static final long NANOS_PER_CLAIM_AND_ITEM = 15_000;

    private HostProofs() {}

    /** Returns the approximate time of {@link #proveClaims} on one core. */
    public static Duration estimateTime(HostClaims claims) {
        return Duration.ofNanos(NANOS_PER_CLAIM_AND_ITEM * claims.getClaimsCount() * claims.getItemPricesCount());
    }

    /**
     * Proves {@code claims}, which {@link MoveCertificateCheck} has derived.
     *
     * @return the number of steps checked
     * @throws VerificationException if the producer gives no proof of a claim
     */
    public static long proveClaims(Instance instance, HostClaims claims, HostTreeProducer.Factory producers) {
        int[] items = IntStream.range(0, instance.getItemCount()).toArray();
        TypeTable table = new TypeTable(instance, items);
        HostTreeProducer producer = CountClaim.callProducer(() ->
                producers.openLeaf(instance, Longs.toArray(claims.getItemPricesList()), claims.getMaxGroupRowCount()));
        long stepCount = 0;
        for (HostClaim claim : claims.getClaimsList()) {
            long[] dualValues = Longs.toArray(claims.getNewHostDualValuesList());
            claim.getDualValuesMap().forEach((item, dualValue) -> dualValues[item] = dualValue);
            try {
                stepCount += CountClaim.callProducer(() -> {
                    HostTreeProducer.Tree tree = producer.openTree(dualValues.clone(), claim.getValue());
                    PriceArgument argument = checkTree(tree, dualValues);
                    Knapsack knapsack = new Knapsack(table, argument, claim.getValue());
                    CountRows rows = new CountRows(instance, items, knapsack, argument.getCountBranching());
                    CountProof proof = new CountProof(new CountNode(knapsack, rows), List.of());
                    tree.stream().accept(proof::checkStep);
                    return proof.checkEnd();
                });
            } catch (VerificationException e) {
                String host = claim.hasHost() ? "host " + claim.getHost() : "a new host";
                throw new VerificationException(e, claims.getLocation() + ", the value of " + host);
            }
        }
        return stepCount;
    }

    /** Returns an immutable copy of the order and the rows of {@code tree}, with {@code dualValues} as the prices. */
    private static PriceArgument checkTree(HostTreeProducer.Tree tree, long[] dualValues) {
        PriceArgument argument = PriceArgument.newBuilder()
                .addAllPrices(Longs.asList(dualValues))
                .addAllOrder(tree.order())
                .setCountBranching(CountBranching.newBuilder().addAllRows(tree.rows()))
                .build();
        Set<Integer> order = Set.copyOf(argument.getOrderList());
        checkCondition(
                order.size() == argument.getOrderCount()
                        && order.stream().allMatch(item -> item >= 0 && item < dualValues.length)
                        && IntStream.range(0, dualValues.length)
                                .allMatch(item -> dualValues[item] == 0 || order.contains(item)),
                "order must hold distinct items, among them each with a positive dual value");
        PriceArguments.checkCountBranching(argument);
        return argument;
    }
}
