package io.roundpack.packing.pool;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import io.roundpack.packing.bound.RootProver;
import io.roundpack.packing.hints.PoolRootPart;
import io.roundpack.packing.hints.PoolRootRecord;
import io.roundpack.packing.hints.PoolTreeRecord;
import io.roundpack.packing.hints.PseudoCostRecord;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.lp.WarmStartRecords;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.CertificateDraft;
import io.roundpack.packing.pricing.PoolEnumerator;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.packing.PoolArgument;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Solves the root LP with cuts over a core of patterns, and measures the gain per level of the tree below it. */
public final class PoolRoot {
    private static final int MIN_CORE_SIZE = 80_000;
    private static final int MAX_CORE_SIZE = 240_000;
    /** Where enumerations are slow, a larger core makes nodes enumerate earlier, and so more rarely. */
    private static final double WORK_PER_CORE_PATTERN = 20_000;

    private static final long LP_WORK_PER_TYPE = 1_200_000;
    /** A type with a lower price is left out: it would multiply the patterns and add nothing to the bound. */
    private static final double MIN_PRICE = 1e-4;
    /** The reduced cost for which the multipliers are chosen. */
    private static final double TYPICAL_GAP = 0.02;

    /** With five dimensions this fills 32 lanes. Further vectors cost more per node than they prune. */
    private static final int MAX_MULTIPLIER_COUNT = 27;
    /** A pool grows with about this power of its gap. */
    private static final double POOL_SIZE_EXPONENT = 3;

    private static final double ENUMERATION_SHARE = 0.4;
    private static final double CORE_GAP_FACTOR = 0.75;
    /** With a smaller core, the duals of inner nodes leave it and their LP values mean nothing. */
    private static final double MIN_CORE_GAP = 0.015;

    private static final double INITIAL_DISCOUNT = 1e-3;
    private static final int CUT_ROUND_COUNT = 12;
    /** Sets the effort of the first branching, from which the gain per level is estimated. */
    private static final double ASSUMED_LEVEL_COUNT = 8;
    /** A smaller tree takes less work than scoring all pairs. */
    private static final double MIN_SCORED_LEVEL_COUNT = 7;

    private static final int MIN_SHARED_PART_COUNT = 4;

    private static final double MIN_LEVEL_GAIN = 1e-5;

    private PoolRoot() {}

    /** Solves the root and scores the pairs of {@code part}. The result has no root if the core does not fit {@code budget}. */
    public static PoolTreeRecord solveRoot(
            PackingNode root, WarmStart start, PoolRootPart part, SeededRandom random, WorkBudget budget) {
        int target = part.getTarget();
        PoolTreeRecord.Builder result = PoolTreeRecord.newBuilder().setAttemptedTarget(target);
        // Every part must solve the same LP, so the seed is not the task's.
        ColumnGeneration master = new ColumnGeneration(root, start, new SeededRandom(target));
        RootProver.annealPrices(master, budget.createSlice(LP_WORK_PER_TYPE * root.getTypeCount()));
        double[] prices = Arrays.stream(master.copyPrices())
                .map(price -> price < MIN_PRICE ? 0 : price)
                .toArray();
        CertificateDraft draft = new CertificateDraft(PriceVector.roundPrices(root, prices), random);
        double gap = Math.max(0, target - master.getObjective());
        double coreGap = selectCoreGap(draft, gap + NodeRelaxation.CORE_MARGIN, budget);
        if (coreGap < Math.min(gap, MIN_CORE_GAP) || budget.isOverrun()) {
            return result.build();
        }
        double work = draft.estimateWork(EnumeratedPool.computeMinDualValue(TYPICAL_GAP), budget);
        PriceArgument drafted = draft.toCertificate(target + 1).getPrices();
        PriceArgument pricing = drafted.toBuilder()
                .clearMultipliers()
                .addAllMultipliers(Iterables.limit(drafted.getMultipliersList(), MAX_MULTIPLIER_COUNT))
                .build();
        long initialWork = budget.getUsed();
        PoolEnumerator.Enumeration core = PoolEnumerator.enumeratePatterns(
                root,
                pricing,
                EnumeratedPool.computeMinDualValue(coreGap),
                (int) Doubles.constrainToRange(work / WORK_PER_CORE_PATTERN, MIN_CORE_SIZE, MAX_CORE_SIZE),
                pattern -> 0,
                pattern -> true,
                budget.createSlice(budget.getRemaining() * 2 / 3));
        long enumerationWork = budget.getUsed() - initialWork;
        if (!core.isComplete()) {
            return result.build();
        }
        PatternPool pool = new PatternPool(PoolSolver.countPricedCopies(root, pricing), core.patterns());
        // Slightly lower prices leave the degenerate patterns with a positive reduced cost.
        long[] initialPrices = Arrays.stream(prices)
                .mapToLong(price -> PoolPrices.roundPrice(price * (1 - INITIAL_DISCOUNT)))
                .toArray();
        LpStart lpStart =
                new LpStart(pool, IntStream.range(0, pool.size()).toArray(), Basis.createInitial(initialPrices));
        PoolLp lp = new PoolLp(lpStart, target, NodeRelaxation.CORE_MARGIN, budget);
        lp.addCuts(CUT_ROUND_COUNT, PoolSolver.MAX_CORE_DENOMINATOR, budget);
        PoolRootRecord.Builder record = PoolRootRecord.newBuilder()
                .setTarget(target)
                .setPricing(pricing)
                .setCoreGap(Math.max(
                        NodeRelaxation.CORE_MARGIN, 1 - (double) core.minDualValue() / PriceVector.HOST_DUAL_VALUE))
                .setEnumerationWork(enumerationWork)
                .setGap(lp.getGap());
        if (part.getPartCount() == 0) {
            return result.setRoot(record.setDuals(lp.getPrices().toFilter())).build();
        }
        if (part.getPartIndex() == 0) {
            addStart(root, lp, record, budget);
        }
        StrongBranching branching = new StrongBranching(PseudoCostRecord.getDefaultInstance());
        IntPredicate isMarker = type -> pool.counts[type] == 1;
        // Several parts score the pairs faster than each would find out whether that pays.
        boolean isShared = part.getPartCount() >= MIN_SHARED_PART_COUNT;
        double gain = isShared ? 0 : measureGain(branching, lp, isMarker, budget);
        if (isShared || lp.getGap() > MIN_SCORED_LEVEL_COUNT * gain) {
            branching.scorePairs(
                    lp,
                    isMarker,
                    part.getPartIndex(),
                    part.getPartCount(),
                    budget.createSlice(budget.getRemaining() * 3 / 4));
            gain = Math.max(gain, measureGain(branching, lp, isMarker, budget));
        }
        return result.setRoot(record.setLevelGain(Math.max(MIN_LEVEL_GAIN, gain)))
                .setPseudoCosts(branching.getNewScores())
                .build();
    }

