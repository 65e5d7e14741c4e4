package io.roundpack.store.replicated.raft;

import com.google.common.base.Stopwatch;
import io.roundpack.store.replicated.NotLeaderException;
import io.roundpack.store.replicated.catalog.CatalogState;
import io.roundpack.store.replicated.concurrent.Waiting;
import java.io.IOException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;

/** A term in which this master believes that it leads. That is enough for a write, which Raft then confirms. */
public record Leadership(RaftNode node, long term) {
    public CatalogState getState() {
        return node.getState();
    }

    boolean isCurrent() {
        return node.findLeaderTerm().equals(OptionalLong.of(term));
    }

    public void checkCurrent() throws NotLeaderException {
        if (!isCurrent()) {
            throw new NotLeaderException("This master has lost the leadership of term " + term);
        }
    }

    /** Returns false if {@code condition} does not hold after {@code timeout}. Fails if this term ends first. */
    public boolean waitUntil(BooleanSupplier condition, Duration timeout) throws IOException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        for (int checkCount = 0; !condition.getAsBoolean(); checkCount++) {
            checkCurrent();
            if (stopwatch.elapsed().compareTo(timeout) > 0) {
                return false;
            }
            Waiting.sleepBeforeRetry(checkCount);
        }
        return true;
    }

    /** Waits for as long as this term lasts. */
    public <T> T awaitResult(Future<T> future) throws IOException {
        return Waiting.awaitResult(future, Waiting.CALLER_CHECK_INTERVAL, this::checkCurrent);
    }
}
