package io.roundpack.verifier.certificate;

import static io.roundpack.verifier.VerificationException.checkCondition;

import io.roundpack.model.HostSupply;
import io.roundpack.records.packing.HostCountSplit;
import io.roundpack.records.packing.HostCountStep;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.certificate.HostTypeCuts.Cut;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/** Checks the tree of docs/host-types.md which shows that no host counts with an objective up to a limit satisfy all cuts. */
final class HostCountProof {
    private final HostSupply supply;
    private final List<Cut> cuts;
    /** For each cut, the host types by descending threshold per cost. */
    private final List<int[]> rankings;

    private final int maxObjective;
    /** The bounds on the count of each host type at the current node. */
    private final int[] lowerBounds;

    private final int[] upperBounds;
    /** The splits from the current node up to the root. */
    private final Deque<Branch> branches = new ArrayDeque<>();

    /** A split whose child 0 or 1 holds the current node, with the bounds that its host type had before it. */
    private record Branch(HostCountSplit split, int lowerBound, int upperBound, boolean isLastChild) {}

    HostCountProof(HostSupply supply, List<Cut> cuts, int maxObjective) {
        this.supply = supply;
        this.cuts = cuts;
        this.maxObjective = maxObjective;
        lowerBounds = new int[supply.getTypeCount()];
        upperBounds = new int[lowerBounds.length];
        upperBounds[HostSupply.UNLIMITED_TYPE] =
                Math.max(0, maxObjective - supply.getExistingCost()) / supply.getCost(HostSupply.UNLIMITED_TYPE);
        for (int hostType = 1; hostType < lowerBounds.length; hostType++) {
            lowerBounds[hostType] = supply.getExistingType(hostType).minCount();
            upperBounds[hostType] = supply.getExistingType(hostType).maxCount();
        }
        rankings = cuts.stream().map(this::rankHostTypes).toList();
    }

    private int[] rankHostTypes(Cut cut) {
        return IntStream.range(0, cut.thresholds().size())
                .boxed()
                .sorted((first, second) -> multiplyThreshold(cut, second, supply.getCost(first))
                        .compareTo(multiplyThreshold(cut, first, supply.getCost(second))))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    private static BigInteger multiplyThreshold(Cut cut, int hostType, long factor) {
        return cut.thresholds().get(hostType).multiply(BigInteger.valueOf(factor));
    }

    /** Throws {@link VerificationException} unless {@code steps} are a complete tree whose leaves hold no such counts. */
    void checkSteps(List<HostCountStep> steps) {
        boolean isComplete = false;
        for (int index = 0; index < steps.size(); index++) {
            HostCountStep step = steps.get(index);
            try {
                checkCondition(!isComplete, "the tree continues after its last leaf");
                checkCondition(step.hasSplit() || step.hasCut(), "the step has no kind");
                if (step.hasSplit()) {
                    enterFirstChild(step.getSplit());
                } else {
                    checkLeaf(step.getCut());
                    isComplete = !moveToNextNode();
                }
            } catch (VerificationException e) {
                throw new VerificationException(e, "host count step " + index);
            }
        }
        checkCondition(isComplete, "the tree of host counts ends after %d steps with an open node", steps.size());
    }

    private void enterFirstChild(HostCountSplit split) {
        int hostType = split.getHostType();
        checkCondition(hostType >= 0 && hostType < lowerBounds.length, "host type %d does not exist", hostType);
        checkCondition(
                lowerBounds[hostType] <= split.getCount() && split.getCount() < upperBounds[hostType],
                "count (%d) must be in [%d, %d)",
                split.getCount(),
                lowerBounds[hostType],
                upperBounds[hostType]);
        branches.push(new Branch(split, lowerBounds[hostType], upperBounds[hostType], false));
        upperBounds[hostType] = split.getCount();
    }

    /** Moves from a leaf to the next node in depth-first order, or returns false if there is none. */
    private boolean moveToNextNode() {
        while (!branches.isEmpty()) {
            Branch branch = branches.pop();
            int hostType = branch.split.getHostType();
            lowerBounds[hostType] = branch.lowerBound;
            upperBounds[hostType] = branch.upperBound;
            if (!branch.isLastChild) {
                branches.push(new Branch(branch.split, branch.lowerBound, branch.upperBound, true));
                lowerBounds[hostType] = branch.split.getCount() + 1;
                return true;
            }
        }
        return false;
    }

    /** Solves the fractional knapsack. A sum of thresholds is an integer, so the fractional host's part is rounded down. */
    private void checkLeaf(int cutIndex) {
        long freeCost = maxObjective
                - IntStream.range(0, lowerBounds.length)
                        .mapToLong(hostType -> (long) lowerBounds[hostType] * supply.getCost(hostType))
                        .reduce(0, Math::addExact);
        if (freeCost < 0) {
            return;
        }
        checkCondition(cutIndex >= 0 && cutIndex < cuts.size(), "cut %d does not exist", cutIndex);
        Cut cut = cuts.get(cutIndex);
        BigInteger maxSum = BigInteger.ZERO;
        for (int hostType : rankings.get(cutIndex)) {
            long cost = supply.getCost(hostType);
            long addedCost = Math.min(freeCost, cost * (upperBounds[hostType] - lowerBounds[hostType]));
            freeCost -= addedCost;
            maxSum = maxSum.add(multiplyThreshold(cut, hostType, cost * lowerBounds[hostType] + addedCost)
                    .divide(BigInteger.valueOf(cost)));
        }
        checkCondition(
                maxSum.compareTo(cut.total()) < 0,
                "bound %d does not follow from cut %d: the thresholds of hosts with the objective %d add up to %d, and the total is %d",
                maxObjective + 1,
                cutIndex,
                maxObjective,
                maxSum,
                cut.total());
    }
}
