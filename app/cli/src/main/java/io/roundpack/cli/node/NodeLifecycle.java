package io.roundpack.cli.node;

import com.google.common.util.concurrent.Uninterruptibles;
import io.roundpack.cli.Signals;
import io.roundpack.runtime.Logging;
import io.roundpack.runtime.WarmUp;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** The process-wide behavior of a node: it logs to stderr and runs until SIGTERM or SIGINT. */
final class NodeLifecycle {
    /** Lets a leader close the run that exhausted the heap, which would otherwise do the same to the next leader. */
    private static final long EXIT_DELAY_SECONDS = 5;

    private final CountDownLatch stopRequest = new CountDownLatch(1);

    NodeLifecycle() {
        Logging.redirectLog(System.err);
        WarmUp.startSearch();
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> handleUncaughtFailure(failure));
        Signals.handleSignal("TERM", stopRequest::countDown);
        Signals.handleSignal("INT", stopRequest::countDown);
    }

    void awaitStopRequest() throws InterruptedException {
        stopRequest.await();
    }

    /** A node may depend on a thread that ran out of memory, so it exits and is restarted by its supervisor. */
    private static void handleUncaughtFailure(Throwable failure) {
        try {
            LoggerFactory.getLogger(NodeLifecycle.class).error("Uncaught exception", failure);
        } finally {
            if (failure instanceof OutOfMemoryError) {
                Uninterruptibles.sleepUninterruptibly(EXIT_DELAY_SECONDS, TimeUnit.SECONDS);
                Runtime.getRuntime().halt(1);
            }
        }
    }
}
