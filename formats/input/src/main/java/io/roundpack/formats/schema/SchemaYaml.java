package io.roundpack.formats.schema;

import static io.roundpack.model.BadInputException.joinEntries;
import static io.roundpack.model.BadInputException.quoteText;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.roundpack.formats.output.SchemaTree;
import io.roundpack.model.BadInputException;
import io.roundpack.model.schema.InputSchema;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/** Reads a schema file. Every scalar is text, so that a header or a value such as {@code on} or {@code 010} stays as written. */
public final class SchemaYaml {
    /** Marks the entries of a draft that nobody has confirmed. */
    static final Tag UNRESOLVED = new Tag("!unresolved");

    /** Exceeds the depth of every schema, and ends the recursion of an alias that contains itself. */
    private static final int MAX_DEPTH = 6;

    private final List<String> unresolvedLines = new ArrayList<>();

    private SchemaYaml() {}

    /**
     * Reads a UTF-8 file.
     *
     * @throws BadInputException if it is unreadable, is no schema or has an unresolved entry
     */
    public static InputSchema readSchema(Path path) {
        try {
            return parseSchema(Files.readString(path));
        } catch (IOException e) {
            throw new BadInputException(path + ": cannot read the schema as UTF-8 text: " + e, e);
        } catch (BadInputException e) {
            throw new BadInputException(path + ": " + e.getMessage(), e);
        }
    }

    /** Reads a schema that is shipped in the package of {@code owner}. */
    public static InputSchema readResource(Class<?> owner, String name) {
        try {
            return parseSchema(Resources.toString(Resources.getResource(owner, name), UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static InputSchema parseSchema(String text) {
        LoaderOptions options = new LoaderOptions();
        options.setTagInspector(UNRESOLVED::equals);
        Node root;
        try {
            root = new Yaml(options).compose(new StringReader(text));
        } catch (YAMLException e) {
            throw new BadInputException("the schema is not valid YAML: " + e.getMessage(), e);
        }
        SchemaYaml parser = new SchemaYaml();
        Object tree = root == null ? "" : parser.convertNode(root, 0);
        if (!parser.unresolvedLines.isEmpty()) {
            throw new BadInputException("the schema has unresolved entries, in line "
                    + joinEntries(parser.unresolvedLines)
                    + ". Correct each one if necessary, and delete its tag " + UNRESOLVED.getValue() + ".");
        }
        return SchemaTree.parseSchema(tree);
    }

    private Object convertNode(Node node, int depth) {
        if (depth > MAX_DEPTH) {
            throw createError(node, "the entry is nested too deeply.");
        }
        if (node.getTag().equals(UNRESOLVED)) {
            unresolvedLines.add(Integer.toString(node.getStartMark().getLine() + 1));
        } else if (node.getTag().isSecondary()) {
            throw createError(node, "the tag " + quoteText(node.getTag().getValue()) + " is unknown.");
        }
        if (node instanceof SequenceNode sequence) {
            return sequence.getValue().stream()
                    .map(element -> convertNode(element, depth + 1))
                    .toList();
        }
        if (!(node instanceof MappingNode mapping)) {
            return ((ScalarNode) node).getValue();
        }
        Map<String, Object> entries = new LinkedHashMap<>();
        for (NodeTuple entry : mapping.getValue()) {
            if (!(convertNode(entry.getKeyNode(), depth + 1) instanceof String key)) {
                throw createError(entry.getKeyNode(), "a key must be a single value.");
            }
            if (entries.put(key, convertNode(entry.getValueNode(), depth + 1)) != null) {
                throw createError(entry.getKeyNode(), "the key " + quoteText(key) + " is repeated.");
            }
        }
        return entries;
    }

    private static BadInputException createError(Node node, String problem) {
        return new BadInputException("line " + (node.getStartMark().getLine() + 1) + ": " + problem);
    }
}
