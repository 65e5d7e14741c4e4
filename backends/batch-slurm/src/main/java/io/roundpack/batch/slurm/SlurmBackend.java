package io.roundpack.batch.slurm;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.ByteString;
import io.roundpack.batch.Attempt;
import io.roundpack.batch.BatchBackend;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.store.AtomicFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the jobs of one owner on Slurm. Every driver of that owner must use the same directory. */
public final class SlurmBackend implements BatchBackend, Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SlurmBackend.class);
    private static final String JOB_PREFIX = "roundpack-";
    private static final String EPOCH_PREFIX = "epoch-";

    private final SlurmConfig config;
    private final SlurmClient client;
    private final CapacityEstimate capacity;
    private final Map<JobMonitor, String> ownerByRunningJob = new ConcurrentHashMap<>();

    /** Removes ended jobs, so that a slow controller or file system cannot delay a job's result. */
    private final ExecutorService cleaner = Executors.newSingleThreadExecutor();

    /** Does not contact Slurm: every call to it is within a job's time limit. */
    public SlurmBackend(SlurmConfig config) {
        this.config = config;
        client = new SlurmClient(config);
        capacity = new CapacityEstimate(config.workerCount());
    }

    @Override
    public JobResult runJob(Job job) throws IOException, InterruptedException {
        AtomicFiles.createDirectories(config.directory());
        if (isFenced(job)) {
            return createFencedResult(job);
        }
        if (AtomicFiles.createFile(config.directory().resolve(EPOCH_PREFIX + job.epoch()), ByteString.EMPTY)) {
            // These jobs belong to a driver that was killed or is now fenced.
            listEntries(JOB_PREFIX).forEach(path -> scheduleRemoval(new JobDirectory(path), true));
        }
        JobDirectory directory =
                new JobDirectory(Files.createTempDirectory(config.directory(), JOB_PREFIX + job.owner() + "-"));
        JobMonitor monitor = new JobMonitor(job, directory, client, capacity, config.queryInterval());
        ownerByRunningJob.put(monitor, job.owner());
        boolean hasBusyElements = true;
        try {
            JobResult result = monitor.runJob();
            hasBusyElements = result.status() != JobResult.Status.COMPLETE
                    || result.attempts().stream().anyMatch(attempt -> attempt.outcome() != Attempt.Outcome.SUCCEEDED);
            return result;
        } catch (IOException e) {
            // A later epoch ends this job by deleting its directory.
            if (isFenced(job)) {
                return createFencedResult(job);
            }
            throw e;
        } finally {
            ownerByRunningJob.remove(monitor);
            scheduleRemoval(directory, hasBusyElements);
        }
    }

    private boolean isFenced(Job job) throws IOException {
        return listEntries(EPOCH_PREFIX).stream()
                .anyMatch(path ->
                        Long.parseLong(path.getFileName().toString().substring(EPOCH_PREFIX.length())) > job.epoch());
    }

    private static JobResult createFencedResult(Job job) {
        return new AttemptTracker(job.tasks()).createResult(JobResult.Status.FENCED, Duration.ZERO);
    }

    private List<Path> listEntries(String prefix) throws IOException {
        return MoreFiles.listFiles(config.directory()).stream()
                .filter(path -> path.getFileName().toString().startsWith(prefix))
                .toList();
    }

    /** Idle elements are left to exit by themselves, so that Slurm's accounting shows them as completed. */
    private void scheduleRemoval(JobDirectory directory, boolean hasBusyElements) {
        cleaner.execute(() -> {
            try {
                try {
                    client.cancelElements(directory, hasBusyElements);
                } finally {
                    directory.deleteFiles();
                }
            } catch (IOException e) {
                LOGGER.warn("Cannot remove Slurm job {}: {}", directory.getJobName(), e.toString());
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
    }

    @Override
    public void cancelJobs(String owner) {
        ownerByRunningJob.forEach((monitor, jobOwner) -> {
            if (jobOwner.equals(owner)) {
                monitor.cancelJob();
            }
        });
    }

    @Override
    public int getWorkerCount() {
        return Math.min(client.getMaxArraySize(), capacity.getWorkerCount());
    }

    /** Waits until the ended jobs have been removed from Slurm's queue and from the directory. */
    @Override
    public void close() {
        MoreExecutors.shutdownAndAwaitTermination(cleaner, SlurmClient.COMMAND_TIMEOUT);
    }
}
