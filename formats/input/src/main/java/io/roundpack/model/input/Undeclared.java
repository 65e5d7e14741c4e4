package io.roundpack.model.input;

import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

    /** A table as it was bound, which suggestions consult. */
    record BoundTable(Table table, Binding binding) {}

    private final Set<Entry> entries = new LinkedHashSet<>();
    private final Map<TableKind, BoundTable> tables = new EnumMap<>(TableKind.class);

    void addTable(Table table, Binding binding) {
        tables.putIfAbsent(binding.kind(), new BoundTable(table, binding));
    }

    Optional<BoundTable> findTable(TableKind kind) {
        return Optional.ofNullable(tables.get(kind));
    }

    void removeColumn(TableKind table, String header) {
        entries.removeIf(
                entry -> entry instanceof Column column && column.table == table && column.header.equals(header));
    }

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
        return List.copyOf(entries);
    }
}
