package io.roundpack.result;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import io.roundpack.batch.BatchBackend;
import io.roundpack.check.BoundCheck;
import io.roundpack.check.CheckedBound;
import io.roundpack.check.EarlyProofCheck;
import io.roundpack.check.JobRunner;
import io.roundpack.check.ProofBudget;
import io.roundpack.deadline.CpuPermit;
import io.roundpack.deadline.RunDeadlines;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.RunStop;
import io.roundpack.engine.StopReason;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.execution.cluster.ClusterExecution;
import io.roundpack.model.Outcome;
import io.roundpack.model.Workload;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RoundLog;
import io.roundpack.output.RunResult;
import io.roundpack.output.Stop;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.result.ResultBuilder.CheckedPlan;
import io.roundpack.runtime.ParallelSteps;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.setup.RunSetup;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.ledger.LedgerAudit;
import io.roundpack.verifier.output.MoveBoundCheck;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns the rounds in an output directory into its result, before the deadline. */
public final class ResultProducer {
    private static final Logger LOGGER = LoggerFactory.getLogger(ResultProducer.class);

    private final Workload workload;
    private final OutputDirectory directory;
    private volatile RunDeadlines deadlines;
    private volatile Duration fallbackMargin = Duration.ZERO;
    private final @Nullable ClusterClient client;
    /** Whether the command started after the deadline, which it therefore cannot miss. */
    private final boolean isCollectedLate;
    /** When the run would have started if it had never been interrupted. */
    private final long originNanos;

    private final EarlyProofCheck earlyCheck = new EarlyProofCheck();

    /** The latest plan that had no time for its fallback. Guarded by this. */
    private @Nullable ShortestPlan shortestPlan;

    private record ShortestPlan(RoundReport round, FutureTask<CheckedPlan> task) {}

    /** Call it before the command adds a round. */
    public ResultProducer(RunSetup setup, RunDeadlines deadlines) {
        this.workload = setup.workload();
        this.directory = setup.directory();
        this.deadlines = deadlines;
        this.client = setup.client();
        this.isCollectedLate = setup.selectExecutionMode() != ClusterExecution.StartMode.CREATE
                && deadlines.result().isExpired();
        List<RoundReport> rounds = directory.getRoundLog().getReports();
        this.originNanos = setup.startNanos()
                - (rounds.isEmpty()
                        ? 0
                        : rounds.get(rounds.size() - 1).totalWallTime().toNanos());
        // The verifier caches the counts of this bound for the workload.
        var unused = ParallelSteps.startStep(workload, () -> new MoveBoundCheck(workload));
    }

    /** Starts the parts of a large run's result that can precede its last round. Call it after each commit. */
    public void prepareResult() {
        if (ParallelSteps.isLarge(workload)) {
            directory.getRoundLog().findRootClaim().ifPresent(earlyCheck::startCheck);
        }
    }

    /** Replaces the deadlines for the result of the last round. */
    public void setDeadlines(RunDeadlines newDeadlines) {
        deadlines = newDeadlines;
    }

    /** Makes the search for the moves of the last round's result leave {@code margin} in addition to the time of the output. */
    void setFallbackMargin(Duration margin) {
        fallbackMargin = margin;
    }

    /**
     * Returns the result that stands in for a late one: that of the latest round so far, with the shortest search for moves.
     * A bound that only a search could prove is owed.
     */
    public Delivery buildStagedResult() throws IOException {
        RoundLog.Snapshot snapshot = directory.getRoundLog().getSnapshot();
        List<RoundReport> rounds = snapshot.reports();
        AuditedRun auditedRun = snapshot.auditedRun();
        RoundReport round = rounds.get(rounds.size() - 1);
        ResultBuilder builder = new ResultBuilder(directory, workload, rounds);
        Optional<CheckedBound> earlierVerdict = builder.findEarlierVerdict(round.lowerBound());
        try (CpuPermit unused = acquirePermit();
                BoundCheck check = new BoundCheck(
                        workload,
                        auditedRun,
                        round.lowerBound(),
                        earlierVerdict.isPresent(),
                        new EarlyProofCheck(),
                        ProofBudget.forDeadline(Duration.ZERO, 1, Duration.ZERO),
                        Optional.empty())) {
            return builder.buildResult(
                    prepareShortestPlan(builder, round),
                    new Stop(StopReason.DEADLINE),
                    earlierVerdict.filter(bound -> !bound.hasPassed()).orElseGet(() -> check.awaitBound(() -> true)),
                    measureWallTime(round));
        }
    }

