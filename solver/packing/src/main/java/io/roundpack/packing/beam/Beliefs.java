package io.roundpack.packing.beam;

import io.roundpack.search.WorkBudget;
import java.util.Arrays;

/**
 * Belief propagation for the exact covers of the uncovered items of a {@link PatternGraph}. The message from a pattern to one
 * of its items is the pattern's weight divided by the product, over its other items, of their other incoming messages.
 */
final class Beliefs {
    /** The weight of leaving an item to a pattern outside the graph. */
    static final double DEFERRAL_WEIGHT = 1e-3;

    private static final double MAX_MESSAGE = 1e6;
    private static final double DAMPING = 0.6;
    /** Patterns with lower odds barely affect the others, so only a full sweep updates them. */
    private static final double ACTIVE_ODDS = 0.002;

    private static final int ENTRY_WORK = 5;

    private final PatternGraph graph;
    /** The patterns that hold no covered item. A pattern's index here is its slot. */
    private final int[] patterns;

    private final float[] messages;
    /** For each item, the deferral weight plus its incoming messages; 0 once it is covered. */
    private final double[] sums;

    Beliefs(PatternGraph graph) {
        this.graph = graph;
        patterns = new int[graph.weights.length];
        Arrays.setAll(patterns, pattern -> pattern);
        messages = new float[graph.entries.length];
        sums = new double[graph.itemCount];
        Arrays.fill(sums, DEFERRAL_WEIGHT);
        for (int pattern : patterns) {
            for (int entry = graph.offsets[pattern]; entry < graph.offsets[pattern + 1]; entry++) {
                messages[entry] = (float) Math.min(1, graph.weights[pattern]);
                sums[graph.entries[entry]] += messages[entry];
            }
        }
    }

    private Beliefs(PatternGraph graph, int[] patterns, float[] messages, double[] sums) {
        this.graph = graph;
        this.patterns = patterns;
        this.messages = messages;
        this.sums = sums;
    }

    /** Buffers that all states of one graph share. */
    static final class Workspace {
        /** The patterns that the last full sweep found active, and the offsets of their messages. */
        final int[] activePatterns;

        final int[] activeOffsets;
        final double[] activeOdds;
        int activeCount;
        private final int[] patterns;
        private final float[] messages;

        Workspace(PatternGraph graph) {
            activePatterns = new int[graph.weights.length + 1];
            activeOffsets = new int[activePatterns.length];
            activeOdds = new double[activePatterns.length];
            patterns = new int[graph.weights.length];
            messages = new float[graph.entries.length];
        }
    }

    /** Returns the state after covering the items of {@code fixedPattern}, before any sweep. */
    Beliefs fixPattern(int fixedPattern, Workspace workspace, WorkBudget budget) {
        int[] entries = graph.entries;
        double[] childSums = sums.clone();
        for (int entry = graph.offsets[fixedPattern]; entry < graph.offsets[fixedPattern + 1]; entry++) {
            childSums[entries[entry]] = Double.NEGATIVE_INFINITY;
        }
        int patternCount = 0;
        int source = 0;
        int target = 0;
        for (int pattern : patterns) {
            int start = graph.offsets[pattern];
            int size = graph.offsets[pattern + 1] - start;
            double total = 0;
            for (int index = 0; index < size; index++) {
                total += childSums[entries[start + index]];
                workspace.messages[target + index] = messages[source + index];
            }
            if (total > 0) {
                workspace.patterns[patternCount++] = pattern;
                target += size;
            } else {
                for (int index = 0; index < size; index++) {
                    childSums[entries[start + index]] -= messages[source + index];
                }
            }
            source += size;
        }
        for (int entry = graph.offsets[fixedPattern]; entry < graph.offsets[fixedPattern + 1]; entry++) {
            childSums[entries[entry]] = 0;
        }
        budget.charge(3L * messages.length + sums.length);
        return new Beliefs(
                graph,
                Arrays.copyOf(workspace.patterns, patternCount),
                Arrays.copyOf(workspace.messages, target),
                childSums);
    }

    /**
     * Updates all messages once and the active ones {@code activeSweepCount} more times.
     *
     * @param cavity 1 for belief propagation; 0 for matrix scaling, which is smoother on an incomplete graph
     */
    void propagateMessages(int activeSweepCount, double cavity, Workspace workspace, WorkBudget budget) {
        int activeCount = 0;
        int offset = 0;
        for (int pattern : patterns) {
            double odds = updatePattern(pattern, offset, cavity);
            workspace.activePatterns[activeCount] = pattern;
            workspace.activeOffsets[activeCount] = offset;
            workspace.activeOdds[activeCount] = odds;
            activeCount += (int) (Double.doubleToRawLongBits(ACTIVE_ODDS - odds) >>> 63);
            offset += graph.offsets[pattern + 1] - graph.offsets[pattern];
        }
        for (int sweep = 0; sweep < activeSweepCount; sweep++) {
            for (int index = 0; index < activeCount; index++) {
                workspace.activeOdds[index] =
                        updatePattern(workspace.activePatterns[index], workspace.activeOffsets[index], cavity);
            }
        }
        workspace.activeCount = activeCount;
        budget.charge((long) ENTRY_WORK
                * messages.length
                * (patterns.length + (long) activeSweepCount * activeCount)
                / (patterns.length + 1));
    }

    /** Returns the odds that a cover uses {@code pattern}. */
    private double updatePattern(int pattern, int offset, double cavity) {
        int[] entries = graph.entries;
        int start = graph.offsets[pattern];
        int size = graph.offsets[pattern + 1] - start;
        double product = 1;
        for (int index = 0; index < size; index++) {
            product *= sums[entries[start + index]] - cavity * messages[offset + index];
        }
        double odds = graph.weights[pattern] / product;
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
        for (int pattern : patterns) {
            double cavityProduct = 1;
            double fullProduct = 1;
            for (int entry = graph.offsets[pattern], end = graph.offsets[pattern + 1]; entry < end; entry++) {
                double sum = sums[graph.entries[entry]];
                cavityProduct *= sum - messages[offset++];
                fullProduct *= sum;
            }
            mantissa *= (cavityProduct + graph.weights[pattern]) / fullProduct;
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
        for (int pattern : patterns) {
            double odds = updatePattern(pattern, offset, 1);
            cost -= odds / (1 + odds) * StrictMath.log(graph.weights[pattern]);
            offset += graph.offsets[pattern + 1] - graph.offsets[pattern];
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
