package io.roundpack.model.input;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Collects everything in an input that has no declared meaning, so that one refusal or one draft schema covers it all. */
final class Undeclared {
    sealed interface Entry {}

    /** {@code texts} are its distinct values. A column that {@code isFiltered} selects rows. */
    record Column(TableKind table, String header, List<String> texts, boolean isFiltered) implements Entry {}

    record Value(TableKind table, BoundColumn column, String text) implements Entry {}

    record Sheet(String name, List<String> samples) implements Entry {}

    /** {@code target} is what --ignore-comments must name. */
    record Comments(String target, List<String> samples) implements Entry {}

    record Label(String key, List<String> samples) implements Entry {}

    private final Set<Entry> entries = new LinkedHashSet<>();

    void addColumn(TableKind table, String header, List<String> texts, boolean isFiltered) {
        entries.add(new Column(table, header, texts, isFiltered));
    }

    void addValue(TableKind table, BoundColumn column, String text) {
        entries.add(new Value(table, column, text));
    }

    void addSheet(String name, List<String> samples) {
        entries.add(new Sheet(name, samples));
    }

    void addComments(String target, List<String> samples) {
        entries.add(new Comments(target, samples));
    }

    void addLabel(String key, List<String> samples) {
        entries.add(new Label(key, samples));
    }

    List<Entry> listEntries() {
        return Collections.unmodifiableList(new ArrayList<>(entries));
    }
}
