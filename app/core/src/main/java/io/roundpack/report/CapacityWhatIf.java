package io.roundpack.report;

import com.google.common.primitives.ImmutableIntArray;
import io.roundpack.model.ConflictGroups;
import io.roundpack.model.Instance;
import io.roundpack.model.Placement;
import io.roundpack.model.Plan;
import io.roundpack.model.Resource;
import io.roundpack.model.ResourceSamples;
import io.roundpack.model.Workload;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Empties hosts of a plan by first fit, after one resource's capacity on every host has grown by a quarter. */
final class CapacityWhatIf {
    private static final int MAX_ATTEMPT_COUNT = 48;
    private static final BigDecimal GROWTH_FACTOR = new BigDecimal("1.25");

    private final Instance instance;
    /** By item. */
    private final double[] sizes;
    /** The emptiest first. */
    private final List<Bin> bins = new ArrayList<>();

    private final Bin[] binByItem;

    /** The number of bins of each host type. */
    private final int[] usedCounts;

    private int searchCount;

    private static final class Bin {
        final List<Integer> items = new ArrayList<>();
        final int type;
        final long[] residuals;
        double size;
        /** The last {@link #searchCount} whose item has a member of its groups here. */
        int excludingSearch;

        Bin(int type, long[] capacities) {
            this.type = type;
            residuals = capacities.clone();
        }
    }

    CapacityWhatIf(Plan plan, ResourceSamples samples) {
        instance = plan.getWorkload().getInstance();
        sizes = IntStream.range(0, instance.getItemCount())
                .mapToDouble(this::computeSize)
                .toArray();
        binByItem = new Bin[sizes.length];
        Placement placement = plan.getPlacement();
        usedCounts = new int[instance.getHostSupply().getTypeCount()];
        Map<Integer, long[]> capacitiesByType = new HashMap<>();
        for (int host = 0; host < placement.getHostCount(); host++) {
            int type = placement.getTypeOfHost(host);
            usedCounts[type]++;
            bins.add(new Bin(
                    type,
                    capacitiesByType.computeIfAbsent(type, key -> enlargeType(plan.getWorkload(), type, samples))));
        }
        for (int item = 0; item < instance.getItemCount(); item++) {
            Bin bin = bins.get(placement.getHostOfItem(item));
            changeLoad(bin, item, 1);
            bin.size += sizes[item];
        }
        bins.sort(Comparator.comparingDouble(bin -> bin.size));
    }

    /** Hosts of one type can differ in their agents, and so in their growth. The least holds for all. */
    private static long[] enlargeType(Workload workload, int type, ResourceSamples samples) {
        long[] capacities = workload.getInstance().copyCapacities(type);
        ImmutableIntArray hosts = workload.getHostsOfType(type);
        samples.streamDimensions()
                .forEach(dimension ->
                        capacities[dimension] = (hosts.isEmpty() ? IntStream.of(Workload.NO_HOST) : hosts.stream())
                                .mapToObj(
                                        host -> workload.getHostResources(host).get(dimension))
                                .distinct()
                                .map(CapacityWhatIf::enlargeCapacity)
                                .reduce(BigInteger.valueOf(Long.MAX_VALUE), BigInteger::min)
                                .longValue());
        return capacities;
    }

    /** Returns the scaled usable capacity of a larger host. The policy applies, and the result is floored, after the growth. */
    static BigInteger enlargeCapacity(Resource resource) {
        Resource larger = resource.withHostCapacity(resource.hostCapacity().multiply(GROWTH_FACTOR));
        return larger.scaleQuantity(larger.computeUsableQuantity()).max(BigInteger.ZERO);
    }

    /** Returns whether it found a placement on fewer than {@code hostCount} hosts. */
    boolean findPlacementBelow(int hostCount) {
        for (Bin bin : List.copyOf(bins.subList(0, Math.min(MAX_ATTEMPT_COUNT, bins.size())))) {
            if (countHosts() >= hostCount && moveItemsOut(bin)) {
                bins.remove(bin);
                usedCounts[bin.type]--;
            }
        }
        return countHosts() < hostCount;
    }

    private int countHosts() {
        return instance.getHostSupply().computeObjective(usedCounts);
    }

    private boolean moveItemsOut(Bin source) {
        Map<Integer, Bin> targets = new HashMap<>();
        source.items.sort(Comparator.comparingDouble(item -> -sizes[item]));
        for (int item : source.items) {
            Bin target = findTarget(item, source);
            if (target == null) {
                targets.forEach((moved, bin) -> {
                    changeLoad(bin, moved, -1);
                    binByItem[moved] = source;
                });
                return false;
            }
            changeLoad(target, item, 1);
            targets.put(item, target);
        }
        return true;
    }

    private @Nullable Bin findTarget(int item, Bin source) {
        ConflictGroups groups = instance.getConflictGroups();
        searchCount++;
        for (int group : groups.copyGroups(item)) {
            for (int index = 0; index < groups.getSize(group); index++) {
                binByItem[groups.getItem(group, index)].excludingSearch = searchCount;
            }
        }
        for (Bin bin : bins) {
            if (bin != source && bin.excludingSearch != searchCount && canReceive(bin, item)) {
                return bin;
            }
        }
        return null;
    }

    /** Squares make a host with large items, which are hard to place, count as full. */
    private double computeSize(int item) {
        double size = 0;
        for (int dimension = 0; dimension < instance.getDimensionCount(); dimension++) {
            double share = (double) instance.getDemand(item, dimension) / instance.getCapacity(dimension);
            size += share * share;
        }
        return size;
    }

    private boolean canReceive(Bin bin, int item) {
        for (int dimension = 0; dimension < bin.residuals.length; dimension++) {
            if (instance.getDemand(item, dimension) > bin.residuals[dimension]) {
                return false;
            }
        }
        return instance.getHostSupply().acceptsItem(bin.type, item);
    }

    private void changeLoad(Bin bin, int item, int sign) {
        Arrays.setAll(
                bin.residuals, dimension -> bin.residuals[dimension] - sign * instance.getDemand(item, dimension));
        if (sign > 0) {
            bin.items.add(item);
            binByItem[item] = bin;
        } else {
            bin.items.remove(Integer.valueOf(item));
        }
    }
}
