package io.roundpack.engine;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.roundpack.batch.JobResult;
import io.roundpack.engine.RoundExecutor.PhaseProgress;
import io.roundpack.engine.RoundExecutor.RunningRound;
import io.roundpack.engine.merge.CertificateChecker;
import io.roundpack.engine.merge.RoundMerger;
import io.roundpack.engine.plan.FeedbackController;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.plan.RoundSchedule;
import io.roundpack.engine.plan.RoundScheduler;
import io.roundpack.engine.plan.SlotLimit;
import io.roundpack.engine.state.Blobs;
import io.roundpack.engine.state.CommitLog;
import io.roundpack.engine.state.MergedRound;
import io.roundpack.engine.state.RoundState;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.records.ledger.RefinementRecord;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.search.HeuristicTask;
import io.roundpack.search.Refinement;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.RoundRequest;
import io.roundpack.search.SearchProblem;
import io.roundpack.store.Blob;
import io.roundpack.store.RunStore;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides the rounds of one driver epoch, and when they stop. It needs no thread while a job runs: {@link RunDriver}
 * waits for each job, and a master interleaves the loops of many runs. One thread at a time may call it.
 */
public final class RoundLoop implements Closeable {
    /** A limit is near unless round 1 could afford its follow-ups this many times. */
    private static final int AMPLE_FOLLOW_UP_FACTOR = 4;
    /** These rounds prove most of the bound, which a result states even if its refinement excludes the incumbent. */
    private static final int MIN_EXCLUDED_ROUND_COUNT = 2;

    private final DriverEnvironment environment;
    private final RunOptions options;
    private final int maxRound;
    private final RoundClock clock;
    private final Cancellation cancellation;
    private final CommitWriter writer;
    /** The spec of the jobs, which has this build's code version even if another one started the run. */
    private final Blob spec;

    private final SearchProblem problem;
    private final CertificateChecker checker;
    private final Optional<RefinementRounds> refinementRounds;
    private final CommitLog log;
    private final JobChecker jobChecker;
    private final RoundExecutor executor;

    private RoundState state;
    /** Whether the refinement must count its rounds from 1 again, because an earlier driver counted one that lost tasks. */
    private boolean restartsRefinement;

    /** Whether a task of the search has completed. Those of the refinement do not count. */
    private boolean isSearched;

    private @Nullable RunningRound runningRound;

    /** Fences the run's earlier drivers, and starts the commit of round 0 unless the store holds it. See {@link RunDriver#startRun}. */
    public RoundLoop(
            DriverEnvironment environment, RunOptions options, RunLimits limits, Consumer<RoundReport> listener)
            throws IOException {
        this(environment, options, limits, listener, new Cancellation());
    }

    RoundLoop(
            DriverEnvironment environment,
            RunOptions options,
            RunLimits limits,
            Consumer<RoundReport> listener,
            Cancellation cancellation)
            throws IOException {
        this.environment = environment;
        this.options = options;
        this.maxRound = limits.maxRound();
        this.clock = new RoundClock(
                environment.ticker(),
                environment.ticker().read(),
                limits,
                options.planning().launchCost());
        this.cancellation = cancellation;
        this.writer = new CommitWriter(environment, cancellation, listener);
        SearchTaskFunction function = environment.function();
        Blob specBlob = Blob.of(options.toSpec(function.getCodeVersion()).toByteString());
        this.spec = specBlob;
        this.problem = function.createProblem(options.problem());
        this.checker = function.createChecker(options.problem());
        RunStore store = environment.store();
        this.log = CommitLog.openLog(
                store,
                store.countCommits() == 0 ? specBlob : readStoredSpec(store, options),
                function.getCodeVersion(),
                options.manifestFormat());
        this.jobChecker = new JobChecker(environment.runId(), log.getEpoch());
        this.executor =
                new RoundExecutor(environment, options.slotCount(), spec, clock, log, writer, jobChecker, cancellation);
        this.restartsRefinement = !log.isEmpty() && hasCountedPartialRound(store, log.getLastManifest());
        this.isSearched = !log.isEmpty() && hasSearchRound(store, log.getLastManifest());
        // In this order, the temporary memory of round 0 does not add to that of the refinement.
        MergedRound initialRound =
                log.isEmpty() ? RoundMerger.createInitialRound(problem, checker, options.planning()) : null;
        this.refinementRounds = function.createRefinement(options.problem())
                .map(refinement -> new RefinementRounds(refinement, options));
        this.state = initialRound == null ? log.readLastState() : executor.commitInitialRound(initialRound);
    }

