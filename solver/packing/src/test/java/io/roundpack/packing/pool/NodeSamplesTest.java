package io.roundpack.packing.pool;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.packing.hints.NodeSampleRecord;
import io.roundpack.packing.hints.PoolRootRecord;
import io.roundpack.packing.node.SeededRandom;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.OptionalDouble;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeSamplesTest {
    private static final long NODE_WORK = 5_000_000;
    private static final float ROOT_GAP = 0.1f;

    /** The root's gain is up to twice too high or too low, which makes the prior wrong by a factor of 30 or more. */
    @ParameterizedTest
    @ValueSource(doubles = {0.005, 0.01, 0.02})
    void samplesCorrectAWrongGainPerLevel(double levelGain) {
        PoolRootRecord root = createRoot(levelGain);
        long nodeCount = searchTree(root, Long.MAX_VALUE, new NodeSamples(), new ArrayDeque<>());
        NodeSamples samples = new NodeSamples();
        Deque<Float> openGaps = new ArrayDeque<>();
        long remainingCount = nodeCount - searchTree(root, nodeCount / 5, samples, openGaps);

        double work = openGaps.stream()
                .mapToDouble(NodeSamples.createEstimator(root, samples.toRecord())::applyAsDouble)
                .sum();

        assertThat(work / (double) (NODE_WORK * remainingCount)).isBetween(1 / 3.0, 3.0);
    }

    @Test
    void combinedRecordsEqualTheRecordOfAllNodes() {
        PoolRootRecord root = createRoot(0.01);
        NodeSamples first = new NodeSamples();
        NodeSamples second = new NodeSamples();
        NodeSamples both = new NodeSamples();
        searchTree(root, 100, first, new ArrayDeque<>());
        searchTree(root, 300, second, new ArrayDeque<>());
        searchTree(root, 100, both, new ArrayDeque<>());
        searchTree(root, 300, both, new ArrayDeque<>());

        assertThat(NodeSamples.combineRecords(List.of(second.toRecord(), first.toRecord())))
                .isEqualTo(both.toRecord());
    }

    @Test
    void estimateIsPositiveAndFiniteForAnyGap() {
        for (float gap : new float[] {-1, 0, 0.5f}) {
            assertThat(NodeSamples.createEstimator(createRoot(1e-9), NodeSampleRecord.getDefaultInstance())
                            .applyAsDouble(gap))
                    .isPositive()
                    .isFinite();
        }
    }

    private static PoolRootRecord createRoot(double levelGain) {
        PoolRootRecord.Builder root = PoolRootRecord.newBuilder().setLevelGain(levelGain);
        root.getPricingBuilder().addAllPrices(Collections.nCopies(100, 1L));
        return root.build();
    }

    /** Searches a tree whose gains are uniform from 0.004 to 0.016 depth-first, and returns the solved nodes. */
    private static long searchTree(PoolRootRecord root, long maxNodeCount, NodeSamples samples, Deque<Float> openGaps) {
        SeededRandom random = new SeededRandom(1);
        openGaps.addAll(List.of(ROOT_GAP, ROOT_GAP));
        long nodeCount = 0;
        for (; nodeCount < maxNodeCount && !openGaps.isEmpty(); nodeCount++) {
            float parentGap = openGaps.pop();
            float gap = (float) (parentGap - 0.004 - 0.012 * random.nextDouble());
            samples.addNode(root, parentGap, gap < 0 ? OptionalDouble.empty() : OptionalDouble.of(gap), NODE_WORK);
            if (gap >= 0) {
                openGaps.push(gap);
                openGaps.push(gap);
            }
        }
        return nodeCount;
    }
}
