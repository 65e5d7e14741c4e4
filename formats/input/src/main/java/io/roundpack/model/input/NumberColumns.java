package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.ShellArguments.quoteArgument;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.roundpack.model.ReadOptions;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Refuses an unused column Number in a table of new VMs, if its values may count copies and do not identify the rows. */
final class NumberColumns {
    /** More counts than this are unlikely to be all different. */
    private static final int MAX_DISTINCT_COUNTS = 8;

    private static final int MIN_IDENTIFIER = 100;

    private NumberColumns() {}

    static void checkColumns(Table table, List<Cell> names, ReadOptions options, InputErrors errors) {
        for (List<Cell> cells : table.listUnusedColumns(
                header -> header.equalsIgnoreCase("Number") && !RuleColumns.isIgnored(header, options))) {
            String header = cells.get(0).column();
            if (mayCountCopies(Lists.transform(cells, Cell::text), names)) {
                errors.addColumnError("the column " + quoteText(header)
                        + " is not used, but may be a number of copies. --column " + quoteArgument("count=" + header)
                        + " repeats each row that often, and --ignore-column " + quoteArgument(header)
                        + " ignores the column.");
            }
        }
    }

    private static boolean mayCountCopies(List<String> texts, List<Cell> names) {
        if (!texts.stream().allMatch(text -> text.matches("0|[1-9]\\d{0,2}"))
                || Streams.zip(
                                names.stream(),
                                texts.stream(),
                                (name, text) -> name.text().endsWith(text))
                        .allMatch(Boolean::booleanValue)) {
            return false;
        }
        List<Integer> numbers = texts.stream().map(Integer::valueOf).toList();
        int maxNumber = Collections.max(numbers);
        if (Set.copyOf(numbers).size() < numbers.size()) {
            // A long list may repeat a few of its serial numbers by mistake.
            return maxNumber > 1 && Set.copyOf(numbers).size() <= Math.max(MAX_DISTINCT_COUNTS, numbers.size() / 2);
        }
        return numbers.size() <= MAX_DISTINCT_COUNTS
                && maxNumber > numbers.size()
                && Collections.min(numbers) < MIN_IDENTIFIER
                && !Comparators.isInOrder(numbers, Comparator.naturalOrder());
    }
}
