package io.roundpack.packing.pool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.Instance;
import io.roundpack.packing.hints.PoolRootPart;
import io.roundpack.packing.hints.PoolRootRecord;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

class RootNodesTest {
    /** The record is a hint, and a process caches the node of each. */
    @Test
    void poolIsCompleteOnlyForATargetThatItsDefinitionCovers() {
        long[][] demands = new long[12][];
        Arrays.setAll(demands, item -> new long[] {2100 + item});
        PackingNode root = new RootTypes(new Instance(new long[] {10_000}, demands)).getNode();
        PoolRootPart part =
                PoolRootPart.newBuilder().setTarget(3).setPartCount(1).build();
        PoolRootRecord record = PoolRoot.solveRoot(
                        root, WarmStart.createCold(root), part, new SeededRandom(1), new WorkBudget(Long.MAX_VALUE / 4))
                .getRoot();

        assertThat(RootNodes.getRootNode(root, record).argument).isNotNull();
        assertThat(RootNodes.getRootNode(root, record.toBuilder().setTarget(4).build()).argument)
                .isNull();

        // A cached node takes the path of an attempt that waits for another one's enumeration.
        Thread.currentThread().interrupt();
        try {
            assertThatThrownBy(() -> RootNodes.getRootNode(root, record)).isInstanceOf(CancellationException.class);
        } finally {
            var unused = Thread.interrupted();
        }
    }
}
