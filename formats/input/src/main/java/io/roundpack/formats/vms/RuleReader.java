package io.roundpack.formats.vms;

import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.roundpack.formats.binding.Binding;
import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.binding.Field;
import io.roundpack.formats.binding.Tags;
import io.roundpack.formats.binding.VmFields;
import io.roundpack.formats.hosts.HostLabelKeys;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.InputErrors;
import io.roundpack.formats.table.LabelChecker;
import io.roundpack.formats.table.LabelReader;
import io.roundpack.formats.table.RowException;
import io.roundpack.formats.table.Table;
import io.roundpack.formats.vsphere.SourceRules;
import io.roundpack.model.ReadOptions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads what restricts the host of each row. The rules of all columns, tags and the source format add up. */
public final class RuleReader {
    /** The vSphere client shows a fault-tolerant pair as "db (primary)" and "db (secondary)", in any list of VMs. */
    private static final Pattern ROLE_SUFFIX = Pattern.compile("(?i)\\s*\\((primary|secondary)\\)$");

    private static final String PAIR_PREFIX = "fault-tolerance:";

    /** {@code allowedHosts} is empty if all are allowed. The sets are sorted, so that the copies of a row share them. */
    public record RowRules(
            @Nullable String affinityGroup,
            List<String> antiAffinityGroups,
            boolean pinned,
            Set<String> requiredLabels,
            Set<String> allowedHosts,
            Set<String> spreadGroups) {}

    private final Table table;
    private final Binding binding;
    private final ReadOptions options;
    private final InputErrors errors;
    private final List<Cell> names;
    private final List<Optional<String>> hosts;

    // All by index among the rows.
    private final RowLabels affinityGroups = new RowLabels();
    private final RowLabels antiAffinityGroups = new RowLabels();
    private final RowLabels spreadGroups = new RowLabels();
    private final RowLabels requiredLabels = new RowLabels();
    private final Map<Integer, List<String>> allowedHosts = new HashMap<>();
    private final BitSet pinnedIndexes = new BitSet();

    /** {@code hosts} has the current host of each row of {@code table}. */
    RuleReader(Table table, Binding binding, List<Optional<String>> hosts, ReadOptions options, InputErrors errors) {
        this.table = table;
        this.binding = binding;
        this.options = options;
        this.errors = errors;
        this.hosts = hosts;
        names = binding.readNames(table);
    }

    /**
     * Returns the rules by row number.
     *
     * @param hostNamesByKey the names of the planned hosts, by their lower case
     */
    Map<Integer, RowRules> readRules(IntFunction<SourceRules.Rules> sourceRules, Map<String, String> hostNamesByKey) {
        readGroups(VmFields.AFFINITY_GROUP, affinityGroups);
        readGroups(VmFields.ANTI_AFFINITY_GROUP, antiAffinityGroups);
        readGroups(VmFields.SPREAD_GROUP, spreadGroups);
        binding.listColumns(VmFields.TAGS).forEach(this::readTags);
        checkSpellings(VmFields.AFFINITY_GROUP, affinityGroups);
        checkSpellings(VmFields.ANTI_AFFINITY_GROUP, antiAffinityGroups);
        checkSpellings(VmFields.SPREAD_GROUP, spreadGroups);
        visitCells(VmFields.PINNED, (cell, index) -> {
            if (cell.text().equals("true")) {
                pinRow(cell, index, /* requiredHost= */ null);
            }
        });
        visitCells(VmFields.PINNED_HOST, (cell, index) -> pinRow(cell, index, cell.text()));
        visitCells(VmFields.REQUIRED_LABELS, (cell, index) -> {
            HostLabelKeys.findJoinedLabels(cell, options).ifPresent(errors::addError);
            requireLabels(cell, index, HostLabelKeys.parseLabels(cell.text()));
        });
        visitCells(
                VmFields.LABEL, (cell, index) -> requireLabels(cell, index, List.of(HostLabelKeys.formatLabel(cell))));
        visitCells(
                VmFields.ALLOWED_HOSTS,
                (cell, index) -> restrictHosts(
                        cell,
                        index,
                        LabelReader.splitNames(cell).stream()
                                .map(name -> hostNamesByKey.getOrDefault(name.toLowerCase(Locale.ROOT), name))
                                .toList()));
        separatePartners();
        Map<Integer, RowRules> rules = new HashMap<>();
        for (int index = 0; index < names.size(); index++) {
            Cell name = names.get(index);
            addSourceRules(index, sourceRules.apply(name.row()));
            if (affinityGroups.getLabels(index).size() > 1) {
                errors.addError(name.createError(
                        "has several affinity groups, in its affinity_group, rules or tags. Keep one."));
            }
            rules.put(
                    name.row(),
                    new RowRules(
                            Iterables.getFirst(affinityGroups.getLabels(index), null),
                            antiAffinityGroups.getLabels(index),
                            pinnedIndexes.get(index) && hosts.get(index).isPresent(),
                            ImmutableSortedSet.copyOf(requiredLabels.getLabels(index)),
                            ImmutableSortedSet.copyOf(allowedHosts.getOrDefault(index, List.of())),
                            ImmutableSortedSet.copyOf(spreadGroups.getLabels(index))));
        }
        return rules;
    }

