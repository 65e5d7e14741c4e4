package io.roundpack.formats.schema;

import io.roundpack.formats.output.SchemaTree;
import io.roundpack.model.schema.ColumnSchema;
import io.roundpack.model.schema.InputSchema;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.DumperOptions.FlowStyle;
import org.yaml.snakeyaml.DumperOptions.ScalarStyle;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.comments.CommentLine;
import org.yaml.snakeyaml.comments.CommentType;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/** Writes a schema file with the declarations so far, and an unresolved entry for each suggestion. */
public final class SchemaDraft {
    private static final String PREAMBLE = """
            # A draft for `roundpack solve --schema`. It does not load while an entry has the tag that marks it as unresolved.
            # Check each such entry, correct it if necessary, and delete its tag. A plan disregards whatever is ignored.
            """;

    /** The comments of the unresolved entries, by their section and key. */
    private final Map<List<Object>, List<CommentLine>> commentsByPath = new HashMap<>();

    private SchemaDraft() {}

    public static String formatDraft(InputSchema declared, List<Suggestion> suggestions) {
        SchemaDraft draft = new SchemaDraft();
        InputSchema.Builder schema = declared.toBuilder();
        StringWriter text = new StringWriter().append(PREAMBLE);
        for (Suggestion suggestion : suggestions) {
            InputSchema declarations = suggestion.declarations();
            if (suggestion.needsDecision()
                    && declarations.vms().columns().isEmpty()
                    && declarations.hosts().columns().isEmpty()) {
                // An entry of a list has no part to leave open, so deleting its tag would ignore the subject.
                text.append("#\n# Not declared: " + suggestion.subject() + ": " + suggestion.samples()
                        + "\n# Needs a decision: "
                        + suggestion.doubt() + " To plan without it, add it to "
                        + String.join("", SchemaTree.formatSchema(declarations).keySet()) + ".\n");
                continue;
            }
            schema.addSchema(
                    suggestion.needsDecision()
                            ? clearIgnoredFields(suggestion.declarations())
                            : suggestion.declarations());
            SchemaTree.formatSchema(suggestion.declarations()).forEach((section, entries) -> {
                for (Object key : entries instanceof Map<?, ?> map ? map.keySet() : (List<?>) entries) {
                    List<CommentLine> comments =
                            draft.commentsByPath.computeIfAbsent(List.of(section, key), path -> new ArrayList<>());
                    Stream.of(suggestion.samples(), suggestion.doubt())
                            .filter(line -> !line.isEmpty())
                            .forEach(line -> comments.add(new CommentLine(null, null, " " + line, CommentType.BLOCK)));
                }
            });
        }
        DumperOptions options = new DumperOptions();
        options.setProcessComments(true);
        options.setSplitLines(false);
        options.setNonPrintableStyle(DumperOptions.NonPrintableStyle.ESCAPE);
        new Yaml(options).serialize(draft.createNode(SchemaTree.formatSchema(schema.build()), List.of()), text);
        return text.toString();
    }

    /** A column without a field does not load even after its tag is deleted. */
    private static InputSchema clearIgnoredFields(InputSchema schema) {
        InputSchema.Builder cleared = new InputSchema.Builder();
        schema.vms().columns().stream()
                .filter(ColumnSchema::isIgnored)
                .forEach(column -> cleared.addVmColumn(new ColumnSchema(column.header(), "")));
        schema.hosts().columns().stream()
                .filter(ColumnSchema::isIgnored)
                .forEach(column -> cleared.addHostColumn(new ColumnSchema(column.header(), "")));
        return cleared.build().equals(InputSchema.EMPTY) ? schema : cleared.build();
    }

    private Node createNode(Object value, List<Object> path) {
        if (value instanceof Map<?, ?> map) {
            List<NodeTuple> entries = new ArrayList<>();
            map.forEach((key, child) -> {
                List<Object> childPath = extendPath(path, key);
                NodeTuple entry = new NodeTuple(createScalar(key), createNode(child, childPath));
                markEntry(childPath, entry.getKeyNode(), entry.getValueNode());
                entries.add(entry);
            });
            return new MappingNode(Tag.MAP, entries, FlowStyle.BLOCK);
        }
        if (value instanceof List<?> list) {
            List<Node> elements = new ArrayList<>();
            for (Object element : list) {
                Node node = createNode(element, extendPath(path, ""));
                markEntry(extendPath(path, element), node, node);
                elements.add(node);
            }
            return new SequenceNode(Tag.SEQ, elements, FlowStyle.BLOCK);
        }
        return createScalar(value);
    }

    private void markEntry(List<Object> path, Node key, Node value) {
        List<CommentLine> comments = commentsByPath.get(path);
        if (comments != null) {
            key.setBlockComments(comments);
            value.setTag(SchemaYaml.UNRESOLVED);
        }
    }

    private static List<Object> extendPath(List<Object> path, Object key) {
        return Stream.concat(path.stream(), Stream.of(key)).toList();
    }

    private static Node createScalar(Object value) {
        String text = value.toString();
        return new ScalarNode(
                Tag.STR, text, null, null, text.matches("[ -~]*") ? ScalarStyle.PLAIN : ScalarStyle.DOUBLE_QUOTED);
    }
}
