package io.roundpack.check;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Throwables;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.ledger.ProofChecker.ProofCounts;
import io.roundpack.verifier.proto.ProofTask;
import java.time.Duration;
import java.util.Iterator;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks a proof in this process and in batch jobs at once, and takes the first verdict. Both are trustworthy, since
 * each result of a job is confirmed. No estimate selects between them: it would rest on the workers' own figures.
 */
final class ProofRace {
    static final ThreadFactory THREAD_FACTORY = new ThreadFactoryBuilder()
            .setNameFormat("proof-check")
            .setDaemon(true)
            .build();

    private static final Logger LOGGER = LoggerFactory.getLogger(ProofRace.class);
    /** Most checks end within this time, and so need no job. */
    private static final Duration MIN_JOB_DELAY = Duration.ofMillis(100);

    /** The checks of this process. They share its cores, so each takes longer without being larger. */
    private static final AtomicInteger RUNNING_COUNT = new AtomicInteger();

    /** A job would take longer to upload recorded trees than this process needs to check them. */
    private static final long JOB_DELAY_NANOS_PER_BYTE = 250;

    private static final Duration MAX_JOB_DELAY = Duration.ofSeconds(1);

    private ProofRace() {}

    /**
     * Returns once all tasks are proved. This process uses one thread while the jobs run, because their workers may
     * share its cores, and its share of up to {@code threadCount} threads once they have ended without a verdict.
     *
     * @throws VerificationException if a claim is false
     */
    static ProofCounts checkTasks(ProofTasks tasks, int threadCount, JobRunner runner, Duration jobTimeLimit)
            throws InterruptedException {
        Iterator<ProofTask> ownTasks = tasks.iterateTasks();
        ExecutorService executor = Executors.newCachedThreadPool(THREAD_FACTORY);
        int runningCount = RUNNING_COUNT.incrementAndGet();
        try {
            CompletionService<ProofCounts> checks = new ExecutorCompletionService<>(executor);
            Future<ProofCounts> firstThread = checks.submit(() -> checkWithPermit(tasks, ownTasks, jobTimeLimit));
            if (checks.poll(computeJobDelayNanos(tasks) * runningCount, NANOSECONDS) != null) {
                return awaitCounts(firstThread);
            }
            Future<ProofCounts> jobs = checks.submit(() -> tasks.checkInJobs(runner, jobTimeLimit));
            Future<ProofCounts> first = checks.take();
            if (hasVerdict(first)) {
                return awaitCounts(first);
            }
            if (first == firstThread) {
                return awaitCounts(jobs);
            }
            int extraCount =
                    Math.min(threadCount, Runtime.getRuntime().availableProcessors() / RUNNING_COUNT.get()) - 1;
            if (extraCount <= 0) {
                return awaitCounts(firstThread);
            }
            var unused = checks.submit(() -> tasks.checkInProcess(ownTasks, extraCount));
            return awaitCounts(checks.take()).addCounts(awaitCounts(checks.take()));
        } finally {
            RUNNING_COUNT.decrementAndGet();
            executor.shutdownNow();
        }
    }

    private static long computeJobDelayNanos(ProofTasks tasks) {
        return Longs.constrainToRange(
                JOB_DELAY_NANOS_PER_BYTE * ProofPermit.getRefinementBytes(tasks.getRun()),
                MIN_JOB_DELAY.toNanos(),
                MAX_JOB_DELAY.toNanos());
    }

    private static ProofCounts checkWithPermit(ProofTasks tasks, Iterator<ProofTask> ownTasks, Duration timeLimit)
            throws InterruptedException {
        try (ProofPermit unused = ProofPermit.acquireForCheck(tasks.getRun(), timeLimit)) {
            return tasks.checkInProcess(ownTasks, 1);
        }
    }

    private static boolean hasVerdict(Future<ProofCounts> check) throws InterruptedException {
        try {
            var unused = check.get();
            return true;
        } catch (ExecutionException e) {
            if (e.getCause() instanceof VerificationException) {
                return true;
            }
            LOGGER.info("One of the two proof checks has no verdict: {}", e.getMessage());
            return false;
        }
    }

    private static ProofCounts awaitCounts(Future<ProofCounts> check) throws InterruptedException {
        try {
            return check.get();
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(e.getCause() == null ? e : e.getCause());
            throw new IllegalStateException("The proof check ended without a verdict: " + e.getMessage(), e);
        }
    }
}
