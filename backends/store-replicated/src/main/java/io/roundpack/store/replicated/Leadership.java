package io.roundpack.store.replicated;

import java.io.IOException;
import java.util.OptionalLong;
import java.util.concurrent.Future;

/** A term in which this master believes that it leads. That is enough for a write, which Raft then confirms. */
record Leadership(RaftNode node, long term) {
    CatalogState getState() {
        return node.getState();
    }

    void checkCurrent() throws NotLeaderException {
        if (!node.findLeaderTerm().equals(OptionalLong.of(term))) {
            throw new NotLeaderException("This master has lost the leadership of term " + term);
        }
    }

    /** Waits for as long as this term lasts. */
    <T> T awaitResult(Future<T> future) throws IOException {
        return Waiting.awaitResult(future, Waiting.CALLER_CHECK_INTERVAL, this::checkCurrent);
    }
}
