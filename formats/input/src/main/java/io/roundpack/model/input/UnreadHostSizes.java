package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.roundpack.model.Host.State;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Resource;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares the capacities in a sheet of hosts that is not read with --host. */
final class UnreadHostSizes {
    /** A host reports less than its nominal size, and a gigabyte is 7% less than a gibibyte. */
    private static final BigDecimal MIN_SIZE_FRACTION = new BigDecimal("0.9");

    /** An export has 255.9 for a nominal 256. */
    private static final BigDecimal MIN_NOMINAL_FRACTION = new BigDecimal("0.997");

    /** A limit of this many times the largest value is about something else, as shared storage is beside boot disks. */
    private static final BigDecimal MIN_UNRELATED_RATIO = BigDecimal.TEN;

    private static final Pattern THREADS_HEADER = Pattern.compile("(cpu)?threads|logical(cpu|processor|core)s|maxcpu");
    private static final Pattern CPU_HEADER = Pattern.compile("cpus?|" + THREADS_HEADER);
    private static final BigDecimal MAX_SOCKET_COUNT = BigDecimal.valueOf(4);
    private static final BigDecimal MIN_CORES_PER_SOCKET = BigDecimal.valueOf(8);
    private static final BigDecimal THREADS_PER_CORE = BigDecimal.valueOf(2);

    private final List<String> hosts;
    private final InputOptions options;
    private final List<String> resources;
    private final HostCapacities capacities;
    private final VmColumns vmColumns;

    /** {@code table} has one row for each of {@code hosts}. Only the cells that can be read count. */
    UnreadHostSizes(Table table, List<String> hosts, InputFile file, InputOptions options) {
        this.hosts = hosts;
        vmColumns = new VmColumns(file, options);
        this.options = options;
        resources = List.copyOf(options.host().keySet());
        capacities = new HostCapacities(
                table,
                selectCpuColumn(table, options),
                Collections.nCopies(hosts.size(), State.ON),
                file,
                options,
                new InputErrors());
    }

    /** Returns options that prefer a column of threads, ignore one of sockets or usage, and map a column Mem. */
    private static InputOptions selectCpuColumn(Table table, InputOptions options) {
        List<String> ignoredHeaders = new ArrayList<>(options.reading().ignoredColumns());
        Map<String, String> mappedHeaders = new HashMap<>();
        options.host().keySet().stream()
                .filter(name -> ResourceFamily.findByName(name).equals(Optional.of(ResourceFamily.CPU)))
                .findFirst()
                .ifPresent(resource -> {
                    BigDecimal limit = getLimit(options, resource).amount();
                    for (List<Cell> cells : RuleColumns.listCheckedColumns(table, CPU_HEADER, options.reading())) {
                        if (mayCountSockets(cells, limit)) {
                            ignoredHeaders.add(cells.get(0).column());
                        } else if (THREADS_HEADER
                                .matcher(RuleColumns.normalizeText(cells.get(0).column()))
                                .matches()) {
                            mappedHeaders.putIfAbsent(resource, cells.get(0).column());
                        }
                    }
                });
        options.host().keySet().stream()
                .filter(name -> ResourceFamily.findByName(name).equals(Optional.of(ResourceFamily.MEMORY)))
                .forEach(resource -> findOnlyMemoryHeader(
                                table, getLimit(options, resource).amount(), options)
                        .ifPresent(header -> mappedHeaders.put(resource, header)));
        return options.withReading(options.reading().toBuilder()
                .setIgnoredColumns(ignoredHeaders)
                .setHostsColumns(mappedHeaders)
                .build());
    }

    /** A column Mem may be a usage, unless it is the only one about memory and its largest value is {@code limit}. */
    private static Optional<String> findOnlyMemoryHeader(Table table, BigDecimal limit, InputOptions options) {
        List<List<Cell>> columns = table.listUnusedColumns(
                header -> ResourceFamily.findByMention(header).equals(Optional.of(ResourceFamily.MEMORY)));
        return columns.stream()
                .filter(cells -> columns.size() == 1
                        && cells.stream()
                                        .flatMap(cell -> Stream.ofNullable(NumberParser.parseOptionNumber(cell.text())))
                                        .reduce(BigDecimal.ZERO, BigDecimal::max)
                                        .compareTo(limit)
                                == 0)
                .map(cells -> cells.get(0).column())
                .filter(header -> RuleColumns.normalizeText(header).matches("mem(gi?b)?")
                        && !header.contains("%")
                        && !RuleColumns.isIgnored(header, options.reading()))
                .findFirst();
    }

    private static boolean mayCountSockets(List<Cell> cells, BigDecimal limit) {
        return cells.stream()
                .flatMap(cell -> Stream.ofNullable(NumberParser.parseOptionNumber(cell.text())))
                .allMatch(amount -> amount.compareTo(MAX_SOCKET_COUNT) <= 0
                        && amount.multiply(MIN_CORES_PER_SOCKET).compareTo(limit) <= 0);
    }

    private static CapacityPolicy.Capacity getLimit(InputOptions options, String resource) {
        return CapacityPolicy.parseCapacity(new OptionValues("--host", options.host()), resource);
    }

