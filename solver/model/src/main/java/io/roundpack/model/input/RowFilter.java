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

/**
 * The --include or --exclude values of one column. A row passes an include filter if it matches any of them, and an
 * exclude filter if it matches none.
 */
record RowFilter(String header, Pattern values, boolean isInclude) {
    static List<RowFilter> parseFilters(ReadOptions options) {
        List<RowFilter> filters = new ArrayList<>(parseFilters(options.include(), /* isInclude= */ true));
        filters.addAll(parseFilters(options.exclude(), /* isInclude= */ false));
        return filters;
    }

    private static List<RowFilter> parseFilters(List<String> pairs, boolean isInclude) {
        Map<String, RowFilter> filters = new LinkedHashMap<>();
        for (String pair : pairs) {
            List<String> parts = Splitter.on('=').limit(2).trimResults().splitToList(pair);
            if (parts.size() != 2 || parts.get(0).isEmpty()) {
                throw new BadInputException((isInclude ? "--include " : "--exclude ") + quoteText(pair)
                        + " must have the form HEADER=VALUE.");
            }
            String regex = Splitter.on('*')
                    .splitToStream(parts.get(1))
                    .map(Pattern::quote)
                    .collect(joining(".*"));
            filters.compute(
                    normalizeName(parts.get(0)),
                    (key, earlier) -> new RowFilter(
                            parts.get(0),
                            Pattern.compile(
                                    earlier == null ? regex : earlier.values.pattern() + "|" + regex,
                                    Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE | Pattern.DOTALL),
                            isInclude));
        }
        return List.copyOf(filters.values());
    }

    void applyTo(Table table) {
        table.retainRows(header, text -> values.matcher(text).matches() == isInclude);
    }
}
