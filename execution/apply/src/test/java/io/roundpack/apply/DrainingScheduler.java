package io.roundpack.apply;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Phaser;
import java.util.function.Supplier;

/** Awaits its tasks before it stops. Otherwise the timing of threads would decide which calls a simulated kill loses. */
final class DrainingScheduler implements Scheduler {
    private final Scheduler delegate;
    private final Phaser runningTasks = new Phaser(1);

    DrainingScheduler(Scheduler delegate) {
        this.delegate = delegate;
    }

    @Override
    public Instant instant() {
        return delegate.instant();
    }

    @Override
    public void submitTask(Supplier<Runnable> task) {
        runningTasks.register();
        delegate.submitTask(() -> {
            try {
                return task.get();
            } finally {
                runningTasks.arriveAndDeregister();
            }
        });
    }

    @Override
    public void wakeLoop() {
        delegate.wakeLoop();
    }

    @Override
    public List<Runnable> awaitMessages(Optional<Duration> timeout) throws InterruptedException {
        return delegate.awaitMessages(timeout);
    }

    @Override
    public void stopTasks() {
        runningTasks.arriveAndAwaitAdvance();
        delegate.stopTasks();
    }
}
