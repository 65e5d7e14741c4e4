package io.roundpack.packing.tree;

import io.roundpack.packing.bound.CountProver;
import io.roundpack.packing.bound.Proposal;
import io.roundpack.packing.bound.RootProver;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Optional;

/** How a {@link StrongNodeSolver} prices its nodes. */
public enum NodePricing {
    /** For instances with size classes. */
    COUNT_TREES(/* iterationCount= */ 8, /* moveCount= */ 3, /* passWorkPerType= */ 500_000) {
        @Override
        Attempt attemptProof(PackingNode node, ColumnGeneration lp, int bound, SeededRandom random, WorkBudget budget) {
            CountProver prover = new CountProver(node, bound - 1, random);
            boolean isFinished = prover.attemptProof(lp, bound, budget);
            return new Attempt(isFinished, prover.createProposal(budget));
        }
    },
    /** For small instances: a tuned pricing tree follows a count tree that is too large. */
    TUNED_PRICING_TREES(/* iterationCount= */ 16, /* moveCount= */ 8, /* passWorkPerType= */ 10_000_000) {
        @Override
        Attempt attemptProof(PackingNode node, ColumnGeneration lp, int bound, SeededRandom random, WorkBudget budget) {
            Attempt counted = COUNT_TREES.attemptProof(
                    node, lp, bound, random, budget.createSlice(COUNT_TREES.passWorkPerType * node.getTypeCount()));
            if (counted.mayRetry()) {
                return counted;
            }
            RootProver.Goal goal = new RootProver.Goal(bound, bound, budget.getRemaining() / 2.0);
            RootProver prover = new RootProver(node, goal, random, pattern -> {});
            int violatedCount = lp.getViolatedPatterns().size();
            prover.attemptProof(lp, budget);
            return new Attempt(lp.getViolatedPatterns().size() > violatedCount, prover.getProposal());
        }
    };

    /** @param mayRetry whether another attempt after more iterations of the LP is likely to do better */
    record Attempt(boolean mayRetry, Optional<Proposal> proposal) {}

    /** The iterations of a node's LP before each attempt, and the moves of their pricing walks. */
    final int iterationCount;

    final int moveCount;
    final long passWorkPerType;

    NodePricing(int iterationCount, int moveCount, long passWorkPerType) {
        this.iterationCount = iterationCount;
        this.moveCount = moveCount;
        this.passWorkPerType = passWorkPerType;
    }

    /** Repairs the prices of {@code lp} for a proof of {@code bound}, and adds the patterns that they violate to it. */
    abstract Attempt attemptProof(
            PackingNode node, ColumnGeneration lp, int bound, SeededRandom random, WorkBudget budget);
}
