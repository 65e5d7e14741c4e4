package io.roundpack.service.master;

import com.google.common.net.HostAndPort;
import com.google.protobuf.Empty;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.roundpack.batch.JobResult;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.DaemonThreads;
import io.roundpack.rpc.Rpc;
import io.roundpack.service.proto.Lease;
import io.roundpack.service.proto.LeaseEnd;
import io.roundpack.service.proto.LeasedDriversGrpc;
import io.roundpack.service.proto.LeasedJob;
import io.roundpack.service.proto.LeasedJobResult;
import io.roundpack.service.proto.StoreCall;
import io.roundpack.service.proto.StoreReply;
import io.roundpack.store.Blob;
import io.roundpack.store.BlobId;
import io.roundpack.store.Commit;
import io.roundpack.store.RunStore;
import io.roundpack.store.proto.CommitRecord;
import io.roundpack.store.replicated.RunInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Both sides of leased_driver.proto. Off unless the system property roundpack.leasedDrivers is true: it exists to be
 * measured. See journal/driver-placement.md.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class LeasedDriverService extends LeasedDriversGrpc.LeasedDriversImplBase implements Rpc.NonBlockingService {
    static final boolean ENABLED = Boolean.getBoolean("roundpack.leasedDrivers");

    private final LeaderHost leaderHost;
    private final FollowerHost followerHost = new FollowerHost();
    private final DriverPool leasedDrivers;
    private final Credentials credentials;
    private final String ownAddress;
    private final List<HostAndPort> followers;
    private final Map<HostAndPort, ManagedChannel> channels = new ConcurrentHashMap<>();
    private final Executor storeThreads = DaemonThreads.createPool("lease-call", 128);

    LeasedDriverService(
            LeaderHost leaderHost, DriverContext context, MasterNode.Options options, Credentials credentials) {
        this.leaderHost = leaderHost;
        this.credentials = credentials;
        followers = new ArrayList<>(options.replica().masterAddresses());
        ownAddress = followers.remove(options.replica().masterIndex()).toString();
        leasedDrivers = new DriverPool(
                new DriverContext(
                        followerHost,
                        context.function(),
                        context.trial(),
                        context.heapAccounts(),
                        context.ticker(),
                        context.executor(),
                        context.random()),
                Long.MAX_VALUE);
    }

    /** Leases the run to a connected follower, and returns the end of the lease. */
    CompletableFuture<LeaseEnd> leaseRun(RunInfo run, RunSpec spec, Duration timeLimit, int attemptIndex) {
        List<ManagedChannel> connected = followers.stream()
                .map(this::getChannel)
                .filter(channel -> channel.getState(true) == io.grpc.ConnectivityState.READY)
                .toList();
        if (connected.isEmpty()) {
            return CompletableFuture.failedFuture(new IOException("No follower is connected."));
        }
        return FollowerHost.adaptFuture(LeasedDriversGrpc.newFutureStub(
                        connected.get(Math.floorMod(run.runId().hashCode() + attemptIndex, connected.size())))
                .withExecutor(Runnable::run)
                .driveRun(Lease.newBuilder()
                        .setRunId(run.runId())
                        .setLeaderAddress(ownAddress)
                        .setSpec(spec)
                        .setMetadata(run.metadata())
                        .setRemainingNanos(timeLimit.toNanos())
                        .setCommitCount(run.commitCount())
                        .setWorkerCount(leaderHost.getWorkerCount())
                        .build()));
    }

    private ManagedChannel getChannel(HostAndPort address) {
        return channels.computeIfAbsent(address, unused -> Rpc.openChannel(address, credentials));
    }

    @Override
    public void driveRun(Lease lease, StreamObserver<LeaseEnd> response) {
        String runId = lease.getRunId();
        FollowerHost.ActiveLease active = new FollowerHost.ActiveLease(
                lease, getChannel(HostAndPort.fromString(lease.getLeaderAddress())), new CompletableFuture<>());
        // A driver of the previous leader may be waiting for that leader's job.
        leasedDrivers.findDriver(runId).ifPresent(HostedDriver::requestStop);
        followerHost.workerCount = lease.getWorkerCount();
        followerHost.leases.put(runId, active);
        Context.current()
                .addListener(
                        call -> {
                            if (followerHost.leases.remove(runId, active)) {
                                leasedDrivers.findDriver(runId).ifPresent(HostedDriver::requestStop);
                            }
                        },
                        Runnable::run);
        RunService.respond(response, active.end());
        leasedDrivers.addRun(
                new RunInfo(
                        runId,
                        lease.getMetadata(),
                        List.of(),
                        Optional.empty(),
                        Duration.ofNanos(lease.getRemainingNanos()),
                        Duration.ZERO,
                        lease.getCommitCount()),
                false);
    }

    private interface StoreAction<T> {
        T apply(RunStore store) throws IOException;
    }

    private <T> void callStore(StoreCall call, StreamObserver<T> response, StoreAction<T> action) {
        CompletableFuture<T> result = new CompletableFuture<>();
        RunService.respond(response, result);
        storeThreads.execute(() -> {
            try {
                result.complete(action.apply(leaderHost.openStore(call.getRunId())));
            } catch (IOException | RuntimeException e) {
                result.completeExceptionally(e);
            }
        });
    }

    @Override
    public void acquireEpoch(StoreCall call, StreamObserver<StoreReply> response) {
        callStore(
                call,
                response,
                store -> StoreReply.newBuilder().setNumber(store.acquireEpoch()).build());
    }

    @Override
    public void commitRound(StoreCall call, StreamObserver<Empty> response) {
        callStore(call, response, store -> {
            store.commitRound(
                    call.getNumber(),
                    Commit.fromRecord(call.getCommit()),
                    call.getBlobsList().stream().map(Blob::of).toList());
            leaderHost.watches().signalCommit(call.getRunId());
            return Empty.getDefaultInstance();
        });
    }

    @Override
    public void countCommits(StoreCall call, StreamObserver<StoreReply> response) {
        callStore(
                call,
                response,
                store -> StoreReply.newBuilder().setNumber(store.countCommits()).build());
    }

    @Override
    public void readCommit(StoreCall call, StreamObserver<CommitRecord> response) {
        callStore(
                call,
                response,
                store -> store.readCommit((int) call.getNumber()).toRecord());
    }

    @Override
    public void readBlob(StoreCall call, StreamObserver<StoreReply> response) {
        callStore(
                call,
                response,
                store -> StoreReply.newBuilder()
                        .setContent(store.readBlob(new BlobId(call.getBlobs(0))))
                        .build());
    }

    @Override
    public void runJob(LeasedJob job, StreamObserver<LeasedJobResult> response) {
        try {
            CompletableFuture<JobResult> result = leaderHost.submitJob(LeasedJobs.decodeJob(job));
            Context.current().addListener(call -> result.cancel(false), Runnable::run);
            RunService.respond(response, result.thenApply(LeasedJobs::encodeResult));
        } catch (IOException e) {
            response.onError(Status.UNAVAILABLE.asException());
        }
    }
}
