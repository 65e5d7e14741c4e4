package io.roundpack.rpc;

import io.grpc.Context;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerBuilder;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;

/**
 * Bounds the requests of some methods that a server has received only in part. gRPC buffers them outside flow control, and
 * a client interleaves its concurrent ones. The newest calls fail as UNAVAILABLE, so the oldest always completes. Thread-safe.
 */
public final class InboundBudget extends ServerStreamTracer.Factory implements ServerInterceptor {
    private static final ServerStreamTracer NO_TRACER = new ServerStreamTracer() {};

    private final Context.Key<Upload> uploadKey = Context.key("upload");
    private final Set<String> fullMethodNames;
    private final long maxByteCount;

    // Guarded by this, like the fields of each upload.
    private final Deque<Upload> uploads = new ArrayDeque<>();
    private long totalByteCount;

    public InboundBudget(Set<String> fullMethodNames, long maxByteCount) {
        this.fullMethodNames = fullMethodNames;
        this.maxByteCount = maxByteCount;
    }

    public void configureServer(ServerBuilder<?> builder) {
        builder.addStreamTracerFactory(this).intercept(this);
    }

    @Override
    public ServerStreamTracer newServerStreamTracer(String fullMethodName, Metadata headers) {
        return fullMethodNames.contains(fullMethodName) ? new Upload() : NO_TRACER;
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        Upload upload = uploadKey.get();
        if (upload == null) {
            return next.startCall(call, headers);
        }
        synchronized (this) {
            upload.rejection = () -> call.close(
                    Status.UNAVAILABLE.withDescription("The server is busy receiving other requests."), new Metadata());
            uploads.addLast(upload);
        }
        return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
            @Override
            public void onHalfClose() {
                if (removeUpload(upload)) {
                    super.onHalfClose();
                }
            }

            @Override
            public void onCancel() {
                var unused = removeUpload(upload);
                super.onCancel();
            }

            @Override
            public void onComplete() {
                var unused = removeUpload(upload);
                super.onComplete();
            }
        };
    }

    private synchronized void addBytes(Upload upload, long byteCount) {
        if (upload.removed) {
            return;
        }
        upload.byteCount += byteCount;
        totalByteCount += byteCount;
        while (uploads.size() > 1 && countChargedBytes() > maxByteCount) {
            Upload newest = uploads.getLast();
            var unused = removeUpload(newest);
            newest.rejection.run();
        }
    }

    /** The oldest upload may have any size and may stall, so it takes at most half of the budget from the others. */
    private synchronized long countChargedBytes() {
        return totalByteCount - Math.max(0, uploads.getFirst().byteCount - maxByteCount / 2);
    }

    /** Returns false if {@code upload} has been removed before, as by its rejection. */
    private synchronized boolean removeUpload(Upload upload) {
        totalByteCount -= upload.byteCount;
        upload.byteCount = 0;
        upload.removed = true;
        return uploads.removeLastOccurrence(upload);
    }

    /** gRPC reports no byte before the call has started. */
    private final class Upload extends ServerStreamTracer {
        private Runnable rejection = () -> {};
        private long byteCount;
        private boolean removed;

        @Override
        public Context filterContext(Context context) {
            return context.withValue(uploadKey, this);
        }

        @Override
        public void inboundWireSize(long bytes) {
            addBytes(this, bytes);
        }
    }
}
