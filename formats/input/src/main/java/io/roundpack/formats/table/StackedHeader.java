package io.roundpack.formats.table;

import com.google.common.collect.Lists;
import io.roundpack.formats.advice.Aliases;
import io.roundpack.formats.binding.VmFields;
import java.util.List;

/** Finds the rules whose header is spread over three or more rows. {@link TwoRowHeader} sees only two at a time. */
final class StackedHeader {
    private static final int MAX_ROW_COUNT = 4;

    private StackedHeader() {}

    /** Returns the header of {@code match} with the whole text of those rules. {@code rows} are the non-empty rows at the start of the file. */
    static Row completeRules(HeaderMatch match, List<Row> rows, List<List<String>> requiredColumns) {
        Row header = match.header();
        List<Row> stack = Lists.reverse(
                rows.stream().filter(row -> row.number() <= header.number()).toList());
        int rowCount = 0;
        while (rowCount < Math.min(MAX_ROW_COUNT, stack.size())
                && stack.get(rowCount).number() == header.number() - rowCount) {
            rowCount++;
        }
        if (rowCount < 3) {
            return header;
        }
        List<Integer> requiredIndexes = requiredColumns.stream()
                .flatMap(List::stream)
                .flatMap(name -> header.findColumns(name).stream())
                .toList();
        int width = stack.stream()
                .limit(match.source().getDelimiter() == RowSource.NO_DELIMITER ? rowCount : 1)
                .mapToInt(row -> row.fields().size())
                .max()
                .orElse(0);
        Row completed = header;
        for (int column = 0; column < width; column++) {
            String name = header.getField(column);
            String text = "";
            boolean hasTitle = false;
            for (int index = 0; index < rowCount && !requiredIndexes.contains(column); index++) {
                String part = stack.get(index).getField(column);
                // A cell that is merged over several rows repeats its text.
                if (text.startsWith(part)) {
                    continue;
                }
                // A title may mention a rule.
                hasTitle |= (column == 0 || !text.isEmpty()) && Aliases.isRuleHeader(part);
                text = (part + " " + text).strip();
                if (index >= 2 && rankHeader(text) > Math.max(rankHeader(name), hasTitle ? 1 : 0)) {
                    name = text;
                    completed = completed.withField(column, name);
                }
            }
        }
        return completed;
    }

    /** Returns 2 for a header that is canonical, 1 for one that may state a rule, and else 0. */
    private static int rankHeader(String header) {
        if (VmFields.isCanonical(header)) {
            return 2;
        }
        return Aliases.isRuleHeader(header) ? 1 : 0;
    }
}
