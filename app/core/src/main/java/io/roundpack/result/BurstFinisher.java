package io.roundpack.result;

import com.google.common.base.Suppliers;
import io.roundpack.deadline.BurstSchedule;
import io.roundpack.deadline.ResultStager;
import io.roundpack.deadline.RunDeadlines;
import io.roundpack.output.Stop;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Supplier;

/** Builds the result once, within a reserve that follows the outputs which the other runs of this process still have to write. */
public final class BurstFinisher implements Finisher {
    /** Each estimate reads all runs of the process. */
    private static final long REFRESH_MILLIS = 1000;

    private final BurstSchedule schedule;
    private final ResultProducer producer;
    private final Supplier<Duration> pendingTime;

    public BurstFinisher(BurstSchedule schedule, ResultProducer producer, Supplier<Duration> pendingTime) {
        this.schedule = schedule;
        this.producer = producer;
        this.pendingTime = Suppliers.memoizeWithExpiration(pendingTime::get, Duration.ofMillis(REFRESH_MILLIS));
    }

    @Override
    public RunDeadlines getDeadlines() {
        return schedule.createDeadlines(pendingTime.get());
    }

    @Override
    public RunDeadlines getLatestDeadlines() {
        return schedule.latest();
    }

    @Override
    public RunDeadlines getEstimatedDeadlines() {
        return schedule.estimated();
    }

    @Override
    public boolean measuresOutput() {
        return true;
    }

    @Override
    public Delivery finishResult(Stop stop, ResultStager.Builder<Delivery> builder) throws IOException {
        producer.setDeadlines(getDeadlines());
        return builder.buildResult();
    }
}
