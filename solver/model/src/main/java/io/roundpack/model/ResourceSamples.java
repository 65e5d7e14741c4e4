package io.roundpack.model;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The consecutive dimensions of one resource: one for each sample of a time series, and otherwise just one. The search and
 * the checks treat each dimension by itself. Only what is written for a reader joins them.
 *
 * @param endDimension exclusive
 */
public record ResourceSamples(int firstDimension, int endDimension) {
    /** Returns one entry for each resource of {@code dimensions}, in their order. */
    public static List<ResourceSamples> groupDimensions(List<Resource> dimensions) {
        List<ResourceSamples> groups = new ArrayList<>();
        for (int first = 0, end = 1; end <= dimensions.size(); end++) {
            if (end == dimensions.size()
                    || !dimensions.get(end).isSample()
                    || !dimensions.get(end).name().equals(dimensions.get(first).name())) {
                groups.add(new ResourceSamples(first, end));
                first = end;
            }
        }
        return groups;
    }

    public IntStream streamDimensions() {
        return IntStream.range(firstDimension, endDimension);
    }

    public int countSamples() {
        return endDimension - firstDimension;
    }

    /** Returns the greatest sample of {@code vm}, in the resource's unit. Samples may differ in their scale. */
    public BigDecimal computePeak(Vm vm, List<Resource> dimensions) {
        BigDecimal peak = BigDecimal.ZERO;
        long maxDemand = 0;
        for (int dimension = firstDimension; dimension < endDimension; dimension++) {
            Resource resource = dimensions.get(dimension);
            maxDemand = Math.max(maxDemand, vm.demands().get(dimension));
            // The conversion is costly, so it is made once for each run of samples with one scale.
            if (dimension + 1 == endDimension
                    || !dimensions.get(dimension + 1).scale().equals(resource.scale())) {
                peak = peak.max(resource.toQuantity(BigInteger.valueOf(maxDemand)));
                maxDemand = 0;
            }
        }
        return peak;
    }

    /** Returns the first dimension in which the VMs of {@code workloads}, the clusters of one input, have the greatest total. */
    public int findBusiestDimension(List<Workload> workloads) {
        if (countSamples() == 1) {
            return firstDimension;
        }
        List<BigDecimal> totals = streamDimensions()
                .mapToObj(dimension -> workloads.stream()
                        .map(workload -> workload.computeTotalDemand(dimension))
                        .reduce(BigDecimal.ZERO, BigDecimal::add))
                .toList();
        return streamDimensions()
                .boxed()
                .max(Comparator.comparing(dimension -> totals.get(dimension - firstDimension)))
                .orElseThrow();
    }
}
