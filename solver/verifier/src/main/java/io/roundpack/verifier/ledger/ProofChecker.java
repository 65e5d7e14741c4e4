package io.roundpack.verifier.ledger;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.InvalidProtocolBufferException;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.ledger.TaskRecord;
import io.roundpack.store.BlobReader;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.certificate.Claim;
import io.roundpack.verifier.certificate.CountClaim;
import io.roundpack.verifier.certificate.CountTreeProducer;
import io.roundpack.verifier.certificate.HostProofs;
import io.roundpack.verifier.certificate.HostTreeProducer;
import io.roundpack.verifier.certificate.Knapsack;
import io.roundpack.verifier.certificate.PackingRules;
import io.roundpack.verifier.certificate.PoolChecker;
import io.roundpack.verifier.certificate.PoolClaim;
import io.roundpack.verifier.certificate.PricingClaims;
import io.roundpack.verifier.proto.ProofTask;
import io.roundpack.verifier.proto.StoredBoundShard;
import io.roundpack.verifier.proto.TreePath;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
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
    private final BlobReader blobs;
    private final CertificateProducer producer;
    private final CountTreeProducer.Factory countTrees;
    private final HostTreeProducer.Factory hostTrees;

    /** The untrusted source of certificate streams. It must be thread-safe, and call {@code sink} sequentially. */
    @FunctionalInterface
    public interface CertificateProducer {
        void replayTask(Manifest parent, TaskRecord task, BlobReader blobs, Consumer<NodeCertificate> sink)
                throws IOException;
    }

    /** The number of certificates that were proved, and of the knapsack nodes that this took. */
    public record ProofCounts(long certificateCount, long nodeCount) {
        public static final ProofCounts ZERO = new ProofCounts(0, 0);

        public ProofCounts addCounts(ProofCounts other) {
            return new ProofCounts(certificateCount + other.certificateCount, nodeCount + other.nodeCount);
        }
    }

    public ProofChecker(
            PackingRules rules,
            BlobReader blobs,
            CertificateProducer producer,
            CountTreeProducer.Factory countTrees,
            HostTreeProducer.Factory hostTrees) {
        this.rules = rules;
        this.blobs = blobs;
        this.producer = producer;
        this.countTrees = countTrees;
        this.hostTrees = hostTrees;
    }

    /** Checks {@code tasks} concurrently. The first failure cancels the others. */
    public ProofCounts checkTasks(Iterator<ProofTask> tasks, int threadCount) throws InterruptedException {
        ExecutorService executor = Executors.newFixedThreadPool(
                threadCount,
                new ThreadFactoryBuilder()
                        .setNameFormat("proof-%d")
                        .setDaemon(true)
                        .build());
        try {
            CompletionService<ProofCounts> results = new ExecutorCompletionService<>(executor);
            for (int thread = 0; thread < threadCount; thread++) {
                var unused = results.submit(() -> drainTasks(tasks));
            }
            ProofCounts total = ProofCounts.ZERO;
            for (int thread = 0; thread < threadCount; thread++) {
                total = total.addCounts(results.take().get());
            }
            return total;
        } catch (ExecutionException e) {
            // Neither is a verdict on the claim.
            Throwable cause = requireNonNull(e.getCause());
            Throwables.throwIfInstanceOf(cause, OutOfMemoryError.class);
            Throwables.throwIfInstanceOf(cause, UncheckedIOException.class);
            throw e.getCause() instanceof VerificationException failure
                    ? failure
                    : new VerificationException(e, "a proof task failed");
        } finally {
            executor.shutdownNow();
        }
    }

    private ProofCounts drainTasks(Iterator<ProofTask> sharedTasks) throws InterruptedException {
        ProofCounts total = ProofCounts.ZERO;
        while (!Thread.interrupted()) {
            ProofTask task;
            synchronized (sharedTasks) {
                if (!sharedTasks.hasNext()) {
                    return total;
                }
                task = sharedTasks.next();
            }
            total = total.addCounts(checkTask(task));
        }
        throw new InterruptedException();
    }

    /**
     * Checks one task.
     *
     * @throws VerificationException if a certificate is false or missing
     * @throws UncheckedIOException if a record cannot be read, which is no verdict on the claim
     */
    public ProofCounts checkTask(ProofTask task) {
        if (task.hasShard()) {
            return checkShard(task.getShard(), new PoolChecker());
        }
        if (task.hasHostClaims()) {
            return new ProofCounts(
                    task.getHostClaims().getClaimsCount(),
                    HostProofs.proveClaims(rules.getInstance(), task.getHostClaims(), hostTrees));
        }
        Manifest parent = task.getClosingTask().getParent();
        TaskRecord record = task.getClosingTask().getRecord();
        String location = "round " + (parent.getRound() + 1) + ", task " + record.getIndex();
        try {
            return checkStream(parent, record);
        } catch (InvalidProtocolBufferException | VerificationException e) {
            throw new VerificationException(e, location);
        } catch (IOException e) {
            throw new UncheckedIOException(location + ": " + e.getMessage(), e);
        }
    }

    private ProofCounts checkShard(StoredBoundShard shard, PoolChecker pools) {
        NodeCertificate certificate = shard.getCertificate();
        List<Step> path = Step.decodeMainTreePath(certificate.getNodeList());
        try {
            long nodeCount = rules.checkArithmetic(certificate)
                    .map(claim -> proveClaim(claim, shard, pools))
                    .orElse(0L);
            return new ProofCounts(shard.getShardIndex() == 0 ? 1 : 0, nodeCount);
        } catch (VerificationException e) {
            throw new VerificationException(e, "bound " + certificate.getBound() + " of node " + Step.formatPath(path));
        }
    }

    private long proveClaim(Claim claim, StoredBoundShard shard, PoolChecker pools) {
        if (claim instanceof PoolClaim poolClaim) {
            pools.proveClaim(poolClaim);
            return 0;
        }
        if (claim instanceof CountClaim countClaim) {
            return countClaim.provePaths(countTrees, Lists.transform(shard.getPathsList(), TreePath::getStepsList));
        }
        if (claim instanceof PricingClaims pricingClaims) {
            return pricingClaims.searchShard(shard.getShardIndex(), shard.getShardCount());
        }
        return ((Knapsack) claim).searchShard(shard.getShardIndex(), shard.getShardCount());
    }

    /** Proves each certificate as it arrives and keeps only its bound, so a stream of any size fits in memory. */
    private ProofCounts checkStream(Manifest parent, TaskRecord task) throws IOException {
        NodeBounds provenBounds = new NodeBounds();
        AtomicReference<ProofCounts> counts = new AtomicReference<>(ProofCounts.ZERO);
        PoolChecker pools = new PoolChecker();
        producer.replayTask(parent, task, blobs, certificate -> {
            StoredBoundShard wholeProof = StoredBoundShard.newBuilder()
                    .setCertificate(certificate)
                    .setShardCount(1)
                    .addPaths(TreePath.getDefaultInstance())
                    .build();
            counts.accumulateAndGet(checkShard(wholeProof, pools), ProofCounts::addCounts);
            provenBounds.addBound(Step.decodeMainTreePath(certificate.getNodeList()), certificate.getBound());
        });
        SubtreeCursor closed = new SubtreeCursor(task.getClosed(), TreeShape.BINARY);
        for (int index = 0; closed.moveToNext(); index++) {
            int provenBound = provenBounds.getSubtreeBound(closed);
            if (provenBound < task.getClosedBounds(index)) {
                throw new VerificationException(
                        "subtree %s is closed with bound %d, but the replayed certificates prove only %d",
                        Step.formatPath(closed.getPath()), task.getClosedBounds(index), provenBound);
            }
        }
        return requireNonNull(counts.get());
    }
}
