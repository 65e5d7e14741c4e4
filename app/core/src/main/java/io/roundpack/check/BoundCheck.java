package io.roundpack.check;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.grpc.Deadline;
import io.roundpack.check.CheckedBound.Status;
import io.roundpack.model.ExactDemands;
import io.roundpack.model.Workload;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.output.ArithmeticBound;
import io.roundpack.verifier.output.MoveBoundCheck;
import io.roundpack.verifier.proto.ProofTask;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves the lower bounds of a result as {@code verify --full} does, in the background, until a budget ends.
 */
public final class BoundCheck implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BoundCheck.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private final Workload workload;
    private final int ledgerBound;
    private final EarlyProofCheck earlyCheck;
    private final ProofBudget budget;
    private final Optional<JobRunner> jobRunner;
    private final Deadline deadline;
    private final Stopwatch stopwatch = Stopwatch.createStarted();
    /** Each yields the time until its claims were proved, or nothing if this build or the budget does not allow that. */
    private final FutureTask<Optional<Duration>> hostProof;

    private final FutureTask<Optional<Duration>> moveProof;

    /** Completes when the budget ends or the check is closed. */
    private final CompletableFuture<Void> expiration = new CompletableFuture<>();

    private boolean needsSearch;

    /**
     * Starts to check the bounds of the last round of {@code run}, whose bound on hosts is {@code ledgerBound}.
     *
     * @param isLedgerBoundProved whether an earlier check has proved {@code ledgerBound}
     * @param earlyCheck may have proved some of the tasks. This closes it
     * @param jobRunner runs the jobs that race this process in a long check
     */
    public BoundCheck(
            Workload workload,
            AuditedRun run,
            int ledgerBound,
            boolean isLedgerBoundProved,
            EarlyProofCheck earlyCheck,
            ProofBudget budget,
            Optional<JobRunner> jobRunner)
            throws IOException {
        this.workload = workload;
        this.ledgerBound = ledgerBound;
        this.earlyCheck = earlyCheck;
        this.budget = budget;
        this.jobRunner = jobRunner.filter(runner -> budget.allowsJob());
        this.deadline = Deadline.after(budget.wallTime().toNanos(), NANOSECONDS);
        earlyCheck.close();
        hostProof = planProof(
                isLedgerBoundProved ? run.selectMoveClaims(List.of()) : selectClaims(workload, run, ledgerBound));
        moveProof = planMoveProof(run);
        if (!hostProof.isDone() || !moveProof.isDone()) {
            // No search and no backend can then delay the result. A task that is done does not run again.
            ProofRace.THREAD_FACTORY
                    .newThread(() -> List.of(hostProof, moveProof).forEach(FutureTask::run))
                    .start();
            // The caller may be busy with the plan when the budget ends, and then needs the cores.
            var unused = expiration
                    .orTimeout(deadline.timeRemaining(NANOSECONDS), NANOSECONDS)
                    .whenComplete((ignored, timeout) -> cancelProofs());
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

    private FutureTask<Optional<Duration>> planMoveProof(AuditedRun run) throws IOException {
        ByteString refinement =
                run.readRefinement(run.manifests().get(run.manifests().size() - 1));
        try (ProofPermit unused = ProofPermit.acquireForDecoding(run, budget.wallTime())) {
            return planProof(run.selectMoveClaims(
                    workload.hasCurrentHosts() ? new MoveBoundCheck(workload, refinement).listClaims() : List.of()));
        } catch (VerificationException e) {
            return runNow(() -> {
                throw e;
            });
        }
    }

    private FutureTask<Optional<Duration>> planProof(AuditedRun claims) throws IOException {
        Optional<List<ProofTask>> openTasks = earlyCheck.listOpenTasks(claims);
        if (!claims.needsSearch() || openTasks.filter(List::isEmpty).isPresent()) {
            return runNow(() -> Optional.of(stopwatch.elapsed()));
        }
        ProofTasks tasks = openTasks.isPresent() ? new ProofTasks(claims, openTasks.get()) : new ProofTasks(claims);
        if (tasks.getSkippedSubtreeCount() > 0 || deadline.isExpired()) {
            return runNow(Optional::empty);
        }
        needsSearch = true;
        int threadCount = Math.min(budget.slotCount(), Runtime.getRuntime().availableProcessors());
        return new FutureTask<>(() -> {
            var unused = jobRunner.isPresent()
                    ? tasks.checkWithJobs(threadCount, jobRunner.get(), budget.computeJobTimeLimit())
                    : tasks.checkInProcess(threadCount);
            return Optional.of(stopwatch.elapsed());
        });
    }

    private static FutureTask<Optional<Duration>> runNow(Callable<Optional<Duration>> verdict) {
        FutureTask<Optional<Duration>> task = new FutureTask<>(verdict);
        task.run();
        return task;
    }

    /** Returns whether the check may start a batch job. */
    public boolean usesJob() {
        return needsSearch && jobRunner.isPresent();
    }

    /** Waits for the end of the check or of its budget. {@code isStopRequested} ends the wait within a second. */
    public CheckedBound awaitBound(BooleanSupplier isStopRequested) {
        int limitedBound = ArithmeticBound.limitBound(workload, ledgerBound);
        try {
            // A bound that does not carry over to the exact demands is no defect.
            Optional<Duration> hostTime = awaitProof(hostProof, limitedBound == ledgerBound, isStopRequested);
            Optional<Duration> moveTime = awaitProof(moveProof, true, isStopRequested);
            return new CheckedBound(
                    hostTime.isPresent() ? ledgerBound : limitedBound,
                    hostTime.isPresent() || limitedBound < ledgerBound ? Status.PASSED : Status.OWED,
                    "",
                    Comparators.max(hostTime.orElseGet(stopwatch::elapsed), moveTime.orElseGet(stopwatch::elapsed)),
                    moveTime.isEmpty());
        } catch (VerificationException e) {
            LOGGER.error("The proof check failed", e);
            return CheckedBound.createFailure(workload, String.valueOf(e.getMessage()), stopwatch.elapsed());
        }
    }

    /** Returns nothing if the claims are undecided. If {@code mustHold}, a false one throws {@link VerificationException}. */
    private Optional<Duration> awaitProof(
            FutureTask<Optional<Duration>> proof, boolean mustHold, BooleanSupplier isStopRequested) {
        try {
            do {
                try {
                    return proof.get(
                            Math.min(POLL_INTERVAL.toNanos(), deadline.timeRemaining(NANOSECONDS)), NANOSECONDS);
                } catch (TimeoutException e) {
                    LOGGER.debug("The proof check has {} left", deadline);
                }
            } while (!deadline.isExpired() && !isStopRequested.getAsBoolean());
        } catch (ExecutionException e) {
            if (mustHold && e.getCause() instanceof VerificationException failure) {
                throw failure;
            }
            LOGGER.info("The proof check has no result: {}", e.getMessage());
        } catch (CancellationException e) {
            LOGGER.info("The proof check has used its budget");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        return Optional.empty();
    }

    /** Cancels the searches and the job of an unfinished check. */
    @Override
    public void close() {
        expiration.complete(null);
    }

    private void cancelProofs() {
        // In this order, so that the second proof cannot start.
        moveProof.cancel(true);
        hostProof.cancel(true);
    }
}
