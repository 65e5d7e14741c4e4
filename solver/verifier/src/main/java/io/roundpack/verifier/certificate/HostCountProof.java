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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Checks the tree of docs/design/host-types.md which shows that no host counts with an objective up to a limit satisfy all cuts. */
final class HostCountProof {
    private final HostSupply supply;
    private final List<Cut> cuts;
    /** For each cut, the host types by descending threshold per cost. */
    private final List<int[]> rankings;

    private final int maxObjective;
    /** By host type, the index of the bounds of its cost class. The unlimited type is a class of its own. */
    private final int[] classIndexes;
    /** The bounds on the count of each host type at the current node, and then on that of each class. */
    private final int[] lowerBounds;

    private final int[] upperBounds;
    /** The splits from the current node up to the root. */
    private final Deque<Branch> branches = new ArrayDeque<>();

    /** A split whose child 0 or 1 holds the current node, with the bounds that its host type or cost class had before it. */
    private record Branch(HostCountSplit split, int lowerBound, int upperBound, boolean isLastChild) {}

    HostCountProof(HostSupply supply, List<Cut> cuts, int maxObjective) {
        this.supply = supply;
        this.cuts = cuts;
        this.maxObjective = maxObjective;
        classIndexes = new int[supply.getTypeCount()];
        lowerBounds = new int[2 * classIndexes.length];
        upperBounds = new int[lowerBounds.length];
        upperBounds[HostSupply.UNLIMITED_TYPE] =
                Math.max(0, maxObjective - supply.getExistingCost()) / supply.getCost(HostSupply.UNLIMITED_TYPE);
        classIndexes[HostSupply.UNLIMITED_TYPE] = classIndexes.length;
        upperBounds[classIndexes.length] = upperBounds[HostSupply.UNLIMITED_TYPE];
        Map<Integer, Integer> indexByCost = new HashMap<>();
        for (int hostType = 1; hostType < classIndexes.length; hostType++) {
            lowerBounds[hostType] = supply.getExistingType(hostType).minCount();
            upperBounds[hostType] = supply.getExistingType(hostType).maxCount();
            classIndexes[hostType] = indexByCost.computeIfAbsent(
                    supply.getCost(hostType), cost -> classIndexes.length + 1 + indexByCost.size());
            upperBounds[classIndexes[hostType]] += upperBounds[hostType];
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
        checkCondition(hostType >= 0 && hostType < classIndexes.length, "host type %d does not exist", hostType);
        int index = getBoundIndex(split);
        checkCondition(
                lowerBounds[index] <= split.getCount() && split.getCount() < upperBounds[index],
                "count (%d) must be in [%d, %d)",
                split.getCount(),
                lowerBounds[index],
                upperBounds[index]);
        branches.push(new Branch(split, lowerBounds[index], upperBounds[index], false));
        upperBounds[index] = split.getCount();
    }

    /** Moves from a leaf to the next node in depth-first order, or returns false if there is none. */
    private boolean moveToNextNode() {
        while (!branches.isEmpty()) {
            Branch branch = branches.pop();
            int index = getBoundIndex(branch.split);
            lowerBounds[index] = branch.lowerBound;
            upperBounds[index] = branch.upperBound;
            if (!branch.isLastChild) {
                branches.push(new Branch(branch.split, branch.lowerBound, branch.upperBound, true));
                lowerBounds[index] = branch.split.getCount() + 1;
                return true;
            }
        }
        return false;
    }

    /** Returns the index of the bounds that {@code split} divides. */
    private int getBoundIndex(HostCountSplit split) {
        return split.getByCost() ? classIndexes[split.getHostType()] : split.getHostType();
    }

    /**
     * Returns the lowest counts of the node, by the index of their bounds, or nothing if it is empty. A cost class that needs more hosts than
     * its types do gets them in the order of {@code ranking}.
     */
    private Optional<long[]> computeLowestCounts(int[] ranking) {
        long[] counts = new long[lowerBounds.length];
        for (int hostType : ranking) {
            counts[hostType] = lowerBounds[hostType];
            counts[classIndexes[hostType]] += counts[hostType];
        }
        for (int hostType : ranking) {
            int classIndex = classIndexes[hostType];
            long addedCount = Math.min(
                    upperBounds[hostType] - counts[hostType],
                    Math.max(0, lowerBounds[classIndex] - counts[classIndex]));
            counts[hostType] += addedCount;
            counts[classIndex] += addedCount;
        }
        boolean isInBounds = IntStream.range(0, counts.length)
                .allMatch(index -> lowerBounds[index] <= counts[index] && counts[index] <= upperBounds[index]);
        return isInBounds && sumCosts(counts) <= maxObjective ? Optional.of(counts) : Optional.empty();
    }

    private long sumCosts(long[] counts) {
        return IntStream.range(0, classIndexes.length)
                .mapToLong(hostType -> counts[hostType] * supply.getCost(hostType))
                .reduce(0, Math::addExact);
    }

    /** Solves the fractional knapsack. A sum of thresholds is an integer, so the fractional host's part is rounded down. */
    private void checkLeaf(int cutIndex) {
        if (computeLowestCounts(IntStream.range(0, classIndexes.length).toArray())
                .isEmpty()) {
            return;
        }
        checkCondition(cutIndex >= 0 && cutIndex < cuts.size(), "cut %d does not exist", cutIndex);
        Cut cut = cuts.get(cutIndex);
        long[] counts = computeLowestCounts(rankings.get(cutIndex)).orElseThrow();
        long freeCost = maxObjective - sumCosts(counts);
        BigInteger maxSum = BigInteger.ZERO;
        for (int hostType : rankings.get(cutIndex)) {
            int classIndex = classIndexes[hostType];
            long freeCount =
                    Math.min(upperBounds[hostType] - counts[hostType], upperBounds[classIndex] - counts[classIndex]);
            counts[classIndex] += freeCount;
            long cost = supply.getCost(hostType);
            long addedCost = Math.min(freeCost, cost * freeCount);
            freeCost -= addedCost;
            maxSum = maxSum.add(multiplyThreshold(cut, hostType, cost * counts[hostType] + addedCost)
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
