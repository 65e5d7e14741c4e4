package io.roundpack.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.roundpack.engine.state.CommitLog;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.MDC;

/**
 * Writes one commit at a time, in the background while the next round's job runs. That job is a function of the state
 * being committed, and its results are merged only after {@link #awaitWrite}, so a failed write loses nothing but the
 * job. See journal/round-overhead.md.
 */
final class CommitWriter {
    static final Executor BACKGROUND_THREADS = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setNameFormat("commit-%d")
            .setDaemon(true)
            .build());

    private final DriverEnvironment environment;
    private final Cancellation cancellation;
    private final Consumer<RoundReport> listener;
    private @Nullable FutureTask<?> pendingWrite;
    private volatile long lastWriteNanos;

    CommitWriter(DriverEnvironment environment, Cancellation cancellation, Consumer<RoundReport> listener) {
        this.listener = listener;
        this.environment = environment;
        this.cancellation = cancellation;
    }

    /** Writes {@code commit} and then passes {@code report} to the listener. A failure of either cancels the running job. */
    void startWrite(CommitLog.PreparedCommit commit, RoundReport report) throws IOException {
        awaitWrite();
        Map<String, String> logContext = MDC.getCopyOfContextMap();
        FutureTask<Boolean> write = new FutureTask<>(() -> {
            MDC.setContextMap(logContext == null ? Map.of() : logContext);
            long startNanos = environment.ticker().read();
            try {
                commit.write();
                listener.accept(report);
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
        FutureTask<?> write = pendingWrite;
        pendingWrite = null;
        try {
            if (write != null) {
                // Does nothing if the executor has started it.
                write.run();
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
}
