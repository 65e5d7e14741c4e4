package io.roundpack.formats.binding;

import java.util.List;

/**
 * A canonical column of a table, other than a resource.
 *
 * @param values its canonical values; empty if a cell may have any text
 * @param isRepeatable whether several columns may supply it
 * @param isImplicit whether a column with this header supplies it without a declaration
 */
public record Field(String name, List<String> values, boolean isRepeatable, boolean isImplicit) {
    public static final List<String> FLAG_VALUES = List.of("true", "false");

    public static Field createText(String name) {
        return new Field(name, List.of(), /* isRepeatable= */ false, /* isImplicit= */ true);
    }

    public static Field createRepeatable(String name) {
        return createEnumeration(name, List.of());
    }

    public static Field createFlag(String name) {
        return createEnumeration(name, FLAG_VALUES);
    }

    static Field createEnumeration(String name, List<String> values) {
        return new Field(name, values, /* isRepeatable= */ true, /* isImplicit= */ true);
    }

    /** Returns this field for the columns that are mapped to it, but not for one that merely has its name. */
    public Field requireDeclaration() {
        return new Field(name, values, isRepeatable, /* isImplicit= */ false);
    }
}
