package io.roundpack.model.input;

import static io.roundpack.model.Names.normalizeName;

import java.util.List;
import java.util.Optional;

/**
 * The meanings of a table's columns.
 *
 * @param columns those of the fields, without the resources
 * @param resourceColumns one for each resource that the table has
 * @param ignoredHeaders the columns with a value that the user's schema or options ignore
 */
record Binding(
        TableKind kind, List<BoundColumn> columns, List<BoundColumn> resourceColumns, List<String> ignoredHeaders) {
    List<BoundColumn> listColumns(Field field) {
        return columns.stream()
                .filter(column -> column.field().name().equals(field.name()))
                .toList();
    }

    /** Returns the column of a field that is not repeatable. */
    Optional<BoundColumn> findColumn(Field field) {
        return listColumns(field).stream().findFirst();
    }

    Optional<BoundColumn> findResourceColumn(String resource) {
        return resourceColumns.stream()
                .filter(column -> normalizeName(column.field().name()).equals(normalizeName(resource)))
                .findFirst();
    }

    List<String> listResourceNames() {
        return resourceColumns.stream().map(column -> column.field().name()).toList();
    }

    /** Reports the values of the enumerations that are undeclared in the rows of {@code table}. */
    void checkValues(Table table, List<String> emptyValues, Undeclared undeclared) {
        for (BoundColumn column : columns) {
            if (!column.field().values().isEmpty()) {
                table.listDistinctTexts(column.index()).stream()
                        .filter(text -> column.findValue(text).isEmpty() && !emptyValues.contains(text))
                        .forEach(text -> undeclared.addValue(kind, column, text));
            }
        }
    }
}
