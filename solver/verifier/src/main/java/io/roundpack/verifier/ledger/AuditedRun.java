package io.roundpack.verifier.ledger;

import com.google.common.collect.Iterators;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.ledger.RoundLedger;
import io.roundpack.store.BlobId;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.certificate.CountTreeProducer;
import io.roundpack.verifier.certificate.PackingRules;
import io.roundpack.verifier.proto.ClosingTask;
import io.roundpack.verifier.proto.ProofTask;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A run whose records are consistent. The lower bound of each manifest holds if the stored bounds and the bounds of the
 * closed subtrees are true, which {@link ProofChecker} decides.
 *
 * @param closedSubtreeCount the subtrees of the main tree that tasks closed
 */
public record AuditedRun(
        RecordReader records,
        PackingRules rules,
        List<Manifest> manifests,
        List<BlobId> manifestIds,
        List<StoredBound> storedBounds,
        long closedSubtreeCount) {
    /**
     * A bound whose certificate is in the ledger.
     *
     * @param needsSearch whether the bound rests on a search, as opposed to arithmetic that the audit has checked
     * @param estimatedNodeCount the solver's effort; an untrusted hint for dividing the work
     */
    public record StoredBound(NodeCertificate certificate, boolean needsSearch, long estimatedNodeCount) {}

    public List<StoredBound> listPriceBounds() {
        return storedBounds.stream().filter(StoredBound::needsSearch).toList();
    }

    /** Returns tasks that together decide all open claims. It reads one ledger at a time. */
    public Iterator<ProofTask> iterateProofTasks(CountTreeProducer.Factory countTrees) {
        Iterator<Integer> rounds = IntStream.range(1, manifests.size()).iterator();
        return Iterators.concat(
                Iterators.concat(Iterators.transform(rounds, this::iterateClosingTasks)),
                Iterators.concat(Iterators.transform(
                        listPriceBounds().iterator(), bound -> ProofShards.iterateShards(rules, bound, countTrees))));
    }

    private Iterator<ProofTask> iterateClosingTasks(int round) {
        ClosingTask.Builder closingTask = ClosingTask.newBuilder().setParent(manifests.get(round - 1));
        try {
            return records.readMessage(manifests.get(round).getLedger(), RoundLedger.parser()).getTasksList().stream()
                    .filter(task -> task.getClosedBoundsCount() > 0)
                    .map(task -> ProofTask.newBuilder()
                            .setClosingTask(closingTask.setRecord(task))
                            .build())
                    .iterator();
        } catch (IOException e) {
            throw new VerificationException(e, "round " + round);
        }
    }
}
