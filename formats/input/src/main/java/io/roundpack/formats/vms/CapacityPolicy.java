package io.roundpack.formats.vms;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.NumberParser;
import io.roundpack.formats.table.OptionValues;
import io.roundpack.formats.table.QuantityText;
import io.roundpack.formats.table.RowException;
import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Resource;
import io.roundpack.model.Unit;
import io.roundpack.model.schema.ClusterPolicy;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Applies --overcommit and --headroom to a host's capacities. */
public final class CapacityPolicy {
    private final OptionValues overcommit;
    private final OptionValues headroom;
    private final @Nullable Integer kilobyte;

    public CapacityPolicy(InputOptions options) {
        overcommit = new OptionValues("--overcommit", options.overcommit());
        headroom = new OptionValues("--headroom", options.headroom());
        kilobyte = options.reading().kilobyte();
    }

    /** Returns {@code columns} with the overcommit and headroom that {@code policy} sets in place of those of {@code options}. */
    public static List<ResourceColumn> applyPolicy(
            List<ResourceColumn> columns, InputOptions options, ClusterPolicy policy) {
        CapacityPolicy clusterPolicy =
                new CapacityPolicy(options.withOvercommit(replaceValues(options.overcommit(), policy.overcommit()))
                        .withHeadroom(replaceValues(options.headroom(), policy.headroom())));
        List<ResourceColumn> result = columns.stream()
                .map(column -> {
                    Resource resource = column.resource();
                    return column.withResource(clusterPolicy
                            .createResource(
                                    resource.name(),
                                    requireNonNull(Unit.findUnit(resource.unit())),
                                    resource.hostCapacity())
                            .withScale(resource.scale())
                            .withSample(resource.sample()));
                })
                .toList();
        clusterPolicy.checkResources(Lists.transform(result, ResourceColumn::resource));
        return result;
    }

    private static Map<String, String> replaceValues(Map<String, String> values, Map<String, String> replacements) {
        Map<String, String> result = new LinkedHashMap<>(values);
        result.keySet().removeIf(name -> OptionValues.containsName(List.copyOf(replacements.keySet()), name));
        result.putAll(replacements);
        return result;
    }

    public record Capacity(BigDecimal amount, Unit unit) {}

    /** Parses the value that --host gives for the resource {@code name}. */
    public static Capacity parseCapacity(OptionValues host, String name) {
        QuantityText text = QuantityText.splitQuantity(Strings.nullToEmpty(host.findValue(name)));
        BigDecimal amount = NumberParser.parseOptionNumber(text.number());
        Unit unit = Unit.findUnit(text.unit());
        if (amount == null || amount.signum() == 0 || unit == null) {
            throw host.createError(name, "must be a positive number with an optional unit. " + Unit.EXAMPLES);
        }
        return new Capacity(amount, unit);
    }

    /** Returns a resource with scale 1. */
    public Resource createResource(String name, Unit unit, BigDecimal hostCapacity) {
        BigDecimal reserved = parseReservedQuantity(name, unit);
        if (reserved != null && reserved.compareTo(hostCapacity) >= 0) {
            throw headroom.createError(name, "must be less than the --host capacity.");
        }
        return new Resource(
                name,
                unit.symbol(),
                BigInteger.ONE,
                hostCapacity,
                parseOvercommit(name),
                reserved == null ? parseHeadroom(name) : BigDecimal.ZERO,
                reserved == null || reserved.signum() == 0 ? BigDecimal.ZERO : reserved,
                BigDecimal.ZERO);
    }

    /** Returns the headroom in {@code hostUnit} if it is given as a quantity with a unit. */
    private @Nullable BigDecimal parseReservedQuantity(String name, Unit hostUnit) {
        QuantityText text = QuantityText.splitQuantity(Strings.nullToEmpty(headroom.findValue(name)));
        BigDecimal amount = NumberParser.parseOptionNumber(text.number());
        Unit unit = Unit.findUnit(text.unit());
        if (amount == null || unit == null || unit.isNone()) {
            return null;
        }
        if (unit.kind() != hostUnit.kind()) {
            throw headroom.createError(name, "requires a --host capacity with a unit of the same kind.");
        }
        return amount.multiply(unit.computeFactorTo(hostUnit, kilobyte)
                .orElseThrow(() -> headroom.createError(name, unit.describeAmbiguity(hostUnit))));
    }

    public BigDecimal parseOvercommit(String name) {
        String text = overcommit.findValue(name);
        BigDecimal factor = text == null ? BigDecimal.ONE : NumberParser.parseOptionNumber(text);
        if (factor == null || factor.signum() == 0) {
            throw overcommit.createError(name, "must be a positive factor, such as 4 or 1.5.");
        }
        return factor;
    }

    private BigDecimal parseHeadroom(String name) {
        String text = headroom.findValue(name);
        BigDecimal fraction =
                text == null ? BigDecimal.ZERO : NumberParser.parseOptionNumber(text.replaceFirst(" ?%$", "e-2"));
        if (fraction == null || fraction.compareTo(BigDecimal.ONE) >= 0) {
            throw headroom.createError(
                    name,
                    "must be at least 0% and below 100%, such as 10% or 0.1, or a quantity with a unit, such as 2GiB.");
        }
        return fraction;
    }

    /** Checks that the policy names only these resources and leaves each a capacity that the solver can represent. */
    public void checkResources(List<Resource> resources) {
        List<String> names = resources.stream().map(Resource::name).distinct().toList();
        overcommit.checkNames(names);
        headroom.checkNames(names);
        for (Resource resource : resources) {
            BigInteger capacity = resource.scaleQuantity(resource.computeUsableQuantity());
            if (capacity.signum() == 0 || capacity.bitLength() >= Long.SIZE) {
                throw new BadInputException("the usable capacity of " + resource.name() + " ("
                        + resource.formatQuantity(resource.computeUsableQuantity()) + ") scales to the integer "
                        + capacity + ", which must be positive and below 2^63.");
            }
        }
    }

    public static RowException createOversizeError(Cell cell, Resource resource) {
        return createOversizeError(cell, resource, "");
    }

    public static RowException createOversizeError(Cell cell, Resource resource, String detail) {
        return cell.createError("exceeds the usable host capacity ("
                + resource.formatQuantity(resource.computeUsableQuantity()) + "), so the VM fits no host." + detail);
    }
}
