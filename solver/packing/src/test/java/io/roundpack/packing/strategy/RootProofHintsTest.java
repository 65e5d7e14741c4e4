package io.roundpack.packing.strategy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.roundpack.model.Instance;
import io.roundpack.packing.count.CountTree;
import io.roundpack.packing.hints.RootProof;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.hints.TaskSummary;
import io.roundpack.packing.lp.WarmStartRecords;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.tasks.Escalation;
import io.roundpack.records.packing.SolverParameters;
import io.roundpack.search.BoundTree;
import io.roundpack.search.FrontierSummary;
import io.roundpack.search.RoundConclusion;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.RoundRequest;
import io.roundpack.search.SearchState;
import io.roundpack.search.Solution;
import io.roundpack.search.TreeProgress;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a round of two tasks passes on about the root's proof, with two types and an incumbent of 200 hosts. */
class RootProofHintsTest {
    private static final SearchState STATE =
            new SearchState(new Solution(200, ByteString.EMPTY), 190, ByteString.EMPTY);

    private final Strategy strategy = new Strategy(
            new RootTypes(new Instance(new long[] {9}, new long[][] {{4}, {5}})).getNode(),
            SolverParameters.getDefaultInstance(),
            Escalation.RULES);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            certificate {bound: 200} work: 1000 | 600
            certificate {bound: 200} work: 300 | 100
            certificate {bound: 199} work: 1000 |
            certificate {bound: 200} work: 1000 max_round_count: 9 |
            """)
    void treeOfKnownSizeThatWouldProveTheIncumbentHasAnEstimate(String proof, @Nullable Double expectedRemainingWork)
            throws IOException {
        RoundConclusion conclusion = concludeRound(
                "proof {" + proof + " used_work: 100 open_round_count: 1}",
                "root_tree_work: 120",
                "root_tree_work: 180");

        assertThat(conclusion.estimates().treeProgress())
                .isEqualTo(Optional.ofNullable(expectedRemainingWork).map(work -> new TreeProgress(400, work)));
    }

    @ParameterizedTest
    @CsvSource({"''", "proof {certificate {bound: 199} open_round_count: 1}"})
    void nextProversInheritTheSumOfTheDiscountShares(String proof) throws IOException {
        RoundConclusion conclusion = concludeRound(
                proof + " pricing_prover {discount_shares: [1, 0]}",
                "discount_shares: [0.25, 0.75]",
                "discount_shares: [0.5, 0.5]");

        assertThat(SearchHints.parseFrom(conclusion.hints()).getPricingProver().getDiscountSharesList())
                .containsExactly(0.75f, 1.25f);
    }

    @Test
    void roundWithoutProversKeepsTheDiscountShares() throws IOException {
        RoundConclusion conclusion = concludeRound("pricing_prover {discount_shares: [1, 0]}", "", "");

        assertThat(SearchHints.parseFrom(conclusion.hints()).getPricingProver().getDiscountSharesList())
                .containsExactly(1f, 0f);
    }

    @Test
    void treeThatReplacesAnUnfinishedOneIsSearchedWithoutProvers() throws IOException {
        RoundConclusion conclusion = concludeRound(
                "root_lp {iteration_count: 50 objective: 199.5} proof {certificate {bound: 192} work: 1 open_round_count: 0}",
                "proposal {certificate {bound: 195 prices {count_branching {}}} work: 1}",
                "");

        RoundRequest request = strategy.planRound(
                        STATE,
                        SearchHints.parseFrom(conclusion.hints()),
                        new FrontierSummary(1, conclusion.openedTrees()),
                        new RoundLimits(5, 8, 0, 1000))
                .orElseThrow();

        assertThat(conclusion.abandonedTrees()).hasSize(1);
        assertThat(request.heuristics()).isEmpty();
        assertThat(request.boundTreeSlotCount()).isEqualTo(8);
    }

    @ParameterizedTest
    @CsvSource({"99, 192, 100", "120, 195, 360"})
    void countTreeIsReplacedOnlyAfterItsWorkAndByOneWithMore(int usedWork, int expectedBound, double expectedWork)
            throws IOException {
        RoundConclusion conclusion = concludeRound(
                "proof {certificate {bound: 192 prices {count_branching {}}} work: 100 open_round_count: 5 used_work: %s}"
                        .formatted(usedWork),
                "proposal {certificate {bound: 195 prices {count_branching {}}} work: 1}",
                "");

        RootProof proof = SearchHints.parseFrom(conclusion.hints()).getProof();
        assertThat(proof.getCertificate().getBound()).isEqualTo(expectedBound);
        assertThat(proof.getWork()).isEqualTo(expectedWork);
    }

    @Test
    void repairOfEarlyPricesIsDroppedOnceItFarExceedsItsEstimate() throws IOException {
        RoundConclusion conclusion = concludeRound(
                "proof {certificate {bound: 200} work: 1e8 repair {}}",
                "repair {end_share: 1 work: 1e9 remainders {end_share: 1 first_position: 1}}",
                "");

        assertThat(SearchHints.parseFrom(conclusion.hints()).hasProof()).isFalse();
    }

    @Test
    void violatedPatternsStayInTheHintsNewestFirst() throws IOException {
        RoundConclusion conclusion = concludeRound(
                "violated_patterns {sizes: [1, 2] types: [0, 0, 1]}",
                "columns {sizes: 1 types: 1}",
                "columns {sizes: 2 types: [0, 1]}");

        assertThat(WarmStartRecords.toPatterns(
                        SearchHints.parseFrom(conclusion.hints()).getViolatedPatterns()))
                .containsExactly(Pattern.of(1), Pattern.of(0, 1), Pattern.of(0));
    }

    private RoundConclusion concludeRound(String hintsText, String firstSummary, String secondSummary)
            throws IOException {
        SearchHints hints = TextFormat.parse(hintsText, SearchHints.class);
        ByteString definition = hints.getProof().getCertificate().toByteString();
        return strategy.concludeRound(
                STATE,
                hints,
                new FrontierSummary(1, List.of(new BoundTree(List.of(), 200, definition, CountTree.ROOT_CHILDREN))),
                strategy.combineSummaries(List.of(
                        TextFormat.parse(firstSummary, TaskSummary.class),
                        TextFormat.parse(secondSummary, TaskSummary.class))));
    }
}
