package io.roundpack.apply;

import io.roundpack.drivers.Action;

/** Records what happens to the actions of one cluster. Its history and its queue show an event at once. */
@FunctionalInterface
interface EventSink {
    /** A {@link ApplyEvent.Kind#STARTED} event also starts its action, once the event is durable. */
    void addEvent(ApplyEvent.Kind kind, int index, Action action, String detail);
}
