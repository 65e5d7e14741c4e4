package io.roundpack.service.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.grpc.Deadline;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/** A semaphore that serves the waiter with the earliest due time first. */
public final class DeadlineSemaphore {
    private final Lock lock = new ReentrantLock();

    // Guarded by lock.
    private final NavigableSet<Waiter> waiters =
            new TreeSet<>(Comparator.comparing(Waiter::dueTime).thenComparingLong(Waiter::sequenceNumber));
    private long nextSequenceNumber;
    private int freeCount;

    private record Waiter(Deadline dueTime, long sequenceNumber, Condition mayStart) {}

    public DeadlineSemaphore(int permitCount) {
        freeCount = permitCount;
    }

    /** Takes {@code count} permits, or returns false once {@code timeout}, which may move while it waits, has expired. */
    public boolean tryAcquire(int count, Deadline dueTime, Supplier<Deadline> timeout) throws InterruptedException {
        lock.lock();
        Waiter waiter = new Waiter(dueTime, nextSequenceNumber++, lock.newCondition());
        try {
            waiters.add(waiter);
            while (!waiter.equals(waiters.first()) || freeCount < count) {
                long remainingNanos = timeout.get().timeRemaining(NANOSECONDS);
                if (remainingNanos <= 0) {
                    return false;
                }
                var unused = waiter.mayStart().awaitNanos(remainingNanos);
            }
            freeCount -= count;
            return true;
        } finally {
            waiters.remove(waiter);
            signalFirstWaiter();
            lock.unlock();
        }
    }

    public void release(int count) {
        lock.lock();
        try {
            freeCount += count;
            signalFirstWaiter();
        } finally {
            lock.unlock();
        }
    }

    private void signalFirstWaiter() {
        if (!waiters.isEmpty() && freeCount > 0) {
            waiters.first().mayStart().signal();
        }
    }
}
