package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static java.util.stream.Collectors.toSet;

import io.roundpack.model.ReadOptions;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Refuses the rows of a hosts file that may be a heading, a footnote or a comment. A host that the VM table names is none. */
final class HostCaptions {
    private HostCaptions() {}

    /** {@code names} has the name of each row of {@code table}. */
    static void checkRows(
            Table table,
            List<Cell> names,
            Supplier<Set<String>> currentHosts,
            ReadOptions options,
            InputErrors errors) {
        List<Row> rows = table.getRows();
        boolean namesAreWords =
                2 * names.stream().filter(name -> isWord(name.text())).count() >= names.size();
        boolean hostsHaveValues =
                2 * rows.stream().filter(row -> countValues(row) > 2).count() >= rows.size();
        Set<Integer> bareRows = rows.stream()
                .filter(row -> countValues(row) == 1)
                .map(Row::number)
                .collect(toSet());
        HostStems stems = new HostStems(names.stream()
                .filter(name -> !bareRows.contains(name.row()))
                .map(name -> Optional.of(name.text()))
                .toList());
        for (Cell name : names) {
            String text = name.text();
            boolean isCaption = bareRows.contains(name.row())
                    && !stems.mayNameHost(text)
                    && !NumberParser.isInteger(text)
                    && (hostsHaveValues || (namesAreWords && !isWord(text)));
            if ((isCaption || (text.matches("(?s)(#|//).*") && !LabelChecker.isFailure(text)))
                    && !currentHosts.get().contains(text)
                    && !options.literalValues().contains(text)) {
                errors.addError(name.createError(
                        "may be a caption or a comment",
                        ". Remove the row, or pass --literal-value=" + quoteText(text) + " if it is a host."));
            }
        }
    }

    /** A byte order mark starts the header of a second, concatenated file. */
    private static boolean isWord(String text) {
        return !text.matches("(?s).*[\\s\\h\\uFEFF].*");
    }

    private static long countValues(Row row) {
        return row.fields().stream()
                .filter(field -> !field.isEmpty() && !field.equals(Cell.MERGED))
                .count();
    }
}
