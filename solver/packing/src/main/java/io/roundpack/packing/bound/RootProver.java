package io.roundpack.packing.bound;

import static io.roundpack.packing.pricing.PriceVector.HOST_DUAL_VALUE;

import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.DiscountShares;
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

    private static final double INITIAL_STEP_SIZE = 0.03;
    private static final long INITIAL_LP_WORK_PER_TYPE = 400_000;
    private static final double FINAL_STEP_SIZE = 0.0002;
    private static final int MOVE_COUNT = 10;
    /** Above the rounding errors of a pattern whose LP dual value is exactly 1. */
    static final long PRICING_THRESHOLD = HOST_DUAL_VALUE + 32;

    private final PackingNode root;
    private final Goal goal;
    private final DiscountShares shares;
    private final SeededRandom random;
    private final Consumer<Pattern> violatedPatterns;
    private @Nullable Proposal best;

    /** Creates a prover that reports the patterns which exact pricing finds to {@code violatedPatterns}. */
    public RootProver(PackingNode root, Goal goal, SeededRandom random, Consumer<Pattern> violatedPatterns) {
        this(root, goal, new DiscountShares(root.getTypeCount(), List.of()), random, violatedPatterns);
    }

    /** Likewise, and starts from and improves {@code shares}. */
    public RootProver(
            PackingNode root,
            Goal goal,
            DiscountShares shares,
            SeededRandom random,
            Consumer<Pattern> violatedPatterns) {
        this.shares = shares;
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

    /** Long steps cross the flat parts of the objective, and short ones leave few known patterns above a dual value of 1. */
    public static void annealPrices(ColumnGeneration lp, WorkBudget budget) {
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

    /** Proposes the highest bound that is cheap enough, and returns whether the prices of {@code lp} promise no higher one. */
    public boolean attemptProof(ColumnGeneration lp, WorkBudget budget) {
        PriceVector prices = PriceVector.roundPrices(root, lp.copyPrices());
        int promisedBound = Math.min(goal.maxBound(), prices.computeBound(PRICING_THRESHOLD));
        List<WarmStart.Column> columns = lp.createSnapshot(2).getColumns();
        columns.forEach(column -> prices.repairPrices(column.pattern(), HOST_DUAL_VALUE));
        budget.charge(200L * columns.size());
        Goal remaining =
                new Goal(getBound() + 1, Math.min(promisedBound, prices.computeBound(HOST_DUAL_VALUE)), goal.maxWork());
        if (remaining.minBound() <= remaining.maxBound()) {
            new CertificateTuner(prices, shares, random)
                    .tuneCertificate(remaining, budget, violatedPatterns.andThen(lp::addViolatedPattern))
                    .filter(proposal -> proposal.certificate().getBound() > getBound())
                    .ifPresent(proposal -> best = proposal);
        }
        return getBound() >= promisedBound;
    }

    private int getBound() {
        return best == null ? goal.minBound() - 1 : best.certificate().getBound();
    }
}
