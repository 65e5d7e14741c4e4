package io.roundpack.formats.rows;

import com.google.common.collect.Lists;
import com.google.common.math.DoubleMath;
import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.roundpack.formats.binding.Binding;
import io.roundpack.formats.binding.VmFields;
import io.roundpack.formats.table.Row;
import io.roundpack.formats.table.Table;
import io.roundpack.formats.vms.ResourceColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Finds the rows whose numbers alone mark them as totals or averages. VMs of 2, 2 and 4 match by coincidence, so each
 * match is weighed in bits: about the negative logarithm of the probability that it occurs among real VMs.
 * journal/summary-rows-and-data-tests.md has the error rates of the thresholds.
 */
public final class UnlabelledTotals {
    /** For totals that, with their sections, cover the whole table. */
    private static final double MIN_COVERING_BITS = 6;

    /** For a sum inside the table, which has as many chances as rows, and for an average, which is a likely value. */
    private static final double MIN_ISOLATED_BITS = 11;

    private static final double MAX_SECTION_BITS = 4;
    private static final double EMPTY_CELL_BITS = 5;
    private static final double CAPTION_BITS = 6;
    private static final double SEVERAL_SECTIONS_BITS = 2;

    /** Bounds the cost of a table that repeats one pattern. */
    private static final int MAX_WEIGHED_SECTION_COUNT = 20;

    /** An export rounds fractions, so that their sum differs from the rounded total. */
    private static final double RELATIVE_TOLERANCE = 1e-3;

    /** One resource. {@code step} is the greatest common divisor of its demands. */
    private record Column(long[] demands, double[] prefixSums, long step, boolean hasFractions) {
        double computeSum(int start, int end) {
            return prefixSums[end] - prefixSums[start];
        }

        double computeTolerance(int row) {
            return hasFractions ? demands[row] * RELATIVE_TOLERANCE : 0;
        }

        boolean occursElsewhere(int row) {
            return Arrays.stream(demands)
                            .filter(demand -> demand == demands[row])
                            .count()
                    > 1;
        }
    }

    private final List<Column> columns = new ArrayList<>();
    private final List<Row> rows;
    private final int rowCount;
    private final int nameColumn;

    /** {@code demands} has one list for each of {@code resources}, with an entry for each of {@code rows}. */
    private UnlabelledTotals(List<Row> rows, int nameColumn, List<ResourceColumn> resources, List<List<Long>> demands) {
        this.rows = rows;
        this.nameColumn = nameColumn;
        rowCount = rows.size();
        for (int dimension = 0; dimension < resources.size(); dimension++) {
            long[] values = Longs.toArray(demands.get(dimension));
            double[] prefixSums = new double[rowCount + 1];
            long step = 0;
            for (int row = 0; row < rowCount; row++) {
                prefixSums[row + 1] = prefixSums[row] + values[row];
                step = step == 1 ? 1 : LongMath.gcd(step, Math.max(0, values[row]));
            }
            Column column = new Column(
                    values,
                    prefixSums,
                    step,
                    resources.get(dimension).resource().scale().bitLength() > 1);
            // Memory at 4 GiB for each core adds no evidence to the cores.
            if (step > 0 && columns.stream().noneMatch(other -> isProportional(column, other))) {
                columns.add(column);
            }
        }
    }

    /**
     * Returns the numbers of the rows that total or average those above them, or those below them.
     *
     * @param allRows the table before its stopped and excluded rows were removed, which a total usually includes
     * @param resources the columns of {@code table}
     */
    public static Set<Integer> findRows(Table table, Table allRows, Binding binding, List<ResourceColumn> resources) {
        Set<Integer> rowNumbers = new HashSet<>();
        int nameColumn = binding.findIndex(VmFields.NAME);
        addRows(
                table.getRows(),
                nameColumn,
                resources,
                Lists.transform(resources, ResourceColumn::demands),
                rowNumbers);
        if (allRows.getRows().size() > table.getRows().size()) {
            List<List<Long>> demands = resources.stream()
                    .map(resource -> resource.extendDemands(resource.source().readCells(allRows)))
                    .toList();
            addRows(allRows.getRows(), nameColumn, resources, demands, rowNumbers);
        }
        return rowNumbers;
    }

    private static void addRows(
            List<Row> rows,
            int nameColumn,
            List<ResourceColumn> resources,
            List<List<Long>> demands,
            Set<Integer> rowNumbers) {
        for (UnlabelledTotals totals : List.of(
                new UnlabelledTotals(rows, nameColumn, resources, demands),
                new UnlabelledTotals(
                        Lists.reverse(rows), nameColumn, resources, Lists.transform(demands, Lists::reverse)))) {
            totals.listSummaries()
                    .forEach(row -> rowNumbers.add(totals.rows.get(row).number()));
        }
    }

