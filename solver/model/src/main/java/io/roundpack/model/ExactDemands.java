package io.roundpack.model;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lower estimates of the demands in the input file. A placement must fit the demands that were rounded up, but a bound
 * holds for the file only if it holds for these. A demand d that was rounded up to the integer r has d > r - 1.
 */
public final class ExactDemands {
    private static final int MAX_DENOMINATOR = 100;

    /** A fraction that is written with too many digits for an exact scale is far closer than this to its value. */
    private static final BigDecimal MAX_NUMERATOR_ERROR = new BigDecimal("1e-12");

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
        if (getMaxError(workload, dimension) == 0) {
            return workload.getScaledTotal(dimension);
        }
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
        Instance relaxed = new Instance(instance.copyCapacities(), demands, groups, instance.getHostSupply());
        return instance.getFailureRules()
                .map(rules -> relaxed.withFailureRules(FailureRuleBuilder.relaxRules(workload, rules)))
                .orElse(relaxed);
    }

    /**
     * Rounds the demands down if all are at or just below multiples of one fraction 1/q, such as thirds, and every set
     * that then fits the usable capacity or the load limit of one of {@code sizes} also fits it exactly.
     *
     * <p>Let S be the scale and C such a quantity. A demand is at most m/q and becomes the integer r, with the error
     * e = m S - q r >= 0. The m of a set that exceeds C sum to at least M = floor(C q) + 1, so q times the sum of its r
     * is at least M S minus all errors. If that is above q floor(C S), the set also exceeds the scaled capacity.
     *
     * @param sizes the resource at each size that a host has; not empty
     * @param quantities returns the exact demand of a VM, in the resource's unit
     */
    public static void fitFractions(
            List<Vm> vms, int dimension, List<Resource> sizes, Function<Vm, BigDecimal> quantities) {
        for (int denominator = 2; denominator <= MAX_DENOMINATOR; denominator++) {
            List<Vm> lowered = lowerDemands(vms, dimension, sizes, quantities, denominator);
            if (!lowered.isEmpty()) {
                Collections.copy(vms, lowered);
                return;
            }
        }
    }

    /** Returns no VMs unless {@code denominator} meets the conditions of {@link #fitFractions}. */
    private static List<Vm> lowerDemands(
            List<Vm> vms, int dimension, List<Resource> sizes, Function<Vm, BigDecimal> quantities, int denominator) {
        BigInteger divisor = BigInteger.valueOf(denominator);
        BigDecimal factor = new BigDecimal(divisor);
        Resource resource = sizes.get(0);
        BigInteger margin = sizes.stream()
                .flatMap(size -> Stream.of(size.computeUsableQuantity(), size.computeLimitQuantity()))
                .map(limit -> resource.withScale(divisor)
                        .scaleQuantity(limit)
                        .add(BigInteger.ONE)
                        .multiply(resource.scale())
                        .subtract(resource.scaleQuantity(limit).multiply(divisor)))
                .min(Comparator.naturalOrder())
                .orElseThrow();
        List<Vm> lowered = new ArrayList<>();
        for (Vm vm : vms) {
            BigDecimal exactNumerator = quantities.apply(vm).multiply(factor);
            BigDecimal numerator = exactNumerator.setScale(0, RoundingMode.CEILING);
            BigInteger scaledNumerator = resource.scaleQuantity(numerator);
            BigInteger demand = scaledNumerator
                    .divide(divisor)
                    .min(BigInteger.valueOf(vm.demands().get(dimension)));
            margin = margin.subtract(scaledNumerator.subtract(demand.multiply(divisor)));
            // fitItems relies on a scaled demand of 0 being exact.
            if (margin.signum() <= 0
                    || demand.signum() < numerator.signum()
                    || numerator.subtract(exactNumerator).compareTo(MAX_NUMERATOR_ERROR) > 0) {
                return List.of();
            }
            lowered.add(vm.withDemand(dimension, demand.longValueExact()));
        }
        return lowered;
    }

    /**
     * Lowers demands of each item that exceeds its pinned host, or else the largest one, only through rounding, until it
     * equals that capacity. The item then shares a host only with demands of 0, so a placement still fits the exact demands.
     *
     * @param quantities returns the exact demand of a VM, in the resource's unit
     */
    public static void fitItems(List<Vm> vms, int dimension, HostSizes sizes, Function<Vm, BigDecimal> quantities) {
        int[] itemByVm = ItemMerger.assignItems(vms);
        for (List<Integer> indexes : IntStream.range(0, vms.size())
                .boxed()
                .collect(groupingBy(index -> itemByVm[index]))
                .values()) {
            List<Vm> members = indexes.stream().map(vms::get).toList();
            Resource resource = sizes.getResources(sizes.findHostIndex(ItemMerger.findPinnedHost(members)))
                    .get(dimension);
            BigInteger excess = Workload.sumDemands(members, dimension)
                    .subtract(resource.scaleQuantity(resource.computeUsableQuantity()));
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

    /**
     * Returns the items that fill a host in a dimension in which one of their demands is rounded down, as by {@link
     * #fitItems}. Only a placement keeps other demands away from them: a move or a restart may use the headroom.
     */
    public static BitSet findLoweredItems(Workload workload) {
        return findLoweredItems(workload, workload.getInstance());
    }

    static BitSet findLoweredItems(Workload workload, Instance instance) {
        BitSet items = new BitSet();
        int[] pinnedHosts = workload.computePinnedItemHosts();
        for (int vmIndex = 0; vmIndex < workload.getVms().size(); vmIndex++) {
            int item = workload.getItemOfVm(vmIndex);
            long[] capacities = instance.copyCapacities(workload.getTypeOfHost(pinnedHosts[item]));
            for (int dimension = 0; dimension < instance.getDimensionCount(); dimension++) {
                if (instance.getDemand(item, dimension) == capacities[dimension]
                        && computeDeficit(workload, List.of(workload.getVms().get(vmIndex)), dimension) > 0) {
                    items.set(item);
                }
            }
        }
        return items;
    }

    /** Returns how far the exact demand of {@code vms} exceeds their scaled one, rounded up to a scaled integer. */
    public static long computeDeficit(Workload workload, List<Vm> vms, int dimension) {
        Resource resource = workload.getResources().get(dimension);
        return sumQuantities(vms, dimension, resource)
                .multiply(new BigDecimal(resource.scale()))
                .setScale(0, RoundingMode.CEILING)
                .toBigInteger()
                .subtract(Workload.sumDemands(vms, dimension))
                .max(BigInteger.ZERO)
                .longValueExact();
    }

    /** Returns the exact demand of {@code vms}, in the unit of {@code resource}. */
    static BigDecimal sumQuantities(List<Vm> vms, int dimension, Resource resource) {
        return vms.stream().anyMatch(vm -> vm.exactDemands().isEmpty())
                ? resource.toQuantity(Workload.sumDemands(vms, dimension))
                : vms.stream().map(vm -> vm.exactDemands().get(dimension)).reduce(BigDecimal.ZERO, BigDecimal::add);
    }

    /** Returns whether the {@code quantities} of {@code vms} fit the usable capacity together. */
    public static boolean fitsExactly(List<Vm> vms, Resource resource, Function<Vm, BigDecimal> quantities) {
        BigDecimal total = vms.stream().map(quantities).reduce(BigDecimal.ZERO, BigDecimal::add);
        return total.compareTo(resource.computeUsableQuantity()) <= 0;
    }

    /**
     * Checks each host's load by {@link Vm#exactDemands}, which does not depend on any argument about rounding.
     *
     * @throws BadInputException if a load exceeds the usable capacity
     */
    static void checkLoads(Workload workload, List<String> hostByVm) {
        ListMultimap<String, Vm> vmsByHost = LinkedListMultimap.create();
        for (int vmIndex = 0; vmIndex < hostByVm.size(); vmIndex++) {
            Vm vm = workload.getVms().get(vmIndex);
            if (!vm.exactDemands().isEmpty()) {
                vmsByHost.put(hostByVm.get(vmIndex), vm);
            }
        }
        for (String host : vmsByHost.keySet()) {
            List<Resource> resources = workload.getHostResources(host);
            IntStream.range(0, resources.size()).forEach(dimension -> {
                Resource resource = resources.get(dimension);
                if (!fitsExactly(
                        vmsByHost.get(host), resource, vm -> vm.exactDemands().get(dimension))) {
                    throw new BadInputException("host " + BadInputException.quoteText(host)
                            + " is overloaded: the exact demands for " + resource.formatName()
                            + " exceed the usable capacity ("
                            + resource.formatQuantity(resource.computeUsableQuantity()) + ").");
                }
            });
        }
    }

    private static int getMaxError(Workload workload, int dimension) {
        String name = workload.getResources().get(dimension).name();
        return workload.getSource().roundedResources().contains(name) ? 1 : 0;
    }
}
