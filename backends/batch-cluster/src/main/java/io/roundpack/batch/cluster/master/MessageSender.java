package io.roundpack.batch.cluster.master;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/**
 * Takes the cost of encoding messages and of waking the network threads off the scheduler's thread, which alone may call
 * this class. The actions of one session run in order.
 */
final class MessageSender implements AutoCloseable {

    private record Lane(ExecutorService thread, List<Runnable> actions) {}

    private final List<Lane> lanes = Stream.generate(() -> new Lane(
                    Executors.newSingleThreadExecutor(new ThreadFactoryBuilder()
                            .setNameFormat("batch-sender")
                            .setDaemon(true)
                            .build()),
                    new ArrayList<>()))
            .limit(BatchMaster.SENDER_THREAD_COUNT)
            .toList();

    /** Queues {@code action} until {@link #flush}. */
    void addAction(Object session, Runnable action) {

        lanes.get(Math.floorMod(session.hashCode(), lanes.size())).actions().add(action);
    }

    void flush() {
        for (Lane lane : lanes) {
            if (!lane.actions().isEmpty()) {
                List<Runnable> batch = List.copyOf(lane.actions());
                lane.actions().clear();
                lane.thread().execute(() -> batch.forEach(Runnable::run));
            }
        }
    }

    /** Ends the threads after the flushed actions. */
    @Override
    public void close() {
        lanes.forEach(lane -> lane.thread().shutdown());
    }
}
