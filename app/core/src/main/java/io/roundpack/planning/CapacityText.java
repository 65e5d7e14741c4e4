package io.roundpack.planning;

import io.roundpack.model.Resource;
import io.roundpack.model.Workload;
import java.math.BigDecimal;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Formats the capacities of a cluster's hosts. */
public final class CapacityText {
    private CapacityText() {}

    /** Returns a number such as {@code 64}, or a range such as {@code 16 to 64}, over the hosts that a plan may fill. */
    public static String formatRange(Workload workload, int dimension, Function<Resource, BigDecimal> toQuantity) {
        TreeSet<BigDecimal> quantities = new TreeSet<>();
        // A stored workload that was planned as its smallest host filled none of them further.
        if (workload.describeHostSizes().isEmpty()) {
            IntStream.range(0, workload.getHosts().size())
                    .filter(host -> workload.getHosts().get(host).acceptsVms())
                    .mapToObj(host -> workload.getHostResources(host).get(dimension))
                    .forEach(resource ->
                            quantities.add(toQuantity.apply(resource).max(BigDecimal.ZERO)));
        }
        if (quantities.isEmpty()) {
            quantities.add(toQuantity.apply(workload.getResources().get(dimension)));
        }
        return String.join(
                " to ",
                List.of(quantities.first(), quantities.last()).stream()
                        .map(Resource::formatNumber)
                        .distinct()
                        .toList());
    }
}
