package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.input.OptionValues.normalizeName;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import io.roundpack.model.BadInputException;
import io.roundpack.model.ReadOptions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** The values that one option, such as --exclude, gives for one column. */
record RowFilter(String option, String header, Pattern values) {
    static final String INCLUDE = "--include";
    static final String EXCLUDE = "--exclude";
    static final String STOPPED = "--stopped";
    static final String AGENT = "--agent";

    static List<RowFilter> parseFilters(ReadOptions options) {
        List<RowFilter> filters = new ArrayList<>(parseFilters(INCLUDE, options.include()));
        filters.addAll(parseFilters(EXCLUDE, options.exclude()));
        filters.addAll(parseFilters(STOPPED, options.stopped()));
        filters.addAll(parseFilters(AGENT, options.agents()));
        return filters;
    }

    private static List<RowFilter> parseFilters(String option, List<String> pairs) {
        Map<String, RowFilter> filters = new LinkedHashMap<>();
        for (String pair : pairs) {
            List<String> parts = Splitter.on('=').limit(2).trimResults().splitToList(pair);
            if (parts.size() != 2 || parts.get(0).isEmpty()) {
                throw new BadInputException(option + " " + quoteText(pair) + " must have the form HEADER=VALUE.");
            }
            String regex = Splitter.on('*')
                    .splitToStream(parts.get(1))
                    .map(Pattern::quote)
                    .collect(joining(".*"));
            filters.compute(
                    normalizeName(parts.get(0)),
                    (key, earlier) -> new RowFilter(
                            option,
                            parts.get(0),
                            Pattern.compile(
                                    earlier == null ? regex : earlier.values.pattern() + "|" + regex,
                                    Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE | Pattern.DOTALL)));
        }
        return List.copyOf(filters.values());
    }

    RowRoles.Role getRole() {
        return switch (option) {
            case STOPPED -> RowRoles.Role.STOPPED;
            case AGENT -> RowRoles.Role.AGENT;
            default -> RowRoles.Role.EXCLUDED;
        };
    }

    /** Returns whether a row with this text under {@code header} gets {@link #getRole()}. */
    boolean marksRow(String text) {
        return values.matcher(text).matches() != option.equals(INCLUDE);
    }
}
