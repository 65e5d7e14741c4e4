package io.roundpack.verifier.ledger;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.roundpack.model.Instance;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.certificate.PackingRules;
import io.roundpack.verifier.ledger.ProofTask.ClosingTask;
import io.roundpack.verifier.ledger.ProofTask.StoredBoundShard;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** Re-proves the claims that an audit leaves open. Thread-safe. */
public final class ProofChecker {
    private final PackingRules rules;
    private final CertificateProducer producer;

    /** The untrusted source of certificate streams. It must be thread-safe, and call {@code sink} sequentially. */
    @FunctionalInterface
    public interface CertificateProducer {
        void replayTask(int round, int taskIndex, Consumer<NodeCertificate> sink) throws IOException;
    }

    /** The number of certificates that were proved, and of the knapsack nodes that this took. */
    public record ProofCounts(long certificateCount, long nodeCount) {
        public static final ProofCounts ZERO = new ProofCounts(0, 0);

        public ProofCounts plus(ProofCounts other) {
            return new ProofCounts(certificateCount + other.certificateCount, nodeCount + other.nodeCount);
        }
    }

    public ProofChecker(Instance instance, CertificateProducer producer) {
        this.rules = new PackingRules(instance);
        this.producer = producer;
    }

    /** Checks {@code tasks} concurrently. The first failure cancels the others. */
    public ProofCounts checkTasks(List<ProofTask> tasks, int threadCount) throws InterruptedException {
        ExecutorService executor = Executors.newFixedThreadPool(threadCount);
        try {
            CompletionService<ProofCounts> results = new ExecutorCompletionService<>(executor);
            for (ProofTask task : tasks) {
                var unused = results.submit(() -> checkTask(task));
            }
            ProofCounts total = ProofCounts.ZERO;
            for (int remaining = tasks.size(); remaining > 0; remaining--) {
                total = total.plus(results.take().get());
            }
            return total;
        } catch (ExecutionException e) {
            if (e.getCause() instanceof VerificationException failure) {
                throw failure;
            }
            throw new IllegalStateException("A proof task failed: " + Throwables.getRootCause(e), e);
        } finally {
            executor.shutdownNow();
        }
    }

    /**
     * Checks one task.
     *
     * @throws VerificationException if a certificate is false or missing
     */
    public ProofCounts checkTask(ProofTask task) {
        if (task instanceof StoredBoundShard shard) {
            return checkShard(shard.certificate(), shard.shardIndex(), shard.shardCount());
        }
        ClosingTask closingTask = (ClosingTask) task;
        try {
            return checkStream(closingTask);
        } catch (IOException | VerificationException e) {
            throw new VerificationException(
                    e,
                    "round " + closingTask.round() + ", task "
                            + closingTask.record().getIndex());
        }
    }

    private ProofCounts checkShard(NodeCertificate certificate, int shardIndex, int shardCount) {
        List<Step> path = Step.decodeMainTreePath(certificate.getNodeList());
        try {
            long nodeCount = rules.checkArithmetic(certificate)
                    .map(knapsack -> knapsack.searchShard(shardIndex, shardCount))
                    .orElse(0L);
            return new ProofCounts(shardIndex == 0 ? 1 : 0, nodeCount);
        } catch (VerificationException e) {
            throw new VerificationException(e, "node " + Step.formatPath(path));
        }
    }

    /** Proves each certificate as it arrives and keeps only its bound, so a stream of any size fits in memory. */
    private ProofCounts checkStream(ClosingTask task) throws IOException {
        NodeBounds provenBounds = new NodeBounds();
        AtomicReference<ProofCounts> counts = new AtomicReference<>(ProofCounts.ZERO);
        producer.replayTask(task.round(), task.record().getIndex(), certificate -> {
            counts.accumulateAndGet(checkShard(certificate, 0, 1), ProofCounts::plus);
            provenBounds.addBound(Step.decodeMainTreePath(certificate.getNodeList()), certificate.getBound());
        });
        SubtreeCursor closed = new SubtreeCursor(task.record().getClosed(), Step.MAIN_TREE_CHILD_COUNT);
        for (int index = 0; closed.moveToNext(); index++) {
            int provenBound = provenBounds.getSubtreeBound(closed);
            if (provenBound < task.record().getClosedBounds(index)) {
                throw new VerificationException(
                        "subtree %s is closed with bound %d, but the replayed certificates prove only %d",
                        Step.formatPath(closed.getPath()), task.record().getClosedBounds(index), provenBound);
            }
        }
        return requireNonNull(counts.get());
    }
}
