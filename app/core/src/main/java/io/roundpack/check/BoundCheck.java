package io.roundpack.check;

import com.google.common.base.Stopwatch;
import io.grpc.Deadline;
import io.roundpack.check.CheckedBound.Status;
import io.roundpack.model.ExactDemands;
import io.roundpack.model.Workload;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.ledger.ProofChecker.ProofCounts;
import io.roundpack.verifier.output.ArithmeticBound;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves the lower bound of a result as {@code verify --full} does, if that fits a budget.
 *
 * @param jobRunner runs a large check; without one, every check runs in this process
 * @param isStopRequested abandons a check after its first half second
 */
public record BoundCheck(
        Workload workload, AuditedRun run, Optional<JobRunner> jobRunner, BooleanSupplier isStopRequested) {
    private static final Logger LOGGER = LoggerFactory.getLogger(BoundCheck.class);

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

    /** Checks {@code ledgerBound}, the bound of the run's last round. */
    public CheckedBound checkBound(int ledgerBound, ProofBudget budget) throws IOException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        int limitedBound = ArithmeticBound.limitBound(workload, ledgerBound);
        try {
            if (proveClaims(selectClaims(workload, run, ledgerBound), budget)) {
                return new CheckedBound(ledgerBound, Status.PASSED, "", stopwatch.elapsed());
            }
        } catch (VerificationException e) {
            if (limitedBound == ledgerBound) {
                LOGGER.error("The proof check failed", e);
                return CheckedBound.createFailure(workload, String.valueOf(e.getMessage()), stopwatch.elapsed());
            }
            LOGGER.info("The bound {} does not carry over to the exact demands: {}", ledgerBound, e.getMessage());
        }
        return new CheckedBound(
                limitedBound, limitedBound < ledgerBound ? Status.PASSED : Status.OWED, "", stopwatch.elapsed());
    }

    /** Returns false if the claims are undecided, and throws {@link VerificationException} if one is false. */
    private boolean proveClaims(AuditedRun claims, ProofBudget budget) throws IOException {
        if (claims.listPriceBounds().isEmpty() && claims.closedSubtreeCount() == 0) {
            return true;
        }
        ProofTasks tasks = new ProofTasks(claims);
        Duration estimate = claims.estimateProofTime();
        int threadCount = Math.min(budget.slotCount(), Runtime.getRuntime().availableProcessors());
        LOGGER.info("The proof check has an estimate of {} and the budget {}", estimate, budget);
        if (tasks.getSkippedSubtreeCount() > 0) {
            return false;
        } else if (jobRunner.isPresent() && budget.fitsBatchJob(estimate)) {
            return awaitCheck(() -> tasks.checkInJobs(jobRunner.get(), budget.wallTime()), budget.wallTime());
        }
        return budget.fitsCheck(estimate, threadCount, Duration.ZERO)
                && awaitCheck(() -> tasks.checkInProcess(threadCount), budget.wallTime());
    }

    /** Runs {@code check} on another thread, so that no search and no backend can delay the result. */
    private boolean awaitCheck(Callable<ProofCounts> check, Duration timeLimit) {
        FutureTask<ProofCounts> future = new FutureTask<>(check);
        Thread thread = new Thread(future, "proof-check");
        thread.setDaemon(true);
        thread.start();
        Deadline deadline = Deadline.after(timeLimit.toNanos(), TimeUnit.NANOSECONDS);
        try {
            do {
                try {
                    future.get(
                            Math.min(ProofBudget.MIN_TIME.toNanos(), deadline.timeRemaining(TimeUnit.NANOSECONDS)),
                            TimeUnit.NANOSECONDS);
                    return true;
                } catch (TimeoutException e) {
                    LOGGER.debug("The proof check has {} left", deadline);
                }
            } while (!deadline.isExpired() && !isStopRequested.getAsBoolean());
        } catch (ExecutionException e) {
            if (e.getCause() instanceof VerificationException failure) {
                throw failure;
            }
            LOGGER.warn("The proof check did not finish", e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            future.cancel(true);
        }
        return false;
    }
}
