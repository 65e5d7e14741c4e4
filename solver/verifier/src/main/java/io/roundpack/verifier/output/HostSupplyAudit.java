package io.roundpack.verifier.output;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.verifier.VerificationException.checkCondition;
import static io.roundpack.verifier.VerificationException.checkValue;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import io.roundpack.model.HostSupply;
import io.roundpack.model.HostType;
import io.roundpack.model.Instance;
import io.roundpack.model.ObjectiveUnit;
import io.roundpack.model.Resource;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.output.HostRules.Needs;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Checks that the host types of an instance are no stricter than the input's rules. Then each valid placement of the VMs is
 * one of the instance with no greater objective, so a bound for the instance holds for the input. The type that the model
 * gives each host is only a witness.
 */
final class HostSupplyAudit {
    private final Workload workload;
    private final Instance instance;
    private final HostSupply supply;
    private final HostRules rules;
    /** The indexes of the hosts that accept VMs. */
    private final int[] openHosts;

    private final Map<String, Integer> typeByOpenHost = new LinkedHashMap<>();

    private HostSupplyAudit(Workload workload, Instance instance) {
        this.workload = workload;
        this.instance = instance;
        supply = instance.getHostSupply();
        rules = new HostRules(workload);
        openHosts = IntStream.range(0, workload.getHosts().size())
                .filter(host -> workload.getHosts().get(host).acceptsVms())
                .toArray();
        for (int host : openHosts) {
            typeByOpenHost.put(getHostName(host), workload.getTypeOfHost(host));
        }
    }

    /** Requires that {@code instance} has the items of {@code workload}, and throws if it excludes a valid placement. */
    static void checkSupply(Workload workload, Instance instance) {
        HostSupplyAudit audit = new HostSupplyAudit(workload, instance);
        try {
            audit.checkCounts();
            audit.checkCosts();
            // The bounds of a release up to 0.7.0 are claimed only for the size of the smallest host.
            if (workload.describeHostSizes().isEmpty()) {
                audit.checkCapacities();
            }
            audit.checkRestrictions();
        } catch (VerificationException e) {
            throw new VerificationException(e, "the ledger's host types are stricter than the input's rules");
        }
    }

    private String getHostName(int host) {
        return workload.getHosts().get(host).name();
    }

    private void checkCounts() {
        Set<String> requiredHosts = new HashSet<>(PlacementAudit.listKeptHosts(workload));
        workload.getVms().stream().filter(Vm::pinned).map(Vm::currentHost).forEach(requiredHosts::add);
        int minHostCount = Math.max(workload.getMinHostCount(), requiredHosts.size());
        checkCondition(
                supply.getMinHostCount() <= minHostCount,
                "min_host_count is %d, but the rules keep only %d hosts on",
                supply.getMinHostCount(),
                minHostCount);
        int[] hostCounts = new int[supply.getTypeCount()];
        int[] requiredCounts = new int[hostCounts.length];
        for (int host : openHosts) {
            int type = workload.getTypeOfHost(host);
            checkCondition(
                    hostCounts.length == 1 ? type == HostSupply.UNLIMITED_TYPE : type >= 1 && type < hostCounts.length,
                    "host %s has the type %d, of %d types",
                    quoteText(getHostName(host)),
                    type,
                    hostCounts.length);
            hostCounts[type]++;
            requiredCounts[type] += requiredHosts.contains(getHostName(host)) ? 1 : 0;
        }
        for (int type = 1; type < hostCounts.length; type++) {
            HostType hostType = supply.getExistingType(type);
            // A greater count would raise the objective of a placement that adds a host.
            checkValue("max_count of type " + type, hostType.maxCount(), hostCounts[type]);
            checkCondition(
                    hostType.minCount() <= requiredCounts[type],
                    "min_count of type %d is %d, but the rules keep only %d of its hosts on",
                    type,
                    hostType.minCount(),
                    requiredCounts[type]);
        }
    }

    private void checkCosts() {
        ObjectiveUnit unit = workload.getObjectiveUnit();
        checkCondition(
                unit.objective() == workload.getSource().getObjective(), "the objective differs from --minimize");
        int zeroCostHostCount = 0;
        for (int host : openHosts) {
            BigDecimal cost = unit.isCost() ? workload.getHosts().get(host).cost() : BigDecimal.ONE;
            // Any placement may keep such a host on at no cost, so it adds 1 to every objective.
            int offset = cost != null
                            && cost.signum() == 0
                            && workload.getHosts().get(host).keepOn()
                    ? 1
                    : 0;
            zeroCostHostCount += offset;
            BigDecimal typeCost = unit.scaleAmount(supply.getCost(workload.getTypeOfHost(host)) - offset);
            checkCondition(
                    cost != null && cost.compareTo(typeCost) == 0,
                    "host %s costs %s, but its type %s",
                    quoteText(getHostName(host)),
                    cost,
                    typeCost);
        }
        checkValue("the count of hosts with a cost of 0", unit.zeroCostHostCount(), zeroCostHostCount);
    }

