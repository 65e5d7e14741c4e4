package io.roundpack.result;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.roundpack.deadline.ResultStager;
import io.roundpack.deadline.RunDeadlines;
import io.roundpack.deadline.StagingGroup;
import io.roundpack.deadline.StagingSchedule;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.StopReason;
import io.roundpack.engine.TimeForecast;
import io.roundpack.migration.MoveSummary;
import io.roundpack.model.Outcome;
import io.roundpack.output.RoundLog;
import io.roundpack.output.RunOutcomes;
import io.roundpack.output.RunResult;
import io.roundpack.output.Stop;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Stages the result of a recent round, and publishes that at the deadline if the result of the last round is late. */
public final class StagedFinisher implements Finisher {
    private final StagingSchedule schedule;
    private final ResultProducer producer;
    private final ResultFiles files;
    private final RoundLog log;
    private final ResultStager<Delivery> stager;
    private volatile @Nullable RoundReport lastRound;

    public StagedFinisher(StagingSchedule schedule, StagingGroup group, ResultProducer producer, ResultFiles files) {
        this.schedule = schedule;
        this.producer = producer;
        this.files = files;
        log = files.getDirectory().getRoundLog();
        stager = new ResultStager<>(schedule, group, new StagedSource());
        recordRounds();
    }

    private final class StagedSource implements ResultStager.Source<Delivery> {
        @Override
        public Delivery buildResult() throws IOException {
            return files.prepareFiles(producer.buildStagedResult());
        }

        @Override
        public Duration predictTime(Delivery result, Duration time) {
            RunResult staged = result.reported();
            if (staged.lastRound().round() == 0) {
                return schedule.extrapolateFirstStaging(time);
            } else if (staged.moves().isEmpty()) {
                return time;
            }
            int vmCount = staged.plan().getWorkload().getVms().size();
            int stagedMoveCount = staged.moves().get().tradeOffs().stream()
                    .mapToInt(MoveSummary.TradeOff::moveCount)
                    .max()
                    .orElse(0);
            // Until a round has a plan, the output may have to order the moves to a new incumbent.
            int nextMoveCount =
                    requireNonNull(lastRound).findRefinementObjective().orElse(vmCount);
            return StagingSchedule.extrapolateStaging(
                    time, (double) stagedMoveCount / vmCount, (double) nextMoveCount / vmCount);
        }

        @Override
        public boolean lacksSearch(Delivery result) {
            return RunOutcomes.meetsCondition(result.reported(), Outcome.NOT_SEARCHED)
                    || RunOutcomes.meetsCondition(result.reported(), Outcome.MOVES_NOT_SEARCHED);
        }
    }

    @Override
    public RunDeadlines getDeadlines() {
        return stager.getExtendedDeadlines();
    }

    @Override
    public boolean measuresOutput() {
        return true;
    }

    @Override
    public RunDeadlines getEstimatedDeadlines() {
        return schedule.estimated();
    }

    @Override
    public TimeForecast forecastTime(double slowdown) {
        return stager.forecastTime(slowdown);
    }

    @Override
    public void awaitResult() throws InterruptedException {
        stager.awaitLatestStaging();
    }

    @Override
    public void awaitCores() throws InterruptedException {
        stager.awaitCores();
    }

    @Override
    public synchronized void recordRounds() {
        RoundReport round = Iterables.getLast(log.getReports(), null);
        RoundReport previous = lastRound;
        lastRound = round;
        if (round != null && (previous == null || round.changesResult(previous))) {
            stager.markOutdated();
        }
    }

    /** No staged result hides a failure, which may have refuted its bound. */
    @Override
    public Delivery finishResult(Stop stop, ResultStager.Builder<Delivery> builder)
            throws IOException, InterruptedException {
        // The builder may be abandoned, so it must find nothing left to write.
        List<RoundReport> rounds = log.finishLog();
        RoundReport round = Iterables.getLast(rounds, null);
        if (rounds.size() == 1) {
            // A late round 0 ends the search before its listener is called.
            recordRounds();
        }
        RunDeadlines deadlines = stager.getDeadlines();
        producer.setDeadlines(deadlines);
        if (round != null
                && round.round() > 0
                && !stager.hasStagedResult(
                        staged -> !round.changesResult(staged.reported().lastRound()))) {
            // A late result would lose the round, and a longer search for moves gains far less.
            producer.setFallbackMargin(deadlines.outputTime());
        }
        AtomicBoolean hasFailed = new AtomicBoolean(stop.reason() == StopReason.FAILED
                || stop.reason() == StopReason.TASKS_FAILED
                || log.getRejection().isPresent());
        if (round != null
                && round.round() == 0
                && isPlainDeadline(stop)
                && !hasFailed.get()
                && deadlines.getFallbackTime().isZero()) {
            // The last result would repeat the first staging, on the cores that the group's first stagings need.
            Optional<Delivery> first = stager.awaitFirstStaging()
                    .filter(staged -> isCommitted(staged.reported().lastRound(), rounds));
            if (first.isPresent()) {
                return restateResult(first.get(), first.get().reported().stop());
            }
        }
        AtomicReference<Delivery> finalDelivery = new AtomicReference<>();
        Delivery selected = stager.selectResult(
                () -> {
                    Delivery delivery = builder.buildResult();
                    hasFailed.compareAndSet(false, delivery.hasFailed() || delivery.refutesBound());
                    finalDelivery.set(delivery);
                    return files.prepareFiles(delivery);
                },
                staged -> !hasFailed.get() && isCommitted(staged.reported().lastRound(), rounds));
        if (selected.equals(finalDelivery.get())) {
            return selected;
        }
        RunResult result = selected.reported();
        return restateResult(
                selected,
                stop.markLateOutput(
                        result.stop().reason(), requireNonNull(round).changesResult(result.lastRound())));
    }

    private Delivery restateResult(Delivery staged, Stop stop) throws IOException {
        return staged.hasFailed() || staged.refutesBound()
                ? staged
                : files.restateFiles(staged, producer.restateResult(staged, stop));
    }

    private static boolean isPlainDeadline(Stop stop) {
        return stop.equals(new Stop(StopReason.DEADLINE)) || stop.equals(new Stop(StopReason.DEADLINE_WITHOUT_SEARCH));
    }

    /** A cluster's round 0 may have replaced that of a client of another build. */
    private static boolean isCommitted(RoundReport round, List<RoundReport> rounds) {
        return rounds.get(round.round()).equals(round);
    }

    @Override
    public void close() {
        stager.close();
    }
}
