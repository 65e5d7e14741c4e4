package io.roundpack.result;

import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import io.roundpack.check.CheckedBound;
import io.roundpack.check.PlanCheck;
import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.RunStop;
import io.roundpack.engine.StopReason;
import io.roundpack.migration.DeliveredPlan;
import io.roundpack.migration.SitePlans;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Plan;
import io.roundpack.model.Workload;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RunOutcomes;
import io.roundpack.output.RunResult;
import io.roundpack.output.Stop;
import io.roundpack.output.proto.BoundRecord;
import io.roundpack.output.proto.ResultRecord;
import io.roundpack.planning.MigrationPhase;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.result.legacy.LegacyInputs;
import io.roundpack.result.legacy.LegacyRelocations;
import io.roundpack.result.legacy.LegacyResultImporter;
import io.roundpack.runtime.ParallelSteps;
import io.roundpack.runtime.TaskCode;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.store.BlobId;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.output.ArithmeticBound;
import io.roundpack.verifier.output.AuditedOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Derives the next result of a locked directory from its rounds and its current result. It writes no file. */
public final class ResultBuilder {
    /** In an idle client without the optimizing compiler. A busy one takes several times as long, and times out. */
    private static final int FALLBACK_NANOS_PER_WORK_UNIT = 10;

    /** Covers the least budget of a fallback in compiled code. A result that has no time left is later by this much. */
    private static final long MIN_FALLBACK_TIMEOUT_NANOS = 100_000_000;
    /** The fallback of a usual night ends within this, so a signal does not change its plan. */
    private static final long STOP_GRACE_SECONDS = 2;

    private final OutputDirectory directory;
    private final Workload workload;
    private final RunDefinition definition;
    private final ProblemRecord problem;
    private final List<RoundReport> rounds;

    /** That of the published result. */
    private final Optional<ResultRecord> current;

    /**
     * A plan that the verifier has accepted.
     *
     * @param content the stored plans from which {@code delivered} was selected
     * @param maxMoves the limit of a resume, within which it was selected
     */
    public record CheckedPlan(DeliveredPlan delivered, ByteString content, OptionalInt maxMoves) {}

    /** Considers the rounds that {@code directory} has reported so far. */
    public ResultBuilder(OutputDirectory directory, Workload workload) throws IOException {
        this(directory, workload, directory.getRoundLog().getReports());
    }

    /** Considers only {@code rounds}, the first ones of {@code directory}. They must include that of its published result. */
    public ResultBuilder(OutputDirectory directory, Workload workload, List<RoundReport> rounds) throws IOException {
        this(directory, workload, rounds, /* readsCurrentResult= */ true);
    }

    private ResultBuilder(
            OutputDirectory directory, Workload workload, List<RoundReport> rounds, boolean readsCurrentResult)
            throws IOException {
        this.directory = directory;
        this.workload = workload;
        this.rounds = rounds;
        definition = directory.getRunFile().getDefinition();
        problem = ProblemRecord.parseFrom(definition.getSpec().getProblem());
        current = readsCurrentResult ? readCurrentRecord(directory, workload, rounds) : Optional.empty();
    }

    private static Optional<ResultRecord> readCurrentRecord(
            OutputDirectory directory, Workload workload, List<RoundReport> rounds) throws IOException {
        Optional<ResultRecord> stored = ResultStore.readRecord(directory.getPath());
        return rounds.isEmpty()
                        || stored.filter(record -> record.getIndex() > 0).isPresent()
                ? stored
                : new LegacyResultImporter(directory, workload, rounds).importRecord(stored);
    }

    /** Returns the result of the last of {@code rounds} with its proof checks owed, whatever result is published. */
    public static RunResult previewResult(OutputDirectory directory, Workload workload, List<RoundReport> rounds)
            throws IOException {
        ResultBuilder builder = new ResultBuilder(directory, workload, rounds, /* readsCurrentResult= */ false);
        RoundReport round = rounds.get(rounds.size() - 1);
        CheckedBound bound = CheckedBound.createUnchecked(ArithmeticBound.limitBound(workload, round.lowerBound()))
                .withMoveProofOwed(workload.hasCurrentHosts());
        return builder.buildResult(
                        builder.preparePlan(Duration.ZERO), new Stop(StopReason.DETACHED), bound, round.totalWallTime())
                .reported();
    }

