package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.ShellArguments.quoteArgument;

import com.google.common.base.Splitter;
import io.roundpack.model.ReadOptions;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Refuses an unused column such as "Disk 2" or "Data disk" beside the column of another disk that is planned. */
final class DiskColumns {
    private static final Splitter WORD_SPLITTER = Splitter.onPattern(
                    "[^\\p{L}\\d]+|(?<=\\p{Ll}{2})(?=\\p{Lu})|(?<=\\p{L})(?=\\d|\\p{Lu}\\p{Ll}{2})|(?<=\\d)(?=\\p{Lu})")
            .omitEmptyStrings();
    private static final Pattern DISK_WORD =
            Pattern.compile("v?disk|storage|hdd?|ssd|drive|volume|vmdk|vhdx?|festplatte|disque|disco|root|ephemeral");
    private static final Pattern SIZE_WORD = Pattern.compile("hard|size|space|capacity|[kmgt]i?b");
    private static final Pattern FIRST_QUALIFIER = Pattern.compile("0?[01]|c|first|1st|primary|os|root|boot|system");
    private static final Pattern QUALIFIER = Pattern.compile(
            FIRST_QUALIFIER + "|\\d{1,2}|[d-h]|second(ary)?|2nd|third|3rd|additional|extra|other|data|logs?|ephemeral");

    private DiskColumns() {}

    /** Checks the unused columns of {@code table}. */
    static void checkColumns(Table table, ColumnHeaders headers, ReadOptions options, InputErrors errors) {
        List<List<Cell>> parts = table.listUnusedColumns(header ->
                namesDisk(header) && !listQualifiers(header).isEmpty() && !RuleColumns.isIgnored(header, options));
        List<String> plannedHeaders = headers.listResources().stream()
                .filter(headers::mayBeStorage)
                .map(resource -> table.getHeaderText(headers.getHeader(resource)))
                .filter(DiskColumns::namesDisk)
                .toList();
        if (plannedHeaders.isEmpty() || plannedHeaders.stream().anyMatch(header -> isTotal(table, header, parts))) {
            return;
        }
        for (List<Cell> cells : parts) {
            cells.stream()
                    .filter(cell -> parseSize(cell) > 0)
                    .findFirst()
                    .ifPresent(cell -> errors.addColumnError("row " + cell.row() + ": the column "
                            + quoteText(cell.column()) + " is not used, but " + quoteText(cell.text())
                            + " may be a further disk beside "
                            + quoteText(plannedHeaders.get(0))
                            + ". Add it to that column if it uses the same storage, and pass --ignore-column "
                            + quoteArgument(cell.column()) + "."));
        }
    }

    /** Returns whether {@code parts} include the first disk, and the column {@code header} is at least their sum. Each part may be rounded. */
    private static boolean isTotal(Table table, String header, List<List<Cell>> parts) {
        if (!listQualifiers(header).isEmpty()
                || parts.stream()
                        .noneMatch(cells -> listQualifiers(cells.get(0).column()).stream()
                                .allMatch(FIRST_QUALIFIER.asMatchPredicate()))) {
            return false;
        }
        List<Cell> totals = table.readColumn(header, header);
        return IntStream.range(0, totals.size())
                .allMatch(index -> parts.stream()
                                .mapToDouble(cells -> parseSize(cells.get(index)))
                                .sum()
                        <= parseSize(totals.get(index)) * 1.01);
    }

    private static double parseSize(Cell cell) {
        return UnusedCapacities.parseQuantity(cell.text())
                .map(size -> size.amount().doubleValue())
                .orElse(0.0);
    }

    private static boolean namesDisk(String header) {
        return splitWords(header).anyMatch(DISK_WORD.asMatchPredicate())
                && splitWords(header)
                        .allMatch(DISK_WORD
                                .asMatchPredicate()
                                .or(SIZE_WORD.asMatchPredicate())
                                .or(QUALIFIER.asMatchPredicate()));
    }

    private static List<String> listQualifiers(String header) {
        return splitWords(header).filter(QUALIFIER.asMatchPredicate()).toList();
    }

    private static Stream<String> splitWords(String header) {
        return WORD_SPLITTER.splitToStream(header).map(word -> word.toLowerCase(Locale.ROOT));
    }
}
