package io.roundpack.model.schema;

import com.google.common.collect.ImmutableMap;
import java.util.Map;

/**
 * The declaration of one column.
 *
 * @param field a canonical column, a resource or {@link #IGNORE}; empty to add only {@code unit} and {@code values} to the
 *     field that the column has otherwise
 * @param unit the unit of its plain numbers, or empty
 * @param values the canonical value of each cell text
 */
public record ColumnSchema(String header, String field, String unit, Map<String, String> values) {
    public static final String IGNORE = "ignore";

    public ColumnSchema {
        values = ImmutableMap.copyOf(values);
    }

    public ColumnSchema(String header, String field) {
        this(header, field, "", Map.of());
    }

    public boolean isIgnored() {
        return field.equals(IGNORE);
    }
}
