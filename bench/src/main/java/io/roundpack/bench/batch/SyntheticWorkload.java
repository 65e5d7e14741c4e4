package io.roundpack.bench.batch;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.Task;
import io.roundpack.batch.TaskFunction;
import io.roundpack.batch.TaskOutput;
import io.roundpack.store.Blob;
import io.roundpack.store.BlobReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Jobs with the task durations and payload sizes of a round, whose tasks compute nothing.
 *
 * @param taskShares the durations of the tasks of one slot, as shares of {@code slotSeconds}
 */
record SyntheticWorkload(
        int slotCount, double slotSeconds, List<Double> taskShares, int sharedInputBytes, int summaryBytes)
        implements TaskFunction {
    /** A tree search: tasks of decreasing size. */
    static final List<Double> EIGHT_TASKS_PER_SLOT = List.of(0.35, 0.228, 0.148, 0.096, 0.062, 0.04, 0.038, 0.038);
    /** A round of heuristics. */
    static final List<Double> ONE_TASK_PER_SLOT = List.of(1.0);

    private static final int TASK_BYTES = 600;
    private static final ByteString PADDING = ByteString.copyFrom(new byte[8 << 20]);

    Job createJob(String owner, int round, Duration timeLimit) {
        List<Task> tasks = new ArrayList<>();
        for (double share : taskShares) {
            long nanos = (long) (share * slotSeconds * 1e9);
            for (int slot = 0; slot < slotCount; slot++) {
                ByteString input = encodeLong(nanos).concat(encodeLong(round)).concat(encodeLong(tasks.size()));
                tasks.add(new Task(addPadding(input, TASK_BYTES), Duration.ofNanos(nanos)));
            }
        }
        Blob sharedInput = Blob.of(addPadding(encodeLong(round), sharedInputBytes));
        return new Job(owner, 1, getCodeVersion(), tasks, List.of(sharedInput), ByteString.EMPTY, timeLimit);
    }

    /** Returns the work of the complete tasks, in seconds on the reference core. */
    static double sumWorkSeconds(JobResult result) {
        return result.results().stream()
                .flatMap(Optional::stream)
                .mapToDouble(input -> decodeNanos(input) / 1e9)
                .sum();
    }

    @Override
    public String getCodeVersion() {
        return "synthetic";
    }

    @Override
    public TaskOutput runTask(ByteString input, BlobReader sharedInputs) {
        ByteString summary = summaryBytes == 0 ? ByteString.EMPTY : addPadding(input, summaryBytes);
        return new TaskOutput(input, summary, Duration.ofNanos(decodeNanos(input)));
    }

    @Override
    public ByteString combineSummaries(ByteString input, List<ByteString> summaries, BlobReader sharedInputs) {
        return encodeLong(summaries.size()).concat(summaries.get(0));
    }

    private static ByteString encodeLong(long value) {
        return ByteString.copyFrom(Longs.toByteArray(value));
    }

    private static long decodeNanos(ByteString input) {
        return Longs.fromByteArray(input.substring(0, Long.BYTES).toByteArray());
    }

    private static ByteString addPadding(ByteString prefix, int byteCount) {
        return prefix.concat(PADDING.substring(0, byteCount));
    }
}
