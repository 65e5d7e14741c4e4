package io.roundpack.verifier.output;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.verifier.VerificationException.checkCondition;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import io.roundpack.model.Host;
import io.roundpack.model.Plan;
import io.roundpack.model.Resource;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.verifier.VerificationException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Checks the stored restart of every host's VMs by the names and rules of the input. It searches for nothing. */
final class RestartAudit {
    private final Workload workload;
    private final HostRules rules;
    private final ListMultimap<String, Vm> vmsByHost =
            MultimapBuilder.hashKeys().arrayListValues().build();
    private final SetMultimap<String, String> hostsByAntiAffinityGroup = HashMultimap.create();
    private final Set<String> pinnedAffinityGroups = new HashSet<>();
    /** Those with a member that runs or is pinned. */
    private final Set<String> activeAffinityGroups = new HashSet<>();

    private final ListMultimap<Route, Vm> vmsByRoute =
            MultimapBuilder.linkedHashKeys().arrayListValues().build();

    private record Route(String failedHost, String target) {}

    private RestartAudit(Workload workload, List<String> hostByVm) {
        this.workload = workload;
        rules = new HostRules(workload);
        workload.getVms().stream()
                .filter(vm -> vm.affinityGroup() != null && (!vm.isStopped() || vm.pinned()))
                .forEach(vm -> activeAffinityGroups.add(vm.affinityGroup()));
        for (int vmIndex = 0; vmIndex < hostByVm.size(); vmIndex++) {
            Vm vm = workload.getVms().get(vmIndex);
            String host = hostByVm.get(vmIndex);
            vmsByHost.put(host, vm);
            if (!isInactive(vm)) {
                vm.antiAffinityGroups().forEach(group -> hostsByAntiAffinityGroup.put(group, host));
            }
            if (vm.pinned() && vm.affinityGroup() != null) {
                pinnedAffinityGroups.add(vm.affinityGroup());
            }
        }
    }

    /** As {@link #checkRestarts(Workload, List, List)}. */
    static Map<String, BigDecimal[]> checkRestarts(Plan plan) {
        int vmCount = plan.getWorkload().getVms().size();
        return checkRestarts(
                plan.getWorkload(),
                IntStream.range(0, vmCount).mapToObj(plan::getHostOfVm).toList(),
                IntStream.range(0, vmCount).mapToObj(plan::findRestartHost).toList());
    }

    /** Returns the greatest load of each restart host after any failure, in the resources' units; none if no failure is tolerated. */
    static Map<String, BigDecimal[]> checkRestarts(
            Workload workload, List<String> hostByVm, List<Optional<String>> restartHostByVm) {
        if (!workload.toleratesFailure()) {
            return Map.of();
        }
        RestartAudit audit = new RestartAudit(workload, hostByVm);
        Set<String> closedHosts = workload.getHosts().stream()
                .filter(host -> !host.acceptsVms())
                .map(Host::name)
                .collect(Collectors.toSet());
        Map<String, Optional<String>> targetByAffinityGroup = new HashMap<>();
        for (int vmIndex = 0; vmIndex < hostByVm.size(); vmIndex++) {
            Vm vm = workload.getVms().get(vmIndex);
            Optional<String> target = restartHostByVm.get(vmIndex);
            try {
                checkCondition(
                        target.filter(closedHosts::contains).isEmpty(), "its host is in maintenance or unavailable");
                checkCondition(
                        vm.affinityGroup() == null
                                || targetByAffinityGroup
                                        .computeIfAbsent(vm.affinityGroup(), group -> target)
                                        .equals(target),
                        "it splits an affinity_group");
                audit.addRestart(vm, hostByVm.get(vmIndex), target);
            } catch (VerificationException e) {
                throw new VerificationException(e, "the restart of VM " + quoteText(vm.name()));
            }
        }
        return audit.checkLoads();
    }

    /** Returns whether {@code vm} neither restarts nor hinders a restart by its groups. */
    private boolean isInactive(Vm vm) {
        return vm.isStopped() && !vm.pinned() && !activeAffinityGroups.contains(vm.affinityGroup());
    }

    private void addRestart(Vm vm, String host, Optional<String> restartHost) {
        if (isInactive(vm)) {
            checkCondition(restartHost.isEmpty(), "the VM is stopped");
            return;
        }
        if (vm.pinned() || pinnedAffinityGroups.contains(vm.affinityGroup())) {
            checkCondition(restartHost.isEmpty(), "a pin ties the VM to its host");
            return;
        }
        String target = restartHost.orElseThrow(() -> new VerificationException("it has no restart_host"));
        checkCondition(!target.equals(host), "its restart_host is the failed host");
        rules.checkAccepted(vm, target);
        // The members of a group have distinct hosts, so no failure restarts two of them.
        for (String group : vm.antiAffinityGroups()) {
            checkCondition(!hostsByAntiAffinityGroup.containsEntry(group, target), "it joins an anti_affinity_group");
        }
        vmsByRoute.put(new Route(host, target), vm);
    }

    private Map<String, BigDecimal[]> checkLoads() {
        Map<String, BigDecimal[]> ownLoads = new HashMap<>();
        Map<String, BigDecimal[]> peakLoads = new HashMap<>();
        BigDecimal[] noLoad = new BigDecimal[workload.getResources().size()];
        Arrays.fill(noLoad, BigDecimal.ZERO);
        for (Route route : vmsByRoute.keySet()) {
            BigDecimal[] load = addDemands(
                    ownLoads.computeIfAbsent(route.target(), host -> addDemands(noLoad, vmsByHost.get(host))),
                    vmsByRoute.get(route));
            BigDecimal[] peak = peakLoads.computeIfAbsent(route.target(), host -> noLoad.clone());
            for (int dimension = 0; dimension < load.length; dimension++) {
                if (load[dimension].compareTo(peak[dimension]) <= 0) {
                    continue;
                }
                peak[dimension] = load[dimension];
                Resource resource = rules.getResources(route.target()).get(dimension);
                if (load[dimension].compareTo(resource.computeLimitQuantity()) > 0) {
                    throw new VerificationException(
                            "if host %s fails, the restarts exceed the %s of host %s",
                            quoteText(route.failedHost()), resource.formatName(), quoteText(route.target()));
                }
            }
        }
        return peakLoads;
    }

    private BigDecimal[] addDemands(BigDecimal[] load, List<Vm> vms) {
        BigDecimal[] sum = load.clone();
        for (Vm vm : vms) {
            Arrays.setAll(sum, dimension -> sum[dimension].add(rules.getExactDemand(vm, dimension)));
        }
        return sum;
    }
}
