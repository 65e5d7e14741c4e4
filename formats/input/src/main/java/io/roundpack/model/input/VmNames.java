package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.Names.normalizeName;
import static io.roundpack.model.ShellArguments.quoteArgument;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import io.roundpack.model.ReadOptions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Gives each row a name that is unique within its cluster. */
final class VmNames {
    private static final Pattern TIME_HEADER =
            Pattern.compile(".*(time|timestamp|date|sample|interval)(utc|ms|s)?|ts|day|hour");
    private static final Pattern NAME_HEADER = Pattern.compile(".*(name|id)|vm|server|item");

    private static final Pattern SERIAL = Pattern.compile(
            "(?<=-)[b-df-hj-np-tv-xz24-9]{5}$|\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}|\\d++(?:[.-]\\d++)*+");

    private record ClusterName(Optional<String> cluster, String name) {}

    private VmNames() {}

    /** Returns the name of each row. A name that repeats within a cluster becomes NAMESPACE/NAME. */
    static List<String> assignNames(
            List<Cell> cells, List<Optional<String>> clusters, Table table, ColumnHeaders headers, InputErrors errors) {
        List<String> texts = cells.stream().map(Cell::text).toList();
        if (new HashSet<>(texts).size() == texts.size()) {
            return texts;
        }
        List<ClusterName> keys = new ArrayList<>();
        cells.forEach(cell -> keys.add(new ClusterName(clusters.get(keys.size()), cell.text())));
        Multiset<ClusterName> useCounts = HashMultiset.create(keys);
        if (useCounts.elementSet().size() == keys.size()) {
            return texts;
        }
        Optional<List<Cell>> namespaces = headers.readOptionalColumn(table, ColumnHeaders.NAMESPACE);
        Supplier<String> remedy = Suppliers.memoize(() -> describeRemedy(table, cells));
        Map<ClusterName, Cell> firstUses = new HashMap<>();
        List<String> names = new ArrayList<>();
        for (int index = 0; index < cells.size(); index++) {
            Cell cell = cells.get(index);
            String namespace = namespaces.isPresent() && useCounts.count(keys.get(index)) > 1
                    ? namespaces.get().get(index).text()
                    : "";
            String name = namespace.isEmpty() ? cell.text() : namespace + "/" + cell.text();
            Cell firstUse = firstUses.putIfAbsent(new ClusterName(clusters.get(index), name), cell);
            if (firstUse != null && !name.isEmpty()) {
                errors.addError(new RowException(
                        cell.row(),
                        "duplicate name",
                        "duplicate name " + quoteText(name) + ", first used in row " + firstUse.row() + ". "
                                + remedy.get()));
            }
            names.add(name);
        }
        return names;
    }

    /** Returns the normalized text in a name's last parentheses, as in "db (orphaned)", or else an empty one. */
    static String getSuffix(String name) {
        int start = name.endsWith(")") ? name.lastIndexOf('(') : -1;
        return start <= 0 ? "" : normalizeName(name.substring(start + 1, name.length() - 1));
    }

    /** Replaces what tells replicas apart with *: numbers, and the random suffix of a pod or a UUID. */
    static String findStem(String lowerCaseName) {
        return SERIAL.matcher(lowerCaseName).replaceAll("*");
    }

    private static String describeRemedy(Table table, List<Cell> names) {
        for (List<Cell> times : table.listUnusedColumns(header -> true)) {
            if (isSampleTime(times, names)) {
                Cell latest = times.get(times.size() - 1);
                return "The rows look like samples of each VM over " + quoteText(latest.column())
                        + ". Export one row for each VM with its peak or a percentile, or select one sample with --include "
                        + quoteArgument(latest.column() + "=" + latest.text()) + ".";
            }
        }
        String header = table.listUnusedColumns(text -> normalizeName(text).endsWith("id")).stream()
                .filter(cells -> countTexts(cells) == cells.size())
                .map(cells -> cells.get(0).column())
                .findFirst()
                .orElse("HEADER");
        return "If the rows are different VMs, pass --column " + quoteArgument("name=" + header)
                + " to name all VMs by a unique column, or --column " + quoteArgument("namespace=" + header)
                + " to qualify only the repeated names. If they are samples, disks or containers of one VM, combine"
                + " them into one row.";
    }

    /** In a time series most names repeat, each time at another time. Namesakes with creation dates are few. */
    private static boolean isSampleTime(List<Cell> times, List<Cell> names) {
        return holdsSampleTimes(times)
                && 3 * countTexts(names) <= 2 * names.size()
                && Streams.zip(names.stream(), times.stream(), (name, time) -> List.of(name.text(), time.text()))
                                .distinct()
                                .count()
                        == names.size();
    }

    /** {@code cells} must not be empty. */
    static boolean holdsSampleTimes(List<Cell> cells) {
        String header = RuleColumns.normalizeText(cells.get(0).column());
        return (TIME_HEADER.matcher(header).matches()
                        || Dates.isDateOrTime(cells.get(0).text()))
                && !header.contains("creat");
    }

    private static long countTexts(List<Cell> cells) {
        return cells.stream().map(Cell::text).distinct().count();
    }

    /** Refuses a table without names if an unused column may hold them under another header. */
    static void checkNoNameColumn(Table table, ReadOptions options, InputErrors errors) {
        table
                .listUnusedColumns(header ->
                        !RuleColumns.isIgnored(header, options) && !RuleColumns.isIgnored(ColumnHeaders.NAME, options))
                .stream()
                .filter(cells -> NAME_HEADER
                                .matcher(RuleColumns.normalizeText(cells.get(0).column()))
                                .matches()
                        || cells.stream()
                                .anyMatch(cell -> !cell.text().isEmpty() && !QuantityText.isQuantity(cell.text())))
                .max(Comparator.comparingLong(VmNames::countTexts))
                .ifPresent(cells -> errors.addColumnError("the header has no column \"name\". Pass --column "
                        + quoteArgument("name=" + cells.get(0).column()) + " or another column with the VMs' names, or"
                        + " --ignore-column name to name them by their row numbers."));
    }
}
