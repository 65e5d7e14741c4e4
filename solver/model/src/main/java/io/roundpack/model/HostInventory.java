package io.roundpack.model;

import static io.roundpack.model.BadInputException.joinEntries;
import static io.roundpack.model.BadInputException.quoteText;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Combines the hosts that the rows name with those that --hosts lists. */
public final class HostInventory {
    private HostInventory() {}

    /**
     * Returns the hosts in the order of {@link Workload#getHosts()}.
     *
     * @throws BadInputException if a VM's host is unlisted or off, or, unless {@code isObservation}, a VM is pinned to a host that
     *     accepts none
     */
    public static List<Host> listHosts(
            List<Vm> vms, List<Host> inventory, List<UnplannedVm> unplannedVms, boolean isObservation) {
        Map<String, List<Vm>> vmsByHost = new LinkedHashMap<>();
        for (Vm vm : vms) {
            if (vm.currentHost() != null) {
                vmsByHost
                        .computeIfAbsent(vm.currentHost(), name -> new ArrayList<>())
                        .add(vm);
            }
        }
        Map<String, Host> idleHosts = new LinkedHashMap<>();
        List<String> problems = new ArrayList<>();
        for (Host host : inventory) {
            if (idleHosts.put(host.name(), host) != null) {
                problems.add("--hosts lists host " + quoteText(host.name()) + " twice.");
            }
        }
        if (inventory.isEmpty()) {
            vmsByHost.keySet().forEach(name -> idleHosts.put(name, new Host(name, Host.State.ON)));
            for (UnplannedVm vm : unplannedVms) {
                if (vm.kind() == UnplannedVm.Kind.IMMOVABLE) {
                    idleHosts.put(vm.host(), new Host(vm.host(), Host.State.UNAVAILABLE));
                }
            }
        }
        for (UnplannedVm vm : unplannedVms) {
            Host host = idleHosts.get(vm.host());
            if (host == null || (vm.kind() == UnplannedVm.Kind.IMMOVABLE && host.acceptsVms())) {
                problems.add("host " + quoteText(vm.host()) + " of the unplanned VM " + quoteText(vm.name())
                        + (host == null
                                ? " is not listed."
                                : " accepts VMs, although that VM's demand is not counted."));
            }
        }
        List<Host> hosts = new ArrayList<>();
        vmsByHost.forEach((name, hostVms) -> {
            Host host = idleHosts.remove(name);
            List<Vm> pinnedVms = hostVms.stream().filter(Vm::pinned).toList();
            if (host == null) {
                problems.add(describeProblem(name, "is not listed in --hosts, but runs", hostVms));
            } else if (host.state() == Host.State.OFF) {
                problems.add(describeProblem(name, "is off according to --hosts, but runs", hostVms));
            } else if (!host.acceptsVms() && !pinnedVms.isEmpty() && !isObservation) {
                String state = host.state() == Host.State.MAINTENANCE ? "in maintenance" : "filled by excluded rows";
                problems.add(
                        describeProblem(name, "is " + state + " and must be evacuated, but has pinned", pinnedVms));
            } else {
                hosts.add(host);
            }
        });
        BadInputException.checkNoProblems(problems);
        idleHosts.values().stream().sorted(Comparator.comparing(Host::state)).forEach(hosts::add);
        return List.copyOf(hosts);
    }

    /** Checks that what fits {@code resources} also fits each host that accepts VMs, beside its agents. */
    static void checkCapacities(List<Resource> resources, List<Host> hosts, List<UnplannedVm> unplannedVms) {
        List<String> problems = new ArrayList<>();
        for (int dimension = 0; dimension < resources.size(); dimension++) {
            Resource resource = resources.get(dimension);
            Map<String, BigDecimal> agentDemands = UnplannedVm.sumAgentDemands(unplannedVms, dimension);
            for (Host host : hosts) {
                boolean isSmaller = !host.capacities().isEmpty()
                        && host.capacities().get(dimension).compareTo(resource.hostCapacity()) < 0;
                BigDecimal agentDemand = agentDemands.getOrDefault(host.name(), BigDecimal.ZERO);
                if (host.acceptsVms() && (isSmaller || agentDemand.compareTo(resource.agentDemand()) > 0)) {
                    problems.add("host " + quoteText(host.name()) + " has less " + resource.name()
                            + " than the planned size, or agents that need more than is reserved for them.");
                }
            }
        }
        BadInputException.checkNoProblems(problems);
    }

    private static String describeProblem(String hostName, String problem, List<Vm> vms) {
        return "host " + quoteText(hostName) + " " + problem + " VMs "
                + joinEntries(vms.stream().map(Vm::formatReference).toList()) + ".";
    }
}
