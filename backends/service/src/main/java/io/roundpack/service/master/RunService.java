package io.roundpack.service.master;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.roundpack.engine.CodeVersionException;
import io.roundpack.rpc.Caller;
import io.roundpack.rpc.DaemonThreads;
import io.roundpack.rpc.Rpc;
import io.roundpack.service.proto.BlobList;
import io.roundpack.service.proto.CancelRunRequest;
import io.roundpack.service.proto.DeleteRunRequest;
import io.roundpack.service.proto.DeleteRunResponse;
import io.roundpack.service.proto.JobRequest;
import io.roundpack.service.proto.JobResponse;
import io.roundpack.service.proto.LeaderStatus;
import io.roundpack.service.proto.LimitSearchRequest;
import io.roundpack.service.proto.ListRunsRequest;
import io.roundpack.service.proto.MasterStatus;
import io.roundpack.service.proto.ReadBlobsRequest;
import io.roundpack.service.proto.ResumeRunRequest;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.service.proto.RunList;
import io.roundpack.service.proto.RunRequest;
import io.roundpack.service.proto.RunServiceGrpc;
import io.roundpack.service.proto.RunStatus;
import io.roundpack.service.proto.RunUpdate;
import io.roundpack.service.proto.SubmissionPart;
import io.roundpack.service.proto.SubmitRunRequest;
import io.roundpack.service.proto.WatchRunRequest;
import io.roundpack.service.proto.WorkerList;
import io.roundpack.store.BlobUnavailableException;
import io.roundpack.store.WriteRejectedException;
import io.roundpack.store.replicated.DiskFullException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The gRPC endpoint of run_service.proto. Status calls, reads and writes each have their own bounded threads and
 * memory, so a flood of submissions delays neither the results of earlier runs nor the probes by which clients know that the leader lives.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each nested future is unwrapped by thenCompose.
final class RunService extends RunServiceGrpc.RunServiceImplBase implements Rpc.NonBlockingService {
    private static final Logger LOGGER = LoggerFactory.getLogger(RunService.class);
    private static final long DEFAULT_WATCH_TIMEOUT_MILLIS = 500;
    /** How long a cancellation waits for round 0. */
    private static final long CANCEL_TIMEOUT_MILLIS = 2000;

    /** Lets the commits and the stop of a short run share one response. */
    private static final long WATCH_LINGER_MILLIS = 100;
    /** The limit on the bytes of pending submissions also bounds their number, and so their wait. */
    private static final long MAX_PENDING_SUBMISSION_COUNT = 1024;

    /** The stream, the headers and the futures of a call. */
    private static final long CALL_OVERHEAD_BYTES = 4096;

    /** The calls that end at once get this fraction of the memory of those that wait or are large. */
    private static final int SHORT_CALL_DIVISOR = 4;

    /** The concurrent reads of runs that an earlier release has stored without their size. */
    private static final int UNSIZED_READ_COUNT = 2;

    private final RunSupervisor supervisor;
    private final RunQueries queries;
    private final StatusReporter statusReporter;
    private final ClientJobs clientJobs;
    private final int maxReadBytes;
    /** One permit for each byte. */
    private final Semaphore readPermits;

    private final CallBudget probeBudget;
    private final CallBudget readBudget;
    private final CallBudget writeBudget;
    private final CallBudget submissionBudget;
    private final CallBudget blobBudget;
    private final CallBudget jobBudget;

    private final Executor statusThreads = DaemonThreads.createPool("status-call", 2);
    private final Executor readThreads = DaemonThreads.createPool("read-call", 32);
    private final Executor blobThreads = DaemonThreads.createPool("blob-call", 32);
    private final Executor writeThreads = DaemonThreads.createPool("write-call", 64);

    RunService(
            RunSupervisor supervisor,
            RunQueries queries,
            StatusReporter statusReporter,
            ClientJobs clientJobs,
            long maxPendingBytes) {
        this.supervisor = supervisor;
        this.queries = queries;
        this.statusReporter = statusReporter;
        this.clientJobs = clientJobs;
        long shortCallBytes = maxPendingBytes / SHORT_CALL_DIVISOR;
        probeBudget = new CallBudget("probes", shortCallBytes, CALL_OVERHEAD_BYTES);
        readBudget = new CallBudget("reads", shortCallBytes, CALL_OVERHEAD_BYTES);
        writeBudget = new CallBudget("changes of runs", shortCallBytes, CALL_OVERHEAD_BYTES);
        submissionBudget =
                new CallBudget("submissions", maxPendingBytes, maxPendingBytes / MAX_PENDING_SUBMISSION_COUNT);
        blobBudget = new CallBudget("clients that follow runs", maxPendingBytes, CALL_OVERHEAD_BYTES);
        jobBudget = new CallBudget("batch jobs", maxPendingBytes, CALL_OVERHEAD_BYTES);
        maxReadBytes = Ints.saturatedCast(maxPendingBytes);
        readPermits = new Semaphore(maxReadBytes, /* fair= */ true);
    }

