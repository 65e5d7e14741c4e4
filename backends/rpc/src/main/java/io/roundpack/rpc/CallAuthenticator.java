package io.roundpack.rpc;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.StatusException;
import java.security.MessageDigest;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** Rejects a call by its connection and headers, before any message is parsed, unless its caller may make it. */
final class CallAuthenticator implements ServerInterceptor {
    static final Metadata.Key<String> TOKEN_HEADER =
            Metadata.Key.of("roundpack-token", Metadata.ASCII_STRING_MARSHALLER);
    static final Metadata.Key<String> VERSION_HEADER =
            Metadata.Key.of("roundpack-protocol-version", Metadata.ASCII_STRING_MARSHALLER);

    /** Changes only with an incompatible change to a service. Added protobuf fields are compatible. */
    private static final String PROTOCOL_VERSION = "1";

    private final Credentials credentials;
    private final AccessRules rules;
    /** By connection. */
    private final Cache<SSLSession, Verdict> verdicts =
            CacheBuilder.newBuilder().weakKeys().build();

    /** The caller of a connection, which the authorities of {@code snapshot} trust. */
    private record Verdict(TlsSnapshot snapshot, Caller caller) {}

    CallAuthenticator(Credentials credentials, AccessRules rules) {
        this.credentials = credentials;
        this.rules = rules;
    }

    static Metadata createHeaders(Credentials credentials) {
        Metadata headers = new Metadata();
        if (credentials.getTlsSource().isEmpty()) {
            headers.put(TOKEN_HEADER, credentials.getToken());
        }
        headers.put(VERSION_HEADER, PROTOCOL_VERSION);
        return headers;
    }

    @Override
    public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
            ServerCall<RequestT, ResponseT> call, Metadata headers, ServerCallHandler<RequestT, ResponseT> next) {
        Caller caller;
        try {
            caller = identifyCaller(call, headers);
            checkCall(caller, call, headers);
        } catch (StatusException e) {
            call.close(e.getStatus(), new Metadata());
            return new ServerCall.Listener<>() {};
        }
        ServerCall.Listener<RequestT> listener =
                Contexts.interceptCall(Context.current().withValue(Caller.CONTEXT_KEY, caller), call, headers, next);
        return call.getMethodDescriptor().getType().clientSendsOneMessage()
                ? listener
                : new SimpleForwardingServerCallListener<>(listener) {
                    private boolean isRefused;

                    /** A stream whose caller is no longer trusted falls silent, so its service treats the peer as lost. */
                    @Override
                    public void onMessage(RequestT message) {
                        isRefused = isRefused || !isTrusted(call, headers);
                        if (!isRefused) {
                            super.onMessage(message);
                        }
                    }
                };
    }

    /** Records a refusal in the audit log. */
    private boolean isTrusted(ServerCall<?, ?> call, Metadata headers) {
        try {
            Caller caller = identifyCaller(call, headers);
            if (isRevoked(caller)) {
                AuditLog.recordCall(caller, call, "", Status.UNAUTHENTICATED);
                return false;
            }
            return true;
        } catch (StatusException e) {
            return false;
        }
    }

    private boolean isRevoked(Caller caller) {
        return credentials
                .getTlsSource()
                .filter(source -> source.getSnapshot().revokedSerials().contains(caller.serial()))
                .isPresent();
    }

    private void checkCall(Caller caller, ServerCall<?, ?> call, Metadata headers) throws StatusException {
        String version = headers.get(VERSION_HEADER);
        Status status = Status.OK;
        if (isRevoked(caller)) {
            status = Status.UNAUTHENTICATED.withDescription(
                    "The certificate with the serial number " + caller.serial() + " is revoked.");
        } else if (!PROTOCOL_VERSION.equals(version)) {
            status = Status.FAILED_PRECONDITION.withDescription(
                    "The caller's protocol version is " + version + ", expected " + PROTOCOL_VERSION + ".");
        } else if (!rules.isAllowed(caller.role(), call.getMethodDescriptor())) {
            status = Status.PERMISSION_DENIED.withDescription("Credentials with the role "
                    + caller.role().formatName() + " may not call "
                    + call.getMethodDescriptor().getBareMethodName() + "."
                    + (caller.role() == Role.CLIENT && rules.isAllowed(Role.ADMIN, call.getMethodDescriptor())
                            ? " It requires the role admin."
                            : ""));
        }
        if (!status.isOk()) {
            AuditLog.recordCall(caller, call, "", status);
            throw status.asException();
        }
    }

    private Caller identifyCaller(ServerCall<?, ?> call, Metadata headers) throws StatusException {
        TlsSource source = credentials.getTlsSource().orElse(null);
        if (source == null) {
            String token = headers.get(TOKEN_HEADER);
            if (token == null
                    || !MessageDigest.isEqual(credentials.getToken().getBytes(US_ASCII), token.getBytes(US_ASCII))) {
                throw Status.UNAUTHENTICATED
                        .withDescription("The token does not match this cluster's credentials.")
                        .asException();
            }
            return Caller.EPHEMERAL;
        }
        SSLSession session = call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
        if (session == null) {
            throw Status.UNAUTHENTICATED
                    .withDescription("The connection has no certificate.")
                    .asException();
        }
        TlsSnapshot snapshot = source.getSnapshot();
        Verdict verdict = verdicts.getIfPresent(session);
        if (verdict == null || !verdict.snapshot().equals(snapshot)) {
            verdict = new Verdict(snapshot, verifyPeer(call, session, snapshot));
            verdicts.put(session, verdict);
        }
        return verdict.caller();
    }

    /** The handshake has checked the certificate, but against the authorities of that time. */
    private static Caller verifyPeer(ServerCall<?, ?> call, SSLSession session, TlsSnapshot snapshot)
            throws StatusException {
        try {
            X509Certificate certificate = (X509Certificate) session.getPeerCertificates()[0];
            try {
                snapshot.trustManager().checkClientTrusted(new X509Certificate[] {certificate}, "EC");
                return Caller.parseCertificate(certificate);
            } catch (CertificateException e) {
                AuditLog.recordUntrustedCall(certificate, call);
                throw e;
            }
        } catch (SSLPeerUnverifiedException | CertificateException e) {
            throw Status.UNAUTHENTICATED
                    .withDescription("The certificate is not trusted: " + e.getMessage())
                    .asException();
        }
    }
}
