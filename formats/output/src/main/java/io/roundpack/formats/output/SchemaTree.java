package io.roundpack.formats.output;

import static io.roundpack.formats.output.SourceJson.putUnlessDefault;
import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.base.Strings;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Ints;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Objective;
import io.roundpack.model.schema.ClusterPolicy;
import io.roundpack.model.schema.ColumnSchema;
import io.roundpack.model.schema.InputSchema;
import io.roundpack.model.schema.ResourceKind;
import io.roundpack.model.schema.TableSchema;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A schema as maps, lists and strings: the structure that a schema file and instance.json share. */
public final class SchemaTree {
    private SchemaTree() {}

    public static Map<String, Object> formatSchema(InputSchema schema) {
        Map<String, Object> tree = new LinkedHashMap<>();
        putUnlessDefault(tree, "vms", formatTable(schema.vms()));
        putUnlessDefault(tree, "hosts", formatTable(schema.hosts()));
        putUnlessDefault(tree, "sheets", Maps.transformValues(schema.sheets(), SchemaTree::formatTable));
        putUnlessDefault(tree, "ignored_sheets", schema.ignoredSheets());
        putUnlessDefault(tree, "ignored_comments", schema.ignoredComments());
        putUnlessDefault(tree, "ignored_labels", schema.ignoredLabels());
        putUnlessDefault(tree, "resources", Maps.transformValues(schema.resources(), ResourceKind::formatName));
        putUnlessDefault(tree, "time_series", schema.timeSeries());
        putUnlessDefault(tree, "clusters", Maps.transformValues(schema.clusters(), SchemaTree::formatPolicy));
        return tree;
    }

    private static Map<String, Object> formatTable(TableSchema table) {
        ListMultimap<String, Object> entries = LinkedListMultimap.create();
        table.columns().forEach(column -> entries.put(column.header(), formatColumn(column)));
        return Maps.transformValues(Multimaps.asMap(entries), list -> list.size() == 1 ? list.get(0) : list);
    }

    private static Object formatColumn(ColumnSchema column) {
        if (column.unit().isEmpty() && column.values().isEmpty()) {
            return column.field();
        }
        Map<String, Object> tree = new LinkedHashMap<>();
        putUnlessDefault(tree, "field", Strings.emptyToNull(column.field()));
        putUnlessDefault(tree, "unit", Strings.emptyToNull(column.unit()));
        putUnlessDefault(tree, "values", column.values());
        return tree;
    }

    private static Map<String, Object> formatPolicy(ClusterPolicy policy) {
        Map<String, Object> tree = new LinkedHashMap<>();
        putUnlessDefault(tree, "overcommit", policy.overcommit());
        putUnlessDefault(tree, "headroom", policy.headroom());
        if (policy.objective() != null) {
            tree.put("minimize", policy.objective().formatName());
        }
        if (policy.minHosts() != null) {
            tree.put("min_hosts", policy.minHosts().toString());
        }
        if (policy.spareHosts() != null) {
            tree.put("spare_hosts", policy.spareHosts().toString());
        }
        if (policy.toleratedFailures() != null) {
            tree.put("tolerate_failures", policy.toleratedFailures().toString());
        }
        return tree;
    }

    /** Parses a tree. An unknown key or a value of another type is a {@link BadInputException} that names its path. */
    public static InputSchema parseSchema(Object tree) {
        Node root = new Node("", tree)
                .checkKeys(
                        "vms",
                        "hosts",
                        "sheets",
                        "ignored_sheets",
                        "ignored_comments",
                        "ignored_labels",
                        "resources",
                        "time_series",
                        "clusters");
        return new InputSchema(
                parseTable(root.getChild("vms")),
                parseTable(root.getChild("hosts")),
                Maps.transformValues(root.getChild("sheets").getChildren(), SchemaTree::parseTable),
                root.getChild("ignored_sheets").getTexts(),
                root.getChild("ignored_comments").getTexts(),
                root.getChild("ignored_labels").getTexts(),
                Maps.transformValues(root.getChild("resources").getTextMap(), ResourceKind::parseKind),
                root.getChild("time_series").getTextMap(),
                Maps.transformValues(root.getChild("clusters").getChildren(), SchemaTree::parsePolicy));
    }

    private static TableSchema parseTable(Node table) {
        List<ColumnSchema> columns = new ArrayList<>();
        table.getChildren().forEach((header, entries) -> {
            List<Node> elements = entries.getElements();
            if (elements.isEmpty()) {
                throw entries.createError("must name a field, or be ignore");
            }
            elements.forEach(entry -> columns.add(parseColumn(header, entry)));
        });
        return new TableSchema(columns);
    }

    private static ColumnSchema parseColumn(String header, Node entry) {
        if (entry.value instanceof String field) {
            return new ColumnSchema(header, field);
        }
        entry.checkKeys("field", "unit", "values");
        return new ColumnSchema(
                header,
                entry.getChild("field").getText(),
                entry.getChild("unit").getText(),
                entry.getChild("values").getTextMap());
    }

    private static ClusterPolicy parsePolicy(Node policy) {
        policy.checkKeys("overcommit", "headroom", "minimize", "min_hosts", "spare_hosts", "tolerate_failures");
        return new ClusterPolicy(
                policy.getChild("overcommit").getTextMap(),
                policy.getChild("headroom").getTextMap(),
                policy.getChild("min_hosts").findCount(),
                policy.getChild("spare_hosts").findCount(),
                policy.getChild("tolerate_failures").findCount(),
                policy.getChild("minimize").findObjective());
    }

    /** A missing node has the empty text, which is also an empty mapping and an empty list. */
    private record Node(String path, Object value) {
        BadInputException createError(String problem) {
            return new BadInputException((path.isEmpty() ? "the schema" : quoteText(path)) + " " + problem + ".");
        }

        Map<String, Node> getChildren() {
            Map<String, Node> children = new LinkedHashMap<>();
            if (value instanceof Map<?, ?> map) {
                map.forEach((key, child) -> children.put(key.toString(), createChild(key.toString(), child)));
            } else if (!value.equals("")) {
                throw createError("must be a mapping");
            }
            return children;
        }

        private Node createChild(String key, @Nullable Object child) {
            return new Node(path.isEmpty() ? key : path + "." + key, child == null ? "" : child);
        }

        Node getChild(String key) {
            return createChild(key, value instanceof Map<?, ?> map ? map.get(key) : null);
        }

        Node checkKeys(String... keys) {
            getChildren().forEach((key, child) -> {
                if (!List.of(keys).contains(key)) {
                    throw child.createError("is an unknown key. Expected one of: " + String.join(", ", keys));
                }
            });
            return this;
        }

        @Nullable
        Objective findObjective() {
            return getText().isEmpty() ? null : Objective.parseName(path, getText());
        }

        List<Node> getElements() {
            if (value instanceof List<?> list) {
                return list.stream().map(element -> new Node(path, element)).toList();
            }
            return value.equals("") ? List.of() : List.of(this);
        }

        String getText() {
            if (value instanceof String text) {
                return text;
            }
            throw createError("must be a single value");
        }

        List<String> getTexts() {
            return getElements().stream().map(Node::getText).toList();
        }

        Map<String, String> getTextMap() {
            return Maps.transformValues(getChildren(), Node::getText);
        }

        @Nullable
        Integer findCount() {
            Integer count = Ints.tryParse(getText());
            if (count == null ? !getText().isEmpty() : count < 0) {
                throw createError("(" + quoteText(getText()) + ") must be a non-negative integer");
            }
            return count;
        }
    }
}
