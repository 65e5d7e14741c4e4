package io.roundpack.packing.count;

import org.jspecify.annotations.Nullable;

/** Selects a fractional count by strong branching on the most promising ones. See journal/count-tree-replay.md. */
final class BranchSelector {
    /** The most candidates that strong branching tries among those without pseudo-costs, and among the others. */
    private static final int MAX_NEW_TRIAL_COUNT = 12;

    private static final int MAX_KNOWN_TRIAL_COUNT = 8;
    private static final int MAX_TRIAL_ITERATION_COUNT = 6;

    /** Neighboring columns are similar, so the best of each of this many ranges stands for the others in a trial. */
    private static final int CORE_SIZE = 128;

    /** Shared pseudo-costs make up for coarser trials. */
    private static final int SHARED_CORE_SIZE = 64;

    /** Keeps a child that gains nothing from hiding the gain of its sibling. A share of the distance to the cutoff. */
    private static final double MIN_GAIN_SHARE = 1e-4;

    private static final double MIN_DISTANCE = 0.05;
    private static final double MIN_GAP = 1e-9;

    /**
     * A branching of one node.
     *
     * @param fraction the fractional part of the count that it splits
     * @param gap the distance from the node's objective to the cutoff
     */
    record Choice(Branching branching, double fraction, double gap) {}

    private final CountModel model;
    private final NodeLp trial;
    private final NodeLp core;
    private final int[] candidates;

    /** By branching index: the part of its count that comes from fractional columns. All 0 between selections. */
    private final double[] partialCounts;

    /** By branching index: candidates without pseudo-costs are tried in descending order of this. */
    private final double[] priorities;

    /** In the order of {@link #candidates}. Trials go by descending key, and skip the negative ones. */
    private final double[] newKeys;

    private final double[] knownKeys;
    private final BranchGains gains;
    long work;

    /** Both LPs are scratch space. */
    BranchSelector(CountModel model, NodeLp trial, NodeLp core, BranchGains gains) {
        this.core = core;
        this.gains = gains;
        this.model = model;
        this.trial = trial;
        int count = model.listedRowCount + model.size();
        candidates = new int[count];
        partialCounts = new double[count];
        priorities = new double[count];
        newKeys = new double[count];
        knownKeys = new double[count];
        for (int position = 0; position < model.size(); position++) {
            double cost = model.getCost(position);
            priorities[model.listedRowCount + position] = cost;
            for (int row : model.listedRowsByPosition[position]) {
                priorities[row] += cost / model.getListedRow(row).getWeight(position);
            }
        }
        for (int row = 0; row < model.listedRowCount; row++) {
            // Between the mean price of a class, which favors large VMs, and its total.
            Row range = model.getListedRow(row);
            priorities[row] /= Math.sqrt(Math.sqrt(range.end - range.start));
        }
    }

    /** Returns a branching that cuts off {@code solution}, or null if that is integral. */
    @Nullable
    Choice selectBranching(NodeLp nodeLp, LpSolution solution, double cutoff) {
        NodeLp lp = nodeLp;
        int coreSize = gains.isPathLocal ? CORE_SIZE : SHARED_CORE_SIZE;
        if (nodeLp.columns.size() > 2 * coreSize) {
            lp = core;
            lp.copyFrom(nodeLp);
            lp.reduceToCore(coreSize);
        }
        int count = collectCandidates(solution);
        double gap = Math.max(MIN_GAP, lp.objective - cutoff);
        for (int index = 0; index < count; index++) {
            int candidate = candidates[index];
            boolean isKnown = gains.isKnown(candidate);
            newKeys[index] = isKnown ? -1 : priorities[candidate];
            knownKeys[index] =
                    isKnown ? computeScore(estimateGain(candidate, 0, gap), estimateGain(candidate, 1, gap), gap) : -1;
        }
        Choice best = null;
        double bestScore = 0;
        int trialCount = MAX_NEW_TRIAL_COUNT + MAX_KNOWN_TRIAL_COUNT;
        for (int trialIndex = 0; trialIndex < trialCount && bestScore < computeScore(gap, gap, gap); trialIndex++) {
            int index = trialIndex < MAX_NEW_TRIAL_COUNT
                    ? removeMaximum(newKeys, count, 0)
                    : removeMaximum(knownKeys, count, bestScore);
            if (index >= 0) {
                Choice choice = toChoice(candidates[index], solution, gap);
                double score = computeScore(tryChild(lp, choice, 0, cutoff), tryChild(lp, choice, 1, cutoff), gap);
                if (best == null || score > bestScore) {
                    bestScore = score;
                    best = choice;
                }
            }
        }
        for (int index = 0; index < count; index++) {
            partialCounts[candidates[index]] = 0;
        }
        work += 200 + 60L * count;
        return best;
    }

