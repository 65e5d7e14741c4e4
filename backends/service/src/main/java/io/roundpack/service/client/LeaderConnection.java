package io.roundpack.service.client;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Ascii;
import com.google.common.base.Joiner;
import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.FluentFuture;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.grpc.Deadline;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.roundpack.rpc.Backoff;
import io.roundpack.rpc.Credentials;
import io.roundpack.service.proto.RunServiceGrpc;
import io.roundpack.service.proto.RunServiceGrpc.RunServiceFutureStub;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;

/** Sends one client's idempotent calls to whichever master is the leader, and repeats them across failovers. */
final class LeaderConnection implements AutoCloseable {
    static final String UNTRUSTED_MASTER_CAUSE =
            "its certificate does not match these credentials; pass the cluster's with --credentials";

    /** Lets a call whose deadline has passed reach a leader that is known. */
    private static final Duration MIN_TIMEOUT = Duration.ofMillis(250);

    /** Every master has denied having the blob, so only a transient read error is left to wait for. */
    private static final int MAX_DATA_LOSS_RETRY_COUNT = 5;

    private static final Set<Status.Code> FINAL_CODES = Set.of(
            Status.Code.INVALID_ARGUMENT,
            Status.Code.NOT_FOUND,
            Status.Code.FAILED_PRECONDITION,
            Status.Code.RESOURCE_EXHAUSTED,
            Status.Code.UNAUTHENTICATED,
            Status.Code.PERMISSION_DENIED,
            Status.Code.UNIMPLEMENTED);

    final LeaderMonitor monitor;

    private final Set<Future<?>> pendingCalls = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean closed = new AtomicBoolean();

    private volatile boolean lastAttemptFailed;

    interface Call<T> extends Function<RunServiceFutureStub, ListenableFuture<T>> {}

    LeaderConnection(List<HostAndPort> masters, Credentials credentials) {
        monitor = LeaderMonitor.acquireMonitor(masters, credentials);
    }

    /** Repeats {@code call} until it succeeds, fails for good or reaches {@code deadline}. See {@link #awaitResponse}. */
    <T> ListenableFuture<T> startCall(Deadline deadline, Call<T> call) {
        Deadline end = applyMinTimeout(deadline);
        return registerCall(attemptCall(() -> end, call, 0));
    }

    /** As {@link #startCall}, but each byte of the response moves {@code deadline} to that of {@code deadlineFactory}. */
    <T> ListenableFuture<T> startDownload(Deadline deadline, Supplier<Deadline> deadlineFactory, Call<T> call) {
        DownloadTimeout timeout = new DownloadTimeout(applyMinTimeout(deadline), deadlineFactory);
        return registerCall(attemptCall(timeout::getDeadline, timeout.wrapCall(call, monitor.getTimer()), 0));
    }

    private static Deadline applyMinTimeout(Deadline deadline) {
        return Comparators.max(deadline, Deadline.after(MIN_TIMEOUT.toNanos(), NANOSECONDS));
    }

    @SuppressWarnings("CollectionUndefinedEquality") // Identity is intended.
    private <T> ListenableFuture<T> registerCall(ListenableFuture<T> response) {
        pendingCalls.add(response);
        response.addListener(() -> pendingCalls.remove(response), directExecutor());
        if (closed.get()) {
            response.cancel(false);
        }
        return response;
    }

    /**
     * For a call that a slow link may delay until {@code maxDeadline}. After {@code deadline} it fails once the leader has not been
     * reachable for {@code timeout}.
     */
    void callWhileLeaderIsReachable(Deadline deadline, Deadline maxDeadline, Duration timeout, Call<?> call)
            throws IOException {
        ListenableFuture<?> response = startCall(maxDeadline, call);
        Deadline end = deadline;
        while (!awaitCompletion(response, MIN_TIMEOUT)) {
            if (monitor.isLeaderReachable()) {
                end = Comparators.max(end, Deadline.after(timeout.toNanos(), NANOSECONDS));
            } else if (end.isExpired() && response.cancel(false)) {
                throw describeFailure(monitor.getLastFailure());
            }
        }
        var unused = awaitResponse(response);
    }

    /** @throws ClusterUnreachableException if the call has reached its deadline */
    <T> T awaitResponse(Future<T> response) throws IOException {
        try {
            return response.get();
        } catch (InterruptedException | CancellationException e) {
            if (e instanceof InterruptedException) {
                response.cancel(false);
                Thread.currentThread().interrupt();
            }
            throw new InterruptedIOException("A call to the cluster was interrupted.");
        } catch (ExecutionException e) {
            throw describeFailure(e.getCause() instanceof TimeoutException ? monitor.getLastFailure() : e);
        }
    }

