package io.roundpack.formats.rows;

import static io.roundpack.model.BadInputException.quoteText;

import io.roundpack.formats.binding.Binding;
import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.binding.VmFields;
import io.roundpack.formats.table.NumberParser;
import io.roundpack.formats.table.QuantityText;
import io.roundpack.formats.table.Row;
import io.roundpack.formats.table.RowSource;
import io.roundpack.formats.table.Table;
import io.roundpack.model.BadInputException;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Refuses a VM above the header, as in a table that was sorted with its header. Titles, totals and settings may be there. */
public final class RowsAboveHeader {
    private static final Predicate<String> IS_CAPTION =
            Pattern.compile("\\s|:$").asPredicate();

    private final List<Integer> resourceColumns;

    /** This and {@link #hostColumn} are negative if the table has no such column. */
    private final int nameColumn;

    private final int hostColumn;
    private final Table table;

    public RowsAboveHeader(Table table, Binding binding) {
        this.table = table;
        int width = table.getOriginalHeader().fields().size();
        resourceColumns = binding.resourceColumns().stream()
                .map(BoundColumn::index)
                .filter(index -> index < width)
                .toList();
        nameColumn = binding.findIndex(VmFields.NAME);
        hostColumn = binding.findIndex(VmFields.CURRENT_HOST);
    }

    public void checkRows(RowSource source) {
        int headerRow = table.getOriginalHeader().number();
        if (headerRow == 1) {
            return;
        }
        source.visitRows(row -> {
            if (row.number() < headerRow && isVm(row)) {
                throw BadInputException.forRow(
                        row.number(),
                        quoteText(row.getField(Math.max(nameColumn, 0)))
                                + " may be a VM, but is above the header in row " + headerRow
                                + ". Move the header above all VMs, or delete this row if it is no VM.");
            }
            return row.number() < headerRow;
        });
    }

    private boolean isVm(Row row) {
        long demandCount = resourceColumns.stream()
                .map(row::getField)
                .filter(QuantityText::isQuantity)
                .count();
        if (demandCount == 0 || SummarySign.findSign(row, nameColumn, resourceColumns) != null || isSetting(row)) {
            return false;
        }
        boolean hasHost = hostColumn >= 0 && resemblesColumn(row, hostColumn);
        return (hasHost && (nameColumn < 0 || !row.getField(nameColumn).isEmpty()))
                || (demandCount == resourceColumns.size() && (nameColumn < 0 || resemblesColumn(row, nameColumn)));
    }

    /** Returns whether a row has a label in place of a name, or captions as name and demand, and no host of the table. */
    private boolean isSetting(Row row) {
        String name = row.getField(Math.max(nameColumn, 0));
        boolean hasLabel = name.endsWith(":")
                || SummarySign.labelsHostSize(name)
                || (IS_CAPTION.test(name)
                        && resourceColumns.stream()
                                .map(row::getField)
                                .anyMatch(text -> IS_CAPTION.test(text) && Character.isLetter(text.charAt(0))));
        String host = hostColumn < 0 ? "" : row.getField(hostColumn);
        return hasLabel
                && (host.isEmpty()
                        || table.getRows().stream()
                                .noneMatch(other -> other.getField(hostColumn).equals(host)));
    }

    /** Returns whether a cell is filled, and is a caption or a number only if one below the header is too. */
    private boolean resemblesColumn(Row row, int column) {
        String text = row.getField(column);
        return !text.isEmpty()
                && List.<Predicate<String>>of(IS_CAPTION, NumberParser::isInteger).stream()
                        .allMatch(property -> !property.test(text)
                                || table.getRows().stream().anyMatch(other -> property.test(other.getField(column))));
    }
}
