package io.roundpack.packing.pool;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.roundpack.packing.hints.OpenGapRecord;
import io.roundpack.search.Step;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The gap of each open node of the packing tree, which is the target minus its parent's LP value; or a change to those
 * gaps. They measure progress, and no bound depends on them.
 */
public final class OpenGaps {
    private final Map<Long, Float> gapsByNode = new LinkedHashMap<>();
    private final Set<Long> removedNodes = new LinkedHashSet<>();

    /** Returns the effect of {@code changes} in their order. */
    public static OpenGaps combineRecords(List<OpenGapRecord> changes) {
        OpenGaps combined = new OpenGaps();
        for (OpenGapRecord change : changes) {
            change.getRemovedNodesList().forEach(combined::removeNode);
            for (int index = 0; index < change.getNodesCount(); index++) {
                combined.gapsByNode.put(change.getNodes(index), change.getGaps(index));
            }
        }
        return combined;
    }

    public Optional<Double> findGap(List<Step> path) {
        return Optional.ofNullable(gapsByNode.get(hashPath(path))).map(Float::doubleValue);
    }

    public void addNode(List<Step> path, double gap) {
        gapsByNode.put(hashPath(path), (float) gap);
    }

    public void removeNode(List<Step> path) {
        removeNode(hashPath(path));
    }

    public OpenGapRecord toRecord() {
        return OpenGapRecord.newBuilder()
                .addAllNodes(gapsByNode.keySet())
                .addAllGaps(gapsByNode.values())
                .addAllRemovedNodes(removedNodes)
                .build();
    }

    private void removeNode(long node) {
        if (gapsByNode.remove(node) == null) {
            removedNodes.add(node);
        }
    }

    public static long hashPath(List<Step> path) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        path.forEach(step -> hasher.putLong(step.branching()).putInt(step.childIndex()));
        return hasher.hash().asLong();
    }
}
