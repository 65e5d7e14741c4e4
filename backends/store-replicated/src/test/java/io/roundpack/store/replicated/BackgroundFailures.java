package io.roundpack.store.replicated;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Fails the next test that ends after any thread has died of an exception. Tests run concurrently, so it may be another.
 * JUnit loads it as a service, here and in the service and system tests.
 */
public final class BackgroundFailures implements BeforeAllCallback, AfterEachCallback {
    /** A thread of a Ratis server that is being stopped can still read its log. */
    private static final String CLOSED_LOG_MESSAGE = "SegmentedRaftLog is expected to be opened but it is CLOSED";

    private static final BlockingQueue<String> FAILURES = new LinkedBlockingQueue<>();

    @Override
    public void beforeAll(ExtensionContext context) {
        // Each wait would replace the handler by one without the filter.
        Awaitility.doNotCatchUncaughtExceptionsByDefault();
        Thread.setDefaultUncaughtExceptionHandler(BackgroundFailures::recordFailure);
    }

    @Override
    public void afterEach(ExtensionContext context) {
        assertNoFailure();
    }

    /** Reports each uncaught exception once. */
    public static void assertNoFailure() {
        List<String> failures = new ArrayList<>();
        FAILURES.drainTo(failures);
        assertThat(failures).as("uncaught exceptions").isEmpty();
    }

    private static void recordFailure(Thread thread, Throwable error) {
        if (Throwables.getCausalChain(error).stream()
                .noneMatch(cause -> String.valueOf(cause.getMessage()).contains(CLOSED_LOG_MESSAGE))) {
            FAILURES.add(thread.getName() + ": " + Throwables.getStackTraceAsString(error));
        }
    }
}
