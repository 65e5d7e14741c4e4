package io.roundpack.packing.count;

import org.jspecify.annotations.Nullable;

/** Selects a fractional count by pseudo-costs, which strong branching initializes. See journal/count-tree.md. */
final class BranchSelector {
    private static final int MAX_TRIAL_COUNT = 12;
    private static final int MAX_TRIAL_ITERATION_COUNT = 6;

    /** Keeps a child that gains nothing from hiding the gain of its sibling. A share of the distance to the cutoff. */
    private static final double MIN_GAIN_SHARE = 0.003;

    private static final double MIN_DISTANCE = 0.05;

    /** A branching, and the fractional part of the count that it splits. */
    record Choice(Branching branching, double fraction) {}

    private final CountModel model;
    private final NodeLp trial;
    private final int[] candidates;

    /** By branching index: the part of its count that comes from fractional columns. All 0 between selections. */
    private final double[] partialCounts;

    /** By branching index: candidates without pseudo-costs are tried in descending order of this. */
    private final double[] priorities;

    private final BranchGains gains;
    long work;

    BranchSelector(CountModel model, NodeLp trial, BranchGains gains) {
        this.gains = gains;
        this.model = model;
        this.trial = trial;
        int count = model.listedRowCount + model.size();
        candidates = new int[count];
        partialCounts = new double[count];
        priorities = new double[count];
        for (int position = 0; position < model.size(); position++) {
            double cost = model.getCost(position);
            priorities[model.listedRowCount + position] = cost;
            for (int row : model.listedRowsByPosition[position]) {
                priorities[row] += cost / model.getListedRow(row).getWeight(position);
            }
        }
    }

    /** Returns a branching that cuts off {@code solution}, or null if that is integral. */
    @Nullable
    Choice selectBranching(NodeLp lp, LpSolution solution, double cutoff) {
        int count = collectCandidates(solution);
        if (count == 0) {
            return null;
        }
        int unknownCount = 0;
        for (int index = 0; index < count; index++) {
            if (!gains.isKnown(candidates[index])) {
                swapCandidates(index, unknownCount++);
            }
        }
        double gap = lp.objective - cutoff;
        int best = candidates[0];
        double bestScore = -1;
        for (int index = 0; index < count; index++) {
            double score = -1;
            if (index >= unknownCount) {
                score = computeScore(estimateGain(candidates[index], 0), estimateGain(candidates[index], 1), gap);
            } else if (index < MAX_TRIAL_COUNT) {
                moveHighestPriorityTo(index, unknownCount);
                Choice choice = toChoice(candidates[index], solution);
                score = computeScore(tryChild(lp, choice, 0, cutoff), tryChild(lp, choice, 1, cutoff), gap);
            }
            if (score > bestScore) {
                bestScore = score;
                best = candidates[index];
            }
        }
        Choice choice = toChoice(best, solution);
        for (int index = 0; index < count; index++) {
            partialCounts[candidates[index]] = 0;
        }
        work += 200 + 30L * count;
        return choice;
    }

    private void moveHighestPriorityTo(int start, int end) {
        for (int index = start + 1; index < end; index++) {
            if (priorities[candidates[index]] > priorities[candidates[start]]) {
                swapCandidates(index, start);
            }
        }
    }

    private void swapCandidates(int first, int second) {
        int candidate = candidates[first];
        candidates[first] = candidates[second];
        candidates[second] = candidate;
    }

    private static double computeScore(double firstGain, double secondGain, double gap) {
        return (MIN_GAIN_SHARE * gap + Math.min(gap, firstGain)) * (MIN_GAIN_SHARE * gap + Math.min(gap, secondGain));
    }

    private double estimateGain(int candidate, int childIndex) {
        return gains.getMean(candidate, childIndex) * computeDistance(getFraction(candidate), childIndex);
    }

    private double getFraction(int candidate) {
        return partialCounts[candidate] - Math.floor(partialCounts[candidate]);
    }

    private static double computeDistance(double fraction, int childIndex) {
        return childIndex == 0 ? 1 - fraction : fraction;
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
        double distance = Math.max(MIN_DISTANCE, computeDistance(choice.fraction(), childIndex));
        gains.addGain(choice.branching().index(), childIndex, Math.max(0, gain) / distance);
    }

    private Choice toChoice(int candidate, LpSolution solution) {
        double count = candidate < model.listedRowCount
                ? solution.computeCount(model.getListedRow(candidate))
                : partialCounts[candidate];
        return new Choice(new Branching(candidate, (int) count), getFraction(candidate));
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
