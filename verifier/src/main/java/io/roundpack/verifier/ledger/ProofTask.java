package io.roundpack.verifier.ledger;

import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.ledger.TaskRecord;

/** One independent part of the work of re-proving a run's bounds. */
public sealed interface ProofTask {
    /** One shard of the search behind a certificate in the ledger. */
    record StoredBoundShard(NodeCertificate certificate, int shardIndex, int shardCount) implements ProofTask {}

    /** A task of the run that closed subtrees of the main tree. Only a replay yields their certificates. */
    record ClosingTask(int round, TaskRecord record) implements ProofTask {}
}