    /** Returns the result of {@link #buildStagedResult} with {@code stop} and the wall time until now. */
    Delivery restateResult(Delivery staged, Stop stop) {
        RunResult result = staged.delivered().result();
        Duration wallTime = measureWallTime(result.lastRound());
        return Delivery.of(new DeliveredResult(
                staged.delivered().record().toBuilder()
                        .setStop(RunStop.newBuilder().setReason(stop.reason()))
                        .setCause(stop.cause())
                        .setWallNanos(wallTime.toNanos())
                        .build(),
                result.withStop(stop, wallTime)));
    }

    /** Ends the work of {@link #prepareResult}. */
    public void cancelPreparation() {
        earlyCheck.close();
    }

    /** As {@link #buildResult(RunDefinition, Stop, Optional, Runnable, BooleanSupplier)}, with the run's cluster, if any, for a large check. */
    public Delivery buildResult(RunDefinition definition, Stop searchStop) throws IOException {
        return buildResult(definition, searchStop, Optional.empty(), () -> {}, () -> false);
    }

    /**
     * Checks the last round's bound and plan, and returns their result for publication.
     *
     * @param backend runs a large proof check unless a cluster owns the run
     * @param backendReleaser is called once the check needs no job, so that the workers stop while the files are written
     */
    public Delivery buildResult(
            RunDefinition definition,
            Stop searchStop,
            Optional<BatchBackend> backend,
            Runnable backendReleaser,
            BooleanSupplier isStopRequested)
            throws IOException {
        List<RoundReport> rounds = directory.getRoundLog().finishLog();
        Stop stop = directory
                .getRoundLog()
                .getRejection()
                .map(cause -> new Stop(StopReason.FAILED, cause))
                .orElse(searchStop);
        if (rounds.isEmpty()) {
            throw new IOException(("Run " + definition.getRunId() + " has no result, because " + directory.getPath()
                            + " holds no committed round (" + stop.formatReason() + "). " + stop.cause())
                    .strip());
        }
        return buildResult(
                definition,
                rounds,
                directory.getRoundLog().getAuditedRun(),
                stop,
                backend,
                backendReleaser,
                isStopRequested);
    }

    /**
     * Returns the result of a run that its cluster continues. A new incumbent restarts the migration phase, so until that
     * has a plan, this is the result of the latest round that had one.
     */
    public Delivery buildInterimResult(RunDefinition definition, Stop stop) throws IOException {
        Delivery latest = buildResult(definition, stop);
        OptionalInt round = latest.reported().getOutcome() == Outcome.MOVES_NOT_SEARCHED
                ? new ResultBuilder(directory, workload).findEarlierPlanRound()
                : OptionalInt.empty();
        if (round.isEmpty()) {
            return latest;
        }
        Delivery earlier = buildEarlierResult(definition, round.getAsInt());
        return earlier.reported().getOutcome() == Outcome.EXECUTABLE || earlier.refutesBound() ? earlier : latest;
    }

    /** Returns the result that the run had after {@code round}, which must not precede that of the published result. */
    public Delivery buildEarlierResult(RunDefinition definition, int round) throws IOException {
        return buildResult(
                definition,
                directory.getRoundLog().getReports().subList(0, round + 1),
                new LedgerAudit(directory.getStore()).auditRounds(round + 1),
                new Stop(StopReason.DETACHED),
                Optional.empty(),
                () -> {},
                () -> false);
    }

