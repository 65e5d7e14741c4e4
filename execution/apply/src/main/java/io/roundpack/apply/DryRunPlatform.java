package io.roundpack.apply;

import io.roundpack.drivers.Action;
import io.roundpack.drivers.Action.HostChange;
import io.roundpack.drivers.Action.Migration;
import io.roundpack.model.Host;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.model.input.Observation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One real inventory, on which every action succeeds at once, and only in memory. So do those that are running. */
final class DryRunPlatform implements Platform {
    private final Platform realPlatform;
    private final boolean usesIds;
    private final Map<String, String> hostsByVm = new ConcurrentHashMap<>();
    private final Map<String, Host.State> statesByHost = new ConcurrentHashMap<>();
    private final Set<Action> performedActions = ConcurrentHashMap.newKeySet();
    private @Nullable Inventory inventory;

    DryRunPlatform(Platform realPlatform, boolean usesIds) {
        this.realPlatform = realPlatform;
        this.usesIds = usesIds;
    }

    @Override
    public Inventory readInventory() throws IOException, InterruptedException {
        if (inventory == null) {
            inventory = realPlatform.readInventory();
            inventory.runningActions().forEach(action -> performAction(action, Duration.ZERO));
        }
        return new Inventory(
                new Observation(
                        inventory.workloads().stream().map(this::applyActions).toList(),
                        inventory.observation().listedVms(),
                        inventory.observation().hasLabelColumn()),
                inventory.maxOvercommit(),
                Set.of(),
                /* listsAllMigrations= */ false,
                inventory.derivesLabelsFromHost(),
                omitPerformedActions(inventory.failures()),
                omitPerformedActions(inventory.recordedVerdicts()));
    }

    private <A extends Action, T> Function<A, Optional<T>> omitPerformedActions(Function<A, Optional<T>> records) {
        return action -> performedActions.contains(action) ? Optional.empty() : records.apply(action);
    }

    private Workload applyActions(Workload workload) {
        List<Vm> vms = new ArrayList<>();
        List<UnplannedVm> unplannedVms = new ArrayList<>();
        for (VmRow row : VmRow.listRows(workload, usesIds)) {
            new VmBuilder(row).setHost(hostsByVm.getOrDefault(row.id, row.host)).appendTo(vms, unplannedVms);
        }
        List<Host> hosts = workload.getHosts().stream()
                .map(host -> host.withState(statesByHost.getOrDefault(host.name(), host.state())))
                .toList();
        return new Workload(workload.getSource(), workload.getResources(), vms, hosts, unplannedVms);
    }

    @Override
    public void performAction(Action action, Duration timeout) {
        performedActions.add(action);
        if (action instanceof Migration move && !move.toHost().isEmpty()) {
            hostsByVm.put(move.vmId(), move.toHost());
        } else if (action instanceof HostChange change) {
            statesByHost.put(
                    change.host(),
                    switch (change.kind()) {
                        case DISABLE, POWER_ON -> Host.State.MAINTENANCE;
                        case POWER_OFF -> Host.State.OFF;
                        case ENABLE -> Host.State.ON;
                    });
        }
    }
}
