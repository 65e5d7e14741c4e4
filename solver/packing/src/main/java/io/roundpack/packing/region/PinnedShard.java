package io.roundpack.packing.region;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Longs;
import io.roundpack.model.HostSupply;
import io.roundpack.model.Instance;
import io.roundpack.packing.hints.ShardInput;
import io.roundpack.records.packing.HostTypeRecord;
import io.roundpack.records.packing.ItemRecord;
import io.roundpack.records.packing.ProblemRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * A shard whose restricted items stay on their hosts. Many distinct restrictions make nearly every host a type of its own, which no
 * LP can price, while a restricted item has hardly another host in its shard. With those items pinned, the hosts of one size and
 * cost are interchangeable again.
 */
final class PinnedShard {
    private static final int MIN_TYPE_COUNT = 32;
    private static final int MIN_TYPES_PER_SIZE = 4;

    private final ShardInput input;

    /** By capacities and cost, the host types of the input's problem. Each entry is one host type of the reduced problem. */
    private final Map<HostTypeRecord, List<Integer>> typesBySize = new LinkedHashMap<>();

    /** By reduced item, the positions in the input of its items. */
    private final List<List<Integer>> members = new ArrayList<>();

    /** By reduced item, the type in the input's problem of the host to which it is pinned, or {@link HostSupply#UNLIMITED_TYPE}. */
    private final List<Integer> pinnedTypes = new ArrayList<>();

    PinnedShard(ShardInput input) {
        this.input = input;
        for (int type = 1; type <= input.getProblem().getHostTypesCount(); type++) {
            typesBySize
                    .computeIfAbsent(toSize(getType(type)), unused -> new ArrayList<>())
                    .add(type);
        }
    }

    private HostTypeRecord getType(int type) {
        return input.getProblem().getHostTypes(type - 1);
    }

    private static HostTypeRecord toSize(HostTypeRecord type) {
        return type.toBuilder().clearMinCount().clearMaxCount().build();
    }

    /** Returns whether pins remove most host types of {@code problem}, and leave most items of its {@code instance} free. */
    static boolean isSuitable(ProblemRecord problem, Instance instance) {
        int typeCount = problem.getHostTypesCount();
        return typeCount >= MIN_TYPE_COUNT
                && typeCount
                        >= MIN_TYPES_PER_SIZE
                                * problem.getHostTypesList().stream()
                                        .map(PinnedShard::toSize)
                                        .distinct()
                                        .count()
                && 2
                                * IntStream.range(0, instance.getItemCount())
                                        .filter(item -> instance.getHostSupply().getRestriction(item)
                                                == HostSupply.UNRESTRICTED)
                                        .count()
                        > instance.getItemCount();
    }

    /** A shard that has added hosts must move its restricted items, to leave those. */
    static boolean isSuitable(ShardInput input, Instance instance) {
        return input.getMayPinItems()
                && isSuitable(input.getProblem(), instance)
                && !input.getPlacement().getHostTypesList().contains(HostSupply.UNLIMITED_TYPE);
    }

    /** Returns the reduced shard, in which the restricted items of each host are one item. Call it once. */
    ShardInput createReducedInput() {
        ProblemRecord.Builder problem =
                ProblemRecord.newBuilder().addAllCapacities(input.getProblem().getCapacitiesList());
        int[] sizeByType = new int[input.getHostTypesCount()];
        typesBySize.forEach((size, types) -> {
            problem.addHostTypes(size.toBuilder()
                    .setMinCount(types.stream()
                            .mapToInt(type -> getType(type).getMinCount())
                            .sum())
                    .setMaxCount(types.stream()
                            .mapToInt(type -> getType(type).getMaxCount())
                            .sum()));
            problem.addRestrictionsBuilder().addHostTypes(problem.getHostTypesCount());
            types.forEach(type -> sizeByType[type] = problem.getHostTypesCount());
        });
        int pinGroup = input.getProblem().getItemsList().stream()
                        .flatMap(item -> item.getConflictGroupsList().stream())
                        .reduce(-1, Math::max)
                + 1;
        List<PricedHost> hosts = new ArrayList<>();
        int position = 0;
        for (PricedHost host : PricedHost.fromRecord(input.getPlacement())) {
            int type = Collections.binarySearch(input.getHostTypesList(), host.type());
            int firstItem = members.size();
            List<Integer> restricted = new ArrayList<>();
            for (int end = position + host.items().length(); position < end; position++) {
                ItemRecord item = input.getProblem().getItems(position);
                if (item.getRestriction() == HostSupply.UNRESTRICTED) {
                    addItem(problem, item, List.of(position), HostSupply.UNLIMITED_TYPE);
                } else {
                    restricted.add(position);
                }
            }
            if (!restricted.isEmpty()) {
                addItem(problem, mergeItems(restricted, pinGroup, sizeByType[type]), restricted, type);
            }
            ImmutableIntArray items = ImmutableIntArray.copyOf(IntStream.range(firstItem, members.size()));
            hosts.add(new PricedHost(
                    sizeByType[type],
                    items,
                    ImmutableIntArray.copyOf(items.stream().map(this::sumPrices)),
                    host.waste()));
        }
        return input.toBuilder()
                .setProblem(problem)
                .setPlacement(PricedHost.toRecord(hosts))
                .clearHostTypes()
                .addAllHostTypes(
                        IntStream.rangeClosed(0, typesBySize.size()).boxed().toList())
                .build();
    }

