package io.roundpack.rpc;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Creates bounded thread pools that do not keep the JVM alive. */
public final class DaemonThreads {
    private static final long IDLE_TIMEOUT_SECONDS = 60;

    private DaemonThreads() {}

    /** Returns a pool whose idle threads end, and which drops cancelled tasks and those that follow its shutdown. */
    public static ScheduledExecutorService createPool(String name, int maxThreadCount) {
        ScheduledThreadPoolExecutor pool = new ScheduledThreadPoolExecutor(
                maxThreadCount,
                new ThreadFactoryBuilder()
                        .setNameFormat(name + "-%d")
                        .setDaemon(true)
                        .build(),
                new ThreadPoolExecutor.DiscardPolicy());
        pool.setRemoveOnCancelPolicy(true);
        pool.setKeepAliveTime(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
