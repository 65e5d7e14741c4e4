package io.roundpack.packing.pool;

import io.roundpack.packing.hints.PseudoCostRecord;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Selects the pair of types to branch on. Pseudo-costs propose candidates, and successive halving gives the better ones
 * more simplex iterations. A node with a larger subtree tries more candidates.
 */
final class StrongBranching {
    private static final double MIN_FRACTION = 1e-4;
    private static final double MIN_CANDIDATE_COUNT = 2;
    private static final double CANDIDATE_GROWTH_PER_LEVEL = 1.32;
    private static final int MAX_CANDIDATE_COUNT = 60;

    private static final double FIRST_ITERATIONS_PER_TYPE = 0.08;
    private static final int MEASURING_ITERATION_FACTOR = 6;
    private static final int MIN_ITERATION_COUNT = 10;
    /** Times the squared type count, the work after which no further candidate is scored. Later stages take as much. */
    private static final double SCORING_WORK_FACTOR = 1300;

    private static final double MIN_SCORING_WORK = 1e8;
    private static final int REDUCTION_FACTOR = 3;
    private static final double BALANCE_EXPONENT = 0.8;
    private static final double MIN_GAIN = 1e-6;
    private static final double MIN_SCORED_GAIN = 2e-4;
    /** About a value from 0.2 to 0.8. */
    private static final double MIN_SCORED_BALANCE = -0.33;

    /** A pair, with the start of each child's LP. */
    record Branching(int firstType, int secondType, Basis togetherBasis, Basis apartBasis) {}

    private record Pair(int firstType, int secondType, double value) {
        /** The gain of Together grows with 1 - value, and that of Apart with value. */
        double computeBalance() {
            return StrictMath.log(4 * value * (1 - value)) * BALANCE_EXPONENT;
        }
    }

    private static final class Candidate {
        final Pair pair;
        final PoolLp.Probe together;
        final PoolLp.Probe apart;
        double gain;

        Candidate(PoolLp lp, Pair pair, WorkBudget budget) {
            this.pair = pair;
            together = lp.new Probe(new PairDecision(pair.firstType(), pair.secondType(), true), budget);
            apart = lp.new Probe(new PairDecision(pair.firstType(), pair.secondType(), false), budget);
        }

        void estimateGain(int iterationLimit, WorkBudget budget) {
            gain = Math.sqrt(Math.max(MIN_GAIN, together.estimateGain(iterationLimit, budget))
                    * Math.max(MIN_GAIN, apart.estimateGain(iterationLimit, budget)));
        }
    }

    private final PseudoCosts pseudoCosts = new PseudoCosts();
    private final PseudoCosts newScores = new PseudoCosts();

    StrongBranching(PseudoCostRecord earlierScores) {
        pseudoCosts.addRecord(earlierScores);
    }

    PseudoCostRecord getNewScores() {
        return newScores.toRecord();
    }

    /**
     * Returns a pair of types that {@code isEligible} accepts and that share a host in a part of the solution.
     *
     * @param levelGain the usual rise of the LP value per level
     * @param maxScoringWork the work after which no further candidate is scored
     */
    Optional<Branching> selectBranching(
            PoolLp lp, IntPredicate isEligible, double levelGain, long maxScoringWork, WorkBudget budget) {
        double levelCount = Math.max(0, lp.getGap() / levelGain);
        double candidateCount = MIN_CANDIDATE_COUNT * StrictMath.pow(CANDIDATE_GROWTH_PER_LEVEL, levelCount);
        List<Pair> pairs = rankPairs(lp, isEligible, budget);
        if (pairs.isEmpty()) {
            return Optional.empty();
        }
        lp.prepareProbes(budget);
        int rankedCount = (int) Math.min(pairs.size(), Math.min(MAX_CANDIDATE_COUNT, candidateCount));
        int iterationLimit = countFirstIterations(lp);
        double typeCount = lp.pool.counts.length;
        double endWork = budget.getUsed()
                + Math.min(maxScoringWork, Math.max(MIN_SCORING_WORK, SCORING_WORK_FACTOR * typeCount * typeCount));
        List<Candidate> candidates = new ArrayList<>();
        for (Pair pair : pairs.subList(0, rankedCount)) {
            Candidate candidate = scorePair(lp, pair, budget);
            if (candidate.together.isAboveLimit() && candidate.apart.isAboveLimit()) {
                return Optional.of(toBranching(candidate));
            }
            candidates.add(candidate);
            if (budget.getUsed() > endWork) {
                break;
            }
        }
        while (true) {
            candidates.sort(Comparator.comparingDouble(candidate -> -candidate.gain));
            candidates = candidates.subList(0, Math.max(1, (candidates.size() + 1) / REDUCTION_FACTOR));
            if (candidates.size() == 1) {
                return Optional.of(toBranching(candidates.get(0)));
            }
            for (Candidate candidate : candidates) {
                candidate.estimateGain(iterationLimit, budget);
            }
            iterationLimit *= 2;
        }
    }

