package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.roundpack.model.Instance;
import io.roundpack.packing.count.CountRepair;
import io.roundpack.packing.count.CountTree;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.pricing.PriceCertificates;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.runtime.SolverCountTree;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.Step;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import io.roundpack.verifier.certificate.CountClaim;
import io.roundpack.verifier.certificate.PackingRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A count tree closes at a threshold equal to the best dual value and is refuted one unit below it. The instances have
 * enough types for column compaction, and dynamic programming gives the best dual value.
 */
class CountTreeThresholdTest {
    private static final int SEED_COUNT = Integer.getInteger("roundpack.exactness.seeds", 100);
    private static final int CAPACITY = 40;
    private static final int GROUP_COUNT = 3;
    private static final long[] SCALES = {1, (1L << 29) / CAPACITY + 1, (1L << 50) + 1};

    private record Item(int firstDemand, int secondDemand, int groupMask, long price) {}

    private int siblingRangeCount;

    @Test
    void decidesBothSidesOfTheThresholdInAnyOrderOfSubtrees() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            List<Item> items = generateItems(random);
            long bestDualValue = findBestDualValue(items);

            assertThat(isTreeClosed(items, bestDualValue, random))
                    .as("seed %d at the best dual value", seed)
                    .isTrue();
            assertThat(isTreeClosed(items, bestDualValue - 1, random))
                    .as("seed %d below the best dual value", seed)
                    .isFalse();
        }
        assertThat(siblingRangeCount).isGreaterThan(SEED_COUNT);
    }

    /** Returns items with copies, overlapping groups, some demands of 0 and some prices of 0. */
    private static List<Item> generateItems(SplittableRandom random) {
        long unitPrice = (1L << random.nextInt(4, 27)) / CAPACITY + 1;
        long noise = 1 + (unitPrice >> random.nextInt(12));
        int minDemand = random.nextInt(1, 10);
        List<Item> items = new ArrayList<>();
        for (int count = random.nextInt(30, 120); count > 0; count--) {
            int firstDemand = random.nextInt(minDemand, CAPACITY / 2);
            int secondDemand = random.nextInt(8) == 0 ? 0 : random.nextInt(CAPACITY / 2);
            int groupMask = random.nextInt(3) == 0 ? random.nextInt(1 << GROUP_COUNT) : 0;
            long price = unitPrice * (firstDemand + secondDemand) / 2 + random.nextLong(noise + 1);
            Item item = new Item(firstDemand, secondDemand, groupMask, random.nextInt(20) == 0 ? 0 : price);
            boolean isNewType = items.stream()
                    .noneMatch(other -> other.equals(new Item(firstDemand, secondDemand, groupMask, other.price())));
            for (int copyCount = random.nextInt(4) == 0 ? random.nextInt(2, 9) : 1;
                    isNewType && copyCount > 0;
                    copyCount--) {
                items.add(item);
            }
        }
        return items;
    }

    private static long findBestDualValue(List<Item> items) {
        long[][][] best = new long[CAPACITY + 1][CAPACITY + 1][1 << GROUP_COUNT];
        for (Item item : items) {
            for (int first = CAPACITY; first >= item.firstDemand(); first--) {
                for (int second = CAPACITY; second >= item.secondDemand(); second--) {
                    long[] source = best[first - item.firstDemand()][second - item.secondDemand()];
                    long[] target = best[first][second];
                    for (int mask = 0; mask < target.length; mask++) {
                        if ((mask & item.groupMask()) == item.groupMask()) {
                            target[mask] = Math.max(target[mask], source[mask ^ item.groupMask()] + item.price());
                        }
                    }
                }
            }
        }
        return Longs.max(best[CAPACITY][CAPACITY]);
    }

    /** Returns whether the tree for exactly {@code threshold} closes. If it does, the verifier must accept its proof. */
    private boolean isTreeClosed(List<Item> pricedItems, long threshold, SplittableRandom random) {
        // An item that fills a host raises the price total to one above a multiple of the threshold.
        long total = pricedItems.stream().mapToLong(Item::price).sum();
        int bound = (int) ((total - 1) / threshold) + 2;
        List<Item> items = new ArrayList<>(pricedItems);
        items.add(new Item(CAPACITY, CAPACITY, 0, (bound - 1) * threshold + 1 - total));
        Instance instance = createInstance(items, SCALES[random.nextInt(SCALES.length)]);
        RootTypes types = new RootTypes(instance);
        PackingNode root = types.getNode();
        long[] prices = new long[root.getTypeCount()];
        for (int item = 0; item < items.size(); item++) {
            prices[types.getType(item)] = items.get(item).price();
        }
        BoundCertificate draft = BoundCertificate.newBuilder()
                .setPrices(PriceArgument.newBuilder().addAllPrices(Longs.asList(prices)))
                .build();
        BoundCertificate certificate = CountRepair.createCertificate(
                PriceCertificates.readPrices(root, draft), bound, new WorkBudget(Long.MAX_VALUE));
        if (!searchInRandomOrder(root, certificate, random)) {
            return false;
        }
        CountClaim claim = (CountClaim) new PackingRules(instance)
                .checkArithmetic(NodeCertificate.newBuilder()
                        .setCertificate(certificate.toByteString())
                        .build())
                .orElseThrow();
        assertThat(claim.provePaths(SolverCountTree::new, CountTreePaths.splitRoot(root, certificate, 16, random)))
                .isPositive();
        return true;
    }

    private static Instance createInstance(List<Item> items, long scale) {
        long[][] demands = items.stream()
                .map(item -> new long[] {scale * item.firstDemand(), scale * item.secondDemand()})
                .toArray(long[][]::new);
        int[][] groups = items.stream()
                .map(item -> IntStream.range(0, GROUP_COUNT)
                        .filter(group -> (item.groupMask() >> group & 1) != 0)
                        .toArray())
                .toArray(int[][]::new);
        return new Instance(new long[] {scale * CAPACITY, scale * CAPACITY}, demands, groups);
    }

    /** Two searchers keep their state between subtrees, and open siblings become one range. */
    private boolean searchInRandomOrder(PackingNode root, BoundCertificate certificate, SplittableRandom random) {
        CountTree[] trees = new CountTree[2];
        Arrays.setAll(trees, index -> new CountTree(root, certificate));
        List<Subtree> open = new ArrayList<>(List.of(CountTree.ROOT_CHILDREN));
        while (!open.isEmpty()) {
            Subtree subtree = open.remove(random.nextInt(open.size()));
            List<Step> path = new ArrayList<>(subtree.path());
            Step lastStep = path.get(path.size() - 1);
            path.set(path.size() - 1, lastStep.withChildIndex(lastStep.childCount() - 1));
            if (open.remove(Subtree.ofNode(path))) {
                subtree = new Subtree(subtree.path(), 2);
                siblingRangeCount++;
            }
            BoundTreeResult result = trees[random.nextInt(trees.length)].search(
                    subtree, new WorkBudget(1L << random.nextInt(20)), pattern -> {});
            if (!(result instanceof BoundTreeResult.Searched searched)) {
                return false;
            }
            open.addAll(searched.open());
        }
        return true;
    }
}
