package io.roundpack.packing.dive;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import java.util.List;
import org.junit.jupiter.api.Test;

class ColumnRoundingTest {
    private final PackingNode node = new RootTypes(new Instance(
                    new long[] {100, 100}, new long[][] {{5, 90}, {10, 10}, {30, 30}, {31, 31}, {32, 32}}))
            .getNode();
    private final Pattern withLargeItem = Pattern.of(0, 1);
    private final Pattern withHighestValue = Pattern.of(2, 3, 4);
    private final WarmStart solution = new WarmStart(
            List.of(new WarmStart.Column(withLargeItem, 0.8), new WarmStart.Column(withHighestValue, 1)),
            new double[node.getTypeCount()]);

    @Test
    void selectsTheColumnOfTheHighestValue() {
        assertThat(new ColumnRounding(node, solution, false, new SeededRandom(1)).selectWholeColumns(1))
                .containsExactly(withHighestValue);
    }

    @Test
    void mayPreferAnItemThatIsLargeInOneDimension() {
        assertThat(new ColumnRounding(node, solution, true, new SeededRandom(1)).selectWholeColumns(1))
                .containsExactly(withLargeItem);
    }
}
