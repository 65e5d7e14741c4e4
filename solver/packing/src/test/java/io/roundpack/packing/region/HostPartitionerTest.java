package io.roundpack.packing.region;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableIntArray;
import io.roundpack.model.Instance;
import io.roundpack.packing.node.RandomInstances;
import io.roundpack.packing.node.SeededRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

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

        for (List<List<PricedHost>> shards : List.of(clustered, partitioner.stratifyHosts(hosts, shardCount))) {
            assertThat(shards).hasSize(Math.min(shardCount, hosts.size())).noneMatch(List::isEmpty);
            assertThat(shards.stream().flatMap(List::stream)).containsExactlyInAnyOrderElementsOf(hosts);
        }
        assertThat(clustered.get(0)).anyMatch(host -> host.waste() == HIGHEST_WASTE);
    }
}
