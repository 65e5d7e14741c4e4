package io.roundpack.formats.rows;

import static io.roundpack.model.ShellArguments.quoteArgument;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.math.IntMath;
import io.roundpack.formats.hosts.HostNameChecks;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.InputErrors;
import io.roundpack.formats.vms.ResourceColumn;
import io.roundpack.formats.vms.RuleReader;
import io.roundpack.formats.vms.VmNames;
import io.roundpack.model.ReadOptions;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;

/** Refuses the VMs whose names and hosts suggest per-host agents. See journal/summary-rows-and-data-tests.md. */
public final class AgentNames {
    /** Fewer VMs of one pattern, or a shorter host name, may be a coincidence. */
    private static final int MIN_NAMED_COUNT = 3;

    private static final int MIN_HOST_NAME_LENGTH = 3;
    /** A replicated service often has one VM on each of fewer hosts. */
    private static final int MIN_UNHINTED_HOST_COUNT = 6;

    private static final Pattern AGENT_WORD = Pattern.compile(
            "(?<![a-z])([sgc]vm|vsa|vra|sva)(?![a-z])|agent|appliance|daemon|exporter|sensor|per.?(host|node)");
    /** Kubernetes names the pods of a DaemonSet so. Those of a Deployment have a hash before the suffix. */
    private static final Pattern DAEMON_SET_POD =
            Pattern.compile("(?!.*-[b-df-hj-np-tv-xz24-9]{6,10}-.{5}$).+-(?=.*[a-z])[b-df-hj-np-tv-xz24-9]{5}");

    /** @param index the position among the rows */
    private record Candidate(int index, Cell name, String text, String host) {}

    private final String nameHeader;
    private final List<ResourceColumn> columns;
    private final List<RuleReader.RowRules> rules;
    private final ReadOptions options;
    private final InputErrors errors;

    /** {@code columns} and {@code rules} have an entry for each row. */
    public AgentNames(
            String nameHeader,
            List<ResourceColumn> columns,
            List<RuleReader.RowRules> rules,
            ReadOptions options,
            InputErrors errors) {
        this.nameHeader = nameHeader;
        this.columns = columns;
        this.rules = rules;
        this.options = options;
        this.errors = errors;
    }

    /** {@code isPinned} tests a row number. */
    public void checkRows(
            List<Cell> names, List<Optional<String>> hosts, List<Optional<String>> clusters, IntPredicate isPinned) {
        Map<Optional<String>, List<Candidate>> rowsByCluster = new LinkedHashMap<>();
        Map<Optional<String>, Set<String>> hostsByCluster = new HashMap<>();
        for (int index = 0; index < names.size(); index++) {
            Cell name = names.get(index);
            String host = hosts.get(index).orElse(null);
            if (host == null) {
                continue;
            }
            hostsByCluster
                    .computeIfAbsent(clusters.get(index), key -> new HashSet<>())
                    .add(host);
            if (!rules.get(index).pinned()
                    && !isPinned.test(name.row())
                    && !options.literalValues().contains(name.text())) {
                rowsByCluster
                        .computeIfAbsent(clusters.get(index), key -> new ArrayList<>())
                        .add(new Candidate(index, name, name.text().toLowerCase(Locale.ROOT), host));
            }
        }
        if (!checkHostNames(
                rowsByCluster.values().stream().flatMap(List::stream).toList(), names.size())) {
            rowsByCluster.forEach((cluster, rows) -> checkStems(
                    rows, hostsByCluster.getOrDefault(cluster, Set.of()).size()));
        }
    }

    /** Refuses VMs such as vsa-esx1 on the hosts of those names, unless most VMs are named so, and returns whether it found any. */
    private boolean checkHostNames(List<Candidate> rows, int rowCount) {
        Map<String, String> shortNames = new HashMap<>();
        ListMultimap<String, Candidate> rowsByPattern =
                MultimapBuilder.linkedHashKeys().arrayListValues().build();
        for (Candidate row : rows) {
            String host = shortNames.computeIfAbsent(
                    row.host, text -> HostNameChecks.removeDomain(text.toLowerCase(Locale.ROOT)));
            if (host.length() >= MIN_HOST_NAME_LENGTH && row.text.contains(host)) {
                rowsByPattern.put(row.text.replace(host, "*"), row);
            }
        }
        if (2 * rowsByPattern.size() > rowCount) {
            return false;
        }
        Map<String, List<Candidate>> groups = Multimaps.asMap(rowsByPattern);
        // A subtotal, or the hypervisor itself. --exclude is no remedy, because it would pin the row.
        rowsByPattern
                .removeAll("*")
                .forEach(row -> errors.addError(SummaryRows.createError(
                        row.name.row(), row.name.text(), /* labelHeader= */ null, "has the name of its host")));
        groups.values().removeIf(group -> group.size() < MIN_NAMED_COUNT);
        groups.forEach(
                (pattern, group) -> refuseRows(group, pattern, "is named after its host, like VMs on other hosts"));
        return !groups.isEmpty();
    }

