package io.roundpack.model.input;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import com.google.common.math.DoubleMath;
import com.google.common.primitives.Doubles;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Compares the column that was read as a host's cpu with its number of cores. Under CPU, a file may have a model, a clock or a usage. */
final class CoreCounts {
    private static final int MAX_THREADS_PER_CORE = 2;

    /** The product of sockets, threads and an allocation ratio. */
    private static final int MAX_FACTOR = 32;

    private CoreCounts() {}

    /** Returns whether a capacity exceeds its host's cores and does not follow from them, although most {@code demands} may be cores. */
    static boolean contradictsCores(List<Cell> capacities, List<Cell> coreCounts, List<String> demands) {
        SetMultimap<Double, Double> capacitiesByCoreCount = HashMultimap.create();
        Streams.forEachPair(capacities.stream(), coreCounts.stream(), (capacityCell, coreCell) -> {
            Double capacity = Doubles.tryParse(capacityCell.text());
            Double coreCount = Doubles.tryParse(coreCell.text());
            if (capacity != null && coreCount != null && coreCount > 0) {
                capacitiesByCoreCount.put(coreCount, capacity);
            }
        });
        boolean hasContradiction = capacitiesByCoreCount.entries().stream().anyMatch(host -> {
            double factor = host.getValue() / host.getKey();
            // Threads less a reservation are no multiple, but are equal on equal hosts.
            return factor > 1
                    && !(factor <= MAX_FACTOR && DoubleMath.isMathematicalInteger(factor))
                    && !(factor <= MAX_THREADS_PER_CORE
                            && capacitiesByCoreCount.get(host.getKey()).size() == 1);
        });
        if (!hasContradiction) {
            return false;
        }
        double maxCoreCount = Collections.max(capacitiesByCoreCount.keySet());
        List<Double> amounts = demands.stream()
                .flatMap(text -> Stream.ofNullable(Doubles.tryParse(text)))
                .filter(amount -> amount > 0)
                .toList();
        return 2 * amounts.stream().filter(amount -> amount <= maxCoreCount).count() > amounts.size();
    }
}
