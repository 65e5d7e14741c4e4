package io.roundpack.system.harness;

import static io.roundpack.system.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.store.replicated.BackgroundFailures;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Isolated, since a planted exception would fail a concurrent test. */
@Isolated
class BackgroundFailuresTest {
    @Test
    void uncaughtExceptionFailsATestAlsoAfterAWait() throws InterruptedException {
        waitUntil("a condition that holds", () -> true);

        throwInNewThread("planted");

        assertThatThrownBy(BackgroundFailures::assertNoFailure).hasMessageContaining("planted");
    }

    @Test
    void closedLogOfAStoppedServerFailsNoTest() throws InterruptedException {
        throwInNewThread("master-0@group-1-SegmentedRaftLog is expected to be opened but it is CLOSED");

        BackgroundFailures.assertNoFailure();
    }

    private static void throwInNewThread(String message) throws InterruptedException {
        Thread thread = new Thread(() -> {
            throw new IllegalStateException(message);
        });
        thread.start();
        thread.join();
    }
}
