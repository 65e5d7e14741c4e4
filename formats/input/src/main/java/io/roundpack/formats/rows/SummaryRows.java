package io.roundpack.formats.rows;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.ShellArguments.quoteArgument;

import com.google.common.math.Quantiles;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.NumberParser;
import io.roundpack.formats.table.QuantityText;
import io.roundpack.formats.table.Row;
import io.roundpack.formats.table.RowException;
import io.roundpack.formats.table.Table;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Unit;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Removes the totals, subtotals and averages of a table. Dropping a VM would overload a host, so a row goes only if
 * its formula sums its column, or if its label and its numbers agree. A row with just one of these signs is refused.
 */
public final class SummaryRows {
    /** A subtotal that includes more other subtotals than this is refused, which bounds the search. */
    private static final int MAX_NESTED_SUMMARY_COUNT = 500;

    private enum Verdict {
        VM,
        DOUBTFUL,

        /** The numbers agree with the label, but are also those of other rows, as a VM's may be. */
        PLAUSIBLE,
        SUMMARY
    }

    /** A cell's value in its base unit, and the largest error that rounding it to its last digit causes. */
    private record Amount(double value, double roundingError, boolean isFractional) {}

    /** A row with a sign of a summary, which has {@code position} ordinary rows above it. */
    private record Candidate(Row row, SummarySign sign, int position) {}

    private final List<Integer> columns;
    private final NumberParser numbers;
    private final int rowCount;

    /** For each column, the values of the ordinary rows; 0 for text, as in a spreadsheet's sum. */
    private final double[][] values;

    /** The positions at which a section of ordinary rows starts or ends, ascending. */
    private final int[] boundaries;

    private SummaryRows(List<Row> rows, List<Candidate> candidates, List<Integer> columns, NumberParser numbers) {
        this.columns = columns;
        this.numbers = numbers;
        rowCount = rows.size();
        values = columns.stream()
                .map(column -> rows.stream()
                        .map(row -> parseAmount(row, column))
                        .mapToDouble(amount -> amount == null ? 0 : amount.value)
                        .toArray())
                .toArray(double[][]::new);
        boundaries = IntStream.concat(
                        IntStream.of(0, rowCount), candidates.stream().mapToInt(Candidate::position))
                .distinct()
                .sorted()
                .toArray();
    }

    /**
     * Removes the summaries, and returns an error for each row that may be one. Call it before any filter, because a
     * total includes the excluded rows.
     *
     * @param nameColumn negative if the table has no names
     */
    public static List<RowException> removeSummaries(
            Table table, int nameColumn, List<Integer> columns, InputOptions options) {
        // A platform lists no totals, and its tenants choose the names.
        if (options.reading().isObservation()) {
            return List.of();
        }
        List<Row> ordinaryRows = new ArrayList<>();
        List<Candidate> candidates = new ArrayList<>();
        for (Row row : table.getRows()) {
            SummarySign sign = SummarySign.findSign(row, nameColumn, columns);
            if (sign == null || options.reading().literalValues().contains(sign.label())) {
                ordinaryRows.add(row);
            } else {
                candidates.add(new Candidate(row, sign, ordinaryRows.size()));
            }
        }
        if (candidates.isEmpty()) {
            return List.of();
        }
        List<Cell> cells = columns.stream()
                .flatMap(column -> table.getRows().stream().map(row -> row.getCell(column, "")))
                .toList();
        NumberParser numbers = new NumberParser(
                options.decimalMark() != null
                        ? options.decimalMark()
                        : NumberParser.inferDecimalMark(cells, table.getDelimiter()));
        SummaryRows summaries = new SummaryRows(ordinaryRows, candidates, columns, numbers);
        List<Verdict> verdicts = candidates.stream().map(summaries::classifyRow).toList();
        boolean hasSummary = verdicts.contains(Verdict.SUMMARY);
        Set<Integer> summaryRows = new HashSet<>();
        List<RowException> errors = new ArrayList<>();
        for (int index = 0; index < candidates.size(); index++) {
            Candidate candidate = candidates.get(index);
            Verdict verdict = verdicts.get(index);
            if (verdict == Verdict.SUMMARY || (verdict == Verdict.PLAUSIBLE && hasSummary)) {
                summaryRows.add(candidate.row.number());
            } else if (verdict != Verdict.VM || hasSummary) {
                errors.add(createError(
                        candidate.row.number(),
                        candidate.sign.label(),
                        table.getHeaderText(candidate.sign.labelColumn()),
                        "may be a total or another summary of rows"));
            }
        }
        table.removeRows(summaryRows);
        return errors;
    }

