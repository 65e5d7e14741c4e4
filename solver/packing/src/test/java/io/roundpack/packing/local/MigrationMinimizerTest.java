package io.roundpack.packing.local;

import static io.roundpack.packing.local.PlantedInstance.assertFeasiblePlacement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.roundpack.model.Instance;
import io.roundpack.packing.local.PlantedInstance.Shape;
import io.roundpack.packing.node.RandomInstances;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MigrationMinimizerTest {
    private static final long WORK = 500_000_000;

    @Property(tries = 150)
    void staysFeasibleOnNoMoreHostsWhateverTheCurrentPlacement(
            @ForAll long seed,
            @ForAll boolean hugeQuantities,
            @ForAll @IntRange(min = 1, max = 40) int itemCount,
            @ForAll @IntRange(max = 30) int currentHostCount,
            @ForAll @IntRange(max = 5_000_000) int work) {
        Instance instance = RandomInstances.create(seed, itemCount, 3, hugeQuantities ? Long.MAX_VALUE : 20, 4);
        RootTypes rootTypes = new RootTypes(instance);
        int[] placement = rootTypes.assignItems(FirstFitDecreasing.packItems(rootTypes.getNode()));
        SeededRandom random = new SeededRandom(seed);
        int[] currentHosts = IntStream.generate(() -> random.nextInt(currentHostCount + 1) - 1)
                .limit(itemCount)
                .toArray();
        int[] vmCounts =
                IntStream.generate(() -> 1 + random.nextInt(3)).limit(itemCount).toArray();

        int[] hosts = MigrationMinimizer.minimizeMigrations(
                instance, vmCounts, currentHosts, placement, new WorkBudget(work));

        assertFeasiblePlacement(rootTypes.getNode(), rootTypes.groupItems(hosts));
        assertThat(countHosts(hosts)).isLessThanOrEqualTo(countHosts(placement));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, WORK})
    void movesNothingWhenTheCurrentPlacementIsFeasibleAndOptimal(long work) {
        PlantedInstance planted = new PlantedInstance(1, new Shape(20, 8, 3, 960, 1000), 3);
        int[] currentHosts =
                Arrays.stream(planted.hosts).map(host -> 3 * host + 1).toArray();
        int[] placement = solveFromScratch(planted.instance, 20);
        assertThat(MigrationMinimizer.minimizeMigrations(
                        planted.instance,
                        repeatValue(1, placement.length),
                        currentHosts,
                        placement,
                        new WorkBudget(work)))
                .isEqualTo(currentHosts);
    }

    @Test
    void movesTwoSingleVmsRatherThanOneGroupOfFive() {
        Instance instance = new Instance(new long[] {10}, new long[][] {{4}, {2}, {3}});
        int[] hosts = MigrationMinimizer.minimizeMigrations(
                instance, new int[] {5, 1, 1}, new int[] {1, 0, 0}, new int[] {0, 0, 0}, new WorkBudget(WORK));
        assertThat(hosts).containsExactly(1, 1, 1);
    }

    @Test
    void separatesConflictingVmsWithOneMove() {
        Instance instance =
                new Instance(new long[] {10}, new long[][] {{1}, {2}, {3}, {4}}, new int[][] {{0}, {0}, {}, {}});
        int[] hosts = minimizeMoves(instance, new int[4], new int[] {0, 1, 0, 1});
        assertThat(hosts[0]).isNotEqualTo(hosts[1]);
        assertThat(hosts).containsExactlyInAnyOrder(0, 0, 0, 1);
    }

    @Test
    void movesAtMostFivePercentAfterAOnePercentChange() {
        Instance yesterday = new PlantedInstance(2, new Shape(40, 12, 2, 99_000, 100_000), 1).instance;
        int[] currentHosts = solveFromScratch(yesterday, 40);
        Instance today = addNoise(yesterday);
        assertThat(countOverloadedHosts(today, currentHosts)).isPositive();

        int[] hosts = minimizeMoves(today, currentHosts, solveFromScratch(today, 40));

        assertThat(countOverloadedHosts(today, hosts)).isZero();
        assertThat(IntStream.range(0, hosts.length).filter(item -> hosts[item] != currentHosts[item]))
                .hasSizeLessThanOrEqualTo(hosts.length / 20);
    }

    @Test
    void spreadsHeadroomWhenNoVmHasACurrentHost() {
        Instance instance = new PlantedInstance(3, new Shape(60, 10, 2, 99_000, 100_000), 1).instance;
        int[] placement = solveFromScratch(instance, 60);
        int[] balanced = minimizeMoves(instance, repeatValue(-1, placement.length), placement);
        assertThat(countOverloadedHosts(instance, balanced)).isZero();
        assertThat(countOverloadedHosts(addNoise(instance), balanced))
                .isLessThan(countOverloadedHosts(addNoise(instance), placement) / 2);
    }

    @Test
    void rejectsArraysOfAnotherLength() {
        Instance instance = new Instance(new long[] {10}, new long[][] {{1}, {2}});
        assertThatIllegalArgumentException()
                .isThrownBy(() -> minimizeMoves(instance, new int[1], new int[2]))
                .withMessageContaining("currentHosts.length (1)");
    }

    private static int[] minimizeMoves(Instance instance, int[] currentHosts, int[] placement) {
        return MigrationMinimizer.minimizeMigrations(
                instance, repeatValue(1, placement.length), currentHosts, placement, new WorkBudget(WORK));
    }

    private static int[] solveFromScratch(Instance instance, int hostCount) {
        RootTypes rootTypes = new RootTypes(instance);
        return rootTypes.assignItems(
                LocalSearch.completePlacement(rootTypes.getNode(), List.of(), hostCount, 1, new WorkBudget(10 * WORK))
                        .orElseThrow());
    }

    /** Changes every demand by up to 1% in either direction. */
    private static Instance addNoise(Instance instance) {
        SeededRandom random = new SeededRandom(9);
        long[][] demands = new long[instance.getItemCount()][];
        Arrays.setAll(
                demands,
                item -> Arrays.stream(instance.copyDemands(item))
                        .map(demand -> Math.round(demand * (0.99 + 0.02 * random.nextDouble())))
                        .toArray());
        return new Instance(instance.copyCapacities(), demands);
    }

    private static long countOverloadedHosts(Instance instance, int[] hosts) {
        RootTypes rootTypes = new RootTypes(instance);
        return rootTypes.groupItems(hosts).stream()
                .filter(load -> !rootTypes.getNode().isFeasible(load))
                .count();
    }

    private static long countHosts(int[] hosts) {
        return Arrays.stream(hosts).distinct().count();
    }

    private static int[] repeatValue(int value, int count) {
        return IntStream.range(0, count).map(index -> value).toArray();
    }
}
