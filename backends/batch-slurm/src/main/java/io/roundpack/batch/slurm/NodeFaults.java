package io.roundpack.batch.slurm;

import com.google.common.cache.CacheBuilder;
import io.roundpack.batch.AttemptPolicy;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * The faults of each node since its last complete attempt, over all jobs of an owner. A faulty node is always free, so Slurm gives it
 * every array that does not exclude it, and no other node gets the chance to show that the tasks are sound.
 */
final class NodeFaults {
    /** A node that has been repaired is used again after this time. */
    private static final Duration EXCLUSION_TIME = Duration.ofMinutes(10);

    private final Map<String, Integer> faultCountByNode = CacheBuilder.newBuilder()
            .expireAfterWrite(EXCLUSION_TIME)
            .<String, Integer>build()
            .asMap();

    /** Records an attempt that has thrown, or whose element has crashed. An unknown {@code node} is empty. */
    void recordFault(String node) {
        if (!node.isEmpty()) {
            faultCountByNode.merge(node, 1, Integer::sum);
        }
    }

    /** Records an element that has hung. Each costs so much time that one makes its node a suspect. */
    void recordHang(String node) {
        faultCountByNode.merge(node, AttemptPolicy.MAX_FAILURE_COUNT, Integer::sum);
    }

    void recordSuccess(String node) {
        faultCountByNode.remove(node);
    }

    /** Returns the nodes that later arrays should avoid. The fault may also be that of their tasks. */
    List<String> listSuspects() {
        return faultCountByNode.entrySet().stream()
                .filter(entry -> entry.getValue() >= AttemptPolicy.MAX_FAILURE_COUNT)
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }
}
