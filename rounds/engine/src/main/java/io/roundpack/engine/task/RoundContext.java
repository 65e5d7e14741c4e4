package io.roundpack.engine.task;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.roundpack.batch.TaskOutput;
import io.roundpack.engine.proto.RoundInput;
import io.roundpack.engine.proto.SolutionRecord;
import io.roundpack.engine.proto.TaskInput;
import io.roundpack.engine.proto.TaskResult;
import io.roundpack.engine.tree.OpenRange;
import io.roundpack.engine.tree.TreeRecords;
import io.roundpack.search.BoundTree;
import io.roundpack.search.CertificateSink;
import io.roundpack.search.SearchProblem;
import io.roundpack.search.SearchState;
import io.roundpack.search.SearchTask;
import io.roundpack.search.Solution;
import io.roundpack.search.WorkBudget;
import io.roundpack.store.BlobId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * The decoded {@link RoundInput}.
 *
 * @param trees the bound trees that the round searches, by id
 */
public record RoundContext(SearchProblem problem, SearchState state, Map<Integer, BoundTree> trees) {
    /** A task may exceed its budget by this fraction, to save a round. */
    private static final int ROOT_PROOF_DIVISOR = 4;

    /** Runs the task of {@code inputBytes}, a {@link TaskInput}. */
    public TaskOutput runTask(ByteString inputBytes, CertificateSink certificates) throws IOException {
        TaskInput input = TaskInput.parseFrom(inputBytes);
        SearchTask task = problem.createTask(state, input.getSeed());
        WorkBudget budget = new WorkBudget(input.getBudget());
        TaskResult.Builder result =
                TaskResult.newBuilder().setTaskId(BlobId.hashContent(inputBytes).bytes());
        if (input.hasSubtrees()) {
            int treeId = input.getSubtrees().getTreeId();
            RangeSearcher searcher = treeId == OpenRange.MAIN_TREE_ID
                    ? new MainTreeSearcher(task, certificates, result)
                    : new BoundTreeSearcher(task, requireNonNull(trees.get(treeId)), result);
            List<OpenRange> inputs = TreeRecords.decodeOpenRanges(input.getSubtrees());
            new SliceScheduler(searcher, inputs, budget)
                    .searchInputs(input)
                    .ifPresent(covers -> result.setCovers(TreeRecords.encodeCovers(inputs, covers)));
        } else {
            task.runHeuristic(input.getHeuristic(), budget);
            if (input.getMayCloseRoot()) {
                WorkBudget proofBudget = new WorkBudget(input.getBudget() / ROOT_PROOF_DIVISOR);
                result.setNodeCount(task.closeRoot(
                        proofBudget, new MainTreeSearcher(task, certificates, result)::acceptCertificate));
                budget.charge(proofBudget.getUsed());
            }
        }
        task.getImprovedSolution().ifPresent(solution -> {
            // The merge checks it too, but a failure there would stop the run instead of one task.
            problem.checkSolution(solution);
            result.setImprovedSolution(encodeSolution(solution));
        });
        return new TaskOutput(
                result.setWorkUnits(budget.getUsed()).build().toByteString(),
                task.getSummary(),
                Duration.ofNanos(budget.getUsed()));
    }

    public static SolutionRecord encodeSolution(Solution solution) {
        return SolutionRecord.newBuilder()
                .setObjective(solution.objective())
                .setContent(solution.content())
                .build();
    }

    public static Solution decodeSolution(SolutionRecord record) {
        return new Solution(record.getObjective(), record.getContent());
    }
}
