package io.roundpack.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.engine.testing.SyntheticProblem;
import io.roundpack.engine.testing.SyntheticTree;
import io.roundpack.engine.tree.ClosedRange;
import io.roundpack.engine.tree.NodeRange;
import io.roundpack.engine.tree.SubtreeListReader;
import io.roundpack.engine.tree.TreePath;
import io.roundpack.engine.tree.TreeRecords;
import io.roundpack.records.ledger.BlobReference;
import io.roundpack.records.ledger.BoundTreeEnd;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.ledger.RoundLedger;
import io.roundpack.records.ledger.TaskRecord;
import io.roundpack.store.BlobId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SearchCompletenessTest {
    @ParameterizedTest
    @ValueSource(doubles = {1, 1e4, 1e6})
    void everyNodeOfTheMainTreeIsCountedExactlyOnce(double skew) throws Exception {
        TestRun run = createKnownSizeRun(skew, SyntheticProblem.Strategy.MAIN_TREE, PlanningOptions.DEFAULT);

        RoundReport last = run.runUntilOptimal().lastRound();

        assertThat(last.mainNodeCount()).isEqualTo(1_000_000_007);
        assertThat(last.openSubtreeCount()).isZero();
        assertThat(last.round()).isGreaterThan(3);
    }

    @Test
    void everyNodeOfABoundTreeIsCountedExactlyOnceDespiteFailedTasks() throws Exception {
        TestRun run = createKnownSizeRun(1e4, SyntheticProblem.Strategy.BOUND_TREE, PlanningOptions.DEFAULT);

        RunOutcome outcome = run.runRounds(new InProcessBackend.Faults(1, 0.5, 0.2, 0.05), RunLimits.NONE);

        assertThat(outcome.stopReason()).isEqualTo(StopReason.OPTIMAL);
        assertThat(outcome.lastRound().boundNodeCount())
                .as("all nodes but the root")
                .isEqualTo(1_000_000_006);
        assertThat(run.readReports()).anyMatch(RoundReport::cutShort);
        assertThat(run.committed
                        .readRootCertificate(outcome.lastRound().round())
                        .getBound())
                .isEqualTo(1);
    }

    @Test
    void aFrontierLimitShrinksTheFrontierAndDropsNoSubtree() throws Exception {
        TestRun unlimited = createKnownSizeRun(100, SyntheticProblem.Strategy.MAIN_TREE, PlanningOptions.DEFAULT);
        TestRun limited = createKnownSizeRun(
                100, SyntheticProblem.Strategy.MAIN_TREE, PlanningOptions.DEFAULT.withFrontierByteLimit(8000));

        unlimited.runUntilOptimal();
        assertThat(limited.runUntilOptimal().lastRound().mainNodeCount()).isEqualTo(1_000_000_007);

        assertThat(unlimited.readReports()).anyMatch(report -> report.frontierBytes() > 8000);
        assertThat(limited.readReports()).allMatch(report -> report.frontierBytes() <= 8000);
    }

    @Test
    void theBoundsEncloseTheEnumeratedOptimumInEveryRoundAndNeverGetWorse() throws Exception {
        Set<BoundTreeEnd.Outcome> outcomes = new HashSet<>();
        int pruningCount = 0;
        for (int seed = 0; seed < 300; seed++) {
            var tree = new SyntheticTree.RandomCosts(seed, 3 + seed % 6, 2 + seed % 2, 10);
            TestRun run = TestRun.createMixed(tree);

            RunOutcome outcome = run.runRounds(new InProcessBackend.Faults(seed, 0.2, 0.1, 0.02), RunLimits.NONE);

            assertThat(outcome.incumbent().objective()).as("seed %s", seed).isEqualTo(tree.computeOptimum());
            assertThat(outcome.lastRound().lowerBound())
                    .isEqualTo(outcome.incumbent().objective());
            List<RoundReport> reports = run.readReports();
            assertThat(reports).extracting(RoundReport::lowerBound).isSorted();
            assertThat(reports)
                    .extracting(report -> -report.incumbentObjective())
                    .isSorted();
            for (RoundReport report : reports) {
                RoundLedger ledger = run.committed.readLedger(report.round());
                ledger.getEndedTreesList().forEach(end -> outcomes.add(end.getOutcome()));
                pruningCount += ledger.getPruningTreeIdsCount();
            }
        }
        assertThat(outcomes).as("the cases reach every end of a bound tree").hasSize(3);
        assertThat(pruningCount).isPositive();
    }

    @Test
    void aReplayCertifiesEachNodeThatItsTaskClosed() throws Exception {
        TestRun run = TestRun.createMixed(new SyntheticTree.RandomCosts(5, 10, 3, 20));
        int lastRound = run.runUntilOptimal().lastRound().round();

        int replayCount = 0;
        for (int round = 1; round <= lastRound; round++) {
            for (TaskRecord task : run.committed.readLedger(round).getTasksList()) {
                if (task.hasClosed()) {
                    List<NodeCertificate> stream = new ArrayList<>();
                    run.function.replayTask(run.committed.readManifest(round - 1), task, run.store, stream::add);
                    List<NodeRange> closed = new ArrayList<>();
                    for (var reader = new SubtreeListReader(task.getClosed()); reader.hasNext(); ) {
                        closed.add(reader.readRange());
                    }
                    assertThat(describeUnion(Lists.transform(stream, SearchCompletenessTest::getNode)))
                            .isEqualTo(describeUnion(closed));
                    replayCount++;
                }
            }
        }
        assertThat(replayCount).isGreaterThan(10);
    }

    @Test
    void segmentsThatARoundDoesNotSearchAreKeptByReference() throws Exception {
        TestRun run = TestRun.createEndless(64, PlanningOptions.DEFAULT);
        run.runUntilRound(20);

        List<BlobReference> segments = run.committed.readManifest(20).getFrontierList();
        BlobReference rightmost = segments.get(segments.size() - 2);

        assertThat(run.committed.readManifest(19).getFrontierList()).contains(rightmost);
        assertThat(run.store.readCommit(20).blobIds()).doesNotContain(new BlobId(rightmost.getSha256()));
    }

    private static NodeRange getNode(NodeCertificate certificate) {
        return new NodeRange(TreePath.fromSteps(TreeRecords.decodePath(certificate.getNodeList())), 1);
    }

    private static String describeUnion(List<NodeRange> ranges) {
        List<ClosedRange> sorted = ranges.stream()
                .sorted(Comparator.comparing(NodeRange::path, TreePath::compareDepthFirst))
                .map(range -> new ClosedRange(range, 0))
                .toList();
        return ClosedRange.coalesceRanges(sorted, 0).toString();
    }

    private static TestRun createKnownSizeRun(
            double skew, SyntheticProblem.Strategy strategy, PlanningOptions planning) {
        SyntheticTree tree = new SyntheticTree.KnownSize(7, 1_000_000_007, 8, skew);
        return new TestRun(new SyntheticProblem(tree, 1000, strategy), 16, planning);
    }
}
