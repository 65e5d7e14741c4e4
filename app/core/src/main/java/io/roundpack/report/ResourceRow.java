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
 * @param binding whether this resource is within 5% of the greatest requirement of a resource or anti-affinity group
 */
record ResourceRow(
        int dimension,
        String name,
        String total,
        String capacity,
        String usableCapacity,
        BigDecimal requiredHosts,
        String load,
        boolean binding) {
    private static final int MAX_ROW_COUNT = 12;
    private static final double BINDING_SHARE = 0.95;

    /** Returns the most heavily used resources, in the workload's order. */
    static List<ResourceRow> createRows(Plan plan, int largestGroupSize) {
        Workload workload = plan.getWorkload();
        int dimensionCount = workload.getResources().size();
        double bindingHostCount = BINDING_SHARE
                * IntStream.range(0, dimensionCount)
                        .mapToDouble(dimension ->
                                computeRequiredHosts(workload, dimension).doubleValue())
                        .reduce(largestGroupSize, Math::max);
        return IntStream.range(0, dimensionCount)
                .mapToObj(dimension -> createRow(plan, dimension, bindingHostCount))
                .sorted(Comparator.comparing(ResourceRow::requiredHosts).reversed())
                .limit(MAX_ROW_COUNT)
                .sorted(Comparator.comparingInt(ResourceRow::dimension))
                .toList();
    }

    private static BigDecimal computeRequiredHosts(Workload workload, int dimension) {
        return workload.computeTotalDemand(dimension)
                .divide(computeUsableCapacity(workload.getResources().get(dimension)), 2, RoundingMode.CEILING);
    }

    private static BigDecimal computeUsableCapacity(Resource resource) {
        return resource.toQuantity(BigInteger.valueOf(resource.computeUsableCapacity()));
    }

    private static ResourceRow createRow(Plan plan, int dimension, double bindingHostCount) {
        Workload workload = plan.getWorkload();
        Resource resource = workload.getResources().get(dimension);
        BigDecimal total = workload.computeTotalDemand(dimension);
        BigDecimal usable = computeUsableCapacity(resource);
        BigDecimal requiredHosts = computeRequiredHosts(workload, dimension);
        return new ResourceRow(
                dimension,
                resource.name(),
                resource.formatQuantity(Resource.roundTotal(total)),
                resource.formatQuantity(resource.hostCapacity()),
                resource.formatQuantity(usable),
                requiredHosts,
                Formats.formatPercent(total.doubleValue(), usable.doubleValue() * plan.getHostCount()),
                requiredHosts.signum() > 0 && requiredHosts.doubleValue() >= bindingHostCount);
    }
}
