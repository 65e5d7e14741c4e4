package io.roundpack.packing.strategy;

import io.roundpack.packing.bound.CutMaster;
import io.roundpack.packing.bound.RootProver;
import io.roundpack.packing.hints.BoundFindings;
import io.roundpack.packing.hints.BoundHeuristic;
import io.roundpack.packing.hints.BoundHints;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.lp.WarmStartRecords;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.packing.pricing.PricingTree;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.BoundTree;
import io.roundpack.search.FrontierSummary;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.SearchState;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Decides which root bound to attempt, with which prices and on how many slots. At most one root tree is open. The
 * first may take seconds, and each round without a proposal admits a larger one, so that weaker bounds come first.
 */
final class BoundStrategy {
    private static final double INITIAL_WORK_PER_SLOT = 2.0 * WorkBudget.UNITS_PER_SECOND;
    /** Each failed round multiplies the admitted work by 4, up to 512 s per slot. */
    private static final int MAX_ESCALATION_COUNT = 4;
    /** A proposal replaces an unrefuted tree only if it is this many times cheaper. */
    private static final double REPLACEMENT_SPEEDUP = 4;

    private static final int PROXIMAL_PROVER_COUNT = 3;
    /** The cut LP factorizes a dense matrix with one row per type. */
    private static final int MAX_CUT_LP_TYPE_COUNT = 2000;
    /** The proximal master's prices are too coarse for an LP value this little above an integer. */
    private static final double MIN_PROXIMAL_SLACK = 0.1;

    private static final int MAX_STALLED_ROUND_COUNT = 2;
    /** Provers that keep failing run only in every so many rounds. */
    private static final int RETRY_PERIOD = 8;

    /**
     * The slots that the bound could use in a round.
     *
     * @param heuristics most important first; the round may run only a prefix
     * @param treeSlotCount the slots that the open bound trees could fill
     * @param minBudget the least budget with which the heuristics are useful
     */
    record Demand(List<BoundHeuristic> heuristics, int treeSlotCount, long minBudget) {}

    record Conclusion(BoundHints hints, List<BoundTree> openedTrees, List<BoundTree> abandonedTrees) {}

    private final PackingNode root;

    BoundStrategy(PackingNode root) {
        this.root = root;
    }

    Demand planRound(SearchState state, SearchHints hints, FrontierSummary frontier, RoundLimits limits) {
        BoundHints boundHints = hints.getBound();
        int treeSlotCount = frontier.boundTrees().isEmpty() ? 0 : limits.slotCount();
        BoundHeuristic.Builder prover =
                BoundHeuristic.newBuilder().setMaxBound(state.incumbent().objective());
        Optional<BoundTree> tree = findRootTree(frontier);
        if (tree.isPresent()) {
            prover.setMinBound(tree.get().bound()).setMaxWork(boundHints.getTreeWork() / REPLACEMENT_SPEEDUP);
            boolean seeksReplacement = limits.slotCount() >= 8
                    && boundHints.getTreeWork() > 4 * INITIAL_WORK_PER_SLOT * limits.slotCount()
                    && boundHints.getTreeRoundCount() < RETRY_PERIOD;
            return new Demand(seeksReplacement ? List.of(prover.build()) : List.of(), treeSlotCount, 0);
        }
        int escalationCount = Math.min(MAX_ESCALATION_COUNT, boundHints.getFailedRoundCount());
        prover.setMaxWork(limits.slotCount()
                * Math.max(Math.scalb(INITIAL_WORK_PER_SLOT, 2 * escalationCount), (double) limits.minBudget()));
        boolean isRetryRound = limits.round() % RETRY_PERIOD < 2;
        double objective = hints.getRootLp().getObjective();
        List<BoundHeuristic> provers = new ArrayList<>();
        long minBudget = 0;
        int cutBound = 1
                + Math.max(
                        state.lowerBound(), (int) (objective - (escalationCount < 2 ? 0 : 1) + 1 - MIN_PROXIMAL_SLACK));
        if (root.getTypeCount() <= MAX_CUT_LP_TYPE_COUNT
                && cutBound <= prover.getMaxBound()
                && (boundHints.getStalledRoundCount() < MAX_STALLED_ROUND_COUNT
                        || (isRetryRound && boundHints.getCutLp().getObjective() > cutBound - 1))) {
            provers.add(prover.setMinBound(cutBound).setUsesCuts(true).build());
            minBudget = 3L * root.getTypeCount() * root.getTypeCount() * Math.max(1000, root.getTypeCount() * 2 / 3);
        }
        if (objective > state.lowerBound() && (boundHints.getFailedRoundCount() < 2 * RETRY_PERIOD || isRetryRound)) {
            BoundHeuristic proximal = prover.setMinBound(state.lowerBound() + 1)
                    .setUsesCuts(false)
                    .build();
            provers.add(
                    Math.min(
                            provers.size(),
                            boundHints.getFailedRoundCount() > boundHints.getStalledRoundCount() ? 1 : 0),
                    proximal);
            provers.addAll(Collections.nCopies(Math.min(PROXIMAL_PROVER_COUNT - 1, limits.slotCount() / 8), proximal));
        }
        return new Demand(provers, treeSlotCount, minBudget);
    }

