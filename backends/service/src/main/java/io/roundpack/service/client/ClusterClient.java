package io.roundpack.service.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import io.grpc.Context;
import io.grpc.Deadline;
import io.roundpack.engine.TimeForecast;
import io.roundpack.rpc.Credentials;
import io.roundpack.service.proto.CancelRunRequest;
import io.roundpack.service.proto.DeleteRunRequest;
import io.roundpack.service.proto.JobRequest;
import io.roundpack.service.proto.JobResponse;
import io.roundpack.service.proto.LeaderStatus;
import io.roundpack.service.proto.LeaderTime;
import io.roundpack.service.proto.LimitSearchRequest;
import io.roundpack.service.proto.ListRunsRequest;
import io.roundpack.service.proto.MasterStatus;
import io.roundpack.service.proto.ReadBlobsRequest;
import io.roundpack.service.proto.ResumeRunRequest;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.service.proto.RunList;
import io.roundpack.service.proto.RunMetadata;
import io.roundpack.service.proto.RunRequest;
import io.roundpack.service.proto.RunStatus;
import io.roundpack.service.proto.RunUpdate;
import io.roundpack.service.proto.SubmitRunRequest;
import io.roundpack.service.proto.WatchRunRequest;
import io.roundpack.service.proto.WorkerList;
import io.roundpack.store.Blob;
import io.roundpack.store.BlobId;
import io.roundpack.store.BlobReader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The calls of run_service.proto. Thread-safe. Each call follows failovers, and throws {@link
 * ClusterUnreachableException} if no leader responds within the timeout.
 */
public final class ClusterClient implements AutoCloseable {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(20);

    /** Includes the connection set-up of a cold JVM. */
    public static final Duration SNAPSHOT_TIMEOUT = Duration.ofSeconds(5);

    private static final int MAX_JOB_SUBMISSIONS = 4;
    private static final int LIST_PAGE_SIZE = 256;

    private final LeaderConnection connection;
    private final Duration timeout;

    public ClusterClient(List<HostAndPort> masters, Credentials credentials, Duration timeout) {
        this.timeout = timeout;
        connection = new LeaderConnection(masters, credentials);
    }

    /** Returns the given masters or, once one of them has responded, all masters of the cluster. */
    public List<HostAndPort> getMasters() {
        return connection.monitor.getMasters();
    }

    public ClusterSnapshot getSnapshot() {
        return getSnapshot(SNAPSHOT_TIMEOUT);
    }

    /** Asks every master, concurrently. Adopts the addresses that a master reports if more of those respond. */
    public ClusterSnapshot getSnapshot(Duration responseTimeout) {
        Map<HostAndPort, MasterStatus> masters = requestStatuses(getMasters(), responseTimeout);
        if (!masters.keySet().equals(Set.copyOf(getMasters()))) {
            return getSnapshot(responseTimeout);
        }
        for (List<HostAndPort> reported : connection.monitor.listOtherMasterLists()) {
            if (countResponses(masters) < reported.size()) {
                Map<HostAndPort, MasterStatus> others = requestStatuses(reported, responseTimeout);
                if (countResponses(others) > countResponses(masters)) {
                    masters = others;
                    connection.monitor.setMasters(reported);
                }
            }
        }
        return new ClusterSnapshot(masters);
    }

    /** Returns whether {@code master} responds. It need not be a member of the cluster. */
    public boolean isResponding(HostAndPort master) {
        return countResponses(requestStatuses(List.of(master), SNAPSHOT_TIMEOUT)) > 0;
    }

    private Map<HostAndPort, MasterStatus> requestStatuses(List<HostAndPort> masters, Duration responseTimeout) {
        Map<HostAndPort, ListenableFuture<MasterStatus>> responses = Maps.toMap(
                masters,
                master -> Futures.catching(
                        connection.monitor.requestStatus(master, responseTimeout.toMillis()),
                        Throwable.class,
                        ClusterClient::describeFailure,
                        Runnable::run));
        return ImmutableMap.copyOf(
                Maps.transformValues(responses, response -> requireNonNull(Futures.getUnchecked(response))));
    }

    private static long countResponses(Map<HostAndPort, MasterStatus> masters) {
        return masters.values().stream()
                .filter(status -> !status.getRole().equals(ClusterSnapshot.UNREACHABLE_ROLE))
                .count();
    }

