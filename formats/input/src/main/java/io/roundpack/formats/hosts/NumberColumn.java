package io.roundpack.formats.hosts;

import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.binding.Field;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.NumberParser;
import io.roundpack.formats.table.QuantityText;
import io.roundpack.model.InputOptions.DecimalMark;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An optional column of a hosts table whose cells are numbers, but no capacities. */
final class NumberColumn {
    private static final Pattern NUMBER_WITH_MARK = Pattern.compile("\\+?(\\d.*)?[.,]\\d.*");

    private final Optional<BoundColumn> column;
    private final List<Cell> cells;
    private final @Nullable DecimalMark optionMark;
    private final NumberParser parser;

    NumberColumn(HostsTable table, Field field, @Nullable DecimalMark optionMark) {
        this.optionMark = optionMark;
        column = table.binding().listColumns(field).stream().findFirst();
        cells = table.readColumns(field).stream().findFirst().orElse(List.of());
        parser = new NumberParser(optionMark != null ? optionMark : table.inferDecimalMark(field));
    }

    Optional<BoundColumn> findColumn() {
        return column;
    }

    /** Returns one cell for each row, or none if the table lacks the column. */
    List<Cell> getCells() {
        return cells;
    }

    /** Parses {@code number}, which is part of {@code cell}. */
    BigDecimal parseNumber(Cell cell, String number) {
        return parser.parseNumber(cell, number, 0);
    }

    /** Rewrites the number among the copied {@code hostCells} in the notation of next-hosts.csv. It must be valid. */
    void adaptCell(int index, Map<String, String> hostCells) {
        QuantityText text = QuantityText.splitQuantity(
                column.isEmpty() ? "" : cells.get(index).text());
        if (!NUMBER_WITH_MARK.matcher(text.number()).matches()) {
            return;
        }
        BigDecimal number = parseNumber(cells.get(index), text.number()).stripTrailingZeros();
        String cell = (NextHostsFormat.formatNumber(number, optionMark) + " " + text.unit()).strip();
        // A declared value, such as a name for a speed, applies again to its own text.
        hostCells.replace(column.get().header(), cells.get(index).text(), cell);
    }
}
