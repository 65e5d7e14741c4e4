package io.roundpack.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.roundpack.batch.JobResult;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.proto.CoverList;
import io.roundpack.engine.proto.TaskResult;
import io.roundpack.engine.testing.SyntheticProblem;
import io.roundpack.engine.testing.SyntheticTree;
import io.roundpack.search.InitialState;
import io.roundpack.search.SearchProblem;
import io.roundpack.search.SearchState;
import io.roundpack.search.Solution;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A task result that would break the ledger fails the run before its round is committed. */
class InvalidResultTest {
    enum Defect {
        RESULT_OF_ANOTHER_TASK(IllegalStateException.class, "another task"),
        DROPPED_SUBTREE(IllegalStateException.class, "is invalid"),
        CLOSED_BELOW_THE_INCUMBENT(IllegalStateException.class, "below the incumbent"),
        SOLUTION_WITH_A_FALSE_OBJECTIVE(IllegalArgumentException.class, "is not a leaf");

        final Class<? extends RuntimeException> expectedType;
        final String expectedMessage;

        Defect(Class<? extends RuntimeException> expectedType, String expectedMessage) {
            this.expectedType = expectedType;
            this.expectedMessage = expectedMessage;
        }

        void plantDefect(TaskResult.Builder result) {
            CoverList.Builder covers = result.getCoversBuilder();
            switch (this) {
                case RESULT_OF_ANOTHER_TASK -> result.setTaskId(ByteString.EMPTY);
                case DROPPED_SUBTREE -> {
                    int last = covers.getOpenCountsCount() - 1;
                    covers.setOpenCounts(last, Math.max(0, covers.getOpenCounts(last) - 1));
                }
                case CLOSED_BELOW_THE_INCUMBENT -> covers.setBounds(0, 0);
                case SOLUTION_WITH_A_FALSE_OBJECTIVE ->
                    result.getImprovedSolutionBuilder().setObjective(0).setContent(ByteString.copyFrom(new byte[1000]));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 0, is not a leaf", "0, 1, exceeds the initial objective"})
    void falseInitialStateCommitsNothing(int objectiveError, int boundError, String expectedMessage) {
        SearchProblem correct = new SyntheticProblem(
                new SyntheticTree.RandomCosts(3, 10, 3, 20), 1000, SyntheticProblem.Strategy.MAIN_TREE);
        Solution leaf = correct.createInitialState().state().incumbent();
        InitialState initial = new InitialState(
                new SearchState(
                        new Solution(leaf.objective() + objectiveError, leaf.content()),
                        leaf.objective() + boundError,
                        ByteString.EMPTY),
                ByteString.EMPTY);
        SearchProblem problem = Reflection.newProxy(SearchProblem.class, (proxy, method, arguments) -> {
            if (method.getName().equals("checkSolution")) {
                correct.checkSolution((Solution) arguments[0]);
            }
            return method.getName().equals("createInitialState") ? initial : null;
        });
        TestRun run = new TestRun(problem, 1, PlanningOptions.DEFAULT);

        assertThatThrownBy(() -> run.runUntilRound(0)).hasMessageContaining(expectedMessage);
        assertThat(run.store.countCommits()).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void defectFailsTheRunAndCommitsNothing(Defect defect) throws Exception {
        TestRun run = TestRun.createEndless(1, PlanningOptions.DEFAULT.withBudgetRange(100_000, 100_000));
        RunDriver driver = run.createDriver(1, (backend, job) -> {
            JobResult clean = backend.runJob(job);
            TaskResult.Builder result =
                    TaskResult.parseFrom(clean.results().get(0).orElseThrow()).toBuilder();
            defect.plantDefect(result);
            List<Optional<ByteString>> results = new ArrayList<>(clean.results());
            results.set(0, Optional.of(result.build().toByteString()));
            return new JobResult(clean.status(), results, clean.summaries(), clean.attempts(), clean.elapsed());
        });

        assertThatThrownBy(() -> driver.startRun(run.options, RunLimits.NONE.withMaxRound(1), report -> {}))
                .isExactlyInstanceOf(defect.expectedType)
                .hasMessageContaining(defect.expectedMessage);
        assertThat(run.store.countCommits()).isEqualTo(1);
    }
}