    private void addSourceRules(int index, SourceRules.Rules rules) {
        affinityGroups.addLabels(index, rules.affinityGroups());
        antiAffinityGroups.addLabels(index, rules.antiAffinityGroups());
        pinnedIndexes.set(index, pinnedIndexes.get(index) || rules.pinned());
    }

    /** Passes each cell of {@code field} that has a value to {@code visitor}, with its index, and records its errors. */
    private void visitCells(Field field, ObjIntConsumer<Cell> visitor) {
        for (BoundColumn column : binding.listColumns(field)) {
            List<Cell> cells = column.readCells(table);
            for (int index = 0; index < cells.size(); index++) {
                Cell cell = cells.get(index);
                try {
                    if (!LabelChecker.isEmpty(cell.text(), options)) {
                        visitor.accept(checkValue(cell), index);
                    }
                } catch (RowException e) {
                    errors.addError(e);
                }
            }
        }
    }

    private Cell checkValue(Cell cell) {
        if (LabelChecker.isFailure(cell.text()) && !options.literalValues().contains(cell.text())) {
            throw LabelChecker.createUnknownError(cell);
        }
        return cell;
    }

    private void readGroups(Field field, RowLabels groupsByIndex) {
        for (BoundColumn column : binding.listColumns(field)) {
            List<Cell> cells = column.readCells(table);
            List<List<String>> groups =
                    new LabelReader(options, errors).parseGroups(cells, !field.equals(VmFields.AFFINITY_GROUP));
            new PartnerGroups(names, options, errors).checkColumn(column.header(), cells, groups);
            for (int index = 0; index < groups.size(); index++) {
                groupsByIndex.addLabels(index, groups.get(index));
            }
        }
    }

    private void readTags(BoundColumn column) {
        Map<String, List<Tags.Effect>> effectsByText = new HashMap<>();
        List<Cell> cells = table.getCells(column.index(), column.header());
        for (int index = 0; index < names.size(); index++) {
            Cell cell = cells.get(index);
            try {
                for (Tags.Effect effect :
                        effectsByText.computeIfAbsent(cell.text(), text -> parseEffects(column, cell))) {
                    switch (effect.field()) {
                        case "pinned" -> pinnedIndexes.set(index);
                        case "pinned_host" -> pinRow(cell, index, effect.argument());
                        case "affinity_group" -> affinityGroups.addLabel(index, effect.argument());
                        case "anti_affinity_group" -> antiAffinityGroups.addLabel(index, effect.argument());
                        case "spread_group" -> spreadGroups.addLabel(index, effect.argument());
                        default -> {}
                    }
                }
            } catch (RowException e) {
                errors.addError(e);
            }
        }
        List<List<String>> groups = Lists.transform(
                cells,
                cell -> effectsByText.getOrDefault(cell.text(), List.of()).stream()
                        .filter(effect -> effect.field().endsWith("group"))
                        .map(Tags.Effect::argument)
                        .toList());
        new PartnerGroups(names, options, errors).checkColumn(column.header(), cells, groups);
    }

