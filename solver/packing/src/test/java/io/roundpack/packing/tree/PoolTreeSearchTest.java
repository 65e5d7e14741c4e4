package io.roundpack.packing.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.packing.hints.PlannedSplit;
import io.roundpack.packing.hints.PoolRootPart;
import io.roundpack.packing.hints.PoolTreeRecord;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.node.VolumeBound;
import io.roundpack.packing.pool.CutProof;
import io.roundpack.packing.pool.PoolRoot;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.CertificateSink;
import io.roundpack.search.MainTreeResult;
import io.roundpack.search.OpenSubtree;
import io.roundpack.search.Step;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares every node that the pool tree closes with brute force. */
class PoolTreeSearchTest {
    private static final int INSTANCE_COUNT = 600;

    private int innerCertificateCount;
    private int cutCertificateCount;

    @Test
    void closesOnlyNodesThatHaveNoPlacementOnTheTarget() {
        for (int seed = 0; seed < INSTANCE_COUNT; seed++) {
            SeededRandom random = new SeededRandom(seed);
            PackingNode root = new RootTypes(createInstance(random)).getNode();
            TreeNode node = selectNode(root, random);
            int target = computeOptimum(root) - random.nextInt(4) / 3;

            int hostCount = searchTree(root, node, target, random);

            if (computeOptimum(node.getProblem()) <= target) {
                assertThat(hostCount).as("seed %d", seed).isEqualTo(target);
            }
        }
        assertThat(innerCertificateCount).isGreaterThan(20);
        assertThat(cutCertificateCount).isGreaterThan(10);
    }

    @Test
    void cutsProveNoBoundAboveTheOptimum() {
        for (int seed = 0; seed < INSTANCE_COUNT / 3; seed++) {
            SeededRandom random = new SeededRandom(seed);
            PackingNode root = new RootTypes(createInstance(random)).getNode();
            int optimum = computeOptimum(root);
            WorkBudget budget = new WorkBudget(Long.MAX_VALUE / 4);
            PoolRootPart part = PoolRootPart.newBuilder().setTarget(optimum + 1).build();
            PoolTreeRecord tree = PoolRoot.solveRoot(root, WarmStart.createCold(root), part, random, budget);

            Optional<BoundCertificate> certificate = CutProof.createCertificate(root, tree.getRoot(), budget);

            if (certificate.isPresent()) {
                assertThat(certificate.get().getBound()).as("seed %d", seed).isLessThanOrEqualTo(optimum);
                BoundCertificate forged =
                        certificate.get().toBuilder().setBound(optimum + 1).build();
                assertThat(CutProof.createSearcher(root, forged, budget).search(Subtree.ROOT, budget, pattern -> {}))
                        .isInstanceOf(BoundTreeResult.Refuted.class);
                cutCertificateCount += forged.getPrices().getCutsCount() > 0 ? 1 : 0;
            }
        }
        assertThat(cutCertificateCount).isGreaterThan(10);
    }

    @Test
    void plannedPathsFormOneTreeThatOneVisitOpens() {
        int maxLeafCount = 0;
        for (int seed = 0; seed < 10; seed++) {
            SeededRandom random = new SeededRandom(seed);
            long[][] demands = new long[60][];
            Arrays.setAll(
                    demands,
                    item -> IntStream.range(0, 3)
                            .mapToLong(dimension -> 10 + random.nextInt(45))
                            .toArray());
            PackingNode root = new RootTypes(new Instance(new long[] {100, 100, 100}, demands)).getNode();
            WarmStart start = WarmStart.createCold(root);
            int target = VolumeBound.createCertificate(root).getBound() + 2;
            PoolRootPart.Builder part =
                    PoolRootPart.newBuilder().setTarget(target).setPartCount(1);
            PoolTreeRecord.Builder tree =
                    PoolRoot.solveRoot(root, start, part.build(), random, new WorkBudget(Long.MAX_VALUE / 4))
                            .toBuilder();
            tree.getRootBuilder().setLevelGain(0.1);
            Set<PlannedSplit> splits = new LinkedHashSet<>();
            for (int index = 0; index < 12; index++) {
                part.setPartIndex(index).setPartCount(12);
                splits.addAll(PlannedSplits.planPath(root, tree.build(), part.build(), new WorkBudget(100_000_000))
                        .getSplitsList());
            }
            TreeNode rootNode = TreeNode.createRoot(root);
            Incumbent incumbent = new Incumbent(Collections.nCopies(target + 1, Pattern.of(0)), 1);
            PackingTreeSearch search = new PackingTreeSearch(
                    rootNode, () -> start, tree.addAllSplits(splits)::build, incumbent, random, true);
            if (splits.isEmpty()) {
                continue;
            }

            MainTreeResult result =
                    search.search(new OpenSubtree(Subtree.ROOT, 0), new WorkBudget(1), CertificateSink.DISCARD);

            assertThat(splits).extracting(PlannedSplit::getNode).doesNotHaveDuplicates();
            assertThat(result.open()).hasSize(splits.size() + 1);
            assertThat(search.buildPoolSummary().orElseThrow().getOpenGaps().getGapsList())
                    .hasSameSizeAs(result.open());
            for (OpenSubtree leaf : result.open()) {
                TreeNode node = rootNode;
                for (Step step : leaf.subtree().path()) {
                    TypePair pair = TypePair.decodeBranching(step.branching());
                    assertThat(node.getProblem().isFeasible(Pattern.of(pair.first(), pair.second())))
                            .isTrue();
                    node = node.followPath(List.of(step));
                }
            }
            maxLeafCount = Math.max(maxLeafCount, result.open().size());
        }
        assertThat(maxLeafCount).isEqualTo(24);
    }