    /** Refuses the equal VMs of one name stem if each of a cluster's hosts has exactly one, and a name or the host count hints at agents. */
    private void checkStems(List<Candidate> rows, int hostCount) {
        Map<String, Collection<Candidate>> rowsByHost =
                Multimaps.index(rows, Candidate::host).asMap();
        if (hostCount < 2 || rowsByHost.size() < hostCount) {
            return;
        }
        Map<String, List<Candidate>> groups = new LinkedHashMap<>();
        rowsByHost.values().iterator().next().forEach(row -> groups.put(VmNames.findStem(row.text), new ArrayList<>()));
        // Host by host, since an ordinary file has no stem left after a few.
        for (Iterator<Collection<Candidate>> hosts = rowsByHost.values().iterator();
                hosts.hasNext() && !groups.isEmpty(); ) {
            ListMultimap<String, Candidate> rowsByStem =
                    Multimaps.index(hosts.next(), row -> VmNames.findStem(row.text));
            groups.forEach((stem, group) -> group.addAll(rowsByStem.get(stem)));
            groups.entrySet()
                    .removeIf(
                            group -> rowsByStem.get(group.getKey()).size() != 1 || !endsWithReplica(group.getValue()));
        }
        boolean isUnusual = !groups.isEmpty()
                && hostCount >= MIN_UNHINTED_HOST_COUNT
                && 2 * groups.size() * hostCount <= rows.size()
                && !spreadsReplicas(rows, groups.keySet(), hostCount);
        groups.forEach((stem, group) -> {
            if (isUnusual
                    || AGENT_WORD.matcher(stem).find()
                    || group.stream()
                            .allMatch(row -> DAEMON_SET_POD.matcher(row.text).matches())) {
                refuseRows(group, stem, "has an equal VM with a similar name on every other host");
            }
        });
    }

    /** Returns whether the other stems show a scheduler that spreads replicas: some have few VMs, and no host has more than its share. */
    private static boolean spreadsReplicas(List<Candidate> rows, Set<String> skippedStems, int hostCount) {
        Map<String, Multiset<String>> hostsByStem = new HashMap<>();
        rows.forEach(row -> hostsByStem
                .computeIfAbsent(VmNames.findStem(row.text), stem -> HashMultiset.create())
                .add(row.host));
        hostsByStem.keySet().removeAll(skippedStems);
        return hostsByStem.values().stream().anyMatch(hosts -> hosts.size() > 1 && hosts.size() <= 2 * hostCount)
                && hostsByStem.values().stream()
                        .allMatch(hosts -> hosts.entrySet().stream()
                                .allMatch(host -> host.getCount()
                                        <= IntMath.divide(hosts.size(), hostCount, RoundingMode.CEILING)));
    }

    /** Returns whether the last row has the demands of the first, and no anti-affinity group that explains their hosts. */
    private boolean endsWithReplica(List<Candidate> group) {
        int index = group.get(group.size() - 1).index;
        return rules.get(index).antiAffinityGroups().isEmpty()
                && rules.get(index).spreadGroups().isEmpty()
                && columns.stream()
                        .allMatch(column -> column.demands()
                                .get(index)
                                .equals(column.demands().get(group.get(0).index)));
    }

    private void refuseRows(List<Candidate> rows, String pattern, String reason) {
        if (options.literalValues().contains(pattern)) {
            return;
        }
        String filter = quoteArgument(nameHeader + "=" + pattern);
        rows.forEach(row -> errors.addError(row.name.createError(
                reason + ", so it may be unable to move",
                ". Pass --agent " + filter + " if they stop with their hosts, --exclude " + filter
                        + " if they keep them on, or --literal-value " + quoteArgument(pattern)
                        + " if they may move.")));
    }
}
