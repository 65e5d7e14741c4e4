package io.roundpack.apply;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.roundpack.model.HostNames;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Copies a row with another host or further rules. */
final class VmBuilder {
    private final VmRow row;
    private @Nullable String host;
    private @Nullable String affinityGroup;
    private List<String> antiAffinityGroups;
    private Set<String> spreadGroups;
    private Set<String> requiredLabels;
    private Set<String> allowedHosts;
    private Set<String> placementHosts;
    private boolean isPinned;

    VmBuilder(VmRow row) {
        this.row = row;
        host = row.host;
        affinityGroup = row.affinityGroup;
        antiAffinityGroups = row.antiAffinityGroups;
        spreadGroups = row.spreadGroups;
        requiredLabels = row.requiredLabels;
        allowedHosts = row.allowedHosts;
        placementHosts = row.placementHosts;
        isPinned = row.isPinned;
    }

    @CanIgnoreReturnValue
    VmBuilder setHost(@Nullable String host) {
        this.host = host;
        return this;
    }

    @CanIgnoreReturnValue
    VmBuilder addPin(boolean addsPin) {
        isPinned |= addsPin && host != null;
        return this;
    }

    @CanIgnoreReturnValue
    VmBuilder removeAffinityGroup() {
        affinityGroup = null;
        return this;
    }

    @CanIgnoreReturnValue
    VmBuilder removeSpreadGroups() {
        spreadGroups = Set.of();
        return this;
    }

    void removeRequiredLabels() {
        requiredLabels = Set.of();
    }

    /** Adds the rules of another row of the same VM. A VM that the two put into different affinity groups is pinned. */
    @CanIgnoreReturnValue
    VmBuilder addRules(VmRow other) {
        addPin(other.isPinned);
        if (affinityGroup == null) {
            affinityGroup = other.affinityGroup;
        }
        addPin(other.affinityGroup != null && !other.affinityGroup.equals(affinityGroup));
        if (!antiAffinityGroups.containsAll(other.antiAffinityGroups)) {
            antiAffinityGroups = Stream.concat(antiAffinityGroups.stream(), other.antiAffinityGroups.stream())
                    .distinct()
                    .toList();
        }
        spreadGroups = uniteSets(spreadGroups, other.spreadGroups);
        requiredLabels = uniteSets(requiredLabels, other.requiredLabels);
        restrictHosts(other.allowedHosts);
        restrictFinalHosts(other.placementHosts);
        return this;
    }

    /** Allows only {@code hosts}, unless that set is empty. */
    void restrictHosts(Set<String> hosts) {
        if (allowedHosts.isEmpty()) {
            allowedHosts = hosts;
        } else if (!hosts.isEmpty()) {
            retainAllowedHosts(hosts);
        }
    }

    /** As {@link #restrictHosts}, but a restart may still use the others. It requires that a failure must be tolerated. */
    void restrictFinalHosts(Set<String> hosts) {
        placementHosts = placementHosts.isEmpty()
                ? hosts
                : hosts.isEmpty() ? placementHosts : intersectHosts(placementHosts, hosts);
    }

    private static Set<String> uniteSets(Set<String> first, Set<String> second) {
        return first.containsAll(second) ? first : Sets.union(first, second);
    }

    @CanIgnoreReturnValue
    VmBuilder retainAllowedHosts(Set<String> hosts) {
        allowedHosts = intersectHosts(allowedHosts, hosts);
        return this;
    }

    /** An empty set would allow all hosts, so a VM that loses all keeps its present one. */
    private Set<String> intersectHosts(Set<String> ownHosts, Set<String> hosts) {
        if (hosts.containsAll(ownHosts)) {
            return ownHosts;
        }
        Set<String> commonHosts = HostNames.filterSet(ownHosts, hosts::contains);
        return !commonHosts.isEmpty() ? commonHosts : host == null ? ownHosts : Set.of(host);
    }

    /** Adds the copy to the list of its kind. */
    void appendTo(List<Vm> vms, List<UnplannedVm> unplannedVms) {
        if (row.isPlaced()) {
            Vm vm = row.getVm();
            vms.add(new Vm(
                    vm.name(),
                    vm.row(),
                    vm.demands(),
                    affinityGroup,
                    antiAffinityGroups,
                    host,
                    isPinned,
                    vm.exactDemands(),
                    requiredLabels,
                    allowedHosts,
                    spreadGroups,
                    vm.id(),
                    placementHosts,
                    /* stoppedRow= */ null));
        } else {
            UnplannedVm vm = row.getUnplannedVm();
            unplannedVms.add(new UnplannedVm(
                    vm.name(),
                    vm.row(),
                    vm.kind(),
                    requireNonNull(host),
                    vm.demands(),
                    affinityGroup,
                    antiAffinityGroups,
                    isPinned && row.isStopped(),
                    requiredLabels,
                    allowedHosts,
                    spreadGroups,
                    vm.minCapacities(),
                    vm.id()));
        }
    }
}
