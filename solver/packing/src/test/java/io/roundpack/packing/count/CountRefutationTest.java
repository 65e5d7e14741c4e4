package io.roundpack.packing.count;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.pricing.Knapsack;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.search.Step;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The capacity is 9. Only two items of 4 together have a dual value above that of a host. */
class CountRefutationTest {
    private static final Pattern COUNTEREXAMPLE = Pattern.of(0, 0);

    private final PackingNode root =
            new RootTypes(new Instance(new long[] {9}, new long[][] {{4}, {4}, {6}})).getNode();
    private final PriceVector prices = PriceVector.roundPrices(root, new double[] {0.6, 0.9});

    /** The first sibling holds the item of 6, and is closed. */
    @Test
    void siblingRangeIsRefutedByItsSecondNode() {
        BoundCertificate certificate = CountRepair.createCertificate(prices, 3, new WorkBudget(Long.MAX_VALUE));
        PriceArgument argument = certificate.getPrices();
        Branching branching = new Branching(
                argument.getCountBranching().getRowsCount()
                        + argument.getOrderList().indexOf(1),
                0);
        List<Step> path = new ArrayList<>(CountTree.ROOT_CHILDREN.path());
        path.add(new Step(branching.encode(), Branching.CHILD_COUNT, 0));
        List<Pattern> counterexamples = new ArrayList<>();

        new CountTree(root, certificate)
                .search(new Subtree(path, 2), new WorkBudget(Long.MAX_VALUE), counterexamples::add);

        assertThat(counterexamples).containsExactly(COUNTEREXAMPLE);
    }

    @Test
    void nodeWithFixedColumnsIsRefutedAlthoughItsLpHasFailed() {
        CountSearch search = new CountSearch(new CountModel(new Knapsack(prices, new int[] {0, 1}), List.of()));
        search.moveToRoot(PriceVector.HOST_DUAL_VALUE);
        NodeLp lp = search.getFrame(0).lp;
        lp.restrictColumn(0, 2, 2);
        lp.restrictColumn(1, 0, 0);
        lp.updatePrices();
        // The simplex method then stops at once, without a solution.
        lp.objective = Double.NaN;

        assertThat(search.evaluateNode()).isEqualTo(CountSearch.Outcome.REFUTED);
        assertThat(search.counterexample).isEqualTo(COUNTEREXAMPLE);
    }
}