    private static boolean hasSearchRound(RunStore store, Manifest last) throws IOException {
        RoundReport round = RoundReport.fromManifest(last);
        while (round.totalCompleteTaskCount() > 0) {
            RoundReport previous = RoundReport.fromManifest(new CommittedRun(store).readManifest(round.round() - 1));
            if (round.hasSearchResult(previous)) {
                return true;
            }
            round = previous;
        }
        return false;
    }

    private static boolean hasCountedPartialRound(RunStore store, Manifest last) throws IOException {
        RoundReport round = RoundReport.fromManifest(last);
        // The count restarts with each incumbent, and is 0 in round 0.
        while (round.refinement().getCompletedRoundCount() > 0) {
            RoundReport previous = RoundReport.fromManifest(new CommittedRun(store).readManifest(round.round() - 1));
            if (round.isCountedPartialRound(previous)) {
                return true;
            }
            round = previous;
        }
        return false;
    }

    /** Runs before the log is opened, because a caller with the wrong options must not fence the running driver. */
    private static Blob readStoredSpec(RunStore store, RunOptions options) throws IOException {
        ByteString content =
                Blobs.readContent(store, new CommittedRun(store).readManifest(0).getSpec());
        // A driver of an earlier release drops the format from the spec.
        RunSpec stored = RunSpec.parseFrom(content).toBuilder()
                .setManifestFormat(options.manifestFormat())
                .build();
        checkArgument(
                RunOptions.fromSpec(stored).equals(options),
                "The store holds a run with a different problem or different options.");
        return Blob.of(content);
    }

    /** Commits a round that revokes all claims so far, and drops the refinement with its certificates. */
    void revokeProof() throws IOException {
        restartsRefinement = false;
        state = executor.commitRoundWithoutTasks(
                RoundMerger.createRevocationRound(state, problem, checker, options.planning()));
    }

    /** Plans the next round, whose job may run while the last commit is still being written. */
    public DriverStep planStep() throws IOException {
        // A refinement that has begun ends first, so that an interruption does not change the rounds.
        Manifest last = log.getLastManifest();
        boolean isUnfinished = refinementRounds.isPresent()
                && (restartsRefinement || !last.getRefinement().getFinished());
        reserveRefinementTime();
        Optional<StopReason> searchEnd = findSearchEnd();
        if (!isSearched && searchEnd.isEmpty()) {
            clock.enterOvertimeIfNeeded();
        }
        Optional<StopReason> stopReason = searchEnd.or(this::findExhaustedLimit);
        boolean refines = isUnfinished && (last.getRefinement().getOwnRound() || stopReason.isPresent());
        if (refines) {
            clock.releaseReserve();
            clock.enterOvertimeIfNeeded();
            stopReason = findExhaustedLimit();
        }
        if (stopReason.isPresent()) {
            writer.awaitWrite();
            log.checkUpToDate();
            return new DriverStep.Stop(new RunOutcome(
                    stopReason.get(),
                    state.search().incumbent(),
                    RoundReport.fromManifest(last),
                    jobChecker.getLastTaskError()));
        }
        if (log.needsUpgrade()) {
            state = executor.commitUpgradeRound(state, options.planning());
            return planStep();
        }
        boolean replacesSearchRound =
                searchEnd.isEmpty() && !last.getRefinement().getOwnRound();
        return refines
                ? planRefinementStep(refinementRounds.orElseThrow(), replacesSearchRound)
                : runRound(startSearchRound());
    }

    private DriverStep runRound(RunningRound round) {
        runningRound = round;
        return new DriverStep.RunJob(round.job());
    }

    /** Merges the result of the last step's job and starts its commit. A cancelled job cancels the run. */
    public void finishRound(JobResult result) throws IOException {
        RunningRound round = requireNonNull(runningRound);
        runningRound = null;
        if (result.status() == JobResult.Status.CANCELLED) {
            cancellation.cancel();
        }
        if (!cancellation.isCancelled()) {
            RoundReport previous = RoundReport.fromManifest(log.getLastManifest());
            state = executor.finishRound(state, round, result);
            isSearched |= RoundReport.fromManifest(log.getLastManifest()).hasSearchResult(previous);
        }
    }

