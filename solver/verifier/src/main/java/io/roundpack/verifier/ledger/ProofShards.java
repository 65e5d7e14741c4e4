package io.roundpack.verifier.ledger;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.ledger.SubtreeList;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.certificate.PackingRules;
import io.roundpack.verifier.ledger.AuditedRun.StoredBound;
import io.roundpack.verifier.proto.ProofTask;
import io.roundpack.verifier.proto.StoredBoundShard;
import io.roundpack.verifier.proto.TreePath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/** Divides the proof of a stored bound into independent tasks, each of about half a second. */
final class ProofShards {
    private static final long PRICING_NODES_PER_SHARD = 10_000_000;
    static final long COUNT_NODES_PER_SHARD = 20_000;
    private static final int MAX_SHARD_COUNT = 2048;

    private static final Duration SHARD_TIME = Duration.ofMillis(500);

    /** Each shard carries the certificate and builds its tables, so those of a region's certificate are longer. */
    private static final int CERTIFICATE_BYTES_PER_SHARD_TIME = 400_000;

    /** The solver's work unit is about a nanosecond, and the verifier searches at about half its speed. */
    private static final int NANOS_PER_WORK_UNIT = 2;

    private ProofShards() {}

    /** The cost of a node varies tenfold with the instance, so the solver's work counts too, if the run records it. */
    static long estimateNodeCount(BoundTrees.Tree tree) {
        long nanosPerNode = SHARD_TIME.toNanos() / getShardNodeCount(tree.record.getDefinition());
        return Math.max(tree.estimatedNodeCount, NANOS_PER_WORK_UNIT * tree.estimatedWorkUnits / nanosPerNode);
    }

    private static long getShardNodeCount(ByteString certificate) {
        return PackingRules.countCountTrees(certificate) > 0 ? COUNT_NODES_PER_SHARD : PRICING_NODES_PER_SHARD;
    }

    /** Each shard of a count tree gets consecutive paths, because the producer repeats only the ancestors that they do not share. */
    static Iterator<ProofTask> iterateShards(StoredBound bound) {
        NodeCertificate certificate = bound.certificate();
        long shardNodeCount = getShardNodeCount(certificate.getCertificate())
                * (1 + certificate.getCertificate().size() / CERTIFICATE_BYTES_PER_SHARD_TIME);
        int maxShardCount =
                (int) Longs.constrainToRange(bound.estimatedNodeCount() / shardNodeCount, 1, MAX_SHARD_COUNT);
        int treeCount = PackingRules.countCountTrees(certificate.getCertificate());
        TreeShape shape = TreeShape.createCountTreeShape(treeCount);
        List<List<Step>> paths =
                maxShardCount > 1 && !bound.closedSubtrees().isEmpty() ? listPaths(bound, shape) : List.of(List.of());
        int shardCount = treeCount > 0 ? Math.min(maxShardCount, paths.size()) : maxShardCount;
        return IntStream.range(0, shardCount)
                .mapToObj(shardIndex -> {
                    StoredBoundShard.Builder shard = StoredBoundShard.newBuilder()
                            .setCertificate(certificate)
                            .setShardIndex(shardIndex)
                            .setShardCount(shardCount);
                    int start = (int) ((long) paths.size() * shardIndex / shardCount);
                    int end = (int) ((long) paths.size() * (shardIndex + 1) / shardCount);
                    paths.subList(start, end).forEach(path -> shard.addPaths(encodePath(path, shape)));
                    return ProofTask.newBuilder().setShard(shard).build();
                })
                .iterator();
    }

    /**
     * Returns the closed nodes in depth-first order. Tasks of bounded work closed them, so they are as dense as the work. That
     * they cover the root is checked here, so that a proof does not rest on the audit of each round.
     */
    private static List<List<Step>> listPaths(StoredBound bound, TreeShape shape) {
        List<List<Step>> paths = new ArrayList<>();
        SubtreeSet root = new SubtreeSet(shape);
        root.addPath(List.of());
        SubtreeSet cover = new SubtreeSet(shape);
        try {
            for (SubtreeList subtrees : bound.closedSubtrees()) {
                for (SubtreeCursor cursor = new SubtreeCursor(subtrees, shape); cursor.moveToNext(); ) {
                    paths.addAll(listSiblingPaths(cursor));
                }
            }
            paths.forEach(cover::addPath);
            root.checkCoveredBy(cover);
        } catch (VerificationException e) {
            throw new VerificationException(
                    e,
                    "the paths of the count tree for bound "
                            + bound.certificate().getBound());
        }
        paths.sort(Comparators.lexicographical(Comparator.comparingInt(Step::childIndex)));
        return paths;
    }

    private static List<List<Step>> listSiblingPaths(SubtreeCursor cursor) {
        List<Step> path = cursor.getPath();
        if (path.size() != 1) {
            // Below the root, two siblings are all the children of their parent.
            return List.of(List.copyOf(path.subList(0, path.size() - cursor.getSiblingCount() + 1)));
        }
        Step first = path.get(0);
        return IntStream.range(first.childIndex(), first.childIndex() + cursor.getSiblingCount())
                .mapToObj(childIndex -> List.of(new Step(first.branching(), childIndex)))
                .toList();
    }

    private static TreePath.Builder encodePath(List<Step> path, TreeShape shape) {
        TreePath.Builder encoded = TreePath.newBuilder();
        for (int depth = 0; depth < path.size(); depth++) {
            encoded.addStepsBuilder()
                    .setBranching(path.get(depth).branching())
                    .setChildCount(shape.getChildCount(depth))
                    .setChildIndex(path.get(depth).childIndex());
        }
        return encoded;
    }
}
