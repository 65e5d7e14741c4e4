package io.roundpack.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What a plan does with one host: a row of hosts.csv. */
public record HostAction(String hostName, Kind kind) {
    public enum Kind {
        /** The host is on and runs VMs. */
        KEEP,
        /** The host does not exist, and is needed for VMs or as a spare. */
        ADD,
        /** The host is off, and is needed for VMs or as a spare. */
        POWER_ON,
        /** The host stays on without VMs. */
        SPARE,
        POWER_OFF,
        /** The host stays off. */
        OFF,
        /** The host is evacuated. */
        MAINTENANCE
    }

    /** Lists {@code usedHosts}, then the other existing hosts, then the spares that do not exist. */
    static List<HostAction> listActions(Workload workload, List<String> usedHosts) {
        Map<String, Host.State> states = new HashMap<>();
        workload.getHosts().forEach(host -> states.put(host.name(), host.state()));
        List<HostAction> actions = new ArrayList<>();
        for (String name : usedHosts) {
            Host.State state = states.get(name);
            actions.add(new HostAction(
                    name, state == null ? Kind.ADD : state == Host.State.OFF ? Kind.POWER_ON : Kind.KEEP));
        }
        Set<String> usedNames = Set.copyOf(usedHosts);
        List<Host> emptyHosts = workload.getHosts().stream()
                .filter(host -> !usedNames.contains(host.name()))
                .sorted(Comparator.comparing(Host::state))
                .toList();
        int missingSpareCount = workload.getSpareHostCount();
        for (Host host : emptyHosts) {
            boolean isSpare = missingSpareCount > 0 && host.acceptsVms();
            missingSpareCount -= isSpare ? 1 : 0;
            Kind kind = switch (host.state()) {
                case ON -> isSpare ? Kind.SPARE : Kind.POWER_OFF;
                case OFF -> isSpare ? Kind.POWER_ON : Kind.OFF;
                case MAINTENANCE -> Kind.MAINTENANCE;
            };
            actions.add(new HostAction(host.name(), kind));
        }
        Iterator<String> newNames = HostLabels.generateNewNames(workload, usedNames);
        for (; missingSpareCount > 0; missingSpareCount--) {
            actions.add(new HostAction(newNames.next(), Kind.ADD));
        }
        return actions;
    }
}
