package io.roundpack.rpc;

import com.google.common.base.Ascii;
import io.grpc.Grpc;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.net.SocketAddress;
import java.security.cert.X509Certificate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.spi.LoggingEventBuilder;

/** Writes the entries of the logger io.roundpack.audit, which docs/security.md specifies. */
public final class AuditLog {
    private static final Logger LOGGER = LoggerFactory.getLogger("io.roundpack.audit");
    private static final int MAX_FIELD_LENGTH = 200;

    private AuditLog() {}

    /** {@code runId} is empty if the call concerns no single run, or was refused before its request was read. */
    public static void recordCall(Caller caller, ServerCall<?, ?> call, String runId, Status status) {
        createEvent(getMethodName(call), runId, status, getAddress(call))
                .addKeyValue("caller", caller.name())
                .addKeyValue("role", caller.role().formatName())
                .addKeyValue("team", caller.team())
                .addKeyValue("serial", caller.serial())
                .log("Audit");
    }

    /** Records a call on a connection whose certificate is no longer trusted. */
    static void recordUntrustedCall(X509Certificate certificate, ServerCall<?, ?> call) {
        recordUntrustedPeer(certificate, getMethodName(call), getAddress(call));
    }

    static void recordUntrustedHandshake(X509Certificate certificate, @Nullable SocketAddress address) {
        recordUntrustedPeer(certificate, "", address);
    }

    /** Anyone can make such a certificate, so what it states does not go into the fields of a trusted caller. */
    private static void recordUntrustedPeer(
            X509Certificate certificate, String methodName, @Nullable SocketAddress address) {
        createEvent(methodName, "", Status.UNAUTHENTICATED, address)
                .addKeyValue(
                        "untrusted_subject",
                        Ascii.truncate(certificate.getSubjectX500Principal().getName(), MAX_FIELD_LENGTH, "..."))
                .addKeyValue(
                        "untrusted_serial", Ascii.truncate(Caller.formatSerial(certificate), MAX_FIELD_LENGTH, "..."))
                .log("Audit");
    }

    private static LoggingEventBuilder createEvent(
            String methodName, String runId, Status status, @Nullable SocketAddress address) {
        return LOGGER.atInfo()
                .addKeyValue("call", methodName)
                .addKeyValue("run_id", runId)
                .addKeyValue("status", status.getCode())
                .addKeyValue("address", address);
    }

    private static String getMethodName(ServerCall<?, ?> call) {
        return String.valueOf(call.getMethodDescriptor().getBareMethodName());
    }

    private static @Nullable SocketAddress getAddress(ServerCall<?, ?> call) {
        return call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR);
    }
}
