package io.roundpack.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.roundpack.engine.state.CommitLog;
import java.io.Closeable;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.MDC;

/**
 * Writes one commit at a time, in the background while the next round's job runs. That job is a function of the state
 * being committed, and its results are merged only after {@link #awaitWrite}, so a failed write loses nothing but the
 * job. See journal/round-overhead.md.
 */
final class CommitWriter implements Closeable {
    static final Executor BACKGROUND_THREADS = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setNameFormat("commit-%d")
            .setDaemon(true)
            .build());

    private final RunDriver.Environment environment;
    private final Cancellation cancellation;
    private @Nullable Future<?> pendingWrite;
    private volatile long lastWriteNanos;

    CommitWriter(RunDriver.Environment environment, Cancellation cancellation) {
        this.environment = environment;
        this.cancellation = cancellation;
    }

    /** Writes {@code commit} and then runs {@code listener}. A failure of either cancels the running job. */
    void startWrite(CommitLog.PreparedCommit commit, Runnable listener) throws IOException {
        awaitWrite();
        Map<String, String> logContext = MDC.getCopyOfContextMap();
        FutureTask<Boolean> write = new FutureTask<>(() -> {
            MDC.setContextMap(logContext == null ? Map.of() : logContext);
            long startNanos = environment.ticker().read();
            try {
                commit.write();
                listener.run();
                return true;
            } catch (IOException | RuntimeException | Error e) {
                cancellation.cancel();
                throw e;
            } finally {
                lastWriteNanos = environment.ticker().read() - startNanos;
            }
        });
        pendingWrite = write;
        environment.commitExecutor().execute(write);
    }

    /** Returns when the last commit is durable and reported, or throws its failure once. */
    void awaitWrite() throws IOException {
        Future<?> write = pendingWrite;
        pendingWrite = null;
        try {
            if (write != null) {
                Uninterruptibles.getUninterruptibly(write);
            }
        } catch (ExecutionException e) {
            Throwable cause = requireNonNull(e.getCause());
            Throwables.throwIfUnchecked(cause);
            throw (IOException) cause;
        }
    }

    /** Returns the duration of the last finished write, whether or not the driver waited for it. */
    long getLastWriteNanos() {
        return lastWriteNanos;
    }

    @Override
    public void close() throws IOException {
        awaitWrite();
    }
}
