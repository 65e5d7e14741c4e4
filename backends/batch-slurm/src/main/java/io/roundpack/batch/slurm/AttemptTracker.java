package io.roundpack.batch.slurm;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.roundpack.batch.Attempt;
import io.roundpack.batch.Attempt.Outcome;
import io.roundpack.batch.AttemptPolicy;
import io.roundpack.batch.CombineTree;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.Task;
import io.roundpack.batch.TaskOutput;
import io.roundpack.batch.slurm.JobDirectory.Claim;
import io.roundpack.batch.slurm.proto.AttemptOutput;
import io.roundpack.store.BlobId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The attempts of one job under the {@link AttemptPolicy}. No I/O; times count from the submission. */
final class AttemptTracker {
    /** Each element is a new JVM on any node, so its speed is unknown. This is that of a slow machine. */
    private static final double PREDICTED_SLOWDOWN = 2;
    /** A duplicate costs a new array, so it is for clear stragglers: Slurm takes minutes to notice a hung node. */
    private static final double MIN_SPECULATION_GAIN_NANOS = 20e9;

    private final List<Task> tasks;
    private final List<List<AttemptState>> attemptsByTask = new ArrayList<>();
    private final Map<Integer, TaskOutput> outputs = new HashMap<>();
    private final NodeFaults nodeFaults;
    private final Set<String> failedNodes = new TreeSet<>();
    private final Set<String> successfulNodes = new HashSet<>();
    /** The nodes that count as faulty although no other has succeeded. */
    private final Set<String> blamedNodes = new HashSet<>();

    private boolean hasMismatch;

    private static final class AttemptState {
        private final AttemptId id;
        private final boolean speculative;
        /** Null while the attempt is queued. */
        private @Nullable ElementId element;
        /** Null while the attempt is queued or running. A lost attempt may still deliver an output. */
        private @Nullable Outcome outcome;
        /** Null until the output has been read. */
        private @Nullable Duration runTime;

        private Duration start = Duration.ZERO;
        private Duration end = Duration.ZERO;
        private String error = "";
        private String node = "";

        AttemptState(AttemptId id, boolean speculative) {
            this.id = id;
            this.speculative = speculative;
        }

        void recordOutcome(Outcome newOutcome, String newError, Duration now) {
            outcome = newOutcome;
            error = newError;
            end = now;
        }

        Attempt toAttempt(Duration now) {
            Duration endTime = outcome == null ? now : end;
            return new Attempt(
                    id.taskIndex(),
                    String.valueOf(element),
                    start,
                    endTime,
                    Duration.ZERO,
                    runTime == null ? endTime.minus(start) : runTime,
                    speculative,
                    outcome == null ? Outcome.CANCELLED : outcome,
                    error);
        }
    }

    AttemptTracker(List<Task> tasks, NodeFaults nodeFaults) {
        this.nodeFaults = nodeFaults;
        this.tasks = tasks;
        tasks.forEach(task -> attemptsByTask.add(new ArrayList<>()));
    }

    /** Returns the first attempts, retries and speculative attempts that the caller must now enqueue. */
    List<AttemptId> createAttempts(Duration now) {
        List<AttemptId> created = new ArrayList<>();
        for (int taskIndex = 0; taskIndex < tasks.size(); taskIndex++) {
            List<AttemptState> attempts = attemptsByTask.get(taskIndex);
            List<AttemptState> unfinished =
                    attempts.stream().filter(attempt -> attempt.outcome == null).toList();
            if (mayAttempt(taskIndex)
                    && unfinished.size() < AttemptPolicy.MAX_ACTIVE_ATTEMPTS_PER_TASK
                    && unfinished.stream().allMatch(attempt -> isStraggler(attempt, now))) {
                AttemptId id = new AttemptId(taskIndex, attempts.size());
                attempts.add(new AttemptState(id, !unfinished.isEmpty()));
                created.add(id);
            }
        }
        return created;
    }

    private boolean mayAttempt(int taskIndex) {
        List<String> faultyNodes = attemptsByTask.get(taskIndex).stream()
                .filter(attempt -> attempt.outcome == Outcome.FAILED)
                .map(attempt -> attempt.node)
                .filter(this::isFaulty)
                .toList();
        // A faulty node can fail any number of attempts within seconds, so it counts as one loss.
        return !outputs.containsKey(taskIndex)
                && countAttempts(taskIndex, Outcome.CANCELLED) == 0
                && AttemptPolicy.allowsRetry(
                        countAttempts(taskIndex, Outcome.FAILED) - faultyNodes.size(),
                        countAttempts(taskIndex, Outcome.LOST)
                                + Set.copyOf(faultyNodes).size());
    }

