package io.roundpack.rpc;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.BindableService;
import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.InsecureServerCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerBuilder;
import io.grpc.ServerCall;
import io.grpc.ServerCallExecutorSupplier;
import io.grpc.ServerCredentials;
import io.grpc.TlsChannelCredentials;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The only factory of gRPC servers and channels, so that none lacks authentication. */
public final class Rpc {
    /** The largest message that a server or a channel accepts. Larger ones fail with RESOURCE_EXHAUSTED. */
    public static final int MAX_MESSAGE_BYTES = 64 << 20;

    private static final int FLOW_CONTROL_WINDOW_BYTES = 8 << 20;
    // Keepalive replaces a connection that a partition has left in TCP's retransmission backoff.
    private static final int KEEPALIVE_SECONDS = 10;

    /** A service whose handlers never block, so that they can run on the network threads without a thread switch. */
    public interface NonBlockingService extends BindableService {}

    private Rpc() {}

    /** Starts a server. Port 0 selects a free port, which {@link Server#getPort()} returns. */
    public static Server startServer(
            HostAndPort bindAddress, Credentials credentials, List<? extends BindableService> services)
            throws IOException {
        return startServer(bindAddress, credentials, services, builder -> {});
    }

    /** As {@link #startServer(HostAndPort, Credentials, List)}. The interceptors of {@code customizer} see only authenticated calls. */
    public static Server startServer(
            HostAndPort bindAddress,
            Credentials credentials,
            List<? extends BindableService> services,
            Consumer<ServerBuilder<?>> customizer)
            throws IOException {
        NettyServerBuilder builder = NettyServerBuilder.forAddress(
                        resolveAddress(bindAddress), createServerCredentials(bindAddress, credentials))
                .bossEventLoopGroup(Transport.getEventLoops())
                .workerEventLoopGroup(Transport.getEventLoops())
                .channelType(Transport.getServerChannelType())
                .maxInboundMessageSize(MAX_MESSAGE_BYTES)
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                .keepAliveTime(3 * KEEPALIVE_SECONDS, SECONDS)
                .permitKeepAliveTime(KEEPALIVE_SECONDS / 2, SECONDS)
                .permitKeepAliveWithoutCalls(true);
        Set<String> nonBlockingNames = services.stream()
                .filter(NonBlockingService.class::isInstance)
                .map(service -> service.bindService().getServiceDescriptor().getName())
                .collect(Collectors.toSet());
        if (!nonBlockingNames.isEmpty()) {
            builder.callExecutor(new ServerCallExecutorSupplier() {
                @Override
                public <Q, R> @Nullable Executor getExecutor(ServerCall<Q, R> call, Metadata headers) {
                    return nonBlockingNames.contains(call.getMethodDescriptor().getServiceName())
                            ? MoreExecutors.directExecutor()
                            : null;
                }
            });
        }
        services.forEach(builder::addService);
        customizer.accept(builder);
        // The interceptor that is added last runs first.
        return builder.intercept(new CallAuthenticator(credentials)).build().start();
    }

    /**
     * Returns a channel that connects on its first call. After a failed connection gRPC backs off for up to two
     * minutes, so a caller with its own retry loop calls {@link ManagedChannel#resetConnectBackoff()} after a failure.
     */
    public static ManagedChannel openChannel(HostAndPort address, Credentials credentials) {
        return NettyChannelBuilder.forAddress(
                        address.getHost(), address.getPort(), createChannelCredentials(address, credentials))
                .eventLoopGroup(Transport.getEventLoops())
                .channelType(Transport.getChannelType(), InetSocketAddress.class)
                .overrideAuthority(TlsIdentity.SERVER_NAME)
                .proxyDetector(targetAddress -> null)
                .disableServiceConfigLookUp()
                .disableRetry()
                .intercept(MetadataUtils.newAttachHeadersInterceptor(CallAuthenticator.createHeaders(credentials)))
                .maxInboundMessageSize(MAX_MESSAGE_BYTES)
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                .keepAliveTime(KEEPALIVE_SECONDS, SECONDS)
                .keepAliveTimeout(KEEPALIVE_SECONDS, SECONDS)
                .keepAliveWithoutCalls(true)
                .build();
    }

    private static ServerCredentials createServerCredentials(HostAndPort address, Credentials credentials)
            throws IOException {
        Optional<TlsIdentity> identity = selectTlsIdentity(address, credentials);
        if (identity.isEmpty()) {
            return InsecureServerCredentials.create();
        }
        return TlsServerCredentials.create(
                identity.get().certificateFile().toFile(),
                identity.get().privateKeyFile().toFile());
    }

    private static ChannelCredentials createChannelCredentials(HostAndPort address, Credentials credentials) {
        Optional<TlsIdentity> identity = selectTlsIdentity(address, credentials);
        if (identity.isEmpty()) {
            return InsecureChannelCredentials.create();
        }
        try {
            return TlsChannelCredentials.newBuilder()
                    .trustManager(identity.get().certificateFile().toFile())
                    .build();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Optional<TlsIdentity> selectTlsIdentity(HostAndPort address, Credentials credentials) {
        Optional<TlsIdentity> identity = credentials.getTlsIdentity();
        if (identity.isEmpty()) {
            InetSocketAddress resolved = resolveAddress(address);
            checkArgument(
                    !resolved.isUnresolved() && resolved.getAddress().isLoopbackAddress(),
                    "address (%s) is not a loopback address, so it requires credentials with a certificate.",
                    address);
        }
        return identity;
    }

    private static InetSocketAddress resolveAddress(HostAndPort address) {
        return new InetSocketAddress(address.getHost(), address.getPort());
    }
}
