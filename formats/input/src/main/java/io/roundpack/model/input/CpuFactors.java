package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.ShellArguments.quoteArgument;

import io.roundpack.model.ReadOptions;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Refuses a planned column that may be only one factor of a VM's cpu, as the cores of Proxmox are beside its sockets. */
final class CpuFactors {
    private static final String SOCKETS = "(v?cpu|num|numberof)?sockets";
    private static final String CORES_PER_SOCKET = ".*(cores|cpus)per(virtual)?socket";
    private static final Pattern TOTAL_HEADER = Pattern.compile("numv?cpus?|vcpus?|cpus");
    private static final Pattern FACTOR_HEADER = Pattern.compile(SOCKETS + "|socket|(num)?cores(per)?socket");

    /** The group is a prefix, as in "cpu.topology.cores", that the header of the sockets must have too. */
    private static final Pattern PREFIXED_CORES_HEADER = Pattern.compile("(?!.*total)(.+)cores");

    /** The patterns match normalized headers. */
    private record Product(Pattern plannedHeader, Pattern otherHeader) {
        Product(String plannedHeader, String otherHeader) {
            this(Pattern.compile(plannedHeader), Pattern.compile(otherHeader));
        }
    }

    private static final List<Product> PRODUCTS = List.of(
            new Product("cores(persocket)?", SOCKETS + "|socket"),
            new Product(CORES_PER_SOCKET, ".*sockets"),
            new Product(SOCKETS, "cores(persocket)?"),
            new Product("(num|numberof)?v?cpus?", "(num|numberof)?corespervcpu"));

    private CpuFactors() {}

    /** Checks the unused columns of {@code table}, which has the rows to place. */
    static void checkColumns(Table table, ColumnHeaders headers, ReadOptions options, InputErrors errors) {
        for (String resource : headers.listResources()) {
            String header = headers.getHeader(resource);
            if (!ResourceFamily.findByMention(resource).equals(Optional.of(ResourceFamily.CPU))
                    || isProduct(table, header)) {
                continue;
            }
            checkTotals(table, resource, header, options, errors);
            streamFactorHeaders(RuleColumns.normalizeText(header))
                    .flatMap(pattern -> RuleColumns.listCheckedColumns(table, pattern, options).stream())
                    .flatMap(List::stream)
                    .filter(cell -> parseCount(cell) > 1)
                    .findFirst()
                    .ifPresent(cell -> errors.addColumnError("row " + cell.row() + ": the column "
                            + quoteText(cell.column())
                            + " is not used, but " + quoteText(cell.text()) + " may multiply " + quoteText(header)
                            + ". Plan a column with their product or, if " + quoteText(header)
                            + " is the total, pass --ignore-column " + quoteArgument(cell.column()) + "."));
        }
    }

    /** Refuses planned cores per socket beside an unused total that exceeds them. */
    private static void checkTotals(
            Table table, String resource, String header, ReadOptions options, InputErrors errors) {
        if (!RuleColumns.normalizeText(header).matches(CORES_PER_SOCKET)) {
            return;
        }
        List<Cell> plannedCells = table.readColumn(header, header);
        for (List<Cell> totals : RuleColumns.listCheckedColumns(table, TOTAL_HEADER, options)) {
            IntStream.range(0, totals.size())
                    .filter(index -> parseCount(totals.get(index)) > parseCount(plannedCells.get(index)))
                    .mapToObj(totals::get)
                    .findFirst()
                    .ifPresent(cell ->
                            errors.addColumnError("row " + cell.row() + ": the column " + quoteText(cell.column())
                                    + " is not used, but " + quoteText(cell.text()) + " exceeds " + quoteText(header)
                                    + ". Pass --column " + quoteArgument(resource + "=" + cell.column())
                                    + " instead if it is the total, or else --ignore-column "
                                    + quoteArgument(cell.column()) + "."));
        }
    }

    /** Returns the patterns of the headers whose columns may multiply that of {@code plannedKey}. */
    private static Stream<Pattern> streamFactorHeaders(String plannedKey) {
        return Stream.concat(
                PRODUCTS.stream()
                        .filter(product ->
                                product.plannedHeader.matcher(plannedKey).matches())
                        .map(Product::otherHeader),
                Stream.of(PREFIXED_CORES_HEADER.matcher(plannedKey))
                        .filter(Matcher::matches)
                        .map(match -> Pattern.compile(match.group(1) + "sockets", Pattern.LITERAL)));
    }

    /** Returns whether the column {@code header} equals the sockets times the cores per socket in each row, and so is the total. */
    private static boolean isProduct(Table table, String header) {
        List<List<Cell>> factors = table.listUnusedColumns(
                other -> FACTOR_HEADER.matcher(RuleColumns.normalizeText(other)).matches());
        if (factors.size() != 2) {
            return false;
        }
        List<Cell> totals = table.readColumn(header, header);
        return IntStream.range(0, totals.size())
                .allMatch(index -> parseCount(totals.get(index))
                        == parseCount(factors.get(0).get(index))
                                * parseCount(factors.get(1).get(index)));
    }

    private static int parseCount(Cell cell) {
        return HostVmCounts.parseCount(cell.text());
    }
}
