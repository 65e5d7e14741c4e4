package io.roundpack.formats.binding;

import static io.roundpack.model.Names.normalizeName;

import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.LabelChecker;
import io.roundpack.formats.table.Table;
import io.roundpack.model.ReadOptions;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;

/**
 * The meanings of a table's columns.
 *
 * @param columns those of the fields, without the resources
 * @param resourceColumns one for each resource that the table has, or for each of its samples
 * @param ignoredHeaders the columns with a value that the user's schema or options ignore
 */
public record Binding(
        TableKind kind, List<BoundColumn> columns, List<BoundColumn> resourceColumns, List<String> ignoredHeaders) {
    public List<BoundColumn> listColumns(Field field) {
        return columns.stream()
                .filter(column -> column.field().name().equals(field.name()))
                .toList();
    }

    /** Returns the column of a field that is not repeatable. */
    public Optional<BoundColumn> findColumn(Field field) {
        return listColumns(field).stream().findFirst();
    }

    /** Returns the column of a resource, or those of its samples. */
    public List<BoundColumn> listResourceColumns(String resource) {
        String key = normalizeName(resource);
        return resourceColumns.stream()
                .filter(column -> normalizeName(column.field().name()).equals(key))
                .toList();
    }

    /** Returns the column of each dimension of {@code resources}. */
    public List<BoundColumn> listResourceColumns(Collection<String> resources) {
        return resources.stream()
                .flatMap(resource -> listResourceColumns(resource).stream())
                .toList();
    }

    public boolean hasResource(String resource) {
        return !listResourceColumns(resource).isEmpty();
    }

    /** Returns the column of a resource that is no time series. */
    public Optional<BoundColumn> findResourceColumn(String resource) {
        return listResourceColumns(resource).stream()
                .filter(column -> !column.isSample())
                .findFirst();
    }

    /** Returns the index of a field's column, or -1. */
    public int findIndex(Field field) {
        return findColumn(field).map(BoundColumn::index).orElse(-1);
    }

    public Optional<List<Cell>> readCells(Table table, Field field) {
        return findColumn(field).map(column -> column.readCells(table));
    }

    /** Returns the name of each VM, which is row-N in a table without names. */
    public List<Cell> readNames(Table table) {
        return readCells(table, VmFields.NAME)
                .orElseGet(() -> table.getRows().stream()
                        .map(row -> new Cell(row.number(), VmFields.NAME.name(), "row-" + row.number(), false))
                        .toList());
    }

    /** Returns the id of each VM, which is empty if it has none. */
    public List<String> readIds(Table table, ReadOptions options) {
        return readCells(table, VmFields.ID)
                .map(cells -> cells.stream()
                        .map(cell ->
                                cell.isUnreadable() || LabelChecker.isEmpty(cell.text(), options) ? "" : cell.text())
                        .toList())
                .orElse(Collections.nCopies(table.getRows().size(), ""));
    }

    /** Returns the unchecked current host of each VM. */
    public List<Optional<String>> listHostTexts(Table table, ReadOptions options) {
        return readCells(table, VmFields.CURRENT_HOST)
                .map(cells -> cells.stream()
                        .map(cell -> Optional.of(cell.text()).filter(text -> !LabelChecker.isEmpty(text, options)))
                        .toList())
                .orElse(Collections.nCopies(table.getRows().size(), Optional.empty()));
    }

    public List<String> listResourceNames() {
        return resourceColumns.stream()
                .map(column -> column.field().name())
                .distinct()
                .toList();
    }

    /** Reports the values of the enumerations that are undeclared in the rows of {@code table}. */
    public void checkValues(Table table, BiPredicate<BoundColumn, String> isDeclaredByOption, Undeclared undeclared) {
        for (BoundColumn column : columns) {
            if (!column.field().values().isEmpty()) {
                table.listDistinctTexts(column.index()).stream()
                        .filter(text -> column.findValue(text).isEmpty()
                                && !text.equals(LabelChecker.KUBERNETES_NONE)
                                && !isDeclaredByOption.test(column, text))
                        .forEach(text -> undeclared.addValue(kind, column, text));
            }
        }
    }
}
