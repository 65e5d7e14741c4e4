package io.roundpack.batch.slurm;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The submitter's side of one job: submits its array, collects outputs, and replaces the elements that Slurm ends. */
final class JobMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(JobMonitor.class);
    private static final long FILE_POLL_MILLIS = 100;

    /** This many arrays in a row that end without one claim show that elements cannot start at all. */
    private static final int MAX_UNUSED_ARRAY_COUNT = 3;

    private final Job job;
    private final JobDirectory directory;
    private final SlurmClient client;
    private final Duration queryInterval;
    private final AttemptTracker tracker;
    private final Stopwatch stopwatch = Stopwatch.createStarted();
    private final Set<ElementId> reportedFailures = new HashSet<>();
    private Map<ElementId, ElementStatus> elements = Map.of();
    private int unusedArrayCount;
    private volatile boolean cancelled;

    JobMonitor(Job job, JobDirectory directory, SlurmClient client, Duration queryInterval) {
        this.job = job;
        this.directory = directory;
        this.client = client;
        this.queryInterval = queryInterval;
        tracker = new AttemptTracker(job.tasks());
    }

    void cancelJob() {
        cancelled = true;
    }

    JobResult runJob() throws IOException, InterruptedException {
        directory.stageInputs(job.sharedInputs());
        enqueueAttempts();
        if (!client.hasSubmitted()) {
            client.prepareSubmission(getRemainingTime());
        }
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
            enqueueAttempts();
            Optional<JobResult.Status> status = tracker.findFinalStatus().or(this::findStopReason);
            if (status.isPresent()) {
                return tracker.createResult(status.get(), stopwatch.elapsed());
            }
            if (queried) {
                replaceElements();
            }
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
                unusedArrayCount = 0;
            }
        }
        for (Claim claim : directory.listFinishedClaims()) {
            if (!tracker.hasOutput(claim)) {
                tracker.recordOutput(claim, directory.readOutput(claim), stopwatch.elapsed());
            }
        }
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
        try {
            elements = client.listElements(directory, getRemainingTime());
        } catch (IOException e) {
            LOGGER.warn("Cannot query Slurm job {}: {}", directory.getJobName(), e.getMessage());
            return false;
        }
        tracker.recordElements(elements, stopwatch.elapsed());
        elements.forEach((element, status) -> {
            if (status.hasFailed() && reportedFailures.add(element)) {
                LOGGER.warn("{}", describeElement(element));
            }
        });
        return true;
    }

    private void replaceElements() throws IOException, InterruptedException {
        List<ElementStatus> active =
                elements.values().stream().filter(ElementStatus::isActive).toList();
        if (client.requestsTimeLimit() && active.stream().anyMatch(ElementStatus::mayExceedMaxTime)) {
            LOGGER.warn(
                    "Slurm job {} may exceed a time limit, so it is resubmitted with the default",
                    directory.getJobName());
            client.omitTimeLimit();
            client.cancelElements(directory, /* includeStarted= */ false);
            elements = Maps.filterValues(elements, status -> !status.mayExceedMaxTime());
        } else if (!active.isEmpty() && active.stream().allMatch(ElementStatus::canNeverStart)) {
            throw new IOException("Slurm will never start job " + directory.getJobName() + ", which is " + active.get(0)
                    + " in partition " + active.get(0).partitions() + ". Change the sbatch options.");
        }
        if (unusedArrayCount < MAX_UNUSED_ARRAY_COUNT) {
            submitMissingElements();
        } else if (countActiveElements() == 0) {
            throw new IOException(unusedArrayCount + " Slurm job arrays ended without starting a task. "
                    + elements.keySet().stream()
                            .findFirst()
                            .map(this::describeElement)
                            .orElse(""));
        }
    }

    private void submitMissingElements() throws IOException, InterruptedException {
        int availableCount = countActiveElements() - tracker.countSupersededAttempts();
        int missingCount =
                Math.min(client.getMaxArraySize(), tracker.countNeededAttempts()) - Math.max(0, availableCount);
        if (missingCount > 0 && !directory.listQueuedAttempts().isEmpty()) {
            try {
                client.submitArray(directory, missingCount, getRemainingTime());
                unusedArrayCount++;
            } catch (IOException e) {
                if (!client.hasSubmitted()) {
                    throw e;
                }
                // A restarting controller or a full queue must not end the run. The next query leads here again.
                LOGGER.warn("Cannot submit Slurm job {}: {}", directory.getJobName(), e.getMessage());
            }
        }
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
