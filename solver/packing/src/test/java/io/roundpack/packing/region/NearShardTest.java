package io.roundpack.packing.region;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.packing.lp.StayRows;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shards that pay for moves. */
class NearShardTest {
    private static final long CAPACITY = 10_000;
    private static final long BUDGET = WorkBudget.UNITS_PER_SECOND / 5;

    private record Shard(PackingNode node, StayRows stays, List<Pattern> start) {}

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void denseShardCollectsItsFreeCapacityOnOneHostWithFewMoves(int seed) {
        Shard shard = createShard(seed, 1200, 60, 600);
        double volume = shard.node.computeVolumes()[0];

        List<Pattern> hosts = searchHosts(shard, seed);

        assertThat(hosts).allMatch(shard.node::isFeasible).hasSize((int) Math.ceil(volume));
        assertThat(listTypes(hosts)).isEqualTo(listTypes(shard.start));
        assertThat(shard.stays.countMoves(hosts)).isLessThan(1200 * 3 / 5);
        long minLoad = hosts.stream()
                .mapToLong(host -> Arrays.stream(host.toArray())
                        .mapToLong(type -> shard.node.getDemand(type, 0))
                        .sum())
                .min()
                .orElseThrow();
        assertThat((double) minLoad / CAPACITY).isLessThan(volume % 1 + 0.1);
    }

    private static int[] listTypes(List<Pattern> hosts) {
        return hosts.stream()
                .flatMapToInt(host -> Arrays.stream(host.toArray()))
                .sorted()
                .toArray();
    }

    /** The first dimension binds, and every tenth item is in a conflict group of four. */
    private static Shard createShard(int seed, int itemCount, int hostCount, int maxDemand) {
        Random random = new Random(seed);
        Instance instance = new Instance(
                new long[] {CAPACITY, 2 * CAPACITY},
                IntStream.range(0, itemCount)
                        .mapToObj(item ->
                                random.longs(2, maxDemand / 6, maxDemand).toArray())
                        .toArray(long[][]::new),
                IntStream.range(0, itemCount)
                        .mapToObj(item -> item % 10 == 0 ? new int[] {item / 40} : new int[0])
                        .toArray(int[][]::new));
        ProblemRecord.Builder builder = PackingRecords.toRecord(instance).toBuilder();
        IntStream.range(0, itemCount).forEach(item -> builder.addCurrentHosts(item % hostCount));
        ProblemRecord problem = builder.build();
        RootTypes types = RootTypes.separateOrigins(instance, problem.getCurrentHostsList());
        return new Shard(
                types.getNode(),
                StayRows.create(problem, types, 1.0 / 250),
                CurrentPlacement.repairPatterns(problem, types));
    }

    private static List<Pattern> searchHosts(Shard shard, int seed) {
        ShardSearch search = new ShardSearch(shard.node, shard.start, shard.stays, new SeededRandom(seed));
        search.searchPlacement(new double[0], new WorkBudget(BUDGET));
        return search.getHosts();
    }
}
