package io.roundpack.packing.strategy;

import io.roundpack.packing.hints.BoundFindings;
import io.roundpack.packing.hints.BoundHeuristic;
import io.roundpack.packing.hints.BoundHints;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.PriceCertificates;
import io.roundpack.packing.pricing.PricingTree;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.BoundTree;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.FrontierSummary;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.SearchState;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Decides which root bound to attempt, with which prices and on how many slots. */
final class BoundStrategy {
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
        int target = Math.min(
                state.incumbent().objective(), (int) Math.ceil(hints.getRootLp().getObjective() - 1e-3));
        List<BoundHeuristic> heuristics = java.util.stream.IntStream.of(target, target - 1, target - 3)
                .filter(bound -> bound > state.lowerBound())
                .filter(bound -> frontier.boundTrees().stream()
                        .noneMatch(tree -> tree.nodePath().isEmpty() && tree.bound() == bound))
                .mapToObj(bound -> BoundHeuristic.newBuilder().setBound(bound).build())
                .toList();
        return new Demand(heuristics, frontier.boundTrees().isEmpty() ? 0 : limits.slotCount(), 0);
    }

    /** Improves the prices until a short exact search no longer refutes them. */
    BoundFindings runHeuristic(
            BoundHeuristic heuristic,
            BoundHints hints,
            WarmStart start,
            SeededRandom random,
            WorkBudget budget,
            Consumer<Pattern> rootColumns) {
        ColumnGeneration lp = new ColumnGeneration(root, start, random);
        Consumer<Pattern> counterexamples = rootColumns.andThen(lp::addColumn);
        do {
            lp.iterate(0.001, 10, budget);
            lp.solveMaster(0.0005, 30, budget);
            Optional<BoundCertificate> certificate =
                    PriceCertificates.create(root, lp.copyPrices(), heuristic.getBound());
            if (certificate.isPresent()
                    && new PricingTree(root, certificate.get()).search(Subtree.ROOT, budget, counterexamples)
                            instanceof BoundTreeResult.Searched) {
                return BoundFindings.newBuilder().setProposal(certificate.get()).build();
            }
        } while (!budget.isExhausted());
        return BoundFindings.getDefaultInstance();
    }

    BoundFindings combineFindings(List<BoundFindings> findings) {
        return findings.stream()
                .max(Comparator.comparingInt(finding -> finding.getProposal().getBound()))
                .orElse(BoundFindings.getDefaultInstance());
    }

    /** Concludes a round; {@code hints} already holds the round's root LP. */
    Conclusion concludeRound(SearchState state, SearchHints hints, FrontierSummary frontier, BoundFindings findings) {
        BoundCertificate proposal = findings.getProposal();
        if (proposal.getBound() <= state.lowerBound()) {
            return new Conclusion(hints.getBound(), List.of(), List.of());
        }
        BoundTree tree = new BoundTree(
                List.of(),
                proposal.getBound(),
                proposal.toByteString(),
                new PricingTree(root, proposal).getRootChildren());
        return new Conclusion(hints.getBound(), List.of(tree), List.of());
    }
}
