package io.roundpack.cli.node;

import io.roundpack.runtime.Logging;
import java.util.concurrent.CountDownLatch;
import org.slf4j.LoggerFactory;
import sun.misc.Signal;

/** The process-wide behavior of a node: it logs to stderr and runs until SIGTERM or SIGINT. */
final class NodeLifecycle {
    private final CountDownLatch stopRequest = new CountDownLatch(1);

    NodeLifecycle() {
        Logging.redirectLog(System.err);
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) ->
                LoggerFactory.getLogger(NodeLifecycle.class).error("Uncaught exception", failure));
        Signal.handle(new Signal("TERM"), signal -> stopRequest.countDown());
        Signal.handle(new Signal("INT"), signal -> stopRequest.countDown());
    }

    void awaitStopRequest() throws InterruptedException {
        stopRequest.await();
    }
}
