package io.roundpack.model;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes stopped VMs that have no target, without a test of each against every host. The bounds hold while VMs are only
 * added to the storage and the groups.
 */
final class TargetBounds {
    private final List<String> hosts;
    private final FreeStorage storage;
    private final GroupMembers groups;
    private final boolean movesFirst;

    /** Each covers the hosts that its groups and rules allow. */
    private final Map<GroupKey, Predicate<UnplannedVm>> boundByGroups = new HashMap<>();

    private Predicate<UnplannedVm> storageBound = vm -> true;

    private record GroupKey(
            @Nullable String affinityGroup,
            List<String> antiAffinityGroups,
            Set<String> spreadGroups,
            Set<String> requiredLabels,
            Set<String> allowedHosts,
            List<BigDecimal> minCapacities) {
        GroupKey(UnplannedVm vm) {
            this(
                    vm.affinityGroup(),
                    vm.antiAffinityGroups(),
                    vm.spreadGroups(),
                    vm.requiredLabels(),
                    vm.allowedHosts(),
                    vm.minCapacities());
        }
    }

    /** {@code movesFirst} tells whether the VMs arrive before the plan's first move. */
    TargetBounds(List<String> hosts, FreeStorage storage, GroupMembers groups, boolean movesFirst) {
        this.hosts = hosts;
        this.storage = storage;
        this.groups = groups;
        this.movesFirst = movesFirst;
    }

    /** Returns false only if no host has storage for {@code vm}. */
    boolean mayHaveStorage(UnplannedVm vm) {
        return storageBound.test(vm);
    }

    /** Returns false only if no host that the groups and rules of {@code vm} allow has storage for it. */
    boolean mayHaveTarget(UnplannedVm vm) {
        return mayHaveStorage(vm)
                && boundByGroups.getOrDefault(new GroupKey(vm), storageBound).test(vm);
    }

    /** Recomputes the bounds that accepted {@code vm}, which has no target. */
    void tightenBounds(UnplannedVm vm) {
        if (hosts.stream().noneMatch(host -> storage.hasStorage(List.of(vm), host, movesFirst))) {
            storageBound = storage.createUpperBound(hosts, movesFirst);
        } else {
            List<String> allowedHosts =
                    hosts.stream().filter(host -> groups.allowsHost(vm, host)).toList();
            boundByGroups.put(new GroupKey(vm), storage.createUpperBound(allowedHosts, movesFirst));
        }
    }
}
