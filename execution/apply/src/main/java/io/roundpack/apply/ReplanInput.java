package io.roundpack.apply;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.roundpack.drivers.Action.HostChange;
import io.roundpack.drivers.Action.Migration;
import io.roundpack.model.BadInputException;
import io.roundpack.model.FailureDomain;
import io.roundpack.model.Host;
import io.roundpack.model.HostNames;
import io.roundpack.model.InputSource;
import io.roundpack.model.RunFacts;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Derives the workload of a further plan: the present state, without the actions that have proved impossible. */
final class ReplanInput {
    private final HostClusterState state;
    private final Map<Set<FailureDomain>, Set<String>> hostsByClosedDomains = new HashMap<>();
    private final History history;
    private final boolean controlsPower;
    private final boolean reservesDomains;
    private final Instant now;

    private final List<Vm> vms = new ArrayList<>();
    private final List<UnplannedVm> unplannedVms = new ArrayList<>();
    private final Set<String> keptHosts = new HashSet<>();

    private ReplanInput(
            HostClusterState state, History history, boolean controlsPower, boolean reservesDomains, Instant now) {
        this.now = now;
        this.reservesDomains = reservesDomains;
        this.state = state;
        this.history = history;
        this.controlsPower = controlsPower;
    }

    /** Throws a BadInputException if the VMs that cannot move contradict a rule. */
    static Workload createWorkload(
            HostClusterState state,
            History history,
            Workload stored,
            boolean usesIds,
            boolean controlsPower,
            Instant now) {
        try {
            return new ReplanInput(state, history, controlsPower, /* reservesDomains= */ true, now)
                    .buildWorkload(stored, usesIds);
        } catch (BadInputException e) {
            // A spread group with a member in every domain has no second one for a VM that may still move.
            return new ReplanInput(state, history, controlsPower, /* reservesDomains= */ false, now)
                    .buildWorkload(stored, usesIds);
        }
    }

    private Workload buildWorkload(Workload stored, boolean usesIds) {
        state.rows.forEach(this::addRow);
        addNewVms(stored, usesIds);
        Workload workload = state.workload;
        InputSource source = workload.getSource();
        return new Workload(
                new InputSource(
                        source.sha256(),
                        source.options()
                                .withReading(source.options().reading().toBuilder()
                                        .setIsObservation(false)
                                        .setRunFacts(RunFacts.NONE)
                                        .build()),
                        source.unusedColumns(),
                        source.unusedHostColumns(),
                        source.excludedRowCount(),
                        source.pinnedExcludedRowCount(),
                        source.roundedResources(),
                        stored.getSource().cluster(),
                        /* clusterCount= */ 1,
                        List.of(),
                        source.reservedHostNames(),
                        List.of(),
                        source.relocatesToSpares(),
                        source.searchesRelocations(),
                        List.of()),
                workload.getResources(),
                vms,
                workload.getHosts().stream().map(this::adaptHost).toList(),
                unplannedVms);
    }

    private void addRow(VmRow row) {
        Optional<Migration> move = state.findMove(row.id);
        boolean isFixed = isFixed(row) || isGroupFixed(row);
        if (row.isStopped() && (isFixed || row.isPinned)) {
            keptHosts.addAll(state.listHosts(row));
        }
        if (row.isPlaced() && isImmovable(row)) {
            // A pin on a host that must be evacuated would refuse the whole cluster.
            unplannedVms.add(new UnplannedVm(
                    row.name,
                    row.getVm().row(),
                    UnplannedVm.Kind.IMMOVABLE,
                    requireNonNull(row.host),
                    Collections.nCopies(row.getVm().demands().size(), BigDecimal.ZERO)));
        } else {
            VmBuilder builder = new VmBuilder(row).addPin(isFixed);
            if (isGroupFixed(row)) {
                builder.removeAffinityGroup();
            }
            if (isImmovable(row)) {
                builder.removeSpreadGroups();
            } else if (!isFixed && !row.isPinned) {
                excludeDomains(row, builder);
            }
            builder.appendTo(vms, unplannedVms);
        }
        if (row.isPlaced() && move.isPresent()) {
            addReservation(row, move.get().toHost());
        }
    }

    private boolean isFixed(VmRow row) {
        return row.host != null
                && (state.findMove(row.id).isPresent()
                        || (history.isAbandoned(row.id) && !state.isStranded(row))
                        || history.faultyArrivals.containsKey(row.host)
                        || state.listRows(row.id).size() > 1);
    }

    /** Returns whether no plan can join or move the VM's affinity group. Its members then stay, and {@link AffinityRepair} joins them. */
    private boolean isGroupFixed(VmRow row) {
        if (row.affinityGroup == null || !row.isPlaced()) {
            return false;
        }
        List<VmRow> members = state.getAffinityGroup(row.affinityGroup);
        if (members.stream().anyMatch(member -> state.findMove(member.id).isPresent())) {
            // The group may end on either host of that move.
            return true;
        }
        Set<String> fixedHosts = members.stream()
                .filter(member -> member.isPinned || isFixed(member))
                .map(member -> requireNonNull(member.host))
                .collect(toSet());
        return fixedHosts.size() > 1 || fixedHosts.stream().anyMatch(host -> selectState(host) != Host.State.ON);
    }