    /** A blocking gRPC call on a channel of its own. */
    @FunctionalInterface
    public interface LeaderCall<T> {
        T sendTo(HostAndPort leader) throws IOException;
    }

    /** Waits for a leader, and makes {@code call} once. It has no timeout, and is cancelled when that master stops leading. */
    public <T> T callCurrentLeader(LeaderCall<T> call) throws IOException {
        LeaderMonitor.Leader leader = connection.awaitResponse(
                Futures.withTimeout(connection.monitor.findLeader(), timeout, connection.monitor.getTimer()));
        Context previous = leader.calls().attach();
        try {
            return call.sendTo(leader.address());
        } finally {
            leader.calls().detach(previous);
        }
    }

    /** Gives up at {@code deadline} if that is before the usual timeout. */
    public LeaderStatus getLeaderStatus(Deadline deadline) throws IOException {
        return callLeader(deadline.minimum(createDeadline()), stub -> stub.getLeaderStatus(Empty.getDefaultInstance()));
    }

    /** @param limits also has the id of the resume that submits the run, if any */
    public void submitRun(RunDefinition definition, Deadline runDeadline, RunMetadata limits) throws IOException {
        submitRun(definition, runDeadline, limits, definition.getSpec().getCodeVersion());
    }

    /** Submits a run, which another build may have created, to a leader of {@code codeVersion}. */
    public void submitRun(RunDefinition definition, Deadline runDeadline, RunMetadata limits, String codeVersion)
            throws IOException {
        StoredDefinition compressed = StoredDefinition.compressDefinition(definition);
        connection.monitor.uploadLimiter.runUpload(
                Ints.saturatedCast(compressed.countBytes()),
                runDeadline,
                timeout,
                deadline -> connection.callWhileLeaderIsReachable(
                        deadline,
                        UploadLimiter.extendDeadline(deadline, compressed.countBytes(), runDeadline),
                        timeout,
                        addLatestDeadline(
                                runDeadline,
                                latestDeadline -> stub -> SubmissionSender.sendSubmission(
                                        stub,
                                        SubmitRunRequest.newBuilder()
                                                .setClientCodeVersion(codeVersion)
                                                .setDefinition(compressed.head())
                                                .setRemainingMillis(runDeadline.timeRemaining(MILLISECONDS))
                                                .setLatestDeadline(latestDeadline)
                                                .setMaxRound(limits.getMaxRound())
                                                .setMaxWorkerSeconds(limits.getMaxWorkerSeconds())
                                                .addAllResumeIds(limits.getResumeIdsList())
                                                .build(),
                                        compressed.parts()))));
    }

    /** Resumes the run from its present state. Keeps its deadline if {@code newDeadline} is null. */
    public void resumeRun(String runId, @Nullable Deadline newDeadline, RunMetadata limits) throws IOException {
        resumeRun(getRunStatus(runId), ThreadLocalRandom.current().nextLong(), newDeadline, limits);
    }

    /**
     * Has no effect if a resume has changed the run since {@code observed}, so it may be repeated with the same arguments.
     *
     * @param resumeId is among the run's resume ids afterwards if the call has changed it
     */
    public void resumeRun(RunStatus observed, long resumeId, @Nullable Deadline newDeadline, RunMetadata limits)
            throws IOException {
        ResumeRunRequest request = ResumeRunRequest.newBuilder()
                .setRunId(observed.getRunId())
                .setMaxRound(limits.getMaxRound())
                .setMaxWorkerSeconds(limits.getMaxWorkerSeconds())
                .setResumeId(resumeId)
                .setPrecondition(ResumeRunRequest.Precondition.newBuilder()
                        .addAllResumeIds(observed.getResumeIdsList())
                        .setStopped(observed.hasStop()))
                .build();
        if (newDeadline == null) {
            callLeader(stub -> stub.resumeRun(request));
        } else {
            callLeader(addLatestDeadline(
                    newDeadline,
                    latestDeadline -> stub -> stub.resumeRun(request.toBuilder()
                            .setRemainingMillis(newDeadline.timeRemaining(MILLISECONDS))
                            .setLatestDeadline(latestDeadline)
                            .build())));
        }
    }

