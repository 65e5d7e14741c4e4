package io.roundpack.verifier.certificate;

import static io.roundpack.verifier.VerificationException.checkCondition;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import io.roundpack.model.Instance;
import io.roundpack.records.moves.RecordedForest;
import io.roundpack.records.moves.RecordedTree;
import io.roundpack.records.packing.CountBranching;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.proto.HostClaim;
import io.roundpack.verifier.proto.HostClaims;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Proves the claims of docs/design/move-bound.md that need a search. */
public final class HostProofs {
    private HostProofs() {}

    /**
     * Proves {@code claims}, which {@link MoveCertificateCheck} has derived.
     *
     * @return the number of steps checked
     * @throws VerificationException if the producer gives no proof of a claim
     */
    public static long proveClaims(Instance instance, HostClaims claims, HostTreeProducer.Factory producers) {
        if (claims.hasBoxPrices()) {
            return BoxProofs.proveClaims(instance, claims);
        }
        int[] items = IntStream.range(0, instance.getItemCount()).toArray();
        BitSet holdableItems = findHoldableItems(instance, claims.getHostType());
        TypeTable table = new TypeTable(instance, items)
                .withCapacities(Arrays.stream(instance.copyCapacities(claims.getHostType()))
                        .map(capacity -> Math.max(1, capacity))
                        .toArray());
        Supplier<HostTreeProducer> producer = Suppliers.memoize(() -> producers.openLeaf(
                instance,
                claims.getHostType(),
                Longs.toArray(claims.getItemPricesList()),
                claims.getMaxGroupRowCount()));
        long stepCount = 0;
        for (HostClaim claim : claims.getClaimsList()) {
            long[] dualValues = Longs.toArray(claims.getNewHostDualValuesList());
            claim.getDualValuesMap().forEach((item, dualValue) -> dualValues[item] = dualValue);
            Arrays.setAll(dualValues, item -> holdableItems.get(item) ? dualValues[item] : 0);
            ToLongFunction<HostTreeProducer.Tree> checker = tree -> {
                PriceArgument argument = checkTree(tree, dualValues, holdableItems);
                Knapsack knapsack = new Knapsack(table, argument, claim.getValue());
                CountRows rows = new CountRows(instance, items, knapsack, argument.getCountBranching());
                CountProof proof = new CountProof(new CountNode(knapsack, rows), List.of());
                tree.stream().accept(proof::checkStep);
                return proof.checkEnd();
            };
            try {
                stepCount += replayRecord(claims, claim, checker)
                        .orElseGet(() -> CountClaim.callProducer(() ->
                                checker.applyAsLong(producer.get().openTree(dualValues.clone(), claim.getValue()))));
            } catch (VerificationException e) {
                String host = claim.hasHost() ? "host " + claim.getHost() : "a new host";
                throw new VerificationException(e, claims.getLocation() + ", the value of " + host);
            }
        }
        return stepCount;
    }

    /** Returns the steps of the recorded tree of {@code claim}, if it has one that {@code checker} accepts. */
    private static OptionalLong replayRecord(
            HostClaims claims, HostClaim claim, ToLongFunction<HostTreeProducer.Tree> checker) {
        for (RecordedForest forest : claims.getForestsList()) {
            for (RecordedTree tree : forest.getTreesList()) {
                if (tree.hasHost() == claim.hasHost() && tree.getHost() == claim.getHost()) {
                    try {
                        return OptionalLong.of(CountClaim.callProducer(
                                () -> checker.applyAsLong(RecordedSteps.openTree(forest, tree))));
                    } catch (VerificationException e) {
                        // A wrong record refutes nothing, so the search decides.
                        return OptionalLong.empty();
                    }
                }
            }
        }
        return OptionalLong.empty();
    }

    /** Returns the items that a host of {@code hostType} accepts, and that alone fit it. */
    static BitSet findHoldableItems(Instance instance, int hostType) {
        long[] capacities = instance.copyCapacities(hostType);
        BitSet items = new BitSet();
        for (int item = 0; item < instance.getItemCount(); item++) {
            boolean isHoldable = instance.getHostSupply().acceptsItem(hostType, item);
            for (int dimension = 0; isHoldable && dimension < capacities.length; dimension++) {
                isHoldable = instance.getDemand(item, dimension) <= capacities[dimension];
            }
            items.set(item, isHoldable);
        }
        return items;
    }

    /** Returns an immutable copy of the order and the rows of {@code tree}, with {@code dualValues} as the prices. */
    private static PriceArgument checkTree(HostTreeProducer.Tree tree, long[] dualValues, BitSet holdableItems) {
        PriceArgument.Builder builder = PriceArgument.newBuilder();
        for (long dualValue : dualValues) {
            builder.addPrices(dualValue);
        }
        for (int item : tree.order()) {
            builder.addOrder(item);
        }
        PriceArgument argument = builder.setCountBranching(
                        CountBranching.newBuilder().addAllRows(tree.rows()))
                .build();
        checkCondition(
                isValidOrder(argument, dualValues, holdableItems),
                "order must hold distinct items that the host can hold, among them each with a positive dual value");
        PriceArguments.checkCountBranching(argument);
        return argument;
    }

    private static boolean isValidOrder(PriceArgument argument, long[] dualValues, BitSet holdableItems) {
        BitSet orderedItems = new BitSet(dualValues.length);
        for (int position = 0; position < argument.getOrderCount(); position++) {
            int item = argument.getOrder(position);
            if (item < 0 || !holdableItems.get(item) || orderedItems.get(item)) {
                return false;
            }
            orderedItems.set(item);
        }
        for (int item = 0; item < dualValues.length; item++) {
            if (dualValues[item] != 0 && !orderedItems.get(item)) {
                return false;
            }
        }
        return true;
    }
}
