package io.roundpack.verifier.ledger;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.ledger.StepRecord;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.certificate.CountClaim;
import io.roundpack.verifier.certificate.CountTreeProducer;
import io.roundpack.verifier.certificate.PackingRules;
import io.roundpack.verifier.ledger.AuditedRun.StoredBound;
import io.roundpack.verifier.proto.ProofTask;
import io.roundpack.verifier.proto.StoredBoundShard;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/** Divides the proof of a stored bound into independent tasks, each of about half a second. */
final class ProofShards {
    private static final long PRICING_NODES_PER_SHARD = 10_000_000;
    static final long COUNT_NODES_PER_SHARD = 20_000;
    private static final int MAX_SHARD_COUNT = 2048;
    /** Subtree sizes are heavy-tailed, but each path repeats the steps above its end. */
    private static final int PATHS_PER_SHARD = 16;

    private static final Duration SHARD_TIME = Duration.ofMillis(500);

    /** The solver's work unit is about a nanosecond, and the verifier searches at about half its speed. */
    static final int NANOS_PER_WORK_UNIT = 2;

    private ProofShards() {}

    /** The cost of a node varies tenfold with the instance, so the solver's work counts too, if the run records it. */
    static long estimateNodeCount(BoundTrees.Tree tree) {
        long nanosPerNode = SHARD_TIME.toNanos() / getShardNodeCount(tree.record.getDefinition());
        return Math.max(tree.estimatedNodeCount, NANOS_PER_WORK_UNIT * tree.estimatedWorkUnits / nanosPerNode);
    }

    static Duration estimateTime(StoredBound bound) {
        return SHARD_TIME
                .dividedBy(getShardNodeCount(bound.certificate().getCertificate()))
                .multipliedBy(bound.estimatedNodeCount());
    }

    private static long getShardNodeCount(ByteString certificate) {
        return PackingRules.isCountTree(certificate) ? COUNT_NODES_PER_SHARD : PRICING_NODES_PER_SHARD;
    }

    /** The paths of a count tree are chosen here, once, so that its shards cover the root whichever process runs them. */
    static Iterator<ProofTask> iterateShards(
            PackingRules rules, StoredBound bound, CountTreeProducer.Factory producers) {
        NodeCertificate certificate = bound.certificate();
        boolean isCountTree = PackingRules.isCountTree(certificate.getCertificate());
        int shardCount = (int) Longs.constrainToRange(
                bound.estimatedNodeCount()
                        / getShardNodeCount(bound.certificate().getCertificate()),
                1,
                MAX_SHARD_COUNT);
        List<List<StepRecord>> paths = isCountTree && shardCount > 1
                ? splitRoot(rules, certificate, producers, shardCount * PATHS_PER_SHARD)
                : List.of(List.of());
        return IntStream.range(0, isCountTree ? Math.min(shardCount, paths.size()) : shardCount)
                .mapToObj(shardIndex -> {
                    StoredBoundShard.Builder shard = StoredBoundShard.newBuilder()
                            .setCertificate(certificate)
                            .setShardIndex(shardIndex)
                            .setShardCount(shardCount);
                    for (int index = shardIndex; index < paths.size(); index += shardCount) {
                        shard.addPathsBuilder().addAllSteps(paths.get(index));
                    }
                    return ProofTask.newBuilder().setShard(shard).build();
                })
                .iterator();
    }

    private static List<List<StepRecord>> splitRoot(
            PackingRules rules, NodeCertificate certificate, CountTreeProducer.Factory producers, int pathCount) {
        CountClaim claim = (CountClaim) rules.checkArithmetic(certificate).orElseThrow();
        List<List<StepRecord>> paths =
                claim.splitRoot(producers, pathCount).stream().map(List::copyOf).toList();
        SubtreeSet root = new SubtreeSet(TreeShape.COUNT_TREE);
        root.addPath(List.of());
        SubtreeSet cover = new SubtreeSet(TreeShape.COUNT_TREE);
        try {
            paths.forEach(path -> cover.addPath(Step.decodePath(path, TreeShape.COUNT_TREE)));
            root.checkCoveredBy(cover);
        } catch (VerificationException e) {
            throw new VerificationException(e, "the paths of the count tree for bound " + certificate.getBound());
        }
        return paths;
    }
}
