package io.roundpack.packing.beam;

import io.roundpack.search.WorkBudget;
import java.util.Arrays;

/**
 * Belief propagation for the exact covers of the uncovered items of a {@link LoadGraph}. The message from a load to one
 * of its items is the load's weight divided by the product, over its other items, of their other incoming messages.
 */
final class Beliefs {
    /** The weight of leaving an item to a load outside the graph. */
    private static final double DEFERRAL_WEIGHT = 1e-3;

    private static final double MAX_MESSAGE = 1e6;
    private static final double DAMPING = 0.6;
    /** Loads with lower odds barely affect the others, so only a full sweep updates them. */
    private static final double ACTIVE_ODDS = 0.002;

    private static final int ENTRY_WORK = 5;

    private final LoadGraph graph;
    /** The loads that hold no covered item. A load's index here is its slot. */
    private final int[] loads;

    private final float[] messages;
    /** For each item, the deferral weight plus its incoming messages; 0 once it is covered. */
    private final double[] sums;

    Beliefs(LoadGraph graph) {
        this.graph = graph;
        loads = new int[graph.weights.length];
        Arrays.setAll(loads, load -> load);
        messages = new float[graph.entries.length];
        sums = new double[graph.itemCount];
        Arrays.fill(sums, DEFERRAL_WEIGHT);
        for (int load : loads) {
            for (int entry = graph.offsets[load]; entry < graph.offsets[load + 1]; entry++) {
                messages[entry] = (float) Math.min(1, graph.weights[load]);
                sums[graph.entries[entry]] += messages[entry];
            }
        }
    }

    private Beliefs(LoadGraph graph, int[] loads, float[] messages, double[] sums) {
        this.graph = graph;
        this.loads = loads;
        this.messages = messages;
        this.sums = sums;
    }

    /** Buffers that all states of one graph share. */
    static final class Workspace {
        /** The loads that the last full sweep found active, and the offsets of their messages. */
        final int[] activeLoads;

        final int[] activeOffsets;
        final double[] activeOdds;
        int activeCount;
        private final int[] loads;
        private final float[] messages;

        Workspace(LoadGraph graph) {
            activeLoads = new int[graph.weights.length + 1];
            activeOffsets = new int[activeLoads.length];
            activeOdds = new double[activeLoads.length];
            loads = new int[graph.weights.length];
            messages = new float[graph.entries.length];
        }
    }

    /** Returns the state after covering the items of {@code fixedLoad}, before any sweep. */
    Beliefs fixLoad(int fixedLoad, Workspace workspace, WorkBudget budget) {
        int[] entries = graph.entries;
        double[] childSums = sums.clone();
        for (int entry = graph.offsets[fixedLoad]; entry < graph.offsets[fixedLoad + 1]; entry++) {
            childSums[entries[entry]] = Double.NEGATIVE_INFINITY;
        }
        int loadCount = 0;
        int source = 0;
        int target = 0;
        for (int load : loads) {
            int start = graph.offsets[load];
            int size = graph.offsets[load + 1] - start;
            double total = 0;
            for (int index = 0; index < size; index++) {
                total += childSums[entries[start + index]];
                workspace.messages[target + index] = messages[source + index];
            }
            if (total > 0) {
                workspace.loads[loadCount++] = load;
                target += size;
            } else {
                for (int index = 0; index < size; index++) {
                    childSums[entries[start + index]] -= messages[source + index];
                }
            }
            source += size;
        }
        for (int entry = graph.offsets[fixedLoad]; entry < graph.offsets[fixedLoad + 1]; entry++) {
            childSums[entries[entry]] = 0;
        }
        budget.charge(3L * messages.length + sums.length);
        return new Beliefs(
                graph, Arrays.copyOf(workspace.loads, loadCount), Arrays.copyOf(workspace.messages, target), childSums);
    }

