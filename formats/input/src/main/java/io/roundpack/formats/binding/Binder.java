package io.roundpack.formats.binding;

import static io.roundpack.model.BadInputException.joinEntries;
import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.Names.normalizeName;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.roundpack.formats.binding.BoundColumn.Origin;
import io.roundpack.formats.table.Header;
import io.roundpack.formats.table.Table;
import io.roundpack.model.BadInputException;
import io.roundpack.model.ShellArguments;
import io.roundpack.model.schema.ColumnSchema;
import io.roundpack.model.schema.TableSchema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Gives each column of a table its meaning. The user's declarations take precedence over the source format, and both over the canonical
 * names. A declared header that the table lacks is an error if it is mapped, but not if it is ignored or belongs to the format.
 */
public final class Binder {
    private final Table table;
    private final TableKind kind;
    private final Map<String, Field> fieldsByKey = new LinkedHashMap<>();
    private final Map<String, Field> resourcesByKey = new LinkedHashMap<>();
    private final Map<String, List<Integer>> exactIndexes = new HashMap<>();
    private final Map<String, List<Integer>> unitlessIndexes = new HashMap<>();
    private final List<BoundColumn> columns = new ArrayList<>();
    private final BitSet declaredIndexes = new BitSet();
    private final BitSet ignoredIndexes = new BitSet();
    private final Map<String, SamplePattern> patternsByKey = new LinkedHashMap<>();

    /**
     * Prepares to bind {@code table}.
     *
     * @param resourceNames the headers that are resources without a mapping. A mapped name that is no field is a resource too.
     */
    public Binder(Table table, TableKind kind, List<Field> fields, List<String> resourceNames) {
        this.table = table;
        this.kind = kind;
        fields.forEach(field -> fieldsByKey.put(normalizeName(field.name()), field));
        resourceNames.forEach(this::getField);
        List<String> headers = table.listHeaders();
        for (int index = 0; index < headers.size(); index++) {
            String header = headers.get(index);
            exactIndexes
                    .computeIfAbsent(computeHeaderKey(header), key -> new ArrayList<>())
                    .add(index);
            unitlessIndexes
                    .computeIfAbsent(normalizeName(Header.parseHeader(header).name()), key -> new ArrayList<>())
                    .add(index);
        }
    }

    /** Declares the pattern for the samples of each of these resources. */
    public Binder declareTimeSeries(Map<String, String> timeSeries) {
        timeSeries.forEach((resource, text) -> {
            SamplePattern pattern = new SamplePattern(resource, text);
            String key = normalizeName(resource);
            if (fieldsByKey.containsKey(key) || patternsByKey.put(key, pattern) != null) {
                throw pattern.createError("must name a resource that has no other time series.");
            }
            resourcesByKey.put(
                    key, Field.createRepeatable(getField(resource).name()).requireDeclaration());
        });
        return this;
    }

    /**
     * Binds the columns once, and adds each other one that has a value to {@code undeclared}.
     *
     * @param format the declarations of the source format, or none
     * @param filterHeaders the headers that options use to select rows
     */
    public Binding bindColumns(
            TableSchema format, TableSchema declared, List<String> filterHeaders, Undeclared undeclared) {
        applySchema(declared, Origin.DECLARED);
        bindSamples();
        applySchema(format, Origin.SOURCE_FORMAT);
        List<ColumnSchema> canonicalColumns = new ArrayList<>();
        for (Map<String, Field> fields : List.of(resourcesByKey, fieldsByKey)) {
            fields.values().stream()
                    .filter(Field::isImplicit)
                    .forEach(field -> canonicalColumns.add(new ColumnSchema(field.name(), field.name())));
        }
        applySchema(new TableSchema(canonicalColumns), Origin.CANONICAL);
        declared.columns().stream().filter(entry -> entry.field().isEmpty()).forEach(this::extendColumns);
        BitSet filteredIndexes = new BitSet();
        filterHeaders.forEach(header -> findIndexes(header).forEach(filteredIndexes::set));
        List<String> ignoredHeaders = new ArrayList<>();
        List<String> headers = table.listHeaders();
        for (int index = 0; index < headers.size(); index++) {
            if (ignoredIndexes.get(index) && table.hasValue(index)) {
                ignoredHeaders.add(headers.get(index));
            } else if (!declaredIndexes.get(index) && !headers.get(index).isEmpty() && table.hasValue(index)) {
                undeclared.addColumn(
                        kind, headers.get(index), table.listDistinctTexts(index), filteredIndexes.get(index));
            }
        }
        columns.sort(Comparator.comparingInt(BoundColumn::index));
        Binding binding = new Binding(
                kind,
                columns.stream().filter(column -> !isResource(column)).toList(),
                columns.stream().filter(this::isResource).toList(),
                ignoredHeaders);
        undeclared.addTable(table, binding);
        return binding;
    }

    /** A declaration that names a column takes precedence over a pattern, which may claim no column that has a meaning. */
    private void bindSamples() {
        BitSet namedIndexes = (BitSet) declaredIndexes.clone();
        List<String> headers = table.listHeaders();
        for (SamplePattern pattern : patternsByKey.values()) {
            Field field = getField(pattern.resource());
            for (BoundColumn column : columns) {
                if (column.field().equals(field)) {
                    throw pattern.createError("contradicts the mapping of the column " + quoteText(column.header())
                            + " to the same resource.");
                }
            }
            int startCount = columns.size();
            for (int index = 0; index < headers.size(); index++) {
                String header = headers.get(index);
                if (namedIndexes.get(index) || header.isEmpty() || !pattern.matchesHeader(header)) {
                    continue;
                }
                if (declaredIndexes.get(index) || headers.indexOf(header) != index || isCanonicalHeader(header)) {
                    throw pattern.createError(
                            "matches the column " + quoteText(header)
                                    + ", which is repeated or has another meaning. Narrow the pattern, or declare that column by name.");
                }
                declaredIndexes.set(index);
                columns.add(new BoundColumn(index, table.getHeaderText(index), field, "", Map.of(), Origin.DECLARED));
            }
            if (columns.size() == startCount) {
                throw pattern.createError("matches no column. The columns are " + formatHeaders() + ".");
            }
        }
    }

