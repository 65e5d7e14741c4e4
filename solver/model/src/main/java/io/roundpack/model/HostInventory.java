package io.roundpack.model;

import static io.roundpack.model.BadInputException.joinEntries;
import static io.roundpack.model.BadInputException.quoteText;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Combines the current hosts of the VMs with the hosts that --hosts lists. */
final class HostInventory {
    private HostInventory() {}

    /**
     * Returns the hosts in the order of {@link Workload#getHosts()}.
     *
     * @throws BadInputException if a VM's host is unlisted or off, or a VM is pinned to a host in maintenance
     */
    static List<Host> listHosts(List<Vm> vms, List<Host> inventory) {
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
        List<Host> hosts = new ArrayList<>();
        vmsByHost.forEach((name, hostVms) -> {
            Host host = inventory.isEmpty() ? new Host(name, Host.State.ON) : idleHosts.remove(name);
            List<Vm> pinnedVms = hostVms.stream().filter(Vm::pinned).toList();
            if (host == null) {
                problems.add(describeProblem(name, "is not listed in --hosts, but runs", hostVms));
            } else if (host.state() == Host.State.OFF) {
                problems.add(describeProblem(name, "is off according to --hosts, but runs", hostVms));
            } else if (!host.acceptsVms() && !pinnedVms.isEmpty()) {
                problems.add(
                        describeProblem(name, "is in maintenance and must be evacuated, but has pinned", pinnedVms));
            } else {
                hosts.add(host);
            }
        });
        BadInputException.checkNoProblems(problems);
        idleHosts.values().stream().sorted(Comparator.comparing(Host::state)).forEach(hosts::add);
        return List.copyOf(hosts);
    }

    private static String describeProblem(String hostName, String problem, List<Vm> vms) {
        return "host " + quoteText(hostName) + " " + problem + " VMs "
                + joinEntries(vms.stream().map(Vm::formatReference).toList()) + ".";
    }
}
