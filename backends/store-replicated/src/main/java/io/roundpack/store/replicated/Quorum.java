package io.roundpack.store.replicated;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;

/** Waits for a majority of one or three masters, of which this master is always a member. */
final class Quorum {
    private Quorum() {}

    /**
     * Returns once one of {@code peerReplies} is accepted, or at once if there are no peers.
     *
     * @param action what the peers were asked to do, for the error message
     */
    static <T> void awaitMajority(List<ListenableFuture<T>> peerReplies, Predicate<T> isAccepted, String action)
            throws IOException {
        List<String> errors = new ArrayList<>();
        for (ListenableFuture<T> reply : Futures.<T>inCompletionOrder(peerReplies)) {
            try {
                if (isAccepted.test(reply.get())) {
                    return;
                }
                errors.add("refused");
            } catch (ExecutionException | CancellationException e) {
                errors.add(e.getMessage());
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("Interrupted while waiting for another master to " + action);
            }
        }
        if (!errors.isEmpty()) {
            throw new NotLeaderException("No other master could " + action + ": " + errors);
        }
    }
}
