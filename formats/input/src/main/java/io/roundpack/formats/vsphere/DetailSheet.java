package io.roundpack.formats.vsphere;

import static io.roundpack.model.BadInputException.quoteText;

import io.roundpack.formats.binding.Binder;
import io.roundpack.formats.binding.Binding;
import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.binding.Field;
import io.roundpack.formats.binding.TableKind;
import io.roundpack.formats.binding.Undeclared;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.HeaderMatch;
import io.roundpack.formats.table.InputErrors;
import io.roundpack.formats.table.InputFile;
import io.roundpack.formats.table.OptionValues;
import io.roundpack.formats.table.Row;
import io.roundpack.formats.table.Table;
import io.roundpack.formats.vms.RowFilter;
import io.roundpack.model.BadInputException;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.schema.InputSchema;
import io.roundpack.model.schema.TableSchema;
import java.util.ArrayList;
import java.util.List;

/** A further sheet of which the source format reads some columns. The format declares it as a whole. */
public record DetailSheet(String name, HeaderMatch match, Table table, Binding binding) {
    /** Returns those of {@code file} that {@code declared} does not ignore. */
    public static List<DetailSheet> readSheets(InputFile file, InputSchema declared, ReadOptions options) {
        List<DetailSheet> sheets = new ArrayList<>();
        RvTools.getFormat(options).sheets().forEach((formatName, format) -> {
            for (String name : file.listSheetNames()) {
                if (RvTools.removeSheetPrefix(name).equalsIgnoreCase(formatName)
                        && !OptionValues.containsName(declared.ignoredSheets(), name)
                        && file.getWorkbook().hasContent(name)) {
                    sheets.add(readSheet(file, name, format, declared.sheets().getOrDefault(name, TableSchema.EMPTY)));
                }
            }
        });
        return sheets;
    }

    private static DetailSheet readSheet(InputFile file, String name, TableSchema format, TableSchema declared) {
        String key = (format.listHeaders(VSphereFields.HOSTS.name()).isEmpty()
                        ? VSphereFields.NAME
                        : VSphereFields.HOSTS)
                .name();
        HeaderMatch match = file.findHeader(
                name,
                RvTools.VM_SHEET,
                List.of(format.addColumns(declared.columns()).listHeaders(key)));
        if (!match.isComplete() && key.equals(VSphereFields.NAME.name())) {
            throw createError(
                    name, String.valueOf(match.createError("").getMessage()).strip());
        }
        InputErrors errors = new InputErrors();
        Table table = new Table(match, errors);
        errors.throwIfAny();
        Binding binding = new Binder(table, TableKind.VMS, VSphereFields.SHEET_FIELDS, List.of())
                .bindColumns(format, declared, List.of(), new Undeclared());
        for (BoundColumn column : binding.columns()) {
            for (Cell cell : column.readCells(table)) {
                if (cell.isUnreadable()
                        || RowFilter.isFormulaError(cell.text())
                        || (!column.field().values().isEmpty()
                                && !cell.text().isEmpty()
                                && !column.field().values().contains(cell.text()))) {
                    throw createError(
                            name,
                            "row " + cell.row() + ": " + column.header() + " has the unknown value "
                                    + quoteText(cell.text()) + ".");
                }
            }
        }
        return new DetailSheet(name, match, table, binding);
    }

    static BadInputException createError(String sheetName, String problem) {
        return new BadInputException("sheet " + quoteText(sheetName) + ": " + problem);
    }

    boolean hasField(Field field) {
        return !binding.listColumns(field).isEmpty();
    }

    /** Returns the canonical text of {@code row} in the first column of {@code field}, which is empty without one. */
    String getText(Row row, Field field) {
        return getText(binding, row, field);
    }

    static String getText(Binding binding, Row row, Field field) {
        return binding.findColumn(field)
                .flatMap(column -> column.findValue(row.getField(column.index())))
                .orElse("");
    }

    /** Returns whether any column of the flag {@code field} is true in {@code row}. */
    static boolean isTrue(Binding binding, Row row, Field field) {
        return hasValue(binding, row, field, "true");
    }

    static boolean hasValue(Binding binding, Row row, Field field, String value) {
        return binding.listColumns(field).stream()
                .anyMatch(column -> column.findValue(row.getField(column.index()))
                        .filter(value::equals)
                        .isPresent());
    }
}
