package io.roundpack.batch.slurm;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.slurm.JobDirectory.Claim;
import io.roundpack.batch.slurm.proto.AttemptInput;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The submitter's side of one job: submits its array, collects outputs, and replaces the elements that Slurm ends. */
final class JobMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(JobMonitor.class);
    private static final long FILE_POLL_MILLIS = 100;

    /** At the default interval, this many queries outlast Slurm's default of 60 s between full scheduling passes. */
    private static final int MAX_UNSPECIFIC_QUERY_COUNT = 15;

    /** A task that fails everywhere is tried on this many further sets of nodes. */
    private static final int MAX_BLAME_COUNT = 3;

    /** The jobs that have filled a limit may end between a rejection and the query that follows it, but not this often in a row. */
    private static final int MAX_CLOSED_QUEUE_COUNT = 3;

    private final Job job;
    private final List<String> excludedNodes;
    private final OwnerFiles files;
    private final JobDirectory directory;
    private final SlurmClient client;
    private final CapacityEstimate capacity;
    private final NodeFaults nodeFaults;
    private final Duration queryInterval;
    /** How long the running attempts must stay at their peak to show that Slurm grants no more elements. */
    private final Duration rampUpTime;

    private final AttemptTracker tracker;
    private final HungElements hungElements;
    private final Stopwatch stopwatch = Stopwatch.createStarted();
    private final Set<ElementId> reportedFailures = new HashSet<>();
    private final Set<String> timedOutArrays = new HashSet<>();
    private Map<ElementId, ElementStatus> elements = Map.of();
    private final UnusedArrays unusedArrays = new UnusedArrays();
    /** The arrays that avoid the nodes of stragglers. While one waits for other nodes, a second array may use those. */
    private final Set<String> stragglerArrayIds = new HashSet<>();
    /** The arrays that avoid suspects, which may be healthy. */
    private final Set<String> suspectArrayIds = new HashSet<>();
    // These describe the last submission. A query, which shows its id, precedes the next one.
    private boolean lastArrayAvoidsStragglers;
    private boolean lastArrayAvoidsSuspects;

    private int blameCount;
    private int closedQueueCount;
    private int unspecificQueryCount;
    private int peakRunningCount;
    private Duration peakTime = Duration.ZERO;
    private volatile boolean cancelled;

    JobMonitor(
            Job job,
            List<String> excludedNodes,
            OwnerFiles files,
            JobDirectory directory,
            SlurmClient client,
            CapacityEstimate capacity,
            NodeFaults nodeFaults,
            Duration queryInterval) {
        this.nodeFaults = nodeFaults;
        this.job = job;
        this.excludedNodes = excludedNodes;
        this.files = files;
        this.directory = directory;
        this.client = client;
        this.capacity = capacity;
        this.queryInterval = queryInterval;
        rampUpTime = Comparators.max(queryInterval, CapacityEstimate.findLongestDuration(job.tasks()));
        tracker = new AttemptTracker(job.tasks(), nodeFaults);
        hungElements = new HungElements(nodeFaults);
    }

    void cancelJob() {
        cancelled = true;
    }

    /** Call it on the thread of {@link #runJob}. */
    boolean hasHungElements() {
        return !hungElements.listNodes(stopwatch.elapsed()).isEmpty();
    }

    SlurmJobResult runJob() throws IOException, InterruptedException {
        directory.stageInputs(job.sharedInputs());
        directory.writeScript();
        enqueueAttempts();
        submitMissingElements();
        Duration nextQueryTime = stopwatch.elapsed().plus(queryInterval);
        while (true) {
            Thread.sleep(
                    Math.max(0, Math.min(FILE_POLL_MILLIS, getRemainingTime().toMillis())));
            boolean queried = false;
            if (stopwatch.elapsed().compareTo(nextQueryTime) >= 0) {
                queried = queryElements();
                nextQueryTime = stopwatch.elapsed().plus(queryInterval);
            }
            // Files are read after the query, so an element that finished normally causes no retry.
            readProgress();
            observeCapacity();
            enqueueAttempts();
            if (tracker.findFinalStatus().equals(Optional.of(JobResult.Status.INCOMPLETE))) {
                retryOnOtherNodes();
            }
            Optional<JobResult.Status> status = tracker.findFinalStatus().or(this::findStopReason);
            if (status.isPresent()) {
                return new SlurmJobResult(
                        tracker.createResult(status.get(), stopwatch.elapsed()), tracker.listResultNodes());
            }
            if (queried) {
                replaceElements();
            }
        }
    }

    /** Tasks that have failed only where nothing has succeeded are not abandoned while Slurm has another node for them. */
    private void retryOnOtherNodes() throws IOException, InterruptedException {
        List<String> nodes = tracker.listUnprovenNodes();
        if (!nodes.isEmpty()
                && blameCount++ < MAX_BLAME_COUNT
                && client.hasOtherNode(
                        directory,
                        listExcludedNodes(Stream.concat(nodes.stream(), tracker.listBlamedNodes().stream())
                                .toList()),
                        getRemainingTime())) {
            LOGGER.warn(
                    "Every task of Slurm job {} has failed on {}, so other nodes are tried",
                    directory.getJobName(),
                    nodes);
            tracker.blameNodes(nodes);
            enqueueAttempts();
        }
    }

    private Optional<JobResult.Status> findStopReason() {
        if (cancelled) {
            return Optional.of(JobResult.Status.CANCELLED);
        }
        if (getRemainingTime().toMillis() > 0) {
            return Optional.empty();
        }
        LOGGER.warn(
                "Slurm job {} reached its time limit with {} unfinished attempts. Element states: {}",
                directory.getJobName(),
                tracker.countNeededAttempts(),
                Set.copyOf(elements.values()));
        return Optional.of(JobResult.Status.INCOMPLETE);
    }

    private void readProgress() throws IOException {
        for (Claim claim : directory.listClaims()) {
            if (tracker.recordClaim(claim, stopwatch.elapsed())) {
                unusedArrays.recordClaim(claim.element());
                hungElements.recordClaim(claim.element(), stopwatch.elapsed());
            }
        }
        for (Claim claim : directory.listFinishedClaims()) {
            if (!tracker.hasOutput(claim)) {
                hungElements.recordClaim(claim.element(), stopwatch.elapsed());
                tracker.recordOutput(
                        claim, directory.readOutput(claim), directory.readNode(claim.element()), stopwatch.elapsed());
            }
        }
    }

    /** Updates the worker count. If it is below the job's minimum, only the tasks that have started are completed. */
    private void observeCapacity() throws IOException {
        int runningCount = tracker.countRunningAttempts();
        if (runningCount > peakRunningCount) {
            peakRunningCount = runningCount;
            peakTime = stopwatch.elapsed();
            capacity.recordRunningCount(runningCount);
        }
        List<AttemptId> unstarted = tracker.listUnstartedTasks();
        if (peakRunningCount == 0
                || unstarted.size() <= peakRunningCount
                || stopwatch.elapsed().compareTo(peakTime.plus(rampUpTime)) < 0) {
            return;
        }
        if (peakRunningCount < job.minWorkerCount()) {
            LOGGER.warn(
                    "Slurm runs only {} elements of job {} at once, so its {} unstarted tasks are withdrawn",
                    peakRunningCount,
                    directory.getJobName(),
                    unstarted.size());
            for (AttemptId attempt : unstarted) {
                if (directory.withdrawAttempt(attempt)) {
                    tracker.recordWithdrawal(attempt, stopwatch.elapsed());
                }
            }
        }
        capacity.recordLimit(peakRunningCount);
    }

    private void enqueueAttempts() throws IOException {
        for (AttemptId attempt : tracker.createAttempts(stopwatch.elapsed())) {
            directory.enqueueAttempt(
                    attempt,
                    AttemptInput.newBuilder()
                            .setCodeVersion(job.codeVersion())
                            .setTaskInput(job.tasks().get(attempt.taskIndex()).input())
                            .build());
        }
    }

    /** Returns whether the query succeeded. Running elements do not need the controller, so a failure is not fatal. */
    private boolean queryElements() throws InterruptedException {
        Set<String> knownArrayIds = listArrayIds();
        try {
            elements = client.listElements(directory, getRemainingTime());
        } catch (IOException e) {
            LOGGER.warn("Cannot query Slurm job {}: {}", directory.getJobName(), e.getMessage());
            return false;
        }
        Set<String> newArrayIds = Sets.difference(listArrayIds(), knownArrayIds);
        if (lastArrayAvoidsStragglers) {
            stragglerArrayIds.addAll(newArrayIds);
        }
        if (lastArrayAvoidsSuspects) {
            suspectArrayIds.addAll(newArrayIds);
        }
        tracker.recordElements(elements, stopwatch.elapsed());
        unusedArrays.recordElements(elements);
        hungElements.recordElements(elements, stopwatch.elapsed());
        elements.forEach((element, status) -> {
            if (status.hasFailed() && reportedFailures.add(element)) {
                LOGGER.warn("{}", describeElement(element));
            }
            // The elements of an array time out together, which is one observation.
            if (status.hasTimedOut() && timedOutArrays.add(element.getArrayId())) {
                capacity.recordTimeout();
            }
        });
        return true;
    }

    private void replaceElements() throws IOException, InterruptedException {
        List<ElementStatus> active =
                elements.values().stream().filter(ElementStatus::isActive).toList();
        boolean hasUnspecificReason = !active.isEmpty() && active.stream().allMatch(ElementStatus::hasUnspecificReason);
        unspecificQueryCount = hasUnspecificReason ? unspecificQueryCount + 1 : 0;
        Optional<String> otherPartitions = active.stream()
                .flatMap(status -> status.findOtherPartitions().stream())
                .findFirst();
        if (client.requestsTimeLimit() && active.stream().anyMatch(ElementStatus::mayExceedMaxTime)) {
            LOGGER.warn(
                    "Slurm job {} may exceed a time limit, so it is resubmitted with the default",
                    directory.getJobName());
            if (cancelPendingElements()) {
                client.omitTimeLimit();
            }
        } else if (otherPartitions.isPresent()) {
            LOGGER.warn(
                    "A partition refuses the account or QOS of Slurm job {}, so it is resubmitted to {}",
                    directory.getJobName(),
                    otherPartitions.get());
            if (cancelPendingElements()) {
                client.restrictPartitions(otherPartitions.get());
            }
        } else if (unspecificQueryCount >= MAX_UNSPECIFIC_QUERY_COUNT
                || (!active.isEmpty() && active.stream().allMatch(ElementStatus::canNeverStart))) {
            throw new IOException("Slurm will never start job " + directory.getJobName() + ", which is " + active.get(0)
                    + " in partition " + active.get(0).partitions() + ". Change the sbatch options.");
        }
        releaseSuspects();
        if (unusedArrays.allowsSubmission()) {
            submitMissingElements();
        } else if (unusedArrays.hasFailed() && countActiveElements() == 0) {
            throw new IOException(UnusedArrays.MAX_COUNT + " Slurm job arrays ended without starting a task. "
                    + elements.keySet().stream()
                            .findFirst()
                            .map(this::describeElement)
                            .orElse(""));
        }
    }

    /**
     * Lets the pending arrays use the suspects after half of the time limit, because no other node may ever be free. The arrays keep
     * their priority. A second array would wait behind them until Slurm's next backfill pass.
     */
    private void releaseSuspects() throws IOException, InterruptedException {
        if (stopwatch.elapsed().compareTo(job.timeLimit().dividedBy(2)) < 0
                || countPendingElements(suspectArrayIds) == 0) {
            return;
        }
        try {
            client.setExcludedNodes(directory, listExcludedNodes(List.of()), getRemainingTime());
            suspectArrayIds.clear();
        } catch (TemporaryRejectionException e) {
            LOGGER.warn("Cannot update Slurm job {}: {}", directory.getJobName(), e.getMessage());
        }
    }

    /** Returns false if the next query must lead here again. */
    private boolean cancelPendingElements() throws InterruptedException {
        try {
            client.cancelElements(directory, /* includeStarted= */ false, getRemainingTime());
        } catch (IOException e) {
            LOGGER.warn("Cannot cancel Slurm job {}: {}", directory.getJobName(), e.getMessage());
            return false;
        }
        elements = Maps.filterValues(elements, status -> !status.state().equals("PENDING"));
        unusedArrays.resetCount();
        return true;
    }

    private void submitMissingElements() throws IOException, InterruptedException {
        if (countMissingElements() <= 0 || directory.listQueuedAttempts().isEmpty()) {
            return;
        }
        try {
            client.readArrayLimit(getRemainingTime());
            if (countMissingElements() <= 0) {
                return;
            }
            Duration elementTime = capacity.computeElementTime(job.tasks(), client.getMaxArraySize());
            client.submitArray(
                    directory,
                    countMissingElements(),
                    listExcludedNodes(selectDoubtfulNodes()),
                    Comparators.min(elementTime, getRemainingTime()),
                    getRemainingTime());
        } catch (IOException e) {
            closedQueueCount = client.isQueueClosed(e, getRemainingTime()) ? closedQueueCount + 1 : 0;
            if (e instanceof MissingProgramException
                    || closedQueueCount >= MAX_CLOSED_QUEUE_COUNT
                    || (!(e instanceof TemporaryRejectionException)
                            && !files.hasAcceptedOptions(client.getSbatchOptions()))) {
                throw e;
            }
            // A restarting controller or a full queue must not end the run. The next query leads here again.
            LOGGER.warn("Cannot submit Slurm job {}: {}", directory.getJobName(), e.getMessage());
            return;
        }
        closedQueueCount = 0;
        unusedArrays.recordSubmission();
        files.recordAcceptedOptions(client.getSbatchOptions());
    }

    /** Returns the nodes that the next array avoids although they may be healthy. A straggler's node is used as soon as no other is free. */
    private List<String> selectDoubtfulNodes() {
        List<String> stragglerNodes = countPendingElements(stragglerArrayIds) > 0 ? List.of() : listStragglerNodes();
        List<String> suspects = listSuspects();
        lastArrayAvoidsStragglers = !stragglerNodes.isEmpty();
        lastArrayAvoidsSuspects = !suspects.isEmpty();
        return Stream.concat(stragglerNodes.stream(), suspects.stream()).toList();
    }

    private List<String> listSuspects() {
        return Stream.concat(nodeFaults.listSuspects().stream(), tracker.listBlamedNodes().stream())
                .toList();
    }

    private List<String> listExcludedNodes(List<String> furtherNodes) {
        return Stream.of(excludedNodes, tracker.listFaultyNodes(), unusedArrays.listFailedNodes(), furtherNodes)
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    private int countMissingElements() {
        // While an array waits for the other nodes, a replacement of an idle element would only start beside it.
        int restrictedCount = countPendingElements(stragglerArrayIds);
        int unavailableCount = restrictedCount > 0 ? restrictedCount : countIdleElementsBesideStragglers();
        return tracker.countMissingElements(
                countActiveElements() - unavailableCount, client.getMaxArraySize(), stopwatch.elapsed());
    }

    /** Counts the elements without an attempt on the nodes of stragglers. If such a node hangs, they never claim one. */
    private int countIdleElementsBesideStragglers() {
        Set<String> stragglerNodes = Set.copyOf(listStragglerNodes());
        Set<ElementId> busyElements = tracker.listBusyElements();
        return (int) Maps.filterKeys(elements, element -> !busyElements.contains(element)).values().stream()
                .filter(status -> status.isActive() && stragglerNodes.contains(status.nodes()))
                .count();
    }

    private int countPendingElements(Set<String> arrayIds) {
        return (int) Maps.filterKeys(elements, element -> arrayIds.contains(element.getArrayId())).values().stream()
                .filter(status -> status.isActive() && status.state().equals("PENDING"))
                .count();
    }

    private Set<String> listArrayIds() {
        return elements.keySet().stream().map(ElementId::getArrayId).collect(Collectors.toSet());
    }

    /** Slurm keeps starting elements on a hung node until it notices. */
    private List<String> listStragglerNodes() {
        return Stream.concat(
                        tracker.listStragglers(stopwatch.elapsed()).stream()
                                .map(element -> elements.getOrDefault(element, ElementStatus.UNLISTED)
                                        .nodes()),
                        hungElements.listNodes(stopwatch.elapsed()).stream())
                .filter(nodes -> !nodes.isEmpty())
                .toList();
    }

    private int countActiveElements() {
        return (int) elements.values().stream().filter(ElementStatus::isActive).count();
    }

    private String describeElement(ElementId element) {
        return "Slurm job " + element.jobId() + " is " + elements.get(element) + ". Output: "
                + directory.readLogTail(element);
    }

    private Duration getRemainingTime() {
        return job.timeLimit().minus(stopwatch.elapsed());
    }
}
