package io.roundpack.apply;

import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Describes the rules that one placement of a state's placed and stopped VMs violates. A violation has the same text in every state.
 *
 * @param hostOfRow the host of each row that has one
 */
record RuleViolations(HostClusterState state, Function<VmRow, String> hostOfRow) {
    static RuleViolations ofPresentHosts(HostClusterState state) {
        return new RuleViolations(state, row -> String.valueOf(row.host));
    }

    Set<String> listAll() {
        Set<String> texts = listGroups(row -> true);
        Multimaps.asMap(Multimaps.index(listMembers(), hostOfRow::apply)).forEach((host, rows) -> {
            if (MoveCheck.isOverloaded(state, host, rows)) {
                texts.add("Host " + quoteText(host) + " is above its usable capacity.");
            }
            rows.stream()
                    .filter(row -> !row.mayEndOn(host))
                    .forEach(row -> texts.add("VM " + quoteText(row.id) + " is on a host that its rules exclude."));
        });
        return texts;
    }

    /** Returns the violated groups that have a member which matches {@code isSelected}. */
    Set<String> listGroups(Predicate<VmRow> isSelected) {
        Set<String> texts = new LinkedHashSet<>();
        indexGroups(row -> row.affinityGroup == null ? List.of() : List.of(row.affinityGroup))
                .asMap()
                .forEach((group, rows) -> {
                    if (rows.stream().anyMatch(isSelected)
                            && rows.stream().map(hostOfRow).distinct().count() > 1) {
                        texts.add("The affinity_group " + quoteText(group) + " is on several hosts.");
                    }
                });
        indexGroups(row -> row.antiAffinityGroups).asMap().forEach((group, rows) -> {
            if (rows.stream().anyMatch(isSelected)
                    && rows.stream().map(hostOfRow).distinct().count() < rows.size()) {
                texts.add("The anti_affinity_group " + quoteText(group) + " has several VMs on one host.");
            }
        });
        indexGroups(row -> row.spreadGroups).asMap().forEach((group, rows) -> {
            if (rows.stream().anyMatch(isSelected)
                    && rows.stream()
                                    .map(hostOfRow)
                                    .map(state.workload::getFailureDomain)
                                    .distinct()
                                    .count()
                            < rows.size()) {
                texts.add("The spread_group " + quoteText(group) + " has several VMs in one failure_domain.");
            }
        });
        return texts;
    }

    private ListMultimap<String, VmRow> indexGroups(Function<VmRow, Iterable<String>> groupsOfRow) {
        ListMultimap<String, VmRow> members =
                MultimapBuilder.linkedHashKeys().arrayListValues().build();
        listMembers().forEach(row -> groupsOfRow.apply(row).forEach(group -> members.put(group, row)));
        return members;
    }

    private List<VmRow> listMembers() {
        return state.rows.stream()
                .filter(row -> row.host != null && (row.isPlaced() || row.isStopped()))
                .toList();
    }
}
