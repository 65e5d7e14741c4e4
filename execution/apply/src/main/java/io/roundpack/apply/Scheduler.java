package io.roundpack.apply;

import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The clock and the threads of one {@link EventLoop}. A message is code that the loop's own thread is to run. */
interface Scheduler extends InstantSource {
    /** Runs {@code task} concurrently, and delivers its result as a message. */
    void submitTask(Supplier<Runnable> task);

    /** From any thread: ends the present or the next wait of {@link #awaitMessages}. */
    void wakeLoop();

    /** Returns all delivered messages, once there is one or {@code timeout} has passed. */
    List<Runnable> awaitMessages(Optional<Duration> timeout) throws InterruptedException;

    /** Interrupts the running tasks. */
    void stopTasks();
}