    /** Returns the index of the highest of {@code count} keys, or -1 if that is below {@code minKey}. */
    private static int removeMaximum(double[] keys, int count, double minKey) {
        int best = -1;
        for (int index = 0; index < count; index++) {
            if (best < 0 ? keys[index] >= minKey : keys[index] > keys[best]) {
                best = index;
            }
        }
        if (best >= 0) {
            keys[best] = -1;
        }
        return best;
    }

    private static double computeScore(double firstGain, double secondGain, double gap) {
        return (MIN_GAIN_SHARE * gap + Math.min(gap, firstGain)) * (MIN_GAIN_SHARE * gap + Math.min(gap, secondGain));
    }

    private double estimateGain(int candidate, int childIndex, double gap) {
        return gains.getMean(candidate, childIndex) * computeGainUnit(getFraction(candidate), childIndex, gap);
    }

    private double getFraction(int candidate) {
        return partialCounts[candidate] - Math.floor(partialCounts[candidate]);
    }

    /** Gaps fall a thousandfold along a path, and gains with about their power 0.75. */
    private static double computeGainUnit(double fraction, int childIndex, double gap) {
        return Math.max(MIN_DISTANCE, childIndex == 0 ? 1 - fraction : fraction) * Math.sqrt(gap * Math.sqrt(gap));
    }

    private double tryChild(NodeLp lp, Choice choice, int childIndex, double cutoff) {
        trial.copyFrom(lp);
        boolean isFeasible = choice.branching().applyChild(model, trial, childIndex)
                && trial.solve(cutoff, MAX_TRIAL_ITERATION_COUNT) != NodeLp.Status.INFEASIBLE;
        double gain = lp.objective - (isFeasible ? Math.max(cutoff, trial.objective) : cutoff);
        recordGain(choice, childIndex, gain);
        return gain;
    }

    /** Records that the objective of a child is {@code gain} below that of its parent. */
    void recordGain(Choice choice, int childIndex, double gain) {
        double unit = computeGainUnit(choice.fraction(), childIndex, choice.gap());
        gains.addGain(choice.branching().index(), childIndex, Math.max(0, gain) / unit);
    }

    private Choice toChoice(int candidate, LpSolution solution, double gap) {
        double count = candidate < model.listedRowCount
                ? solution.computeCount(model.getListedRow(candidate))
                : partialCounts[candidate];
        return new Choice(new Branching(candidate, (int) count), getFraction(candidate), gap);
    }

    private int collectCandidates(LpSolution solution) {
        int count = 0;
        for (int index = 0; index < solution.size; index++) {
            double value = solution.values[index];
            if (LpSolution.isFractional(value)) {
                int position = solution.positions[index];
                for (int row : model.listedRowsByPosition[position]) {
                    if (partialCounts[row] == 0) {
                        candidates[count++] = row;
                    }
                    partialCounts[row] += value * model.getListedRow(row).getWeight(position);
                }
                candidates[count++] = model.listedRowCount + position;
                partialCounts[model.listedRowCount + position] = value;
            }
        }
        int fractionalCount = 0;
        for (int index = 0; index < count; index++) {
            int candidate = candidates[index];
            // The weights multiply the errors of the values.
            int weight = candidate < model.listedRowCount ? model.getListedRow(candidate).maxWeight : 1;
            double distance = Math.abs(partialCounts[candidate] - Math.rint(partialCounts[candidate]));
            if (distance > LpSolution.INTEGER_TOLERANCE * weight) {
                candidates[fractionalCount++] = candidates[index];
            } else {
                partialCounts[candidates[index]] = 0;
            }
        }
        return fractionalCount;
    }
}
