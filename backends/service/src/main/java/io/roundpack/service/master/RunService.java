package io.roundpack.service.master;

import com.google.protobuf.Empty;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import io.roundpack.engine.CodeVersionException;
import io.roundpack.service.proto.BlobList;
import io.roundpack.service.proto.JobRequest;
import io.roundpack.service.proto.JobResponse;
import io.roundpack.service.proto.LeaderStatus;
import io.roundpack.service.proto.MasterStatus;
import io.roundpack.service.proto.ReadBlobsRequest;
import io.roundpack.service.proto.ResumeRunRequest;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.service.proto.RunList;
import io.roundpack.service.proto.RunRequest;
import io.roundpack.service.proto.RunServiceGrpc;
import io.roundpack.service.proto.RunStatus;
import io.roundpack.service.proto.RunUpdate;
import io.roundpack.service.proto.SubmitRunRequest;
import io.roundpack.service.proto.WatchRunRequest;
import io.roundpack.store.WriteRejectedException;
import io.roundpack.store.replicated.DiskFullException;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The gRPC endpoint of run_service.proto. */
final class RunService extends RunServiceGrpc.RunServiceImplBase {
    private static final Logger LOGGER = LoggerFactory.getLogger(RunService.class);

    private final RunSupervisor supervisor;
    private final RunQueries queries;
    private final StatusReporter statusReporter;
    private final ClientJobs clientJobs;

    RunService(RunSupervisor supervisor, RunQueries queries, StatusReporter statusReporter, ClientJobs clientJobs) {
        this.supervisor = supervisor;
        this.queries = queries;
        this.statusReporter = statusReporter;
        this.clientJobs = clientJobs;
    }

    @Override
    public void getMasterStatus(Empty request, StreamObserver<MasterStatus> response) {
        response.onNext(statusReporter.getMasterStatus());
        response.onCompleted();
    }

    @Override
    public void getLeaderStatus(Empty request, StreamObserver<LeaderStatus> response) {
        respondAsLeader(response, statusReporter::getLeaderStatus);
    }

    @Override
    public void submitRun(SubmitRunRequest request, StreamObserver<Empty> response) {
        respondAsLeader(response, () -> {
            supervisor.submitRun(request);
            return Empty.getDefaultInstance();
        });
    }

    @Override
    public void resumeRun(ResumeRunRequest request, StreamObserver<Empty> response) {
        respondAsLeader(response, () -> {
            supervisor.resumeRun(request);
            return Empty.getDefaultInstance();
        });
    }

    @Override
    public void cancelRun(RunRequest request, StreamObserver<RunStatus> response) {
        respondAsLeader(response, () -> {
            // Round 0 gives even a run that is cancelled at once a result.
            supervisor.cancelRun(queries.awaitRound(request.getRunId(), 0).runId());
            return queries.getStatus(request.getRunId());
        });
    }

    @Override
    public void deleteRun(RunRequest request, StreamObserver<Empty> response) {
        respondAsLeader(response, () -> {
            supervisor.deleteRun(request.getRunId());
            return Empty.getDefaultInstance();
        });
    }

    @Override
    public void listRuns(Empty request, StreamObserver<RunList> response) {
        respondAsLeader(response, queries::listRuns);
    }

    @Override
    public void getRunStatus(RunRequest request, StreamObserver<RunStatus> response) {
        respondAsLeader(response, () -> queries.getStatus(request.getRunId()));
    }

    @Override
    public void getRunDefinition(RunRequest request, StreamObserver<RunDefinition> response) {
        respondAsLeader(response, () -> queries.getDefinition(request.getRunId()));
    }

    @Override
    public void watchRun(WatchRunRequest request, StreamObserver<RunUpdate> response) {
        respondAsLeader(response, () -> queries.watchRun(request));
    }

    @Override
    public void readBlobs(ReadBlobsRequest request, StreamObserver<BlobList> response) {
        respondAsLeader(response, () -> queries.readBlobs(request));
    }

    @Override
    public void runJob(JobRequest request, StreamObserver<JobResponse> response) {
        Context call = Context.current();
        respondAsLeader(response, () -> clientJobs.runJob(request, call));
    }

    private <T> void respondAsLeader(StreamObserver<T> response, Callable<T> handler) {
        try {
            if (!supervisor.isLeader()) {
                throw new IOException("This master is not the leader.");
            }
            // The fork keeps a client's cancellation from aborting the handler's calls to other masters.
            response.onNext(Context.current().fork().call(handler));
            response.onCompleted();
        } catch (Exception e) {
            response.onError(toStatus(e).asRuntimeException());
        }
    }

    private static Status toStatus(Exception failure) {
        if (failure instanceof StatusRuntimeException statusFailure) {
            return statusFailure.getStatus();
        } else if (failure instanceof CodeVersionException
                || (failure instanceof WriteRejectedException rejection
                        && rejection.getReason() == WriteRejectedException.Reason.CONFLICT)) {
            return Status.FAILED_PRECONDITION.withDescription(failure.getMessage());
        } else if (failure instanceof DiskFullException full && full.isMajorityFull()) {
            return Status.RESOURCE_EXHAUSTED.withDescription(failure.getMessage());
        } else if (failure instanceof IOException) {
            // A missing blob too: a master that holds it may return.
            return Status.UNAVAILABLE.withDescription(failure.getMessage());
        } else if (failure instanceof IllegalArgumentException) {
            return Status.INVALID_ARGUMENT.withDescription(failure.getMessage());
        }
        LOGGER.error("A call failed", failure);
        return Status.INTERNAL.withDescription(failure.toString());
    }
}
