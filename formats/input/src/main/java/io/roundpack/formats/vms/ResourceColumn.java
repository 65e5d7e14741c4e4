package io.roundpack.formats.vms;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.InputErrors;
import io.roundpack.formats.table.RowException;
import io.roundpack.model.Resource;
import io.roundpack.model.Vm;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One resource's demands, as scaled integers.
 *
 * @param resource has the smallest scale that makes the host capacity and every demand an integer, unless rounded
 * @param isRounded whether that scale would exceed 63 bits, so that the demands are rounded up instead
 */
public record ResourceColumn(
        Resource resource,
        List<Long> demands,
        boolean isRounded,
        List<Cell> cells,
        DemandParser parser,
        BoundColumn source) {
    /** A rounded resource's capacity has this many digits. It fits 31 bits, and a demand grows by under 1e-8 of it. */
    private static final int ROUNDED_CAPACITY_DIGITS = 9;

    private static final BigDecimal MAX_DEMAND = BigDecimal.valueOf(Long.MAX_VALUE);

    /** @param stoppedCells the storage of the stopped VMs, which only extends the scale. Their errors are reported elsewhere */
    static ResourceColumn parseColumn(
            Resource unscaled,
            BoundColumn source,
            List<Cell> cells,
            List<Cell> stoppedCells,
            DemandParser parser,
            InputErrors errors) {
        // Sizes come from catalogs, so each distinct text is parsed once.
        Map<String, BigDecimal> textQuantities = new HashMap<>();
        Map<String, BigDecimal> numericQuantities = new HashMap<>();
        List<BigDecimal> quantities = errors.parseCells(
                cells,
                cell -> (cell.isNumeric() ? numericQuantities : textQuantities)
                        .computeIfAbsent(cell.text(), text -> parser.parseDemand(cell)),
                BigDecimal.ZERO);
        BigDecimal usableQuantity = unscaled.computeUsableQuantity();
        BigInteger scale = extendScale(BigInteger.ONE, unscaled.hostCapacity());
        List<BigDecimal> stoppedQuantities =
                new InputErrors().parseCells(stoppedCells, parser::parseDemand, BigDecimal.ZERO);
        for (BigDecimal quantity :
                Iterables.concat(textQuantities.values(), numericQuantities.values(), stoppedQuantities)) {
            scale = extendScale(scale, quantity);
        }
        boolean isRounded =
                unscaled.withScale(scale).scaleQuantity(usableQuantity).bitLength() >= Long.SIZE;
        if (isRounded) {
            int integerDigitCount = usableQuantity.precision() - usableQuantity.scale();
            scale = BigInteger.TEN.pow(Math.max(0, ROUNDED_CAPACITY_DIGITS - integerDigitCount));
        }
        Resource resource = unscaled.withScale(scale);
        BigDecimal factor = new BigDecimal(scale);
        long[] demands = new long[quantities.size()];
        for (int index = 0; index < demands.length; index++) {
            BigDecimal demand = quantities.get(index).multiply(factor).setScale(0, RoundingMode.CEILING);
            // Any other demand is checked against the hosts of its cluster.
            if (demand.compareTo(MAX_DEMAND) > 0) {
                errors.addError(CapacityPolicy.createOversizeError(cells.get(index), unscaled));
            }
            demands[index] = demand.longValue();
        }
        return new ResourceColumn(resource, Longs.asList(demands), isRounded, cells, parser, source);
    }

    ResourceColumn withResource(Resource newResource) {
        return new ResourceColumn(newResource, demands, isRounded, cells, parser, source);
    }

    /** Reports the demands that fit no host of any cluster. */
    public void reportOversizeDemands(InputErrors errors) {
        long capacity = resource.computeUsableCapacity();
        for (int index = 0; index < cells.size(); index++) {
            if (demands.get(index) > capacity
                    && parser.parseDemand(cells.get(index)).compareTo(resource.computeUsableQuantity()) > 0) {
                errors.addError(CapacityPolicy.createOversizeError(cells.get(index), resource));
            }
        }
    }

    /** Returns the demands of {@code allCells}, which include this column's. Any other is rounded, or 0 if invalid. */
    public List<Long> extendDemands(List<Cell> allCells) {
        List<Long> allDemands = new ArrayList<>(allCells.size());
        int index = 0;
        for (Cell cell : allCells) {
            try {
                allDemands.add(
                        index < cells.size() && cells.get(index).row() == cell.row()
                                ? demands.get(index++)
                                : Math.round(parser.parseDemand(cell).doubleValue()
                                        * resource.scale().doubleValue()));
            } catch (RowException e) {
                allDemands.add(0L);
            }
        }
        return allDemands;
    }

    /** Returns the exact demand of {@code vm}, in the resource's unit. */
    public BigDecimal parseQuantity(Vm vm) {
        return parser.parseDemand(getCell(vm.row()));
    }

    public Cell getCell(int row) {
        return cells.get(Collections.binarySearch(Lists.transform(cells, Cell::row), row));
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
}
