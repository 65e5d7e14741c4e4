package io.roundpack.service.client;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.ListenableFuture;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientStreamTracer;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * The timeout of a call whose response may be large. It restarts with each byte received, since a repeated call would start at
 * the first byte again. Thread-safe.
 */
final class DownloadTimeout extends ClientStreamTracer.Factory implements ClientInterceptor {
    private final Supplier<Deadline> deadlineFactory;
    private volatile Deadline deadline;

    /** @param deadlineFactory returns the end of a timeout that starts at the time of the call */
    DownloadTimeout(Deadline firstDeadline, Supplier<Deadline> deadlineFactory) {
        this.deadline = firstDeadline;
        this.deadlineFactory = deadlineFactory;
    }

    Deadline getDeadline() {
        return deadline;
    }

    /** Returns {@code call} with this timeout in place of its stub's deadline. */
    <T> LeaderConnection.Call<T> wrapCall(LeaderConnection.Call<T> call, ScheduledExecutorService timer) {
        return stub -> {
            Context.CancellableContext context = Context.current().withCancellation();
            Context previous = context.attach();
            try {
                ListenableFuture<T> response =
                        call.apply(stub.withDeadline(null).withInterceptors(this));
                response.addListener(context::close, directExecutor());
                cancelAtDeadline(context, timer);
                return response;
            } finally {
                context.detach(previous);
            }
        };
    }

    private void cancelAtDeadline(Context.CancellableContext context, ScheduledExecutorService timer) {
        Duration remainingTime = Duration.ofNanos(deadline.timeRemaining(NANOSECONDS));
        if (remainingTime.isNegative()) {
            // gRPC reports this cause as DEADLINE_EXCEEDED.
            context.cancel(new TimeoutException("The leader has sent no data within the timeout."));
            return;
        }
        Future<?> check = timer.schedule(() -> cancelAtDeadline(context, timer), remainingTime.toNanos(), NANOSECONDS);
        context.addListener(unused -> check.cancel(false), directExecutor());
    }

    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        return next.newCall(method, options.withStreamTracerFactory(this));
    }

    @Override
    public ClientStreamTracer newClientStreamTracer(ClientStreamTracer.StreamInfo info, Metadata headers) {
        return new ClientStreamTracer() {
            @Override
            public void inboundWireSize(long byteCount) {
                deadline = Comparators.max(deadline, deadlineFactory.get());
            }
        };
    }
}
