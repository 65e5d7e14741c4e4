package io.roundpack.formats.hosts;

import static io.roundpack.model.ShellArguments.formatArgument;
import static java.util.Objects.requireNonNullElse;

import io.roundpack.formats.advice.Aliases;
import io.roundpack.formats.binding.Declarations;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.NumberParser;
import io.roundpack.formats.table.OptionValues;
import io.roundpack.formats.table.RowException;
import io.roundpack.formats.vms.CapacityPolicy;
import io.roundpack.formats.vms.CapacityPolicy.Capacity;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Resource;
import io.roundpack.model.Unit;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.model.schema.ResourceKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The capacity of each host for one resource: the lower of --host and its cell.
 *
 * @param hostOption the text of --host or else, in the same form, the largest capacity
 * @param capacities by the index of the host, in the unit of {@code hostOption}
 * @param cells likewise, but before --host caps them: a number, an empty text, or {@link #UNKNOWN}
 */
public record HostCapacities(String name, String hostOption, List<BigDecimal> capacities, List<String> cells) {
    /** Stands for an invalid cell of a host that accepts no VMs. No other host may have it. */
    private static final String UNKNOWN = "unknown";

    private static final BigDecimal MIN_UNIT_RATIO = BigDecimal.valueOf(1000);
    private static final BigDecimal MAX_UNIT_RATIO = BigDecimal.valueOf(1024);

    /** Reads a resource that --host or a column gives. {@code isEmpty} tests for a cell without a value. */
    static HostCapacities readResource(
            String name,
            HostRows hosts,
            List<Host.State> states,
            Unit demandUnit,
            Predicate<String> isEmpty,
            InputOptions options) {
        HostsTable table = hosts.getTable();
        List<CapacityColumn> columns = new ArrayList<>();
        table.binding()
                .findResourceColumn(name)
                .ifPresent(column ->
                        columns.add(new CapacityColumn(table, column, column.readCells(table.table()), options)));
        hosts.findExportedTable()
                .ifPresent(sheet -> sheet.binding()
                        .findResourceColumn(name)
                        .ifPresent(column -> columns.add(new CapacityColumn(
                                sheet, column, hosts.alignCells(column.readCells(sheet.table())), options))));
        OptionValues hostOptions = new OptionValues("--host", options.host());
        String optionText = hostOptions.findValue(name);
        Capacity limit = optionText == null ? null : CapacityPolicy.parseCapacity(hostOptions, name);
        Unit ownUnit = limit == null ? columns.get(0).getOwnUnit() : limit.unit();
        List<@Nullable BigDecimal> amounts = new ArrayList<>(Collections.nCopies(states.size(), null));
        List<String> cells = new ArrayList<>(Collections.nCopies(states.size(), ""));
        for (int index = 0; index < states.size(); index++) {
            try {
                for (CapacityColumn column : columns) {
                    Cell cell = column.getCells().get(index);
                    BigDecimal known = amounts.get(index);
                    if (!isEmpty.test(cell.text())) {
                        // The first column gives the second its unit.
                        Capacity reference = limit != null || column.equals(columns.get(0))
                                ? limit
                                : new Capacity(requireNonNullElse(known, BigDecimal.ZERO), ownUnit);
                        BigDecimal amount = column.parseCapacity(cell, reference, demandUnit);
                        amounts.set(index, known == null ? amount : known.min(amount));
                    }
                }
                BigDecimal amount = amounts.get(index);
                if (amount != null) {
                    cells.set(index, Resource.formatNumber(amount));
                } else if (limit == null && states.get(index).acceptsVms()) {
                    throw columns.get(0)
                            .getCells()
                            .get(index)
                            .createError("is missing. Write the capacity, or 0 if the host has none. With " + name
                                    + " in --host, an empty cell means that capacity, and no host has more.");
                }
            } catch (RowException e) {
                cells.set(index, UNKNOWN);
                if (states.get(index).acceptsVms()) {
                    table.errors().addError(e);
                }
            }
        }
        // It only bounds the hosts' own capacities, so its decimal places need not enlarge the scale.
        BigDecimal largest = limit != null
                ? limit.amount()
                : amounts.stream()
                        .map(amount -> requireNonNullElse(amount, BigDecimal.ONE))
                        .reduce(BigDecimal.ONE, BigDecimal::max)
                        .setScale(0, RoundingMode.CEILING);
        return new HostCapacities(
                name,
                requireNonNullElse(optionText, largest.toPlainString() + ownUnit.symbol()),
                amounts.stream()
                        .map(amount -> requireNonNullElse(amount, largest).min(largest))
                        .toList(),
                cells);
    }

    /** Returns a resource that is computed from others. It has no cells, because each night computes it again. */
    public static HostCapacities deriveResource(
            String name, Unit unit, List<BigDecimal> capacities, BigDecimal largest) {
        return new HostCapacities(
                name,
                largest.setScale(0, RoundingMode.CEILING).toPlainString() + unit.symbol(),
                capacities,
                Collections.nCopies(capacities.size(), ""));
    }

    public Capacity parseLargest() {
        return CapacityPolicy.parseCapacity(new OptionValues("--host", Map.of(name, hostOption)), name);
    }

    /** Returns the capacity of a host before --host caps it. */
    public BigDecimal getPhysicalCapacity(int index) {
        return requireNonNullElse(NumberParser.parseOptionNumber(cells.get(index)), capacities.get(index));
    }

    HostCapacities withCapacities(List<BigDecimal> newCapacities) {
        return new HostCapacities(name, hostOption, newCapacities, cells);
    }

    /**
     * Checks the resources that only the hosts table sizes, and for which it states no unit.
     *
     * @throws BadInputException if the hosts are so much larger than all VMs that the units must differ
     */
    static void checkPlainCapacities(List<Workload> workloads, InputOptions completedOptions) {
        InputOptions options = workloads.get(0).getSource().options();
        List<Resource> resources = workloads.get(0).getResources();
        for (int dimension = 0; dimension < resources.size(); dimension++) {
            Resource resource = resources.get(dimension);
            Optional<ResourceKind> kind = Declarations.findResourceKind(resource.name(), options.reading())
                    .or(() -> Aliases.findResource(resource.name()).map(ResourceKind.CANONICAL_KINDS::get));
            boolean isCompute =
                    kind.equals(Optional.of(ResourceKind.CPU)) || kind.equals(Optional.of(ResourceKind.MEMORY));
            // A host may really have 1,000 times a VM's demand of these, so their units matter only if the next prefix
            // would make them bind.
            boolean isPrefixed = kind.equals(Optional.of(ResourceKind.STORAGE))
                    || resource.name().equalsIgnoreCase("network");
            if (!CapacityPolicy.parseCapacity(new OptionValues("--host", completedOptions.host()), resource.name())
                            .unit()
                            .isNone()
                    || new OptionValues("--host", options.host()).findValue(resource.name()) != null
                    || !(isCompute || isPrefixed)) {
                continue;
            }
            BigDecimal capacity = resource.hostCapacity();
            long maxDemand = 0;
            BigDecimal maxTotal = BigDecimal.ZERO;
            for (Workload workload : workloads) {
                capacity = capacity.min(workload.getResources().get(dimension).hostCapacity());
                maxTotal = maxTotal.max(workload.computeTotalDemand(dimension));
                for (Vm vm : workload.getVms()) {
                    maxDemand = Math.max(maxDemand, vm.demands().get(dimension));
                }
            }
            BigDecimal demand = resource.toQuantity(BigInteger.valueOf(maxDemand));
            if (maxDemand > 0
                    && (isCompute || capacity.compareTo(maxTotal.multiply(MAX_UNIT_RATIO)) < 0)
                    && capacity.compareTo(demand.max(BigDecimal.ONE).multiply(MIN_UNIT_RATIO)) >= 0) {
                String unitOption = formatArgument(resource.name() + "=UNIT");
                throw new BadInputException("a host has " + Resource.formatNumber(capacity) + " of " + resource.name()
                        + " and the largest VM needs " + Resource.formatNumber(demand)
                        + ", so the two files may have different units. State them with --hosts-unit " + unitOption
                        + " and --unit " + unitOption + ".");
            }
        }
    }
}
