package io.roundpack.formats.schema;

import static io.roundpack.model.ShellArguments.formatArgument;
import static io.roundpack.model.ShellArguments.sanitizeText;

import io.roundpack.model.BadInputException;
import io.roundpack.model.schema.ColumnSchema;
import io.roundpack.model.schema.InputSchema;
import io.roundpack.model.schema.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Writes suggestions as one refusal, with the options that a POSIX shell passes on unchanged. */
public final class SuggestionOptions {
    /** A table with the first headers of RVTools and no more undeclared columns than this may be any other. */
    private static final int MAX_PLAIN_TABLE_COUNT = 20;

    private SuggestionOptions() {}

    public static BadInputException createRefusal(List<Suggestion> suggestions, boolean resemblesRvTools) {
        if (resemblesRvTools && suggestions.size() > MAX_PLAIN_TABLE_COUNT) {
            return new BadInputException(
                    "the table has the columns of a vInfo sheet. Pass --rvtools, which declares them, or draft a schema with `roundpack init`.");
        }
        List<String> lines = new ArrayList<>(List.of("the input has content without a declared meaning:"));
        List<String> options = new ArrayList<>();
        for (Suggestion suggestion : suggestions) {
            lines.add(
                    "  " + suggestion.subject() + (suggestion.samples().isEmpty() ? "" : ": " + suggestion.samples()));
            if (suggestion.needsDecision()) {
                boolean isIgnorable = Stream.of(
                                suggestion.declarations().vms(),
                                suggestion.declarations().hosts())
                        .flatMap(table -> table.columns().stream())
                        .allMatch(ColumnSchema::isIgnored);
                lines.add("    Needs a decision: " + suggestion.doubt()
                        + (isIgnorable
                                ? " To plan without it, pass "
                                        + String.join(" ", formatOptions(suggestion.declarations()))
                                : ""));
            } else {
                options.addAll(formatOptions(suggestion.declarations()));
            }
        }
        if (!options.isEmpty()) {
            lines.add((suggestions.stream().anyMatch(Suggestion::needsDecision) ? "For the rest, check" : "Check")
                    + " these options and add them. The plan disregards whatever they ignore:");
            lines.add("  " + String.join(" ", options));
        }
        lines.add("`roundpack init` drafts a schema file that keeps such declarations."
                + (resemblesRvTools ? " For an export of RVTools, pass --rvtools instead." : ""));
        return new BadInputException(String.join("\n", lines));
    }

    private static List<String> formatOptions(InputSchema schema) {
        List<String> options = new ArrayList<>();
        addColumns("--", schema.vms(), options);
        addColumns("--hosts-", schema.hosts(), options);
        schema.timeSeries()
                .forEach((name, pattern) -> options.add(formatOption("--time-series", name + "=" + pattern)));
        schema.ignoredSheets().forEach(sheet -> options.add(formatOption("--ignore-sheet", sheet)));
        schema.ignoredComments().forEach(target -> options.add(formatOption("--ignore-comments", target)));
        schema.ignoredLabels().forEach(key -> options.add(formatOption("--ignore-label", key)));
        schema.resources()
                .forEach((name, kind) -> options.add(formatOption("--resource-kind", name + "=" + kind.formatName())));
        return options;
    }

    private static void addColumns(String prefix, TableSchema table, List<String> options) {
        for (ColumnSchema column : table.columns()) {
            if (column.isIgnored()) {
                options.add(formatOption(prefix + "ignore-column", column.header()));
            } else if (!column.field().isEmpty()) {
                options.add(formatOption(prefix + "column", column.field() + "=" + column.header()));
            }
            if (!column.unit().isEmpty()) {
                options.add(formatOption(prefix + "unit", column.field() + "=" + column.unit()));
            }
            column.values()
                    .forEach((text, value) -> options.add(
                            formatOption(prefix + "value", column.header() + "=" + sanitizeText(text) + "=" + value)));
        }
    }

    /** A separate argument that starts with - would be an option. */
    private static String formatOption(String option, String value) {
        String argument = value.replaceAll("[\\t\\r\\n]", " ");
        return option
                + (argument.startsWith("-") ? "=" : " ")
                + formatArgument(BadInputException.CONTROL_CHARACTERS.replaceFrom(argument, '?'));
    }
}