    /** Returns whether some host has the size of --host in each resource that its row gives. */
    boolean hasPlannedSize() {
        return IntStream.range(0, hosts.size())
                .mapToObj(capacities::getCells)
                .anyMatch(cells -> !cells.stream().limit(resources.size()).allMatch(String::isEmpty)
                        && IntStream.range(0, resources.size())
                                .allMatch(dimension -> cells.get(dimension).isEmpty()
                                        || isNominalSize(cells.get(dimension), resources.get(dimension))));
    }

    private boolean isNominalSize(String text, String resource) {
        BigDecimal amount = NumberParser.parseOptionNumber(text);
        BigDecimal limit = getLimit(options, resource).amount();
        return amount != null
                && amount.compareTo(limit) <= 0
                && amount.compareTo(limit.multiply(MIN_NOMINAL_FRACTION)) >= 0;
    }

    /** Describes a host that is smaller than --host. */
    Optional<String> findSmallerHost() {
        return resources.stream()
                .flatMap(resource -> findSmallerHost(resource).stream())
                .findFirst();
    }

    private Optional<String> findSmallerHost(String resource) {
        CapacityPolicy.Capacity limit = getLimit(options, resource);
        List<BigDecimal> amounts = IntStream.range(0, hosts.size())
                .mapToObj(index -> capacities.getCapacities(index).get(resources.indexOf(resource)))
                .toList();
        BigDecimal min = Collections.min(amounts);
        return contradictsLimit(resource, min, Collections.max(amounts), limit.amount())
                        && !holdsLoads(resource, amounts, limit.amount())
                ? Optional.of("gives host " + quoteText(hosts.get(amounts.indexOf(min))) + " less "
                        + resource + " (" + Resource.formatNumber(Resource.roundTotal(min))
                        + limit.unit().symbol() + ") than --host ("
                        + requireNonNull(options.host().get(resource)) + ")")
                : Optional.empty();
    }

    /** Returns whether {@code amounts} are fractions of a much larger {@code limit}, or the sums of each host's VMs. */
    private boolean holdsLoads(String resource, List<BigDecimal> amounts, BigDecimal limit) {
        if (Collections.max(amounts).compareTo(BigDecimal.ONE) < 0 && limit.compareTo(MIN_UNRELATED_RATIO) >= 0) {
            return true;
        }
        Map<String, BigDecimal> loadByHost = new HashMap<>();
        Streams.forEachPair(
                vmColumns.readCurrentHosts().stream(),
                vmColumns.readTexts(new ColumnHeaders(options).getHeader(resource)).stream(),
                (host, text) -> loadByHost.merge(
                        host,
                        Optional.ofNullable(NumberParser.parseOptionNumber(text))
                                .or(() -> UnusedCapacities.parseQuantity(text).map(CapacityPolicy.Capacity::amount))
                                .orElse(BigDecimal.ZERO),
                        BigDecimal::add));
        List<Integer> signs = IntStream.range(0, hosts.size())
                .mapToObj(index ->
                        amounts.get(index).compareTo(loadByHost.getOrDefault(hosts.get(index), BigDecimal.ZERO)))
                .toList();
        // Hosts of one size may all be full. A sum may omit the stopped VMs, so a third of them may be lower.
        return Collections.min(amounts).compareTo(Collections.max(amounts)) < 0
                && isSmaller(Collections.max(amounts), limit)
                && !signs.contains(1)
                && 3 * Collections.frequency(signs, -1) <= signs.size();
    }

    /** Only memory is compared with --host, which may count threads for cores, or shared storage. Other resources are compared between the hosts. */
    private static boolean contradictsLimit(String resource, BigDecimal min, BigDecimal max, BigDecimal limit) {
        Optional<ResourceFamily> family = ResourceFamily.findByMention(resource);
        if (family.equals(Optional.of(ResourceFamily.MEMORY))) {
            return isSmaller(min, limit);
        }
        if (family.equals(Optional.of(ResourceFamily.CPU))) {
            // A limit above the cores of all hosts may count the threads or vCPUs of the smallest.
            boolean fitsSmallestHost = !isSmaller(min.multiply(THREADS_PER_CORE), limit)
                    || (isMultiple(limit, min) && !isMultiple(limit, max));
            return isSmaller(min, max) && !(isSmaller(max, limit) && fitsSmallestHost);
        }
        // A limit of over 100 times the largest host has the next smaller unit, as Mbps beside Gbps.
        boolean hasSmallerUnit = max.movePointRight(2).compareTo(limit) < 0;
        return isSmaller(min, max)
                && (hasSmallerUnit
                        ? isSmaller(min.movePointRight(3), limit)
                        : max.multiply(MIN_UNRELATED_RATIO).compareTo(limit) > 0);
    }

    private static boolean isSmaller(BigDecimal amount, BigDecimal reference) {
        return amount.compareTo(reference.multiply(MIN_SIZE_FRACTION)) < 0;
    }

    private static boolean isMultiple(BigDecimal amount, BigDecimal divisor) {
        return divisor.signum() > 0 && amount.remainder(divisor).signum() == 0;
    }
}