    /**
     * Returns the latest round before the last that may have an executable plan: the last one of an earlier incumbent
     * that the migration phase has searched, or that of the published result. No result goes back behind the latter.
     */
    public OptionalInt findEarlierPlanRound() {
        int lastObjective = rounds.get(rounds.size() - 1).incumbentObjective();
        int minRound = current.map(ResultRecord::getRound).orElse(0);
        return IntStream.range(minRound, rounds.size() - 1)
                .filter(round -> (current.isPresent() && round == minRound)
                        || (rounds.get(round).incumbentObjective() > lastObjective
                                && rounds.get(round).refinement().getContent().getSize() > 0))
                .max();
    }

    /** Returns the published result, which may be that of an earlier round. */
    public Optional<DeliveredResult> readResult() throws IOException {
        return current.isEmpty() ? Optional.empty() : Optional.of(decodeRecord(current.get()));
    }

    /** Returns the published result if it is that of the last round. */
    public Optional<DeliveredResult> readLastRoundResult() throws IOException {
        return current.filter(record -> record.getRound() == rounds.size() - 1).isPresent()
                ? readResult()
                : Optional.empty();
    }

    /** Returns whether {@code result} can be published as it is, because nothing that it depends on has changed. */
    public boolean isUpToDate(DeliveredResult result) throws IOException {
        ResultRecord record = result.record();
        return record.getIndex() > 0
                && result.result().maxGap().equals(directory.getMaxGap())
                && record.getManifestId().equals(readManifestId(record.getRound()))
                && (record.getLimitsClaimsToProof() || result.result().bound().hasPassed())
                && LegacyRelocations.findDefect(result.result()).isEmpty();
    }

    /** Returns the verdict of an earlier command if it still applies to the ledger's bound, {@code lowerBound}. */
    public Optional<CheckedBound> findEarlierVerdict(int lowerBound) throws IOException {
        return current.isPresent()
                        && StoredProof.awaitsRevocation(current.get(), directory.getStore(), rounds.size() - 1)
                ? current.map(DeliveredResult::getBound)
                : current.map(DeliveredResult::getBound)
                        .filter(bound -> bound.hasPassed() && bound.hostCount() == lowerBound);
    }

    /** Returns whether writing {@code stored} again for the end of the search, {@code stop}, would keep its stop. */
    public boolean matchesStop(RunResult stored, Stop stop) {
        StopReason reason = stored.stop().reason();
        return reason == stop.reason()
                || reason == selectStop(stored.withStop(stop)).reason();
    }

    /**
     * Returns the plan of the last round. A plan that was delivered for that round may be in use, so it is never derived
     * again. After a full migration round, it depends only on the store, unless an earlier result is better.
     *
     * @param fallbackTime limits the search for few moves if no migration round is complete
     * @throws IOException also if the verifier rejects the plan
     */
    public CheckedPlan preparePlan(Duration fallbackTime) throws IOException {
        return preparePlan(fallbackTime, () -> false);
    }

    /** As {@link #preparePlan(Duration)}. {@code isStopRequested} also ends the search for few moves, once that has had two seconds. */
    public CheckedPlan preparePlan(Duration fallbackTime, BooleanSupplier isStopRequested) throws IOException {
        RoundReport round = rounds.get(rounds.size() - 1);
        OptionalInt maxMoves = current.map(DeliveredResult::getMaxMoves).orElse(OptionalInt.empty());
        if (current.isPresent() && current.get().getRound() == round.round()) {
            return checkPlan(
                    round.round(),
                    current.get().getPlans(),
                    OptionalInt.of(current.get().getHostCount()),
                    maxMoves);
        }

        CommittedRun run = new CommittedRun(directory.getStore());
        ByteString plans = run.readRefinement(round.round());
        if (round.refinement().getCompletedRoundCount() == 0) {
            long fallbackNanos = fallbackTime.toNanos();
            CompletableFuture<Void> timeout = new CompletableFuture<Void>()
                    .orTimeout(Math.max(MIN_FALLBACK_TIMEOUT_NANOS, fallbackNanos), TimeUnit.NANOSECONDS);
            CompletableFuture<Void> graceTimeout =
                    new CompletableFuture<Void>().orTimeout(STOP_GRACE_SECONDS, TimeUnit.SECONDS);
            plans = DeliveredPlan.computeContent(
                    workload,
                    problem,
                    run.readIncumbent(round.round()),
                    plans,
                    fallbackNanos / FALLBACK_NANOS_PER_WORK_UNIT,
                    () -> timeout.isDone() || (graceTimeout.isDone() && isStopRequested.getAsBoolean()));
        }
        if (current.isPresent()) {
            plans = DeliveredPlan.retainBetterPlans(
                    workload,
                    createDecoder(round.round()).parseProblem(maxMoves),
                    plans,
                    current.get().getPlans(),
                    current.get().getHostCount());
        }
        return checkPlan(round.round(), plans, OptionalInt.empty(), maxMoves);
    }