    /** Returns the geometric mean of the gains of {@code branching}, with both children nearly solved. */
    static double measureGain(PoolLp lp, Branching branching, WorkBudget budget) {
        Candidate candidate = new Candidate(lp, new Pair(branching.firstType(), branching.secondType(), 0), budget);
        candidate.estimateGain(MEASURING_ITERATION_FACTOR * countFirstIterations(lp), budget);
        return candidate.gain;
    }

    /** Scores the pairs of one part in {@code partCount}, the most balanced first, as far as {@code budget} allows. */
    void scorePairs(PoolLp lp, IntPredicate isEligible, int partIndex, int partCount, WorkBudget budget) {
        lp.prepareProbes(budget);
        for (Pair pair : rankPairs(lp, isEligible, budget)) {
            boolean isInPart = (pair.firstType() + pair.secondType()) % partCount == partIndex;
            if (isInPart && pair.computeBalance() > MIN_SCORED_BALANCE && !budget.isExhausted()) {
                scorePair(lp, pair, budget);
            }
        }
    }

    private Candidate scorePair(PoolLp lp, Pair pair, WorkBudget budget) {
        Candidate candidate = new Candidate(lp, pair, budget);
        candidate.estimateGain(countFirstIterations(lp), budget);
        // A gain that the objective limit cut off says little about the pair.
        if (!candidate.together.isAboveLimit() && !candidate.apart.isAboveLimit()) {
            double score = StrictMath.log(candidate.gain + MIN_SCORED_GAIN) - pair.computeBalance();
            pseudoCosts.addScores(pair.firstType(), pair.secondType(), score, 1);
            newScores.addScores(pair.firstType(), pair.secondType(), score, 1);
        }
        return candidate;
    }

    private static int countFirstIterations(PoolLp lp) {
        return Math.max(MIN_ITERATION_COUNT, (int) (FIRST_ITERATIONS_PER_TYPE * lp.pool.counts.length));
    }

    private static Branching toBranching(Candidate best) {
        return new Branching(
                best.pair.firstType(), best.pair.secondType(), best.together.getBasis(), best.apart.getBasis());
    }

    private List<Pair> rankPairs(PoolLp lp, IntPredicate isEligible, WorkBudget budget) {
        PoolLp.Solution solution = lp.computeSolution();
        int typeCount = lp.pool.counts.length;
        Map<Integer, Double> valuesByPair = new TreeMap<>();
        for (int index = 0; index < solution.patterns().length; index++) {
            int[] types = lp.pool.getPattern(solution.patterns()[index]).toArray();
            for (int second = 1; second < types.length; second++) {
                for (int first = 0; first < second && isEligible.test(types[second]); first++) {
                    if (isEligible.test(types[first])) {
                        valuesByPair.merge(
                                types[first] * typeCount + types[second], solution.values()[index], Double::sum);
                    }
                }
            }
        }
        budget.charge(1000L * valuesByPair.size());
        return valuesByPair.entrySet().stream()
                .filter(entry -> entry.getValue() > MIN_FRACTION && entry.getValue() < 1 - MIN_FRACTION)
                .map(entry -> new Pair(entry.getKey() / typeCount, entry.getKey() % typeCount, entry.getValue()))
                .map(pair -> Map.entry(
                        pair, -pseudoCosts.predictScore(pair.firstType(), pair.secondType()) - pair.computeBalance()))
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .toList();
    }
}
