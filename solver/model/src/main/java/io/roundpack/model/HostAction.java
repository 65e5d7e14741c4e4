package io.roundpack.model;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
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
        /** The host is off or does not exist, and is needed only while VMs move. */
        TEMPORARY,
        /** The host stays off. */
        OFF,
        /** The host is evacuated. */
        MAINTENANCE,
        /** The host is unavailable, or in a cluster without a plan. It gets no VM and keeps its power state. */
        UNCHANGED
    }

    /** Lists {@code usedHosts}, then the other existing hosts, then the spares and temporary hosts that do not exist. A host among {@code targetHosts} is the first choice for a spare that is not on. */
    static List<HostAction> listActions(Workload workload, List<String> usedHosts, List<String> targetHosts) {
        Map<String, Host.State> states = new HashMap<>();
        workload.getHosts().forEach(host -> states.put(host.name(), host.state()));
        List<HostAction> actions = new ArrayList<>();
        for (String name : usedHosts) {
            Host.State state = states.get(name);
            actions.add(new HostAction(
                    name, state == null ? Kind.ADD : state == Host.State.OFF ? Kind.POWER_ON : Kind.KEEP));
        }
        Set<String> usedNames = Set.copyOf(usedHosts);
        Set<String> temporaryNames = new LinkedHashSet<>(targetHosts);
        temporaryNames.removeAll(usedNames);
        List<Host> emptyHosts = workload.getHosts().stream()
                .filter(host -> !usedNames.contains(host.name()))
                .sorted(Comparator.comparing(Host::state)
                        .thenComparing(host -> host.state() == Host.State.OFF && !temporaryNames.contains(host.name())))
                .toList();
        int missingSpareCount = workload.getSpareHostCount();
        for (Host host : emptyHosts) {
            boolean isSpare = missingSpareCount > 0 && host.acceptsVms();
            missingSpareCount -= isSpare ? 1 : 0;
            Kind kind = switch (host.state()) {
                case ON -> isSpare ? Kind.SPARE : Kind.POWER_OFF;
                case OFF -> isSpare ? Kind.POWER_ON : temporaryNames.contains(host.name()) ? Kind.TEMPORARY : Kind.OFF;
                case MAINTENANCE -> Kind.MAINTENANCE;
                case UNAVAILABLE -> Kind.UNCHANGED;
            };
            actions.add(new HostAction(host.name(), kind));
        }
        temporaryNames.removeAll(states.keySet());
        for (String name : temporaryNames) {
            actions.add(new HostAction(name, missingSpareCount-- > 0 ? Kind.ADD : Kind.TEMPORARY));
        }
        Iterator<String> newNames = HostLabels.generateNewNames(workload, Sets.union(usedNames, temporaryNames));
        for (; missingSpareCount > 0; missingSpareCount--) {
            actions.add(new HostAction(newNames.next(), Kind.ADD));
        }
        // A fleet lists them in its own hosts.csv.
        if (workload.getSource().clusterCount() == 1) {
            for (SkippedCluster cluster : workload.getSource().skippedClusters()) {
                cluster.hosts().forEach(name -> actions.add(new HostAction(name, Kind.UNCHANGED)));
            }
        }
        return actions;
    }
}