    /** Call it before {@link #planStep}. */
    public void applyForecast(TimeForecast forecast) {
        clock.applyForecast(forecast);
    }

    boolean needsOvertime() {
        return clock.needsOvertime();
    }

    /** Returns when the last commit is durable and reported. */
    public void awaitCommit() throws IOException {
        writer.awaitWrite();
    }

    @Override
    public void close() throws IOException {
        awaitCommit();
    }

    /** The first round of the search gets all the time that there is: it gains the most. */
    private void reserveRefinementTime() {
        if (refinementRounds.isPresent() && isSearched) {
            Refinement.Reserve reserve = refinementRounds.get().estimateReserve(state);
            clock.reserveRounds(reserve, environment.workerCount().getAsInt());
        }
    }

    /** Returns why the search ends in this round however fast the run is. */
    private Optional<StopReason> findSearchEnd() {
        OptionalInt secondTarget = options.planning().secondObjectiveTarget();
        if (state.isOptimal()) {
            return Optional.of(StopReason.OPTIMAL);
        } else if (state.decidesTarget(options.planning().objectiveTarget())
                && (secondTarget.isEmpty() || state.decidesTarget(secondTarget))) {
            return Optional.of(StopReason.TARGET_DECIDED);
        } else if (isIncumbentExcluded()) {
            return Optional.of(StopReason.MAX_MOVES);
        } else if (problem.isStalled(state.search())) {
            return Optional.of(StopReason.STALLED);
        } else if (state.round() >= maxRound && !cancellation.isCancelled()) {
            return Optional.of(StopReason.MAX_ROUNDS);
        }
        return Optional.empty();
    }

    /** Returns whether the search has no question left, and a better incumbent would not change the refinement's result. */
    private boolean isIncumbentExcluded() {
        return state.round() >= MIN_EXCLUDED_ROUND_COUNT
                && isSearched
                && Stream.of(
                                options.planning().objectiveTarget(),
                                options.planning().secondObjectiveTarget())
                        .allMatch(target -> target.isEmpty() || state.decidesTarget(target))
                && refinementRounds.isPresent()
                && refinementRounds
                        .get()
                        .refinement()
                        .excludesObjective(state.search().incumbent().objective());
    }

    private Optional<StopReason> findExhaustedLimit() {
        if (cancellation.isCancelled()) {
            return Optional.of(StopReason.CANCELLED);
        } else if (!clock.hasWorkerTime(log.getLastManifest().getTimings().getTotalWorkerNanos())) {
            return Optional.of(StopReason.MAX_WORKER_SECONDS);
        } else if (jobChecker.hasPersistentFailure()) {
            return Optional.of(StopReason.TASKS_FAILED);
        } else if (clock.getSearchNanos() == 0) {
            boolean hasCompleteTask = log.getLastManifest().getCompleteTaskCount() > 0;
            return Optional.of(hasCompleteTask ? StopReason.DEADLINE : StopReason.DEADLINE_WITHOUT_SEARCH);
        }
        return Optional.empty();
    }

    private RunningRound startSearchRound() {
        PlanningOptions planning = options.planning();
        RoundLimits limits = new RoundLimits(
                state.round() + 1,
                new SlotLimit(options.slotCount(), state.feedback()).getSlotCount(),
                planning.minBudget(),
                state.feedback().getSuggestedBudget(),
                planning.objectiveTarget());
        RoundRequest request = problem.planRound(state.search(), state.proof().summarizeFrontier(), limits)
                .limitLength(FeedbackController.getBudgetLimit(planning, state.feedback()));
        // The solution of standalone tasks exists only after the merge, so no follow-up could start from it.
        if (state.round() == 0
                && refinementRounds.isPresent()
                && request.heuristics().stream().noneMatch(HeuristicTask::isStandalone)) {
            return startFirstRound(request, refinementRounds.get());
        }
        return executor.startRound(
                state,
                request,
                /* optionalLength= */ 0,
                /* replacesSearchRound= */ false,
                isSearched ? PhaseProgress.RESULT : PhaseProgress.NO_TASK,
                granted -> createScheduler(granted).scheduleRound(),
                (schedule, result, shortened) -> mergeSearchRound(schedule, result));
    }

