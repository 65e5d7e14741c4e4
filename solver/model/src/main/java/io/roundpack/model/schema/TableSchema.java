package io.roundpack.model.schema;

import static io.roundpack.model.Names.normalizeName;

import com.google.common.collect.ImmutableList;
import java.util.List;

/** The declared columns of one table. A header with several entries supplies several fields. */
public record TableSchema(List<ColumnSchema> columns) {
    public static final TableSchema EMPTY = new TableSchema(List.of());

    public TableSchema {
        columns = List.copyOf(columns);
    }

    public TableSchema addColumns(List<ColumnSchema> moreColumns) {
        return new TableSchema(ImmutableList.<ColumnSchema>builder()
                .addAll(columns)
                .addAll(moreColumns)
                .build());
    }

    /** Returns the headers that are mapped to {@code field}. */
    public List<String> listHeaders(String field) {
        return columns.stream()
                .filter(column -> normalizeName(column.field()).equals(normalizeName(field)))
                .map(ColumnSchema::header)
                .toList();
    }

    public boolean isIgnored(String header) {
        return columns.stream()
                .anyMatch(column ->
                        column.isIgnored() && normalizeName(column.header()).equals(normalizeName(header)));
    }
}
