package io.roundpack.packing.bound;

import static io.roundpack.packing.pricing.PriceVector.HOST_DUAL_VALUE;

import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.CertificateDraft;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.search.WorkBudget;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Alternates an LP and exact pricing within one task, and keeps the certificate with the highest bound. */
public final class RootProver {
    /**
     * Which certificates are of use.
     *
     * @param maxWork the most work units that the pricing tree may take
     */
    public record Goal(int minBound, int maxBound, double maxWork) {}

    private static final int HEURISTIC_PASS_COUNT = 4;
    private static final double INITIAL_STEP_SIZE = 0.03;
    private static final long INITIAL_LP_WORK_PER_TYPE = 400_000;
    private static final double FINAL_STEP_SIZE = 0.0002;
    private static final int MOVE_COUNT = 10;
    /** Above the rounding errors of a pattern whose LP dual value is exactly 1. */
    static final long PRICING_THRESHOLD = HOST_DUAL_VALUE + 32;

    private final PackingNode root;
    private final Goal goal;
    private final SeededRandom random;
    private final Consumer<Pattern> violatedPatterns;
    private @Nullable Proposal best;

    /** Creates a prover that reports the patterns which exact pricing finds to {@code violatedPatterns}. */
    public RootProver(PackingNode root, Goal goal, SeededRandom random, Consumer<Pattern> violatedPatterns) {
        this.root = root;
        this.goal = goal;
        this.random = random;
        this.violatedPatterns = violatedPatterns;
    }

    public Optional<Proposal> getProposal() {
        return Optional.ofNullable(best);
    }

    /** Takes prices from the proximal master, with four times the work after each attempt that falls short. */
    public void runProximalLp(WarmStart start, WorkBudget budget) {
        ColumnGeneration lp = new ColumnGeneration(root, start, random);
        long lpWork = INITIAL_LP_WORK_PER_TYPE * root.getTypeCount();
        do {
            annealPrices(lp, budget.createSlice(Math.min(lpWork, budget.getRemaining() / 2)));
            if (attemptProof(lp, budget) && best != null) {
                return;
            }
            lpWork *= 4;
        } while (budget.getRemaining() > lpWork / 4);
    }

    /** Tunes the present prices of {@code lp}, and returns whether they promise no higher bound than is proposed. */
    public boolean attemptProof(ColumnGeneration lp, WorkBudget budget) {
        PriceVector prices = PriceVector.roundPrices(root, lp.copyPrices(), List.of());
        return proposeCertificate(prices, lp.createSnapshot(2), budget, violatedPatterns.andThen(lp::addColumn));
    }

    /** Long steps cross the flat parts of the objective, and short ones leave few known patterns above a dual value of 1. */
    private static void annealPrices(ColumnGeneration lp, WorkBudget budget) {
        double totalWork = (double) budget.getRemaining();
        while (!budget.isExhausted()) {
            double remainingShare = budget.getRemaining() / totalWork;
            double stepSize = FINAL_STEP_SIZE + INITIAL_STEP_SIZE * remainingShare * remainingShare;
            if (remainingShare > 0.15) {
                lp.runIteration(stepSize, MOVE_COUNT, budget);
            } else {
                lp.solveMaster(stepSize, 12, budget);
            }
        }
    }

    /** Adds columns and cuts to {@code master} until it proves the lowest useful bound, or neither helps any more. */
    public void runCutLp(CutMaster master, WorkBudget budget) {
        Consumer<Pattern> columns = violatedPatterns.andThen(master::addColumn);
        long previousTotal = 0;
        while (master.solveLp(budget)) {
            WarmStart solution = master.getSolution();
            ColumnGeneration heuristic = new ColumnGeneration(root, solution.limitColumns(0), random);
            for (int pass = 0; pass < HEURISTIC_PASS_COUNT; pass++) {
                heuristic.generateColumns(MOVE_COUNT, budget);
            }
            heuristic.createSnapshot(4).getColumns().forEach(column -> master.addColumn(column.pattern()));
            PriceVector prices = master.roundPrices();
            long total = prices.computeTotal();
            long deficit = (goal.minBound() - 1) * PRICING_THRESHOLD - total;
            WorkBudget slice = budget.createSlice(budget.getRemaining() / 3);
            if (deficit < 0) {
                if (proposeCertificate(prices, master.getSolution(), slice, columns)) {
                    return;
                }
                master.addCuts(budget);
                continue;
            }
            CertificateDraft draft = new CertificateDraft(prices, random);
            draft.selectMultipliers(PRICING_THRESHOLD, slice);
            draft.repairPrices(PRICING_THRESHOLD, slice.createSlice(200_000L * root.getTypeCount()), columns);
            boolean hasSettled =
                    prices.computeTotal() == total && Math.abs(total - previousTotal) < HOST_DUAL_VALUE / 10_000;
            if (!master.addCuts(budget) && hasSettled) {
                return;
            }
            previousTotal = total;
        }
    }

    /** Proposes the highest bound that is cheap enough, and returns whether {@code prices} promise no higher one. */
    private boolean proposeCertificate(
            PriceVector prices, WarmStart solution, WorkBudget budget, Consumer<Pattern> columns) {
        int promisedBound = Math.min(goal.maxBound(), prices.computeBound(PRICING_THRESHOLD));
        solution.getColumns().forEach(column -> prices.repairPrices(column.pattern(), HOST_DUAL_VALUE));
        budget.charge(200L * solution.getColumns().size());
        Goal remaining =
                new Goal(getBound() + 1, Math.min(promisedBound, prices.computeBound(HOST_DUAL_VALUE)), goal.maxWork());
        if (remaining.minBound() <= remaining.maxBound()) {
            new CertificateTuner(prices, random)
                    .tuneCertificate(remaining, budget, columns)
                    .ifPresent(this::offerProposal);
        }
        return getBound() >= promisedBound;
    }

    private void offerProposal(Proposal proposal) {
        if (proposal.certificate().getBound() > getBound()) {
            best = proposal;
        }
    }

    private int getBound() {
        return best == null ? goal.minBound() - 1 : best.certificate().getBound();
    }
}
