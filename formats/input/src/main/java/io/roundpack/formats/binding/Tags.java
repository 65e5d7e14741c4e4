package io.roundpack.formats.binding;

import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.roundpack.formats.table.LabelChecker;
import io.roundpack.formats.table.LabelReader;
import io.roundpack.formats.table.Table;
import io.roundpack.model.BadInputException;
import io.roundpack.model.ReadOptions;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** The cells of a column of tags: lists of KEY or KEY=VALUE, in which every tag is declared as a whole or by its key. */
public final class Tags {
    public static final String IGNORE = "ignore";

    private static final List<String> EFFECTS = List.of(
            IGNORE,
            VmFields.PINNED.name(),
            VmFields.PINNED_HOST.name(),
            VmFields.AFFINITY_GROUP.name(),
            VmFields.ANTI_AFFINITY_GROUP.name(),
            VmFields.SPREAD_GROUP.name());

    /** Also accepts the colon and the quotes of JSON. */
    private static final Pattern ASSIGNMENT = Pattern.compile("[\"']?\\s*+[=:]\\s*+[\"']?");

    public static final Splitter SPLITTER = Splitter.on(
                    LabelReader.LIST_SEPARATORS.or(CharMatcher.whitespace()).or(CharMatcher.anyOf("{}[]\"'")))
            .omitEmptyStrings();

    /** What a tag declares: a canonical column or {@link #IGNORE}, and the name of its group or host. */
    public record Effect(String field, String argument) {}

    private Tags() {}

    public static List<String> splitTags(String text, ReadOptions options) {
        return LabelChecker.isEmpty(text, options)
                ? List.of()
                : SPLITTER.splitToStream(ASSIGNMENT.matcher(text).replaceAll("="))
                        .filter(tag -> !options.emptyValues().contains(tag))
                        .toList();
    }

    public static String getKey(String tag) {
        return tag.indexOf('=') > 0 ? tag.substring(0, tag.indexOf('=')) : tag;
    }

    /** Returns the declared effect. Without an argument in the declaration, that is the tag's value, or else the tag. */
    public static Optional<Effect> findEffect(BoundColumn column, String tag) {
        String declaration = column.values()
                .getOrDefault(
                        BoundColumn.computeValueKey(tag),
                        column.values().get(BoundColumn.computeValueKey(getKey(tag))));
        if (declaration == null) {
            return Optional.empty();
        }
        List<String> parts = Splitter.on(':').limit(2).splitToList(declaration);
        if (!EFFECTS.contains(parts.get(0))) {
            throw new BadInputException(
                    "the tag " + quoteText(tag) + " of the column " + quoteText(column.header()) + " is mapped to "
                            + quoteText(declaration) + ", but must be one of: " + String.join(", ", EFFECTS) + ".");
        }
        return Optional.of(
                new Effect(parts.get(0), parts.size() > 1 ? parts.get(1) : tag.substring(tag.indexOf('=') + 1)));
    }

    public static void checkDeclarations(Table table, BoundColumn column, ReadOptions options, Undeclared undeclared) {
        table.listDistinctTexts(column.index()).stream()
                .flatMap(text -> splitTags(text, options).stream())
                .distinct()
                .filter(tag -> findEffect(column, tag).isEmpty())
                .forEach(tag -> undeclared.addValue(TableKind.VMS, column, tag));
    }
}
