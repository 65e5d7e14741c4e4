package io.roundpack.service.master;

import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.roundpack.rpc.AuditLog;
import io.roundpack.rpc.Caller;
import io.roundpack.service.proto.CancelRunRequest;
import io.roundpack.service.proto.DeleteRunRequest;
import io.roundpack.service.proto.LimitSearchRequest;
import io.roundpack.service.proto.ReadBlobsRequest;
import io.roundpack.service.proto.ResumeRunRequest;
import io.roundpack.service.proto.RunRequest;
import io.roundpack.service.proto.RunServiceGrpc;
import io.roundpack.service.proto.RunUpdate;
import io.roundpack.service.proto.SubmissionPart;
import io.roundpack.service.proto.SubmitRunRequest;
import io.roundpack.service.proto.WatchRunRequest;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/** Records the caller of every call that changes a run or the cluster, or that returns a run's content. */
final class AuditInterceptor implements ServerInterceptor {
    /** These return only summaries, so they are recorded only if they are refused. */
    private static final Set<String> STATUS_METHOD_NAMES = Set.of(
            RunServiceGrpc.getGetMasterStatusMethod().getFullMethodName(),
            RunServiceGrpc.getGetLeaderStatusMethod().getFullMethodName(),
            RunServiceGrpc.getGetRunStatusMethod().getFullMethodName(),
            RunServiceGrpc.getListWorkersMethod().getFullMethodName(),
            RunServiceGrpc.getListRunsMethod().getFullMethodName(),
            RunServiceGrpc.getWatchRunMethod().getFullMethodName());

    private final Set<String> serviceNames;

    AuditInterceptor(Set<String> serviceNames) {
        this.serviceNames = serviceNames;
    }

    @Override
    public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
            ServerCall<RequestT, ResponseT> call, Metadata headers, ServerCallHandler<RequestT, ResponseT> next) {
        if (!serviceNames.contains(String.valueOf(call.getMethodDescriptor().getServiceName()))) {
            return next.startCall(call, headers);
        }
        AuditedCall<RequestT, ResponseT> audited = new AuditedCall<>(call, Caller.getCurrent());
        return new SimpleForwardingServerCallListener<>(next.startCall(audited, headers)) {
            @Override
            public void onMessage(RequestT request) {
                if (audited.runId.isEmpty()) {
                    audited.runId = findRunId(request);
                }
                super.onMessage(request);
            }

            /** The call may still take effect. */
            @Override
            public void onCancel() {
                audited.recordEnd(Status.CANCELLED);
                super.onCancel();
            }
        };
    }

    private static String findRunId(Object request) {
        if (request instanceof SubmitRunRequest submission) {
            return submission.getDefinition().getRunId();
        } else if (request instanceof SubmissionPart part) {
            return findRunId(part.getRequest());
        } else if (request instanceof ResumeRunRequest resumption) {
            return resumption.getRunId();
        } else if (request instanceof LimitSearchRequest limit) {
            return limit.getRunId();
        } else if (request instanceof CancelRunRequest cancellation) {
            return cancellation.getRunId();
        } else if (request instanceof DeleteRunRequest deletion) {
            return deletion.getRunId();
        } else if (request instanceof WatchRunRequest watch) {
            return watch.getRunId();
        } else if (request instanceof ReadBlobsRequest read) {
            return read.getRunId();
        }
        return request instanceof RunRequest run ? run.getRunId() : "";
    }

    private static final class AuditedCall<RequestT, ResponseT>
            extends SimpleForwardingServerCall<RequestT, ResponseT> {
        private final Caller caller;
        private final AtomicBoolean hasEnded = new AtomicBoolean();
        private volatile String runId = "";
        private volatile boolean needsRecord;

        AuditedCall(ServerCall<RequestT, ResponseT> call, Caller caller) {
            super(call);
            this.caller = caller;
            needsRecord =
                    !STATUS_METHOD_NAMES.contains(call.getMethodDescriptor().getFullMethodName());
        }

        @Override
        public void sendMessage(ResponseT response) {
            if (response instanceof RunUpdate update && update.getCommitsCount() > 0) {
                needsRecord = true;
            }
            super.sendMessage(response);
        }

        @Override
        public void close(Status status, Metadata trailers) {
            recordEnd(status);
            super.close(status, trailers);
        }

        void recordEnd(Status status) {
            if (!hasEnded.getAndSet(true) && (needsRecord || status.getCode() == Status.Code.PERMISSION_DENIED)) {
                AuditLog.recordCall(caller, this, runId, status);
            }
        }
    }
}