    private void checkCapacities() {
        int[] neededDimensions = IntStream.range(0, instance.getDimensionCount())
                .filter(dimension ->
                        workload.getVms().stream().anyMatch(vm -> vm.demands().get(dimension) > 0))
                .toArray();
        checkSize("an added host", workload.getResources(), HostSupply.UNLIMITED_TYPE, neededDimensions);
        for (int host : openHosts) {
            String name = getHostName(host);
            checkSize(
                    "host " + quoteText(name),
                    rules.getResources(name),
                    workload.getTypeOfHost(host),
                    neededDimensions);
        }
    }

    private void checkSize(String description, List<Resource> resources, int type, int[] dimensions) {
        long[] capacities = instance.copyCapacities(type);
        for (int dimension : dimensions) {
            Resource resource = resources.get(dimension);
            checkCondition(
                    HostRules.computeUsableLoad(resource).compareTo(BigInteger.valueOf(capacities[dimension])) <= 0,
                    "%s has more usable %s than its type %d",
                    description,
                    resource.formatName(),
                    type);
        }
    }

    /** The rules of an item that do not depend on its demands, so that many items share them. */
    private record NamedRules(int restriction, Set<Needs> needs, Optional<String> pinnedHost) {}

    /** The result of {@link #listExcludedHosts}. Where all hosts differ, it is too long to be tested for each item. */
    private final class ExcludedHosts {
        final List<String> names;
        private final Map<Integer, BigDecimal> maxCapacityByDimension = new HashMap<>();

        ExcludedHosts(NamedRules namedRules) {
            names = listExcludedHosts(namedRules);
        }

        /** Returns whether one of the physical capacities of {@code needs} exceeds that of every host. */
        boolean lacksCapacity(Needs needs) {
            return needs.minCapacities().entrySet().stream()
                    .anyMatch(entry -> maxCapacityByDimension
                                    .computeIfAbsent(entry.getKey(), this::findMaxCapacity)
                                    .compareTo(entry.getValue())
                            < 0);
        }

        private BigDecimal findMaxCapacity(int dimension) {
            return names.stream()
                    .map(name -> rules.getResources(name).get(dimension).hostCapacity())
                    .reduce(BigDecimal.ZERO, BigDecimal::max);
        }
    }

    private void checkRestrictions() {
        Map<NamedRules, ExcludedHosts> excludedHostsByRules = new HashMap<>();
        for (int item = 0; item < instance.getItemCount(); item++) {
            if (supply.getRestriction(item) == HostSupply.UNRESTRICTED) {
                continue;
            }
            List<Vm> vms = workload.getVmsOfItem(item);
            NamedRules namedRules = new NamedRules(
                    supply.getRestriction(item),
                    vms.stream()
                            .map(vm -> new Needs(vm.requiredLabels(), vm.allowedHosts(), Map.of()))
                            .collect(toSet()),
                    vms.stream().filter(Vm::pinned).map(Vm::currentHost).findFirst());
            List<Needs> needs = vms.stream().map(rules::getNeeds).distinct().toList();
            ExcludedHosts excluded = excludedHostsByRules.computeIfAbsent(namedRules, ExcludedHosts::new);
            if (needs.stream().anyMatch(excluded::lacksCapacity)) {
                continue;
            }
            for (String name : excluded.names) {
                if (meetsNeeds(name, needs)) {
                    throw new VerificationException(
                            "no rule keeps %s off host %s", workload.describeItem(item), quoteText(name));
                }
            }
        }
    }

    /** Returns one of each size among the open hosts that the restriction excludes although the other {@code namedRules} allow them. */
    private List<String> listExcludedHosts(NamedRules namedRules) {
        Collection<String> candidates = namedRules
                .pinnedHost
                .map(Set::of)
                .or(() -> namedRules.needs.stream()
                        .map(Needs::allowedHosts)
                        .filter(hosts -> !hosts.isEmpty())
                        .findFirst())
                .orElse(typeByOpenHost.keySet());
        Set<List<Resource>> sizes = Sets.newIdentityHashSet();
        return candidates.stream()
                .filter(name -> {
                    Integer type = typeByOpenHost.get(name);
                    return type != null
                            && !supply.isTypeAllowed(namedRules.restriction, type)
                            && meetsNeeds(name, namedRules.needs)
                            && sizes.add(rules.getResources(name));
                })
                .toList();
    }

    private boolean meetsNeeds(String hostName, Collection<Needs> needs) {
        for (Needs vmNeeds : needs) {
            if (rules.findViolatedRule(vmNeeds, hostName).isPresent()) {
                return false;
            }
        }
        return true;
    }
}
