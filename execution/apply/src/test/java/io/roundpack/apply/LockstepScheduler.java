package io.roundpack.apply;

import io.roundpack.drivers.Action;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Runs all tasks in the loop's thread and on the platform's clock, so that an execution is deterministic. The driver then returns at
 * once, and the message of a call is withheld until its action has ended.
 */
final class LockstepScheduler implements Scheduler {
    private record PendingMessage(Runnable message, Optional<Action> awaitedAction) {}

    private final SimulatedPlatform platform;
    private final BooleanSupplier defersTask;
    private final Queue<Supplier<Runnable>> deferredTasks = new ArrayDeque<>();
    private final List<PendingMessage> pendingMessages = new ArrayList<>();

    /** A task for which {@code defersTask} is true runs at the next wait, so that a kill before that loses it. */
    LockstepScheduler(SimulatedPlatform platform, BooleanSupplier defersTask) {
        this.platform = platform;
        this.defersTask = defersTask;
        platform.blocksCalls = false;
    }

    @Override
    public Instant instant() {
        return platform.getTime();
    }

    @Override
    public void submitTask(Supplier<Runnable> task) {
        if (defersTask.getAsBoolean()) {
            deferredTasks.add(task);
        } else {
            runTask(task);
        }
    }

    private void runTask(Supplier<Runnable> task) {
        Runnable message = task.get();
        pendingMessages.add(new PendingMessage(message, platform.takeAwaitedAction()));
    }

    @Override
    public void wakeLoop() {
        pendingMessages.add(new PendingMessage(() -> {}, Optional.empty()));
    }

    @Override
    public List<Runnable> awaitMessages(Optional<Duration> timeout) {
        while (!deferredTasks.isEmpty()) {
            runTask(deferredTasks.remove());
        }
        if (timeout.isEmpty() && pendingMessages.isEmpty()) {
            throw new AssertionError("The loop waits without a timeout, but no task is running.");
        }
        Instant end = timeout.map(instant()::plus).orElse(Instant.MAX);
        while (pendingMessages.stream().noneMatch(this::isDue) && instant().isBefore(end)) {
            platform.advanceTime();
        }
        List<Runnable> messages = pendingMessages.stream()
                .filter(this::isDue)
                .map(PendingMessage::message)
                .toList();
        pendingMessages.removeIf(this::isDue);
        return messages;
    }

    private boolean isDue(PendingMessage pending) {
        return pending.awaitedAction.filter(platform::isRunning).isEmpty();
    }

    @Override
    public void stopTasks() {}
}
