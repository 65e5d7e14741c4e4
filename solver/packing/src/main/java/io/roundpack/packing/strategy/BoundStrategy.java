package io.roundpack.packing.strategy;

import com.google.protobuf.ByteString;
import io.roundpack.packing.bound.CutMaster;
import io.roundpack.packing.bound.RootProver;
import io.roundpack.packing.bound.UsableCapacities;
import io.roundpack.packing.hints.BoundFindings;
import io.roundpack.packing.hints.BoundHeuristic;
import io.roundpack.packing.hints.BoundHeuristic.Prover;
import io.roundpack.packing.hints.BoundHints;
import io.roundpack.packing.hints.CutLpRecord;
import io.roundpack.packing.hints.RootProof;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.lp.WarmStartRecords;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.PriceRepair;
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
import java.util.function.Consumer;

/**
 * Decides which root bound to attempt, with which prices and on how many slots. At most one root tree is open. The
 * first may take seconds, and each further attempt admits a larger one, so that weaker bounds come first.
 */
final class BoundStrategy {
    private static final double MAX_WORK_PER_SLOT = 500.0 * WorkBudget.UNITS_PER_SECOND;
    private static final double ESCALATION_FACTOR = 3;
    /** While the bound is this far below the LP, only trees that their prover can search itself are admitted. */
    private static final double MAX_INITIAL_GAP = 0.05;
    /** A proposal replaces an unrefuted tree only if it is this many times cheaper. */
    private static final double REPLACEMENT_SPEEDUP = 4;

    private static final int MAX_PROXIMAL_PROVER_COUNT = 3;
    private static final int MAX_REPAIR_COUNT = 2;
    /** The precision of the cut LP's objective. */
    private static final double MIN_PROGRESS = 1e-3;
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

    Demand planRound(
            SearchState state, SearchHints hints, FrontierSummary frontier, RoundLimits limits, long heuristicBudget) {
        RootProof proof = hints.getBound().getProof();
        int slotCount = limits.slotCount();
        int treeSlotCount = frontier.boundTrees().isEmpty() ? 0 : slotCount;
        long budget = Math.max(limits.minBudget(), heuristicBudget);
        if (proof.hasRepair()) {
            return new Demand(RepairPass.planParts(proof, slotCount, budget), treeSlotCount, budget);
        }
        if (!proof.hasCertificate()) {
            List<BoundHeuristic> provers = planProvers(state, hints, limits, budget);
            boolean usesCuts =
                    provers.stream().anyMatch(prover -> prover.getProver().getUsesCuts());
            return new Demand(provers, treeSlotCount, usesCuts ? 4 * CutMaster.estimateSolveWork(root) : 0);
        }
        if (frontier.boundTrees().size() == 1 && proof.getRoundCount() == 0) {
            treeSlotCount = (int) Math.min(slotCount, 1 + 2 * proof.getWork() / (double) limits.suggestedBudget());
        }
        double roundWork = (double) budget * slotCount;
        // A tree that outlasts its estimate is taken to need as much again.
        double work = Math.max(proof.getWork(), proof.getRoundCount() * roundWork / 4);
        boolean seeksReplacement =
                work > REPLACEMENT_SPEEDUP * roundWork && (slotCount >= RETRY_PERIOD || isRetryRound(limits));
        Prover.Builder replacement = Prover.newBuilder()
                .setMinBound(proof.getCertificate().getBound())
                .setMaxBound(state.incumbent().objective())
                .setMaxWork(work / REPLACEMENT_SPEEDUP);
        return new Demand(seeksReplacement ? List.of(toHeuristic(replacement)) : List.of(), treeSlotCount, 0);
    }

