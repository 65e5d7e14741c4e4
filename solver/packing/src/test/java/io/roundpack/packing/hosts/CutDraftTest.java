package io.roundpack.packing.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import io.roundpack.model.HostSupply;
import io.roundpack.model.HostType;
import io.roundpack.model.Instance;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.RootTypes;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CutDraftTest {
    /** Each host type is compared with every envelope on every item type, and no budget limits that. */
    @Test
    void draftStopsOnceItExceedsTheEnvelopeLimit() {
        // No type dominates another, so each needs an envelope.
        List<HostType> types = IntStream.range(0, 50)
                .mapToObj(index -> new HostType(ImmutableLongArray.of(100 + index, 200 - index), 0, 1))
                .toList();
        HostSupply supply = new HostSupply(types, List.of(), ImmutableIntArray.of(), 0);
        PackingNode node = new RootTypes(
                        new Instance(new long[] {200, 200}, new long[][] {{1, 1}}, new int[1][0], supply))
                .getNode();
        WarmStart solution = WarmStart.createCold(node);

        assertThat(new CutDraft(node, solution, 2, false, 50).envelopes).hasSize(50);
        assertThat(new CutDraft(node, solution, 2, false, 10).envelopes).hasSize(11);
    }
}
