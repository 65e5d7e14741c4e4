package io.roundpack.packing.region;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Placement;
import io.roundpack.packing.hints.PricedPlacementRecord;
import io.roundpack.packing.hints.ShardInput;
import io.roundpack.packing.hints.ShardOutput;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The standalone task of one shard. It translates between the ids of the whole instance and those of {@link ShardSearch}. */
public final class ShardTask {
    /** For decoding and encoding. */
    private static final long WORK_PER_DEMAND = 400;

    private final ShardInput input;
    private final Instance instance;
    private final RootTypes types;

    private ShardTask(ShardInput input) {
        this.input = input;
        instance = PackingRecords.toInstance(input.getProblem());
        types = new RootTypes(instance);
    }

    /** Implements {@link io.roundpack.search.StandaloneFunction} for a serialized {@link ShardInput}. */
    public static ByteString runTask(ByteString input, long seed, WorkBudget budget) {
        return new ShardTask(PackingRecords.parseMessage(ShardInput.parser(), input))
                .solveShard(new SeededRandom(seed), budget)
                .toByteString();
    }

    private ShardOutput solveShard(SeededRandom random, WorkBudget budget) {
        budget.charge(WORK_PER_DEMAND * instance.getItemCount() * instance.getDimensionCount());
        ShardSearch search = new ShardSearch(types.getNode(), decodePatterns(), random);
        search.searchPlacement(decodePrices(), budget);
        List<Pattern> patterns = search.getHosts();
        int[] hostByItem = types.assignItems(patterns);
        Placement placement =
                new Placement(hostByItem, host -> patterns.get(host).getHostType());
        // The driver checks the merged placement too, but a failure there would stop the run instead of one task.
        placement.findViolation(instance).ifPresent(violation -> {
            throw new IllegalStateException(
                    "The placement of shard " + input.getIndex() + " is infeasible: " + violation + ".");
        });
        return ShardOutput.newBuilder()
                .setIndex(input.getIndex())
                .setPlacement(PricedHost.toRecord(encodeHosts(search, hostByItem)))
                .setObjective(placement.computeObjective(instance))
                .setEstimate(search.getEstimate())
                .setWork(budget.getUsed())
                .setRoundWork(input.getRoundWork())
                .build();
    }

    private List<Pattern> decodePatterns() {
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
    private double[] decodePrices() {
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

    private List<PricedHost> encodeHosts(ShardSearch search, int[] hostByItem) {
        List<Pattern> patterns = search.getHosts();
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
