package io.roundpack.batch.cluster.scheduler;

import com.google.common.base.Ticker;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import io.roundpack.batch.Attempt;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.cluster.protocol.AttemptReport;
import io.roundpack.batch.cluster.protocol.MasterMessage;
import io.roundpack.batch.cluster.protocol.WorkerMessage;
import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Runs jobs on workers. Not thread-safe: the caller delivers all events on one thread, calls {@link #advanceJobs()} after each batch of them, and calls {@link #handleTick()}
 * every {@link #TICK_INTERVAL}. The same events at the same times give the same messages and results.
 *
 * <p>Nothing here is durable. After a master fails, the submitter repeats its job on another master.
 */
public final class Scheduler {
    public static final Duration TICK_INTERVAL = Duration.ofMillis(20);

    private static final long WORKER_CHECK_NANOS = Duration.ofMillis(100).toNanos();
    /** A gap between ticks beyond this means that the master was paused, and its workers' messages are still queued. */
    private static final long MASTER_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();
    /** A JVM cannot stop a thread that ignores its interrupt, so only killing the worker recovers the slot. */
    private static final long STOP_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

    /** A forgotten owner's stale job only wastes slots: the store fences its commit. */
    private static final int MAX_OWNER_COUNT = 1 << 16;

    private final SchedulerContext context;
    private final WorkerRegistry workers;
    private final RandomGenerator random;
    private final Set<JobState> jobs = new LinkedHashSet<>();
    private final Map<WorkerGroup, TeamDispatcher> dispatchers = new LinkedHashMap<>();
    private final Map<String, Long> ownerEpochs = createOwnerMap();
    /** The {@link CrashBackoff#getLossCount} of the owners whose last jobs were not complete. */
    private final Map<String, Integer> ownerLossCounts = createOwnerMap();

    private final Map<Attempt.Outcome, Long> attemptCounts = new EnumMap<>(Attempt.Outcome.class);
    private final Map<JobResult.Status, Long> jobCounts = new EnumMap<>(JobResult.Status.class);
    private long lastWorkerCheckNanos;

    public Scheduler(SchedulerOptions options, Ticker ticker, RandomGenerator random) {
        this.random = random;
        context = new SchedulerContext(options, ticker, random.nextLong() | 1);
        workers = context.workers;
    }

    /**
     * Starts {@code job} and completes {@code result} at its end. Cancelling {@code result} cancels the job. Dependent
     * actions of {@code result} must not call the scheduler.
     */
    public void submitJob(Job job, CompletableFuture<JobResult> result) {
        JobState state = new JobState(context, job, result, ownerLossCounts.getOrDefault(job.owner(), 0));
        jobs.add(state);
        getDispatcher(state).addJob(state);
        long previousEpoch = ownerEpochs.getOrDefault(job.owner(), job.epoch());
        long epoch = ownerEpochs.merge(job.owner(), job.epoch(), Math::max);
        if (previousEpoch != job.epoch()) {
            abortJobs(other -> other.owner().equals(job.owner()) && other.epoch() < epoch, JobResult.Status.FENCED);
        }
    }

    /** Ends the selected jobs with {@code status} and the results so far. */
    public void abortJobs(Predicate<Job> isSelected, JobResult.Status status) {
        jobs.stream().filter(state -> isSelected.test(state.job)).forEach(state -> state.abortJob(status));
    }

    /** Cancels the jobs of {@code owner} that have had no attempt, so that no work is lost. */
    public void withdrawJobs(String owner) {
        jobs.stream()
                .filter(state -> state.job.owner().equals(owner) && state.attempts.getPeakActiveCount() == 0)
                .forEach(state -> state.abortJob(JobResult.Status.CANCELLED));
    }

    /** Handles a message. Those that arrive after their session has ended are ignored. */
    public void handleMessage(WorkerLink link, WorkerMessage message) {
        WorkerState worker = workers.findWorker(link);
        if (worker != null) {
            workers.renewLease(worker, context.getNowNanos());
            if (message.hasReport()) {
                handleReport(worker, message.getReport());
            }
        } else if (message.hasRegistration()) {
            workers.addWorker(link, message.getRegistration(), context.getNowNanos())
                    .sendMessage(MasterMessage.newBuilder().setMasterId(context.masterId));
        }
    }

    public void announceMasters(long masterListHash) {
        workers.announceMasters(masterListHash);
    }

    public void handleDisconnect(WorkerLink link) {
        WorkerState worker = workers.findWorker(link);
        if (worker != null) {
            removeWorker(worker);
        }
    }

    public void handleTick() {
        long nowNanos = context.getNowNanos();
        long intervalNanos = nowNanos - lastWorkerCheckNanos;
        if (intervalNanos >= WORKER_CHECK_NANOS) {
            lastWorkerCheckNanos = nowNanos;
            if (intervalNanos > MASTER_PAUSE_NANOS) {
                workers.getWorkers().forEach(worker -> workers.renewLease(worker, nowNanos));
            }
            workers.checkLeases(nowNanos).forEach(this::removeWorker);
            killWorkers(nowNanos, Math.min(intervalNanos, MASTER_PAUSE_NANOS));
        }
        if (jobs.size() > 1) {
            context.lastSharedNanos = nowNanos;
        }
        dispatchers.values().forEach(TeamDispatcher::enforceShares);
        for (JobState job : jobs) {
            job.enforceTimeLimit();
            job.selector.findStragglers();
        }
    }

    /** Returns the available slots of each code version, as of the last check of their leases or a later registration. */
    public Map<String, Integer> countAvailableSlots() {
        return workers.countAvailableSlots();
    }

    public ClusterStatus getStatus() {
        List<ClusterStatus.WorkerStatus> workerStatuses = workers.getWorkers().stream()
                .map(worker -> new ClusterStatus.WorkerStatus(
                        worker.registration.getName(),
                        worker.registration.getCodeVersion(),
                        worker.health,
                        worker.registration.getSlotCount(),
                        worker.attempts.size()))
                .toList();
        return new ClusterStatus(
                workerStatuses,
                jobs.stream().map(JobState::getStatus).toList(),
                Maps.immutableEnumMap(attemptCounts),
                Maps.immutableEnumMap(jobCounts));
    }

    private void handleReport(WorkerState worker, AttemptReport report) {
        AttemptState attempt = worker.attempts.remove(report.getAttemptId());
        if (attempt == null) {
            return;
        }
        if (report.hasOutput()) {
            worker.consecutiveFailureCount = 0;
        } else if (report.hasError() && attempt.stopOutcome == null) {
            workers.recordFailure(worker, context.getNowNanos());
        }
        attempt.job.selector.recordRunTime(attempt, report);
        if (jobs.contains(attempt.job)) {
            attempt.job.handleReport(attempt, report);
        }
        worker.group.reindexWorker(worker);
    }

    private void removeWorker(WorkerState worker) {
        workers.removeWorker(worker);
        jobs.forEach(job -> job.recoverSummaries(worker));
        for (AttemptState attempt : worker.attempts.values()) {
            if (jobs.contains(attempt.job)) {
                attempt.job.handleLostAttempt(attempt);
            }
        }
    }

    private void killWorkers(long nowNanos, long intervalNanos) {
        SchedulerOptions options = context.options;
        double killProbability = jobs.isEmpty()
                ? 0
                : options.workerKillFraction()
                        * (double) intervalNanos
                        / (double) options.workerKillInterval().toNanos();
        Predicate<AttemptState> ignoresStop =
                attempt -> attempt.stopOutcome != null && nowNanos - attempt.stopNanos > STOP_TIMEOUT_NANOS;
        for (WorkerState worker : workers.getWorkers()) {
            if (killProbability > 0 && random.nextDouble() < killProbability) {
                worker.sendMessage(MasterMessage.newBuilder().setKillReason("fault injection"));
            } else if (worker.attempts.values().stream().anyMatch(ignoresStop)) {
                worker.sendMessage(MasterMessage.newBuilder().setKillReason("an attempt ignores its interrupt"));
            }
        }
    }

    /** Ends the jobs that are finished or aborted, and fills the idle slots. */
    public void advanceJobs() {
        for (JobState job : List.copyOf(jobs)) {
            job.tryClose().ifPresent(result -> {
                jobs.remove(job);
                getDispatcher(job).removeJob(job);
                int lossCount = result.status() == JobResult.Status.COMPLETE ? 0 : job.backoff.getLossCount();
                ownerLossCounts.compute(job.job.owner(), (owner, previous) -> lossCount == 0 ? null : lossCount);
                job.result.complete(result);
                jobCounts.merge(result.status(), 1L, Long::sum);
                result.attempts().forEach(attempt -> attemptCounts.merge(attempt.outcome(), 1L, Long::sum));
            });
        }
        dispatchers.values().forEach(TeamDispatcher::dispatchTasks);
    }

    private static <V> Map<String, V> createOwnerMap() {
        return CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumSize(MAX_OWNER_COUNT)
                .<String, V>build()
                .asMap();
    }

    private TeamDispatcher getDispatcher(JobState job) {
        return dispatchers.computeIfAbsent(job.group, group -> new TeamDispatcher(context, group));
    }
}
