package io.roundpack.batch.cluster.simulation;

import com.google.common.base.Ticker;
import java.util.Comparator;
import java.util.PriorityQueue;

/** A virtual clock with its future events. Events at the same time run in the order of scheduling. */
final class EventQueue extends Ticker {
    private record Event(long timeNanos, long sequenceNumber, Runnable action) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequenceNumber));
    private long nowNanos;
    private long nextSequenceNumber;

    @Override
    public long read() {
        return nowNanos;
    }

    void scheduleAt(long timeNanos, Runnable action) {
        events.add(new Event(Math.max(nowNanos, timeNanos), nextSequenceNumber++, action));
    }

    void scheduleAfter(long delayNanos, Runnable action) {
        scheduleAt(nowNanos + delayNanos, action);
    }

    void runNextEvent() {
        Event event = events.remove();
        nowNanos = event.timeNanos();
        event.action().run();
    }
}
