package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.Names.normalizeName;
import static io.roundpack.model.ShellArguments.formatArgument;
import static io.roundpack.model.ShellArguments.quoteArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Resource;
import io.roundpack.model.Unit;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Refuses the unused columns of a hosts file that leave VMs less of a resource than --host, --overcommit and --headroom do. */
final class HostSettings {
    private static final Pattern RATIO_HEADER =
            Pattern.compile(".*(allocationratio|over(commit|provision|subscri)|vcpus?(per|/|:|to)p?(core|cpu)).*");

    /** Without such a word, a ratio may be the current one. */
    private static final Pattern LIMIT_WORD = Pattern.compile("allocationratio$|max|allowed|limit");

    private static final Pattern MEASUREMENT_WORD = Pattern.compile("current|actual|overcommitted$");

    private static final Pattern VCPU_LIMIT_HEADER =
            Pattern.compile("(max(imum|\\.)?|allowed)vcpus?|vcpus?(limit|max|allowed)");

    /** In vSphere, a plain reservation is that of the host's VMs, and so differs between hosts. */
    private static final Pattern RESERVATION_HEADER = Pattern.compile(".*((?<!un)reserv|overhead).*");

    private static final Pattern SYSTEM_RESERVATION_HEADER = Pattern.compile(
            ".*(reserved(for)?(host|system|hypervisor)|(host|hypervisor|system|kube)(reserve|overhead)|(memory|ram|cpu|percentage)reserve(?!d)).*");

    private static final Pattern PERCENT_HEADER = Pattern.compile("(?i)%|percent|pct");
    private static final Splitter RATIO_SPLITTER = Splitter.onPattern("(?i)[:/x\u00D7]| to ");

    /** A reservation is not read in a larger unit if it would then exceed this fraction of its host. */
    private static final BigDecimal MAX_ASSUMED_FRACTION = new BigDecimal("0.25");

    private HostSettings() {}

    /** {@code options} have a --host capacity for each planned resource, and {@code states} the state of each row. */
    static void checkColumns(
            Table table,
            List<Host.State> states,
            HostCapacities capacities,
            VmColumns vmColumns,
            InputOptions options,
            InputErrors errors) {
        for (List<Cell> column : table.listUnusedColumns(header -> !RuleColumns.isIgnored(header, options.reading()))) {
            String header = column.get(0).column();
            Optional<ResourceFamily> family = ResourceFamily.findByMention(header);
            List<Cell> cells = IntStream.range(0, column.size())
                    .filter(index -> states.get(index).acceptsVms())
                    .mapToObj(column::get)
                    .toList();
            for (String name : options.host().keySet()) {
                if (family.isEmpty() || !family.equals(ResourceFamily.findByMention(name))) {
                    continue;
                }
                findLowRatio(header, cells, name, options)
                        .ifPresent(cell -> errors.addColumnError(describeCell(
                                cell,
                                "is below the planned overcommit. Pass --overcommit " + formatArgument(name)
                                        + "=FACTOR with the lowest ratio")));
                List<Integer> indexes = IntStream.range(0, column.size())
                        .filter(index -> states.get(index).acceptsVms()
                                && parseAmount(column.get(index)).signum() > 0)
                        .boxed()
                        .toList();
                if (VCPU_LIMIT_HEADER.matcher(normalizeName(header)).matches()) {
                    indexes.stream()
                            .filter(index -> exceedsVcpuLimit(column.get(index), index, name, capacities, options))
                            .findFirst()
                            .ifPresent(index -> errors.addColumnError(describeCell(
                                    column.get(index),
                                    "is below the planned number of vCPUs. Lower --overcommit or --host for " + name
                                            + " if it is a limit")));
                }
                if (holdsReservations(header, cells)) {
                    boolean mayMoveVms = vmColumns.readCurrentHosts().stream().anyMatch(host -> !host.isEmpty());
                    indexes.stream()
                            .flatMap(index ->
                                    checkReservation(column.get(index), index, name, mayMoveVms, capacities, options)
                                            .stream())
                            .findFirst()
                            .ifPresent(errors::addColumnError);
                }
            }
        }
    }

    private static boolean exceedsVcpuLimit(
            Cell cell, int hostIndex, String name, HostCapacities capacities, InputOptions options) {
        BigDecimal maxLoad = capacities
                .getUsableCapacity(
                        hostIndex, List.copyOf(options.host().keySet()).indexOf(name))
                .multiply(new CapacityPolicy(options).parseOvercommit(name));
        Unit unit = CapacityPolicy.parseCapacity(new OptionValues("--host", options.host()), name)
                .unit()
                .orElse(Unit.CORES);
        return unit.kind() == Unit.Kind.CORES
                && maxLoad.multiply(unit.computeFactorTo(Unit.CORES, 1024).orElseThrow())
                                .compareTo(parseAmount(cell))
                        > 0;
    }

    private static Optional<Cell> findLowRatio(String header, List<Cell> cells, String name, InputOptions options) {
        String key = normalizeName(header);
        if (!RATIO_HEADER.matcher(key).matches()
                || !(LIMIT_WORD.matcher(key).find()
                        || (key.contains("over")
                                && !MEASUREMENT_WORD.matcher(key).find()
                                && cells.stream()
                                        .map(HostSettings::parseRatio)
                                        .allMatch(HostSettings::isRoundRatio)))) {
            return Optional.empty();
        }
        BigDecimal overcommit = new CapacityPolicy(options).parseOvercommit(name);
        // OpenStack has 0 for its default ratio.
        return cells.stream()
                .filter(cell ->
                        parseRatio(cell).signum() > 0 && parseRatio(cell).compareTo(overcommit) < 0)
                .findFirst();
    }

