package io.roundpack.cli.node;

import io.roundpack.cli.Signals;
import io.roundpack.runtime.Logging;
import io.roundpack.runtime.WarmUp;
import java.util.concurrent.CountDownLatch;
import org.slf4j.LoggerFactory;

/** The process-wide behavior of a node: it logs to stderr and runs until SIGTERM or SIGINT. */
final class NodeLifecycle {
    private final CountDownLatch stopRequest = new CountDownLatch(1);

    NodeLifecycle() {
        Logging.redirectLog(System.err);
        WarmUp.startSearch();
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) ->
                LoggerFactory.getLogger(NodeLifecycle.class).error("Uncaught exception", failure));
        Signals.handleSignal("TERM", stopRequest::countDown);
        Signals.handleSignal("INT", stopRequest::countDown);
    }

    void awaitStopRequest() throws InterruptedException {
        stopRequest.await();
    }
}