    private Delivery buildResult(
            RunDefinition definition,
            List<RoundReport> rounds,
            AuditedRun auditedRun,
            Stop stop,
            Optional<BatchBackend> backend,
            Runnable backendReleaser,
            BooleanSupplier isStopRequested)
            throws IOException {
        RoundReport round = rounds.get(rounds.size() - 1);
        ResultBuilder builder = new ResultBuilder(directory, workload, rounds);
        Optional<JobRunner> jobRunner =
                client == null ? backend.map(JobRunner::forBackend) : Optional.of(client::runJob);
        Optional<CheckedBound> earlierVerdict = builder.findEarlierVerdict(round.lowerBound());
        CheckedPlan plan;
        CheckedBound bound;
        if (earlierVerdict.isPresent() && earlierVerdict.get().status() == CheckedBound.Status.FAILED) {
            plan = preparePlan(builder, round, isStopRequested);
            bound = earlierVerdict.get();
        } else {
            try (BoundCheck check = new BoundCheck(
                    workload,
                    auditedRun,
                    round.lowerBound(),
                    earlierVerdict.isPresent(),
                    earlyCheck,
                    selectBudget(definition.getSpec(), round, stop),
                    jobRunner)) {
                if (!check.usesJob()) {
                    backendReleaser.run();
                }
                plan = preparePlan(builder, round, isStopRequested);
                bound = check.awaitBound(isStopRequested);
            }
            backendReleaser.run();
        }
        Delivery delivery;
        try (CpuPermit unused = acquirePermit()) {
            delivery = builder.buildResult(plan, stop, bound, measureWallTime(round));
        }
        LOGGER.info(
                "Run {} has the result of round {}: {}",
                definition.getRunId(),
                round.round(),
                delivery.reported().stop().formatReason());
        return delivery;
    }

    private CheckedPlan preparePlan(ResultBuilder builder, RoundReport round, BooleanSupplier isStopRequested)
            throws IOException {
        try (CpuPermit unused = acquirePermit()) {
            Duration fallbackTime = getFallbackTime();
            return fallbackTime.isZero() || round.refinement().getCompletedRoundCount() > 0
                    ? prepareShortestPlan(builder, round)
                    : builder.preparePlan(fallbackTime, isStopRequested);
        }
    }

    /** Returns the time that the result of the last round may now take to reduce moves that no round has searched. */
    public Duration getFallbackTime() {
        return (isCollectedLate ? deadlines.extendTo(RunDeadlines.LATE_SPARE_TIME) : deadlines)
                .getFallbackTime(fallbackMargin);
    }

    /** Orders and checks the plan of {@code round} once, however many results need it. */
    private CheckedPlan prepareShortestPlan(ResultBuilder builder, RoundReport round) throws IOException {
        FutureTask<CheckedPlan> task;
        FutureTask<CheckedPlan> ownTask = new FutureTask<>(() -> builder.preparePlan(Duration.ZERO));
        synchronized (this) {
            if (shortestPlan == null || round.changesResult(shortestPlan.round())) {
                shortestPlan = new ShortestPlan(round, ownTask);
            }
            task = shortestPlan.task();
        }
        task.run();
        try {
            return task.get();
        } catch (ExecutionException e) {
            if (!task.equals(ownTask)) {
                // The other result may have lacked memory.
                return builder.preparePlan(Duration.ZERO);
            }
            Throwable cause = requireNonNull(e.getCause());
            Throwables.throwIfInstanceOf(cause, IOException.class);
            Throwables.throwIfUnchecked(cause);
            throw new IOException(cause);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The result of round " + round.round() + " was abandoned.");
        }
    }

    private CpuPermit acquirePermit() {
        return CpuPermit.acquire(
                RunDeadlines.getRemainingTime(deadlines.cutoff()),
                workload.getVms().size());
    }

    private ProofBudget selectBudget(RunSpec spec, RoundReport round, Stop stop) throws IOException {
        ProofBudget budget = ProofBudget.forDeadline(
                isCollectedLate
                        ? RunDeadlines.LATE_SPARE_TIME
                        : RunDeadlines.getRemainingTime(deadlines.getProofCutoff()),
                spec.getSlotCount(),
                PlanningOptions.parseFrom(spec.getPlanningOptions()).launchCost());
        int maxWorkerSeconds = directory.getRunFile().getMaxWorkerSeconds();
        // Without the check, rounded demands lose their bound, and a failure may be due to a false one.
        return maxWorkerSeconds == 0
                        || stop.reason() == StopReason.FAILED
                        || BoundCheck.dependsOnRounding(workload, round.lowerBound())
                ? budget
                : budget.limitWorkerTime(round.totalWorkerTime(), Duration.ofSeconds(maxWorkerSeconds));
    }

    private Duration measureWallTime(RoundReport round) {
        return Comparators.max(round.totalWallTime(), Duration.ofNanos(System.nanoTime() - originNanos));
    }
}