    private List<BoundHeuristic> planProvers(SearchState state, SearchHints hints, RoundLimits limits, long budget) {
        BoundHints history = hints.getBound();
        int failedRoundCount = history.getFailedRoundCount();
        double objective = hints.getRootLp().getObjective();
        double workPerSlot = (double) budget * StrictMath.pow(ESCALATION_FACTOR, history.getAttemptRoundCount()) / 2;
        boolean needsCheapBound = failedRoundCount == 0 && objective > (1 + MAX_INITIAL_GAP) * state.lowerBound() + 1;
        Prover.Builder prover = Prover.newBuilder()
                .setMinBound(state.lowerBound() + 1)
                .setMaxBound(state.incumbent().objective())
                .setMaxWork(
                        needsCheapBound ? budget / 4.0 : limits.slotCount() * Math.min(MAX_WORK_PER_SLOT, workPerSlot));
        List<BoundHeuristic> provers = new ArrayList<>();
        if (objective > state.lowerBound() && (failedRoundCount < 2 * RETRY_PERIOD || isRetryRound(limits))) {
            provers.addAll(Collections.nCopies(
                    Math.min(MAX_PROXIMAL_PROVER_COUNT, 1 + limits.slotCount() / 8), toHeuristic(prover)));
        }
        if (provers.isEmpty() && history.getAttemptRoundCount() == 0) {
            // A projection may prove more than the unconverged LP promises.
            provers.add(toHeuristic(prover));
        }
        // The cut LP aims one host above what the proximal provers should reach, until they have failed twice.
        int proximalBound = failedRoundCount < 2 ? (int) Math.ceil(objective - MIN_PROXIMAL_SLACK) : (int) objective;
        int cutBound = Math.max(state.lowerBound(), proximalBound) + 1;
        boolean isCutLpPromising = history.getStalledRoundCount() < MAX_STALLED_ROUND_COUNT
                || (isRetryRound(limits) && history.getCutLp().getObjective() > cutBound - 1 + MIN_PROGRESS);
        if (isCutLpPromising && root.getTypeCount() <= MAX_CUT_LP_TYPE_COUNT && cutBound <= prover.getMaxBound()) {
            boolean goesFirst = provers.isEmpty() || failedRoundCount > history.getStalledRoundCount();
            provers.add(
                    goesFirst ? 0 : 1, toHeuristic(prover.setMinBound(cutBound).setUsesCuts(true)));
        }
        return provers;
    }

    BoundFindings runHeuristic(
            BoundHeuristic heuristic,
            BoundHints hints,
            WarmStart start,
            SeededRandom random,
            WorkBudget budget,
            Consumer<Pattern> rootColumns) {
        BoundFindings.Builder findings = BoundFindings.newBuilder();
        if (heuristic.hasRepair()) {
            BoundHeuristic.Repair part = heuristic.getRepair();
            BoundCertificate repaired = PriceRepair.repairPart(
                    root,
                    hints.getProof().getCertificate(),
                    part.getStartShare(),
                    part.getEndShare(),
                    budget,
                    rootColumns);
            findings.getRepairBuilder().setRepaired(repaired).setEndShare(part.getEndShare());
            return findings.build();
        }
        Prover goal = heuristic.getProver();
        PackingNode node = UsableCapacities.tightenCapacities(root, budget);
        RootProver prover = new RootProver(
                node,
                new RootProver.Goal(goal.getMinBound(), goal.getMaxBound(), goal.getMaxWork()),
                random,
                rootColumns);
        if (goal.getUsesCuts()) {
            CutLpRecord cutLp = hints.getCutLp();
            CutMaster master = new CutMaster(
                    node,
                    hints.hasCutLp() ? WarmStartRecords.toWarmStart(cutLp.getSolution()) : start,
                    cutLp.getCutsList());
            start.getColumns().forEach(column -> master.addColumn(column.pattern()));
            prover.runCutLp(master, budget);
            findings.getCutLpBuilder()
                    .setSolution(WarmStartRecords.toRecord(master.getSolution()))
                    .addAllCuts(master.getCuts())
                    .setObjective((double) master.roundPrices().computeTotal() / PriceVector.HOST_DUAL_VALUE);
        } else {
            if (hints.getAttemptRoundCount() < 2) {
                prover.runProjection(budget.createSlice(budget.getRemaining() / 10));
            }
            prover.runProximalLp(start, budget);
            findings.setHasProximalAttempt(true);
        }
        prover.getProposal()
                .ifPresent(proposal -> findings.getProposalBuilder()
                        .setCertificate(proposal.certificate())
                        .setWork(proposal.work()));
        return findings.build();
    }

