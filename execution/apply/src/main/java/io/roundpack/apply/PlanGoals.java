package io.roundpack.apply;

import static io.roundpack.model.BadInputException.joinEntries;
import static io.roundpack.model.BadInputException.quoteText;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.roundpack.drivers.Action.Migration;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.HostAction;
import io.roundpack.model.Plan;
import io.roundpack.model.UnplannedAction;
import io.roundpack.model.Workload;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What the approved plan is to achieve. A further plan may reach a goal with other moves and hosts, but cannot remove one. See
 * journal/apply.md.
 *
 * @param moves those of {@code plan}, with its relocations
 */
record PlanGoals(Plan plan, List<Migration> moves, boolean usesIds) {
    private static final Set<HostAction.Kind> KINDS_ON =
            EnumSet.of(HostAction.Kind.KEEP, HostAction.Kind.SPARE, HostAction.Kind.POWER_ON);

    /** Returns the limit on the moves of the approved plan and all further plans together. */
    int getMaxMoveCount() {
        return Math.max(2 * moves.size(), moves.size() + 1);
    }

    /** Returns the ids of the VMs that the approved plan pins. */
    Set<String> listPinnedVms() {
        return VmRow.listRows(plan.getWorkload(), usesIds).stream()
                .filter(row -> row.isPinned)
                .map(row -> row.id)
                .collect(toSet());
    }

    /** Returns one sentence for each goal that {@code state} does not show as reached. */
    List<String> listUnmetGoals(HostClusterState state, History history, Plan currentPlan) {
        HostClusterState initialState = new HostClusterState(plan.getWorkload(), usesIds);
        List<String> texts = new ArrayList<>();
        checkEvacuations(initialState, state, texts);
        checkUnavailableSources(initialState, state, history, texts);
        checkRules(initialState, state, history, texts);
        checkSavings(state, history, texts);
        if (texts.isEmpty()) {
            checkReserves(state, currentPlan, texts);
        }
        return texts;
    }

    /** Checks the rules that the plan repairs, and the groups of the moved VMs. The plan itself may leave a stopped VM in violation. */
    private void checkRules(
            HostClusterState initialState, HostClusterState state, History history, List<String> texts) {
        Map<String, String> finalHosts = new HashMap<>();
        moves.forEach(move -> finalHosts.put(move.vmId(), move.toHost()));
        RuleViolations present = RuleViolations.ofPresentHosts(state);
        Set<String> violations = new LinkedHashSet<>(
                Sets.intersection(RuleViolations.ofPresentHosts(initialState).listAll(), present.listAll()));
        violations.addAll(present.listGroups(row -> history.arrivalHosts.containsKey(row.id)));
        if (!violations.isEmpty()) {
            violations.removeAll(
                    new RuleViolations(initialState, row -> finalHosts.getOrDefault(row.id, String.valueOf(row.host)))
                            .listAll());
        }
        texts.addAll(violations);
    }

    private void checkReserves(HostClusterState state, Plan currentPlan, List<String> texts) {
        Workload workload = state.workload;
        Predicate<String> isOn = host -> state.getHostState(host) == Host.State.ON;
        List<String> hosts =
                workload.getCurrentHostNames().stream().filter(isOn).toList();
        if (hosts.size() < workload.getMinHostCount()) {
            texts.add("Fewer hosts are on than --min-hosts requires.");
        }
        if (hosts.stream().filter(host -> state.isSpare(host, currentPlan)).count() < workload.getSpareHostCount()) {
            texts.add("Fewer empty hosts are on than --spare-hosts requires.");
        }
        if (workload.toleratesFailure()
                && !new RestartCheck(state, currentPlan, listPinnedVms(), isOn).absorbsFailures()) {
            texts.add("The hosts that are on may lack room for the restarts of --tolerate-failures.");
        }
    }

