package io.roundpack.formats.advice;

import static io.roundpack.model.BadInputException.quoteText;
import static java.util.stream.Collectors.joining;

import io.roundpack.formats.binding.TableKind;
import io.roundpack.formats.binding.Undeclared;
import io.roundpack.formats.schema.Suggestion;
import io.roundpack.model.BadInputException;
import io.roundpack.model.schema.ColumnSchema;
import io.roundpack.model.schema.InputSchema;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The suggestions so far. */
record SuggestionList(SuggestedFields fields, List<Suggestion> suggestions) {
    private static final int SAMPLE_COUNT = 3;
    static final int MAX_SEARCHED_COUNT = 300;

    void addMapping(Undeclared.Column column, String field) {
        fields.addField(column.table(), field, column.header());
        addSuggestion(
                describeColumn(column.table(), column.header()),
                column.texts(),
                createSchema(column.table(), new ColumnSchema(column.header(), field)),
                "");
    }

    void addDoubt(Undeclared.Column column, String field, String doubt) {
        addSuggestion(
                describeColumn(column.table(), column.header()),
                column.texts(),
                createSchema(column.table(), new ColumnSchema(column.header(), field)),
                doubt);
    }

    void addSuggestion(String subject, List<String> samples, InputSchema.Builder schema, String doubt) {
        suggestions.add(new Suggestion(subject, formatSamples(samples), schema.build(), doubt));
    }

    static boolean mentionsRestriction(String text) {
        return Stream.of(TableKind.values()).anyMatch(table -> Aliases.mentionsRestriction(table, text));
    }

    static String describeColumn(TableKind table, String header) {
        return "column " + quoteText(header) + " of " + table.description;
    }

    static InputSchema.Builder createSchema(TableKind table, ColumnSchema column) {
        InputSchema.Builder schema = new InputSchema.Builder();
        return table == TableKind.VMS ? schema.addVmColumn(column) : schema.addHostColumn(column);
    }

    /** The texts that speak of a restriction come first, so that a reader sees them. */
    static String formatSamples(List<String> texts) {
        Set<String> samples = new LinkedHashSet<>();
        texts.stream()
                .limit(MAX_SEARCHED_COUNT)
                .filter(SuggestionList::mentionsRestriction)
                .limit(SAMPLE_COUNT)
                .forEach(samples::add);
        texts.stream().limit(SAMPLE_COUNT).forEach(samples::add);
        return samples.stream()
                        .limit(SAMPLE_COUNT)
                        .map(BadInputException::quoteText)
                        .collect(joining(", "))
                + (texts.size() > SAMPLE_COUNT ? " and " + (texts.size() - SAMPLE_COUNT) + " more" : "");
    }
}