    /** A setting is a multiple of 1/4, unlike most measured ratios. */
    private static boolean isRoundRatio(BigDecimal ratio) {
        return ratio.multiply(BigDecimal.valueOf(4)).stripTrailingZeros().scale() <= 0;
    }

    /** Reads 2, 2x, 200%, 2:1 and 1:2 as 2, and other text as 0. */
    private static BigDecimal parseRatio(Cell cell) {
        List<BigDecimal> terms = RATIO_SPLITTER
                .splitToStream(cell.text())
                .map(text -> parseAmount(cell.withText(text)))
                .filter(term -> term.signum() > 0)
                .limit(2)
                .sorted()
                .toList();
        return switch (terms.size()) {
            case 0 -> BigDecimal.ZERO;
            case 1 -> terms.get(0).movePointLeft(isPercentage(cell) ? 2 : 0);
            default -> terms.get(1).divide(terms.get(0), MathContext.DECIMAL64);
        };
    }

    private static boolean isPercentage(Cell cell) {
        return cell.text().contains("%")
                || PERCENT_HEADER.matcher(cell.column()).find();
    }

    private static boolean holdsReservations(String header, List<Cell> cells) {
        String key = normalizeName(header);
        return SYSTEM_RESERVATION_HEADER.matcher(key).matches()
                || (RESERVATION_HEADER.matcher(key).matches()
                        && cells.stream().map(Cell::text).distinct().count() == 1);
    }

    /** Describes the reservation in {@code cell} if a plan may use it. A move may use the --headroom, so that counts only without moves. */
    private static Optional<String> checkReservation(
            Cell cell,
            int hostIndex,
            String name,
            boolean mayMoveVms,
            HostCapacities capacities,
            InputOptions options) {
        int dimension = List.copyOf(options.host().keySet()).indexOf(name);
        BigDecimal plannedCapacity = capacities.getUsableCapacity(hostIndex, dimension);
        if (plannedCapacity.signum() == 0) {
            return Optional.empty();
        }
        BigDecimal listedCapacity =
                NumberParser.parseOptionNumber(capacities.getCells(hostIndex).get(dimension));
        BigDecimal ownCapacity =
                requireNonNullElse(listedCapacity, plannedCapacity).max(plannedCapacity);
        CapacityPolicy.Capacity limit = CapacityPolicy.parseCapacity(new OptionValues("--host", options.host()), name);
        Resource resource = new CapacityPolicy(options).createResource(name, limit.unit(), limit.amount());
        BigDecimal maxLoad = mayMoveVms
                ? plannedCapacity
                : plannedCapacity.subtract(resource.reserved()).multiply(BigDecimal.ONE.subtract(resource.headroom()));
        BigDecimal freeCapacity = ownCapacity.subtract(
                convertReservation(cell, name, new CapacityPolicy.Capacity(ownCapacity, limit.unit()), options));
        if (maxLoad.compareTo(freeCapacity) <= 0) {
            return Optional.empty();
        }
        return Optional.of(describeCell(
                cell,
                "may be reserved for the host itself. "
                        + (listedCapacity == null ? "Give each host's total in a column " + name + " and pass" : "Pass")
                        + " at most --host " + formatArgument(name) + "="
                        + freeCapacity.stripTrailingZeros().toPlainString()
                        + limit.unit().symbol() + " if it is"));
    }

    /** Returns the positive amount of {@code cell} in the unit of {@code capacity}. If either has no unit, the largest plausible reading holds. */
    private static BigDecimal convertReservation(
            Cell cell, String name, CapacityPolicy.Capacity capacity, InputOptions options) {
        BigDecimal amount = parseAmount(cell);
        if (isPercentage(cell)) {
            return capacity.amount().multiply(amount).movePointLeft(2);
        }
        boolean isCpu = ResourceFamily.findByMention(name).equals(Optional.of(ResourceFamily.CPU));
        Unit unit = UnusedCapacities.parseQuantity(cell.text())
                .map(CapacityPolicy.Capacity::unit)
                .orElse(Unit.NONE)
                .orElse(Header.parseHeader(cell.column()).unit());
        Unit targetUnit = capacity.unit().orElse(isCpu ? Unit.CORES : Unit.NONE);
        if (!unit.isNone() && unit.kind() == targetUnit.kind()) {
            return amount.multiply(unit.computeFactorTo(
                            targetUnit, requireNonNullElse(options.reading().kilobyte(), 1024))
                    .orElseThrow());
        }
        BigDecimal prefixFactor = BigDecimal.valueOf(isCpu ? 1000 : 1024);
        while (amount.multiply(prefixFactor).compareTo(capacity.amount().multiply(MAX_ASSUMED_FRACTION)) <= 0) {
            amount = amount.multiply(prefixFactor);
        }
        while (amount.compareTo(capacity.amount()) >= 0) {
            amount = amount.divide(prefixFactor);
        }
        return amount;
    }

    private static BigDecimal parseAmount(Cell cell) {
        return UnusedCapacities.parseQuantity(cell.text().replace("%", "").strip())
                .map(CapacityPolicy.Capacity::amount)
                .orElse(BigDecimal.ZERO);
    }

    private static String describeCell(Cell cell, String problem) {
        return "row " + cell.row() + ": the column " + quoteText(cell.column()) + " is not used, but "
                + quoteText(cell.text()) + " " + problem + ", or else " + IgnoredHostColumns.OPTION + " "
                + quoteArgument(cell.column()) + ".";
    }
}
