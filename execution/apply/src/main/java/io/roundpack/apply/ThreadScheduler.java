package io.roundpack.apply;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;

/** Gives each task a thread. */
final class ThreadScheduler implements Scheduler {
    private final InstantSource clock;
    private final BlockingQueue<Runnable> messages = new LinkedBlockingQueue<>();
    private final ExecutorService executor = Executors.newCachedThreadPool(
            new ThreadFactoryBuilder().setDaemon(true).setNameFormat("apply-%d").build());

    ThreadScheduler(InstantSource clock) {
        this.clock = clock;
    }

    @Override
    public Instant instant() {
        return clock.instant();
    }

    @Override
    public void submitTask(Supplier<Runnable> task) {
        executor.execute(() -> messages.add(task.get()));
    }

    @Override
    public void wakeLoop() {
        messages.add(() -> {});
    }

    @Override
    public List<Runnable> awaitMessages(Optional<Duration> timeout) throws InterruptedException {
        List<Runnable> received = new ArrayList<>();
        Optional.ofNullable(
                        timeout.isPresent()
                                ? messages.poll(NANOSECONDS.convert(timeout.get()), NANOSECONDS)
                                : messages.take())
                .ifPresent(received::add);
        messages.drainTo(received);
        return received;
    }

    @Override
    public void stopTasks() {
        executor.shutdownNow();
    }
}
