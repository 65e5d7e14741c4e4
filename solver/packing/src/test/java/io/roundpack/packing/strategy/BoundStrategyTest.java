package io.roundpack.packing.strategy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.roundpack.model.Instance;
import io.roundpack.packing.hints.BoundFindings;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.PriceCertificates;
import io.roundpack.packing.pricing.PricingTree;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.BoundTree;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.FrontierSummary;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.SearchState;
import io.roundpack.search.Solution;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class BoundStrategyTest {
    private final WorkBudget budget = new WorkBudget(Long.MAX_VALUE);

    @Test
    void refutedCertificateIsRepairedOverSeveralRoundsAndThenProvesTheSameBound() {
        long[][] demands = new long[20][];
        Arrays.setAll(demands, item -> new long[] {400 + item});
        PackingNode root = new RootTypes(new Instance(new long[] {1000}, demands)).getNode();
        double[] prices = new double[demands.length];
        Arrays.setAll(prices, type -> type < 3 ? 0.58 : 0.5);
        SearchHints.Builder hints = SearchHints.newBuilder();
        hints.getBoundBuilder()
                .getProofBuilder()
                .setWork(1e6)
                .setCertificate(
                        PriceCertificates.createCertificate(root, prices, 10).orElseThrow());
        assertThat(searchProof(root, hints)).isInstanceOf(BoundTreeResult.Refuted.class);

        BoundStrategy strategy = new BoundStrategy(root);
        SearchState state = new SearchState(new Solution(10, ByteString.EMPTY), 9, ByteString.EMPTY);
        FrontierSummary frontier = new FrontierSummary(1, List.of());
        BoundStrategy.Conclusion conclusion =
                strategy.concludeRound(state, hints.build(), frontier, BoundFindings.getDefaultInstance());
        for (int round = 1; round <= 4; round++) {
            assertThat(conclusion.openedTrees()).isEmpty();
            hints.setBound(conclusion.hints());
            BoundStrategy.Demand demand =
                    strategy.planRound(state, hints.build(), frontier, new RoundLimits(round, 16, 1, 1), 1_000_000_000);
            BoundFindings firstPart = strategy.runHeuristic(
                    demand.heuristics().get(0),
                    hints.getBound(),
                    WarmStart.createCold(root),
                    new SeededRandom(1),
                    budget,
                    pattern -> {});
            conclusion = strategy.concludeRound(state, hints.build(), frontier, firstPart);
        }

        assertThat(conclusion.openedTrees()).extracting(BoundTree::bound).containsExactly(10);
        assertThat(searchProof(root, hints.setBound(conclusion.hints()))).isInstanceOf(BoundTreeResult.Searched.class);
    }

    private BoundTreeResult searchProof(PackingNode root, SearchHints.Builder hints) {
        BoundCertificate certificate = hints.getBound().getProof().getCertificate();
        return new PricingTree(root, certificate).search(Subtree.ROOT, budget, pattern -> {});
    }
}
