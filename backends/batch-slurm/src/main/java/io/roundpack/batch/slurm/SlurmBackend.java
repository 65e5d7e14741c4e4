package io.roundpack.batch.slurm;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import io.roundpack.batch.Attempt;
import io.roundpack.batch.BatchBackend;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.store.AtomicFiles;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the jobs of one owner on Slurm. Every driver of that owner must use the same directory. */
public final class SlurmBackend implements BatchBackend, Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SlurmBackend.class);

    private final SlurmConfig config;
    private final DirectoryCheck directoryCheck;
    private final SlurmClient client;
    private final CapacityEstimate capacity;
    private final NodeFaults nodeFaults = new NodeFaults();
    private final Map<JobMonitor, String> ownerByRunningJob = new ConcurrentHashMap<>();

    /** Removes ended jobs, so that a slow controller or file system cannot delay a job's result. */
    private final ExecutorService cleaner = Executors.newSingleThreadExecutor();

    /** Each job holds the read lock until it has passed its removal to {@link #cleaner}. */
    private final ReadWriteLock jobLock = new ReentrantReadWriteLock();

    /** The jobs whose files {@link #cleaner} has not begun to delete. Its lock keeps a deletion from overlapping a withdrawal. */
    private final Set<JobDirectory> undeletedJobs = Collections.synchronizedSet(new HashSet<>());

    private volatile boolean closed;

    /** Throws if the caller no longer owns the configured directory. */
    public interface DirectoryCheck {
        void checkOwnership() throws IOException;
    }

    /** Does not contact Slurm: every call to it is within a job's time limit. */
    public SlurmBackend(SlurmConfig config) {
        this(config, () -> {});
    }

    /** Calls {@code directoryCheck} before it creates the files of a job. */
    public SlurmBackend(SlurmConfig config, DirectoryCheck directoryCheck) {
        this.directoryCheck = directoryCheck;
        this.config = config;
        client = new SlurmClient(config);
        capacity = new CapacityEstimate(config.workerCount());
    }

    @Override
    public JobResult runJob(Job job) throws IOException, InterruptedException {
        return job.needsConfirmation()
                ? new ConfirmedJob(job).runJob(this::runPass)
                : runPass(job, List.of()).result();
    }

    private SlurmJobResult runPass(Job job, List<String> excludedNodes) throws IOException, InterruptedException {
        jobLock.readLock().lock();
        try {
            return closed ? createEmptyResult(job, JobResult.Status.CANCELLED) : monitorJob(job, excludedNodes);
        } finally {
            jobLock.readLock().unlock();
        }
    }

    private SlurmJobResult monitorJob(Job job, List<String> excludedNodes) throws IOException, InterruptedException {
        directoryCheck.checkOwnership();
        AtomicFiles.createDirectories(config.directory());
        OwnerFiles files = new OwnerFiles(config.directory(), job.owner());
        if (files.hasEpochAbove(job.epoch())) {
            return createEmptyResult(job, JobResult.Status.FENCED);
        }
        if (files.recordEpoch(job.epoch())) {
            // These jobs belong to a driver that was killed or is now fenced.
            for (JobDirectory directory : files.listJobDirectories()) {
                cleaner.execute(() -> removeAbandonedJob(files, directory, SlurmClient.COMMAND_TIMEOUT));
            }
        }
        JobDirectory directory = files.createJobDirectory();
        undeletedJobs.add(directory);
        JobMonitor monitor = new JobMonitor(
                job, excludedNodes, files, directory, client, capacity, nodeFaults, config.queryInterval());
        ownerByRunningJob.put(monitor, job.owner());
        if (closed) {
            monitor.cancelJob();
        }
        boolean hasBusyElements = true;
        try {
            SlurmJobResult slurmResult = monitor.runJob();
            JobResult result = slurmResult.result();
            hasBusyElements = result.status() != JobResult.Status.COMPLETE
                    || monitor.hasHungElements()
                    || result.attempts().stream().anyMatch(attempt -> attempt.outcome() != Attempt.Outcome.SUCCEEDED);
            return slurmResult;
        } catch (IOException e) {
            // A later epoch ends this job by deleting its directory.
            if (files.hasEpochAbove(job.epoch())) {
                return createEmptyResult(job, JobResult.Status.FENCED);
            }
            throw e;
        } finally {
            ownerByRunningJob.remove(monitor);
            scheduleRemoval(directory, hasBusyElements);
        }
    }

    private static SlurmJobResult createEmptyResult(Job job, JobResult.Status status) {
        AttemptTracker tracker = new AttemptTracker(job.tasks(), new NodeFaults());
        return new SlurmJobResult(tracker.createResult(status, Duration.ZERO), tracker.listResultNodes());
    }

    /**
     * Cancels and deletes the jobs that earlier drivers of {@code owner} have left. No driver may be running. A job that
     * Slurm has not cancelled within {@code timeout} is logged, and left for the next call.
     */
    public void removeAbandonedJobs(String owner, Duration timeout) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        OwnerFiles files = new OwnerFiles(config.directory(), owner);
        try {
            for (JobDirectory directory : files.listJobDirectories()) {
                removeAbandonedJob(files, directory, timeout.minus(stopwatch.elapsed()));
            }
        } catch (IOException e) {
            LOGGER.warn("Cannot list the Slurm jobs in {}: {}", config.directory(), e.toString());
        }
    }

    private void removeAbandonedJob(OwnerFiles files, JobDirectory directory, Duration timeout) {
        try {
            if (files.isCopy(directory)) {
                directory.deleteFiles();
            } else {
                removeJob(directory, /* hasBusyElements= */ true, timeout);
            }
        } catch (IOException e) {
            LOGGER.warn("Cannot remove Slurm job {}: {}", directory.getJobName(), e.toString());
        }
    }

    private void scheduleRemoval(JobDirectory directory, boolean hasBusyElements) {
        cleaner.execute(() -> removeJob(directory, hasBusyElements, SlurmClient.COMMAND_TIMEOUT));
    }

    /** Idle elements are left to exit by themselves, so that Slurm's accounting shows them as completed. */
    private void removeJob(JobDirectory directory, boolean hasBusyElements, Duration timeout) {
        try {
            try {
                client.cancelElements(directory, hasBusyElements, timeout);
            } catch (IOException e) {
                LOGGER.warn("Cannot cancel Slurm job {}: {}", directory.getJobName(), e.getMessage());
                undeletedJobs.remove(directory);
                directory.deleteContents();
                return;
            }
            undeletedJobs.remove(directory);
            directory.deleteFiles();
        } catch (IOException e) {
            LOGGER.warn("Cannot remove Slurm job {}: {}", directory.getJobName(), e.toString());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Needs no controller. The process may exit while scancel hangs, and the elements that start later must find no task. */
    private static void withdrawAttempts(JobDirectory directory) {
        try {
            for (AttemptId attempt : directory.listQueuedAttempts()) {
                var unused = directory.withdrawAttempt(attempt);
            }
        } catch (IOException e) {
            LOGGER.debug("Cannot withdraw the tasks of Slurm job {}", directory.getJobName(), e);
        }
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

    /** Cancels the running jobs, and waits until all have been removed from Slurm's queue and from the directory. */
    @Override
    public void close() {
        closed = true;
        ownerByRunningJob.keySet().forEach(JobMonitor::cancelJob);
        undeletedJobs.forEach(SlurmBackend::withdrawAttempts);
        if (Uninterruptibles.tryLockUninterruptibly(jobLock.writeLock(), SlurmClient.COMMAND_TIMEOUT)) {
            jobLock.writeLock().unlock();
        }
        MoreExecutors.shutdownAndAwaitTermination(cleaner, SlurmClient.COMMAND_TIMEOUT);
    }
}
