package io.roundpack.rpc;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.BindableService;
import io.grpc.ChannelCredentials;
import io.grpc.ClientInterceptor;
import io.grpc.InsecureChannelCredentials;
import io.grpc.InsecureServerCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerBuilder;
import io.grpc.ServerCall;
import io.grpc.ServerCallExecutorSupplier;
import io.grpc.ServerCredentials;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettySslContextChannelCredentials;
import io.grpc.netty.shaded.io.netty.handler.ssl.OpenSslSessionContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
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
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The only factory of gRPC servers and channels, so that none lacks authentication. */
public final class Rpc {
    /** The largest message that a server or a channel accepts. Larger ones fail with RESOURCE_EXHAUSTED. */
    public static final int MAX_MESSAGE_BYTES = 64 << 20;

    private static final int FLOW_CONTROL_WINDOW_BYTES = 8 << 20;
    // Keepalive replaces a connection that a partition has left in TCP's retransmission backoff.
    private static final int KEEPALIVE_SECONDS = 10;

    /** A client has one call for each run that it follows. It queues the calls beyond this limit. */
    private static final int MAX_CALLS_PER_CONNECTION = 16_384;
    /** A peer that cancels more calls loses its connection. A client may cancel all its calls a few times. */
    private static final int MAX_RESETS_PER_MINUTE = 4 * MAX_CALLS_PER_CONNECTION;

    private static final int MAX_IDLE_SECONDS = 600;

    /** A service whose handlers never block, so that they can run on the network threads without a thread switch. */
    public interface NonBlockingService extends BindableService {}

    private Rpc() {}

    /** Starts a server for callers with every role. Port 0 selects a free port, which {@link Server#getPort()} returns. */
    public static Server startServer(
            HostAndPort bindAddress, Credentials credentials, List<? extends BindableService> services)
            throws IOException {
        return startServer(bindAddress, credentials, services, AccessRules.AUTHORITY_ONLY, builder -> {});
    }

    /** As {@link #startServer(HostAndPort, Credentials, List)}, for the callers of {@code rules}. The interceptors of {@code customizer} see only their calls. */
    public static Server startServer(
            HostAndPort bindAddress,
            Credentials credentials,
            List<? extends BindableService> services,
            AccessRules rules,
            Consumer<ServerBuilder<?>> customizer)
            throws IOException {
        NettyServerBuilder builder = NettyServerBuilder.forAddress(
                        resolveAddress(bindAddress), createServerCredentials(bindAddress, credentials))
                .bossEventLoopGroup(Transport.getEventLoops())
                .workerEventLoopGroup(Transport.getEventLoops())
                .channelFactory(HandshakeAddresses::createServerChannel)
                .maxInboundMessageSize(MAX_MESSAGE_BYTES)
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
                .maxRstFramesPerWindow(MAX_RESETS_PER_MINUTE, 60)
                .maxConnectionIdle(MAX_IDLE_SECONDS, SECONDS)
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
        return builder.intercept(new CallAuthenticator(credentials, rules))
                .build()
                .start();
    }

    /**
     * Returns a channel to a master that connects on its first call. After a failed connection gRPC backs off for up to two
     * minutes, so a caller with its own retry loop calls {@link ManagedChannel#resetConnectBackoff()} after a failure.
     */
    public static ManagedChannel openChannel(HostAndPort address, Credentials credentials) {
        return openChannel(address, credentials, Role.MASTER);
    }

    /** As {@link #openChannel(HostAndPort, Credentials)}, to a server whose certificate must have {@code serverRole}. */
    public static ManagedChannel openChannel(HostAndPort address, Credentials credentials, Role serverRole) {
        Optional<IdentityFollower> follower = credentials.getTlsSource().map(IdentityFollower::new);
        ManagedChannel channel = NettyChannelBuilder.forAddress(
                        address.getHost(), address.getPort(), createChannelCredentials(address, credentials))
                .eventLoopGroup(Transport.getEventLoops())
                .channelType(Transport.getChannelType(), InetSocketAddress.class)
                .overrideAuthority(getServerName(serverRole))
                .intercept(follower.stream().toArray(ClientInterceptor[]::new))
                .intercept(credentials.getTlsSource().map(SessionServerCheck::new).stream()
                        .toArray(ClientInterceptor[]::new))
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
        follower.ifPresent(interceptor -> interceptor.setChannel(channel));
        return channel;
    }

    /** A certificate names a role, not a host, so that machines can be added and replaced. */
    static String getServerName(Role serverRole) {
        return "roundpack-" + serverRole.formatName();
    }

    private static ServerCredentials createServerCredentials(HostAndPort address, Credentials credentials) {
        return selectTlsSource(address, credentials)
                .map(source -> TlsServerCredentials.newBuilder()
                        .keyManager(new ReloadingKeyManager(source))
                        .trustManager(new ReloadingTrustManager(source))
                        .clientAuth(TlsServerCredentials.ClientAuth.REQUIRE)
                        .build())
                .orElseGet(InsecureServerCredentials::create);
    }

    private static ChannelCredentials createChannelCredentials(HostAndPort address, Credentials credentials) {
        return selectTlsSource(address, credentials)
                .map(source -> NettySslContextChannelCredentials.create(createClientContext(source)))
                .orElseGet(InsecureChannelCredentials::create);
    }

    /** Resumes no TLS session, which would keep both certificates of an earlier connection after their rotation. */
    private static SslContext createClientContext(TlsSource source) {
        try {
            SslContext context = GrpcSslContexts.forClient()
                    .keyManager(new ReloadingKeyManager(source))
                    .trustManager(new ReloadingTrustManager(source))
                    // The JDK's provider cannot disable its cache.
                    .sessionTimeout(1)
                    .build();
            if (context.sessionContext() instanceof OpenSslSessionContext sessions) {
                sessions.setSessionCacheEnabled(false);
            }
            return context;
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Optional<TlsSource> selectTlsSource(HostAndPort address, Credentials credentials) {
        Optional<TlsSource> source = credentials.getTlsSource();
        if (source.isEmpty()) {
            InetSocketAddress resolved = resolveAddress(address);
            checkArgument(
                    !resolved.isUnresolved() && resolved.getAddress().isLoopbackAddress(),
                    "address (%s) is not a loopback address, so it requires credentials with a certificate.",
                    address);
        }
        return source;
    }

    private static InetSocketAddress resolveAddress(HostAndPort address) {
        return new InetSocketAddress(address.getHost(), address.getPort());
    }
}
