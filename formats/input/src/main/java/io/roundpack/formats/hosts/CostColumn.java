package io.roundpack.formats.hosts;

import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.InputErrors;
import io.roundpack.formats.table.RowException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The column cost of a hosts table. All its numbers get the same decimal places, so the gaps of clusters have one unit. */
final class CostColumn {
    /** A number with a currency or another unit before or after it. */
    private static final Pattern UNIT = Pattern.compile("[\\p{L}\\p{Sc}]+\\h*[\\d.,]+|[\\d.,]+\\h*[\\p{L}\\p{Sc}/]+");

    private final List<Optional<BigDecimal>> costs = new ArrayList<>();
    private int scale;

    /** Adds each invalid cell to {@code errors}. */
    CostColumn(NumberColumn column, Predicate<String> isEmpty, InputErrors errors) {
        for (Cell cell : column.getCells()) {
            Optional<BigDecimal> cost = Optional.empty();
            try {
                if (!isEmpty.test(cell.text())) {
                    cost = Optional.of(column.parseNumber(cell, cell.text()));
                    scale = Math.max(scale, cost.get().stripTrailingZeros().scale());
                }
            } catch (RowException e) {
                errors.addError(
                        UNIT.matcher(cell.text()).matches()
                                ? cell.createError(
                                        "must be a plain number. State all costs in one unit, and remove it from the cells.")
                                : e);
            }
            costs.add(cost);
        }
    }

    /** Returns the cost of the host at {@code index} among the rows, or null if it has none. */
    @Nullable
    BigDecimal getCost(int index) {
        return costs.isEmpty()
                ? null
                : costs.get(index).map(cost -> cost.setScale(scale)).orElse(null);
    }
}
