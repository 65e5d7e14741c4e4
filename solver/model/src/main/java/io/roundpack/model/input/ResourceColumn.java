package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;

import io.roundpack.model.Resource;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One resource's demands in the host's unit.
 *
 * @param resource has the smallest scale that makes the host capacity and every demand an integer
 */
record ResourceColumn(Resource resource, List<BigDecimal> quantities) {
    static final String UNIT_EXAMPLES = "Units include GiB, MB, Gbit/s, MB/s, MHz, IOPS, cores and m (millicores).";

    /** Parses a column in which a plain number has {@code columnUnit}. */
    static ResourceColumn parseColumn(
            Resource unscaled, Unit hostUnit, List<Cell> cells, Unit columnUnit, NumberParser numbers) {
        // Kubernetes writes whole cores as plain numbers beside millicores.
        boolean hasMillicores = hostUnit.kind() == Unit.Kind.CORES
                && cells.stream().anyMatch(cell -> cell.text().endsWith(Unit.MILLICORES.symbol()));
        Unit defaultUnit = hasMillicores ? columnUnit.orElse(Unit.CORES) : columnUnit;
        BigDecimal usableQuantity = unscaled.computeUsableQuantity();
        Resource resource = unscaled.withScale(extendScale(BigInteger.ONE, unscaled.hostCapacity()));
        // An exact division costs more than parsing a cell.
        Map<BigDecimal, BigDecimal> conversionFactors = new HashMap<>();
        List<BigDecimal> quantities = new ArrayList<>();
        for (Cell cell : cells) {
            QuantityText text = QuantityText.splitQuantity(cell.text());
            BigDecimal amount = numbers.parseNumber(cell, text.number());
            Unit unit = Unit.findUnit(text.unit());
            if (unit == null) {
                throw cell.createError("has an unknown unit (" + quoteText(text.unit()) + "). " + UNIT_EXAMPLES);
            }
            unit = unit.orElse(defaultUnit);
            // Zero is the same quantity in every unit.
            if (unit.kind() != hostUnit.kind() && amount.signum() != 0) {
                throw cell.createError(describeUnitMismatch(unscaled, hostUnit, unit));
            }
            BigDecimal quantity = amount.multiply(
                    conversionFactors.computeIfAbsent(unit.factor(), factor -> factor.divide(hostUnit.factor())));
            if (quantity.compareTo(usableQuantity) > 0) {
                throw CapacityPolicy.createOversizeError(cell.row(), unscaled, cell.text());
            }
            BigInteger scale = extendScale(resource.scale(), quantity);
            if (!scale.equals(resource.scale())) {
                resource = resource.withScale(scale);
                if (resource.scaleQuantity(usableQuantity).bitLength() >= Long.SIZE) {
                    throw cell.createError("has too many decimal places: scaled exactly, the usable host capacity ("
                            + resource.formatQuantity(usableQuantity) + ") would reach 2^63. Round the column up.");
                }
            }
            quantities.add(quantity);
        }
        return new ResourceColumn(resource, quantities);
    }

    /** Returns the least common multiple of {@code scale} and the denominator of {@code quantity}. */
    private static BigInteger extendScale(BigInteger scale, BigDecimal quantity) {
        if (quantity.scale() <= 0) {
            return scale;
        }
        BigInteger denominator = BigInteger.TEN.pow(quantity.scale());
        return scale.multiply(
                denominator.divide(denominator.gcd(quantity.unscaledValue().multiply(scale))));
    }

    private static String describeUnitMismatch(Resource resource, Unit hostUnit, Unit cellUnit) {
        String capacity = "the --host capacity (" + resource.formatQuantity(resource.hostCapacity()) + ")";
        if (hostUnit.isNone()) {
            Unit exampleUnit = cellUnit.kind() == Unit.Kind.CORES ? Unit.CORES : cellUnit;
            return "has a unit (" + cellUnit.symbol() + "), but " + capacity
                    + " has none. Add the host's unit, as in --host " + resource.name() + "="
                    + resource.hostCapacity().toPlainString() + exampleUnit.symbol() + ".";
        }
        if (cellUnit.isNone()) {
            return "has no unit, but " + capacity + " has one. State the column's unit with --unit " + resource.name()
                    + "=UNIT, or give the capacity as a plain number in that unit.";
        }
        return "has a unit (" + cellUnit.symbol() + ") that does not convert to the unit of " + capacity + ".";
    }

    boolean isSumOfOtherRows(int vmIndex) {
        BigDecimal quantity = quantities.get(vmIndex);
        return quantities.stream().reduce(quantity.negate(), BigDecimal::add).compareTo(quantity) == 0;
    }

    long getScaledDemand(int vmIndex) {
        return resource.scaleQuantity(quantities.get(vmIndex)).longValueExact();
    }
}