    /** Returns whether {@link #awaitResponse} has become ready to return or throw within {@code timeout}. */
    boolean awaitCompletion(Future<?> response, Duration timeout) {
        try {
            var unused = response.get(timeout.toNanos(), NANOSECONDS);
        } catch (TimeoutException e) {
            return false;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (ExecutionException | CancellationException e) {
            return true;
        }
        return true;
    }

    /** Returns whether the last attempt that has ended, other than by a timeout, has ended with an error. */
    boolean hasLastAttemptFailed() {
        return lastAttemptFailed;
    }

    static boolean isFinal(Throwable failure) {
        return FINAL_CODES.contains(Status.fromThrowable(failure).getCode());
    }

    static String describeCause(Throwable failure) {
        if (LeaderMonitor.isCertificateFailure(failure)) {
            return UNTRUSTED_MASTER_CAUSE;
        } else if (Throwables.getRootCause(failure) instanceof SSLException alert
                && Ascii.toLowerCase(String.valueOf(alert.getMessage())).contains("alert")) {
            return "it has refused the TLS handshake, so it may not trust the authority of these credentials ("
                    + alert.getMessage() + ")";
        }
        return Status.fromThrowable(failure).getCode() == Status.Code.DEADLINE_EXCEEDED
                ? "timeout"
                : String.valueOf(Throwables.getRootCause(failure).getMessage());
    }

    /** Aborts the pending calls. */
    @Override
    public void close() {
        if (!closed.getAndSet(true)) {
            pendingCalls.forEach(call -> call.cancel(false));
            monitor.releaseMonitor();
        }
    }

    private <T> ListenableFuture<T> attemptCall(Supplier<Deadline> deadline, Call<T> call, int failureCount) {
        return FluentFuture.from(monitor.findLeader())
                .withTimeout(deadline.get().timeRemaining(NANOSECONDS), NANOSECONDS, monitor.getTimer())
                .transformAsync(
                        leader -> leader.calls()
                                .call(() -> call.apply(RunServiceGrpc.newFutureStub(leader.channel())
                                        .withDeadline(deadline.get())
                                        .withExecutor(directExecutor()))),
                        directExecutor())
                .transform(
                        response -> {
                            lastAttemptFailed = false;
                            return response;
                        },
                        directExecutor())
                .catchingAsync(
                        StatusRuntimeException.class,
                        failure -> retryCall(deadline, call, failureCount, failure),
                        directExecutor());
    }

    private <T> ListenableFuture<T> retryCall(
            Supplier<Deadline> deadline, Call<T> call, int failureCount, Throwable failure) {
        if (!LeaderMonitor.isTimeout(failure)) {
            lastAttemptFailed = true;
        }
        if (Status.fromThrowable(failure).getCode() == Status.Code.UNAVAILABLE) {
            monitor.expireLeaderProbe();
        }
        Duration delay = Backoff.computeDelay(failureCount, ThreadLocalRandom.current());
        if (isFinal(failure)
                || (LeaderMonitor.isCertificateFailure(failure) && monitor.isRefused())
                || (Status.fromThrowable(failure).getCode() == Status.Code.DATA_LOSS
                        && failureCount >= MAX_DATA_LOSS_RETRY_COUNT)
                || deadline.get().timeRemaining(NANOSECONDS) < delay.toNanos()) {
            return Futures.immediateFailedFuture(failure);
        }
        return Futures.scheduleAsync(() -> attemptCall(deadline, call, failureCount + 1), delay, monitor.getTimer());
    }

    private IOException describeFailure(Throwable failure) {
        String cluster = "The cluster at " + Joiner.on(',').join(monitor.getMasters());
        if (isFinal(failure)) {
            return new IOException(Status.fromThrowable(failure).getDescription(), failure);
        } else if (Status.fromThrowable(failure).getCode() == Status.Code.DATA_LOSS) {
            return new DataLossException(
                    cluster + " has no intact copy of a part of the run: "
                            + Status.fromThrowable(failure).getDescription(),
                    failure);
        } else if (LeaderMonitor.isCertificateFailure(failure)) {
            return new IOException(cluster + " is not trusted: " + describeCause(failure) + ".", failure);
        }
        return new ClusterUnreachableException(
                cluster + " is unreachable or has no leader: " + describeCause(failure), failure);
    }
}
