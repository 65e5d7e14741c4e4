package io.roundpack.verifier.output;

import static com.google.common.collect.ImmutableMap.toImmutableMap;
import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.collect.Sets;
import io.roundpack.model.FailureDomain;
import io.roundpack.model.Host;
import io.roundpack.model.Resource;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.verifier.VerificationException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;

/**
 * The size of each named host, and the VMs that it accepts. It derives them from the input's hosts and rows, and uses none
 * of the host types to which the model reduces them. A name of no existing host stands for an added one.
 */
final class HostRules {
    private final Workload workload;
    private final Map<String, Host> hostsByName = new HashMap<>();
    private final Map<String, List<Resource>> resourcesByHost = new HashMap<>();
    private final List<Integer> physicalDimensions;

    /**
     * What a VM asks of a host, apart from room.
     *
     * @param minCapacities the physical capacities, by dimension
     */
    record Needs(Set<String> requiredLabels, Set<String> allowedHosts, Map<Integer, BigDecimal> minCapacities) {}

    HostRules(Workload workload) {
        this.workload = workload;
        // Releases up to 0.7.0 reserved the largest agents on every host.
        boolean hasPlannedSize = workload.describeHostSizes().isPresent();
        physicalDimensions = workload.listPhysicalDimensions();
        workload.getHosts().forEach(host -> hostsByName.put(host.name(), host));
        Map<String, List<BigDecimal>> agentDemands = sumAgentDemands();
        Map<List<List<BigDecimal>>, List<Resource>> resourcesBySize = new HashMap<>();
        for (Host host : workload.getHosts()) {
            List<BigDecimal> demands = agentDemands.getOrDefault(host.name(), List.of());
            resourcesByHost.put(
                    host.name(),
                    resourcesBySize.computeIfAbsent(
                            List.of(host.capacities(), demands),
                            unused -> listResources(host.capacities(), demands, hasPlannedSize)));
        }
    }

    /** Each of {@code capacities} and {@code agentDemands} is empty, or has a value for each resource. */
    private List<Resource> listResources(
            List<BigDecimal> capacities, List<BigDecimal> agentDemands, boolean hasPlannedSize) {
        List<Resource> resources = new ArrayList<>();
        for (Resource resource : workload.getResources()) {
            int dimension = resources.size();
            Resource sized = capacities.isEmpty() ? resource : resource.withHostCapacity(capacities.get(dimension));
            resources.add(
                    hasPlannedSize
                            ? sized
                            : sized.withAgentDemand(
                                    agentDemands.isEmpty() ? BigDecimal.ZERO : agentDemands.get(dimension)));
        }
        return List.copyOf(resources);
    }

    /** A host that is off may start the agents of any host that is on. A stopped VM that is not placed counts like an agent of its host. A host without either has no entry. */
    private Map<String, List<BigDecimal>> sumAgentDemands() {
        Map<String, List<BigDecimal>> demandsByHost = new HashMap<>();
        for (UnplannedVm vm : workload.getUnplannedVms()) {
            if (vm.kind() == UnplannedVm.Kind.AGENT) {
                demandsByHost.merge(vm.host(), vm.demands(), (sum, next) -> combineDemands(sum, next, BigDecimal::add));
            }
        }
        workload.getHosts().stream()
                .filter(host -> host.acceptsVms() && demandsByHost.containsKey(host.name()))
                .map(host -> demandsByHost.get(host.name()))
                .reduce((largest, next) -> combineDemands(largest, next, BigDecimal::max))
                .ifPresent(largest -> workload.getHosts().stream()
                        .filter(host -> host.state() == Host.State.OFF)
                        .forEach(host -> demandsByHost.put(host.name(), largest)));
        Set<UnplannedVm> placedRows = Sets.newIdentityHashSet();
        workload.getVms().stream().filter(Vm::isStopped).forEach(vm -> placedRows.add(vm.stoppedRow()));
        for (UnplannedVm vm : workload.getUnplannedVms()) {
            if (workload.placesStoppedVms() && vm.kind() == UnplannedVm.Kind.STOPPED && !placedRows.contains(vm)) {
                demandsByHost.merge(vm.host(), vm.demands(), (sum, next) -> combineDemands(sum, next, BigDecimal::add));
            }
        }
        return demandsByHost;
    }