    /**
     * Returns the result of the last round. A failure that does not refute the bound replaces neither a result of the same
     * round nor one of a successful search.
     */
    public Delivery buildResult(CheckedPlan plan, Stop stop, CheckedBound bound, Duration wallTime) throws IOException {
        RoundReport round = rounds.get(rounds.size() - 1);
        boolean isSearchWaived = RunOutcomes.isSearchWaived(directory.getRunFile(), rounds);
        DeliveredResult built = buildRecord(
                ResultRecord.newBuilder()
                        .setRound(round.round())
                        .setWallNanos(wallTime.toNanos())
                        .setSearchWaived(isSearchWaived),
                plan,
                stop,
                retainMoveProof(bound),
                current);
        Delivery delivery = Delivery.of(built);
        Optional<DeliveredResult> earlier =
                delivery.hasFailed() && !delivery.refutesBound() ? readResult() : Optional.empty();
        return earlier.filter(kept -> kept.result().stop().reason() != StopReason.FAILED
                        && (kept.record().getRound() == round.round() || kept.isKeptAfterFailure()))
                .map(kept -> new Delivery(
                        kept,
                        built.result()
                                .withStop(new Stop(
                                        StopReason.FAILED,
                                        CharMatcher.is('.')
                                                        .trimTrailingFrom(built.result()
                                                                .stop()
                                                                .cause())
                                                + ". The files keep the earlier result of round "
                                                + kept.record().getRound() + "."))))
                .orElse(delivery);
    }

    /**
     * Returns the result of the round of {@code base} that delivers the one of {@code plans} on {@code hostCount} hosts,
     * under the directory's present limit on the gap. That is {@code base} itself if nothing differs.
     */
    public DeliveredResult reviseResult(DeliveredResult base, ByteString plans, int hostCount) throws IOException {
        ResultRecord record = base.record();
        if (isUpToDate(base) && DeliveredResult.hasPlan(record, plans, hostCount)) {
            return base;
        }
        return reviseResult(
                base,
                checkPlan(record.getRound(), plans, OptionalInt.of(hostCount), DeliveredResult.getMaxMoves(record)));
    }

    /** Returns the published result with the best of its stored plans that has at most {@code maxMoves} moves, or else the fewest. */
    public DeliveredResult limitMoves(int maxMoves) throws IOException {
        return limitMoves(
                readResult()
                        .orElseThrow(() -> new BadInputException("max-moves selects among the plans of a result, but "
                                + directory.getPath() + " holds none. Resume the run without it first.")),
                maxMoves);
    }

    /** As {@link #limitMoves(int)}, for the plans of {@code base}. */
    public DeliveredResult limitMoves(DeliveredResult base, int maxMoves) throws IOException {
        ResultRecord record = base.record();
        if (!createDecoder(record.getRound()).hasMigrationPhase()) {
            throw new BadInputException("max-moves requires current hosts, but the run has no plans with moves.");
        }
        if (DeliveredResult.getMaxMoves(record).equals(OptionalInt.of(maxMoves))) {
            return reviseResult(base);
        }
        ByteString plans = record.getPlans();
        int moveShare = maxMoves / workload.getSource().clusterCount();
        if (base.result().moves().orElseThrow().tradeOffs().stream().allMatch(row -> row.moveCount() > moveShare)) {
            // The shortest repair under the new limit also offers the current placement.
            ProblemRecord limited = createDecoder(record.getRound()).parseProblem(OptionalInt.of(maxMoves));
            ByteString repaired = DeliveredPlan.computeContent(
                    workload,
                    limited,
                    new CommittedRun(directory.getStore()).readIncumbent(record.getRound()),
                    ByteString.EMPTY,
                    /* maxBudget= */ 0,
                    () -> false);
            plans = DeliveredPlan.retainBetterPlans(workload, limited, plans, repaired, Integer.MAX_VALUE);
        }
        return reviseResult(base, checkPlan(record.getRound(), plans, OptionalInt.empty(), OptionalInt.of(maxMoves)));
    }

