package io.roundpack.packing.pool;

import io.roundpack.packing.hints.NodeSampleRecord;
import io.roundpack.packing.hints.PoolRootRecord;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.function.DoubleUnaryOperator;

/**
 * The solved nodes of a pool tree, counted by the stratum of their parent's gap and of their own. They predict the work
 * of a subtree from its gap, as a branching process in which nodes of one stratum behave alike. Every solved node is a
 * sample, whether or not its subtree has closed, so the small subtrees that close first cause no bias.
 */
public final class NodeSamples {
    private static final int STRATA_PER_LEVEL = 4;
    /** Keeps estimates finite: all trees of 100 levels or more are equally out of reach. */
    private static final int MAX_STRATUM = 100 * STRATA_PER_LEVEL;

    private static final int CLOSED = -1;

    /** Below it, most children close, which hides their gains. */
    private static final int MIN_FITTED_STRATUM = 2 * STRATA_PER_LEVEL;
    /** In the fit of the growth, the root's gain counts as this many samples. */
    private static final double PRIOR_GAIN_COUNT = 8;

    private static final double MAX_GROWTH = 2;
    private static final int BISECTION_STEP_COUNT = 14;

    /** The prior, which is the stratum below times the growth, counts as this many samples in each stratum. */
    private static final double PRIOR_SAMPLE_COUNT = 2;
    /** The prior's work for the children of a node without a gap. */
    private static final double LEAF_WORK_PER_TYPE = 240_000;

    private record Transition(int parentStratum, int stratum) {}

    private record Total(double count, double work) {
        Total add(Total other) {
            return new Total(count + other.count, work + other.work);
        }
    }

    private final Map<Transition, Total> totals =
            new TreeMap<>(Comparator.comparingInt(Transition::parentStratum).thenComparingInt(Transition::stratum));

    public static NodeSampleRecord combineRecords(List<NodeSampleRecord> records) {
        NodeSamples combined = new NodeSamples();
        for (NodeSampleRecord record : records) {
            for (int index = 0; index < record.getCountsCount(); index++) {
                combined.totals.merge(
                        new Transition(record.getParentStrata(index), record.getStrata(index)),
                        new Total(record.getCounts(index), record.getWorkSums(index)),
                        Total::add);
            }
        }
        return combined.toRecord();
    }

    /**
     * Returns the expected work units of a subtree as a function of its parent's gap.
     *
     * @param samples in the order of {@link #toRecord}
     */
    public static DoubleUnaryOperator createEstimator(PoolRootRecord root, NodeSampleRecord samples) {
        // For a node of each stratum, the work of the subtree of one child.
        double[] childWork = new double[MAX_STRATUM + 1];
        double growth = fitGrowth(samples);
        int enumerationStratum = root.hasDefinition() ? CLOSED : findStratum(root, root.getCoreGap());
        double prior = LEAF_WORK_PER_TYPE * root.getPricing().getPricesCount() / 2;
        for (int stratum = 0, index = 0; stratum <= MAX_STRATUM; stratum++) {
            prior += stratum == enumerationStratum ? root.getEnumerationWork() : 0;
            double count = PRIOR_SAMPLE_COUNT;
            double work = PRIOR_SAMPLE_COUNT * prior;
            for (; index < samples.getCountsCount() && samples.getParentStrata(index) == stratum; index++) {
                int next = samples.getStrata(index);
                double grandchildWork = next == CLOSED ? 0 : next < stratum ? childWork[next] : prior;
                count += samples.getCounts(index);
                work += samples.getWorkSums(index) + samples.getCounts(index) * 2 * grandchildWork;
            }
            childWork[stratum] = work / count;
            prior = growth * childWork[stratum];
        }
        return parentGap -> childWork[findStratum(root, parentGap)];
    }

    /** Counts a node that took {@code work} units. {@code gap} is empty if it has no children. */
    public void addNode(PoolRootRecord root, double parentGap, OptionalDouble gap, long work) {
        int stratum = gap.isPresent() ? findStratum(root, gap.getAsDouble()) : CLOSED;
        totals.merge(new Transition(findStratum(root, parentGap), stratum), new Total(1, (double) work), Total::add);
    }

    public NodeSampleRecord toRecord() {
        NodeSampleRecord.Builder record = NodeSampleRecord.newBuilder();
        totals.forEach((transition, total) -> record.addParentStrata(transition.parentStratum())
                .addStrata(transition.stratum())
                .addCounts(total.count())
                .addWorkSums(total.work()));
        return record.build();
    }

    /** Returns the factor per stratum at which the subtree of a sampled node is on average half of its parent's. */
    private static double fitGrowth(NodeSampleRecord samples) {
        double low = 1;
        double high = MAX_GROWTH;
        for (int step = 0; step < BISECTION_STEP_COUNT; step++) {
            double growth = (low + high) / 2;
            double excess = PRIOR_GAIN_COUNT * (StrictMath.pow(growth, -STRATA_PER_LEVEL) - 0.5);
            for (int index = 0; index < samples.getCountsCount(); index++) {
                int parent = samples.getParentStrata(index);
                if (parent >= MIN_FITTED_STRATUM) {
                    int gain = Math.max(0, parent - samples.getStrata(index));
                    excess += samples.getCounts(index) * (StrictMath.pow(growth, -gain) - 0.5);
                }
            }
            if (excess > 0) {
                low = growth;
            } else {
                high = growth;
            }
        }
        return high;
    }

    private static int findStratum(PoolRootRecord root, double gap) {
        return (int) Math.max(0, Math.min(MAX_STRATUM, STRATA_PER_LEVEL * gap / root.getLevelGain()));
    }
}
