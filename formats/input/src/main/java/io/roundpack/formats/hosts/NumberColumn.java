package io.roundpack.formats.hosts;

import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.binding.Field;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.NumberParser;
import io.roundpack.model.InputOptions.DecimalMark;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An optional column of a hosts table whose cells are numbers, but no capacities. */
final class NumberColumn {
    private final Optional<BoundColumn> column;
    private final List<Cell> cells;
    private final @Nullable DecimalMark optionMark;
    private final NumberParser parser;

    NumberColumn(HostsTable table, Field field, @Nullable DecimalMark optionMark) {
        this.optionMark = optionMark;
        column = table.binding().listColumns(field).stream().findFirst();
        cells = table.readColumns(field).stream().findFirst().orElse(List.of());
        parser = new NumberParser(
                optionMark != null
                        ? optionMark
                        : NumberParser.inferDecimalMark(
                                cells.stream().filter(cell -> !cell.isNumeric()).toList(),
                                table.table().getDelimiter()));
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

    /** Adapts the copied {@code hostCells} for next-hosts.csv, in which a workbook's number is a text with --decimal-mark. */
    void adaptCell(int index, Map<String, String> hostCells) {
        if (column.isPresent()
                && optionMark == DecimalMark.COMMA
                && cells.get(index).isNumeric()) {
            hostCells.computeIfPresent(column.get().header(), (header, text) -> text.replace('.', ','));
        }
    }
}
