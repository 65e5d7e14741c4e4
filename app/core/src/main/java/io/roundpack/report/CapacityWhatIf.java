package io.roundpack.report;

import io.roundpack.model.Instance;
import io.roundpack.model.Plan;
import io.roundpack.model.Resource;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Empties hosts of a plan by first fit, after one resource's capacity has grown by a quarter. */
final class CapacityWhatIf {
    private static final int MAX_ATTEMPT_COUNT = 48;
    private static final BigDecimal GROWTH_FACTOR = new BigDecimal("1.25");

    private final Instance instance;
    /** The emptiest first. */
    private final List<Bin> bins;

    private static final class Bin {
        final List<Integer> items = new ArrayList<>();
        final BitSet groups = new BitSet();
        final long[] residuals;
        double size;

        Bin(long[] capacities) {
            residuals = capacities.clone();
        }
    }

    CapacityWhatIf(Plan plan, int dimension) {
        instance = plan.getWorkload().getInstance();
        long[] capacities = instance.copyCapacities();
        capacities[dimension] = enlargeCapacity(
                        plan.getWorkload().getResources().get(dimension))
                .min(BigInteger.valueOf(Long.MAX_VALUE))
                .longValue();
        Map<String, Bin> binsByHost = new LinkedHashMap<>();
        BitSet placedItems = new BitSet();
        for (int vmIndex = 0; vmIndex < plan.getWorkload().getVms().size(); vmIndex++) {
            int item = plan.getWorkload().getItemOfVm(vmIndex);
            if (!placedItems.get(item)) {
                placedItems.set(item);
                Bin bin = binsByHost.computeIfAbsent(plan.getHostOfVm(vmIndex), host -> new Bin(capacities));
                changeLoad(bin, item, 1);
                bin.size += computeSize(item);
            }
        }
        bins = new ArrayList<>(binsByHost.values());
        bins.sort(Comparator.comparingDouble(bin -> bin.size));
    }

    /** Returns the scaled usable capacity of a larger host. The policy applies, and the result is floored, after the growth. */
    static BigInteger enlargeCapacity(Resource resource) {
        Resource larger = resource.withHostCapacity(resource.hostCapacity().multiply(GROWTH_FACTOR));
        return larger.scaleQuantity(larger.computeUsableQuantity());
    }

    /** Returns whether it found a placement on fewer than {@code hostCount} hosts. */
    boolean findPlacementBelow(int hostCount) {
        for (Bin bin : List.copyOf(bins.subList(0, Math.min(MAX_ATTEMPT_COUNT, bins.size())))) {
            if (bins.size() >= hostCount && moveItemsOut(bin)) {
                bins.remove(bin);
            }
        }
        return bins.size() < hostCount;
    }

    private boolean moveItemsOut(Bin source) {
        Map<Integer, Bin> targets = new HashMap<>();
        source.items.sort(Comparator.comparingDouble(item -> -computeSize(item)));
        for (int item : source.items) {
            Bin target = bins.stream()
                    .filter(bin -> bin != source && canReceive(bin, item))
                    .findFirst()
                    .orElse(null);
            if (target == null) {
                targets.forEach((moved, bin) -> changeLoad(bin, moved, -1));
                return false;
            }
            changeLoad(target, item, 1);
            targets.put(item, target);
        }
        return true;
    }

    /** Squares make a host with large items, which are hard to place, count as full. */
    private double computeSize(int item) {
        return IntStream.range(0, instance.getDimensionCount())
                .mapToDouble(
                        dimension -> (double) instance.getDemand(item, dimension) / instance.getCapacity(dimension))
                .map(share -> share * share)
                .sum();
    }

    private boolean canReceive(Bin bin, int item) {
        for (int dimension = 0; dimension < bin.residuals.length; dimension++) {
            if (instance.getDemand(item, dimension) > bin.residuals[dimension]) {
                return false;
            }
        }
        return Arrays.stream(instance.copyConflictGroups(item)).noneMatch(bin.groups::get);
    }

    private void changeLoad(Bin bin, int item, int sign) {
        Arrays.setAll(
                bin.residuals, dimension -> bin.residuals[dimension] - sign * instance.getDemand(item, dimension));
        Arrays.stream(instance.copyConflictGroups(item)).forEach(group -> bin.groups.set(group, sign > 0));
        if (sign > 0) {
            bin.items.add(item);
        } else {
            bin.items.remove(Integer.valueOf(item));
        }
    }
}
