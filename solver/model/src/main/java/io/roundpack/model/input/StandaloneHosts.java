package io.roundpack.model.input;

import io.roundpack.model.ReadOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Makes each standalone host of PowerCLI's Get-VMHost a cluster of its own. Its Parent is a folder, by default "host". */
final class StandaloneHosts {
    private static final String FLAG_HEADER = "IsStandalone";
    private static final String PARENT_HEADER = "Parent";
    private static final String DEFAULT_PARENT = "host";

    private StandaloneHosts() {}

    /** Returns the corrected {@code locations} of the hosts in {@code table}. */
    static List<Clusters.Location> separateHosts(
            Table table, List<Optional<String>> names, List<Clusters.Location> locations, ReadOptions options) {
        List<Cell> flags = table.hasColumn(FLAG_HEADER) && !RuleColumns.isIgnored(FLAG_HEADER, options)
                ? table.readColumn(FLAG_HEADER, FLAG_HEADER)
                : List.of();
        boolean mayNameDefaultParent =
                table.hasColumn(PARENT_HEADER) && !options.literalValues().contains(DEFAULT_PARENT);
        List<Clusters.Location> result = new ArrayList<>();
        for (Clusters.Location location : locations) {
            int index = result.size();
            String flag = flags.isEmpty() ? "" : flags.get(index).text();
            boolean isStandalone = Flags.isTrue(flag)
                    || (!Flags.isFalse(flag)
                            && mayNameDefaultParent
                            && location.cluster().equals(Optional.of(DEFAULT_PARENT)));
            result.add(isStandalone ? new Clusters.Location(names.get(index), location.qualifiers()) : location);
        }
        return result;
    }
}
