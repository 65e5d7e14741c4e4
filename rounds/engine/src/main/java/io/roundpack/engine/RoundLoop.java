package io.roundpack.engine;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.roundpack.batch.Attempt;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.Task;
import io.roundpack.engine.merge.CertificateChecker;
import io.roundpack.engine.merge.RoundMerger;
import io.roundpack.engine.plan.FeedbackController;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.plan.RoundSchedule;
import io.roundpack.engine.plan.RoundScheduler;
import io.roundpack.engine.state.Blobs;
import io.roundpack.engine.state.CommitLog;
import io.roundpack.engine.state.MergedRound;
import io.roundpack.engine.state.RoundState;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.records.ledger.RefinementRecord;
import io.roundpack.records.ledger.RoundTimings;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.RoundRequest;
import io.roundpack.search.SearchProblem;
import io.roundpack.store.Blob;
import io.roundpack.store.RunStore;
import io.roundpack.store.WriteRejectedException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The rounds of one driver epoch: plan, run one job, merge, commit. */
final class RoundLoop {
    private static final Logger LOGGER = LoggerFactory.getLogger(RoundLoop.class);
    /** Each round retries its tasks on several workers, so this many in a row indicate a deterministic error. */
    private static final int MAX_FAILED_ROUND_COUNT = 10;

    private final RunDriver.Environment environment;
    private final RunOptions options;
    private final RoundClock clock;
    private final Cancellation cancellation;
    private final CommitWriter writer;
    private final Consumer<RoundReport> listener;
    /** The spec of the jobs, which has this build's code version even if another one started the run. */
    private final Blob spec;

    private final SearchProblem problem;
    private final CertificateChecker checker;
    private final Optional<RefinementRounds> refinementRounds;
    private final CommitLog log;

    /** The time to compute round 0, which round 1 adds to the run's total. */
    private long initialRoundNanos;

    private long lastCommitNanos;
    private int failedRoundCount;
    private String lastTaskError = "";

    RoundLoop(
            RunDriver.Environment environment,
            RunOptions options,
            RoundClock clock,
            Cancellation cancellation,
            CommitWriter writer,
            Consumer<RoundReport> listener)
            throws IOException {
        this.environment = environment;
        this.options = options;
        this.clock = clock;
        this.cancellation = cancellation;
        this.writer = writer;
        this.listener = listener;
        SearchTaskFunction function = environment.function();
        Blob specBlob = Blob.of(options.toSpec(function.getCodeVersion()).toByteString());
        this.spec = specBlob;
        this.problem = function.createProblem(options.problem());
        this.checker = function.createChecker(options.problem());
        this.refinementRounds = function.loadRefinement(specBlob.id().bytes(), id -> specBlob.content())
                .map(refinement -> new RefinementRounds(refinement, options));
        RunStore store = environment.store();
        this.log = CommitLog.openLog(
                store,
                store.countCommits() == 0 ? specBlob : readStoredSpec(store, options),
                function.getCodeVersion());
    }

    /** Runs before the log is opened, because a caller with the wrong options must not fence the running driver. */
    private static Blob readStoredSpec(RunStore store, RunOptions options) throws IOException {
        ByteString content =
                Blobs.readContent(store, new CommittedRun(store).readManifest(0).getSpec());
        checkArgument(
                RunOptions.fromSpec(RunSpec.parseFrom(content)).equals(options),
                "The store holds a run with a different problem or different options.");
        return Blob.of(content);
    }

    RunOutcome runRounds(int maxRound) throws IOException, InterruptedException {
        RoundState state = log.isEmpty() ? commitInitialRound() : log.readLastState();
        while (true) {
            // A refinement that has begun ends first, so that an interruption does not change the rounds.
            Manifest last = log.getLastManifest();
            boolean isUnfinished =
                    refinementRounds.isPresent() && !last.getRefinement().getFinished();
            reserveRefinementTime(state);
            Optional<StopReason> stopReason = findStopReason(state, maxRound);
            boolean refines = isUnfinished && (last.hasRefinement() || stopReason.isPresent());
            if (refines) {
                clock.releaseReserve();
                stopReason = findExhaustedLimit();
            }
            if (stopReason.isPresent()) {
                writer.awaitWrite();
                log.checkUpToDate();
                return new RunOutcome(
                        stopReason.get(), state.search().incumbent(), RoundReport.fromManifest(last), lastTaskError);
            }
            if (log.needsUpgrade()) {
                state = commitUpgradeRound(state);
            } else {
                state = refines ? runRefinementRound(state, refinementRounds.orElseThrow()) : runSearchRound(state);
            }
        }
    }

    /** The first round of the search gets all the time that there is: it gains the most. */
    private void reserveRefinementTime(RoundState state) {
        if (refinementRounds.isPresent() && log.getLastManifest().getCompleteTaskCount() > 0) {
            RoundRequest request = refinementRounds.get().requestRound(state, ByteString.EMPTY, 0);
            clock.reserveRounds(
                    refinementRounds.get().countRounds(),
                    request.getLength(),
                    request.countSlots(),
                    environment.backend().getWorkerCount());
        }
    }