    private List<Tags.Effect> parseEffects(BoundColumn column, Cell cell) {
        List<String> tags = Tags.splitTags(cell.text(), options);
        if (!tags.isEmpty()) {
            checkValue(cell);
        }
        return tags.stream()
                .flatMap(tag -> Tags.findEffect(column, tag).stream())
                .toList();
    }

    /** Refuses two spellings of a group in one cluster, which would be two groups. */
    private void checkSpellings(Field field, RowLabels groups) {
        int clusterIndex = binding.findIndex(VmFields.CLUSTER);
        Map<String, Map<String, Cell>> cellsByCluster = new LinkedHashMap<>();
        for (int index = 0; index < names.size(); index++) {
            if (groups.getLabels(index).isEmpty()) {
                continue;
            }
            Map<String, Cell> cells = cellsByCluster.computeIfAbsent(
                    table.getRows().get(index).getField(clusterIndex), cluster -> new LinkedHashMap<>());
            int row = names.get(index).row();
            Function<String, Cell> createCell = group -> new Cell(row, field.name(), group, false);
            groups.getLabels(index).forEach(group -> cells.computeIfAbsent(group, createCell));
        }
        cellsByCluster.forEach((cluster, cells) -> {
            // A row without a cluster may be in any.
            Map<String, Cell> allCells = new LinkedHashMap<>(cellsByCluster.getOrDefault("", Map.of()));
            allCells.putAll(cells);
            LabelChecker.checkSpellings(allCells.values(), options, errors);
        });
    }

    private void pinRow(Cell cell, int index, @Nullable String requiredHost) {
        String host = hosts.get(index).orElseThrow(() -> cell.createError("pins a VM that has no current_host."));
        if (requiredHost != null && !requiredHost.equalsIgnoreCase(host)) {
            throw cell.createError(
                    "must be empty or name the VM's current_host",
                    " (" + quoteText(host)
                            + "), since a pinned VM never moves. allowed_hosts can require another host.");
        }
        pinnedIndexes.set(index);
    }

    private void requireLabels(Cell cell, int index, Collection<String> labels) {
        if (options.hostsFile() == null) {
            throw cell.createError("requires a label, but only --hosts can give a host one.");
        }
        requiredLabels.addLabels(index, labels);
    }

    private void restrictHosts(Cell cell, int index, List<String> hostNames) {
        List<String> remaining = new ArrayList<>(new LinkedHashSet<>(hostNames));
        if (allowedHosts.containsKey(index)) {
            remaining.retainAll(Set.copyOf(allowedHosts.get(index)));
        }
        if (remaining.isEmpty()) {
            errors.addError(cell.createError("leaves the VM no allowed host."));
        }
        allowedHosts.put(index, remaining);
    }

    /** Fault-tolerant partners have one name. A VM without its partner is pinned, because any other host may run that. */
    private void separatePartners() {
        BitSet flaggedIndexes = new BitSet();
        visitCells(
                VmFields.FAULT_TOLERANT,
                (cell, index) -> flaggedIndexes.set(
                        index, flaggedIndexes.get(index) || cell.text().equals("true")));
        ListMultimap<String, Integer> indexesByName = LinkedListMultimap.create();
        for (int index = 0; index < names.size(); index++) {
            String name = names.get(index).text();
            boolean hasRole = name.endsWith(")")
                    && ROLE_SUFFIX.matcher(name).find()
                    && !options.literalValues().contains(name);
            if (hasRole || flaggedIndexes.get(index)) {
                indexesByName.put(ROLE_SUFFIX.matcher(name).replaceFirst(""), index);
            }
        }
        Multimaps.asMap(indexesByName).forEach((name, indexes) -> {
            if (indexes.size() > 1) {
                indexes.forEach(index -> antiAffinityGroups.addLabel(index, PAIR_PREFIX + name));
            } else if (flaggedIndexes.get(indexes.get(0))) {
                pinnedIndexes.set(indexes.get(0));
            }
        });
    }
}
