package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.input.OptionValues.normalizeName;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Gives each row a name that is unique within its cluster. */
final class VmNames {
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
        String remedy = describeRemedy(table);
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
                        "duplicate name " + quoteText(name) + ", first used in row " + firstUse.row() + ". " + remedy));
            }
            names.add(name);
        }
        return names;
    }

    private static String describeRemedy(Table table) {
        String header = table.listUnusedColumns(text -> normalizeName(text).endsWith("id")).stream()
                .filter(cells -> cells.stream().map(Cell::text).distinct().count() == cells.size())
                .map(cells -> cells.get(0).column())
                .findFirst()
                .orElse("HEADER");
        return "Pass --column " + quoteText("name=" + header) + " to name all VMs by a unique column, or --column "
                + quoteText("namespace=" + header) + " to qualify only the repeated names.";
    }
}
