package io.roundpack.result;

import com.google.common.collect.Iterables;
import io.roundpack.deadline.ResultStager;
import io.roundpack.deadline.RunDeadlines;
import io.roundpack.deadline.StagingSchedule;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.StopReason;
import io.roundpack.output.RoundLog;
import io.roundpack.output.Stop;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Stages the result of a recent round, and publishes that at the deadline if the same result of the last round is late. */
public final class StagedFinisher implements Finisher {
    private final ResultProducer producer;
    private final ResultFiles files;
    private final RoundLog log;
    private final ResultStager<Delivery> stager;
    private @Nullable RoundReport lastRound;

    public StagedFinisher(StagingSchedule schedule, ResultProducer producer, ResultFiles files) {
        this.producer = producer;
        this.files = files;
        log = files.getDirectory().getRoundLog();
        stager = new ResultStager<>(schedule, () -> files.prepareFiles(producer.buildStagedResult()));
        recordRounds();
        stager.startStaging();
    }

    @Override
    public RunDeadlines getDeadlines() {
        return stager.getDeadlines();
    }

    @Override
    public Duration awaitSearchTime() throws InterruptedException {
        return stager.awaitSearchTime();
    }

    @Override
    public synchronized void recordRounds() {
        RoundReport round = Iterables.getLast(log.getReports(), null);
        if (round != null && (lastRound == null || round.changesResult(lastRound))) {
            stager.markOutdated();
        }
        lastRound = round;
    }

    /** No staged result hides a failure, which may have refuted its bound, or a later round with another plan or bound. */
    @Override
    public Delivery finishResult(Stop stop, ResultStager.Builder<Delivery> builder)
            throws IOException, InterruptedException {
        // The builder may be abandoned, so it must find nothing left to write.
        List<RoundReport> rounds = log.finishLog();
        producer.setDeadlines(stager.getDeadlines());
        AtomicBoolean hasFailed = new AtomicBoolean(stop.reason() == StopReason.FAILED
                || stop.reason() == StopReason.TASKS_FAILED
                || log.getRejection().isPresent());
        return stager.selectResult(
                () -> {
                    Delivery delivery = builder.buildResult();
                    hasFailed.compareAndSet(false, delivery.hasFailed());
                    return files.prepareFiles(delivery);
                },
                staged -> !hasFailed.get()
                        && !rounds.get(rounds.size() - 1)
                                .changesResult(staged.reported().lastRound()));
    }

    @Override
    public void close() {
        stager.close();
    }
}
