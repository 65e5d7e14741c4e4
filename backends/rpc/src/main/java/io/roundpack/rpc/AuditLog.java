package io.roundpack.rpc;

import io.grpc.Grpc;
import io.grpc.ServerCall;
import io.grpc.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the entries of the logger io.roundpack.audit, which docs/security.md specifies. */
public final class AuditLog {
    private static final Logger LOGGER = LoggerFactory.getLogger("io.roundpack.audit");

    private AuditLog() {}

    /** {@code runId} is empty if the call concerns no single run, or was refused before its request was read. */
    public static void recordCall(Caller caller, ServerCall<?, ?> call, String runId, Status status) {
        LOGGER.atInfo()
                .addKeyValue("call", call.getMethodDescriptor().getBareMethodName())
                .addKeyValue("run_id", runId)
                .addKeyValue("status", status.getCode())
                .addKeyValue("caller", caller.name())
                .addKeyValue("role", caller.role().formatName())
                .addKeyValue("team", caller.team())
                .addKeyValue("serial", caller.serial())
                .addKeyValue("address", call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR))
                .log("Audit");
    }
}
