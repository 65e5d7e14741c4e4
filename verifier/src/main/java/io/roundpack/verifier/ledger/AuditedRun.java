package io.roundpack.verifier.ledger;

import com.google.common.primitives.Longs;
import io.roundpack.model.Instance;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.store.BlobId;
import io.roundpack.verifier.ledger.ProofTask.ClosingTask;
import io.roundpack.verifier.ledger.ProofTask.StoredBoundShard;
import java.util.ArrayList;
import java.util.List;

/**
 * A run whose records are consistent. The lower bound of each manifest holds if the claims in {@code storedBounds} and
 * {@code closingTasks} are true, which {@link ProofChecker} decides.
 */
public record AuditedRun(
        Instance instance,
        List<Manifest> manifests,
        List<BlobId> manifestIds,
        List<StoredBound> storedBounds,
        List<ClosingTask> closingTasks) {
    /** About half a second of search. */
    private static final long NODES_PER_SHARD = 10_000_000;

    private static final int MAX_SHARD_COUNT = 2048;

    /**
     * A bound whose certificate is in the ledger.
     *
     * @param estimatedNodeCount the solver's effort; an untrusted hint for dividing the work
     */
    public record StoredBound(NodeCertificate certificate, long estimatedNodeCount) {}

    /** Returns tasks that together decide all claims. */
    public List<ProofTask> listProofTasks() {
        List<ProofTask> tasks = new ArrayList<>(closingTasks);
        for (StoredBound bound : storedBounds) {
            int shardCount =
                    (int) Longs.constrainToRange(bound.estimatedNodeCount / NODES_PER_SHARD, 1, MAX_SHARD_COUNT);
            for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
                tasks.add(new StoredBoundShard(bound.certificate, shardIndex, shardCount));
            }
        }
        return tasks;
    }
}
