package io.roundpack.packing.local;

import static io.roundpack.packing.local.PlantedInstance.assertFeasiblePlacement;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.packing.local.PlantedInstance.Shape;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RandomInstances;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalSearchTest {
    private static final long AMPLE_WORK = 20 * WorkBudget.UNITS_PER_SECOND;

    @Property(tries = 100, seed = "1")
    void returnsOnlyFeasiblePlacementsWithFewerHosts(
            @ForAll long seed,
            @ForAll boolean hugeQuantities,
            @ForAll @IntRange(min = 1, max = 50) int itemCount,
            @ForAll @IntRange(min = 1, max = 12) int dimensionCount,
            @ForAll @IntRange(min = 2, max = 8) int loadSize) {
        PackingNode node = new RootTypes(RandomInstances.create(
                        seed, itemCount, dimensionCount, hugeQuantities ? Long.MAX_VALUE : 16, loadSize))
                .getNode();
        List<Pattern> start = new ArrayList<>();
        for (int type = 0; type < node.getTypeCount(); type++) {
            for (int copy = 0; copy < node.getCount(type); copy++) {
                start.add(Pattern.of(type));
            }
        }
        List<Pattern> patterns = LocalSearch.reduceHosts(node, start, 1, seed, new WorkBudget(300_000L * itemCount))
                .orElse(start);
        assertFeasiblePlacement(node, patterns);
        assertThat(patterns.size() < itemCount)
                .isEqualTo(FirstFitDecreasing.packItems(node).size() < itemCount);
    }

    @ParameterizedTest
    @ValueSource(longs = {1000, 999_999_937, Long.MAX_VALUE})
    void findsExactFitsAtAnyMagnitude(long capacity) {
        assertReachesPlantedHostCount(new Shape(15, 3, 3, capacity, capacity), 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 10})
    void fillsFiveDimensionsToNinetyEightPercentDespiteConflicts(int groupSize) {
        assertReachesPlantedHostCount(new Shape(60, 7, 5, 9800, 10_000), groupSize);
    }

    @Test
    void rejectsAnOverloadOfOneUnitAtTheIntegerLimit() {
        long half = Long.MAX_VALUE / 2;
        PackingNode node = new RootTypes(new Instance(
                        new long[] {Long.MAX_VALUE}, new long[][] {{half}, {half + 1}, {1}}))
                .getNode();
        assertThat(LocalSearch.reduceHosts(node, FirstFitDecreasing.packItems(node), 1, 1, new WorkBudget(5_000_000)))
                .isEmpty();
    }

    @Test
    void completesAPartialPlacementWithMissingAndRepeatedLoads() {
        PlantedInstance planted = new PlantedInstance(3, new Shape(30, 6, 5, 950, 1000), 4);
        List<Pattern> partial =
                new ArrayList<>(planted.rootTypes.groupItems(planted.hosts).subList(0, 20));
        partial.add(partial.get(0));
        partial.addAll(Collections.nCopies(9, Pattern.of()));
        List<Pattern> patterns = LocalSearch.repairPlacement(
                        planted.node,
                        new double[planted.node.getTypeCount()],
                        new double[] {1},
                        partial,
                        new SeededRandom(1),
                        new WorkBudget(AMPLE_WORK))
                .orElseThrow();
        assertFeasiblePlacement(planted.node, patterns);
        assertThat(patterns).hasSizeLessThanOrEqualTo(30);
    }

    @Test
    void respectsBranchingDecisionsAndTypesWithoutCopies() {
        PackingNode node = new RootTypes(new Instance(new long[] {10}, new long[][] {{1}, {2}, {0}, {0}, {0}}))
                .getNode()
                .applyTogether(0, 1)
                .applyApart(2, 2);
        List<Pattern> singles = IntStream.range(0, node.getTypeCount())
                .boxed()
                .flatMap(type -> Collections.nCopies(node.getCount(type), Pattern.of(type)).stream())
                .toList();
        List<Pattern> patterns = LocalSearch.reduceHosts(node, singles, 2, 1, new WorkBudget(5_000_000))
                .orElseThrow();
        assertFeasiblePlacement(node, patterns);
        assertThat(patterns).hasSize(3);
    }

    @Test
    void stopsSoonAfterTheBudgetIsExhausted() {
        PackingNode node = new PlantedInstance(4, new Shape(50, 6, 5, 1000, 1000), 1).node;
        WorkBudget budget = new WorkBudget(100_000_000);
        assertThat(LocalSearch.reduceHosts(node, FirstFitDecreasing.packItems(node), 49, 1, budget)
                        .orElseThrow())
                .hasSizeGreaterThan(49);
        assertThat(budget.getUsed()).isBetween(100_000_000L, 102_000_000L);
    }

    @ParameterizedTest
    @ValueSource(ints = {16, 32})
    void resultDoesNotDependOnVectorWidth(int vectorBytes) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--add-modules=jdk.incubator.vector",
                        "-XX:MaxVectorSize=" + vectorBytes,
                        "-cp",
                        System.getProperty("java.class.path"),
                        FixedSearch.class.getName())
                .redirectErrorStream(true)
                .start();
        String expected = FixedSearch.describeResult();
        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains(expected);
        assertThat(process.waitFor()).isZero();
    }

    private static void assertReachesPlantedHostCount(Shape shape, int groupSize) {
        PackingNode node = new PlantedInstance(1, shape, groupSize).node;
        List<Pattern> patterns = LocalSearch.reduceHosts(
                        node, FirstFitDecreasing.packItems(node), shape.hostCount(), 1, new WorkBudget(AMPLE_WORK))
                .orElseThrow();
        assertFeasiblePlacement(node, patterns);
        assertThat(patterns).hasSize(shape.hostCount());
    }

    /** A search that runs both methods. */
    static final class FixedSearch {
        private FixedSearch() {}

        public static void main(String[] arguments) {
            System.out.println(describeResult());
        }

        static String describeResult() {
            PackingNode node = new PlantedInstance(5, new Shape(40, 6, 5, 9800, 10_000), 3).node;
            WorkBudget budget = new WorkBudget(100_000_000);
            return LocalSearch.reduceHosts(node, FirstFitDecreasing.packItems(node), 39, 7, budget) + " after "
                    + budget.getUsed() + " units";
        }
    }
}
