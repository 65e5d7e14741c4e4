package io.roundpack.formats.hosts;

import static io.roundpack.model.ShellArguments.quoteArgument;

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
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The column link_speed of a hosts table. Each cell has its own unit, or that of the header. */
final class LinkSpeedColumn {
    /** As in 10GbE, 10G, 10Gb and 10 GBit/s. GB and gb/s may mean bytes. */
    private static final Pattern LINK_UNIT = Pattern.compile("([MGT])(b|bE|BE|[Bb]it(/s)?)?");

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
        Matcher linkUnit = LINK_UNIT.matcher(text.unit());
        String unit = linkUnit.matches() ? linkUnit.group(1) + "bit/s" : text.unit();
        return LinkSpeeds.convertSpeed(number, unit.isEmpty() ? headerUnit : Unit.findUnit(unit))
                .orElseThrow(() -> cell.createError(
                        LinkSpeeds.REQUIREMENT,
                        " To state it, pass --hosts-value "
                                + quoteArgument(cell.column() + "=" + cell.text() + "=SPEED") + "."));
    }

    /** Returns the bytes per second of the host at {@code index} among the rows, or 0 if they are not stated. */
    long getSpeed(int index) {
        return speeds.length == 0 ? 0 : speeds[index];
    }
}
