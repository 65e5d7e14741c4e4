package io.roundpack.report;

import io.roundpack.model.Plan;
import io.roundpack.model.Resource;
import io.roundpack.model.Workload;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The total demand for one resource.
 *
 * @param requiredHosts total demand over usable capacity, rounded up to two decimal places
 * @param binding whether a placement below the lower bound was found for 25% more of this resource
 * @param effect what 25% more of this resource is proven to do
 */
record ResourceRow(
        int dimension,
        String name,
        String total,
        String capacity,
        String usableCapacity,
        BigDecimal requiredHosts,
        String load,
        boolean binding,
        String effect) {
    private static final int MAX_ROW_COUNT = 12;

    /** Returns the most heavily used resources, in the workload's order. */
    static List<ResourceRow> createRows(Plan plan, int lowerBound, int largestGroupSize) {
        Workload workload = plan.getWorkload();
        List<BigDecimal> totals = IntStream.range(0, workload.getResources().size())
                .mapToObj(workload::computeTotalDemand)
                .toList();
        List<BigDecimal> requiredHosts = IntStream.range(0, totals.size())
                .mapToObj(dimension -> computeRequiredHosts(workload, totals.get(dimension), dimension))
                .toList();
        List<Integer> dimensions = IntStream.range(0, requiredHosts.size())
                .boxed()
                .sorted(Comparator.comparing(requiredHosts::get).reversed())
                .limit(MAX_ROW_COUNT)
                .toList();
        return dimensions.stream()
                .sorted()
                .map(dimension -> {
                    int whatIfBound = dimensions.stream()
                            .mapToInt(other ->
                                    computeVolumeBound(workload, totals.get(other), other, other.equals(dimension)))
                            .reduce(Math.max(1, largestGroupSize), Math::max);
                    boolean binding = whatIfBound < lowerBound
                            && new CapacityWhatIf(plan, dimension).findPlacementBelow(lowerBound);
                    String effect = whatIfBound >= plan.getHostCount() ? "saves no host" : "unknown";
                    return createRow(
                            plan, totals.get(dimension), dimension, binding, binding ? "saves a host" : effect);
                })
                .toList();
    }

    private static int computeVolumeBound(Workload workload, BigDecimal total, int dimension, boolean enlarged) {
        long capacity = workload.getInstance().getCapacity(dimension);
        BigInteger scaledCapacity = BigInteger.valueOf(enlarged ? CapacityWhatIf.enlargeCapacity(capacity) : capacity);
        return total.divide(workload.getResources().get(dimension).toQuantity(scaledCapacity), 0, RoundingMode.CEILING)
                .intValueExact();
    }

    private static BigDecimal computeRequiredHosts(Workload workload, BigDecimal total, int dimension) {
        return total.divide(computeUsableCapacity(workload.getResources().get(dimension)), 2, RoundingMode.CEILING);
    }

    private static BigDecimal computeUsableCapacity(Resource resource) {
        return resource.toQuantity(BigInteger.valueOf(resource.computeUsableCapacity()));
    }

    private static ResourceRow createRow(Plan plan, BigDecimal total, int dimension, boolean binding, String effect) {
        Workload workload = plan.getWorkload();
        Resource resource = workload.getResources().get(dimension);
        BigDecimal usable = computeUsableCapacity(resource);
        BigDecimal requiredHosts = computeRequiredHosts(workload, total, dimension);
        return new ResourceRow(
                dimension,
                resource.name(),
                resource.formatQuantity(Resource.roundTotal(total)),
                resource.formatQuantity(resource.hostCapacity()),
                resource.formatQuantity(usable),
                requiredHosts,
                Formats.formatPercent(total.doubleValue(), usable.doubleValue() * plan.getHostCount()),
                binding,
                effect);
    }
}