    /**
     * Updates all messages once and the active ones {@code activeSweepCount} more times.
     *
     * @param cavity 1 for belief propagation; 0 for matrix scaling, which is smoother on an incomplete graph
     */
    void propagateMessages(int activeSweepCount, double cavity, Workspace workspace, WorkBudget budget) {
        int activeCount = 0;
        int offset = 0;
        for (int load : loads) {
            double odds = updateLoad(load, offset, cavity);
            workspace.activeLoads[activeCount] = load;
            workspace.activeOffsets[activeCount] = offset;
            workspace.activeOdds[activeCount] = odds;
            activeCount += (int) (Double.doubleToRawLongBits(ACTIVE_ODDS - odds) >>> 63);
            offset += graph.offsets[load + 1] - graph.offsets[load];
        }
        for (int sweep = 0; sweep < activeSweepCount; sweep++) {
            for (int index = 0; index < activeCount; index++) {
                workspace.activeOdds[index] =
                        updateLoad(workspace.activeLoads[index], workspace.activeOffsets[index], cavity);
            }
        }
        workspace.activeCount = activeCount;
        budget.charge((long) ENTRY_WORK
                * messages.length
                * (loads.length + (long) activeSweepCount * activeCount)
                / (loads.length + 1));
    }

    /** Returns the odds that a cover uses {@code load}. */
    private double updateLoad(int load, int offset, double cavity) {
        int[] entries = graph.entries;
        int start = graph.offsets[load];
        int size = graph.offsets[load + 1] - start;
        double product = 1;
        for (int index = 0; index < size; index++) {
            product *= sums[entries[start + index]] - cavity * messages[offset + index];
        }
        double odds = graph.weights[load] / product;
        for (int index = 0; index < size; index++) {
            double sum = sums[entries[start + index]];
            double previous = messages[offset + index];
            double target = odds * (sum - cavity * previous);
            float message = (float) (previous + DAMPING * ((target < MAX_MESSAGE ? target : MAX_MESSAGE) - previous));
            messages[offset + index] = message;
            sums[entries[start + index]] = sum + (message - previous);
        }
        return odds;
    }

    /** Returns the Bethe estimate of the logarithm of the total weight of all covers. */
    double computeLogWeight(WorkBudget budget) {
        double mantissa = 1;
        long exponent = 0;
        int offset = 0;
        for (int load : loads) {
            double cavityProduct = 1;
            double fullProduct = 1;
            for (int entry = graph.offsets[load], end = graph.offsets[load + 1]; entry < end; entry++) {
                double sum = sums[graph.entries[entry]];
                cavityProduct *= sum - messages[offset++];
                fullProduct *= sum;
            }
            mantissa *= (cavityProduct + graph.weights[load]) / fullProduct;
            if (mantissa < 1e-100 || mantissa > 1e100) {
                exponent += Math.getExponent(mantissa);
                mantissa = Math.scalb(mantissa, -Math.getExponent(mantissa));
            }
        }
        for (double sum : sums) {
            mantissa *= sum == 0 ? 1 : sum;
            if (mantissa < 1e-100 || mantissa > 1e100) {
                exponent += Math.getExponent(mantissa);
                mantissa = Math.scalb(mantissa, -Math.getExponent(mantissa));
            }
        }
        budget.charge(2L * messages.length + 2L * sums.length);
        return StrictMath.log(mantissa) + exponent * StrictMath.log(2);
    }

    /** Returns the expected total reduced cost of a cover, in units of the temperature. */
    double computeScaledCost() {
        double cost = 0;
        int offset = 0;
        for (int load : loads) {
            double odds = updateLoad(load, offset, 1);
            cost -= odds / (1 + odds) * StrictMath.log(graph.weights[load]);
            offset += graph.offsets[load + 1] - graph.offsets[load];
        }
        for (double sum : sums) {
            cost -= DEFERRAL_WEIGHT / sum * StrictMath.log(DEFERRAL_WEIGHT);
        }
        return cost;
    }

    /** Returns the sum of the item's incoming messages, or 0 if it is covered. */
    double getSum(int item) {
        return sums[item];
    }

    int getMessageCount() {
        return messages.length;
    }
}
