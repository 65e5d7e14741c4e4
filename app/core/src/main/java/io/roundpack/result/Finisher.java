package io.roundpack.result;

import io.roundpack.deadline.ResultStager;
import io.roundpack.deadline.RunDeadlines;
import io.roundpack.engine.TimeForecast;
import io.roundpack.output.Stop;
import java.io.IOException;
import java.util.Optional;

/** Divides a run's time between its search and its result. By default, the result is built once, within an estimated reserve. */
public interface Finisher extends AutoCloseable {
    /** Returns the deadlines by what is known now. Their search includes any overtime. */
    RunDeadlines getDeadlines();

    /** Returns whether measurements of the output move the deadlines. */
    default boolean measuresOutput() {
        return false;
    }

    /** Returns the deadlines that hold without a measurement of the output. */
    default RunDeadlines getEstimatedDeadlines() {
        return getDeadlines();
    }

    /** Returns the time that is left for the search, for workers with that {@code slowdown}. */
    default TimeForecast forecastTime(double slowdown) {
        return new TimeForecast(RunDeadlines.getRemainingTime(getDeadlines().search()), Optional.empty(), slowdown);
    }

    /** Returns once workers on this machine may start the next round. */
    default void awaitCores() throws InterruptedException {}

    /** Returns once {@link #forecastTime} reflects the last of the recorded rounds, or the overtime has ended. */
    default void awaitResult() throws InterruptedException {}

    /** Call it after rounds were added to the directory's log. */
    default void recordRounds() {}

    /** Returns the result to publish after a search that ended with {@code stop}. {@code builder} builds that of the last round. */
    default Delivery finishResult(Stop stop, ResultStager.Builder<Delivery> builder)
            throws IOException, InterruptedException {
        return builder.buildResult();
    }

    @Override
    default void close() {}
}
