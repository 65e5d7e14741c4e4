package io.roundpack.result;

import io.roundpack.deadline.ResultStager;
import io.roundpack.deadline.RunDeadlines;
import io.roundpack.output.Stop;
import java.io.IOException;
import java.time.Duration;

/** Divides a run's time between its search and its result. By default, the result is built once, within an estimated reserve. */
public interface Finisher extends AutoCloseable {
    RunDeadlines getDeadlines();

    /** Returns the time that is left for the search, once its next round may start. */
    default Duration awaitSearchTime() throws InterruptedException {
        return RunDeadlines.getRemainingTime(getDeadlines().search());
    }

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
