package io.roundpack.packing.region;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Ints;
import io.roundpack.model.HostSupply;
import io.roundpack.packing.hints.PricedPlacementRecord;
import io.roundpack.records.packing.PlacementRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * A host that holds at least one item, with the prices of the last shard that it was in.
 *
 * @param prices one for each of {@code items}, in multiples of {@link #PRICE_UNIT}
 * @param waste by how much the prices fall short of the value of a full host, or {@link #UNPRICED}
 */
record PricedHost(int type, ImmutableIntArray items, ImmutableIntArray prices, int waste) {
    /** In hosts. */
    static final double PRICE_UNIT = 0x1p-14;

    static final int UNPRICED = -1;

    /** Prices are far lower, except in an LP that lacks hosts. */
    private static final double MAX_PRICE = 64;

    /** Converts a price or a waste in hosts. */
    static int encodePrice(double price) {
        return (int) Math.round(Math.max(0, Math.min(MAX_PRICE, price)) / PRICE_UNIT);
    }

    boolean isPriced() {
        return waste != UNPRICED;
    }

    static List<PricedHost> fromPlacement(PlacementRecord placement) {
        int hostCount = 1 + placement.getHostsList().stream().reduce(0, Math::max);
        List<ImmutableIntArray.Builder> builders =
                Stream.generate(ImmutableIntArray::builder).limit(hostCount).toList();
        for (int item = 0; item < placement.getHostsCount(); item++) {
            builders.get(placement.getHosts(item)).add(item);
        }
        List<PricedHost> hosts = new ArrayList<>();
        for (int host = 0; host < hostCount; host++) {
            ImmutableIntArray items = builders.get(host).build();
            hosts.add(new PricedHost(
                    placement.getHostTypesCount() == 0 ? HostSupply.UNLIMITED_TYPE : placement.getHostTypes(host),
                    items,
                    ImmutableIntArray.copyOf(new int[items.length()]),
                    UNPRICED));
        }
        return hosts;
    }

    /** @throws IllegalArgumentException unless {@code hosts} hold each of {@code itemCount} items once */
    static PlacementRecord toPlacement(List<PricedHost> hosts, int itemCount, boolean hasHostTypes) {
        int[] hostByItem = new int[itemCount];
        Arrays.fill(hostByItem, -1);
        PlacementRecord.Builder placement = PlacementRecord.newBuilder();
        int assignedCount = 0;
        for (int host = 0; host < hosts.size(); host++) {
            for (int item : hosts.get(host).items.toArray()) {
                hostByItem[item] = host;
                assignedCount++;
            }
            if (hasHostTypes) {
                placement.addHostTypes(hosts.get(host).type);
            }
        }
        if (assignedCount != itemCount || Ints.contains(hostByItem, -1)) {
            throw new IllegalArgumentException(
                    "hosts must hold each of " + itemCount + " items once, and have " + assignedCount + " entries.");
        }
        return placement.addAllHosts(Ints.asList(hostByItem)).build();
    }

    static List<PricedHost> fromRecord(PricedPlacementRecord record) {
        ImmutableIntArray items = ImmutableIntArray.copyOf(record.getItemsList());
        ImmutableIntArray prices = ImmutableIntArray.copyOf(record.getPricesList());
        List<PricedHost> hosts = new ArrayList<>();
        for (int host = 0, start = 0; host < record.getSizesCount(); host++) {
            int end = start + record.getSizes(host);
            hosts.add(new PricedHost(
                    record.getHostTypes(host),
                    items.subArray(start, end),
                    prices.subArray(start, end),
                    record.getWastes(host)));
            start = end;
        }
        return hosts;
    }

    static PricedPlacementRecord toRecord(List<PricedHost> hosts) {
        PricedPlacementRecord.Builder record = PricedPlacementRecord.newBuilder();
        for (PricedHost host : hosts) {
            host.items.forEach(record::addItems);
            host.prices.forEach(record::addPrices);
            record.addSizes(host.items.length()).addHostTypes(host.type).addWastes(host.waste);
        }
        return record.build();
    }

    static int countItems(List<PricedHost> hosts) {
        return hosts.stream().mapToInt(host -> host.items.length()).sum();
    }

    static int computeObjective(List<PricedHost> hosts, HostSupply supply) {
        return supply.computeObjective(countByType(hosts, supply.getTypeCount()));
    }

    static int[] countByType(List<PricedHost> hosts, int hostTypeCount) {
        int[] counts = new int[hostTypeCount];
        hosts.forEach(host -> counts[host.type]++);
        return counts;
    }
}
