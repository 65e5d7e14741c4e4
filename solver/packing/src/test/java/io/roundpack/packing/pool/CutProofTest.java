package io.roundpack.packing.pool;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.packing.hints.PoolRootRecord;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Any four of the 20 items fit a host, so equal prices prove 5 hosts. For 6, a pattern exceeds the threshold by one unit. */
class CutProofTest {
    private static final int TYPE_COUNT = 20;
    private static final long AMPLE_BUDGET = Long.MAX_VALUE / 2;

    @Test
    void provesExactlyTheTrueBound() {
        assertThat(createCertificate(5, AMPLE_BUDGET)).isPresent();
        assertThat(createCertificate(6, AMPLE_BUDGET)).isEmpty();
    }

    @Test
    void interruptedEnumerationProvesNothing() {
        assertThat(createCertificate(6, 0)).isEmpty();
    }

    @Test
    void searcherReportsItsEnumerationAndLeavesTheBudgetForFurtherSubtrees() {
        WorkBudget budget = new WorkBudget(1);

        CutProof.createSearcher(createRoot(), createCertificate(5, AMPLE_BUDGET).orElseThrow(), budget.createSlice(1));

        assertThat(budget.getUsed()).isPositive();
        assertThat(budget.getRemaining()).isEqualTo(1);
    }

    private static PackingNode createRoot() {
        long[][] demands = new long[TYPE_COUNT][];
        Arrays.setAll(demands, type -> new long[] {2100 + type});
        return new RootTypes(new Instance(new long[] {10_000}, demands)).getNode();
    }

    private static Optional<BoundCertificate> createCertificate(int bound, long budget) {
        long[] prices = new long[TYPE_COUNT];
        Arrays.fill(prices, 1);
        PoolRootRecord.Builder record = PoolRootRecord.newBuilder()
                .setTarget(bound)
                .setDuals(new PoolPrices(prices, List.of(), new long[0]).toFilter());
        IntStream.range(0, TYPE_COUNT)
                .forEach(type -> record.getPricingBuilder().addPrices(1).addOrder(type));
        return CutProof.createCertificate(createRoot(), record.build(), new WorkBudget(budget));
    }
}
