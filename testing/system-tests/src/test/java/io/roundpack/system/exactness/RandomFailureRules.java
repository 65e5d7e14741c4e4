package io.roundpack.system.exactness;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import io.roundpack.model.FailureRules;
import io.roundpack.model.FailureRules.ListedHost;
import io.roundpack.model.HostSupply;
import io.roundpack.model.HostType;
import io.roundpack.model.IndexSet;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Workload;
import io.roundpack.records.packing.FinalHostsRecord;
import io.roundpack.records.packing.ProblemRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws tiny instances with spread groups and restarts, on identical or mixed hosts, with and without headroom, pins and costs. */
final class RandomFailureRules {
    private static final long CAPACITY = 12;
    private static final int PIN_GROUP = 0;
    private static final int CONFLICT_GROUP = 1;
    private static final Set<Integer> SPREAD_GROUPS = Set.of(2, 3);

    private RandomFailureRules() {}

    static Instance generateInstance(Random random) {
        int typeCount = random.nextInt(3) == 0 ? 0 : 2 + random.nextInt(2);
        int maxCost = random.nextInt(5) == 0 ? 3 : 1;
        List<HostType> types = Stream.generate(() -> new HostType(
                        ImmutableLongArray.copyOf(random.longs(2, 7, CAPACITY + 1)),
                        0,
                        1 + random.nextInt(3),
                        1 + random.nextInt(maxCost)))
                .limit(typeCount)
                .toList();
        int[] typeByHost = typeCount == 0
                ? new int[random.nextInt(7)]
                : IntStream.range(0, typeCount)
                        .flatMap(type -> IntStream.generate(() -> type + 1)
                                .limit(types.get(type).maxCount()))
                        .toArray();
        boolean toleratesFailure = random.nextInt(4) > 0;
        long[] headrooms =
                random.nextBoolean() ? new long[2] : random.longs(2, 0, 4).toArray();
        List<IndexSet> restrictions = new ArrayList<>();
        IntStream.range(1, 2 << typeCount)
                .filter(mask -> mask % 2 == 0)
                .forEach(mask -> restrictions.add(IndexSet.copyOf(BitSet.valueOf(new long[] {mask}))));

        int itemCount = random.nextInt(1, 8);
        long[][] demands = Stream.generate(() -> random.longs(2, 0, 8).toArray())
                .limit(itemCount)
                .toArray(long[][]::new);
        int[][] groups = new int[itemCount][];
        int[] restrictionByItem = new int[itemCount];
        int[] pinnedHosts = new int[itemCount];
        BitSet requiredHosts = new BitSet();
        for (int item = 0; item < itemCount; item++) {
            boolean isPinned = item < typeByHost.length && random.nextInt(8) == 0;
            pinnedHosts[item] = isPinned ? item : Workload.NO_HOST;
            requiredHosts.set(item, isPinned);
            groups[item] = isPinned
                    ? new int[] {PIN_GROUP}
                    : IntStream.rangeClosed(CONFLICT_GROUP, 3)
                            .filter(group -> random.nextInt(6) == 0)
                            .toArray();
            if (typeCount > 0) {
                restrictionByItem[item] = isPinned
                        ? 1 << (typeByHost[item] - 1)
                        : random.nextInt(4) == 0 ? 1 + random.nextInt(restrictions.size()) : 0;
            }
        }
        List<ListedHost> hosts = new ArrayList<>();
        for (int type : typeByHost) {
            boolean isKeptOn = typeCount > 0 && random.nextInt(10) == 0;
            requiredHosts.set(hosts.size(), isKeptOn || requiredHosts.get(hosts.size()));
            long[] capacities = type == 0
                    ? new long[] {CAPACITY, CAPACITY}
                    : types.get(type - 1).capacities().toArray();
            hosts.add(new ListedHost(
                    type,
                    random.nextInt(Math.min(4, typeByHost.length)),
                    isKeptOn,
                    addHeadrooms(capacities, headrooms, toleratesFailure)));
        }
        List<HostType> requiredTypes = IntStream.range(0, typeCount)
                .mapToObj(index -> new HostType(
                        types.get(index).capacities(),
                        (int) requiredHosts.stream()
                                .filter(host -> typeByHost[host] == index + 1)
                                .count(),
                        types.get(index).maxCount(),
                        types.get(index).cost()))
                .toList();
        long[] capacities = {CAPACITY, CAPACITY};
        HostSupply supply = new HostSupply(
                requiredTypes,
                restrictions,
                ImmutableIntArray.copyOf(restrictionByItem),
                random.nextInt(8) == 0 ? random.nextInt(typeByHost.length + 1) : 0);
        return new Instance(capacities, demands, groups, supply)
                .withFailureRules(new FailureRules(
                        hosts,
                        addHeadrooms(capacities, headrooms, toleratesFailure),
                        SPREAD_GROUPS,
                        ImmutableIntArray.copyOf(pinnedHosts),
                        ImmutableIntArray.of(),
                        Map.of()));
    }

    private static ImmutableLongArray addHeadrooms(long[] capacities, long[] headrooms, boolean toleratesFailure) {
        long[] sums = new long[toleratesFailure ? capacities.length : 0];
        Arrays.setAll(sums, dimension -> capacities[dimension] + headrooms[dimension]);
        return ImmutableLongArray.copyOf(sums);
    }

    /** Confines about a third of the unpinned items to random listed hosts, which does not bind their restarts. */
    static Instance confineItems(Instance instance, Random random) {
        FailureRules rules = instance.getFailureRules().orElseThrow();
        ProblemRecord.Builder record = PackingRecords.toRecord(instance).toBuilder();
        for (int item = 0; item < instance.getItemCount(); item++) {
            if (rules.getPinnedHost(item) == Workload.NO_HOST && random.nextInt(3) == 0) {
                FinalHostsRecord.Builder finalHosts =
                        record.getFailureRulesBuilder().addFinalHostsBuilder().addItems(item);
                IntStream.range(0, rules.getListedCount())
                        .filter(host -> random.nextBoolean())
                        .forEach(finalHosts::addHosts);
            }
        }
        return PackingRecords.toInstance(record.build());
    }

    /** Stops about a third of the unpinned items. Most of these need only the last dimension, and some none. */
    static Instance stopItems(Instance instance, Random random) {
        FailureRules rules = instance.getFailureRules().orElseThrow();
        ProblemRecord.Builder record = PackingRecords.toRecord(instance).toBuilder();
        for (int item = 0; item < instance.getItemCount(); item++) {
            if (rules.getPinnedHost(item) == Workload.NO_HOST && random.nextInt(3) == 0) {
                record.getFailureRulesBuilder().addStoppedItems(item);
                record.getItemsBuilder(item)
                        .setDemands(0, 0)
                        .setDemands(1, random.nextInt(4) == 0 ? 0 : instance.getDemand(item, 1));
            }
        }
        return PackingRecords.toInstance(record.build());
    }
}