    /** The pool is for fewer hosts than the incumbent's less one, so its certificates would be too weak. */
    @Test
    void bothChildrenOfASiblingRangeAreClosedAgainstTheIncumbent() {
        for (int seed = 0; seed < 30; seed++) {
            SeededRandom random = new SeededRandom(seed);
            PackingNode root = new RootTypes(createInstance(random)).getNode();
            int optimum = computeOptimum(root);
            WarmStart start = WarmStart.createCold(root);
            PoolRootPart part = PoolRootPart.newBuilder()
                    .setTarget(optimum - 2)
                    .setPartCount(1)
                    .build();
            PoolTreeRecord tree = PoolRoot.solveRoot(root, start, part, random, new WorkBudget(Long.MAX_VALUE / 4));
            Incumbent incumbent = new Incumbent(Collections.nCopies(optimum, Pattern.of(0)), 1);
            TypePair pair = BranchingRule.findCompatiblePair(root).orElseThrow();
            OpenSubtree input = new OpenSubtree(new Subtree(List.of(pair.toStep(0)), 2), 0);

            MainTreeResult result = new PackingTreeSearch(
                            TreeNode.createRoot(root), () -> start, () -> tree, incumbent, random, false)
                    .search(input, new WorkBudget(Long.MAX_VALUE / 4), (path, bound, bytes) -> {});

            assertThat(result.closed()).allMatch(closed -> closed.bound() >= optimum);
            assertThat(result.closed()).allMatch(closed -> closed.subtree().siblingCount() == 1);
            assertThat(result.closed().stream()
                            .map(closed -> closed.subtree().path().get(0).childIndex())
                            .distinct())
                    .containsExactlyInAnyOrder(0, 1);
        }
    }

    /** Takes random steps, also on composites and on types with several copies, which have no marker. */
    private static TreeNode selectNode(PackingNode root, SeededRandom random) {
        TreeNode node = TreeNode.createRoot(root);
        for (int count = random.nextInt(14); count > 0; count--) {
            int first = random.nextInt(node.getProblem().getTypeCount());
            int second = random.nextInt(node.getProblem().getTypeCount());
            if (node.getProblem().isFeasible(Pattern.of(first, second))) {
                TypePair pair = new TypePair(Math.min(first, second), Math.max(first, second));
                node = node.followPath(List.of(pair.toStep(random.nextInt(2))));
            }
        }
        return node;
    }

