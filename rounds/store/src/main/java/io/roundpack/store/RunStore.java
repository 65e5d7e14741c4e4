package io.roundpack.store;

import java.io.IOException;
import java.util.Collection;
import java.util.List;

/**
 * The durable state of one run. Implementations are thread-safe.
 *
 * <p>A {@link WriteRejectedException} is final: the caller is not the run's driver any more, or has a bug. After any
 * other {@link IOException} the outcome is unknown, and the call may be repeated with the same arguments.
 */
public interface RunStore extends RunReader {
    /**
     * Makes the caller the run's only driver. Returns an epoch above all earlier ones, starting at 1. No commit of an
     * earlier epoch takes effect after this method returns.
     */
    long acquireEpoch() throws IOException;

    /**
     * Stores {@code blobs} durably and pins them until {@code epoch} ends. After that, those that no commit names may
     * be collected. A call costs one synchronous write whatever the number of blobs, so pass large batches.
     */
    void putBlobs(long epoch, Collection<Blob> blobs) throws IOException;

    /**
     * Appends {@code commit} atomically and durably. Succeeds without a change if the log already holds it and
     * {@code epoch} is current.
     *
     * @throws WriteRejectedException if {@code epoch} is not current, the run is not open, {@code commit} does not
     *     extend the last commit, or it names a blob that was neither put in {@code epoch} nor named by an earlier
     *     commit
     */
    void commitRound(long epoch, Commit commit) throws IOException;

    /** Puts {@code blobs} and appends {@code commit}. An implementation may need fewer writes than for the two calls. */
    default void commitRound(long epoch, Commit commit, Collection<Blob> blobs) throws IOException {
        putBlobs(epoch, blobs);
        commitRound(epoch, commit);
    }

    /** Appends the consecutive {@code commits}. An implementation may need only one synchronous write for all of them. */
    default void commitRounds(long epoch, List<Commit> commits) throws IOException {
        for (Commit commit : commits) {
            commitRound(epoch, commit);
        }
    }

    /**
     * Commits round 0, {@code commit}. A store that clients use as a mirror also accepts it in place of another round 0
     * that no round follows.
     */
    default void replaceInitialRound(long epoch, Commit commit) throws IOException {
        commitRound(epoch, commit);
    }
}
