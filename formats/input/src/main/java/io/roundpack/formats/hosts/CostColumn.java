package io.roundpack.formats.hosts;

import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.binding.HostFields;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.NumberParser;
import io.roundpack.formats.table.RowException;
import io.roundpack.model.InputOptions.DecimalMark;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The column cost of a hosts table. All its numbers get the same decimal places, so the gaps of clusters have one unit. */
final class CostColumn {
    /** A number with a currency or another unit before or after it. */
    private static final Pattern UNIT = Pattern.compile("[\\p{L}\\p{Sc}]+\\h*[\\d.,]+|[\\d.,]+\\h*[\\p{L}\\p{Sc}/]+");

    private final Optional<BoundColumn> column;
    private final List<Cell> cells;
    private final @Nullable DecimalMark optionMark;
    private final List<Optional<BigDecimal>> costs = new ArrayList<>();
    private int scale;

    /** Adds each invalid cell to the errors of {@code table}. */
    CostColumn(HostsTable table, @Nullable DecimalMark optionMark, Predicate<String> isEmpty) {
        this.optionMark = optionMark;
        column = table.binding().listColumns(HostFields.COST).stream().findFirst();
        cells = table.readColumns(HostFields.COST).stream().findFirst().orElse(List.of());
        NumberParser parser = new NumberParser(
                optionMark != null
                        ? optionMark
                        : NumberParser.inferDecimalMark(
                                cells.stream().filter(cell -> !cell.isNumeric()).toList(),
                                table.table().getDelimiter()));
        for (Cell cell : cells) {
            Optional<BigDecimal> cost = Optional.empty();
            try {
                if (!isEmpty.test(cell.text())) {
                    cost = Optional.of(parser.parseNumber(cell, cell.text(), 0));
                    scale = Math.max(scale, cost.get().stripTrailingZeros().scale());
                }
            } catch (RowException e) {
                table.errors()
                        .addError(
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
        return column.isEmpty()
                ? null
                : costs.get(index).map(cost -> cost.setScale(scale)).orElse(null);
    }

    /** Adapts the copied {@code hostCells} for next-hosts.csv, in which a workbook's number is a text with --decimal-mark. */
    void adaptCell(int index, Map<String, String> hostCells) {
        if (column.isPresent()
                && optionMark == DecimalMark.COMMA
                && cells.get(index).isNumeric()) {
            hostCells.computeIfPresent(column.get().header(), (header, text) -> text.replace('.', ','));
        }
    }
}
