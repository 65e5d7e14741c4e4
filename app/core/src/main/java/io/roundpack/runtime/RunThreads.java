package io.roundpack.runtime;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** The application's threads may occupy the common pool, so no step of a run is submitted to it. */
public final class RunThreads {
    /**
     * Starts each task at once, on an idle thread if there is one. Starting or ending a thread holds a lock of the JVM
     * for a time that grows with the number of threads.
     */
    public static final Executor EXECUTOR = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setNameFormat("roundpack-run-%d")
            .setDaemon(true)
            .build());

    private RunThreads() {}
}
