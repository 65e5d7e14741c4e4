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
 * @param binding whether this resource alone requires at least 95% of the plan's hosts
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
    static List<ResourceRow> createRows(Plan plan) {
        return IntStream.range(0, plan.getWorkload().getResources().size())
                .mapToObj(dimension -> createRow(plan, dimension))
                .sorted(Comparator.comparing(ResourceRow::requiredHosts).reversed())
                .limit(MAX_ROW_COUNT)
                .sorted(Comparator.comparingInt(ResourceRow::dimension))
                .toList();
    }

    private static ResourceRow createRow(Plan plan, int dimension) {
        Workload workload = plan.getWorkload();
        Resource resource = workload.getResources().get(dimension);
        BigDecimal total = workload.computeTotalDemand(dimension);
        BigDecimal usable = resource.toQuantity(BigInteger.valueOf(resource.computeUsableCapacity()));
        BigDecimal requiredHosts = total.divide(usable, 2, RoundingMode.CEILING);
        return new ResourceRow(
                dimension,
                resource.name(),
                resource.formatQuantity(total),
                resource.formatQuantity(resource.hostCapacity()),
                resource.formatQuantity(usable),
                requiredHosts,
                Formats.formatPercent(total.doubleValue(), usable.doubleValue() * plan.getHostCount()),
                Math.ceil(requiredHosts.doubleValue()) >= BINDING_SHARE * plan.getHostCount());
    }
}
