package io.roundpack.api;

import java.util.concurrent.Executor;

/** The application's threads may occupy the common pool, so no step of a run is submitted to it. */
final class DaemonThreads {
    private DaemonThreads() {}

    /** Returns an executor that starts a daemon thread for each task. */
    static Executor createExecutor(String threadName) {
        return task -> {
            Thread thread = new Thread(task, threadName);
            thread.setDaemon(true);
            thread.start();
        };
    }
}
