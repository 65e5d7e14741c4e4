package io.roundpack.model;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The resources of each existing host, and of a host that is added. */
public final class HostSizes {
    private final List<Host> hosts;
    private final List<Resource> addedResources;
    private final List<List<Resource>> resourcesByHost;
    private final Map<String, Integer> indexByName = new HashMap<>();

    private HostSizes(List<Host> hosts, List<Resource> addedResources, List<List<Resource>> resourcesByHost) {
        this.hosts = hosts;
        this.addedResources = List.copyOf(addedResources);
        this.resourcesByHost = resourcesByHost;
        hosts.forEach(host -> indexByName.put(host.name(), indexByName.size()));
    }

    /**
     * Gives each host its own capacities and agents. A host that is off gets the largest demand of one host's agents,
     * because its own are unknown until it starts.
     *
     * @param defaults the policy, and the size of a host without capacities
     */
    public static HostSizes computeSizes(List<Resource> defaults, List<Host> hosts, List<UnplannedVm> unplannedVms) {
        return computeSizes(defaults, hosts, unplannedVms, List.of());
    }

    /** As {@link #computeSizes(List, List, List)}, and reserves the storage of {@code storedVms} on their hosts like the demand of an agent. */
    static HostSizes computeSizes(
            List<Resource> defaults, List<Host> hosts, List<UnplannedVm> unplannedVms, List<UnplannedVm> storedVms) {
        ListMultimap<String, UnplannedVm> storedVmsByHost = Multimaps.index(storedVms, UnplannedVm::host);
        List<Map<String, BigDecimal>> agentDemands = IntStream.range(0, defaults.size())
                .mapToObj(dimension -> UnplannedVm.sumAgentDemands(unplannedVms, dimension))
                .toList();
        List<BigDecimal> largestAgentDemands = agentDemands.stream()
                .map(demands -> hosts.stream()
                        .filter(Host::acceptsVms)
                        .map(host -> demands.getOrDefault(host.name(), BigDecimal.ZERO))
                        .reduce(BigDecimal.ZERO, BigDecimal::max))
                .toList();
        Map<List<List<BigDecimal>>, List<Resource>> resourcesBySize = new HashMap<>();
        List<List<Resource>> resourcesByHost = new ArrayList<>();
        for (Host host : hosts) {
            List<BigDecimal> ownDemands = host.state() == Host.State.OFF
                    ? largestAgentDemands
                    : agentDemands.stream()
                            .map(demands -> demands.getOrDefault(host.name(), BigDecimal.ZERO))
                            .toList();
            List<BigDecimal> reservedDemands = storedVmsByHost.get(host.name()).stream()
                    .map(UnplannedVm::demands)
                    .reduce(
                            ownDemands,
                            (sum, next) -> Streams.zip(sum.stream(), next.stream(), BigDecimal::add)
                                    .toList());
            resourcesByHost.add(resourcesBySize.computeIfAbsent(
                    List.of(host.capacities(), reservedDemands),
                    key -> IntStream.range(0, defaults.size())
                            .mapToObj(dimension -> applyCapacity(defaults.get(dimension), host, dimension)
                                    .withAgentDemand(reservedDemands.get(dimension)))
                            .toList()));
        }
        List<List<Resource>> usableSizes = IntStream.range(0, hosts.size())
                .filter(host -> hosts.get(host).acceptsVms())
                .mapToObj(resourcesByHost::get)
                .distinct()
                .toList();
        return new HostSizes(
                hosts,
                IntStream.range(0, defaults.size())
                        .mapToObj(dimension -> selectLargest(usableSizes, dimension, defaults.get(dimension)))
                        .toList(),
                resourcesByHost);
    }

    /** Gives each host its own capacities, but the agents of {@code planned}, as releases up to 0.7.0 did. */
    static HostSizes computePlannedSizes(List<Resource> planned, List<Host> hosts) {
        return new HostSizes(
                hosts,
                planned,
                hosts.stream()
                        .map(host -> IntStream.range(0, planned.size())
                                .mapToObj(dimension -> applyCapacity(planned.get(dimension), host, dimension))
                                .toList())
                        .toList());
    }

    private static Resource applyCapacity(Resource resource, Host host, int dimension) {
        return host.capacities().isEmpty() || host.capacities().get(dimension).compareTo(resource.hostCapacity()) == 0
                ? resource
                : resource.withHostCapacity(host.capacities().get(dimension));
    }

    /** An instance needs a positive capacity, so {@code fallback} stands for a resource that no host has room in. */
    private static Resource selectLargest(List<List<Resource>> sizes, int dimension, Resource fallback) {
        return sizes.stream()
                .map(size -> size.get(dimension))
                .filter(resource -> computeUsableCapacity(resource) > 0)
                .max(Comparator.comparing(Resource::computeUsableQuantity).thenComparing(Resource::hostCapacity))
                .orElse(fallback);
    }

    /** Returns the scaled usable capacity, or 0 if the headroom and the agents take all of it. */
    public static long computeUsableCapacity(Resource resource) {
        return resource.scaleQuantity(resource.computeUsableQuantity())
                .max(BigInteger.ZERO)
                .longValueExact();
    }

    /** Returns, for each resource, that of the host with the greatest usable capacity among those that accept VMs. */
    public List<Resource> getAddedResources() {
        return addedResources;
    }

    /** Returns the resources of a host by its index. Any index of no existing host stands for an added one. */
    public List<Resource> getResources(int host) {
        return host >= 0 && host < resourcesByHost.size() ? resourcesByHost.get(host) : addedResources;
    }

    /** Returns the index of a host, or {@link Workload#NO_HOST} if it does not exist. */
    int findHostIndex(@Nullable String name) {
        return indexByName.getOrDefault(name, Workload.NO_HOST);
    }

    /** Returns one resource at each size in which an added host, or one that accepts VMs, has room. */
    public List<Resource> listUsableSizes(int dimension) {
        return IntStream.range(Workload.NO_HOST, hosts.size())
                .filter(host -> host == Workload.NO_HOST || hosts.get(host).acceptsVms())
                .mapToObj(host -> getResources(host).get(dimension))
                .distinct()
                .filter(resource -> computeUsableCapacity(resource) > 0)
                .toList();
    }

    /** Returns the {@link Host#capacities} that describe {@code host} beside {@link #getAddedResources}. */
    List<BigDecimal> listCapacities(int host) {
        List<Resource> resources = getResources(host);
        boolean hasAddedSize = IntStream.range(0, resources.size())
                .allMatch(dimension -> resources
                                .get(dimension)
                                .hostCapacity()
                                .compareTo(addedResources.get(dimension).hostCapacity())
                        == 0);
        return hasAddedSize
                ? List.of()
                : resources.stream().map(Resource::hostCapacity).toList();
    }
}