    private static boolean isProportional(Column column, Column other) {
        return IntStream.range(0, column.demands.length)
                .allMatch(row -> column.demands[row] / column.step == other.demands[row] / other.step);
    }

    private List<Integer> listSummaries() {
        if (columns.isEmpty() || rowCount < 3) {
            return List.of();
        }
        int lastRow = rowCount - 1;
        List<Integer> summaries = new ArrayList<>(listSubtotals(rowCount, 0));
        // A grand total is half of the sum of the rows and their subtotals.
        if (summaries.isEmpty() && matchesSum(lastRow, 0, lastRow, 2)) {
            summaries.addAll(listSubtotals(lastRow, weighSum(lastRow, 0)));
            if (!summaries.isEmpty()) {
                summaries.add(lastRow);
            }
        }
        if (summaries.isEmpty()) {
            for (int row = 2; row < lastRow; row++) {
                if (matchesSum(row, 0, row, 1) && weighSum(row, 0) >= MIN_ISOLATED_BITS) {
                    summaries.add(row);
                }
            }
        }
        if (matchesSum(lastRow, 0, lastRow, lastRow) && weighAverage(lastRow) >= MIN_ISOLATED_BITS) {
            summaries.add(lastRow);
        }
        return summaries;
    }

    /** Returns the last rows of sections that each end in their sum and together cover the rows before {@code end}. */
    private List<Integer> listSubtotals(int end, double initialBits) {
        List<int[]> sections = new ArrayList<>();
        for (int row = end - 1; row >= 0; ) {
            int start = row - 1;
            while (start >= 0 && !matchesSum(row, start, row, 1)) {
                start--;
            }
            if (start < 0) {
                return List.of();
            }
            sections.add(new int[] {start, row});
            row = start - 1;
        }
        // Any two equal VMs form a section of one term.
        List<int[]> sums =
                sections.stream().filter(section -> section[1] - section[0] > 1).toList();
        double bits = sums.stream()
                .limit(MAX_WEIGHED_SECTION_COUNT)
                .mapToDouble(section -> weighSum(section[1], section[0]))
                .reduce(initialBits, Math::max);
        bits += sums.size() > 1 ? SEVERAL_SECTIONS_BITS : 0;
        return bits < MIN_COVERING_BITS
                ? List.of()
                : sections.stream().map(section -> section[1]).toList();
    }

    private boolean matchesSum(int row, int start, int end, int divisor) {
        for (Column column : columns) {
            if (Math.abs(column.computeSum(start, end) / divisor - column.demands[row])
                    > column.computeTolerance(row)) {
                return false;
            }
        }
        return true;
    }

    /** A sum is unlikely if it is no catalog size, has many terms, lacks a cell that its terms have, or has a caption. */
    private double weighSum(int row, int start) {
        double bits =
                Math.min(row - start - 3, MAX_SECTION_BITS) + weighEmptyCells(row, start) + weighCaption(row, start);
        for (Column column : columns) {
            long stepCount = column.demands[row] / column.step;
            boolean isCatalogSize = stepCount == 0
                    || LongMath.isPowerOfTwo(stepCount % 3 == 0 ? stepCount / 3 : stepCount)
                    || column.occursElsewhere(row);
            if (!isCatalogSize) {
                bits += DoubleMath.log2(column.demands[row] / Math.max(column.step, 2 * column.computeTolerance(row)));
            }
        }
        return bits;
    }

    /** An average is unlikely if the other rows spread widely around it, or are all rounder. */
    private double weighAverage(int row) {
        double bits = 0;
        for (Column column : columns) {
            if (!column.occursElsewhere(row)) {
                long[] others = Arrays.copyOf(column.demands, row);
                double range = Arrays.stream(others).max().orElseThrow()
                        - Arrays.stream(others).min().orElseThrow();
                bits += DoubleMath.log2(1 + range / Math.max(column.step, 2 * column.computeTolerance(row)));
                bits += Arrays.stream(others).reduce(0, LongMath::gcd) > 2 * column.step ? 4 : 0;
            }
        }
        return bits == 0 ? 0 : bits + weighEmptyCells(row, 0);
    }

    /** Several words below names of one word are a caption, in any language. */
    private double weighCaption(int row, int start) {
        Predicate<Row> hasSeveralWords = other -> other.getField(nameColumn).contains(" ");
        return hasSeveralWords.test(rows.get(row))
                        && rows.subList(start, row).stream().noneMatch(hasSeveralWords)
                ? CAPTION_BITS
                : 0;
    }

    private double weighEmptyCells(int row, int start) {
        return IntStream.range(0, rows.get(start).fields().size())
                        .anyMatch(column -> rows.get(row).getField(column).isEmpty()
                                && rows.subList(start, row).stream()
                                        .noneMatch(
                                                other -> other.getField(column).isEmpty()))
                ? EMPTY_CELL_BITS
                : 0;
    }
}
