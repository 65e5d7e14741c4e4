package io.roundpack.verifier.certificate;

import static io.roundpack.verifier.VerificationException.checkCondition;

import com.google.common.primitives.Longs;
import io.roundpack.model.Instance;
import io.roundpack.records.moves.Box;
import io.roundpack.records.moves.BoxPrices;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.proto.HostClaim;
import io.roundpack.verifier.proto.HostClaims;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Proves the claims of a leaf with box prices, by the rule of docs/design/move-bound.md. */
final class BoxProofs {
    /** Also limits the depth of the recursion. */
    private static final int MAX_NODE_COUNT = 2000;

    private final Instance instance;
    private final long[] prices;
    private final long[][] sizes;

    /** These describe the present claim. The arrays are by the position of an own item. */
    private long threshold;

    private long[][] demands = {};
    private long[] dualValues = {};
    /** What the items from that position on are worth above their box values. */
    private long[] surpluses = {};

    private int nodeCount;

    private BoxProofs(Instance instance, BoxPrices boxes) {
        this.instance = instance;
        prices = boxes.getBoxesList().stream().mapToLong(Box::getPrice).toArray();
        sizes = boxes.getBoxesList().stream()
                .map(box -> Longs.toArray(box.getSizesList()))
                .toArray(long[][]::new);
    }

    /** Throws {@link VerificationException} if one of {@code boxes} is malformed. */
    static void checkBoxes(Instance instance, BoxPrices boxes) {
        for (Box box : boxes.getBoxesList()) {
            checkCondition(
                    box.getPrice() >= 0
                            && box.getSizesCount() == instance.getDimensionCount()
                            && box.getSizesList().stream().allMatch(size -> size >= 0)
                            && box.getSizesList().stream().anyMatch(size -> size > 0),
                    "a box must have no negative price (%d), and %d sizes (%s) of which none is negative and one is positive",
                    box.getPrice(),
                    instance.getDimensionCount(),
                    box.getSizesList());
        }
    }

    /** As {@link HostProofs#proveClaims}, for {@code claims} with box prices. */
    static long proveClaims(Instance instance, HostClaims claims) {
        BoxProofs proofs = new BoxProofs(instance, claims.getBoxPrices());
        long totalCount = 0;
        try {
            for (int index = 0; index < claims.getNewHostDualValuesCount(); index++) {
                proofs.checkPrice(claims.getFirstItem() + index, claims.getNewHostDualValues(index));
            }
            for (HostClaim claim : claims.getClaimsList()) {
                totalCount += proofs.proveClaim(claim);
            }
        } catch (VerificationException | ArithmeticException e) {
            throw new VerificationException(e, claims.getLocation());
        }
        return totalCount;
    }

    private void checkPrice(int item, long price) {
        long value = computeBoxValue(instance.copyDemands(item));
        checkCondition(price <= value, "the price of item %d (%d) exceeds its box value (%d)", item, price, value);
    }

    /** No entry of {@code quantities} may be negative. */
    private long computeBoxValue(long[] quantities) {
        long value = 0;
        for (int box = 0; box < prices.length; box++) {
            long copyCount = Long.MAX_VALUE;
            for (int dimension = 0; dimension < quantities.length && copyCount > 0; dimension++) {
                long size = sizes[box][dimension];
                if (size > 0) {
                    copyCount = quantities[dimension] < size ? 0 : Math.min(copyCount, quantities[dimension] / size);
                }
            }
            value = Math.addExact(value, Math.multiplyExact(prices[box], copyCount));
        }
        return value;
    }

    private int proveClaim(HostClaim claim) {
        List<Map.Entry<Integer, Long>> ownItems = claim.getDualValuesMap().entrySet().stream()
                .sorted(Map.Entry.<Integer, Long>comparingByValue(Comparator.reverseOrder())
                        .thenComparing(Map.Entry.comparingByKey()))
                .toList();
        demands = ownItems.stream()
                .map(entry -> instance.copyDemands(entry.getKey()))
                .toArray(long[][]::new);
        dualValues = ownItems.stream().mapToLong(Map.Entry::getValue).toArray();
        surpluses = new long[demands.length + 1];
        for (int position = demands.length - 1; position >= 0; position--) {
            surpluses[position] = Math.addExact(
                    surpluses[position + 1], Math.max(0, dualValues[position] - computeBoxValue(demands[position])));
        }
        threshold = claim.getValue();
        nodeCount = 0;
        long[] capacities = instance.copyCapacities(claim.getHostType());
        checkCondition(
                closeNode(0, capacities, computeBoxValue(capacities), 0),
                "the boxes do not prove the value of %s (%d) within %d nodes",
                claim.hasHost() ? "host " + claim.getHost() : "a new host",
                threshold,
                MAX_NODE_COUNT);
        return nodeCount;
    }

    /** The node has the patterns whose own items before {@code position} are worth {@code value} and leave {@code residual}. */
    private boolean closeNode(int position, long[] residual, long residualValue, long value) {
        if (Math.addExact(Math.addExact(value, surpluses[position]), residualValue) <= threshold) {
            return true;
        } else if (position == demands.length || ++nodeCount > MAX_NODE_COUNT) {
            return false;
        }
        long[] remainder = new long[residual.length];
        Arrays.setAll(remainder, dimension -> residual[dimension] - demands[position][dimension]);
        return (Longs.min(remainder) < 0
                        || closeNode(
                                position + 1,
                                remainder,
                                computeBoxValue(remainder),
                                Math.addExact(value, dualValues[position])))
                && closeNode(position + 1, residual, residualValue, value);
    }
}