    /** Returns the host count after a search for {@code target} hosts, with one task for each node in half of the cases. */
    private int searchTree(PackingNode root, TreeNode node, int target, SeededRandom random) {
        ColumnGeneration lp = new ColumnGeneration(root, WarmStart.createCold(root), random);
        // After few iterations the prices are poor, so the core misses patterns and types.
        for (int count = 1 + random.nextInt(30); count > 0; count--) {
            lp.runIteration(0.05, 3, new WorkBudget(Long.MAX_VALUE));
        }
        WarmStart start = lp.createSnapshot(6);
        PoolRootPart part =
                PoolRootPart.newBuilder().setTarget(target).setPartCount(1).build();
        PoolTreeRecord.Builder tree =
                PoolRoot.solveRoot(root, start, part, random, new WorkBudget(Long.MAX_VALUE / 4)).toBuilder();
        assertThat(tree.hasRoot()).isTrue();
        if (random.nextInt(2) == 0) {
            // The core is then only the basis, so nodes must enumerate what their LP lacks.
            tree.getRootBuilder().clearDefinition();
        }
        // A small gap delays the enumeration to inner nodes, and a large gain turns off their cuts.
        tree.getRootBuilder()
                .setCoreGap(tree.getRoot().getCoreGap() / (1 << 2 * random.nextInt(3)))
                .setLevelGain(random.nextInt(2) == 0 ? 1e-3 : 10);
        // The search reads only the incumbent's host count.
        Incumbent incumbent = new Incumbent(Collections.nCopies(target + 1, Pattern.of(0)), target);
        long budget = random.nextInt(2) == 0 ? 1 : Long.MAX_VALUE / 4;
        TreeNode rootNode = TreeNode.createRoot(root);
        Deque<OpenSubtree> frontier = new ArrayDeque<>();
        frontier.push(new OpenSubtree(Subtree.ofNode(node.getPath()), 0));
        while (!frontier.isEmpty() && !incumbent.isOptimal()) {
            MainTreeResult result = new PackingTreeSearch(rootNode, () -> start, tree::build, incumbent, random, true)
                    .search(frontier.pop(), new WorkBudget(budget), (path, bound, bytes) -> {
                        assertThat(computeOptimum(rootNode.followPath(path).getProblem()))
                                .isGreaterThanOrEqualTo(bound);
                        countCertificate(PackingRecords.parseMessage(BoundCertificate.parser(), bytes), path.size());
                    });
            assertThat(result.nodeCount()).as("nodes on a budget of %d", budget).isLessThanOrEqualTo(budget);
            result.open().forEach(frontier::push);
        }
        return incumbent.getHostCount();
    }

    private void countCertificate(BoundCertificate certificate, int depth) {
        innerCertificateCount += certificate.hasPool() && depth > 0 ? 1 : 0;
        cutCertificateCount +=
                certificate.getPool().getFiltersList().stream().anyMatch(filter -> filter.getCutsCount() > 0) ? 1 : 0;
    }

    /** Returns 11 to 15 items that fit two to four to a host, some of them equal or in a conflict group. */
    private static Instance createInstance(SeededRandom random) {
        long[][] demands = new long[11 + random.nextInt(5)][];
        int[][] groups = new int[demands.length][];
        for (int item = 0; item < demands.length; item++) {
            boolean isCopy = item > 0 && random.nextInt(12) == 0;
            demands[item] = isCopy
                    ? demands[item - 1]
                    : IntStream.range(0, 3)
                            .mapToLong(dimension -> 10 + random.nextInt(45))
                            .toArray();
            groups[item] = isCopy ? groups[item - 1] : random.nextInt(6) == 0 ? new int[] {0} : new int[0];
        }
        return new Instance(new long[] {100, 100, 100}, demands, groups);
    }

    private static int computeOptimum(PackingNode node) {
        int[] items = IntStream.range(0, node.getTypeCount())
                .flatMap(type -> IntStream.range(0, node.getCount(type)).map(copy -> type))
                .toArray();
        return countMinHosts(node, items, (1 << items.length) - 1, new HashMap<>());
    }

    private static int countMinHosts(PackingNode node, int[] items, int remaining, Map<Integer, Integer> cache) {
        if (remaining != 0 && !cache.containsKey(remaining)) {
            int first = Integer.numberOfTrailingZeros(remaining);
            cache.put(
                    remaining,
                    1 + fillHost(node, items, remaining ^ 1 << first, new int[] {items[first]}, first, cache));
        }
        return cache.getOrDefault(remaining, 0);
    }

    /** Returns the fewest other hosts over all ways to add items after {@code last} to {@code host}. */
    private static int fillHost(
            PackingNode node, int[] items, int remaining, int[] host, int last, Map<Integer, Integer> cache) {
        int minHostCount = countMinHosts(node, items, remaining, cache);
        int[] extended = Arrays.copyOf(host, host.length + 1);
        for (int item = last + 1; item < items.length; item++) {
            extended[host.length] = items[item];
            if ((remaining >> item & 1) != 0 && node.isFeasible(Pattern.of(extended))) {
                minHostCount =
                        Math.min(minHostCount, fillHost(node, items, remaining ^ 1 << item, extended, item, cache));
            }
        }
        return minHostCount;
    }
}
