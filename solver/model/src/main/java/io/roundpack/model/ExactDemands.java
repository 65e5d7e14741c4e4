package io.roundpack.model;

import static java.util.stream.Collectors.groupingBy;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Lower estimates of the demands in the input file. A placement must fit the demands that were rounded up, but a bound
 * holds for the file only if it holds for these. A demand d that was rounded up to the integer r has d > r - 1.
 */
public final class ExactDemands {
    private ExactDemands() {}

    public static boolean isRounded(Workload workload) {
        return !workload.getSource().roundedResources().isEmpty();
    }

    /** Returns a scaled integer that is at most the exact demand of {@code vm}. */
    public static long getMinDemand(Workload workload, Vm vm, int dimension) {
        return Math.max(0, vm.demands().get(dimension) - getMaxError(workload, dimension));
    }

    /** Returns a scaled integer that is at most the exact demand of all VMs. */
    public static BigInteger sumMinDemands(Workload workload, int dimension) {
        BigInteger sum = BigInteger.ZERO;
        for (Vm vm : workload.getVms()) {
            sum = sum.add(BigInteger.valueOf(getMinDemand(workload, vm, dimension)));
        }
        return sum;
    }

    /** Returns an instance that admits every placement that fits the exact demands. */
    public static Instance relaxInstance(Workload workload) {
        Instance instance = workload.getInstance();
        if (!isRounded(workload)) {
            return instance;
        }
        // All items lose the same amount, so that equal items stay equal and certificates keep their meaning.
        long maxVmCount = IntStream.range(0, instance.getItemCount())
                .map(item -> workload.getVmsOfItem(item).size())
                .reduce(1, Math::max);
        long[][] demands = new long[instance.getItemCount()][instance.getDimensionCount()];
        int[][] groups = new int[instance.getItemCount()][];
        for (int item = 0; item < demands.length; item++) {
            groups[item] = instance.copyConflictGroups(item);
            for (int dimension = 0; dimension < instance.getDimensionCount(); dimension++) {
                demands[item][dimension] = Math.max(
                        0, instance.getDemand(item, dimension) - maxVmCount * getMaxError(workload, dimension));
            }
        }
        return new Instance(instance.copyCapacities(), demands, groups);
    }

    /**
     * Lowers demands of each item that exceeds {@code resource} only through rounding, until it equals the capacity. The
     * item then shares a host only with demands of 0, so a placement still fits the exact demands.
     *
     * @param quantities returns the exact demand of a VM, in the unit of {@code resource}
     */
    public static void fitItems(List<Vm> vms, int dimension, Resource resource, Function<Vm, BigDecimal> quantities) {
        int[] itemByVm = ItemMerger.assignItems(vms);
        BigDecimal usableQuantity = resource.computeUsableQuantity();
        for (List<Integer> indexes : IntStream.range(0, vms.size())
                .boxed()
                .collect(groupingBy(index -> itemByVm[index]))
                .values()) {
            List<Vm> members = indexes.stream().map(vms::get).toList();
            BigInteger excess =
                    Workload.sumDemands(members, dimension).subtract(resource.scaleQuantity(usableQuantity));
            if (excess.signum() <= 0 || !fitsExactly(members, resource, quantities)) {
                continue;
            }
            // The demands that are rounded down fit, so the excess reaches 0.
            for (int index : indexes) {
                Vm vm = vms.get(index);
                long floor = resource.scaleQuantity(quantities.apply(vm)).longValueExact();
                if (excess.signum() > 0 && floor < vm.demands().get(dimension)) {
                    vms.set(index, vm.withDemand(dimension, floor));
                    excess = excess.subtract(BigInteger.ONE);
                }
            }
        }
    }

    /** Returns whether the {@code quantities} of {@code vms} fit the usable capacity together. */
    public static boolean fitsExactly(List<Vm> vms, Resource resource, Function<Vm, BigDecimal> quantities) {
        BigDecimal total = vms.stream().map(quantities).reduce(BigDecimal.ZERO, BigDecimal::add);
        return total.compareTo(resource.computeUsableQuantity()) <= 0;
    }

    private static int getMaxError(Workload workload, int dimension) {
        String name = workload.getResources().get(dimension).name();
        return workload.getSource().roundedResources().contains(name) ? 1 : 0;
    }
}
