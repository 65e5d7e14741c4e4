package io.roundpack.apply;

/** Observes an {@link Application}. It is called in the thread of {@link Application#execute}, which waits for it. */
@FunctionalInterface
public interface ApplyListener {
    /**
     * Called once {@code event} is durable.
     *
     * @param endedMoveCount the moves of the cluster's current plan that are neither pending nor running
     * @param moveCount all moves of that plan
     */
    void onEvent(ApplyEvent event, int endedMoveCount, int moveCount);

    /** Called when an inventory cannot be used and is read again. */
    default void onWarning(String message) {}
}
