package io.roundpack.report;

import io.roundpack.model.ExactDemands;
import io.roundpack.model.HostSizes;
import io.roundpack.model.Resource;
import io.roundpack.model.Workload;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The hosts that a total demand fills if the largest ones are filled first, and added ones last. */
public final class VolumeBounds {
    private VolumeBounds() {}

    /** Returns the hosts that the most heavily used resource requires. */
    public static int computeBound(Workload workload) {
        return IntStream.range(0, workload.getResources().size())
                .map(dimension -> roundUp(computeRequiredHosts(workload, dimension)))
                .reduce(1, Math::max);
    }

    static int roundUp(BigDecimal requiredHosts) {
        return requiredHosts.setScale(0, RoundingMode.CEILING).intValueExact();
    }

    /** Returns the hosts with a fraction for the last one, rounded up to two decimal places. */
    static BigDecimal computeRequiredHosts(Workload workload, int dimension) {
        return computeRequiredHosts(
                workload, dimension, resource -> BigInteger.valueOf(HostSizes.computeUsableCapacity(resource)));
    }

    /** As {@link #computeRequiredHosts(Workload, int)}, if each host has the scaled capacity that {@code toCapacity} returns. */
    static BigDecimal computeRequiredHosts(
            Workload workload, int dimension, Function<Resource, BigInteger> toCapacity) {
        List<BigInteger> capacities = IntStream.range(
                        1, workload.getInstance().getHostSupply().getTypeCount())
                .flatMap(type -> workload.getHostsOfType(type).stream())
                .mapToObj(
                        host -> toCapacity.apply(workload.getHostResources(host).get(dimension)))
                .sorted(Comparator.reverseOrder())
                .toList();
        BigInteger demand = ExactDemands.sumMinDemands(workload, dimension);
        int fullCount = 0;
        while (fullCount < capacities.size() && demand.compareTo(capacities.get(fullCount)) > 0) {
            demand = demand.subtract(capacities.get(fullCount++));
        }
        BigInteger lastCapacity = fullCount < capacities.size()
                ? capacities.get(fullCount).max(BigInteger.ONE)
                : capacities.stream()
                        .reduce(toCapacity.apply(workload.getResources().get(dimension)), BigInteger::max);
        return new BigDecimal(demand)
                .divide(new BigDecimal(lastCapacity), 2, RoundingMode.CEILING)
                .add(BigDecimal.valueOf(fullCount));
    }
}
