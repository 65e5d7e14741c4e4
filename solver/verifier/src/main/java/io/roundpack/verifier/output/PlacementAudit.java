package io.roundpack.verifier.output;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.verifier.VerificationException.checkCondition;
import static io.roundpack.verifier.VerificationException.checkValue;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.roundpack.model.Host;
import io.roundpack.model.HostAction;
import io.roundpack.model.Plan;
import io.roundpack.model.Resource;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.verifier.VerificationException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Checks a placement and its host actions by the names and rules of the input, without items or host types. */
public final class PlacementAudit {
    private static final Set<HostAction.Kind> STAYING_ON =
            Set.of(HostAction.Kind.KEEP, HostAction.Kind.SPARE, HostAction.Kind.POWER_ON, HostAction.Kind.ADD);

    private PlacementAudit() {}

    /** Throws {@link VerificationException} if {@code plan} violates a rule, or misstates its host count. */
    public static void checkPlan(Plan plan) {
        Workload workload = plan.getWorkload();
        List<String> hostByVm = IntStream.range(0, workload.getVms().size())
                .mapToObj(plan::getHostOfVm)
                .toList();
        checkPlacement(workload, hostByVm);
        Set<String> activeHosts = new HashSet<>(hostByVm);
        activeHosts.addAll(RestartAudit.checkRestarts(plan).keySet());
        checkValue("the host count", plan.getHostCount(), countHosts(workload, activeHosts));
        if (workload.getObjectiveUnit().isCost()) {
            checkCost(plan, activeHosts);
        }
        if (workload.hasCurrentHosts()) {
            checkHostActions(workload, activeHosts, plan.getHostCount(), plan.listHostActions());
        }
    }

    /** Checks the host of each VM, and returns the number of hosts that run a VM or that a rule other than a restart keeps on. */
    @CanIgnoreReturnValue
    static int checkPlacement(Workload workload, List<String> hostByVm) {
        HostRules rules = new HostRules(workload);
        Set<String> closedHosts = listHosts(workload, host -> !host.acceptsVms());
        ListMultimap<String, Vm> vmsByHost =
                MultimapBuilder.linkedHashKeys().arrayListValues().build();
        Map<String, String> hostByAffinityGroup = new HashMap<>();
        for (int vmIndex = 0; vmIndex < hostByVm.size(); vmIndex++) {
            Vm vm = workload.getVms().get(vmIndex);
            String host = hostByVm.get(vmIndex);
            rules.checkAccepted(vm, host);
            if (!vm.placementHosts().isEmpty()
                    && !vm.placementHosts().contains(host)
                    && workload.findHostIndex(host) != Workload.NO_HOST) {
                throw new VerificationException(
                        "VM %s must not end on host %s, because of its placement_hosts",
                        quoteText(vm.name()), quoteText(host));
            }
            if (vm.pinned() && !host.equals(vm.currentHost())) {
                throw new VerificationException("VM %s is pinned, but is on %s", quoteText(vm.name()), quoteText(host));
            }
            String group = vm.affinityGroup();
            if (group != null
                    && !hostByAffinityGroup
                            .computeIfAbsent(group, unused -> host)
                            .equals(host)) {
                throw new VerificationException("affinity_group %s is on several hosts", quoteText(group));
            }
            vmsByHost.put(host, vm);
        }
        for (String host : vmsByHost.keySet()) {
            try {
                checkCondition(!closedHosts.contains(host), "it is in maintenance or unavailable, but runs VMs");
                checkHost(rules.getResources(host), vmsByHost.get(host));
            } catch (VerificationException e) {
                throw new VerificationException(e, "host " + quoteText(host));
            }
        }
        checkSpreadGroups(workload, hostByVm, rules);
        return countHosts(workload, vmsByHost.keySet());
    }

    private static void checkSpreadGroups(Workload workload, List<String> hostByVm, HostRules rules) {
        Map<List<?>, Vm> vmByGroupAndDomain = new HashMap<>();
        for (int vmIndex = 0; vmIndex < hostByVm.size(); vmIndex++) {
            Vm vm = workload.getVms().get(vmIndex);
            for (String group : vm.spreadGroups()) {
                Vm other = vmByGroupAndDomain.put(List.of(group, rules.getDomain(hostByVm.get(vmIndex))), vm);
                if (other != null) {
                    throw new VerificationException(
                            "VMs %s and %s of spread_group %s are in one failure domain",
                            quoteText(other.name()), quoteText(vm.name()), quoteText(group));
                }
            }
        }
    }

