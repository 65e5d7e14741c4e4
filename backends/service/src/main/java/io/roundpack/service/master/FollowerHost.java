package io.roundpack.service.master;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.engine.RoundReport;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.service.proto.Lease;
import io.roundpack.service.proto.LeaseEnd;
import io.roundpack.service.proto.LeasedDriversGrpc;
import io.roundpack.service.proto.StoreCall;
import io.roundpack.store.Blob;
import io.roundpack.store.BlobId;
import io.roundpack.store.Commit;
import io.roundpack.store.RunStore;
import io.roundpack.store.replicated.RunInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Serves the drivers that a follower has leased, by calls to the leader that leased them. */
final class FollowerHost implements DriverHost {
    record ActiveLease(Lease lease, ManagedChannel leader, CompletableFuture<LeaseEnd> end) {}

    final Map<String, ActiveLease> leases = new ConcurrentHashMap<>();
    volatile int workerCount;

    static <T> CompletableFuture<T> adaptFuture(ListenableFuture<T> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        call.addListener(
                () -> {
                    try {
                        result.complete(requireNonNull(Futures.getDone(call)));
                    } catch (Exception e) {
                        result.completeExceptionally(e);
                    }
                },
                Runnable::run);
        var unused = result.whenComplete((value, failure) -> call.cancel(false));
        return result;
    }

    private ActiveLease getLease(String runId) throws IOException {
        return Optional.ofNullable(leases.get(runId)).orElseThrow(() -> new IOException("The lease has ended."));
    }

    private <T> T callLeader(String runId, Function<LeasedDriversGrpc.LeasedDriversBlockingStub, T> call)
            throws IOException {
        try {
            return call.apply(LeasedDriversGrpc.newBlockingStub(getLease(runId).leader())
                    .withDeadlineAfter(Duration.ofSeconds(3)));
        } catch (io.grpc.StatusRuntimeException e) {
            throw new IOException(e);
        }
    }

    @Override
    public RunStore openStore(String runId) {
        StoreCall base = StoreCall.newBuilder().setRunId(runId).build();
        return new RunStore() {
            @Override
            public long acquireEpoch() throws IOException {
                return callLeader(runId, stub -> stub.acquireEpoch(base)).getNumber();
            }

            @Override
            public void putBlobs(long epoch, Collection<Blob> blobs) {
                throw new UnsupportedOperationException("A driver sends its blobs with their commit.");
            }

            @Override
            public void commitRound(long epoch, Commit commit) throws IOException {
                commitRound(epoch, commit, List.of());
            }

            @Override
            public void commitRound(long epoch, Commit commit, Collection<Blob> blobs) throws IOException {
                var unused = callLeader(
                        runId,
                        stub -> stub.commitRound(base.toBuilder()
                                .setNumber(epoch)
                                .setCommit(commit.toRecord())
                                .addAllBlobs(blobs.stream().map(Blob::content).toList())
                                .build()));
            }

            @Override
            public int countCommits() throws IOException {
                return (int) callLeader(runId, stub -> stub.countCommits(base)).getNumber();
            }

            @Override
            public Commit readCommit(int round) throws IOException {
                return Commit.fromRecord(callLeader(
                        runId,
                        stub -> stub.readCommit(
                                base.toBuilder().setNumber(round).build())));
            }

            @Override
            public ByteString readBlob(BlobId id) throws IOException {
                return callLeader(
                                runId,
                                stub -> stub.readBlob(
                                        base.toBuilder().addBlobs(id.bytes()).build()))
                        .getContent();
            }
        };
    }

    @Override
    public RunSpec readSpec(RunInfo run, RunStore store) throws IOException {
        return getLease(run.runId()).lease().getSpec();
    }

    @Override
    public CompletableFuture<JobResult> submitJob(Job job) throws IOException {
        return adaptFuture(Futures.transform(
                LeasedDriversGrpc.newFutureStub(getLease(job.owner()).leader())
                        .withExecutor(Runnable::run)
                        .runJob(LeasedJobs.encodeJob(job)),
                record -> LeasedJobs.decodeResult(record, job.tasks().size()),
                Runnable::run));
    }

    @Override
    public int getWorkerCount() {
        return workerCount;
    }

    @Override
    public void recordDriverStart() {}

    @Override
    public void recordCommit(String runId, RoundReport round) {}

    @Override
    public void recordErrorChange(String runId) {}

    @Override
    public void closeRun(String runId, CloseReason reason) throws IOException {
        getLease(runId)
                .end()
                .complete(LeaseEnd.newBuilder()
                        .setCloseReason(reason.formatText())
                        .build());
    }
}