    private void addItem(ProblemRecord.Builder problem, ItemRecord item, List<Integer> positions, int pinnedType) {
        problem.addItems(item);
        members.add(positions);
        pinnedTypes.add(pinnedType);
    }

    /** The items share a host, so their demands cannot overflow. */
    private ItemRecord mergeItems(List<Integer> positions, int pinGroup, int restriction) {
        long[] demands = new long[input.getProblem().getCapacitiesCount()];
        SortedSet<Integer> groups = new TreeSet<>(List.of(pinGroup));
        for (ItemRecord item : Lists.transform(positions, input.getProblem()::getItems)) {
            for (int dimension = 0; dimension < demands.length; dimension++) {
                demands[dimension] += item.getDemands(dimension);
            }
            groups.addAll(item.getConflictGroupsList());
        }
        return ItemRecord.newBuilder()
                .addAllDemands(Longs.asList(demands))
                .addAllConflictGroups(groups)
                .setRestriction(restriction)
                .build();
    }

    private int sumPrices(int reducedItem) {
        return members.get(reducedItem).stream()
                .mapToInt(input.getPlacement()::getPrices)
                .sum();
    }

    /** Converts a feasible placement of the reduced shard, without added hosts, to the item ids and host types of the whole instance. */
    List<PricedHost> expandHosts(List<PricedHost> hosts) {
        int[] types = hosts.stream()
                .mapToInt(host -> host.items().stream().map(pinnedTypes::get).reduce(0, Math::max))
                .toArray();
        List<Deque<Integer>> freeHostsBySize = listFreeHosts(types);
        List<PricedHost> expanded = new ArrayList<>();
        for (PricedHost host : hosts) {
            int type = types[expanded.size()] != HostSupply.UNLIMITED_TYPE
                    ? types[expanded.size()]
                    : freeHostsBySize.get(host.type() - 1).remove();
            ImmutableIntArray.Builder items = ImmutableIntArray.builder();
            ImmutableIntArray.Builder prices = ImmutableIntArray.builder();
            for (int index = 0; index < host.items().length(); index++) {
                List<Integer> positions = members.get(host.items().get(index));
                long previousPrice = sumPrices(host.items().get(index)) + (long) positions.size();
                for (int position : positions) {
                    items.add(input.getPlacement().getItems(position));
                    prices.add((int) (host.prices().get(index)
                            * (input.getPlacement().getPrices(position) + 1L)
                            / previousPrice));
                }
            }
            expanded.add(new PricedHost(input.getHostTypes(type), items.build(), prices.build(), host.waste()));
        }
        return expanded;
    }

    /** Returns for each size the type of each host that is not among {@code usedTypes}. The hosts that must stay on come first. */
    private List<Deque<Integer>> listFreeHosts(int[] usedTypes) {
        int[] usedCounts = new int[input.getHostTypesCount()];
        IntStream.of(usedTypes).forEach(type -> usedCounts[type]++);
        List<Deque<Integer>> freeHostsBySize = new ArrayList<>();
        for (List<Integer> types : typesBySize.values()) {
            Deque<Integer> freeHosts = new ArrayDeque<>();
            for (int type : types) {
                for (int count = usedCounts[type]; count < getType(type).getMaxCount(); count++) {
                    if (count < getType(type).getMinCount()) {
                        freeHosts.addFirst(type);
                    } else {
                        freeHosts.addLast(type);
                    }
                }
            }
            freeHostsBySize.add(freeHosts);
        }
        return freeHostsBySize;
    }
}