    private static double measureGain(StrongBranching branching, PoolLp lp, IntPredicate isMarker, WorkBudget budget) {
        return branching
                .selectBranching(
                        lp,
                        isMarker,
                        Math.max(MIN_LEVEL_GAIN, lp.getGap() / ASSUMED_LEVEL_COUNT),
                        Long.MAX_VALUE,
                        budget)
                .map(best -> StrongBranching.measureGain(lp, best, budget))
                .orElse(0.0);
    }

    /** Adds the basis to {@code record}, with the definition of the root's pool if that is small, or else with the core. */
    private static void addStart(PackingNode root, PoolLp lp, PoolRootRecord.Builder record, WorkBudget budget) {
        LpStart start = new LpStart(lp.pool, lp.patterns, lp.getBasis().replaceSlackCuts(List.of()));
        double growth = StrictMath.pow(Math.max(1, lp.getGap() / record.getCoreGap()), POOL_SIZE_EXPONENT);
        if (growth * lp.patterns.length < EnumeratedPool.MAX_SIZE) {
            PoolArgument argument = EnumeratedPool.enumeratePool(
                            root,
                            NodeRelaxation.definePool(lp, List.of(), lp.getGap(), record),
                            List.of(),
                            start,
                            record.getTarget(),
                            budget.createSlice(budget.getRemaining() * 3 / 4))
                    .argument();
            if (argument != null) {
                record.setDefinition(argument.getDefinition());
                start = start.replacePatterns(List.of(), new int[0], budget);
            }
        }
        List<Pattern> core = IntStream.range(0, start.pool().size())
                .mapToObj(start.pool()::getPattern)
                .toList();
        record.setCore(WarmStartRecords.toPatternList(core))
                .setDuals(start.basis().prices().toFilter())
                .addAllBasis(Ints.asList(start.basis().variables()));
        Arrays.stream(start.basis().weights()).forEach(weight -> record.addBasisWeights((float) weight));
    }

    /** Selects multipliers, and lowers {@code maxGap} until an enumeration up to it should fit a part of {@code budget}. */
    private static double selectCoreGap(CertificateDraft draft, double maxGap, WorkBudget budget) {
        draft.selectMultipliers(EnumeratedPool.computeMinDualValue(Math.min(maxGap, TYPICAL_GAP)), budget);
        double maxWork = ENUMERATION_SHARE * (double) budget.getRemaining();
        double gap = maxGap;
        while (gap >= MIN_CORE_GAP
                && !budget.isOverrun()
                && draft.estimateWork(EnumeratedPool.computeMinDualValue(gap), budget) > maxWork) {
            gap *= CORE_GAP_FACTOR;
        }
        return gap;
    }
}
