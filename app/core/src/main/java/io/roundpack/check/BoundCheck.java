package io.roundpack.check;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Stopwatch;
import io.grpc.Deadline;
import io.roundpack.check.CheckedBound.Status;
import io.roundpack.model.ExactDemands;
import io.roundpack.model.Workload;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.output.ArithmeticBound;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Proves the lower bound of a result as {@code verify --full} does, in the background, if that fits a budget. */
public final class BoundCheck implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BoundCheck.class);

    private final Workload workload;
    private final int ledgerBound;
    private final Deadline deadline;
    private final Stopwatch stopwatch = Stopwatch.createStarted();
    /** Yields the time until the claims were proved, or nothing if they do not fit the budget. */
    private final FutureTask<Optional<Duration>> proof;

    private final boolean usesJob;

    /**
     * Starts to check {@code ledgerBound}, the bound of the last round of {@code run}.
     *
     * @param jobRunner runs a large check; without one, every check runs in this process
     */
    public BoundCheck(
            Workload workload, AuditedRun run, int ledgerBound, ProofBudget budget, Optional<JobRunner> jobRunner)
            throws IOException {
        this.workload = workload;
        this.ledgerBound = ledgerBound;
        this.deadline = Deadline.after(budget.wallTime().toNanos(), NANOSECONDS);
        AuditedRun claims = selectClaims(workload, run, ledgerBound);
        Duration estimate = claims.estimateProofTime();
        this.usesJob = jobRunner.isPresent() && budget.fitsBatchJob(estimate);
        this.proof = new FutureTask<>(() -> proveClaims(claims, estimate, budget, jobRunner.filter(runner -> usesJob))
                ? Optional.of(stopwatch.elapsed())
                : Optional.empty());
        if (claims.needsSearch()) {
            LOGGER.info("The proof check has an estimate of {} and {}", estimate, budget);
            // No search and no backend can then delay the result.
            Thread thread = new Thread(proof, "proof-check");
            thread.setDaemon(true);
            thread.start();
        } else {
            proof.run();
        }
    }

    /** Returns whether {@code lowerBound} holds for the exact demands only if the claims are proved again for them. */
    public static boolean dependsOnRounding(Workload workload, int lowerBound) {
        return ArithmeticBound.limitBound(workload, lowerBound) < lowerBound;
    }

    /** Returns the claims from which {@code lowerBound} follows for the exact demands. */
    public static AuditedRun selectClaims(Workload workload, AuditedRun run, int lowerBound) {
        AuditedRun claims = run.selectClaims(lowerBound);
        return dependsOnRounding(workload, lowerBound)
                ? claims.restateClaims(ExactDemands.relaxInstance(workload))
                : claims;
    }

    /** Returns false if the claims are undecided, and throws {@link VerificationException} if one is false. */
    private static boolean proveClaims(
            AuditedRun claims, Duration estimate, ProofBudget budget, Optional<JobRunner> jobRunner)
            throws IOException, InterruptedException {
        if (!claims.needsSearch()) {
            return true;
        }
        ProofTasks tasks = new ProofTasks(claims);
        int threadCount = Math.min(budget.slotCount(), Runtime.getRuntime().availableProcessors());
        if (tasks.getSkippedSubtreeCount() > 0
                || (jobRunner.isEmpty() && !budget.fitsCheck(estimate, threadCount, Duration.ZERO))) {
            return false;
        }
        var unused = jobRunner.isPresent()
                ? tasks.checkInJobs(jobRunner.get(), budget.wallTime())
                : tasks.checkInProcess(threadCount);
        return true;
    }

    public boolean usesJob() {
        return usesJob;
    }

    /** Waits for the end of the check or of its budget. {@code isStopRequested} ends the wait within half a second. */
    public CheckedBound awaitBound(BooleanSupplier isStopRequested) {
        int limitedBound = ArithmeticBound.limitBound(workload, ledgerBound);
        try {
            Optional<Duration> proofTime = awaitProof(isStopRequested);
            if (proofTime.isPresent()) {
                return new CheckedBound(ledgerBound, Status.PASSED, "", proofTime.get());
            }
        } catch (ExecutionException e) {
            if (e.getCause() instanceof VerificationException failure && limitedBound == ledgerBound) {
                LOGGER.error("The proof check failed", failure);
                return CheckedBound.createFailure(workload, String.valueOf(failure.getMessage()), stopwatch.elapsed());
            }
            // The backend failed, or the bound does not carry over to the exact demands.
            LOGGER.info("The proof check of bound {} has no result: {}", ledgerBound, e.getMessage());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        return new CheckedBound(
                limitedBound, limitedBound < ledgerBound ? Status.PASSED : Status.OWED, "", stopwatch.elapsed());
    }

    private Optional<Duration> awaitProof(BooleanSupplier isStopRequested)
            throws ExecutionException, InterruptedException {
        while (true) {
            try {
                return proof.get(
                        Math.min(ProofBudget.MIN_TIME.toNanos(), deadline.timeRemaining(NANOSECONDS)), NANOSECONDS);
            } catch (TimeoutException e) {
                if (deadline.isExpired() || isStopRequested.getAsBoolean()) {
                    return Optional.empty();
                }
            }
        }
    }

    /** Cancels the searches and the job of an unfinished check. */
    @Override
    public void close() {
        proof.cancel(true);
    }
}
