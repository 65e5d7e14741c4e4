package io.roundpack.formats.binding;

import io.roundpack.formats.table.Table;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Collects everything in an input that has no declared meaning, so that one refusal or one draft schema covers it all. */
public final class Undeclared {
    public sealed interface Entry {}

    /** {@code texts} are its distinct values. A column that {@code isFiltered} selects rows. */
    public record Column(TableKind table, String header, List<String> texts, boolean isFiltered) implements Entry {}

    public record Value(TableKind table, BoundColumn column, String text) implements Entry {}

    public record Sheet(String name, List<String> samples) implements Entry {}

    /** {@code target} is what --ignore-comments must name. */
    public record Comments(String target, List<String> samples) implements Entry {}

    public record Label(String key, List<String> samples) implements Entry {}

    /** A table as it was bound, which suggestions consult. */
    public record BoundTable(Table table, Binding binding) {}

    private final Set<Entry> entries = new LinkedHashSet<>();
    private final Map<TableKind, BoundTable> tables = new EnumMap<>(TableKind.class);

    void addTable(Table table, Binding binding) {
        tables.putIfAbsent(binding.kind(), new BoundTable(table, binding));
    }

    public Optional<BoundTable> findTable(TableKind kind) {
        return Optional.ofNullable(tables.get(kind));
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

    public void addLabel(String key, List<String> samples) {
        entries.add(new Label(key, samples));
    }

    public List<Entry> listEntries() {
        return List.copyOf(entries);
    }
}