    /** Checks that the objective is the cost of the hosts that count, which include {@code activeHosts} and the kept ones. */
    private static void checkCost(Plan plan, Set<String> activeHosts) {
        Workload workload = plan.getWorkload();
        Map<String, BigDecimal> costByHost = workload.getHosts().stream()
                .filter(Host::acceptsVms)
                .collect(Collectors.toMap(Host::name, host -> Objects.requireNonNull(host.cost())));
        BigDecimal addedHostCost = Collections.max(costByHost.values());
        Set<String> countedHosts = Set.copyOf(plan.listCountedHosts());
        checkCondition(
                countedHosts.size() == plan.getHostCount()
                        && countedHosts.containsAll(Sets.union(activeHosts, listKeptHosts(workload))),
                "the cost omits a host that is on");
        BigDecimal cost = countedHosts.stream()
                .map(host -> costByHost.getOrDefault(host, addedHostCost))
                .reduce(BigDecimal.ZERO, BigDecimal::add);
        BigDecimal statedCost = workload.getObjectiveUnit().toQuantity(plan.getObjective());
        checkCondition(cost.compareTo(statedCost) == 0, "the cost is %s, expected %s", statedCost, cost);
    }

    private static void checkHost(List<Resource> resources, List<Vm> vms) {
        for (int dimension = 0; dimension < resources.size(); dimension++) {
            Resource resource = resources.get(dimension);
            BigInteger load = BigInteger.ZERO;
            BigDecimal exactLoad = BigDecimal.ZERO;
            for (Vm vm : vms) {
                load = load.add(BigInteger.valueOf(vm.demands().get(dimension)));
                if (!vm.exactDemands().isEmpty()) {
                    exactLoad = exactLoad.add(vm.exactDemands().get(dimension));
                }
            }
            checkCondition(
                    load.compareTo(HostRules.computeUsableLoad(resource)) <= 0
                            && (exactLoad.signum() == 0 || exactLoad.compareTo(resource.computeUsableQuantity()) <= 0),
                    "its VMs exceed its usable %s",
                    resource.formatName());
        }
        Set<String> groups = new HashSet<>();
        for (Vm vm : vms) {
            for (String group : Set.copyOf(vm.antiAffinityGroups())) {
                if (!groups.add(group)) {
                    throw new VerificationException("it holds two VMs of anti_affinity_group %s", quoteText(group));
                }
            }
        }
    }

    /** Where hosts differ or have failure rules, a placement that adds one counts all existing hosts, as docs/design/host-types.md defines. */
    private static int countHosts(Workload workload, Set<String> usedHosts) {
        Set<String> existingHosts = listHosts(workload, Host::acceptsVms);
        Set<String> keptHosts =
                (workload.hasIdenticalHosts() && !workload.hasFailureRules()) || existingHosts.containsAll(usedHosts)
                        ? listKeptHosts(workload)
                        : existingHosts;
        return Math.max(
                workload.getMinHostCount(), Sets.union(usedHosts, keptHosts).size());
    }

    /** Checks that the hosts that are on after the plan are {@code hostCount} and the spares, and include all that must be. */
    static void checkHostActions(
            Workload workload, Collection<String> activeHosts, int hostCount, List<HostAction> actions) {
        Set<String> runningHosts = actions.stream()
                .filter(action -> STAYING_ON.contains(action.kind()))
                .map(HostAction::hostName)
                .collect(Collectors.toSet());
        for (String host : Sets.union(Set.copyOf(activeHosts), listKeptHosts(workload))) {
            if (!runningHosts.contains(host)) {
                throw new VerificationException(
                        "host %s runs or restarts a VM or is keep_on, but is not on after the plan", quoteText(host));
            }
        }
        checkValue(
                "the number of hosts that are on after the plan",
                runningHosts.size(),
                (long) hostCount + workload.getSpareHostCount());
    }

    static Set<String> listKeptHosts(Workload workload) {
        return listHosts(workload, host -> host.keepOn() && host.acceptsVms());
    }

    private static Set<String> listHosts(Workload workload, Predicate<Host> filter) {
        return workload.getHosts().stream().filter(filter).map(Host::name).collect(Collectors.toSet());
    }
}