    BoundFindings runHeuristic(
            BoundHeuristic heuristic,
            BoundHints hints,
            WarmStart start,
            SeededRandom random,
            WorkBudget budget,
            Consumer<Pattern> rootColumns) {
        RootProver.Goal goal =
                new RootProver.Goal(heuristic.getMinBound(), heuristic.getMaxBound(), heuristic.getMaxWork());
        RootProver prover = new RootProver(root, goal, random, rootColumns);
        BoundFindings.Builder findings = BoundFindings.newBuilder();
        if (heuristic.getUsesCuts()) {
            CutMaster master = new CutMaster(
                    root,
                    hints.hasCutLp()
                            ? WarmStartRecords.toWarmStart(hints.getCutLp().getSolution())
                            : start,
                    hints.getCutLp().getCutsList());
            start.getColumns().forEach(column -> master.addColumn(column.pattern()));
            prover.runCutLp(master, budget);
            findings.getCutLpBuilder()
                    .setSolution(WarmStartRecords.toRecord(master.getSolution()))
                    .addAllCuts(master.getCuts())
                    .setObjective((double) master.roundPrices().computeTotal() / PriceVector.HOST_WORTH);
        } else {
            prover.runProximalLp(start, budget);
            findings.setHasProximalAttempt(true);
        }
        prover.getProposal()
                .ifPresent(
                        proposal -> findings.setProposal(proposal.certificate()).setProposalWork(proposal.work()));
        return findings.build();
    }

    BoundFindings combineFindings(List<BoundFindings> findings) {
        BoundFindings.Builder combined = findings.stream()
                .max(Comparator.comparingInt(
                                (BoundFindings finding) -> finding.getProposal().getBound())
                        .thenComparingDouble(finding -> -finding.getProposalWork()))
                .orElse(BoundFindings.getDefaultInstance())
                .toBuilder();
        findings.stream().filter(BoundFindings::hasCutLp).forEach(finding -> combined.setCutLp(finding.getCutLp()));
        return combined.setHasProximalAttempt(findings.stream().anyMatch(BoundFindings::getHasProximalAttempt))
                .build();
    }

    /** Concludes a round; {@code hints} already holds the round's root LP. */
    Conclusion concludeRound(SearchState state, SearchHints hints, FrontierSummary frontier, BoundFindings findings) {
        BoundHints.Builder next = hints.getBound().toBuilder();
        if (findings.hasCutLp()) {
            double objective = findings.getCutLp().getObjective();
            boolean hasProgress =
                    objective - next.getCutLp().getObjective() > (Math.ceil(objective) - objective) / 20 + 1e-4;
            next.setCutLp(findings.getCutLp())
                    .setStalledRoundCount(hasProgress || findings.hasProposal() ? 0 : next.getStalledRoundCount() + 1);
        }
        Optional<BoundTree> openTree = findRootTree(frontier);
        BoundCertificate proposal = findings.getProposal();
        if (proposal.getBound() <= state.lowerBound()) {
            if (findings.getHasProximalAttempt() && openTree.isEmpty()) {
                next.setFailedRoundCount(next.getFailedRoundCount() + 1);
            }
            return new Conclusion(
                    next.setTreeRoundCount(next.getTreeRoundCount() + 1).build(), List.of(), List.of());
        }
        BoundTree tree = new BoundTree(
                List.of(),
                proposal.getBound(),
                proposal.toByteString(),
                new PricingTree(root, proposal).getRootChildren());
        next.setTreeWork(findings.getProposalWork()).setTreeRoundCount(0);
        return new Conclusion(next.build(), List.of(tree), openTree.stream().toList());
    }

    private static Optional<BoundTree> findRootTree(FrontierSummary frontier) {
        return frontier.boundTrees().stream()
                .filter(tree -> tree.nodePath().isEmpty())
                .findFirst();
    }
}
