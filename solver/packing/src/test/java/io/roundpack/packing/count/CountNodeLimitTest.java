package io.roundpack.packing.count;

import static io.roundpack.packing.pricing.PriceVector.HOST_DUAL_VALUE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.Instance;
import io.roundpack.packing.node.ItemNode;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.CountProofStep;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

/** All VMs fit one host, and only their anti-affinity pairs keep them apart. So a node's LP violates every pair. */
class CountNodeLimitTest {
    private static final long TASK_BUDGET = WorkBudget.UNITS_PER_SECOND / 20;

    private static PackingNode createPairs(int pairCount) {
        return createGroups(pairCount, 2);
    }

    private static PackingNode createGroups(int groupCount, int groupSize) {
        long[][] demands = new long[groupCount * groupSize][];
        int[][] groups = new int[demands.length][];
        Arrays.setAll(demands, item -> new long[] {1});
        Arrays.setAll(groups, item -> new int[] {item / groupSize});
        return ItemNode.createNode(new Instance(new long[] {demands.length}, demands, groups));
    }

    /** Returns equal prices with a total of two hosts. */
    private static PriceVector createPrices(PackingNode node) {
        double[] shares = new double[node.getTypeCount()];
        Arrays.fill(shares, 2.0 / shares.length);
        return PriceVector.roundPrices(node, shares);
    }

    @Test
    void repairStopsNearItsBudget() {
        WorkBudget budget = new WorkBudget(TASK_BUDGET);

        new CountRepair(createPrices(createPairs(1000)), budget)
                .repairPrices(HOST_DUAL_VALUE + 1000, 0, budget, pattern -> {});

        assertThat(budget.getUsed()).isLessThan(4 * TASK_BUDGET);
    }

    @Test
    void treeOfANewCertificateStopsNearItsBudget() {
        PackingNode node = createPairs(1000);
        BoundCertificate.Builder certificate =
                CountRepair.createCertificate(createPrices(node), 2, new WorkBudget(Long.MAX_VALUE)).toBuilder();
        WorkBudget budget = new WorkBudget(TASK_BUDGET);

        new CountTree(node, certificate.setBound(3).build()).search(CountTree.ROOT_CHILDREN, budget, pattern -> {});

        assertThat(budget.getUsed()).isLessThan(4 * TASK_BUDGET);
    }

    /** The releases up to 0.3.0 wrote such certificates. This one closes at its root with the rows of 193 groups. */
    @Test
    void certificateWithoutALimitKeepsItsTree() {
        PackingNode node = createGroups(2 * CountTree.MAX_GROUP_ROW_COUNT, 3);
        BoundCertificate.Builder certificate =
                CountRepair.createCertificate(createPrices(node), 3, new WorkBudget(Long.MAX_VALUE)).toBuilder();
        certificate.getPricesBuilder().getCountBranchingBuilder().clearMaxGroupRowCount();

        BoundTreeResult result = new CountTree(node, certificate.build())
                .search(CountTree.ROOT_CHILDREN, new WorkBudget(1), pattern -> {});

        assertThat(result).isEqualTo(new BoundTreeResult.Searched(List.of(CountTree.ROOT_CHILDREN), List.of(), 1));
    }

    @Test
    void proofStreamStopsWhenItsThreadIsInterrupted() {
        PackingNode node = createPairs(50);
        CountTree tree = new CountTree(
                node, CountRepair.createCertificate(createPrices(node), 3, new WorkBudget(Long.MAX_VALUE)));
        List<CountProofStep> steps = new ArrayList<>();

        Thread.currentThread().interrupt();
        try {
            assertThatThrownBy(() -> tree.writeProof(List.of(), steps::add)).isInstanceOf(CancellationException.class);
        } finally {
            Thread.interrupted();
        }

        assertThat(steps).isEmpty();
    }
}
