package io.roundpack.report;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.roundpack.model.HostSizes;
import io.roundpack.model.Plan;
import io.roundpack.model.Resource;
import io.roundpack.model.ResourceSamples;
import io.roundpack.model.Workload;
import io.roundpack.planning.CapacityText;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The total demand for one resource.
 *
 * @param dimension for a time series, the sample that requires the most hosts
 * @param sample describes that sample; null for any other resource
 * @param capacity one value, or the range of the hosts that accept VMs
 * @param requiredHosts the hosts that the total demand fills, the largest first, rounded up to two decimal places
 * @param binding whether a placement below the lower bound was found for 25% more of this resource
 * @param effect what 25% more of this resource is proven to do
 */
record ResourceRow(
        int dimension,
        ResourceSamples samples,
        String name,
        @Nullable String sample,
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
                .mapToObj(dimension -> VolumeBounds.computeRequiredHosts(workload, dimension))
                .toList();
        Map<Integer, ResourceSamples> samplesByDimension = Maps.uniqueIndex(
                ResourceSamples.groupDimensions(workload.getResources()),
                samples -> samples.streamDimensions()
                        .boxed()
                        .max(Comparator.comparing(requiredHosts::get))
                        .orElseThrow());
        List<Integer> dimensions = samplesByDimension.keySet().stream()
                .sorted(Comparator.comparing(requiredHosts::get).reversed())
                .limit(MAX_ROW_COUNT)
                .toList();
        Map<Integer, Integer> volumeBounds =
                Maps.toMap(dimensions, dimension -> VolumeBounds.roundUp(requiredHosts.get(dimension)));
        int ruleBound = Ints.max(
                1, largestGroupSize, workload.getInstance().getHostSupply().countRequiredHosts());
        return dimensions.stream()
                .sorted()
                .map(dimension -> {
                    ResourceSamples samples = requireNonNull(samplesByDimension.get(dimension));
                    int enlargedBound = VolumeBounds.roundUp(
                            VolumeBounds.computeRequiredHosts(workload, dimension, CapacityWhatIf::enlargeCapacity));
                    int whatIfBound = Maps.filterKeys(volumeBounds, other -> !other.equals(dimension)).values().stream()
                            .reduce(Math.max(ruleBound, enlargedBound), Math::max);
                    boolean binding = whatIfBound < lowerBound
                            && new CapacityWhatIf(plan, samples).findPlacementBelow(lowerBound);
                    String saving = workload.getObjectiveUnit().isCost() ? "lowers the cost" : "saves a host";
                    String effect = whatIfBound >= plan.getHostCount() ? "saves no host" : "unknown";
                    return createRow(
                            plan, dimension, samples, requiredHosts.get(dimension), binding, binding ? saving : effect);
                })
                .toList();
    }

    private static ResourceRow createRow(
            Plan plan,
            int dimension,
            ResourceSamples samples,
            BigDecimal requiredHosts,
            boolean binding,
            String effect) {
        Workload workload = plan.getWorkload();
        Resource resource = workload.getResources().get(dimension);
        BigDecimal total = workload.computeTotalDemand(dimension);
        double totalCapacity = plan.listCountedHosts().stream()
                .mapToDouble(host -> floorUsableQuantity(
                                workload.getHostResources(host).get(dimension))
                        .doubleValue())
                .sum();
        return new ResourceRow(
                dimension,
                samples,
                resource.name(),
                resource.isSample()
                        ? resource.sample() + ", the busiest of " + samples.countSamples() + " samples"
                        : null,
                resource.formatQuantity(Resource.roundTotal(total)),
                (CapacityText.formatRange(workload, dimension, Resource::hostCapacity) + " " + resource.unit()).strip(),
                (CapacityText.formatRange(workload, dimension, ResourceRow::floorUsableQuantity) + " "
                                + resource.unit())
                        .strip(),
                requiredHosts,
                Formats.formatPercent(total.doubleValue(), totalCapacity),
                binding,
                effect);
    }

    static BigDecimal floorUsableQuantity(Resource resource) {
        return resource.toQuantity(BigInteger.valueOf(HostSizes.computeUsableCapacity(resource)));
    }
}