    private boolean isCanonicalHeader(String header) {
        return Stream.of(header, Header.parseHeader(header).name())
                .map(Binder::computeHeaderKey)
                .anyMatch(key -> resourcesByKey.containsKey(key)
                        || (fieldsByKey.containsKey(key) && getField(key).isImplicit()));
    }

    /** A header also matches the text that a message advises for it. */
    private static String computeHeaderKey(String header) {
        return normalizeName(ShellArguments.sanitizeText(header));
    }

    private boolean isResource(BoundColumn column) {
        return !fieldsByKey.containsKey(normalizeName(column.field().name()));
    }

    private Field getField(String name) {
        Field field = fieldsByKey.get(normalizeName(name));
        return field != null
                ? field
                : resourcesByKey.computeIfAbsent(normalizeName(name), key -> Field.createText(name));
    }

    /** Returns the columns with this header or, if there are none, with this header followed by a unit. */
    private List<Integer> findIndexes(String header) {
        String key = computeHeaderKey(header);
        return exactIndexes.getOrDefault(key, unitlessIndexes.getOrDefault(key, List.of()));
    }

    private void applySchema(TableSchema schema, Origin origin) {
        BitSet takenIndexes = (BitSet) declaredIndexes.clone();
        ListMultimap<Field, BoundColumn> added = ArrayListMultimap.create();
        Set<Field> takenFields = Set.copyOf(columns.stream()
                .filter(column -> !column.field().isRepeatable() || isResource(column))
                .map(BoundColumn::field)
                .toList());
        for (ColumnSchema entry : schema.columns()) {
            List<Integer> indexes = findIndexes(entry.header());
            if (indexes.isEmpty() && origin == Origin.DECLARED && !entry.isIgnored()) {
                throw new BadInputException("the header has no column " + quoteText(entry.header())
                        + ", which the schema or an option declares. Its columns are " + formatHeaders() + ".");
            }
            for (int index : indexes) {
                String key = computeHeaderKey(table.getHeaderText(index));
                // The column of a resource disk_iops is not also disk in IOPS.
                boolean isOtherResource = origin == Origin.CANONICAL
                        && resourcesByKey.containsKey(key)
                        && !key.equals(computeHeaderKey(entry.header()));
                if (takenIndexes.get(index) || entry.field().isEmpty() || isOtherResource) {
                    continue;
                }
                if (entry.isIgnored()) {
                    declaredIndexes.set(index);
                    ignoredIndexes.set(index, origin == Origin.DECLARED);
                    continue;
                }
                Field field = getField(entry.field());
                // A format knows its column even if another one supplies the field.
                if (!takenFields.contains(field) || origin == Origin.SOURCE_FORMAT) {
                    declaredIndexes.set(index);
                }
                if (!takenFields.contains(field)
                        && added.get(field).stream().noneMatch(other -> other.index() == index)) {
                    BoundColumn column = extendColumn(
                            new BoundColumn(index, table.getHeaderText(index), field, "", Map.of(), origin), entry);
                    checkUnique(column, added.get(field));
                    added.put(field, column);
                    columns.add(column);
                }
            }
        }
        for (BoundColumn column : added.values()) {
            if (ignoredIndexes.get(column.index())) {
                throw new BadInputException("the column " + quoteText(column.header())
                        + " is both ignored and mapped to " + column.field().name() + ".");
            }
        }
    }

    private String formatHeaders() {
        return joinEntries(
                table.listHeaders().stream().map(BadInputException::quoteText).toList());
    }

    private static void checkUnique(BoundColumn column, List<BoundColumn> others) {
        if (!column.field().isRepeatable() && !others.isEmpty()) {
            BoundColumn other = others.get(0);
            throw new BadInputException("the column " + quoteText(column.field().name()) + " is ambiguous: it matches "
                    + quoteText(other.header()) + " (column " + (other.index() + 1) + ") and "
                    + quoteText(column.header())
                    + " (column " + (column.index() + 1) + ").");
        }
    }

    private void extendColumns(ColumnSchema entry) {
        List<Integer> indexes = findIndexes(entry.header());
        columns.replaceAll(column -> indexes.contains(column.index()) || hasPattern(column, entry.header())
                ? extendColumn(column, entry)
                : column);
    }

    private boolean hasPattern(BoundColumn column, String text) {
        SamplePattern pattern = patternsByKey.get(normalizeName(column.field().name()));
        return pattern != null && pattern.pattern().equals(text);
    }

    private static BoundColumn extendColumn(BoundColumn column, ColumnSchema entry) {
        Map<String, String> values = new HashMap<>(column.values());
        List<String> canonicalValues = column.field().values();
        entry.values().forEach((text, value) -> {
            if (!canonicalValues.isEmpty() && !canonicalValues.contains(value)) {
                throw new BadInputException(
                        "the value " + quoteText(text) + " of the column " + quoteText(column.header())
                                + " is mapped to " + quoteText(value) + ", but "
                                + column.field().name() + " must be one of: "
                                + String.join(", ", canonicalValues) + ".");
            }
            values.put(BoundColumn.computeValueKey(text), value);
        });
        return new BoundColumn(
                column.index(),
                column.header(),
                column.field(),
                entry.unit().isEmpty() ? column.unit() : entry.unit(),
                values,
                column.origin());
    }
}
