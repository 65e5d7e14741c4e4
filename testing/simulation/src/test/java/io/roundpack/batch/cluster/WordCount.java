package io.roundpack.batch.cluster;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.roundpack.batch.Attempt;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.Task;
import io.roundpack.batch.TaskFunction;
import io.roundpack.batch.TaskOutput;
import io.roundpack.batch.cluster.local.LocalWorkerProcess;
import io.roundpack.store.Blob;
import io.roundpack.store.BlobId;
import io.roundpack.store.BlobReader;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A job that has nothing to do with search: each task counts the words in one range of a shared text. */
class WordCount implements TaskFunction {
    private static final String CODE_VERSION = "word-count-1";
    private static final int WORD_BYTES = 200;
    /** Makes the summaries of a job of 100 tasks too large to be sent inline. */
    private static final int WORDS_PER_TASK = 300;

    private static final int VOCABULARY_SIZE = 1000;

    public static void main(String[] arguments) throws IOException {
        LocalWorkerProcess.runWorker(WordCount::new);
    }

    static Job createJob(long epoch, int taskCount, Duration timeLimit) {
        Blob text = Blob.of(ByteString.copyFromUtf8(new Random(epoch)
                .ints((long) taskCount * WORDS_PER_TASK, VOCABULARY_SIZE, 2 * VOCABULARY_SIZE)
                .mapToObj(number -> number + "x".repeat(WORD_BYTES - 5) + " ")
                .collect(joining())));
        List<Task> tasks = IntStream.range(0, taskCount)
                .mapToObj(index -> text.id().bytes().concat(ByteString.copyFromUtf8(Integer.toString(index))))
                .map(input -> new Task(input, Duration.ofMillis(10)))
                .toList();
        return new Job("word-count", epoch, CODE_VERSION, tasks, List.of(text), ByteString.EMPTY, timeLimit);
    }

    static void assertComplete(Job job, JobResult result) {
        assertThat(result.status()).isEqualTo(JobResult.Status.COMPLETE);
        assertThat(result.combineSummaries(WordCount::addCounts))
                .isEqualTo(countWords(job.sharedInputs().get(0).content()));
        assertThat(result.attempts())
                .filteredOn(attempt -> attempt.outcome() == Attempt.Outcome.SUCCEEDED)
                .hasSameSizeAs(job.tasks());
    }

    @Override
    public String getCodeVersion() {
        return CODE_VERSION;
    }

    @Override
    public TaskOutput runTask(ByteString input, BlobReader sharedInputs) throws IOException, InterruptedException {
        ByteString text = sharedInputs.readBlob(new BlobId(input.substring(0, BlobId.BYTE_COUNT)));
        int offset = Integer.parseInt(input.substring(BlobId.BYTE_COUNT).toStringUtf8()) * WORDS_PER_TASK * WORD_BYTES;
        return new TaskOutput(
                ByteString.EMPTY, countWords(text.substring(offset, offset + WORDS_PER_TASK * WORD_BYTES)));
    }

    @Override
    public ByteString combineSummaries(ByteString input, List<ByteString> summaries, BlobReader sharedInputs) {
        return addCounts(summaries);
    }

    private static ByteString countWords(ByteString text) {
        Map<String, Integer> counts = new TreeMap<>();
        Splitter.on(' ')
                .omitEmptyStrings()
                .split(text.toStringUtf8())
                .forEach(word -> counts.merge(word, 1, Integer::sum));
        return formatCounts(counts);
    }

    private static ByteString addCounts(List<ByteString> summaries) {
        Map<String, Integer> counts = new TreeMap<>();
        for (ByteString summary : summaries) {
            Splitter.on(' ')
                    .withKeyValueSeparator('=')
                    .split(summary.toStringUtf8())
                    .forEach((word, count) -> counts.merge(word, Integer.parseInt(count), Integer::sum));
        }
        return formatCounts(counts);
    }

    private static ByteString formatCounts(Map<String, Integer> counts) {
        return ByteString.copyFromUtf8(
                counts.entrySet().stream().map(Object::toString).collect(joining(" ")));
    }
}
