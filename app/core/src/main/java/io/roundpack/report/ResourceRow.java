package io.roundpack.report;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.roundpack.model.ExactDemands;
import io.roundpack.model.Plan;
import io.roundpack.model.Resource;
import io.roundpack.model.Workload;
import io.roundpack.verifier.output.ArithmeticBound;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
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
        List<BigDecimal> requiredHosts = IntStream.range(
                        0, workload.getResources().size())
                .mapToObj(dimension -> computeRequiredHosts(workload, dimension))
                .toList();
        List<Integer> dimensions = IntStream.range(0, requiredHosts.size())
                .boxed()
                .sorted(Comparator.comparing(requiredHosts::get).reversed())
                .limit(MAX_ROW_COUNT)
                .toList();
        Map<Integer, Integer> volumeBounds = Maps.toMap(
                dimensions,
                dimension -> ArithmeticBound.computeVolumeBound(
                        workload,
                        dimension,
                        BigInteger.valueOf(workload.getInstance().getCapacity(dimension))));
        return dimensions.stream()
                .sorted()
                .map(dimension -> {
                    int enlargedBound = ArithmeticBound.computeVolumeBound(
                            workload,
                            dimension,
                            CapacityWhatIf.enlargeCapacity(
                                    workload.getResources().get(dimension)));
                    int whatIfBound = Maps.filterKeys(volumeBounds, other -> !other.equals(dimension)).values().stream()
                            .reduce(Ints.max(1, largestGroupSize, enlargedBound), Math::max);
                    boolean binding = whatIfBound < lowerBound
                            && new CapacityWhatIf(plan, dimension).findPlacementBelow(lowerBound);
                    String effect = whatIfBound >= plan.getHostCount() ? "saves no host" : "unknown";
                    return createRow(
                            plan, dimension, requiredHosts.get(dimension), binding, binding ? "saves a host" : effect);
                })
                .toList();
    }

    private static BigDecimal computeRequiredHosts(Workload workload, int dimension) {
        return new BigDecimal(ExactDemands.sumMinDemands(workload, dimension))
                .divide(BigDecimal.valueOf(workload.getInstance().getCapacity(dimension)), 2, RoundingMode.CEILING);
    }

    private static ResourceRow createRow(
            Plan plan, int dimension, BigDecimal requiredHosts, boolean binding, String effect) {
        Workload workload = plan.getWorkload();
        Resource resource = workload.getResources().get(dimension);
        BigDecimal total = workload.computeTotalDemand(dimension);
        BigDecimal usable =
                resource.toQuantity(BigInteger.valueOf(workload.getInstance().getCapacity(dimension)));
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