    interface Action {
        void run() throws IOException;
    }

    @Override
    public void getMasterStatus(Empty request, StreamObserver<MasterStatus> response) {
        serveCall(
                probeBudget,
                request,
                response,
                () -> CompletableFuture.supplyAsync(statusReporter::getMasterStatus, statusThreads));
    }

    @Override
    public void getLeaderStatus(Empty request, StreamObserver<LeaderStatus> response) {
        serveCall(probeBudget, request, response, () -> callAsLeader(statusThreads, statusReporter::getLeaderStatus));
    }

    @Override
    public void listWorkers(Empty request, StreamObserver<WorkerList> response) {
        serveCall(readBudget, request, response, () -> callAsLeader(readThreads, statusReporter::listWorkers));
    }

    @Override
    public void submitRun(SubmitRunRequest request, StreamObserver<Empty> response) {
        sendResponse(response, startSubmission(request, List.of()));
    }

    @Override
    public StreamObserver<SubmissionPart> submitRunInParts(StreamObserver<Empty> response) {
        CompletableFuture<Empty> result = new CompletableFuture<>();
        sendResponse(response, result);
        return new SubmissionReceiver(supervisor.getPolicy().getMaxDefinitionBytes(), result, this::startSubmission);
    }

    private CompletableFuture<Empty> startSubmission(SubmitRunRequest request, List<ByteString> parts) {
        Caller caller = Caller.getCurrent();
        Deadline deadline =
                statusReporter.clock().resolveDeadline(request.getRemainingMillis(), request.getLatestDeadline());
        return submissionBudget.startCall(
                request.getSerializedSize()
                        + parts.stream().mapToLong(ByteString::size).sum(),
                () -> writeAsLeader(() -> supervisor.submitRun(request, parts, caller, deadline)));
    }

    @Override
    public void resumeRun(ResumeRunRequest request, StreamObserver<Empty> response) {
        Deadline deadline =
                statusReporter.clock().resolveDeadline(request.getRemainingMillis(), request.getLatestDeadline());
        Caller caller = Caller.getCurrent();
        serveCall(
                writeBudget,
                request,
                response,
                () -> writeAsLeader(() -> supervisor.resumeRun(request, caller, deadline)));
    }

    @Override
    public void limitSearch(LimitSearchRequest request, StreamObserver<Empty> response) {
        Caller caller = Caller.getCurrent();
        serveCall(writeBudget, request, response, () -> writeAsLeader(() -> supervisor.limitSearch(request, caller)));
    }

    @Override
    public void cancelRun(CancelRunRequest request, StreamObserver<RunStatus> response) {
        String runId = request.getRunId();
        Caller caller = Caller.getCurrent();
        // Round 0 gives even a run that is cancelled at once a result.
        serveCall(
                writeBudget,
                request,
                response,
                () -> writeAsLeader(() -> supervisor.requestInitialRound(runId, caller))
                        .thenCompose(unused -> watchRound(runId, caller, 0, CANCEL_TIMEOUT_MILLIS, 0))
                        .thenCompose(unused -> callAsLeader(writeThreads, () -> {
                            supervisor.cancelRun(request, caller);
                            return queries.getStatus(runId, caller);
                        })));
    }

    @Override
    public void deleteRun(DeleteRunRequest request, StreamObserver<DeleteRunResponse> response) {
        Caller caller = Caller.getCurrent();
        serveCall(
                writeBudget,
                request,
                response,
                () -> callAsLeader(
                        writeThreads,
                        () -> DeleteRunResponse.newBuilder()
                                .setKept(!supervisor.deleteRun(request, caller))
                                .build()));
    }

    @Override
    public void listRuns(ListRunsRequest request, StreamObserver<RunList> response) {
        Caller caller = Caller.getCurrent();
        serveCall(
                readBudget,
                request,
                response,
                () -> callAsLeader(readThreads, () -> queries.listRuns(request, caller)));
    }

    @Override
    public void getRunStatus(RunRequest request, StreamObserver<RunStatus> response) {
        Caller caller = Caller.getCurrent();
        serveCall(
                readBudget,
                request,
                response,
                () -> callAsLeader(readThreads, () -> queries.getStatus(request.getRunId(), caller)));
    }

    @Override
    public void getRunDefinition(RunRequest request, StreamObserver<RunDefinition> response) {
        Caller caller = Caller.getCurrent();
        sendBlobs(
                request,
                response,
                request.getRunId(),
                () -> completedFuture(true),
                () -> queries.getDefinition(request.getRunId(), caller));
    }

    @Override
    public void watchRun(WatchRunRequest request, StreamObserver<RunUpdate> response) {
        Caller caller = Caller.getCurrent();
        long timeoutMillis = Math.max(request.getTimeoutMillis(), DEFAULT_WATCH_TIMEOUT_MILLIS);
        sendBlobs(
                request,
                response,
                request.getRunId(),
                () -> watchRound(
                        request.getRunId(), caller, request.getFirstRound(), timeoutMillis, WATCH_LINGER_MILLIS),
                () -> queries.readUpdate(request, caller));
    }