    /**
     * The follow-ups get only the time that the search's whole {@code request} leaves. Near a limit, a late one would lose
     * its task's search or delay the later rounds. They then run only to save a long launch, and only after an optimum.
     */
    private RunningRound startFirstRound(RoundRequest request, RefinementRounds rounds) {
        RoundRequest followUps =
                rounds.requestFollowUps(state, request.heuristics().size());
        long ampleLength = followUps.heuristics().isEmpty() ? 0 : AMPLE_FOLLOW_UP_FACTOR * followUps.getLength();
        boolean savesLongLaunch = options.planning().launchCost().toNanos() >= followUps.getLength();
        int initialObjective = state.search().incumbent().objective();
        AtomicLong spareLength = new AtomicLong();
        return executor.startRound(
                state,
                new RoundRequest(request.getLength() + ampleLength, List.of(), request.countSlots(), 0),
                ampleLength,
                /* replacesSearchRound= */ false,
                PhaseProgress.NO_TASK,
                granted -> {
                    spareLength.set(granted.getLength() - request.getLength());
                    return createScheduler(request.limitLength(granted.getLength()))
                            .scheduleRound(
                                    spareLength.get() >= (savesLongLaunch ? 1 : ampleLength)
                                            ? followUps
                                                    .limitLength(spareLength.get())
                                                    .heuristics()
                                            : List.of(),
                                    spareLength.get() < ampleLength);
                },
                (schedule, result, shortened) -> rounds.mergeFollowUps(
                        mergeSearchRound(schedule, result),
                        initialObjective,
                        selectResults(result),
                        spareLength.get() < followUps.getLength() || requestRepetition(result)));
    }

    private RoundScheduler createScheduler(RoundRequest request) {
        return new RoundScheduler(spec, options.seed(), options.planning(), state, request);
    }

    private MergedRound mergeSearchRound(RoundSchedule schedule, JobResult result) {
        return new RoundMerger(problem, checker, options.planning(), state, schedule)
                .mergeResults(selectResults(result), () -> result.combineSummaries(problem::combineSummaries));
    }

    private DriverStep planRefinementStep(RefinementRounds rounds, boolean replacesSearchRound) throws IOException {
        RefinementRecord previous = log.getLastManifest().getRefinement();
        ByteString content = log.readLastRefinement();
        if (restartsRefinement) {
            restartsRefinement = false;
            state = executor.commitRoundWithoutTasks(rounds.createEmptyRound(
                    state, previous.toBuilder().clearCompletedRoundCount().build(), content));
            return planStep();
        }
        RoundRequest requested = cancellation
                .computeCancellable(() -> rounds.requestRound(state, content, previous.getCompletedRoundCount()))
                .orElse(null);
        if (requested == null) {
            return planStep();
        } else if (requested.heuristics().isEmpty()) {
            // The record is unfinished for another build's planner, or for the state of an earlier round.
            state = executor.commitRoundWithoutTasks(rounds.createEmptyRound(state, previous, content));
            return planStep();
        }
        RoundState refinedState = RefinementRounds.replaceHints(state, content);
        return runRound(executor.startRound(
                state,
                requested,
                /* optionalLength= */ 0,
                replacesSearchRound,
                previous.getCompletedRoundCount() > 0
                        ? PhaseProgress.RESULT
                        : content.isEmpty() ? PhaseProgress.NO_TASK : PhaseProgress.PARTIAL_RESULT,
                request -> new RoundScheduler(spec, options.seed(), options.planning(), refinedState, request)
                        .scheduleRefinementRound(),
                (schedule, result, shortened) -> rounds.mergeResults(
                        state, previous, content, schedule, result.results(), shortened || requestRepetition(result))));
    }

    /** Returns whether the refinement repeats the round of {@code result}. No resume could add lost tasks to a finished refinement. */
    private boolean requestRepetition(JobResult result) {
        jobChecker.recordRefinementJob(result);
        return result.status() != JobResult.Status.COMPLETE;
    }

    /**
     * Returns the results to merge. A job can end with every result but without every summary. Such a round differs
     * from that of a clean run, so it must be recorded as cut short: its last and smallest task counts as incomplete.
     */
    private static List<Optional<ByteString>> selectResults(JobResult result) {
        List<Optional<ByteString>> results = new ArrayList<>(result.results());
        if (result.status() != JobResult.Status.COMPLETE && results.stream().allMatch(Optional::isPresent)) {
            results.set(results.size() - 1, Optional.empty());
        }
        return results;
    }
}
