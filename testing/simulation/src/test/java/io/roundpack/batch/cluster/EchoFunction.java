package io.roundpack.batch.cluster;

import com.google.protobuf.ByteString;
import io.roundpack.batch.Job;
import io.roundpack.batch.Task;
import io.roundpack.batch.TaskFunction;
import io.roundpack.batch.TaskOutput;
import io.roundpack.store.BlobId;
import io.roundpack.store.BlobReader;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Returns each task's input as its result. A combined summary is a hash, so it changes with the order and the grouping
 * of the summaries.
 *
 * @param isFailing selects the inputs on which the function throws
 */
record EchoFunction(String codeVersion, Duration taskDuration, int summaryPaddingBytes, Predicate<String> isFailing)
        implements TaskFunction {
    static final EchoFunction DEFAULT = new EchoFunction("echo-1", Duration.ofSeconds(1), 0, input -> false);

    EchoFunction withFailures(Predicate<String> newIsFailing) {
        return new EchoFunction(codeVersion, taskDuration, summaryPaddingBytes, newIsFailing);
    }

    Job createJob(int taskCount) {
        return createJob("owner", 1, taskCount, Duration.ofHours(1));
    }

    Job createJob(String owner, long epoch, int taskCount, Duration timeLimit) {
        List<Task> tasks = IntStream.range(0, taskCount)
                .mapToObj(index -> new Task(ByteString.copyFromUtf8(Integer.toString(index)), taskDuration))
                .toList();
        return new Job(owner, epoch, codeVersion, tasks, List.of(), ByteString.EMPTY, timeLimit);
    }

    ByteString hashValues(List<ByteString> values) {
        return BlobId.hashContent(ByteString.copyFrom(values))
                .bytes()
                .concat(ByteString.copyFrom(new byte[summaryPaddingBytes]));
    }

    @Override
    public String getCodeVersion() {
        return codeVersion;
    }

    @Override
    public TaskOutput runTask(ByteString input, BlobReader sharedInputs) {
        if (isFailing.test(input.toStringUtf8())) {
            throw new IllegalStateException("planted failure");
        }
        return new TaskOutput(input, hashValues(List.of(input)), taskDuration);
    }

    @Override
    public ByteString combineSummaries(ByteString input, List<ByteString> summaries, BlobReader sharedInputs) {
        return hashValues(summaries);
    }
}
