package io.roundpack.service.master;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.roundpack.batch.Attempt;
import io.roundpack.batch.CombineTree;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.Task;
import io.roundpack.service.proto.LeasedJob;
import io.roundpack.service.proto.LeasedJobResult;
import io.roundpack.store.Blob;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Converts jobs and their results for the calls between a leased driver and the leader. */
final class LeasedJobs {
    private LeasedJobs() {}

    static LeasedJob encodeJob(Job job) {
        return LeasedJob.newBuilder()
                .setOwner(job.owner())
                .setEpoch(job.epoch())
                .setCodeVersion(job.codeVersion())
                .addAllTaskInputs(Lists.transform(job.tasks(), Task::input))
                .addAllTaskNanos(Lists.transform(
                        job.tasks(), task -> task.expectedDuration().toNanos()))
                .addAllSharedInputs(Lists.transform(job.sharedInputs(), Blob::content))
                .setCombineInput(job.combineInput())
                .setTimeLimitNanos(job.timeLimit().toNanos())
                .setStalledNanos(job.stalledWork().toNanos())
                .build();
    }

    static Job decodeJob(LeasedJob job) {
        List<Task> tasks = new ArrayList<>();
        for (int index = 0; index < job.getTaskInputsCount(); index++) {
            tasks.add(new Task(job.getTaskInputs(index), Duration.ofNanos(job.getTaskNanos(index))));
        }
        return new Job(
                        job.getOwner(),
                        job.getEpoch(),
                        job.getCodeVersion(),
                        tasks,
                        Lists.transform(job.getSharedInputsList(), Blob::of),
                        job.getCombineInput(),
                        Duration.ofNanos(job.getTimeLimitNanos()))
                .withStalledWork(Duration.ofNanos(job.getStalledNanos()));
    }

    static LeasedJobResult encodeResult(JobResult result) {
        LeasedJobResult.Builder record = LeasedJobResult.newBuilder()
                .setStatus(result.status().name())
                .setElapsedNanos(result.elapsed().toNanos());
        for (int index = 0; index < result.results().size(); index++) {
            if (result.results().get(index).isPresent()) {
                record.addResultsBuilder()
                        .setIndex(index)
                        .setContent(result.results().get(index).orElseThrow());
            }
        }
        result.summaries()
                .forEach((node, content) -> record.addSummariesBuilder()
                        .setLevel(node.level())
                        .setIndex(node.index())
                        .setContent(content));
        for (Attempt attempt : result.attempts()) {
            record.addAttemptsBuilder()
                    .setTaskIndex(attempt.taskIndex())
                    .setWorker(attempt.worker())
                    .addAllNanos(Lists.transform(
                            List.of(attempt.start(), attempt.end(), attempt.inputTime(), attempt.runTime()),
                            Duration::toNanos))
                    .setSpeculative(attempt.speculative())
                    .setOutcome(attempt.outcome().name())
                    .setError(attempt.error());
        }
        return record.build();
    }

    static JobResult decodeResult(LeasedJobResult record, int taskCount) {
        List<Optional<ByteString>> results = new ArrayList<>(Collections.nCopies(taskCount, Optional.empty()));
        record.getResultsList().forEach(output -> results.set(output.getIndex(), Optional.of(output.getContent())));
        Map<CombineTree.Node, ByteString> summaries = new HashMap<>();
        record.getSummariesList()
                .forEach(output ->
                        summaries.put(new CombineTree.Node(output.getLevel(), output.getIndex()), output.getContent()));
        List<Attempt> attempts = record.getAttemptsList().stream()
                .map(attempt -> {
                    List<Duration> times = Lists.transform(attempt.getNanosList(), Duration::ofNanos);
                    return new Attempt(
                            attempt.getTaskIndex(),
                            attempt.getWorker(),
                            times.get(0),
                            times.get(1),
                            times.get(2),
                            times.get(3),
                            attempt.getSpeculative(),
                            Attempt.Outcome.valueOf(attempt.getOutcome()),
                            attempt.getError());
                })
                .toList();
        return new JobResult(
                JobResult.Status.valueOf(record.getStatus()),
                results,
                summaries,
                attempts,
                Duration.ofNanos(record.getElapsedNanos()));
    }
}