    /** Returns the nodes with a failure and no success, if an attempt has succeeded elsewhere. */
    List<String> listFaultyNodes() {
        return successfulNodes.isEmpty()
                ? List.of()
                : failedNodes.stream().filter(this::isFaulty).toList();
    }

    List<String> listBlamedNodes() {
        return blamedNodes.stream().filter(this::isFaulty).toList();
    }

    /** Returns the nodes with a failure and no success that are neither of these. Only an attempt elsewhere can show whether the tasks are at fault. */
    List<String> listUnprovenNodes() {
        return failedNodes.stream()
                .filter(node -> !node.isEmpty() && !successfulNodes.contains(node) && !isFaulty(node))
                .toList();
    }

    /** Counts the failures on {@code nodes} against them, so that their tasks get further attempts. */
    void blameNodes(List<String> nodes) {
        blamedNodes.addAll(nodes);
    }

    private boolean isFaulty(String node) {
        return !node.isEmpty()
                && !successfulNodes.contains(node)
                && (!successfulNodes.isEmpty() || blamedNodes.contains(node));
    }

    private int countAttempts(int taskIndex, Outcome outcome) {
        return (int) attemptsByTask.get(taskIndex).stream()
                .filter(attempt -> attempt.outcome == outcome)
                .count();
    }

    private boolean isStraggler(AttemptState attempt, Duration now) {
        double runNanos = PREDICTED_SLOWDOWN
                * (double) tasks.get(attempt.id.taskIndex()).expectedDuration().toNanos();
        double remainingNanos = AttemptPolicy.predictRemainingNanos(
                runNanos, (double) now.minus(attempt.start).toNanos());
        return attempt.element != null
                && remainingNanos > AttemptPolicy.MIN_SPECULATION_SPEEDUP * runNanos + MIN_SPECULATION_GAIN_NANOS;
    }

    /** Records that an element claimed an attempt, and returns whether that is new. */
    boolean recordClaim(Claim claim, Duration now) {
        AttemptState attempt = getAttempt(claim.attempt());
        if (attempt.element != null) {
            return false;
        }
        attempt.element = claim.element();
        attempt.start = now;
        return true;
    }

    /** Returns the first attempts that no element has claimed. */
    List<AttemptId> listUnstartedTasks() {
        return streamAttempts()
                .filter(attempt -> attempt.id.number() == 0 && attempt.element == null && attempt.outcome == null)
                .map(attempt -> attempt.id)
                .toList();
    }

    /** Abandons the task of {@code attempt}, which no element can claim any more. */
    void recordWithdrawal(AttemptId attempt, Duration now) {
        getAttempt(attempt).recordOutcome(Outcome.CANCELLED, "", now);
    }

    int countRunningAttempts() {
        return (int) streamAttempts()
                .filter(attempt -> attempt.element != null && attempt.outcome == null)
                .count();
    }

    /** Returns the elements that run an attempt. */
    Set<ElementId> listBusyElements() {
        return streamAttempts()
                .filter(attempt -> attempt.element != null && attempt.outcome == null)
                .map(attempt -> requireNonNull(attempt.element))
                .collect(Collectors.toSet());
    }

    boolean hasOutput(Claim claim) {
        return getAttempt(claim.attempt()).runTime != null;
    }

    void recordOutput(Claim claim, AttemptOutput output, String node, Duration now) {
        recordClaim(claim, now);
        AttemptState attempt = getAttempt(claim.attempt());
        attempt.runTime = Duration.ofNanos(output.getRunNanos());
        attempt.node = node;
        if (!output.getError().isEmpty()) {
            failedNodes.add(node);
            // On a node that completes other tasks of the job, an error is that of its task.
            if (!successfulNodes.contains(node)) {
                nodeFaults.recordFault(node);
            }
            attempt.recordOutcome(Outcome.FAILED, output.getError(), now);
            return;
        }
        successfulNodes.add(node);
        nodeFaults.recordSuccess(node);
        TaskOutput taskOutput = new TaskOutput(output.getResult(), output.getSummary());
        TaskOutput earlierOutput = outputs.putIfAbsent(attempt.id.taskIndex(), taskOutput);
        if (earlierOutput == null) {
            attempt.recordOutcome(Outcome.SUCCEEDED, "", now);
            return;
        }
        Optional<String> mismatch = AttemptPolicy.findMismatch(
                CombineTree.Node.ofTask(attempt.id.taskIndex()),
                computeChecksum(taskOutput.result(), taskOutput.summary()),
                computeChecksum(earlierOutput.result(), earlierOutput.summary()));
        hasMismatch |= mismatch.isPresent();
        attempt.recordOutcome(mismatch.isPresent() ? Outcome.FAILED : Outcome.DUPLICATE, mismatch.orElse(""), now);
    }

