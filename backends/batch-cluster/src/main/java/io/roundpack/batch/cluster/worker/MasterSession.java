package io.roundpack.batch.cluster.worker;

import com.google.common.net.HostAndPort;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.roundpack.batch.cluster.protocol.AttemptReport;
import io.roundpack.batch.cluster.protocol.MasterMessage;
import io.roundpack.batch.cluster.protocol.OpenJob;
import io.roundpack.batch.cluster.protocol.Protocol;
import io.roundpack.batch.cluster.protocol.StartAttempt;
import io.roundpack.batch.cluster.protocol.WorkerMessage;
import io.roundpack.batch.cluster.protocol.WorkerSessionsGrpc;
import io.roundpack.rpc.Rpc;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One session with one master, on its own connection. When it ends, its attempts are stopped. */
final class MasterSession implements StreamObserver<MasterMessage> {
    private static final Logger LOGGER = LoggerFactory.getLogger(MasterSession.class);

    private final WorkerContext context;
    private final HostAndPort address;
    private final ManagedChannel channel;
    private final Map<Long, OpenJob> jobs = new HashMap<>();
    private final Map<Long, RunningAttempt> attempts = new HashMap<>();

    private @Nullable StreamObserver<WorkerMessage> requests;
    private @Nullable Status endStatus;
    private long masterId;
    private long masterListHash;
    private long lastMessageNanos;

    MasterSession(WorkerContext context, HostAndPort address) {
        this.context = context;
        this.address = address;
        channel = Rpc.openChannel(address, context.credentials());
    }

    synchronized void openSession() {
        requests = WorkerSessionsGrpc.newStub(channel).openSession(this);
        sendMessage(WorkerMessage.newBuilder().setRegistration(context.registration()));
        lastMessageNanos = System.nanoTime();
    }

    /** Sends a heartbeat and checks the master's lease. Returns the cause if the session has ended. */
    synchronized Optional<Status> maintainSession() {
        if (System.nanoTime() - lastMessageNanos > Protocol.LEASE_TIMEOUT.toNanos()) {
            endSession(Status.DEADLINE_EXCEEDED.withDescription("no message within the lease timeout"));
        }
        sendMessage(WorkerMessage.newBuilder());
        return Optional.ofNullable(endStatus);
    }

    synchronized boolean wasAccepted() {
        return masterId != 0;
    }

    synchronized void endSession(Status status) {
        if (endStatus == null) {
            endStatus = status;
            requests = null;
            context.fetcher().masterChannels.remove(masterId, channel);
            channel.shutdownNow();
            attempts.values().forEach(RunningAttempt::stopAttempt);
            context.fence().removeSession(this);
        }
    }

    @Override
    public synchronized void onNext(MasterMessage message) {
        if (endStatus != null) {
            return;
        }
        lastMessageNanos = System.nanoTime();
        message.getClosedJobIdsList().forEach(jobs::remove);
        if (message.hasOpenJob()) {
            jobs.put(message.getOpenJob().getJobId(), message.getOpenJob());
        }
        if (message.hasMasterListHash() && message.getMasterListHash() != masterListHash) {
            masterListHash = message.getMasterListHash();
            context.masterChangeCount().incrementAndGet();
        }
        switch (message.getBodyCase()) {
            case MASTER_ID -> {
                masterId = message.getMasterId();
                context.fetcher().masterChannels.put(masterId, channel);
                LOGGER.info("Connected to master {}", address);
            }

            case START_ATTEMPT -> startAttempt(message.getStartAttempt());
            case STOP_ATTEMPT_ID ->
                Optional.ofNullable(attempts.get(message.getStopAttemptId())).ifPresent(RunningAttempt::stopAttempt);
            case PREFETCH -> context.cache().requestBlob(message.getPrefetch());
            case KILL_REASON -> {
                LOGGER.warn("Master {} kills this worker: {}", address, message.getKillReason());
                context.threadPool().execute(context.killAction());
            }
            case BODY_NOT_SET -> {}
        }
    }

    @Override
    public void onError(Throwable cause) {
        endSession(Status.fromThrowable(cause));
    }

    @Override
    public void onCompleted() {
        endSession(Status.ABORTED.withDescription("the master ended the session"));
    }

    private void startAttempt(StartAttempt start) {
        OpenJob job = Objects.requireNonNull(jobs.get(start.getJobId()));
        RunningAttempt attempt = new RunningAttempt(job, start);
        attempts.put(start.getAttemptId(), attempt);
        context.fence().addAttempt(attempt, this);
        context.threadPool().execute(() -> {
            AttemptReport.Builder report = attempt.runAttempt(context.attemptExecutor(), context.cache());
            context.fence().removeAttempt(attempt);
            long highestEpoch = context.fence().getHighestEpoch(job);
            if (highestEpoch > job.getEpoch()) {
                report.setFencingEpoch(highestEpoch);
            }
            sendReport(report);
        });
    }

    private synchronized void sendReport(AttemptReport.Builder report) {
        attempts.remove(report.getAttemptId());
        sendMessage(WorkerMessage.newBuilder().setReport(report));
    }

    private void sendMessage(WorkerMessage.Builder message) {
        if (requests != null) {
            requests.onNext(message.build());
        }
    }
}
