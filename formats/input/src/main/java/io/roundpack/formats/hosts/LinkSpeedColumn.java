package io.roundpack.formats.hosts;

import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.FormatUnits;
import io.roundpack.formats.table.Header;
import io.roundpack.formats.table.QuantityText;
import io.roundpack.formats.table.RowException;
import io.roundpack.model.LinkSpeeds;
import io.roundpack.model.Unit;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Predicate;

/** The column link_speed of a hosts table. Each cell has its own unit, or that of the header. */
final class LinkSpeedColumn {
    private final long[] speeds;

    /** Adds each invalid cell to the errors of {@code table}. */
    LinkSpeedColumn(HostsTable table, NumberColumn column, Predicate<String> isEmpty) {
        Unit headerUnit = column.findColumn()
                .map(bound -> Header.findUnit(bound.header()))
                .orElse(Unit.NONE);
        column.findColumn()
                .ifPresent(bound -> FormatUnits.checkColumn(table.table(), bound.index(), headerUnit, table.errors()));
        List<Cell> cells = column.getCells();
        speeds = new long[cells.size()];
        for (int index = 0; index < speeds.length; index++) {
            try {
                speeds[index] =
                        isEmpty.test(cells.get(index).text()) ? 0 : parseSpeed(column, cells.get(index), headerUnit);
            } catch (RowException e) {
                table.errors().addError(e);
            }
        }
    }

    private static long parseSpeed(NumberColumn column, Cell cell, Unit headerUnit) {
        QuantityText text = QuantityText.splitQuantity(cell.text());
        BigDecimal number = column.parseNumber(cell, text.number());
        return LinkSpeeds.convertSpeed(number, text.unit().isEmpty() ? headerUnit : Unit.findUnit(text.unit()))
                .orElseThrow(() -> cell.createError(LinkSpeeds.REQUIREMENT));
    }

    /** Returns the bytes per second of the host at {@code index} among the rows, or 0 if they are not stated. */
    long getSpeed(int index) {
        return speeds.length == 0 ? 0 : speeds[index];
    }
}