    /** Refuses the row {@code label}, naming the options for both readings. */
    public static RowException createError(int row, String label, @Nullable String labelHeader, String problem) {
        return new RowException(
                row,
                problem,
                quoteText(label) + " " + problem + ". Delete the row"
                        + (labelHeader == null ? "" : " or pass --exclude " + quoteArgument(labelHeader + "=" + label))
                        + "; if it is a VM, pass --literal-value " + quoteArgument(label) + ".");
    }

    private Verdict classifyRow(Candidate candidate) {
        SummarySign.Kind kind = candidate.sign.kind();
        if (kind == SummarySign.Kind.SUMMARY_FORMULA) {
            return Verdict.SUMMARY;
        }
        if (kind == SummarySign.Kind.OTHER_FORMULA) {
            return Verdict.DOUBTFUL;
        }
        int index = Arrays.binarySearch(boundaries, candidate.position);
        List<@Nullable Amount> amounts = new ArrayList<>();
        columns.forEach(column -> amounts.add(parseAmount(candidate.row, column)));
        // A statistic of all rows is often placed below the last subtotal.
        int maxDistance = kind.isSum() ? MAX_NESTED_SUMMARY_COUNT : 1;
        int[] otherEnds = IntStream.concat(
                        IntStream.rangeClosed(1, maxDistance)
                                .flatMap(distance -> IntStream.of(index - distance, index + distance))
                                .filter(other -> other >= 0 && other < boundaries.length)
                                .map(other -> boundaries[other]),
                        IntStream.of(0, rowCount))
                .filter(end -> end != candidate.position)
                .toArray();
        Verdict verdict = isUnlikeVm(kind, amounts) ? Verdict.DOUBTFUL : Verdict.VM;
        for (int otherEnd : otherEnds) {
            int start = Math.min(otherEnd, candidate.position);
            int end = Math.max(otherEnd, candidate.position);
            if (matchesSection(kind, amounts, start, end)) {
                if (kind == SummarySign.Kind.SUBTOTAL
                        || (kind != SummarySign.Kind.EXTREME
                                && !IntStream.range(start, end)
                                        .allMatch(row -> matchesSection(kind, amounts, row, row + 1)))) {
                    return Verdict.SUMMARY;
                }
                verdict = Verdict.PLAUSIBLE;
            }
        }
        return verdict;
    }

    /** A summary that is stale, or includes rows that the file lacks, is still larger or less round than any VM. */
    private boolean isUnlikeVm(SummarySign.Kind kind, List<@Nullable Amount> amounts) {
        return kind == SummarySign.Kind.SUBTOTAL
                || (rowCount > 0
                        && matchesAnyColumn(column -> {
                            Amount amount = amounts.get(column);
                            return amount != null
                                    && Arrays.stream(values[column])
                                            .allMatch(value -> kind.isSum()
                                                    ? value < amount.value
                                                    : value % 1 == 0 && amount.value % 1 != 0);
                        }));
    }

    private boolean matchesAnyColumn(IntPredicate condition) {
        return IntStream.range(0, columns.size()).anyMatch(condition);
    }

    /** A summary may leave columns empty. */
    private boolean matchesSection(SummarySign.Kind kind, List<@Nullable Amount> amounts, int start, int end) {
        return amounts.stream().anyMatch(amount -> amount != null && amount.value > 0)
                && !matchesAnyColumn(column -> {
                    Amount amount = amounts.get(column);
                    return amount != null && !matchesValues(kind, amount, values[column], start, end);
                });
    }

    private static boolean matchesValues(SummarySign.Kind kind, Amount amount, double[] values, int start, int end) {
        DoubleSummaryStatistics statistics = Arrays.stream(values, start, end).summaryStatistics();
        double tolerance = amount.roundingError + amount.value * 1e-12;
        return switch (kind) {
            // An export rounds each term too.
            case TOTAL, SUBTOTAL ->
                Math.abs(statistics.getSum() - amount.value) <= tolerance * (amount.isFractional ? end - start + 1 : 1);
            case AVERAGE -> Math.abs(statistics.getAverage() - amount.value) <= tolerance;
            default ->
                DoubleStream.of(
                                statistics.getMin(),
                                statistics.getMax(),
                                statistics.getCount(),
                                Quantiles.median().computeInPlace(Arrays.copyOfRange(values, start, end)))
                        .anyMatch(statistic -> Math.abs(statistic - amount.value) <= tolerance);
        };
    }

    private @Nullable Amount parseAmount(Row row, int column) {
        Cell cell = row.getCell(column, "");
        QuantityText text = QuantityText.splitQuantity(cell.text());
        try {
            BigDecimal number = numbers.parseNumber(cell, text.number(), /* integerStep= */ 1);
            Unit unit = Unit.findUnit(text.unit());
            double factor = unit == null ? 1 : unit.binaryFactor().doubleValue();
            return new Amount(
                    number.doubleValue() * factor, number.ulp().doubleValue() / 2 * factor, number.scale() > 0);
        } catch (RowException e) {
            return null;
        }
    }
}
