package io.roundpack.formats.advice;

import com.google.common.base.Strings;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.roundpack.formats.binding.SamplePattern;
import io.roundpack.formats.binding.TableKind;
import io.roundpack.formats.binding.Undeclared;
import io.roundpack.formats.table.QuantityText;
import io.roundpack.model.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Undeclared columns of quantities in the VM table whose headers differ only in a number or a time, such as cpu_h00 to
 * cpu_h23.
 *
 * @param prefix the text before the first digit
 * @param pattern matches exactly these headers of the table
 */
record NumberedColumns(String prefix, String pattern, List<Undeclared.Column> columns) {
    /** Two numbered columns are more often two devices or two years. */
    private static final int MIN_COLUMN_COUNT = 3;

    private static final Pattern NUMBERED_HEADER = Pattern.compile("([^\\d*?]+)\\d(?:[\\d:./T _-]*\\d)?([^\\d*?]*)");
    private static final Pattern TIME_WORD =
            Pattern.compile("(?i)[\\W_]+(h|hr|hour|t|time|s|sample|slot|d|day|m|min|w|week|at)[\\W_]*$");

    static List<NumberedColumns> findRuns(List<Undeclared.Column> candidates, List<String> allHeaders) {
        ListMultimap<List<String>, Undeclared.Column> columnsByAffixes = LinkedListMultimap.create();
        for (Undeclared.Column column : candidates) {
            Matcher matcher = NUMBERED_HEADER.matcher(column.header());
            if (column.table() == TableKind.VMS
                    && matcher.matches()
                    && column.texts().stream().anyMatch(QuantityText::isQuantity)) {
                columnsByAffixes.put(List.of(matcher.group(1), matcher.group(2)), column);
            }
        }
        List<NumberedColumns> runs = new ArrayList<>();
        Multimaps.asMap(columnsByAffixes).forEach((affixes, columns) -> {
            String prefix = affixes.get(0);
            int length = columns.get(0).header().length()
                    - prefix.length()
                    - affixes.get(1).length();
            List<String> headers =
                    columns.stream().map(Undeclared.Column::header).toList();
            List.of("*", Strings.repeat("?", length)).stream()
                    .map(wildcard -> prefix + wildcard + affixes.get(1))
                    .filter(pattern -> columns.size() >= MIN_COLUMN_COUNT
                            && allHeaders.stream()
                                    .filter(new SamplePattern("", pattern)::matchesHeader)
                                    .toList()
                                    .equals(headers))
                    .findFirst()
                    .ifPresent(pattern -> runs.add(new NumberedColumns(prefix, pattern, List.copyOf(columns))));
        });
        return runs;
    }

    /** Returns whether the prefix names {@code resource}. Numbered disks or adapters add up, so they need a word for a time. */
    boolean describesResource(String resource) {
        String name = TIME_WORD.matcher(prefix).replaceFirst("");
        String canonicalName = Aliases.findResource(resource).orElse(resource);
        return (!name.equals(prefix) || canonicalName.matches("cpu|memory"))
                && (Names.simplifyText(name).equals(Names.simplifyText(resource))
                        || Aliases.findResource(name)
                                .filter(canonicalName::equals)
                                .isPresent());
    }
}
