package io.roundpack.formats.hosts;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.ShellArguments.quoteArgument;
import static java.util.stream.Collectors.toCollection;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import com.google.common.collect.TreeMultimap;
import io.roundpack.formats.binding.Binding;
import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.binding.Field;
import io.roundpack.formats.binding.HostFields;
import io.roundpack.formats.binding.Undeclared;
import io.roundpack.formats.binding.VmFields;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.LabelChecker;
import io.roundpack.formats.table.RowException;
import io.roundpack.formats.table.Table;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.ReadOptions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;

/** Reads the labels of hosts, and reports the keys in which they differ although nothing says what that means for a VM. */
public final class HostLabelKeys {
    private static final Splitter LABEL_SPLITTER =
            Splitter.on(';').trimResults().omitEmptyStrings();

    /** A comma or a bar, other than between the numbers of one value, or a second key within a value. */
    private static final Pattern JOINED_LABELS =
            Pattern.compile("[,|](?!\\s*+\\d++\\s*+([,|]|$))|=[^=]{0,200}\\s[^=]{0,200}=");

    private HostLabelKeys() {}

    /** Returns the error for a list of labels in which one may be several. */
    public static Optional<RowException> findJoinedLabels(Cell cell, ReadOptions options) {
        return parseLabels(cell.text()).stream()
                .filter(label -> JOINED_LABELS.matcher(label).find()
                        && !options.literalValues().contains(label))
                .findFirst()
                .map(label -> cell.createError(
                        "may be several labels. Separate them with semicolons",
                        ", or pass --literal-value=" + quoteArgument(label) + " if that is one label."));
    }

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
        int index = label.indexOf('=');
        return index < 0 ? label : label.substring(0, index);
    }

    /** Returns whether the hosts are in several clusters, so that a difference need refuse only its own. */
    static boolean checkKeys(
            HostsTable hosts, Table vmTable, Binding vmBinding, List<String> ignoredKeys, Undeclared undeclared) {
        List<Set<String>> labels = readLabels(hosts.table(), hosts.binding(), HostFields.LABELS, HostFields.LABEL);
        // A table without VMs is refused later, and that error names the cause.
        if (vmTable.getRows().isEmpty() || labels.stream().allMatch(Set::isEmpty)) {
            return false;
        }
        Set<String> declaredKeys = new HashSet<>(ignoredKeys);
        readLabels(vmTable, vmBinding, VmFields.REQUIRED_LABELS, VmFields.LABEL)
                .forEach(required -> required.forEach(label -> declaredKeys.add(getKey(label))));
        List<String> clusters = listClusters(hosts, vmTable, vmBinding);
        ListMultimap<String, Set<String>> labelsByCluster = ArrayListMultimap.create();
        Streams.forEachPair(clusters.stream(), labels.stream(), labelsByCluster::put);
        Set<String> keys = new HashSet<>();
        labelsByCluster.asMap().values().forEach(hostLabels -> keys.addAll(listDifferingKeys(hostLabels)));
        keys.removeAll(declaredKeys);
        SetMultimap<String, String> labelsByKey = TreeMultimap.create();
        labels.stream()
                .flatMap(Set::stream)
                .distinct()
                .filter(label -> keys.contains(getKey(label)))
                .forEach(label -> labelsByKey.put(getKey(label), label));
        labelsByKey.asMap().forEach((key, keyLabels) -> undeclared.addLabel(key, List.copyOf(keyLabels)));
        return labelsByCluster.keySet().size() > 1;
    }

    /** Returns the keys of the labels that some hosts have, and others lack. */
    private static Set<String> listDifferingKeys(Collection<Set<String>> labelsByHost) {
        Multiset<String> labels = HashMultiset.create();
        labelsByHost.forEach(labels::addAll);
        return labels.elementSet().stream()
                .filter(label -> labels.count(label) < labelsByHost.size())
                .map(HostLabelKeys::getKey)
                .collect(toCollection(TreeSet::new));
    }

    /** Throws a {@link BadInputException} if the {@code hosts} of one cluster differ in one of {@code undeclaredKeys}. */
    public static void checkCluster(List<Host> hosts, Set<String> undeclaredKeys) {
        if (!undeclaredKeys.isEmpty()) {
            BadInputException.checkNoProblems(listDifferingKeys(Lists.transform(hosts, Host::labels)).stream()
                    .filter(undeclaredKeys::contains)
                    .map(key -> "the hosts differ in the label " + quoteText(key)
                            + ", which no VM requires. If VMs may not cross it, give each part its own cluster. Otherwise pass --ignore-label "
                            + quoteArgument(key) + ", with which a VM can still require it.")
                    .toList());
        }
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
