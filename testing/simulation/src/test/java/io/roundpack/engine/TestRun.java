package io.roundpack.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.roundpack.engine.merge.CertificateChecker;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.engine.testing.InterceptedBackend;
import io.roundpack.engine.testing.SyntheticProblem;
import io.roundpack.engine.testing.SyntheticTree;
import io.roundpack.search.Refinement;
import io.roundpack.search.SearchProblem;
import io.roundpack.store.InMemoryRunStore;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** One run of a problem on an in-memory store, which several drivers may continue in turn. */
final class TestRun {
    final InMemoryRunStore store = new InMemoryRunStore();
    final CommittedRun committed = new CommittedRun(store);
    final SearchTaskFunction function;
    final RunOptions options;

    TestRun(SearchProblem problem, int slotCount, PlanningOptions planning) {
        function = new SearchTaskFunction("test", definition -> problem);
        options = new RunOptions(ByteString.EMPTY, 1, slotCount, planning);
    }

    TestRun(SearchProblem problem, Refinement refinement, int slotCount, PlanningOptions planning) {
        function = new SearchTaskFunction(
                "test",
                definition -> problem,
                definition -> CertificateChecker.ACCEPT_ALL,
                definition -> Optional.of(refinement));
        options = new RunOptions(ByteString.EMPTY, 1, slotCount, planning);
    }

    /** Returns a run on a tree that is too large to finish. */
    static TestRun createEndless(int slotCount, PlanningOptions planning) {
        SyntheticTree tree = new SyntheticTree.KnownSize(1, 1L << 50, 8, 100);
        return new TestRun(new SyntheticProblem(tree, 1000, SyntheticProblem.Strategy.MAIN_TREE), slotCount, planning);
    }

    /** Returns a small run in which every subtree crosses many rounds. */
    static TestRun createMixed(SyntheticTree tree) {
        return new TestRun(
                new SyntheticProblem(tree, 1000, SyntheticProblem.Strategy.MIXED),
                4,
                PlanningOptions.DEFAULT.withBudgetRange(1000, 8000));
    }

    RunDriver createDriver(InProcessBackend.Faults faults) {
        return new InProcessBackend(function, options.slotCount(), faults).createDriver(store);
    }

    RunDriver createDriver(int workerCount, InterceptedBackend.Interceptor interceptor) {
        InProcessBackend backend = new InProcessBackend(function, workerCount, InProcessBackend.Faults.NONE);
        return new RunDriver(
                "test", store, new InterceptedBackend(backend, interceptor), function, backend.getTicker());
    }

    RunOutcome runRounds(InProcessBackend.Faults faults, RunLimits limits) throws IOException, InterruptedException {
        return createDriver(faults).startRun(options, limits, report -> {});
    }

    RunOutcome runUntilRound(int maxRound) throws IOException, InterruptedException {
        return runRounds(InProcessBackend.Faults.NONE, RunLimits.NONE.withMaxRound(maxRound));
    }

    RunOutcome runUntilOptimal() throws IOException, InterruptedException {
        RunOutcome outcome = runUntilRound(100_000);
        assertThat(outcome.stopReason()).isEqualTo(StopReason.OPTIMAL);
        return outcome;
    }

    List<RoundReport> readReports() throws IOException {
        return committed.readReports(0);
    }

    List<String> readDigests() throws IOException {
        return readReports().stream().map(RoundReport::stateDigest).toList();
    }
}
