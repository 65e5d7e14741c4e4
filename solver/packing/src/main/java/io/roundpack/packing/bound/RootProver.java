package io.roundpack.packing.bound;

import static io.roundpack.packing.pricing.PriceVector.HOST_DUAL_VALUE;

import com.google.common.primitives.Doubles;
import io.roundpack.packing.bound.CertificateTuner.SlackShares;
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

    /** The shares of a budget for the LP and for rebalancing its prices. Discounts and a repair get the rest. */
    private static final double ANNEALING_SHARE = 0.12;

    private static final double REBALANCING_SHARE = 0.55;

    /** The hosts of slack that rebalanced prices leave to the threshold, within two shares of the slack. */
    private static final double EXPECTED_RESERVE = 0.06;

    private static final double MIN_RESERVE_SHARE = 0.25;
    private static final double MAX_RESERVE_SHARE = 0.6;

    /** What remains of that reserve in a repair pass, which needs the rest for the prices that it lowers. */
    private static final double THRESHOLD_RESERVE_SHARE = 0.2;

    /** The share of the other slack that rebalancing spends. Discounts get the rest, since they only ever shrink a tree. */
    private static final double REBALANCING_LOSS_SHARE = 0.75;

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

    /** Like {@link #runProximalLp}, with one attempt for the rounded-up LP whose prices a {@link PriceRebalancer} has tuned. */
    public void runRebalancedLp(WarmStart start, WorkBudget budget) {
        double work = (double) budget.getRemaining();
        ColumnGeneration lp = new ColumnGeneration(root, start, random);
        annealPrices(lp, budget.createSlice((long) (ANNEALING_SHARE * work)));
        double objective = lp.getObjective();
        int bound = Math.min(goal.maxBound(), (int) Math.ceil(objective));
        if (bound < goal.minBound()) {
            return;
        }
        double slack = objective - (bound - 1);
        double reserve =
                Doubles.constrainToRange(EXPECTED_RESERVE, MIN_RESERVE_SHARE * slack, MAX_RESERVE_SHARE * slack);
        double loss = REBALANCING_LOSS_SHARE * (slack - reserve);
        PriceRebalancer.rebalancePrices(
                root, lp, loss, 1 + THRESHOLD_RESERVE_SHARE * reserve / objective, random, budget.createSlice((long)
                        (REBALANCING_SHARE * work)));
        double reserveShare = reserve / (slack - loss);
        attemptProof(lp, new SlackShares(1 - reserveShare, (1 - THRESHOLD_RESERVE_SHARE) * reserveShare), budget);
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
        return attemptProof(lp, SlackShares.DEFAULT, budget);
    }

    private boolean attemptProof(ColumnGeneration lp, SlackShares slackShares, WorkBudget budget) {
        PriceVector prices = PriceVector.roundPrices(root, lp.copyPrices());
        int promisedBound = Math.min(goal.maxBound(), prices.computeBound(PRICING_THRESHOLD));
        List<WarmStart.Column> columns = lp.createSnapshot(2).getColumns();
        columns.forEach(column -> prices.repairPrices(column.pattern(), HOST_DUAL_VALUE));
        budget.charge(200L * columns.size());
        Goal remaining =
                new Goal(getBound() + 1, Math.min(promisedBound, prices.computeBound(HOST_DUAL_VALUE)), goal.maxWork());
        if (remaining.minBound() <= remaining.maxBound()) {
            new CertificateTuner(prices, shares, slackShares, random)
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
