package io.roundpack.rpc;

import com.google.common.net.HostAndPort;
import com.google.protobuf.Empty;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.ServerChannel;
import io.grpc.netty.shaded.io.netty.channel.epoll.Epoll;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollIoHandler;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollServerSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.handler.ssl.OpenSsl;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The network threads that all servers and channels of a process share. See journal/cold-start.md. */
public final class Transport {
    private static @Nullable EventLoopGroup eventLoops;

    private Transport() {}

    /** Loads the TLS library, so that a thread with nothing else to do can take that time off the first call. */
    public static boolean loadTlsLibrary() {
        return OpenSsl.isAvailable();
    }

    /** Makes one call to a temporary server in this process, which loads what the first real call needs. */
    public static void warmUp() throws IOException {
        MethodDescriptor.Marshaller<Empty> marshaller = ProtoUtils.marshaller(Empty.getDefaultInstance());
        MethodDescriptor<Empty, Empty> method = MethodDescriptor.newBuilder(marshaller, marshaller)
                .setType(MethodDescriptor.MethodType.UNARY)
                .setFullMethodName("WarmUp/Echo")
                .build();
        ServerServiceDefinition service = ServerServiceDefinition.builder("WarmUp")
                .addMethod(method, ServerCalls.asyncUnaryCall((request, response) -> {
                    response.onNext(request);
                    response.onCompleted();
                }))
                .build();
        Credentials credentials = Credentials.createEphemeral();
        Server server = Rpc.startServer(HostAndPort.fromParts("127.0.0.1", 0), credentials, List.of(() -> service));
        ManagedChannel channel = Rpc.openChannel(HostAndPort.fromParts("127.0.0.1", server.getPort()), credentials);
        try {
            ClientCalls.blockingUnaryCall(channel, method, CallOptions.DEFAULT, Empty.getDefaultInstance());
        } finally {
            channel.shutdownNow();
            server.shutdownNow();
        }
    }

    /** Ends all connections for good. Call it before the JVM exits, which otherwise waits 300 ms for these threads. */
    public static synchronized void shutDown() {
        if (eventLoops != null) {
            var unused = eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        }
    }

    static synchronized EventLoopGroup getEventLoops() {
        if (eventLoops == null) {
            eventLoops = new MultiThreadIoEventLoopGroup(
                    Runtime.getRuntime().availableProcessors(),
                    new DefaultThreadFactory("rpc", /* daemon= */ true),
                    Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
        }
        return eventLoops;
    }

    static Class<? extends Channel> getChannelType() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    static Class<? extends ServerChannel> getServerChannelType() {
        return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }
}
