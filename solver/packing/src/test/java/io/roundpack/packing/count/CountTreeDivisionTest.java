package io.roundpack.packing.count;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.CountProofStep;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.Step;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A count tree is a function of its certificate, so its check costs what its search did. */
class CountTreeDivisionTest {
    private static final int COPY_COUNT = 100;

    private final WorkBudget unlimited = new WorkBudget(Long.MAX_VALUE);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void everyDivisionIntoTasksAndTheProofVisitTheSameNodes(long seed) {
        SeededRandom random = new SeededRandom(seed);
        // The copies make the bound large, so that its threshold is close to that of the repair.
        long[][] demands = new long[40 * COPY_COUNT][];
        for (int start = 0; start < demands.length; start += COPY_COUNT) {
            long[] demand = {100 + random.nextInt(400), 100 + random.nextInt(400), 100 + random.nextInt(400)};
            Arrays.fill(demands, start, start + COPY_COUNT, demand);
        }
        PackingNode node = new RootTypes(new Instance(new long[] {1000, 1000, 1000}, demands)).getNode();
        double[] shares = new double[node.getTypeCount()];
        Arrays.setAll(shares, type -> (node.getRelativeDemand(type, 0) + node.getRelativeDemand(type, 1)) / 2);
        PriceVector prices = PriceVector.roundPrices(node, shares);
        long threshold = (long) (0.95 * PriceVector.HOST_DUAL_VALUE);
        CountRepair repair = new CountRepair(prices, unlimited);
        repair.repairPrices(threshold, 0, unlimited, pattern -> {});
        BoundCertificate certificate = repair.createCertificate(prices.computeBound(threshold), unlimited);
        List<CountProofStep> wholeProof = new ArrayList<>();
        new CountTree(node, certificate).writeProof(List.of(), wholeProof::add);

        CountTree[] trees = {new CountTree(node, certificate), new CountTree(node, certificate)};
        List<Subtree> open = new ArrayList<>(List.of(CountTree.ROOT_CHILDREN));
        List<Subtree> closed = new ArrayList<>();
        long nodeCount = 0;
        while (!open.isEmpty()) {
            Subtree subtree = open.remove(random.nextInt(2) == 0 ? 0 : random.nextInt(open.size()));
            BoundTreeResult.Searched result = (BoundTreeResult.Searched)
                    trees[random.nextInt(2)].search(subtree, new WorkBudget(1L << random.nextInt(20)), pattern -> {});
            open.addAll(0, result.open());
            closed.addAll(result.closed());
            nodeCount += result.nodeCount();
        }
        CountTree producer = new CountTree(node, certificate);
        List<CountProofStep> pathProofs = new ArrayList<>();
        closed.forEach(subtree -> producer.writeProof(subtree.path(), pathProofs::add));

        assertThat(wholeProof).hasSizeGreaterThan(100).hasSize((int) nodeCount);
        assertThat(pathProofs).hasSameElementsAs(wholeProof);
    }

    /** A host holds one VM, but the LP takes 1.6. Without listed rows, each branching removes a single VM. */
    @Test
    void deepTreeIsReturnedInBoundedPiecesAndProvedWhole() {
        int itemCount = 2 * CountSearch.MAX_DESCENT + 100;
        long[][] demands = new long[itemCount][];
        Arrays.setAll(demands, item -> new long[] {600_000L + item});
        PackingNode node = new RootTypes(new Instance(new long[] {1_000_000}, demands)).getNode();
        double[] ones = new double[itemCount];
        Arrays.fill(ones, 1);
        BoundCertificate.Builder certificate =
                CountRepair.createCertificate(PriceVector.roundPrices(node, ones), itemCount, unlimited).toBuilder();
        certificate.getPricesBuilder().getCountBranchingBuilder().clearRows();
        CountTree tree = new CountTree(node, certificate.build());

        List<Subtree> open = new ArrayList<>(List.of(CountTree.ROOT_CHILDREN));
        List<Step> deepestPath = List.of();
        while (!open.isEmpty()) {
            Subtree subtree = open.remove(0);
            BoundTreeResult.Searched result = (BoundTreeResult.Searched) tree.search(subtree, unlimited, pattern -> {});
            for (Subtree remainder : result.open()) {
                assertThat(remainder.path())
                        .hasSizeLessThanOrEqualTo(subtree.path().size() + CountSearch.MAX_DESCENT);
                deepestPath = remainder.path().size() > deepestPath.size() ? remainder.path() : deepestPath;
            }
            open.addAll(0, result.open());
        }
        List<CountProofStep> steps = new ArrayList<>();
        new CountTree(node, certificate.build()).writeProof(List.of(), steps::add);

        assertThat(deepestPath).hasSizeGreaterThan(2 * CountSearch.MAX_DESCENT);
        assertThat(steps).filteredOn(CountProofStep::hasBranching).hasSize((steps.size() - 1) / 2);
    }
}
