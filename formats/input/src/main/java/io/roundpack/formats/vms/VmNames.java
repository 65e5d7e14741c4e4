package io.roundpack.formats.vms;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.Names.normalizeName;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.roundpack.formats.binding.Binding;
import io.roundpack.formats.binding.VmFields;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.Dates;
import io.roundpack.formats.table.InputErrors;
import io.roundpack.formats.table.RowException;
import io.roundpack.formats.table.Table;
import io.roundpack.model.Names;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** Gives each row a name that is unique within its cluster. */
public final class VmNames {
    private static final Pattern TIME_HEADER =
            Pattern.compile(".*(time|timestamp|date|sample|interval)(utc|ms|s)?|ts|day|hour");

    private static final Pattern SERIAL = Pattern.compile(
            "(?<=-)[b-df-hj-np-tv-xz24-9]{5}$|\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}|\\d++(?:[.-]\\d++)*+");

    private record ClusterName(Optional<String> cluster, String name) {}

    private VmNames() {}

    /** Returns the name of each row. A name that repeats within a cluster becomes NAMESPACE/NAME. */
    public static List<String> assignNames(
            List<Cell> cells, List<Optional<String>> clusters, Table table, Binding binding, InputErrors errors) {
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
        Optional<List<Cell>> namespaces = readQualifiers(table, binding);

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
                errors.addError(
                        new RowException(
                                cell.row(),
                                "duplicate name",
                                "duplicate name " + quoteText(name) + ", first used in row " + firstUse.row()
                                        + ". If the rows are different VMs, map a unique column to id or namespace. If they are samples, disks or containers of one VM, combine them into one row, or select one with --include."));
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
    public static String findStem(String lowerCaseName) {
        return SERIAL.matcher(lowerCaseName).replaceAll("*");
    }

    /** Returns the cells that tell namesakes apart. */
    static Optional<List<Cell>> readQualifiers(Table table, Binding binding) {
        return binding.readCells(table, VmFields.NAMESPACE).or(() -> binding.readCells(table, VmFields.ID));
    }

    /** {@code cells} must not be empty. */
    static boolean holdsSampleTimes(List<Cell> cells) {
        String header = Names.simplifyText(cells.get(0).column());
        return (TIME_HEADER.matcher(header).matches()
                        || Dates.isDateOrTime(cells.get(0).text()))
                && !header.contains("creat");
    }
}
