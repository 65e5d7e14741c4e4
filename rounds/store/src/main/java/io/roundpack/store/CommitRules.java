package io.roundpack.store;

import io.roundpack.store.WriteRejectedException.Reason;
import java.util.List;
import java.util.Objects;

/** The preconditions of {@link RunStore}'s writes, which every implementation applies to its own state. */
public final class CommitRules {
    private CommitRules() {}

    public static void checkEpoch(long epoch, long currentEpoch) throws WriteRejectedException {
        if (epoch != currentEpoch || epoch < 1) {
            throw new WriteRejectedException(
                    Reason.STALE_EPOCH, "Driver epoch " + epoch + " is not valid: the run is in epoch " + currentEpoch);
        }
    }

    /**
     * Returns true if {@code commit} extends the log whose manifests are {@code manifestIds}, and false if the log
     * already holds it.
     *
     * @throws WriteRejectedException if neither is the case
     */
    public static boolean extendsLog(Commit commit, List<BlobId> manifestIds) throws WriteRejectedException {
        int round = commit.round();
        if (round > manifestIds.size()) {
            throw new WriteRejectedException(
                    Reason.CONFLICT, "Cannot commit round " + round + ": the next round is " + manifestIds.size());
        }
        BlobId expectedParent = round == 0 ? null : manifestIds.get(round - 1);
        if (!Objects.equals(commit.parentManifestId(), expectedParent)) {
            throw new WriteRejectedException(
                    Reason.CONFLICT,
                    "Round %d has parent manifest %s, expected %s"
                            .formatted(round, commit.parentManifestId(), expectedParent));
        }
        if (round < manifestIds.size() && !manifestIds.get(round).equals(commit.manifestId())) {
            throw new WriteRejectedException(
                    Reason.CONFLICT,
                    "Cannot commit manifest %s: round %d is committed with manifest %s"
                            .formatted(commit.manifestId(), round, manifestIds.get(round)));
        }
        return round == manifestIds.size();
    }

    static WriteRejectedException rejectMissingBlob(Commit commit, BlobId blobId, long epoch) {
        return new WriteRejectedException(
                Reason.MISSING_BLOB,
                "Round %d names blob %s, which was neither put in epoch %d nor committed earlier"
                        .formatted(commit.round(), blobId, epoch));
    }
}