    private DeliveredResult reviseResult(DeliveredResult base, CheckedPlan plan) throws IOException {
        ResultRecord record = base.record();
        return buildRecord(
                ResultRecord.newBuilder()
                        .setRound(record.getRound())
                        .setWallNanos(record.getWallNanos())
                        // A command that wrote no result may have removed the limit of 0 rounds.
                        .setSearchWaived(record.getSearchWaived()),
                plan,
                base.result().stop(),
                base.result().bound(),
                Optional.of(record));
    }

    /** As {@link #reviseResult(DeliveredResult, ByteString, int)}, with the same plan. */
    public DeliveredResult reviseResult(DeliveredResult base) throws IOException {
        return reviseResult(base, base.record().getPlans(), base.record().getHostCount());
    }

    /** Returns the plans among which limits on the totals of several clusters select. */
    public SitePlans.Cluster getPlans(DeliveredResult result) throws IOException {
        ResultRecord record = result.record();
        return new SitePlans.Cluster(
                createDecoder(record.getRound()).parseProblem(DeliveredResult.getMaxMoves(record)), record.getPlans());
    }

    /** Completes {@code record}, which has its round, its wall time and whether the options waive the search. */
    private DeliveredResult buildRecord(
            ResultRecord.Builder record,
            CheckedPlan plan,
            Stop stop,
            CheckedBound checkedBound,
            Optional<ResultRecord> earlier)
            throws IOException {
        DeliveredPlan delivered = earlier.filter(kept -> DeliveredResult.hasPlan(
                        kept, plan.content(), plan.delivered().plan().getObjective()))
                .map(kept -> DeliveredResult.restoreUnplannedActions(plan.delivered(), kept))
                .orElse(plan.delivered());
        List<RoundReport> ownRounds = rounds.subList(0, record.getRound() + 1);
        ResultDecoder decoder = createDecoder(record.getRound());
        int fewestHostCount = countFewestHosts(delivered);
        CheckedBound bound = decoder.applyCertificates(delivered, checkedBound)
                .map(moves -> checkedBound.confirmMoves(delivered.plan(), moves))
                .orElse(checkedBound)
                .confirmPlacement(workload, ownRounds.get(ownRounds.size() - 1).lowerBound(), fewestHostCount);
        // The search for few moves may have saved the hosts above the bound.
        boolean isSearchWaived = record.getSearchWaived() || fewestHostCount == bound.hostCount();
        record.setIndex(current.map(ResultRecord::getIndex).orElse(0) + 1)
                .setManifestId(readManifestId(record.getRound()))
                .setInstanceSha256(
                        BlobId.hashContent(definition.getAttachment()).bytes())
                .setSearchMissing(!isSearchWaived && RunOutcomes.isSearchMissing(ownRounds))
                .setSearchWaived(isSearchWaived)
                .setUsableHostSearchMissing(fewestHostCount > bound.hostCount()
                        && RunOutcomes.isUsableHostSearchMissing(directory.getRunFile(), ownRounds, fewestHostCount))
                .setHostCount(delivered.plan().getObjective())
                .setBound(retainProvedBound(DeliveredResult.encodeBound(bound), earlier))
                .setLimitsClaimsToProof(true)
                .setPlans(plan.content())
                .setStatesBoundWithinMaxMoves(delivered.moves().stream()
                        .anyMatch(moves -> moves.limits().maxMoves().isPresent()))
                .addAllUnplannedActions(DeliveredResult.encodeUnplannedActions(delivered.plan()))
                .setInputDefect(LegacyInputs.describeDefects(definition, workload));
        directory.getMaxGap().ifPresent(record::setMaxGap);
        plan.maxMoves().ifPresent(record::setMaxMoves);
        if (earlier.isPresent()) {
            findSearchedHostCount(delivered, ownRounds, earlier.get()).ifPresent(record::setSearchedHostCount);
        }
        RunResult result = decoder.createResult(delivered, record.build()).withStop(stop);
        record.setMoveSearchMissing(
                record.getSearchedHostCount() != delivered.plan().getObjective() && decoder.needsMoveSearch(result));
        Stop resultStop = selectStop(result);
        record.setStop(RunStop.newBuilder().setReason(resultStop.reason())).setCause(resultStop.cause());
        if (!workload.placesStoppedVms()) {
            LegacyRelocations.findDefect(decoder.createResult(delivered, record.build()))
                    .ifPresent(record::setInputDefect);
        }
        return new DeliveredResult(record.build(), decoder.createResult(delivered, record.build()));
    }

