package io.roundpack.packing.tasks;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.packing.hints.PoolRootPart;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.local.FirstFitDecreasing;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.records.packing.SolverParameters;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Any two of the 13 items fit a host and no three do, so the root's cuts prove 7 hosts. */
class PoolTreeTasksTest {
    @Test
    void rootThatRaisesTheBoundDelaysNoFurtherAttempt() {
        TaskContext task = runRootTask(6);

        assertThat(task.summary.getProposal().getCertificate().getBound()).isEqualTo(7);
        assertThat(task.summary.hasPoolTree()).isFalse();
    }

    @Test
    void rootThatProvesOnlyTheKnownBoundCountsAsAFailedAttempt() {
        assertThat(runRootTask(7).summary.getPoolTree().getAttemptedTarget()).isEqualTo(8);
    }

    private static TaskContext runRootTask(int lowerBound) {
        long[][] demands = new long[13][];
        Arrays.setAll(demands, item -> new long[] {35 + item});
        PackingNode root = new RootTypes(new Instance(new long[] {100}, demands)).getNode();
        TaskContext task = new TaskContext(
                root,
                SolverParameters.getDefaultInstance(),
                SearchHints::getDefaultInstance,
                new Incumbent(FirstFitDecreasing.packItems(root), lowerBound),
                new SeededRandom(1));
        new PoolTreeTasks()
                .runTask(
                        TaskInput.newBuilder()
                                .setPoolTree(PoolRootPart.newBuilder().setTarget(8))
                                .build(),
                        task,
                        new WorkBudget(WorkBudget.UNITS_PER_SECOND));
        return task;
    }
}