    private Optional<StopReason> findStopReason(RoundState state, int maxRound) {
        if (state.isOptimal()) {
            return Optional.of(StopReason.OPTIMAL);
        } else if (state.decidesTarget(options.planning().objectiveTarget())) {
            return Optional.of(StopReason.TARGET_DECIDED);
        } else if (state.round() >= maxRound && !cancellation.isCancelled()) {
            return Optional.of(StopReason.MAX_ROUNDS);
        }
        return findExhaustedLimit();
    }

    private Optional<StopReason> findExhaustedLimit() {
        if (cancellation.isCancelled()) {
            return Optional.of(StopReason.CANCELLED);
        } else if (!clock.hasWorkerTime(log.getLastManifest().getTimings().getTotalWorkerNanos())) {
            return Optional.of(StopReason.MAX_WORKER_SECONDS);
        } else if (failedRoundCount >= MAX_FAILED_ROUND_COUNT) {
            return Optional.of(StopReason.TASKS_FAILED);
        } else if (clock.getSearchNanos() == 0) {
            boolean searched = log.getLastManifest().getCompleteTaskCount() > 0;
            return Optional.of(searched ? StopReason.DEADLINE : StopReason.DEADLINE_WITHOUT_SEARCH);
        }
        return Optional.empty();
    }

    /** The manifest has no timings, so that a client can compute the same one while its cluster is unreachable. */
    private RoundState commitInitialRound() throws IOException {
        MergedRound round = RoundMerger.createInitialRound(problem, checker, options.planning());
        initialRoundNanos = clock.measureElapsedNanos();
        commitRound(round, RoundTimings.getDefaultInstance());
        return round.state();
    }

    private RoundState commitUpgradeRound(RoundState state) throws IOException {
        LOGGER.info(
                "Run {} changes its code version, which abandons its hints and {} bound trees",
                environment.runId(),
                state.proof().liveTrees().size());
        MergedRound round = RoundMerger.createUpgradeRound(state, options.planning());
        RoundTimings previous = log.getLastManifest().getTimings();
        long planNanos = clock.measureElapsedNanos();
        commitRound(
                round,
                RoundTimings.newBuilder()
                        .setPlanNanos(planNanos)
                        .setTotalWallNanos(previous.getTotalWallNanos() + planNanos)
                        .setTotalWorkerNanos(previous.getTotalWorkerNanos())
                        .build());
        return round.state();
    }

    private RoundState runSearchRound(RoundState state) throws IOException, InterruptedException {
        PlanningOptions planning = options.planning();
        RoundLimits limits = new RoundLimits(
                state.round() + 1,
                options.slotCount(),
                planning.minBudget(),
                state.feedback().getSuggestedBudget(),
                planning.objectiveTarget());
        return runRound(
                state,
                problem.planRound(state.search(), state.proof().summarizeFrontier(), limits)
                        .limitLength(FeedbackController.getBudgetLimit(planning, state.feedback())),
                request -> new RoundScheduler(spec, options.seed(), planning, state, request).scheduleRound(),
                (schedule, result, shortened) -> new RoundMerger(problem, checker, planning, state, schedule)
                        .mergeResults(selectResults(result), result.combineSummaries(problem::combineSummaries)));
    }

    private RoundState runRefinementRound(RoundState state, RefinementRounds rounds)
            throws IOException, InterruptedException {
        RefinementRecord previous = log.getLastManifest().getRefinement();
        writer.awaitWrite();
        ByteString content = CommitLog.readRefinement(environment.store(), log.getLastManifest());
        RoundState refinedState = RefinementRounds.replaceHints(state, content);
        return runRound(
                state,
                rounds.requestRound(state, content, previous.getCompletedRoundCount()),
                request -> new RoundScheduler(spec, options.seed(), options.planning(), refinedState, request)
                        .scheduleRefinementRound(),
                (schedule, result, shortened) ->
                        rounds.mergeResults(state, previous, content, schedule, result.results(), shortened));
    }

    private interface ResultMerger {
        MergedRound mergeResults(RoundSchedule schedule, JobResult result, boolean shortened) throws IOException;
    }

