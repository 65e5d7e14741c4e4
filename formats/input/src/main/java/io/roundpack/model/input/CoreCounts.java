package io.roundpack.model.input;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import com.google.common.math.DoubleMath;
import com.google.common.primitives.Doubles;
import io.roundpack.model.Names;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares the column that was read as a host's cpu with its number of cores. Under CPU, a file may have a model, a clock or a usage. */
final class CoreCounts {
    private static final int MAX_THREADS_PER_CORE = 2;

    /** The product of sockets, threads and an allocation ratio. */
    private static final int MAX_FACTOR = 32;

    /** The vCPUs per core of an allocation ratio that is no integer, or from which a reservation is subtracted. */
    private static final int MAX_BUDGET_FACTOR = 10;

    /** The factor by which reservations make the capacities of equal hosts differ. */
    private static final double MAX_SPREAD = 1.1;

    private static final int MAX_PERCENTAGE = 100;

    private static final Pattern SOCKETS_HEADER = Pattern.compile("(#|num)?(cpu|processor)s?(count)?");
    private static final Pattern SOCKET_COUNT = Pattern.compile("[124](\\.00?)?");
    private static final int MIN_CORES_PER_SOCKET = 8;

    /** A higher number may be millicores or megahertz. */
    private static final int MAX_CORE_COUNT = 999;

    private static final int MAX_GIGABYTES_PER_CORE = 8;

    /** The group is a unit. Both patterns match normalized text. */
    private static final Pattern MEMORY_HEADER = Pattern.compile("(?:total)?(?:mem|memory|ram)(?:total)?(gi?b)?");

    private static final Pattern MEMORY_SIZE = Pattern.compile("(\\d{1,4})(?:\\.\\d{1,2})?(gi?b)?");

    /** A higher number without a unit may be megabytes. */
    private static final int MAX_PLAIN_GIGABYTES = 999;

    private CoreCounts() {}

    /** Returns the fewest cores that are usual for the memory of the host at {@code index}, or 0 if that is not given in gigabytes. */
    static double estimateMinCores(Table table, int index) {
        List<String> headers = table.getOriginalHeader().fields();
        for (int column = 0; column < headers.size(); column++) {
            Matcher header = MEMORY_HEADER.matcher(RuleColumns.normalizeText(headers.get(column)));
            Matcher size = MEMORY_SIZE.matcher(
                    Names.normalizeName(table.getRows().get(index).getField(column)));
            if (header.matches() && size.matches()) {
                double gigabytes = Double.parseDouble(size.group(1));
                boolean hasUnit = header.group(1) != null || size.group(2) != null;
                return hasUnit || (gigabytes > MAX_PERCENTAGE && gigabytes <= MAX_PLAIN_GIGABYTES)
                        ? gigabytes / MAX_GIGABYTES_PER_CORE
                        : 0;
            }
        }
        return 0;
    }

    /** Returns whether each of {@code capacities} may count sockets, beside the cores that {@code coreCounts} gives for its index. */
    static boolean mayCountSockets(List<Cell> capacities, IntToDoubleFunction coreCounts) {
        return SOCKETS_HEADER
                        .matcher(Names.normalizeName(capacities.get(0).column()))
                        .matches()
                && capacities.stream().map(Cell::text).allMatch(SOCKET_COUNT.asMatchPredicate())
                && IntStream.range(0, capacities.size())
                        .anyMatch(index -> coreCounts.applyAsDouble(index) <= MAX_CORE_COUNT
                                && coreCounts.applyAsDouble(index)
                                        >= MIN_CORES_PER_SOCKET
                                                * Double.parseDouble(
                                                        capacities.get(index).text()));
    }

    /**
     * Returns whether a capacity exceeds its host's cores and does not follow from them, although most {@code demands} may be cores.
     *
     * @param limit the cpu of --host, or 0 if it has none
     */
    static boolean contradictsCores(List<Cell> capacities, double limit, List<Cell> coreCounts, List<String> demands) {
        boolean namesVcpus = Names.normalizeName(capacities.get(0).column()).contains("vcpu");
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
            boolean mayBeUsage = !namesVcpus && host.getValue() <= MAX_PERCENTAGE && host.getValue() != limit;
            Set<Double> peerCapacities = capacitiesByCoreCount.get(host.getKey());
            // Threads or vCPUs less a reservation are no multiple, but are similar on equal hosts.
            return factor > 1
                    && !(factor <= MAX_FACTOR && DoubleMath.isMathematicalInteger(factor))
                    && !(factor <= (mayBeUsage ? MAX_THREADS_PER_CORE : MAX_BUDGET_FACTOR)
                            && Collections.max(peerCapacities) <= MAX_SPREAD * Collections.min(peerCapacities));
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
