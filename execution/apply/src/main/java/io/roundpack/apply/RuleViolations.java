package io.roundpack.apply;

import static io.roundpack.model.BadInputException.quoteText;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Describes the rules that the placed VMs of a state violate. A violation has the same text in every state. */
final class RuleViolations {
    private RuleViolations() {}

    static Set<String> listAll(HostClusterState state) {
        Set<String> texts = listGroups(state, row -> true);
        for (String host : state.workload.getCurrentHostNames()) {
            if (MoveCheck.isOverloaded(state, host)) {
                texts.add("Host " + quoteText(host) + " is above its usable capacity.");
            }
            Set<String> groups = new HashSet<>();
            for (VmRow row : MoveCheck.listPlacedVms(state, host)) {
                if (!row.mayRunOn(host)) {
                    texts.add("VM " + quoteText(row.id) + " is on a host that its rules exclude.");
                }
                for (String group : row.antiAffinityGroups) {
                    if (!groups.add(group)) {
                        texts.add("The anti_affinity_group " + quoteText(group) + " has several VMs on one host.");
                    }
                }
            }
        }
        return texts;
    }

    /** Returns the violated affinity and spread groups that have a member which matches {@code isSelected}. */
    static Set<String> listGroups(HostClusterState state, Predicate<VmRow> isSelected) {
        Set<String> texts = new LinkedHashSet<>();
        Set<String> checkedGroups = new HashSet<>();
        for (VmRow row : state.rows) {
            if (!row.isPlaced() || row.host == null || !isSelected.test(row)) {
                continue;
            }
            if (row.affinityGroup != null && state.isSplit(row)) {
                texts.add("The affinity_group " + quoteText(row.affinityGroup) + " is on several hosts.");
            }
            for (String group : row.spreadGroups) {
                if (checkedGroups.add(group) && sharesDomain(state, group)) {
                    texts.add("The spread_group " + quoteText(group) + " has several VMs in one failure_domain.");
                }
            }
        }
        return texts;
    }

    private static boolean sharesDomain(HostClusterState state, String spreadGroup) {
        List<VmRow> members = state.getSpreadGroup(spreadGroup).stream()
                .filter(VmRow::isPlaced)
                .toList();
        return members.stream()
                        .map(row -> state.workload.getFailureDomain(String.valueOf(row.host)))
                        .distinct()
                        .count()
                < members.size();
    }
}