    /** Returns the next committed state, or {@code state} if the run was cancelled. */
    private RoundState runRound(
            RoundState state,
            RoundRequest request,
            Function<RoundRequest, RoundSchedule> scheduler,
            ResultMerger merger)
            throws IOException, InterruptedException {
        RoundTimings previous = log.getLastManifest().getTimings();
        RoundTimings.Builder timings = RoundTimings.newBuilder().setTotalWorkerNanos(previous.getTotalWorkerNanos());
        RoundSchedule schedule = scheduler.apply(shortenRequest(request, timings));
        Job job = createJob(schedule);
        timings.setPlanNanos(clock.measureElapsedNanos());

        Optional<JobResult> finished =
                cancellation.runCancellable(() -> environment.backend().runJob(job));
        if (finished.isEmpty() || finished.get().status() == JobResult.Status.CANCELLED) {
            cancellation.cancel();
            return state;
        }
        JobResult result = finished.get();
        long jobNanos = clock.measureElapsedNanos();
        writer.awaitWrite();
        if (cancellation.isCancelled()) {
            return state;
        }
        timings.setCommitNanos(lastCommitNanos + clock.measureElapsedNanos());
        checkJob(result, state.round() + 1);
        int workerCount = Ints.constrainToRange(environment.backend().getWorkerCount(), 1, options.slotCount());
        JobTimings.recordJob(result, jobNanos, workerCount, timings);

        MergedRound round = merger.mergeResults(schedule, result, timings.getShortenedForDeadline());
        timings.setWorkUnits(round.getWorkUnits()).setMergeNanos(clock.measureElapsedNanos());
        timings.setTotalWallNanos(previous.getTotalWallNanos()
                + (state.round() == 0 ? initialRoundNanos : 0)
                + timings.getCommitNanos()
                + timings.getPlanNanos()
                + jobNanos
                + timings.getMergeNanos());

        if (!round.state().hasBetterBounds(state)) {
            timings.setStalledWorkerNanos(
                    previous.getStalledWorkerNanos() + timings.getTotalWorkerNanos() - previous.getTotalWorkerNanos());
        }

        commitRound(round, timings.build());
        int completeTaskCount = round.ledger().getTasksCount();
        boolean timedOut = 2 * completeTaskCount < schedule.tasks().size()
                && result.elapsed().compareTo(job.timeLimit()) >= 0;
        clock.recordRound(
                timings.setCommitNanos(Math.max(lastCommitNanos, writer.getLastWriteNanos()))
                        .build(),
                completeTaskCount,
                timedOut);
        return round.state();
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

    /** Lowers the budget of {@code request} to what the deadline and the limit on worker time allow. */
    private RoundRequest shortenRequest(RoundRequest request, RoundTimings.Builder timings) {
        long affordableBudget = Math.min(
                clock.getAffordableBudget(
                        request.countSlots(), environment.backend().getWorkerCount()),
                clock.getWorkerTimeBudget(request.countSlots(), timings.getTotalWorkerNanos()));
        timings.setShortenedForDeadline(affordableBudget < request.getLength());
        return request.limitLength(affordableBudget);
    }

    private Job createJob(RoundSchedule schedule) {
        return new Job(
                environment.runId(),
                log.getEpoch(),
                environment.function().getCodeVersion(),
                Lists.transform(schedule.tasks(), task -> new Task(task.input(), Duration.ofNanos(task.budget()))),
                schedule.sharedInputs(),
                spec.id().bytes(),
                clock.getJobTimeLimit(
                        schedule.request().getLength(),
                        schedule.request().countSlots(),
                        environment.backend().getWorkerCount()),
                Duration.ofNanos(log.getLastManifest().getTimings().getStalledWorkerNanos()));
    }

    private void checkJob(JobResult result, int round) throws WriteRejectedException {
        if (result.status() == JobResult.Status.FENCED) {
            throw new WriteRejectedException(
                    WriteRejectedException.Reason.STALE_EPOCH,
                    "The job of round " + round + " was fenced: epoch " + log.getEpoch() + " is no longer current.");
        }
        if (result.status() == JobResult.Status.CHECKSUM_MISMATCH) {
            throw new IllegalStateException("Two attempts of a task of round " + round + " gave different outputs: "
                    + result.attempts().stream()
                            .map(Attempt::error)
                            .filter(error -> !error.isEmpty())
                            .toList());
        }
        Optional<Attempt> failure = result.attempts().stream()
                .filter(attempt -> attempt.outcome() == Attempt.Outcome.FAILED
                        && result.results().get(attempt.taskIndex()).isEmpty())
                .findFirst();
        if (failure.isPresent()) {
            lastTaskError = failure.get().error();
            LOGGER.warn(
                    "Task {} of round {} of run {} failed, and its subtrees stay open: {}",
                    failure.get().taskIndex(),
                    round,
                    environment.runId(),
                    lastTaskError);
        }
        boolean lostWorker = result.attempts().stream().anyMatch(attempt -> attempt.outcome() == Attempt.Outcome.LOST);
        boolean allFailed =
                (failure.isPresent() || lostWorker) && result.results().stream().allMatch(Optional::isEmpty);
        failedRoundCount = allFailed ? failedRoundCount + 1 : 0;
        if (failure.isEmpty() && failedRoundCount >= MAX_FAILED_ROUND_COUNT) {
            lastTaskError = "The tasks lost their workers. A worker exits if a task exhausts its heap; see its log.";
        }
    }

    private void commitRound(MergedRound round, RoundTimings timings) throws IOException {
        CommitLog.PreparedCommit commit = log.prepareCommit(round, timings);
        RoundReport report = RoundReport.fromManifest(log.getLastManifest());
        writer.startWrite(commit, () -> listener.accept(report));
        lastCommitNanos = clock.measureElapsedNanos();
    }
}
