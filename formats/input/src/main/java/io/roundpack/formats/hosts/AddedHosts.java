package io.roundpack.formats.hosts;

import static com.google.common.collect.ImmutableMultiset.toImmutableMultiset;

import com.google.common.base.Ascii;
import com.google.common.collect.Multiset;
import io.roundpack.formats.binding.HostFields;
import io.roundpack.formats.site.HostClusters.Location;
import io.roundpack.model.BadInputException;
import io.roundpack.model.HostAction;
import io.roundpack.model.InputOptions;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Checks that the hosts exist which the plan behind a {@link NextHostsCsv} file has added. */
final class AddedHosts {
    private static final Pattern PROVISIONAL_NAME = Pattern.compile(".*new-\\d+");

    private record Entry(String name, Location cluster, String action) {
        boolean hasAction(HostAction.Kind kind) {
            return Ascii.equalsIgnoreCase(action, kind.name());
        }

        boolean isProvisional() {
            return hasAction(HostAction.Kind.ADD)
                    && PROVISIONAL_NAME.matcher(name).matches();
        }
    }

    private AddedHosts() {}

    /**
     * Refuses an added host with a provisional name and without a VM. Spares are added before the first move, so a
     * VM on any added host confirms them. {@code clusters} has the cluster of each row.
     */
    static void checkHosts(HostRows hosts, List<Location> clusters, InputOptions options, Set<String> currentHosts) {
        List<String> actions = hosts.readTexts(HostFields.PLAN_ACTION);
        List<Entry> entries = IntStream.range(0, actions.size())
                .mapToObj(index -> new Entry(hosts.listNames().get(index), clusters.get(index), actions.get(index)))
                .toList();
        List<Entry> addedEntries = entries.stream().filter(Entry::isProvisional).toList();
        boolean isExecuted = addedEntries.stream().anyMatch(entry -> currentHosts.contains(entry.name));
        Multiset<Optional<String>> idleHostClusters = entries.stream()
                .filter(entry -> entry.hasAction(HostAction.Kind.SPARE)
                        || (entry.isProvisional() && !currentHosts.contains(entry.name)))
                .map(entry -> entry.cluster.formatKey())
                .collect(toImmutableMultiset());
        List<String> idleNames = addedEntries.stream()
                .filter(entry -> !currentHosts.contains(entry.name)
                        && (!isExecuted
                                || idleHostClusters.count(entry.cluster.formatKey())
                                        > options.getSpareHostCount(
                                                entry.cluster.cluster().orElse(null))))
                .map(Entry::name)
                .map(BadInputException::quoteText)
                .toList();
        if (!idleNames.isEmpty()) {
            hosts.getTable()
                    .errors()
                    .addColumnError("a host that an earlier plan added has no VM, so it may not exist: "
                            + BadInputException.joinEntries(idleNames)
                            + ". If that plan was not executed, pass the hosts file that it read. If only this host is missing, remove its row."
                            + " If it exists, write its real name, or keep under "
                            + HostFields.PLAN_ACTION.name() + ".");
        }
    }
}
