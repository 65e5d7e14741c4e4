package io.roundpack.formats.hosts;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import io.roundpack.formats.binding.Binding;
import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.binding.Field;
import io.roundpack.formats.binding.HostFields;
import io.roundpack.formats.binding.Undeclared;
import io.roundpack.formats.binding.VmFields;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.LabelChecker;
import io.roundpack.formats.table.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/** Reads the labels of hosts, and reports the keys in which they differ although nothing says what that means for a VM. */
public final class HostLabelKeys {
    private static final Splitter LABEL_SPLITTER =
            Splitter.on(';').trimResults().omitEmptyStrings();

    private HostLabelKeys() {}

    /** Returns the labels of each row, from the columns of {@code listField} and those of {@code valueField}, whose header is the key. */
    static List<Set<String>> readLabels(Table table, Binding binding, Field listField, Field valueField) {
        List<Set<String>> labels = new ArrayList<>();
        table.getRows().forEach(row -> labels.add(new TreeSet<>()));
        for (BoundColumn column : binding.listColumns(listField)) {
            Streams.forEachPair(
                    column.readCells(table).stream(),
                    labels.stream(),
                    (cell, rowLabels) -> rowLabels.addAll(parseLabels(cell.text())));
        }
        for (BoundColumn column : binding.listColumns(valueField)) {
            Streams.forEachPair(column.readCells(table).stream(), labels.stream(), (cell, rowLabels) -> {
                if (!cell.text().isEmpty()) {
                    rowLabels.add(formatLabel(cell));
                }
            });
        }
        return labels;
    }

    public static List<String> parseLabels(String text) {
        return LABEL_SPLITTER.splitToList(text);
    }

    /** Returns the label of a cell whose header is the key. */
    public static String formatLabel(Cell cell) {
        return cell.column() + "=" + cell.text();
    }

    public static String getKey(String label) {
        return Splitter.on('=').splitToList(label).get(0);
    }

    static void checkKeys(
            HostsTable hosts, Table vmTable, Binding vmBinding, List<String> ignoredKeys, Undeclared undeclared) {
        List<Set<String>> labels = readLabels(hosts.table(), hosts.binding(), HostFields.LABELS, HostFields.LABEL);
        // A table without VMs is refused later, and that error names the cause.
        if (vmTable.getRows().isEmpty() || labels.stream().allMatch(Set::isEmpty)) {
            return;
        }
        Set<String> declaredKeys = new HashSet<>(ignoredKeys);
        readLabels(vmTable, vmBinding, VmFields.REQUIRED_LABELS, VmFields.LABEL)
                .forEach(required -> required.forEach(label -> declaredKeys.add(getKey(label))));
        List<String> clusters = listClusters(hosts, vmTable, vmBinding);
        Set<String> allLabels = new TreeSet<>();
        labels.forEach(allLabels::addAll);
        SetMultimap<String, String> labelsByKey = LinkedHashMultimap.create();
        allLabels.forEach(label -> labelsByKey.put(getKey(label), label));
        labelsByKey.asMap().forEach((key, keyLabels) -> {
            SetMultimap<String, Set<String>> variantsByCluster = HashMultimap.create();
            Streams.forEachPair(
                    clusters.stream(),
                    labels.stream(),
                    (cluster, hostLabels) -> variantsByCluster.put(
                            cluster,
                            hostLabels.stream().filter(keyLabels::contains).collect(toSet())));
            if (!declaredKeys.contains(key)
                    && variantsByCluster.size() > variantsByCluster.keySet().size()) {
                undeclared.addLabel(key, List.copyOf(keyLabels));
            }
        });
    }

    /** Returns for each host a text that all hosts of its cluster share. The clusters are not resolved yet, so others may share it too. */
    private static List<String> listClusters(HostsTable hosts, Table vmTable, Binding vmBinding) {
        Map<String, String> clusterByHost = new HashMap<>();
        BiConsumer<String, String> recorder = (host, cluster) -> {
            if (!cluster.isEmpty()) {
                clusterByHost.put(host, LabelChecker.computeKey(cluster));
            }
        };
        Streams.forEachPair(
                HostsTable.readTexts(vmTable, vmBinding, VmFields.CURRENT_HOST).stream(),
                HostsTable.readTexts(vmTable, vmBinding, VmFields.CLUSTER).stream(),
                recorder);
        Streams.forEachPair(
                hosts.readTexts(HostFields.NAME).stream(), hosts.readTexts(HostFields.CLUSTER).stream(), recorder);
        List<String> names = hosts.readTexts(HostFields.NAME);
        boolean isComplete = clusterByHost.keySet().containsAll(names);
        return names.stream()
                .map(name -> isComplete ? clusterByHost.getOrDefault(name, "") : "")
                .toList();
    }
}
