package io.roundpack.batch.cluster.master;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.roundpack.batch.cluster.protocol.MasterMessage;
import io.roundpack.batch.cluster.protocol.WorkerMessage;
import io.roundpack.batch.cluster.protocol.WorkerSessionsGrpc;
import io.roundpack.batch.cluster.scheduler.Scheduler;
import io.roundpack.batch.cluster.scheduler.WorkerLink;
import io.roundpack.rpc.Rpc;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns each worker's gRPC stream into scheduler events. */
final class SessionService extends WorkerSessionsGrpc.WorkerSessionsImplBase implements Rpc.NonBlockingService {
    private static final Logger LOGGER = LoggerFactory.getLogger(SessionService.class);

    private final Consumer<Consumer<Scheduler>> eventQueue;
    private final MessageSender sender;
    private final LoadCounters counters;

    SessionService(Consumer<Consumer<Scheduler>> eventQueue, MessageSender sender, LoadCounters counters) {
        this.sender = sender;
        this.eventQueue = eventQueue;
        this.counters = counters;
    }

    @Override
    public StreamObserver<WorkerMessage> openSession(StreamObserver<MasterMessage> responses) {
        Session session = new Session(responses);
        // With a handler, gRPC discards messages to a cancelled call and does not throw.
        ((ServerCallStreamObserver<MasterMessage>) responses).setOnCancelHandler(session::onCompleted);
        return session;
    }

    private final class Session implements StreamObserver<WorkerMessage>, WorkerLink {
        private final StreamObserver<MasterMessage> responses;
        private volatile String workerName = "";

        Session(StreamObserver<MasterMessage> responses) {
            this.responses = responses;
        }

        @Override
        public void onNext(WorkerMessage message) {
            counters.receivedBytes.add(message.getSerializedSize());
            if (message.hasRegistration()) {
                workerName = message.getRegistration().getName();
                LOGGER.info(
                        "Worker {} connected with {} slots and code version {}",
                        workerName,
                        message.getRegistration().getSlotCount(),
                        message.getRegistration().getCodeVersion());
            } else if (message.getReport().hasError()) {
                LOGGER.warn(
                        "An attempt failed on worker {}: {}",
                        workerName,
                        message.getReport().getError());
            }
            eventQueue.accept(scheduler -> scheduler.handleMessage(this, message));
        }

        @Override
        public void onError(Throwable cause) {
            onCompleted();
        }

        @Override
        public void onCompleted() {
            eventQueue.accept(scheduler -> scheduler.handleDisconnect(this));
        }

        @Override
        public void sendMessage(MasterMessage message) {
            sender.addAction(this, () -> {
                try {
                    counters.sentBytes.add(message.getSerializedSize());
                    responses.onNext(message);
                } catch (RuntimeException | OutOfMemoryError e) {
                    // The worker has missed a message, so its attempts must be repeated.
                    LOGGER.error("Cannot send to worker {}", workerName, e);
                    onCompleted();
                }
            });
        }

        @Override
        public void closeSession() {
            LOGGER.info("Worker {} disconnected or lost its lease", workerName);
            sender.addAction(this, responses::onCompleted);
        }
    }
}
