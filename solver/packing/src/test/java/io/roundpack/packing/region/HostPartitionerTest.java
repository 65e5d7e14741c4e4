package io.roundpack.packing.region;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableIntArray;
import io.roundpack.model.Instance;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RandomInstances;
import io.roundpack.packing.node.SeededRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class HostPartitionerTest {
    private static final int ITEM_COUNT = 60;
    private static final int HIGHEST_WASTE = PricedHost.encodePrice(0.5);

    @Property(tries = 200, seed = "1")
    void everyHostIsInOneShardAndNoShardIsEmpty(
            @ForAll long seed, @ForAll @IntRange(min = 1, max = 40) int shardCount) {
        Instance instance = RandomInstances.create(seed, ITEM_COUNT, 3, 100, 4);
        SeededRandom random = new SeededRandom(seed);
        List<PricedHost> hosts = new ArrayList<>();
        for (int start = 0; start < ITEM_COUNT; ) {
            int end = Math.min(ITEM_COUNT, start + 1 + random.nextInt(1 + random.nextInt(20)));
            ImmutableIntArray items = ImmutableIntArray.copyOf(IntStream.range(start, end));
            hosts.add(new PricedHost(0, items, items, end == ITEM_COUNT ? HIGHEST_WASTE : random.nextInt(100)));
            start = end;
        }
        HostPartitioner partitioner = new HostPartitioner(instance, random);

        List<List<PricedHost>> clustered = partitioner.clusterHosts(hosts, shardCount);

        List<WarmStart.Column> columns = Stream.generate(() -> new WarmStart.Column(
                        Pattern.of(random.nextInt(ITEM_COUNT), random.nextInt(ITEM_COUNT), random.nextInt(ITEM_COUNT)),
                        random.nextDouble()))
                .limit(20)
                .toList();
        List<List<PricedHost>> linked = partitioner.clusterHosts(
                hosts, shardCount, Optional.of(new WarmStart(columns, new double[ITEM_COUNT])));

        for (List<List<PricedHost>> shards : List.of(clustered, linked, partitioner.stratifyHosts(hosts, shardCount))) {
            assertThat(shards).hasSize(Math.min(shardCount, hosts.size())).noneMatch(List::isEmpty);
            assertThat(shards.stream().flatMap(List::stream)).containsExactlyInAnyOrderElementsOf(hosts);
        }
        assertThat(clustered.get(0)).anyMatch(host -> host.waste() == HIGHEST_WASTE);
    }

    @Test
    void hostsOfAColumnShareAShard() {
        int itemCount = 400;
        List<PricedHost> hosts = IntStream.range(0, itemCount)
                .mapToObj(item -> new PricedHost(0, ImmutableIntArray.of(item), ImmutableIntArray.of(1), 0))
                .toList();
        List<WarmStart.Column> columns = IntStream.range(0, itemCount / 2)
                .mapToObj(item -> new WarmStart.Column(Pattern.of(item, item + itemCount / 2), 1))
                .toList();

        List<List<PricedHost>> shards = new HostPartitioner(
                        RandomInstances.create(1, itemCount, 3, 100, 4), new SeededRandom(1))
                .clusterHosts(hosts, 10, Optional.of(new WarmStart(columns, new double[itemCount])));

        // The first shard takes 40 hosts by their waste, and each of the 8 splits may divide one pair.
        assertThat(IntStream.range(0, itemCount / 2)
                        .filter(item -> shards.stream()
                                .anyMatch(shard ->
                                        shard.containsAll(List.of(hosts.get(item), hosts.get(item + itemCount / 2))))))
                .hasSizeGreaterThanOrEqualTo(itemCount / 2 - 40 - 8);
    }

    @Test
    void columnOfTheMostWastefulHostTakesTheRoomOfAGroup() {
        List<PricedHost> hosts = IntStream.range(0, 3)
                .mapToObj(item -> new PricedHost(0, ImmutableIntArray.of(item), ImmutableIntArray.of(1), 0))
                .toList();
        WarmStart solution = new WarmStart(
                List.of(new WarmStart.Column(Pattern.of(0, 1), 1), new WarmStart.Column(Pattern.of(1, 2), 1)),
                new double[] {1, 0.1, 0.5});

        assertThat(HostLinker.groupHosts(hosts, solution, 2, new SeededRandom(1)))
                .containsExactly(hosts.subList(0, 1), hosts.subList(1, 3));
    }
}
