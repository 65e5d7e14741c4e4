package io.roundpack.rpc;

import static java.util.Objects.requireNonNull;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * Cancels a bidirectional stream whose server has lost this process's trust since the handshake. Such a stream has no
 * deadline, so a worker would otherwise keep running the tasks of a revoked master.
 */
record SessionServerCheck(TlsSource source) implements ClientInterceptor {
    @Override
    public <RequestT, ResponseT> ClientCall<RequestT, ResponseT> interceptCall(
            MethodDescriptor<RequestT, ResponseT> method, CallOptions options, Channel next) {
        ClientCall<RequestT, ResponseT> call = next.newCall(method, options);
        return method.getType() != MethodDescriptor.MethodType.BIDI_STREAMING
                ? call
                : new SimpleForwardingClientCall<>(call) {
                    @Override
                    public void start(Listener<ResponseT> listener, Metadata headers) {
                        super.start(new CheckedListener<>(listener, call, source), headers);
                    }
                };
    }

    private static final class CheckedListener<ResponseT> extends SimpleForwardingClientCallListener<ResponseT> {
        private final ClientCall<?, ?> call;
        private final TlsSource source;
        private @Nullable TlsSnapshot checkedSnapshot;

        CheckedListener(ClientCall.Listener<ResponseT> listener, ClientCall<?, ?> call, TlsSource source) {
            super(listener);
            this.call = call;
            this.source = source;
        }

        /** gRPC cancels the call if this method throws. */
        @Override
        public void onMessage(ResponseT message) {
            TlsSnapshot snapshot = source.getSnapshot();
            if (!snapshot.equals(checkedSnapshot)) {
                SSLSession session = requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
                try {
                    X509Certificate certificate = (X509Certificate) session.getPeerCertificates()[0];
                    snapshot.checkNotRevoked(certificate);
                    snapshot.trustManager().checkServerTrusted(new X509Certificate[] {certificate}, "ECDHE_ECDSA");
                } catch (SSLPeerUnverifiedException | CertificateException e) {
                    throw new IllegalStateException("The server is no longer trusted.", e);
                }
                checkedSnapshot = snapshot;
            }
            super.onMessage(message);
        }
    }
}
