package io.roundpack.packing.region;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import io.roundpack.model.HostSupply;
import io.roundpack.model.HostType;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.region.HostQuotas.Quota;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class HostQuotasTest {
    private static final int SHARD_COUNT = 3;

    /** The hosts that stay on then add up over the shards, so no gain of a shard is a loss of the whole placement. */
    @Property(tries = 300, seed = "1")
    void quotasDivideTheRangeThatTheOtherHostsLeave(@ForAll long seed) {
        SeededRandom random = new SeededRandom(seed);
        int maxCount = 1 + random.nextInt(20);
        int minCount = random.nextInt(maxCount + 1);
        HostSupply supply = new HostSupply(
                List.of(new HostType(ImmutableLongArray.of(1), minCount, maxCount)),
                List.of(),
                ImmutableIntArray.of(),
                0);
        List<PricedHost> hosts = new ArrayList<>();
        List<List<PricedHost>> groups = Stream.<List<PricedHost>>generate(ArrayList::new)
                .limit(SHARD_COUNT + 1)
                .toList();
        for (int item = random.nextInt(maxCount + 1); item > 0; item--) {
            PricedHost host = new PricedHost(1, ImmutableIntArray.of(item), ImmutableIntArray.of(0), 0);
            hosts.add(host);
            groups.get(random.nextInt(groups.size())).add(host);
        }
        int otherCount = groups.get(SHARD_COUNT).size();

        List<SortedMap<Integer, Quota>> quotas = HostQuotas.divideHosts(supply, hosts, groups.subList(0, SHARD_COUNT));

        Quota total = new Quota(0, 0);
        int activeCount = otherCount;
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            Quota quota = quotas.get(shard).getOrDefault(1, new Quota(0, 0));
            assertThat(quota.maxCount())
                    .isGreaterThanOrEqualTo(groups.get(shard).size());
            total = total.add(quota);
            activeCount += Math.max(quota.minCount(), groups.get(shard).size());
        }
        assertThat(total).isEqualTo(new Quota(Math.max(0, minCount - otherCount), maxCount - otherCount));
        assertThat(activeCount).isEqualTo(Math.max(minCount, hosts.size()));
    }
}
