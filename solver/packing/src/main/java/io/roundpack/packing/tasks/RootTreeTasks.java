package io.roundpack.packing.tasks;

import com.google.common.primitives.Doubles;
import com.google.protobuf.ByteString;
import io.roundpack.packing.bound.CertificateTrees;
import io.roundpack.packing.hints.RootProof;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.hints.TaskSummary;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.strategy.Conclusion;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.RoundDraft;
import io.roundpack.packing.strategy.Strategy;
import io.roundpack.packing.strategy.TaskKind;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.BoundTree;
import io.roundpack.search.TreeProgress;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Opens the tree of the best proposal for the root's bound, and searches it. At most one such tree is open. */
final class RootTreeTasks implements TaskKind {
    private static final int MAX_REPAIR_COUNT = 2;

    /** A count tree may take this many times the work of the one that it replaced. */
    private static final double REPLACEMENT_GROWTH = 3;

    /** A tree that has outlasted its estimate is taken to need this share of its work again. */
    private static final double MIN_REMAINING_SHARE = 0.25;

    /** A tree that its first round has not closed gets at least these slots, and this many times its work so far. */
    private static final int MIN_OVERDUE_SLOT_COUNT = 8;

    private static final double OVERDUE_WORK_GROWTH = 8;

    @Override
    public String getName() {
        return "root_tree";
    }

    /** No prover proposes a tree whose estimate exceeds {@code max_tree_seconds}. */
    @Override
    public boolean isWithinReach(PlanningContext context) {
        return !Strategy.hasTreeOfUnknownSize(context.hints().getProof());
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        RootProof proof = context.hints().getProof();
        double usefulCount = 1 + 2 * proof.getWork() / round.getBudget();
        if (context.frontier().boundTrees().size() != 1) {
            usefulCount = slotCount;
        } else if (proof.getOpenRoundCount() > 0) {
            // The rest of a small tree would be split into thousands of tasks of a millisecond each.
            usefulCount = Doubles.max(
                    usefulCount,
                    context.limitSlots(slotCount, MIN_OVERDUE_SLOT_COUNT),
                    OVERDUE_WORK_GROWTH * proof.getUsedWork() / round.getBudget());
        }
        round.addBoundTreeSlots((int) Math.min(slotCount, usefulCount));
    }

    @Override
    public void combineSummaries(PackingNode root, List<TaskSummary> summaries, TaskSummary.Builder combined) {
        summaries.stream()
                .filter(TaskSummary::hasProposal)
                .map(TaskSummary::getProposal)
                .max(Comparator.comparingInt(
                                (RootProof proof) -> proof.getCertificate().getBound())
                        .thenComparingDouble(proof -> -proof.getWork()))
                .ifPresent(combined::setProposal);
        combined.setRootTreeWork(
                summaries.stream().mapToLong(TaskSummary::getRootTreeWork).sum());
    }

    @Override
    public void concludeRound(TaskSummary summary, Conclusion conclusion) {
        SearchHints.Builder hints = conclusion.hints;
        int lowerBound = conclusion.state.lowerBound();
        if (summary.getProposal().getCertificate().getBound()
                >= Math.max(lowerBound + 1, hints.getProof().getCertificate().getBound())) {
            hints.setProof(selectProof(hints.getProof(), summary.getProposal(), lowerBound));
        }
        RootProof proof = hints.getProof();
        ByteString definition = proof.getCertificate().toByteString();
        boolean isOpen = conclusion.frontier.boundTrees().stream()
                .anyMatch(tree -> tree.definition().equals(definition));
        if (proof.getCertificate().getBound() <= lowerBound) {
            hints.clearProof();
        } else if (isOpen && proof.hasMaxRoundCount() && proof.getOpenRoundCount() + 1 >= proof.getMaxRoundCount()) {
            hints.clearProof();
            conclusion.frontier.boundTrees().stream()
                    .filter(tree -> tree.definition().equals(definition))
                    .forEach(conclusion.abandonedTrees::add);
        } else if (isOpen) {
            hints.getProofBuilder()
                    .setOpenRoundCount(proof.getOpenRoundCount() + 1)
                    .setUsedWork(proof.getUsedWork() + summary.getRootTreeWork());
            conclusion.treeProgress = estimateProgress(
                    hints.getProof(), conclusion.state.incumbent().objective());
        } else if (proof.hasOpenRoundCount()) {
            handleRefutation(conclusion);
        } else if (!proof.hasRepair()) {
            openTree(conclusion, definition);
            return;
        }
        if (PricingProverTasks.hasAttempt(summary)) {
            // A root tree of the packing search is untuned, and may be larger than a prover's by many orders of
            // magnitude.
            conclusion.frontier.boundTrees().stream()
                    .filter(tree ->
                            tree.nodePath().isEmpty() && !tree.definition().equals(definition))
                    .forEach(conclusion.abandonedTrees::add);
        }
    }

    /**
     * A count tree can be far larger than its prover's pass, and the next prover's tree too. So each one that replaces
     * another gets more work, and some tree closes.
     */
    private static RootProof selectProof(RootProof proof, RootProof proposal, int lowerBound) {
        if (!proof.hasOpenRoundCount()
                || proof.getCertificate().getBound() <= lowerBound
                || !CertificateTrees.hasCountTrees(proof.getCertificate())) {
            return proposal;
        }
        return proof.getOpenRoundCount() > 0 && proof.getUsedWork() < proof.getWork()
                ? proof
                : proposal.toBuilder()
                        .setWork(Math.max(proposal.getWork(), REPLACEMENT_GROWTH * proof.getUsedWork()))
                        .build();
    }

    /** Users read the estimate as the time to an optimum, so a weaker tree has none. Nor has one that no prover finished or sampled. */
    private static Optional<TreeProgress> estimateProgress(RootProof proof, int hostCount) {
        double usedWork = proof.getUsedWork();
        return proof.getCertificate().getBound() < hostCount || proof.hasMaxRoundCount() || usedWork == 0
                ? Optional.empty()
                : Optional.of(new TreeProgress(
                        usedWork, Math.max(proof.getWork() - usedWork, MIN_REMAINING_SHARE * usedWork)));
    }

    /** Only pricing trees are repaired. A count tree's counterexample goes to the LP of the next provers. */
    private static void handleRefutation(Conclusion conclusion) {
        RootProof proof = conclusion.hints.getProof();
        if (proof.getRepairCount() >= MAX_REPAIR_COUNT || CertificateTrees.hasCountTrees(proof.getCertificate())) {
            conclusion.hints.clearProof();
        } else {
            conclusion.hints.getProofBuilder().getRepairBuilder().setRepaired(proof.getCertificate());
        }
    }

    private static void openTree(Conclusion conclusion, ByteString definition) {
        BoundCertificate certificate = conclusion.hints.getProof().getCertificate();
        // Provers run beside a new tree that one task should close. If the last such tree did not close, this one
        // counts as overdue at once. Otherwise each round's higher proposal could replace its predecessor, and no
        // bound would ever be proven.
        boolean replacesTree = conclusion.frontier.boundTrees().stream()
                .anyMatch(other -> other.nodePath().isEmpty());
        conclusion.hints.getProofBuilder().setOpenRoundCount(replacesTree ? 1 : 0);
        conclusion.openedTrees.add(new BoundTree(
                List.of(), certificate.getBound(), definition, CertificateTrees.getRootChildren(certificate)));
        conclusion.frontier.boundTrees().stream()
                .filter(other -> other.bound() <= certificate.getBound()
                        || other.nodePath().isEmpty())
                .forEach(conclusion.abandonedTrees::add);
    }
}