    private void checkEvacuations(HostClusterState initialState, HostClusterState state, List<String> texts) {
        Set<String> stayingVms = plan.listUnplannedActions().stream()
                .filter(action -> action.kind() == UnplannedAction.Kind.STAY)
                .map(action -> VmRow.selectId(action.vm().id(), action.vm().name(), usesIds))
                .collect(toSet());
        for (String host : plan.listHosts(HostAction.Kind.MAINTENANCE)) {
            List<String> vmIds = listOccupants(state, host).stream()
                    .filter(id -> !stayingVms.contains(id) || (isRunning(state, id) && !isRunning(initialState, id)))
                    .toList();
            if (!vmIds.isEmpty() && !listOccupants(initialState, host).isEmpty()) {
                texts.add("Host " + quoteText(host) + " is not evacuated. It holds " + formatNames(vmIds) + ".");
            }
        }
    }

    private static boolean isRunning(HostClusterState state, String vmId) {
        return state.listRows(vmId).stream().anyMatch(VmRow::isRunning);
    }

    /** An inventory shows neither the load nor the rules of such a host, and may omit its VMs. */
    private void checkUnavailableSources(
            HostClusterState initialState, HostClusterState state, History history, List<String> texts) {
        Set<String> seenVms = new HashSet<>();
        SetMultimap<String, String> vmsByHost = LinkedHashMultimap.create();
        for (Migration move : moves) {
            String host = move.fromHost();
            if (seenVms.add(move.vmId())
                    && state.getHostState(host) == Host.State.UNAVAILABLE
                    && !history.isRetired(host)
                    // A host that excluded rows fill is unavailable from the start, and lists its VMs.
                    && ((initialState.getHostState(host) != Host.State.UNAVAILABLE
                                    && !history.arrivalHosts.containsKey(move.vmId()))
                            || state.isOnHost(move.vmId(), host))
                    && state.listRows(move.vmId()).stream().allMatch(row -> host.equals(row.host))) {
                vmsByHost.put(host, move.vmId());
            }
        }
        vmsByHost
                .asMap()
                .forEach((host, vmIds) -> texts.add("Host " + quoteText(host)
                        + " is disconnected or overloaded, and no inventory shows the departure of "
                        + formatNames(vmIds) + "."));
    }

    private void checkSavings(HostClusterState state, History history, List<String> texts) {
        Workload workload = plan.getWorkload();
        Set<String> targets = Set.copyOf(history.plannedTargets.values());
        BigDecimal excessCost = BigDecimal.ZERO;
        List<String> surplusHosts = new ArrayList<>();
        for (HostAction action : plan.listHostActions()) {
            String name = action.hostName();
            int index = workload.findHostIndex(name);
            if (index == Workload.NO_HOST || !workload.getHosts().get(index).acceptsVms()) {
                continue;
            }
            Host host = workload.getHosts().get(index);
            BigDecimal cost =
                    workload.getObjectiveUnit().isCost() ? Objects.requireNonNull(host.cost()) : BigDecimal.ONE;
            boolean isPlannedOn = KINDS_ON.contains(action.kind());
            // A host that only someone else has powered on is no part of the plan.
            boolean isCounted = host.state() == Host.State.ON
                    || isPlannedOn
                    || history.poweredOnHosts.contains(name)
                    || targets.contains(name);
            boolean isOn = isCounted && !isSaved(name, state, history);
            if (isOn && !isPlannedOn) {
                excessCost = excessCost.add(cost);
                surplusHosts.add(name);
            } else if (isPlannedOn && !isOn) {
                excessCost = excessCost.subtract(cost);
            }
        }
        if (excessCost.signum() > 0) {
            texts.add("Less is saved than the approved plan saves. Still on: " + formatNames(surplusHosts) + ".");
        }
    }

    /** A host that apply has powered off may show as disconnected, or as in maintenance while it shuts down. */
    private static boolean isSaved(String host, HostClusterState state, History history) {
        Host.State hostState = state.getHostState(host);
        return hostState == Host.State.OFF
                || (hostState != Host.State.ON
                        && history.isRetired(host)
                        && listOccupants(state, host).isEmpty());
    }

    private static List<String> listOccupants(HostClusterState state, String host) {
        return state.getOccupants(host).stream()
                .filter(VmRow::occupiesHost)
                .map(row -> row.id)
                .toList();
    }

    private static String formatNames(Collection<String> names) {
        return joinEntries(names.stream().map(BadInputException::quoteText).toList());
    }
}
