package io.roundpack.packing.region;

import com.google.common.collect.Streams;
import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Placement;
import io.roundpack.packing.hints.PricedPlacementRecord;
import io.roundpack.packing.hints.ShardInput;
import io.roundpack.packing.hints.ShardOutput;
import io.roundpack.packing.lp.StayRows;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The standalone task of one shard. It translates between the ids of the whole instance and those of {@link ShardSearch}. */
public final class ShardTask {
    /** For decoding and encoding. */
    private static final long WORK_PER_DEMAND = 400;

    /** The other tasks of a {@link PinnedShard} may move its restricted items. */
    private static final double PINNED_TASK_SHARE = 0.85;

    private final ShardInput input;
    private final Instance instance;

    /** A shard's hosts, with the item ids and host types of its input's placement. */
    private record Result(List<PricedHost> hosts, double estimate) {}

    private ShardTask(ShardInput input) {
        this.input = input;
        instance = PackingRecords.toInstance(input.getProblem());
    }

    /** Implements {@link io.roundpack.search.StandaloneFunction} for a serialized {@link ShardInput}. */
    public static ByteString runTask(ByteString input, long seed, WorkBudget budget) {
        return solveShard(PackingRecords.parseMessage(ShardInput.parser(), input), new SeededRandom(seed), budget)
                .toByteString();
    }

    static ShardOutput solveShard(ShardInput input, SeededRandom random, WorkBudget budget) {
        return new ShardTask(input).computeOutput(random, budget);
    }

    /** Returns {@code hosts}, which hold all items of {@code types}, with the waste that they have by volume. */
    static List<PricedHost> priceByVolume(RootTypes types, List<PricedHost> hosts) {
        List<Pattern> patterns = hosts.stream()
                .map(host -> Pattern.of(
                                host.items().stream().map(types::getType).toArray())
                        .withHostType(host.type()))
                .toList();
        ShardSearch search = new ShardSearch(types.getNode(), patterns, null, new SeededRandom(0));
        search.computeVolumePrices();
        return Streams.zip(
                        hosts.stream(),
                        patterns.stream(),
                        (host, pattern) -> new PricedHost(
                                host.type(),
                                host.items(),
                                ImmutableIntArray.copyOf(host.items().stream()
                                        .map(item -> PricedHost.encodePrice(search.getPrice(types.getType(item))))),
                                PricedHost.encodePrice(search.computeWaste(pattern))))
                .toList();
    }

    private ShardOutput computeOutput(SeededRandom random, WorkBudget budget) {
        budget.charge(WORK_PER_DEMAND * instance.getItemCount() * instance.getDimensionCount());
        Result result = PinnedShard.isSuitable(input, instance) && random.nextDouble() < PINNED_TASK_SHARE
                ? searchPinnedShard(random, budget)
                : searchPlacement(random, budget);
        Placement placement = toPlacement(result.hosts);
        // The driver checks the merged placement too, but a failure there would stop the run instead of one task.
        placement.findViolation(instance).ifPresent(violation -> {
            throw new IllegalStateException(
                    "The placement of shard " + input.getIndex() + " is infeasible: " + violation + ".");
        });
        return ShardOutput.newBuilder()
                .setIndex(input.getIndex())
                .setPlacement(PricedHost.toRecord(result.hosts))
                .setObjective(placement.computeObjective(instance))
                .setEstimate(result.estimate)
                .setWork(budget.getUsed())
                .setRoundWork(input.getRoundWork())
                .build();
    }

    private Result searchPlacement(SeededRandom random, WorkBudget budget) {
        RootTypes types = RootTypes.separateOrigins(instance, input.getProblem().getCurrentHostsList());
        StayRows stays =
                input.getHostPrice() > 0 ? StayRows.create(input.getProblem(), types, 1 / input.getHostPrice()) : null;
        ShardSearch search = new ShardSearch(types.getNode(), decodePatterns(types), stays, random);
        search.searchPlacement(decodePrices(types), budget);
        return new Result(encodeHosts(types, search), search.getEstimate());
    }

    /** The reduced shard may count a pinned host for one that must stay on, so its result can be worse than the input. */
    private Result searchPinnedShard(SeededRandom random, WorkBudget budget) {
        PinnedShard pinned = new PinnedShard(input);
        Result reduced = new ShardTask(pinned.createReducedInput()).searchPlacement(random, budget);
        List<PricedHost> hosts = pinned.expandHosts(reduced.hosts);
        List<PricedHost> start = PricedHost.fromRecord(input.getPlacement());
        return toPlacement(hosts).computeObjective(instance)
                        <= toPlacement(start).computeObjective(instance)
                ? new Result(hosts, reduced.estimate)
                : searchPlacement(random, budget);
    }

    private Placement toPlacement(List<PricedHost> hosts) {
        Map<Integer, Integer> hostByItemId = new HashMap<>();
        for (int host = 0; host < hosts.size(); host++) {
            for (int itemId : hosts.get(host).items().toArray()) {
                hostByItemId.put(itemId, host);
            }
        }
        return new Placement(
                input.getPlacement().getItemsList().stream()
                        .mapToInt(hostByItemId::get)
                        .toArray(),
                host -> Collections.binarySearch(
                        input.getHostTypesList(), hosts.get(host).type()));
    }

    private List<Pattern> decodePatterns(RootTypes types) {
        PricedPlacementRecord placement = input.getPlacement();
        int[] hostTypes = Ints.toArray(input.getHostTypesList());
        List<Pattern> patterns = new ArrayList<>();
        for (int host = 0, start = 0; host < placement.getSizesCount(); host++) {
            int end = start + placement.getSizes(host);
            patterns.add(
                    Pattern.of(IntStream.range(start, end).map(types::getType).toArray())
                            .withHostType(Arrays.binarySearch(hostTypes, placement.getHostTypes(host))));
            start = end;
        }
        return patterns;
    }

    /** Returns the mean price of the items of each type, or no prices if a host has none. */
    private double[] decodePrices(RootTypes types) {
        PricedPlacementRecord placement = input.getPlacement();
        if (placement.getWastesList().contains(PricedHost.UNPRICED)) {
            return new double[0];
        }
        double[] prices = new double[types.getNode().getTypeCount()];
        for (int item = 0; item < placement.getPricesCount(); item++) {
            int type = types.getType(item);
            prices[type] += placement.getPrices(item)
                    * PricedHost.PRICE_UNIT
                    / types.getNode().getCount(type);
        }
        return prices;
    }

    private List<PricedHost> encodeHosts(RootTypes types, ShardSearch search) {
        List<Pattern> patterns = search.getHosts();
        int[] hostByItem = types.assignItems(patterns);
        List<ImmutableIntArray.Builder> itemsByHost = Stream.generate(ImmutableIntArray::builder)
                .limit(patterns.size())
                .toList();
        for (int item = 0; item < hostByItem.length; item++) {
            itemsByHost.get(hostByItem[item]).add(item);
        }
        List<PricedHost> hosts = new ArrayList<>();
        for (int host = 0; host < patterns.size(); host++) {
            ImmutableIntArray items = itemsByHost.get(host).build();
            hosts.add(new PricedHost(
                    input.getHostTypes(patterns.get(host).getHostType()),
                    ImmutableIntArray.copyOf(items.stream().map(input.getPlacement()::getItems)),
                    ImmutableIntArray.copyOf(
                            items.stream().map(item -> PricedHost.encodePrice(search.getPrice(types.getType(item))))),
                    PricedHost.encodePrice(search.computeWaste(patterns.get(host)))));
        }
        return hosts;
    }
}
