package io.roundpack.bench.rounds;

import com.google.protobuf.ByteString;
import io.roundpack.batch.TaskFunction;
import io.roundpack.batch.TaskOutput;
import io.roundpack.engine.proto.TaskInput;
import io.roundpack.engine.proto.TaskResult;
import io.roundpack.store.BlobId;
import io.roundpack.store.BlobReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * Changes the tasks of one simulated machine, for two comparisons.
 *
 * @param budgetFactor the machine's speed, to turn work-unit budgets into wall-clock budgets; otherwise 1
 * @param summaryByteCount the size of the summaries of each task, which the merge must reduce
 */
record TaskVariant(TaskFunction function, double budgetFactor, int summaryByteCount) implements TaskFunction {
    @Override
    public String getCodeVersion() {
        return function.getCodeVersion();
    }

    @Override
    public TaskOutput runTask(ByteString input, BlobReader sharedInputs) throws IOException, InterruptedException {
        TaskInput.Builder scaled = TaskInput.parseFrom(input).toBuilder();
        scaled.setBudget((long) (scaled.getBudget() * budgetFactor));
        TaskOutput output = function.runTask(scaled.build().toByteString(), sharedInputs);
        ByteString taskId = BlobId.hashContent(input).bytes();
        return new TaskOutput(
                TaskResult.parseFrom(output.result()).toBuilder()
                        .setTaskId(taskId)
                        .build()
                        .toByteString(),
                ByteString.copyFrom(Arrays.copyOf(taskId.toByteArray(), summaryByteCount)),
                output.referenceDuration());
    }

    @Override
    public ByteString combineSummaries(ByteString input, List<ByteString> summaries, BlobReader sharedInputs) {
        return summaries.get(0);
    }
}