    /** Ends the search by {@code forecast} if that precedes the run's deadline, and no resume has followed {@code observed}. */
    public Future<?> startLimitSearch(RunStatus observed, TimeForecast forecast) {
        Deadline end = Deadline.after(forecast.remainingTime().toMillis(), MILLISECONDS);
        LimitSearchRequest.Builder request = LimitSearchRequest.newBuilder()
                .setRunId(observed.getRunId())
                .addAllResumeIds(observed.getResumeIdsList());
        forecast.overtime().ifPresent(overtime -> request.setOvertimeMillis(overtime.toMillis()));
        return connection.startCall(
                createDeadline(),
                stub -> stub.limitSearch(request.setRemainingMillis(end.timeRemaining(MILLISECONDS))
                        .build()));
    }

    /** Cancels the run in its present state. */
    public RunStatus cancelRun(String runId) throws IOException {
        return cancelRun(getRunStatus(runId));
    }

    /** Has no effect if the run has stopped and been resumed since {@code observed}, so it may be repeated. */
    public RunStatus cancelRun(RunStatus observed) throws IOException {
        return callLeader(stub -> stub.cancelRun(CancelRunRequest.newBuilder()
                .setRunId(observed.getRunId())
                .setExpectedReopenCount(observed.getReopenCount())
                .build()));
    }

    /** Deletes a stopped run without a precondition. Succeeds also if the run does not exist. */
    public void deleteRun(String runId) throws IOException {
        callLeader(stub ->
                stub.deleteRun(DeleteRunRequest.newBuilder().setRunId(runId).build()));
    }

    /** Returns false if the run is kept, because it has been resumed since {@code observed} or is younger than {@code minAge}. */
    public boolean deleteRun(RunStatus observed, Duration minAge) throws IOException {
        DeleteRunRequest request = DeleteRunRequest.newBuilder()
                .setRunId(observed.getRunId())
                .setExpectedReopenCount(observed.getReopenCount())
                .setMinAgeMillis(minAge.toMillis())
                .build();
        return !callLeader(stub -> stub.deleteRun(request)).getKept();
    }

    public WorkerList listWorkers() throws IOException {
        return callLeader(stub -> stub.listWorkers(Empty.getDefaultInstance()));
    }

    /** Returns the runs that the credentials reach, oldest first. One that is created or deleted during the call may be absent. */
    public List<RunStatus> listRuns() throws IOException {
        List<RunStatus> runs = new ArrayList<>();
        ListRunsRequest.Builder request = ListRunsRequest.newBuilder().setPageSize(LIST_PAGE_SIZE);
        do {
            RunList page = callLeader(stub -> stub.listRuns(request.build()));
            runs.addAll(page.getRunsList());
            request.setPageToken(page.getNextPageToken());
        } while (request.getPageToken() != 0);
        return runs;
    }

    public RunStatus getRunStatus(String runId) throws IOException {
        return getRunStatus(runId, createDeadline());
    }

    public RunStatus getRunStatus(String runId, Deadline deadline) throws IOException {
        return callLeader(deadline, stub -> stub.getRunStatus(createRequest(runId)));
    }

    public RunDefinition getRunDefinition(String runId) throws IOException {
        RunDefinition head = downloadResponse(stub -> stub.getRunDefinition(createRequest(runId)));
        return StoredDefinition.readParts(head, createBlobReader(runId)).expandDefinition();
    }

    /** Returns the run's status with its next commits, once it has {@code firstRound} or after {@code watchTimeout}. */
    ListenableFuture<RunUpdate> startWatch(String runId, int firstRound, Duration watchTimeout) {
        WatchRunRequest request = WatchRunRequest.newBuilder()
                .setRunId(runId)
                .setFirstRound(firstRound)
                .setTimeoutMillis((int) watchTimeout.toMillis())
                .build();
        return connection.startDownload(
                createDeadline().offset(watchTimeout.toMillis(), MILLISECONDS),
                this::createDeadline,
                stub -> stub.watchRun(request));
    }

    /** Returns whether a leader has responded within the timeout of a probe. It makes no call. */
    public boolean isLeaderReachable() {
        return connection.monitor.isLeaderReachable();
    }

    /** Returns whether the leader is reachable, and has not responded to the last call with an error. It makes no call. */
    public boolean isLeaderHealthy() {
        return isLeaderReachable() && !connection.hasLastAttemptFailed();
    }