    @Override
    public void readBlobs(ReadBlobsRequest request, StreamObserver<BlobList> response) {
        Caller caller = Caller.getCurrent();
        sendBlobs(
                request,
                response,
                request.getRunId(),
                () -> completedFuture(true),
                () -> queries.readBlobs(request, caller));
    }

    @Override
    public void runJob(JobRequest request, StreamObserver<JobResponse> response) {
        String team = Caller.getCurrent().team();
        Context call = Context.current();
        serveCall(
                jobBudget,
                request,
                response,
                () -> callAsLeader(readThreads, () -> clientJobs.startJob(request, team, call))
                        .thenCompose(job -> job));
    }

    private static <T> void serveCall(
            CallBudget budget, MessageLite request, StreamObserver<T> response, Supplier<CompletableFuture<T>> call) {
        sendResponse(response, budget.startCall(request.getSerializedSize(), call));
    }

    /** Runs {@code handler} after {@code start}. Reserves the size of the run's definition until the response is serialized. */
    private <T> void sendBlobs(
            MessageLite request,
            StreamObserver<T> response,
            String runId,
            Supplier<CompletableFuture<?>> start,
            Callable<T> handler) {
        Context call = Context.current();
        CompletableFuture<T> result = new CompletableFuture<>();
        sendResponse(response, result);
        Callable<Boolean> read = () -> {
            int byteCount = Math.min(
                    maxReadBytes, queries.findDefinitionBytes(runId).orElse(maxReadBytes / UNSIZED_READ_COUNT));
            readPermits.acquire(byteCount);
            try {
                return call.isCancelled() ? result.cancel(false) : result.complete(handler.call());
            } finally {
                readPermits.release(byteCount);
            }
        };
        blobBudget
                .startCall(
                        request.getSerializedSize(),
                        () -> start.get().thenCompose(unused -> callAsLeader(call, blobThreads, read)))
                .exceptionally(result::completeExceptionally);
    }

    private CompletableFuture<?> watchRound(
            String runId, Caller caller, int round, long timeoutMillis, long lingerMillis) {
        return callAsLeader(readThreads, () -> queries.watchRound(runId, caller, round, timeoutMillis, lingerMillis))
                .thenCompose(end -> end);
    }

    private CompletableFuture<Empty> writeAsLeader(Action action) {
        return callAsLeader(writeThreads, () -> {
            action.run();
            return Empty.getDefaultInstance();
        });
    }

    private <T> CompletableFuture<T> callAsLeader(Executor threads, Callable<T> handler) {
        return callAsLeader(Context.current(), threads, handler);
    }

    /** Skips {@code handler} if the client has given up {@code call} meanwhile, so that retries add no backlog. */
    private <T> CompletableFuture<T> callAsLeader(Context call, Executor threads, Callable<T> handler) {
        CompletableFuture<T> result = new CompletableFuture<>();
        threads.execute(() -> {
            try {
                var unused = supervisor.getDrivers();
                if (call.isCancelled()) {
                    result.cancel(false);
                } else {
                    result.complete(handler.call());
                }
            } catch (Exception | Error e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    private static <T> void sendResponse(StreamObserver<T> response, CompletableFuture<T> result) {
        // With a handler, gRPC discards the response to a cancelled call and does not throw.
        ((ServerCallStreamObserver<T>) response).setOnCancelHandler(() -> {});
        var unused = result.whenComplete((value, failure) -> {
            if (failure == null) {
                response.onNext(value);
                response.onCompleted();
            } else {
                response.onError(toStatus(failure).asRuntimeException());
            }
        });
    }

    private static Status toStatus(Throwable failure) {
        if (failure instanceof CompletionException && failure.getCause() != null) {
            return toStatus(failure.getCause());
        } else if (failure instanceof CancellationException) {
            return Status.CANCELLED;
        } else if (failure instanceof StatusRuntimeException statusFailure) {
            return statusFailure.getStatus();
        } else if (failure instanceof CodeVersionException
                || (failure instanceof WriteRejectedException rejection
                        && rejection.getReason() == WriteRejectedException.Reason.CONFLICT)) {
            return Status.FAILED_PRECONDITION.withDescription(failure.getMessage());
        } else if (failure instanceof DiskFullException full && full.isMajorityFull()) {
            return Status.RESOURCE_EXHAUSTED.withDescription(failure.getMessage());
        } else if (failure instanceof BlobUnavailableException unavailable && !unavailable.mayBeTransient()) {
            // While a master that may hold the blob does not respond, the store throws another IOException.
            return Status.DATA_LOSS.withDescription(failure.getMessage());
        } else if (failure instanceof IOException) {
            return Status.UNAVAILABLE.withDescription(failure.getMessage());
        } else if (failure instanceof IllegalArgumentException) {
            return Status.INVALID_ARGUMENT.withDescription(failure.getMessage());
        }
        LOGGER.error("A call failed", failure);
        return Status.INTERNAL.withDescription(failure.toString());
    }
}
