package io.roundpack.verifier.ledger;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.roundpack.model.Instance;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.ledger.RoundLedger;
import io.roundpack.records.ledger.SubtreeList;
import io.roundpack.records.ledger.TaskRecord;
import io.roundpack.store.BlobId;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.certificate.PackingRules;
import io.roundpack.verifier.proto.ClosingTask;
import io.roundpack.verifier.proto.HostClaims;
import io.roundpack.verifier.proto.ProofTask;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A run whose records are consistent. The lower bound of each manifest since the last revocation holds if the stored bounds and the bounds of the
 * closed subtrees are true, which {@link ProofChecker} decides.
 *
 * @param closedSubtreeCount the subtrees of the main tree that tasks closed
 * @param moveClaims empty except in the result of {@link #selectMoveClaims}
 */
public record AuditedRun(
        RecordReader records,
        PackingRules rules,
        List<Manifest> manifests,
        List<BlobId> manifestIds,
        List<StoredBound> storedBounds,
        long closedSubtreeCount,
        List<HostClaims> moveClaims) {
    /**
     * A bound whose certificate is in the ledger.
     *
     * @param needsSearch whether the bound rests on a search, as opposed to arithmetic that the audit has checked
     * @param estimatedNodeCount the solver's effort in nodes of typical cost; an untrusted hint for dividing the work
     * @param closedSubtrees those that the rounds closed in a count tree, and otherwise empty; a hint of the same kind
     */
    public record StoredBound(
            NodeCertificate certificate,
            boolean needsSearch,
            long estimatedNodeCount,
            List<SubtreeList> closedSubtrees) {}

    public List<StoredBound> listPriceBounds() {
        return storedBounds.stream().filter(StoredBound::needsSearch).toList();
    }

    /** Returns the last round that has revoked the claims of the earlier ones, or 0. */
    public int getRevocationRound() {
        return manifests.get(manifests.size() - 1).getRevocationRound();
    }

    /** Returns whether any claim is open. */
    public boolean needsSearch() {
        return !listPriceBounds().isEmpty() || closedSubtreeCount > 0 || !moveClaims.isEmpty();
    }

    /** Returns only the claims that {@code lowerBound} rests on: one certificate of the root if that suffices, else all. */
    public AuditedRun selectClaims(int lowerBound) {
        return findRootClaim(lowerBound).orElse(this);
    }

    /** Returns a run whose only claim is a certificate of the root for {@code lowerBound}. Later rounds do not change it. */
    public Optional<AuditedRun> findRootClaim(int lowerBound) {
        return storedBounds.stream()
                .filter(bound -> bound.certificate().getNodeCount() == 0
                        && bound.certificate().getBound() >= lowerBound)
                .min(Comparator.comparing(StoredBound::needsSearch))
                .map(bound -> new AuditedRun(
                        records,
                        rules,
                        List.of(manifests.get(0)),
                        List.of(manifestIds.get(0)),
                        List.of(bound),
                        0,
                        List.of()));
    }

    /**
     * Returns the same claims about {@code instance}, which has the same items with lower demands. The audit's arithmetic
     * does not carry over, so every bound is open again.
     */
    public AuditedRun restateClaims(Instance instance) {
        return new AuditedRun(
                records,
                new PackingRules(instance),
                manifests,
                manifestIds,
                storedBounds.stream()
                        .map(bound -> new StoredBound(
                                bound.certificate(), true, bound.estimatedNodeCount(), bound.closedSubtrees()))
                        .toList(),
                closedSubtreeCount,
                moveClaims);
    }

    /** Returns a run whose only open claims are {@code claims}, those of the bound on moves. */
    public AuditedRun selectMoveClaims(List<HostClaims> claims) {
        return new AuditedRun(records, rules, manifests.subList(0, 1), manifestIds.subList(0, 1), List.of(), 0, claims);
    }

    /** Returns the blob that holds the move certificates of {@code manifest}. */
    public ByteString readRefinement(Manifest manifest) throws IOException {
        return records.readBytes(manifest.getRefinement().getContent());
    }

    /** Returns the tasks of a round that closed subtrees of the main tree. */
    public List<TaskRecord> listClosingTasks(Manifest manifest) throws IOException {
        return records.readMessage(manifest.getLedger(), RoundLedger.parser()).getTasksList().stream()
                .filter(task -> task.getClosedBoundsCount() > 0)
                .toList();
    }

    /** Returns tasks that together decide all open claims. It reads one ledger at a time. */
    public Iterator<ProofTask> iterateProofTasks() {
        Iterator<Integer> rounds =
                IntStream.range(getRevocationRound() + 1, manifests.size()).iterator();
        return Iterators.concat(
                Iterators.concat(Iterators.transform(rounds, this::iterateClosingTasks)),
                Iterators.concat(Iterators.transform(listPriceBounds().iterator(), ProofShards::iterateShards)),
                Iterators.transform(
                        moveClaims.iterator(),
                        claims -> ProofTask.newBuilder().setHostClaims(claims).build()));
    }

    private Iterator<ProofTask> iterateClosingTasks(int round) {
        ClosingTask.Builder closingTask = ClosingTask.newBuilder().setParent(manifests.get(round - 1));
        try {
            return listClosingTasks(manifests.get(round)).stream()
                    .map(task -> ProofTask.newBuilder()
                            .setClosingTask(closingTask.setRecord(task))
                            .build())
                    .iterator();
        } catch (InvalidProtocolBufferException e) {
            throw new VerificationException(e, "round " + round);
        } catch (IOException e) {
            throw new UncheckedIOException("round " + round + ": " + e.getMessage(), e);
        }
    }
}