    /** Returns whether it is still unknown if the cluster has a leader, as during the first TLS handshake. It makes no call. */
    public boolean isConnecting() {
        return connection.monitor.isConnecting();
    }

    LeaderConnection getConnection() {
        return connection;
    }

    /** Runs a batch job, from its start again after each failover, and returns the result of each task. */
    public List<ByteString> runJob(JobRequest job) throws IOException {
        LeaderStatus leader = getLeaderStatus(createDeadline());
        if (!leader.getCodeVersion().equals(job.getCodeVersion()) || leader.getWorkerCount() == 0) {
            throw new IOException("The job needs workers of code version " + job.getCodeVersion()
                    + ", but the cluster has " + leader.getWorkerCount() + " workers of code version "
                    + leader.getCodeVersion() + ".");
        }
        ListenableFuture<JobResponse> pending = connection.startCall(
                createDeadline().offset(MAX_JOB_SUBMISSIONS * job.getTimeLimitMillis(), MILLISECONDS),
                stub -> stub.runJob(job));
        while (!connection.awaitCompletion(pending, timeout)) {
            // Fails if the cluster has no leader any more.
            var unused = getLeaderStatus(createDeadline());
        }
        JobResponse response = connection.awaitResponse(pending);
        if (!response.getError().isEmpty()) {
            throw new IOException("The batch job failed: " + response.getError());
        }
        return response.getTaskResultsList();
    }

    public BlobReader createBlobReader(String runId) {
        return new BlobReader() {
            @Override
            public ByteString readBlob(BlobId id) throws IOException {
                return readBlobs(List.of(id)).get(0).content();
            }

            @Override
            public List<Blob> readBlobs(List<BlobId> ids) throws IOException {
                return fetchBlobs(runId, ids);
            }
        };
    }

    @Override
    public void close() {
        connection.close();
    }

    private List<Blob> fetchBlobs(String runId, List<BlobId> ids) throws IOException {
        List<Blob> blobs = new ArrayList<>();
        while (blobs.size() < ids.size()) {
            ReadBlobsRequest request = ReadBlobsRequest.newBuilder()
                    .setRunId(runId)
                    .addAllBlobIds(Lists.transform(ids.subList(blobs.size(), ids.size()), BlobId::bytes))
                    .build();
            for (ByteString content :
                    downloadResponse(stub -> stub.readBlobs(request)).getContentsList()) {
                blobs.add(Blob.verifyContent(ids.get(blobs.size()), content, "the cluster's response"));
            }
        }
        return blobs;
    }

    /** Reads the leader's clock before each attempt, and passes {@code call} an upper bound of {@code runDeadline} in it. */
    private static <T> LeaderConnection.Call<T> addLatestDeadline(
            Deadline runDeadline, Function<LeaderTime, LeaderConnection.Call<T>> call) {
        return stub -> {
            long remainingMillis = runDeadline.timeRemaining(MILLISECONDS);
            return Futures.transformAsync(
                    stub.getLeaderStatus(Empty.getDefaultInstance()),
                    leader -> call.apply(leader.getTime().toBuilder()
                                    .setMillis(leader.getTime().getMillis() + remainingMillis)
                                    .build())
                            .apply(stub),
                    Context.current().fixedContextExecutor(Runnable::run));
        };
    }

    @CanIgnoreReturnValue
    private <T> T callLeader(LeaderConnection.Call<T> call) throws IOException {
        return callLeader(createDeadline(), call);
    }

    private <T> T callLeader(Deadline deadline, LeaderConnection.Call<T> call) throws IOException {
        return connection.awaitResponse(connection.startCall(deadline, call));
    }

    private <T> T downloadResponse(LeaderConnection.Call<T> call) throws IOException {
        return connection.awaitResponse(connection.startDownload(createDeadline(), this::createDeadline, call));
    }

    /** Returns when the usual timeout of a call that starts now ends. */
    public Deadline createDeadline() {
        return Deadline.after(timeout.toMillis(), MILLISECONDS);
    }

    private static MasterStatus describeFailure(Throwable failure) {
        return MasterStatus.newBuilder()
                .setRole(ClusterSnapshot.UNREACHABLE_ROLE)
                .setProblem(LeaderConnection.describeCause(failure))
                .build();
    }

    private static RunRequest createRequest(String runId) {
        return RunRequest.newBuilder().setRunId(runId).build();
    }
}