    private static List<BigDecimal> combineDemands(
            List<BigDecimal> first, List<BigDecimal> second, BinaryOperator<BigDecimal> operator) {
        return IntStream.range(0, first.size())
                .mapToObj(dimension -> operator.apply(first.get(dimension), second.get(dimension)))
                .toList();
    }

    /** Returns the resources of a host with its own capacities and agents. Hosts of one size share one list. */
    List<Resource> getResources(String host) {
        return resourcesByHost.getOrDefault(host, workload.getResources());
    }

    /** A host without a failure_domain, such as an added one, shares its domain with no other. */
    FailureDomain getDomain(String hostName) {
        Host host = hostsByName.get(hostName);
        boolean isSingleHost = host == null || host.failureDomain().isEmpty();
        return new FailureDomain(host == null || isSingleHost ? hostName : host.failureDomain(), isSingleHost);
    }

    /** Returns the scaled usable capacity. A host that has none of a resource still holds the VMs that need none. */
    static BigInteger computeUsableLoad(Resource resource) {
        return resource.scaleQuantity(resource.computeUsableQuantity()).max(BigInteger.ZERO);
    }

    /** Returns the demand of {@code vm} in the resource's unit, without rounding. */
    BigDecimal getExactDemand(Vm vm, int dimension) {
        return vm.exactDemands().isEmpty()
                ? workload.getResources()
                        .get(dimension)
                        .toQuantity(BigInteger.valueOf(vm.demands().get(dimension)))
                : vm.exactDemands().get(dimension);
    }

    /**
     * Overcommit applies to a sum. So a host must physically have what the VM needs, or as much as its current host. On
     * identical hosts, that leaves a new VM all of them or none, which is a matter for the reader of the input.
     */
    Needs getNeeds(Vm vm) {
        if (vm.stoppedRow() != null) {
            return new Needs(
                    vm.requiredLabels(),
                    vm.allowedHosts(),
                    getNeeds(vm.stoppedRow()).minCapacities());
        }
        String currentHost = vm.currentHost();
        if (physicalDimensions.isEmpty() || (currentHost == null && workload.hasIdenticalHosts())) {
            return new Needs(vm.requiredLabels(), vm.allowedHosts(), Map.of());
        }
        return new Needs(
                vm.requiredLabels(),
                vm.allowedHosts(),
                physicalDimensions.stream()
                        .collect(toImmutableMap(
                                dimension -> dimension,
                                dimension -> currentHost == null
                                        ? getExactDemand(vm, dimension)
                                        : getExactDemand(vm, dimension)
                                                .min(getResources(currentHost)
                                                        .get(dimension)
                                                        .hostCapacity()))));
    }

    /** A stopped VM takes only storage, but its host must be physically large enough to start it. */
    static Needs getNeeds(UnplannedVm vm) {
        return new Needs(
                vm.requiredLabels(),
                vm.allowedHosts(),
                IntStream.range(0, vm.minCapacities().size())
                        .boxed()
                        .collect(toImmutableMap(dimension -> dimension, vm.minCapacities()::get)));
    }

    /** Returns the rule that keeps a VM with {@code needs} off a host. Whoever adds a host must make it meet them all. */
    Optional<String> findViolatedRule(Needs needs, String hostName) {
        Host host = hostsByName.get(hostName);
        if (host == null) {
            return Optional.empty();
        }
        if (!host.labels().containsAll(needs.requiredLabels)) {
            return Optional.of("its required_labels");
        }
        if (!needs.allowedHosts.isEmpty() && !needs.allowedHosts.contains(hostName)) {
            return Optional.of("its allowed_hosts");
        }
        for (Map.Entry<Integer, BigDecimal> minCapacity : needs.minCapacities.entrySet()) {
            Resource resource = getResources(hostName).get(minCapacity.getKey());
            if (resource.hostCapacity().compareTo(minCapacity.getValue()) < 0) {
                return Optional.of("the host's physical " + resource.name());
            }
        }
        return Optional.empty();
    }

    /** Throws a {@link VerificationException} if a rule keeps {@code vm} off {@code host}. */
    void checkAccepted(Vm vm, String host) {
        findViolatedRule(getNeeds(vm), host).ifPresent(rule -> {
            throw new VerificationException(
                    "VM %s must not be on host %s, because of %s", quoteText(vm.name()), quoteText(host), rule);
        });
    }
}
