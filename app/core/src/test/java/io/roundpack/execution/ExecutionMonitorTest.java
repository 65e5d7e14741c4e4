package io.roundpack.execution;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.SettableFuture;
import io.grpc.Deadline;
import io.roundpack.engine.StopReason;
import io.roundpack.output.Stop;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ExecutionMonitorTest {
    private final ExecutionMonitor monitor = new ExecutionMonitor();
    private final SettableFuture<Stop> outcome = SettableFuture.create();

    private final SettableFuture<Boolean> roundRequest = SettableFuture.create();

    /** Commits one round when it is requested, and then blocks on {@link #outcome}, whether or not it is cancelled. */
    private final Execution execution = new Execution() {
        @Override
        public Stop runSearch(Runnable commitListener) throws IOException {
            Futures.getUnchecked(roundRequest);
            commitListener.run();
            return Futures.getChecked(outcome, IOException.class);
        }

        @Override
        public void cancelSearch() {}

        @Override
        public void requestInitialRound() {
            roundRequest.set(true);
        }

        @Override
        public Stop explainTimeout(StopReason expectedReason) {
            return new Stop(expectedReason);
        }

        @Override
        public Future<?> shutDown() {
            return outcome;
        }
    };

    @AfterEach
    void unblockExecution() {
        outcome.set(new Stop(StopReason.OPTIMAL));
    }

    @Test
    void aHungExecutionEndsAtTheCutoff() throws IOException, InterruptedException {
        roundRequest.set(true);
        Stop stop = monitor.runExecution(execution, Deadline.after(200, MILLISECONDS), Duration.ZERO, false, () -> {});

        assertThat(stop.reason()).isEqualTo(StopReason.DEADLINE);
        assertThat(monitor.hasExecutionReturned()).isFalse();
    }

    @Test
    void aHungListenerEndsAtTheCutoff() throws IOException, InterruptedException {
        roundRequest.set(true);
        Stop stop = monitor.runExecution(
                execution,
                Deadline.after(200, MILLISECONDS),
                Duration.ZERO,
                false,
                () -> Futures.getUnchecked(outcome));

        assertThat(stop.reason()).isEqualTo(StopReason.DEADLINE);
    }

    @Test
    void aHungExecutionWithoutARoundIsAskedForOneAtAnExpiredCutoff() throws IOException, InterruptedException {
        Stop stop = monitor.runExecution(execution, Deadline.after(-1, DAYS), Duration.ZERO, false, () -> {});

        assertThat(stop.reason()).isEqualTo(StopReason.DEADLINE);
        assertThat(roundRequest).isDone();
    }

    @Test
    void aFailureIsReportedWithItsCause() throws IOException, InterruptedException {
        roundRequest.set(true);
        outcome.setException(new IOException("The disk is full"));

        Stop stop = monitor.runExecution(execution, Deadline.after(1, DAYS), Duration.ZERO, false, () -> {});

        assertThat(stop.reason()).isEqualTo(StopReason.FAILED);
        assertThat(stop.cause()).contains("The disk is full");
    }
}
