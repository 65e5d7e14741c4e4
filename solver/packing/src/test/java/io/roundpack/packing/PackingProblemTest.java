package io.roundpack.packing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Placement;
import io.roundpack.packing.node.RandomInstances;
import io.roundpack.search.BoundTree;
import io.roundpack.search.CertificateSink;
import io.roundpack.search.FrontierSummary;
import io.roundpack.search.MainTreeResult;
import io.roundpack.search.OpenSubtree;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.RoundRequest;
import io.roundpack.search.SearchTask;
import io.roundpack.search.Solution;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.List;
import org.junit.jupiter.api.Test;

class PackingProblemTest {
    /** Any two items fit a host and no three do. */
    private static final Instance PAIRS = new Instance(new long[] {100}, new long[][] {{34}, {35}, {36}, {37}, {38}});

    @Test
    void roundZeroCountsTheLargestConflictGroup() {
        Instance instance =
                new Instance(new long[] {100}, new long[][] {{1}, {2}, {3}, {4}}, new int[][] {{7}, {2, 7}, {7}, {2}});
        assertThat(new PackingProblem(PackingRecords.toRecord(instance))
                        .createInitialState()
                        .state()
                        .lowerBound())
                .isEqualTo(3);
    }

    @Test
    void overloadedSolutionIsRefused() {
        PackingProblem problem = new PackingProblem(PackingRecords.toRecord(PAIRS));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> problem.checkSolution(new Solution(
                        2,
                        PackingRecords.toRecord(new Placement(new int[] {0, 0, 0, 1, 1}))
                                .toByteString())))
                .withMessageContaining("infeasible");
    }

    @Test
    void nodeLeavesAnUnfinishedPricingTreeToTheFrontier() {
        PackingProblem problem =
                new PackingProblem(PackingRecords.toRecord(RandomInstances.create(3, 40, 5, 1000, 3)).toBuilder()
                        .setHeuristicsDisabled(true)
                        .build());
        SearchTask task = problem.createTask(problem.createInitialState().state(), 1);

        OpenSubtree node;
        MainTreeResult result = new MainTreeResult(List.of(), List.of(new OpenSubtree(Subtree.ROOT, 0)), List.of(), 0);
        do {
            node = result.open().get(0);
            result = task.searchMainTree(node, new WorkBudget(1), CertificateSink.DISCARD);
        } while (result.boundTrees().isEmpty());

        assertThat(result.closed()).isEmpty();
        assertThat(result.open()).containsExactly(new OpenSubtree(node.subtree(), 1));
        assertThat(result.boundTrees())
                .extracting(BoundTree::nodePath)
                .containsExactly(node.subtree().path());
    }

    @Test
    void firstRoundAsksForUnderOneWorkerSecondOfALargeCluster() {
        PackingProblem problem =
                new PackingProblem(PackingRecords.toRecord(RandomInstances.create(1, 1000, 5, 1000, 10)));
        RoundRequest request = problem.planRound(
                problem.createInitialState().state(),
                new FrontierSummary(1, List.of()),
                new RoundLimits(1, 400, 0, WorkBudget.UNITS_PER_SECOND));
        assertThat(request.budget() * request.heuristics().size()).isBetween(1L, WorkBudget.UNITS_PER_SECOND);
    }
}
