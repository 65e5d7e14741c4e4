package io.roundpack.rpc;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.security.MessageDigest;

/** Rejects a call by its headers, before any message is parsed, unless its token and protocol version match. */
final class CallAuthenticator implements ServerInterceptor {
    static final Metadata.Key<String> TOKEN_HEADER =
            Metadata.Key.of("roundpack-token", Metadata.ASCII_STRING_MARSHALLER);
    static final Metadata.Key<String> VERSION_HEADER =
            Metadata.Key.of("roundpack-protocol-version", Metadata.ASCII_STRING_MARSHALLER);

    /** Changes only with an incompatible change to a service. Added protobuf fields are compatible. */
    private static final String PROTOCOL_VERSION = "1";

    private final byte[] expectedToken;

    CallAuthenticator(Credentials credentials) {
        expectedToken = credentials.getToken().getBytes(US_ASCII);
    }

    static Metadata createHeaders(Credentials credentials) {
        Metadata headers = new Metadata();
        headers.put(TOKEN_HEADER, credentials.getToken());
        headers.put(VERSION_HEADER, PROTOCOL_VERSION);
        return headers;
    }

    @Override
    public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
            ServerCall<RequestT, ResponseT> call, Metadata headers, ServerCallHandler<RequestT, ResponseT> next) {
        Status status = checkHeaders(headers);
        if (status.isOk()) {
            return next.startCall(call, headers);
        }
        call.close(status, new Metadata());
        return new ServerCall.Listener<>() {};
    }

    private Status checkHeaders(Metadata headers) {
        String token = headers.get(TOKEN_HEADER);
        if (token == null || !MessageDigest.isEqual(expectedToken, token.getBytes(US_ASCII))) {
            return Status.UNAUTHENTICATED.withDescription("The token does not match this cluster's credentials.");
        }
        String version = headers.get(VERSION_HEADER);
        if (!PROTOCOL_VERSION.equals(version)) {
            return Status.FAILED_PRECONDITION.withDescription(
                    "The caller's protocol version is " + version + ", expected " + PROTOCOL_VERSION + ".");
        }
        return Status.OK;
    }
}