    BoundFindings combineFindings(List<BoundFindings> findings) {
        BoundFindings.Builder combined = BoundFindings.newBuilder();
        findings.stream()
                .filter(BoundFindings::hasProposal)
                .map(BoundFindings::getProposal)
                .max(Comparator.comparingInt(
                                (RootProof proof) -> proof.getCertificate().getBound())
                        .thenComparingDouble(proof -> -proof.getWork()))
                .ifPresent(combined::setProposal);
        findings.stream()
                .filter(BoundFindings::hasRepair)
                .map(BoundFindings::getRepair)
                .reduce(RepairPass::combineProgress)
                .ifPresent(combined::setRepair);
        findings.stream().filter(BoundFindings::hasCutLp).forEach(finding -> combined.setCutLp(finding.getCutLp()));
        return combined.setHasProximalAttempt(findings.stream().anyMatch(BoundFindings::getHasProximalAttempt))
                .build();
    }

    /** Concludes a round; {@code hints} already holds the round's root LP. */
    Conclusion concludeRound(SearchState state, SearchHints hints, FrontierSummary frontier, BoundFindings findings) {
        BoundHints.Builder next = hints.getBound().toBuilder();
        if (findings.hasCutLp()) {
            double objective = findings.getCutLp().getObjective();
            double gain = objective - next.getCutLp().getObjective();
            boolean hasProgress =
                    findings.hasProposal() || gain > (Math.ceil(objective) - objective) / 20 + MIN_PROGRESS;
            next.setCutLp(findings.getCutLp()).setStalledRoundCount(hasProgress ? 0 : next.getStalledRoundCount() + 1);
        }
        RootProof proof = next.getProof();
        if (findings.getHasProximalAttempt() && !proof.hasCertificate()) {
            next.setAttemptRoundCount(next.getAttemptRoundCount() + 1)
                    .setFailedRoundCount(next.getFailedRoundCount() + (findings.hasProposal() ? 0 : 1));
        }
        RootProof proposal = findings.hasRepair()
                ? RepairPass.advancePass(root, next, findings.getRepair())
                : findings.getProposal();
        BoundCertificate certificate = proposal.getCertificate();
        if (certificate.getBound() > state.lowerBound()) {
            BoundTree tree = new BoundTree(
                    List.of(),
                    certificate.getBound(),
                    certificate.toByteString(),
                    new PricingTree(root, certificate).getRootChildren());
            List<BoundTree> supersededTrees = frontier.boundTrees().stream()
                    .filter(other ->
                            other.bound() <= tree.bound() || other.nodePath().isEmpty())
                    .toList();
            return new Conclusion(next.setProof(proposal).build(), List.of(tree), supersededTrees);
        }
        ByteString definition = proof.getCertificate().toByteString();
        if (proof.getCertificate().getBound() <= state.lowerBound()) {
            next.clearProof();
        } else if (frontier.boundTrees().stream()
                .anyMatch(tree -> tree.definition().equals(definition))) {
            next.getProofBuilder().setRoundCount(proof.getRoundCount() + 1);
        } else if (proof.getRepairCount() >= MAX_REPAIR_COUNT) {
            next.clearProof();
        } else if (!proof.hasRepair()) {
            next.getProofBuilder().getRepairBuilder().setRepaired(proof.getCertificate());
        }
        // A root tree of the packing search is untuned, and may be larger than a prover's by many orders of magnitude.
        List<BoundTree> untunedTrees = frontier.boundTrees().stream()
                .filter(tree -> findings.getHasProximalAttempt()
                        && tree.nodePath().isEmpty()
                        && !tree.definition().equals(definition))
                .toList();
        return new Conclusion(next.build(), List.of(), untunedTrees);
    }

    private static boolean isRetryRound(RoundLimits limits) {
        return limits.round() % RETRY_PERIOD < 2;
    }

    private static BoundHeuristic toHeuristic(Prover.Builder prover) {
        return BoundHeuristic.newBuilder().setProver(prover).build();
    }
}