    static ByteString computeChecksum(ByteString result, ByteString summary) {
        return AttemptPolicy.computeChecksum(result, BlobId.hashContent(summary));
    }

    /** Returns {@link SlurmJobResult#nodeByTask}. */
    List<String> listResultNodes() {
        return attemptsByTask.stream()
                .map(attempts -> attempts.stream()
                        .filter(attempt -> attempt.outcome == Outcome.SUCCEEDED)
                        .map(attempt -> attempt.node)
                        .findFirst()
                        .orElse(""))
                .toList();
    }

    /** Marks running attempts as lost. {@code elements} must have been queried after their claims were recorded. */
    void recordElements(Map<ElementId, ElementStatus> elements, Duration now) {
        streamAttempts().forEach(attempt -> {
            if (attempt.element != null && attempt.outcome == null) {
                ElementStatus status = elements.getOrDefault(attempt.element, ElementStatus.UNLISTED);
                if (!status.isActive()) {
                    attempt.recordOutcome(
                            status.isPreempted() ? Outcome.PREEMPTED : Outcome.LOST,
                            "Slurm job " + attempt.element.jobId() + " is " + status + ".",
                            now);
                }
            }
            // An element is COMPLETING, which already loses its attempt, before it shows as FAILED.
            if (attempt.outcome == Outcome.LOST && attempt.node.isEmpty()) {
                ElementStatus status = elements.getOrDefault(attempt.element, ElementStatus.UNLISTED);
                if (status.hasFailed()) {
                    attempt.node = status.nodes();
                    nodeFaults.recordFault(attempt.node);
                }
            }
        });
    }

    /** Counts the queued and running attempts of tasks that have no result. */
    int countNeededAttempts() {
        return (int) streamAttempts()
                .filter(attempt -> attempt.outcome == null && !outputs.containsKey(attempt.id.taskIndex()))
                .count();
    }

    /** Returns the elements that run an overdue attempt of a task without a result. */
    List<ElementId> listStragglers(Duration now) {
        return streamAttempts()
                .filter(attempt -> attempt.outcome == null
                        && !outputs.containsKey(attempt.id.taskIndex())
                        && isStraggler(attempt, now))
                .map(attempt -> requireNonNull(attempt.element))
                .toList();
    }

    /** Returns the size of a further array. Stragglers do not count against {@code maxArraySize}, since they may never end. */
    int countMissingElements(int activeElementCount, int maxArraySize, Duration now) {
        int stragglerCount = listStragglers(now).size();
        int availableCount = activeElementCount - countSupersededAttempts() - stragglerCount;
        return Math.min(maxArraySize, countNeededAttempts() - stragglerCount) - Math.max(0, availableCount);
    }

    /** Counts the running attempts whose task has a result. Their elements cannot claim another attempt yet. */
    private int countSupersededAttempts() {
        return (int) streamAttempts()
                .filter(attempt -> attempt.element != null
                        && attempt.outcome == null
                        && outputs.containsKey(attempt.id.taskIndex()))
                .count();
    }

    /** Returns the job's status if it has ended. Call {@link #createAttempts} first. */
    Optional<JobResult.Status> findFinalStatus() {
        if (hasMismatch) {
            return Optional.of(JobResult.Status.CHECKSUM_MISMATCH);
        }
        if (outputs.size() == tasks.size()) {
            return Optional.of(JobResult.Status.COMPLETE);
        }
        return countNeededAttempts() == 0 ? Optional.of(JobResult.Status.INCOMPLETE) : Optional.empty();
    }

    JobResult createResult(JobResult.Status status, Duration now) {
        Map<CombineTree.Node, ByteString> summaries = new HashMap<>();
        outputs.forEach((taskIndex, output) -> summaries.put(CombineTree.Node.ofTask(taskIndex), output.summary()));
        return new JobResult(
                status,
                IntStream.range(0, tasks.size())
                        .mapToObj(
                                index -> Optional.ofNullable(outputs.get(index)).map(TaskOutput::result))
                        .toList(),
                summaries,
                streamAttempts()
                        .filter(attempt -> attempt.element != null)
                        .map(attempt -> attempt.toAttempt(now))
                        .toList(),
                now);
    }

    private AttemptState getAttempt(AttemptId id) {
        return attemptsByTask.get(id.taskIndex()).get(id.number());
    }

    private Stream<AttemptState> streamAttempts() {
        return attemptsByTask.stream().flatMap(List::stream);
    }
}