    /** Returns whether the VM runs outside the plan's placement, so that the search does not see its groups. */
    private boolean isImmovable(VmRow row) {
        return row.isPlaced()
                ? row.host != null
                        && (row.isPinned || isFixed(row) || isGroupFixed(row))
                        && selectState(row.host) != Host.State.ON
                : row.isRunning();
    }

    private Set<String> listHostsOutside(Set<FailureDomain> domains) {
        HostNames names = HostNames.numberNames(state.workload.getCurrentHostNames());
        BitSet indexes = new BitSet();
        state.workload.getCurrentHostNames().stream()
                .filter(host -> !domains.contains(state.workload.getFailureDomain(host)))
                .forEach(host -> indexes.set(names.getIndex(host)));
        return names.createSet(indexes);
    }

    /** Keeps the VM out of the failure domains in which its spread groups have an immovable member. */
    private void excludeDomains(VmRow row, VmBuilder builder) {
        Set<FailureDomain> domains = row.spreadGroups.stream()
                .flatMap(group -> state.getSpreadGroup(group).stream())
                .filter(this::isImmovable)
                .map(member -> state.workload.getFailureDomain(requireNonNull(member.host)))
                .collect(toSet());
        if (!domains.isEmpty()) {
            Set<String> hosts = hostsByClosedDomains.computeIfAbsent(domains, this::listHostsOutside);
            if (row.isPlaced() && state.workload.toleratesFailure()) {
                builder.restrictFinalHosts(hosts);
            } else {
                builder.restrictHosts(hosts);
            }
        }
    }

    /** A pinned copy keeps the target's room for a VM that may still arrive there. */
    private void addReservation(VmRow row, String target) {
        if (target.equals(row.host) || selectState(target) != Host.State.ON) {
            return;
        }
        Vm vm = row.getVm();
        boolean changesDomain = !state.workload
                .getFailureDomain(target)
                .equals(state.workload.getFailureDomain(requireNonNull(row.host)));
        vms.add(new Vm(vm.name() + " (arriving)", vm.row(), vm.demands(), null, vm.antiAffinityGroups(), target, true)
                .withExactDemands(vm.exactDemands())
                .withSpreadGroups(reservesDomains && changesDomain ? vm.spreadGroups() : Set.of()));
    }

    /** The run has planned room for VMs that are yet to start, which the platform need not list. */
    private void addNewVms(Workload stored, boolean usesIds) {
        Set<String> presentIds = state.rows.stream().map(row -> row.id).collect(toSet());
        Set<String> presentNames = state.rows.stream().map(row -> row.name).collect(toSet());
        Set<String> hostNames = Set.copyOf(state.workload.getCurrentHostNames());
        List<Integer> storedDimensions = InventoryMerger.matchDimensions(stored, state.workload);
        boolean isRounded = !state.workload.getSource().roundedResources().isEmpty();
        for (VmRow row : VmRow.listRows(stored, usesIds)) {
            if (row.host != null || presentIds.contains(row.id) || presentNames.contains(row.name)) {
                continue;
            }
            List<Long> demands = new ArrayList<>();
            List<BigDecimal> quantities = new ArrayList<>();
            for (int dimension : storedDimensions) {
                BigDecimal scale = new BigDecimal(
                        state.workload.getResources().get(demands.size()).scale());
                BigDecimal demand = dimension < 0
                        ? BigDecimal.ZERO
                        : row.getScaledDemand(dimension)
                                .multiply(scale)
                                .divide(
                                        new BigDecimal(stored.getResources()
                                                .get(dimension)
                                                .scale()),
                                        0,
                                        RoundingMode.CEILING);
                demands.add(demand.longValueExact());
                quantities.add(demand.divide(scale));
            }
            Set<String> allowedHosts = HostNames.filterSet(row.allowedHosts, hostNames::contains);
            vms.add(new Vm(row.name, row.getVm().row(), demands, row.affinityGroup, row.antiAffinityGroups, null)
                    .withHostRules(row.requiredLabels, allowedHosts.isEmpty() ? row.allowedHosts : allowedHosts)
                    .withPlacementHosts(row.placementHosts)
                    .withSpreadGroups(row.spreadGroups)
                    .withExactDemands(isRounded ? quantities : List.of()));
        }
    }

    private Host adaptHost(Host host) {
        boolean staysOn = keptHosts.contains(host.name())
                || history.isAbandoned(new HostChange(HostChange.Kind.DISABLE, host.name()))
                || history.isAbandoned(new HostChange(HostChange.Kind.POWER_OFF, host.name()));
        return host.withState(selectState(host.name()))
                .withKeepOn(host.keepOn() || (staysOn && host.state() == Host.State.ON));
    }

    private Host.State selectState(String host) {
        Host.State hostState = state.getHostState(host);
        boolean isUsable = switch (hostState) {
            case ON -> history.allowsTarget(host) && !history.faultyArrivals.containsKey(host);
            case OFF ->
                !history.mayBeShuttingDown(host, now)
                        && !history.isAbandoned(new HostChange(
                                controlsPower ? HostChange.Kind.POWER_ON : HostChange.Kind.ENABLE, host));
            case MAINTENANCE, UNAVAILABLE -> true;
        };
        return isUsable ? hostState : Host.State.UNAVAILABLE;
    }
}