    /**
     * Returns {@code bound}, or the higher one that {@code earlier} has proved. A bound for rounded demands falls to the
     * arithmetic one if its check fails or runs out of time.
     */
    private static BoundRecord retainProvedBound(BoundRecord bound, Optional<ResultRecord> earlier) {
        String passed = CheckedBound.Status.PASSED.name();
        return earlier.filter(record -> bound.getStatus().equals(passed)
                        && record.getBound().getStatus().equals(passed)
                        && record.getBound().getHostCount() > bound.getHostCount())
                .map(record -> bound.toBuilder()
                        .setHostCount(record.getBound().getHostCount())
                        .setRound(
                                record.getBound().hasRound() ? record.getBound().getRound() : record.getRound())
                        .build())
                .orElse(bound);
    }

    /** Returns {@code bound}, with no owed proof of the moves if the published result has that of the last round. */
    private CheckedBound retainMoveProof(CheckedBound bound) {
        boolean isProved = current.filter(record -> record.getRound() == rounds.size() - 1)
                .filter(record -> DeliveredResult.getBound(record).getMoveStatus() == CheckedBound.Status.PASSED)
                .isPresent();
        return isProved ? bound.withMoveProofOwed(false) : bound;
    }

    /** A new incumbent restarts the migration phase, but {@link #preparePlan} keeps what the phase had found. */
    private OptionalInt findSearchedHostCount(
            DeliveredPlan delivered, List<RoundReport> ownRounds, ResultRecord earlier) throws IOException {
        if (MigrationPhase.fromRounds(ownRounds) == MigrationPhase.COMPLETE) {
            return OptionalInt.empty();
        } else if (earlier.getRound() == ownRounds.size() - 1) {
            return earlier.hasSearchedHostCount() && earlier.hasMoveSearchMissing()
                    ? OptionalInt.of(earlier.getSearchedHostCount())
                    : OptionalInt.empty();
        }
        boolean isSearched = delivered.moves().stream()
                        .flatMap(moves -> moves.tradeOffs().stream())
                        .anyMatch(tradeOff -> tradeOff.objective() == earlier.getHostCount())
                // A release up to 0.8.0 accepted any plan at a deadline.
                && !(earlier.hasMoveSearchMissing()
                        ? earlier.getMoveSearchMissing()
                        : createDecoder(earlier.getRound())
                                .needsMoveSearch(decodeRecord(earlier).result()));
        return isSearched ? OptionalInt.of(earlier.getHostCount()) : OptionalInt.empty();
    }

    /** Replaces the stop of the search, which {@code result} has, by one that is true of the result. */
    private Stop selectStop(RunResult result) {
        Stop stop = result.stop();
        if (result.bound().status() == CheckedBound.Status.FAILED) {
            // A false claim can also fail the search, by contradicting a later placement.
            return stop.isRemoteCancellation()
                            || directory.getRoundLog().getRejection().isPresent()
                    ? stop
                    : new Stop(
                            StopReason.REFUTED_BOUND,
                            StoredProof.describeRefutation(result.bound().defect()));
        }
        if (stop.reason() == StopReason.UNCHECKED_BOUND) {
            boolean decidesTarget =
                    result.maxHosts().isPresent() && !result.lastRound().isOptimal();
            stop = new Stop(decidesTarget ? StopReason.TARGET_DECIDED : StopReason.OPTIMAL, stop.cause());
        }
        stop = limitStopToPlan(result, stop);
        boolean needsProof = stop.reason() == StopReason.OPTIMAL
                || (stop.reason() == StopReason.TARGET_DECIDED
                        && result.getPlannedSizeAnswer().orElseThrow() == RunResult.Answer.UNKNOWN);
        return needsProof && !result.bound().hasPassed() ? new Stop(StopReason.UNCHECKED_BOUND, stop.cause()) : stop;
    }

