package io.roundpack.batch.slurm;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.roundpack.batch.Attempt;
import io.roundpack.batch.CombineTree;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.JobResult.Status;
import io.roundpack.batch.ResultVotes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a job that {@link Job#needsConfirmation} as a sequence of passes. The first runs every task anywhere. Slurm
 * excludes nodes for a whole array, so each later pass repeats the tasks of half the nodes on the others.
 */
final class ConfirmedJob {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConfirmedJob.class);

    /** Runs an ordinary job. Slurm may ignore {@code excludedNodes}. */
    interface PassRunner {
        SlurmJobResult runPass(Job job, List<String> excludedNodes) throws IOException, InterruptedException;
    }

    private final Job job;
    private final List<ResultVotes> votesByTask;
    private final List<Optional<ByteString>> results;
    private final Map<CombineTree.Node, ByteString> summaries = new HashMap<>();
    private final List<Attempt> attempts = new ArrayList<>();
    private final Set<String> knownNodes = new TreeSet<>();

    ConfirmedJob(Job job) {
        this.job = job;
        votesByTask =
                Stream.generate(ResultVotes::new).limit(job.tasks().size()).toList();
        results = new ArrayList<>(Collections.nCopies(job.tasks().size(), Optional.empty()));
    }

    JobResult runJob(PassRunner runner) throws IOException, InterruptedException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        Status status = Status.COMPLETE;
        while (status == Status.COMPLETE && results.contains(Optional.<ByteString>empty())) {
            Set<String> excludedNodes = selectExcludedNodes();
            List<Integer> taskIndexes = streamOpenTasks()
                    .filter(index ->
                            excludedNodes.containsAll(votesByTask.get(index).getMachines()))
                    .toList();
            Job pass = job.withTasks(taskIndexes.stream().map(job.tasks()::get).toList())
                    .withTimeLimit(job.timeLimit().minus(stopwatch.elapsed()));
            SlurmJobResult result = runner.runPass(pass, List.copyOf(excludedNodes));
            status = result.result().status();
            if (status == Status.COMPLETE && !recordVotes(taskIndexes, result)) {
                status = Status.INCOMPLETE;
            }
        }
        return new JobResult(status, List.copyOf(results), summaries, attempts, stopwatch.elapsed());
    }

    private Stream<Integer> streamOpenTasks() {
        return IntStream.range(0, results.size())
                .filter(index -> results.get(index).isEmpty())
                .boxed();
    }

    /** Returns the nodes of the first open task, and of further ones while that leaves half of the known nodes. */
    private Set<String> selectExcludedNodes() {
        Set<String> nodes = new TreeSet<>();
        streamOpenTasks().map(index -> votesByTask.get(index).getMachines()).forEachOrdered(voters -> {
            if (nodes.isEmpty() || 2 * Sets.union(nodes, voters).size() <= knownNodes.size() + 1) {
                nodes.addAll(voters);
            }
        });
        return nodes;
    }

    /** Returns whether any task has run on a node that is new to it. */
    private boolean recordVotes(List<Integer> taskIndexes, SlurmJobResult pass) {
        boolean hasNewVote = false;
        for (int passIndex = 0; passIndex < taskIndexes.size(); passIndex++) {
            int taskIndex = taskIndexes.get(passIndex);
            ResultVotes votes = votesByTask.get(taskIndex);
            String node = pass.nodeByTask().get(passIndex);
            if (node.isEmpty() || votes.getMachines().contains(node)) {
                continue;
            }
            hasNewVote = true;
            knownNodes.add(node);
            ByteString result = pass.result().results().get(passIndex).orElseThrow();
            ByteString summary =
                    pass.result().summaries().getOrDefault(CombineTree.Node.ofTask(passIndex), ByteString.EMPTY);
            ByteString checksum = AttemptTracker.computeChecksum(result, summary);
            if (votes.addVote(node, checksum)) {
                results.set(taskIndex, Optional.of(result));
                summaries.put(CombineTree.Node.ofTask(taskIndex), summary);
                votes.listDissentingMachines(checksum)
                        .forEach(faultyNode -> LOGGER.warn(
                                "Node {} returned another output for task {} than two other nodes",
                                faultyNode,
                                taskIndex));
            }
        }
        pass.result()
                .attempts()
                .forEach(attempt -> attempts.add(attempt.withTaskIndex(taskIndexes.get(attempt.taskIndex()))));
        return hasNewVote;
    }
}
