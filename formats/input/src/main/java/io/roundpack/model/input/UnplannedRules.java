package io.roundpack.model.input;

import static java.util.Objects.requireNonNull;

import io.roundpack.model.ReadOptions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The clusters, pins and groups of the rows that are not placed. Groups span rows, so the placed ones are read too. */
final class UnplannedRules {
    private record GroupKey(Optional<String> cluster, String name) {}

    private final Map<Integer, Integer> indexByRow = new HashMap<>();
    private final List<Clusters.Location> locations;
    private final List<RuleReader.RowRules> rules;
    private final Map<GroupKey, String> placedGroupNames = new HashMap<>();
    private final Set<String> placedAntiAffinityGroups = new HashSet<>();
    private final Map<String, String> placedAntiAffinityGroupsByKey = new HashMap<>();

    /**
     * Reads {@code table}.
     *
     * @param hosts the current host of each row
     * @param isChecked whether a rule that cannot be read in the row with this number is an error
     */
    UnplannedRules(
            Table table,
            ColumnHeaders headers,
            List<Optional<String>> hosts,
            IntPredicate isChecked,
            ReadOptions options,
            InputErrors errors) {
        List<Cell> names = table.readColumn(headers.getHeader(ColumnHeaders.NAME), ColumnHeaders.NAME);
        names.forEach(name -> indexByRow.put(name.row(), indexByRow.size()));
        // An unreadable cluster is unknown, and Clusters refuses a host whose cluster no other row gives.
        locations = Clusters.readLocations(
                table, headers.readOptionalColumn(table, ColumnHeaders.CLUSTER), hosts, options, new InputErrors());
        rules = new RuleReader(table, headers, names, hosts, options, errors.selectRows(isChecked))
                .readRules(locations.stream().map(Clusters.Location::formatKey).toList());
    }

    Clusters.Location getLocation(int row) {
        return locations.get(requireNonNull(indexByRow.get(row)));
    }

    RuleReader.RowRules getRules(int row) {
        return rules.get(requireNonNull(indexByRow.get(row)));
    }

    /** Records the groups of a placed row. Tags and merged rules may get another name without the unplanned rows. */
    void addPlacedGroups(int row, RuleReader.RowRules placedRules) {
        String group = getRules(row).affinityGroup();
        if (group != null && placedRules.affinityGroup() != null) {
            placedGroupNames.putIfAbsent(
                    new GroupKey(getLocation(row).formatKey(), group), placedRules.affinityGroup());
        }
        for (String name : placedRules.antiAffinityGroups()) {
            if (placedAntiAffinityGroups.add(name)) {
                placedAntiAffinityGroupsByKey.putIfAbsent(TagGroups.computeNameKey(name), name);
            }
        }
    }

    /** Returns the anti-affinity groups of a row, by the names that their placed members have. */
    List<String> getAntiAffinityGroups(int row) {
        return getRules(row).antiAffinityGroups().stream()
                .map(name -> placedAntiAffinityGroups.contains(name)
                        ? name
                        : placedAntiAffinityGroupsByKey.getOrDefault(TagGroups.computeNameKey(name), name))
                .distinct()
                .toList();
    }

    /** Returns the affinity group of a row, by the name that its placed members have. */
    @Nullable
    String getAffinityGroup(int row) {
        String group = getRules(row).affinityGroup();
        return group == null
                ? null
                : placedGroupNames.getOrDefault(new GroupKey(getLocation(row).formatKey(), group), group);
    }
}
