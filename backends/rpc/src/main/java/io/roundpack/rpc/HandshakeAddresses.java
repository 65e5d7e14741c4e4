package io.roundpack.rpc;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.ReflectiveChannelFactory;
import io.grpc.netty.shaded.io.netty.channel.ServerChannel;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandler;
import java.net.SocketAddress;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** Gives a trust manager the address of a client, which gRPC does not pass to a server's {@link SSLEngine}. */
final class HandshakeAddresses {
    private static final Cache<SSLEngine, SocketAddress> ADDRESSES =
            CacheBuilder.newBuilder().weakKeys().build();

    private HandshakeAddresses() {}

    static @Nullable SocketAddress findAddress(SSLEngine engine) {
        return ADDRESSES.getIfPresent(engine);
    }

    /** Returns a listening channel that records the address of each connection. */
    static ServerChannel createServerChannel() {
        ServerChannel channel = new ReflectiveChannelFactory<>(Transport.getServerChannelType()).newChannel();
        channel.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object connection) {
                ((Channel) connection).pipeline().addFirst(new AddressRecorder());
                context.fireChannelRead(connection);
            }
        });
        return channel;
    }

    /** gRPC has added its TLS handler by the first read. */
    private static final class AddressRecorder extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            SslHandler handler = context.pipeline().get(SslHandler.class);
            SocketAddress address = context.channel().remoteAddress();
            if (handler != null && address != null) {
                ADDRESSES.put(handler.engine(), address);
            }
            context.pipeline().remove(this);
            context.fireChannelRead(message);
        }
    }
}