    private Stop limitStopToPlan(RunResult result, Stop stop) {
        RoundReport round = result.lastRound();
        // A run is optimal only once its migration phase cannot improve the plan, because a resume would continue that.
        boolean isPlanFinal = problem.getMigration().isEmpty()
                || round.refinement().getFinished()
                || result.plan().listMigrations().size()
                        == result.moves().orElseThrow().unavoidableMoveCount();
        // The caller must learn that its cluster does not have the run.
        boolean isRefused = stop.reason() == StopReason.FAILED
                && directory.getRunFile().hasCluster()
                && !OutputDirectory.wasSubmitted(directory.getPath());
        if (isPlanFinal && result.getGap() == 0 && !isRefused) {
            return new Stop(StopReason.OPTIMAL, stop.cause());
        }
        if (stop.reason() == StopReason.OPTIMAL && !round.isOptimal()) {
            return new Stop(
                    StopReason.FAILED, "The search ended as optimal, but round " + round.round() + " has a gap.");
        }
        return switch (stop.reason()) {
            case DEADLINE, DEADLINE_WITHOUT_SEARCH ->
                new Stop(
                        round.totalCompleteTaskCount() == 0 && !round.isOptimal()
                                ? StopReason.DEADLINE_WITHOUT_SEARCH
                                : StopReason.DEADLINE,
                        stop.cause());
            default ->
                stop.reason() == StopReason.TARGET_DECIDED
                                && result.getPlannedSizeAnswer().orElseThrow() != RunResult.Answer.UNKNOWN
                        ? stop
                        : stop.limitClaim(
                                round,
                                result.plan().getObjective(),
                                result.bound().hostCount(),
                                ClaimLimits.limitsMoves(problem)
                                        || result.moves().stream()
                                                .anyMatch(
                                                        moves -> moves.limits().limitsPlans()));
        };
    }

    private CheckedPlan checkPlan(int round, ByteString plans, OptionalInt hostCount, OptionalInt maxMoves)
            throws IOException {
        try {
            AuditedRun run = directory.getRoundLog().getAuditedRun();
            Supplier<AuditedRun> instanceCheck = ParallelSteps.startStep(workload, () -> {
                AuditedOutput.checkInstance(workload, run);
                return run;
            });
            DeliveredPlan delivered;
            try {
                delivered = createDecoder(round).decodePlan(plans, hostCount, maxMoves);
                // The plan keeps this analysis and its schedule for its files.
                var unused = ParallelSteps.startStep(workload, delivered.plan()::getHostFailures);
                Plan plan = delivered.plan();
                var unusedSchedule = delivered
                        .moves()
                        .map(moves -> ParallelSteps.startStep(workload, () -> moves.getSchedule(plan)));
                PlanCheck.checkPlans(delivered, plans);
            } finally {
                // Another instance would be the cause of any other failure.
                var unused = instanceCheck.get();
            }
            return new CheckedPlan(delivered, plans, maxMoves);
        } catch (VerificationException | BadInputException e) {
            // An earlier release may have published this plan, and its files cannot be replaced by a verified result.
            String remedy = TaskCode.isEarlierRelease(definition.getSpec().getCodeVersion())
                    ? " Do not execute a plan that an earlier release has written for this run. Solve the input again."
                    : "";
            throw new IOException(
                    "The verifier rejects the plan of round " + round + " (" + e.getMessage()
                            + "), so it was not written." + remedy,
                    e);
        }
    }

    private DeliveredResult decodeRecord(ResultRecord record) throws IOException {
        return new DeliveredResult(record, createDecoder(record.getRound()).decodeResult(record));
    }

    private ResultDecoder createDecoder(int round) throws IOException {
        return new ResultDecoder(
                definition,
                workload,
                rounds.subList(0, round + 1),
                new CommittedRun(directory.getStore()).readRefinement(round));
    }

    private ByteString readManifestId(int round) throws IOException {
        return directory.getStore().readCommit(round).manifestId().bytes();
    }

    private static int countFewestHosts(DeliveredPlan delivered) {
        return delivered
                .moves()
                .map(moves -> moves.tradeOffs().get(0).objective())
                .orElse(delivered.plan().getObjective());
    }
}
