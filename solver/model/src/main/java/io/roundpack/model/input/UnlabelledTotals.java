package io.roundpack.model.input;

import com.google.common.math.DoubleMath;
import com.google.common.math.LongMath;
import io.roundpack.model.ReadOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows whose numbers alone mark them as totals or averages. VMs of 2, 2 and 4 match by coincidence, so each
 * match is weighed in bits: about the negative logarithm of the probability that it occurs among real VMs.
 * journal/summary-rows-and-data-tests.md has the error rates of the thresholds.
 */
final class UnlabelledTotals {
    /** For totals that, with their sections, cover the whole table. */
    private static final double MIN_COVERING_BITS = 6;

    /** For a sum inside the table, which has as many chances as rows, and for an average, which is a likely value. */
    private static final double MIN_ISOLATED_BITS = 11;

    private static final double MAX_SECTION_BITS = 4;
    private static final double MISSING_HOST_BITS = 4;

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
    private final int rowCount;
    private final IntPredicate hasHost;

    /** {@code order} maps this class's row indexes to those of the arguments. */
    private UnlabelledTotals(List<ResourceColumn> resources, List<Optional<String>> hosts, IntUnaryOperator order) {
        rowCount = hosts.size();
        hasHost = row -> hosts.get(order.applyAsInt(row)).isPresent();
        for (ResourceColumn resource : resources) {
            long[] demands = new long[rowCount];
            double[] prefixSums = new double[rowCount + 1];
            long step = 0;
            for (int row = 0; row < rowCount; row++) {
                demands[row] = Math.max(0, resource.demands().get(order.applyAsInt(row)));
                prefixSums[row + 1] = prefixSums[row] + demands[row];
                step = step == 1 ? 1 : LongMath.gcd(step, demands[row]);
            }
            Column column = new Column(
                    demands, prefixSums, step, resource.resource().scale().bitLength() > 1);
            // Memory at 4 GiB for each core adds no evidence to the cores.
            if (step > 0 && columns.stream().noneMatch(other -> isProportional(column, other))) {
                columns.add(column);
            }
        }
    }

    /**
     * Refuses the rows that total or average those above them, or those below them.
     *
     * @param nameHeader null if {@code names} are row numbers
     */
    static void checkRows(
            List<Cell> names,
            @Nullable String nameHeader,
            List<ResourceColumn> resources,
            List<Optional<String>> hosts,
            ReadOptions options,
            InputErrors errors) {
        int rowCount = names.size();
        for (IntUnaryOperator order : List.<IntUnaryOperator>of(row -> row, row -> rowCount - 1 - row)) {
            for (int row : new UnlabelledTotals(resources, hosts, order).listSummaries()) {
                Cell name = names.get(order.applyAsInt(row));
                if (!options.literalValues().contains(name.text())) {
                    errors.addError(SummaryRows.createError(
                            name.row(), name.text(), nameHeader, "equals the sum or the average of other rows"));
                }
            }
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
        List<Integer> rows = new ArrayList<>(listSubtotals(rowCount, 0));
        // A grand total is half of the sum of the rows and their subtotals.
        if (rows.isEmpty() && matchesSum(lastRow, 0, lastRow, 2)) {
            rows.addAll(listSubtotals(lastRow, weighSum(lastRow, 0)));
            if (!rows.isEmpty()) {
                rows.add(lastRow);
            }
        }
        if (rows.isEmpty()) {
            for (int row = 2; row < lastRow; row++) {
                if (matchesSum(row, 0, row, 1) && weighSum(row, 0) >= MIN_ISOLATED_BITS) {
                    rows.add(row);
                }
            }
        }
        if (matchesSum(lastRow, 0, lastRow, lastRow) && weighAverage(lastRow) >= MIN_ISOLATED_BITS) {
            rows.add(lastRow);
        }
        return rows;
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
        double bits = initialBits;
        for (int index = 0; index < sections.size() && bits < MIN_COVERING_BITS; index++) {
            int[] section = sections.get(index);
            bits += section[1] - section[0] == 1 ? 0 : weighSum(section[1], section[0]) + Math.min(index, 2);
        }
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

    /** A sum is unlikely if it is no catalog size, has many terms, or lacks the host that its terms have. */
    private double weighSum(int row, int start) {
        double bits = Math.min(row - start - 3, MAX_SECTION_BITS) + weighMissingHost(row, start);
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
        return bits == 0 ? 0 : bits + weighMissingHost(row, 0);
    }

    private double weighMissingHost(int row, int start) {
        return !hasHost.test(row) && IntStream.range(start, row).allMatch(hasHost) ? MISSING_HOST_BITS : 0;
    }
}
