package io.roundpack.rpc;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Gives a channel's later calls a new connection once the credentials have changed, since a connection keeps the
 * certificates of its handshake. Running calls end on the old one.
 */
final class IdentityFollower implements ClientInterceptor {
    private final TlsSource source;
    private final AtomicReference<TlsSnapshot> snapshot;
    private volatile @Nullable ManagedChannel channel;

    IdentityFollower(TlsSource source) {
        this.source = source;
        snapshot = new AtomicReference<>(source.getSnapshot());
    }

    void setChannel(ManagedChannel channel) {
        this.channel = channel;
    }

    @Override
    public <RequestT, ResponseT> ClientCall<RequestT, ResponseT> interceptCall(
            MethodDescriptor<RequestT, ResponseT> method, CallOptions options, Channel next) {
        TlsSnapshot current = source.getSnapshot();
        ManagedChannel ownChannel = channel;
        if (!snapshot.getAndSet(current).equals(current) && ownChannel != null) {
            ownChannel.enterIdle();
        }
        return next.newCall(method, options);
    }
}
