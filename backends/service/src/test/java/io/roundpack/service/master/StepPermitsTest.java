package io.roundpack.service.master;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.common.reflect.Reflection;
import io.roundpack.store.Commit;
import io.roundpack.store.RunStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StepPermitsTest {
    private static final int SMALL_SPEC_BYTES = 8000;
    private static final int LARGE_SPEC_BYTES = 400_000;
    private static final long DEADLINE_NANOS = Duration.ofMinutes(5).toNanos();

    private long nowNanos;
    private final Ticker ticker = new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    };
    private final StepPermits permits = new StepPermits(1, ticker);
    /** The steps that have a permit and have not run yet. */
    private final Queue<Runnable> runnableSteps = new ArrayDeque<>();

    private final List<String> stepNames = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stepWhoseExecutorLacksMemoryRunsOnce(boolean isQueuedBeforeTheError) {
        AtomicBoolean hasFailed = new AtomicBoolean();
        DriverPermit permit = new DriverPermit(permits, ticker, step -> {
            boolean fails = !hasFailed.getAndSet(true);
            if (!fails || isQueuedBeforeTheError) {
                runnableSteps.add(step);
            }
            if (fails) {
                throw new OutOfMemoryError();
            }
        });

        permit.startStep(() -> stepNames.add("merge"));
        nowNanos += StepPermits.LEASE_TIME.toNanos();
        permits.grantPermits();
        runSteps();

        assertThat(stepNames).containsExactly("merge");
    }

    @Test
    void stepsOfLoadedRunsPrecedeUrgentSmallAndLargeLoadsInThatOrder() {
        startStep("running");
        startLoad("large", LARGE_SPEC_BYTES, DEADLINE_NANOS);
        startLoad("small", SMALL_SPEC_BYTES, DEADLINE_NANOS);
        startLoad("urgent", LARGE_SPEC_BYTES, Duration.ofSeconds(1).toNanos());
        startStep("merge");

        assertThat(runnableSteps).hasSize(1);
        runSteps();
        assertThat(stepNames).containsExactly("running", "merge", "urgent", "small", "large");
    }

    @Test
    void nothingThatStartsFiveSecondsLaterPassesALargeLoad() {
        startStep("running");
        startLoad("large", LARGE_SPEC_BYTES, DEADLINE_NANOS);
        nowNanos += Duration.ofSeconds(5).toNanos();
        startStep("merge");

        runSteps();
        assertThat(stepNames).containsExactly("running", "large", "merge");
    }

    @Test
    void aLongStepLosesItsPermitAndItsEndFreesNoOther() {
        StepPermits.Permit first = permits.requestPermit(0).join();
        CompletableFuture<StepPermits.Permit> second = permits.requestPermit(0);
        CompletableFuture<StepPermits.Permit> third = permits.requestPermit(0);

        nowNanos += StepPermits.LEASE_TIME.toNanos() - 1;
        permits.grantPermits();
        assertThat(second).isNotDone();
        nowNanos++;
        permits.grantPermits();
        assertThat(second).isDone();
        first.release();
        assertThat(third).isNotDone();
    }

    @Test
    void aStepThatThrowsFreesItsPermit() {
        createDriver().startStep(() -> {
            throw new IllegalStateException();
        });
        startStep("next");

        assertThatThrownBy(this::runSteps).isInstanceOf(IllegalStateException.class);
        assertThat(runnableSteps).hasSize(1);
    }

    @Test
    @SuppressWarnings("NullAway") // The store ignores its arguments.
    void aStepHoldsNoPermitWhileItWaitsForTheStore() {
        DriverPermit driver = createDriver();
        RunStore store = driver.wrapStore(Reflection.newProxy(RunStore.class, (proxy, method, arguments) -> {
            stepNames.add(method.getName() + " beside " + runnableSteps.size());
            if (!runnableSteps.isEmpty()) {
                runnableSteps.remove().run();
            }
            return 1L;
        }));
        driver.startStep(() -> {
            try {
                startStep("second");
                long epoch = store.acquireEpoch();
                startStep("third");
                stepNames.add("round 0 beside " + runnableSteps.size());
                store.commitRound(epoch, (Commit) null, List.of());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });

        runSteps();
        assertThat(stepNames)
                .containsExactly(
                        "acquireEpoch beside 1", "second", "round 0 beside 0", "commitRound beside 1", "third");
    }

    private DriverPermit createDriver() {
        return new DriverPermit(permits, ticker, runnableSteps::add);
    }

    private void startStep(String name) {
        createDriver().startStep(() -> stepNames.add(name));
    }

    private void startLoad(String name, int specBytes, long deadlineNanos) {
        createDriver().startLoad(specBytes, deadlineNanos, () -> stepNames.add(name));
    }

    private void runSteps() {
        while (!runnableSteps.isEmpty()) {
            runnableSteps.remove().run();
        }
    }
}
