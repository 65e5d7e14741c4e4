package io.roundpack.model;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Derives the {@link FailureRules} of a workload from its named hosts. */
final class FailureRuleBuilder {
    private final Workload workload;
    private final Instance instance;
    /** By dimension: how far the restart capacities stay below the load limits. */
    private final int[] margins;

    private final Map<List<Resource>, ImmutableLongArray> capacitiesBySize = new IdentityHashMap<>();

    private FailureRuleBuilder(Workload workload, Instance instance, int[] margins) {
        this.workload = workload;
        this.instance = instance;
        this.margins = margins;
    }

    /**
     * Returns rules under which every restart also fits the exact demands. Each {@linkplain ExactDemands#findLoweredItems lowered
     * item} lacks under one scaled unit, which it needs wherever it shares a host with another load.
     */
    static FailureRules buildRules(Workload workload, Instance instance, Set<Integer> spreadGroups) {
        int[] margins = new int[instance.getDimensionCount()];
        if (workload.toleratesFailure() && ExactDemands.isRounded(workload)) {
            ExactDemands.findLoweredItems(workload, instance).stream().forEach(item -> {
                for (int dimension = 0; dimension < margins.length; dimension++) {
                    margins[dimension] +=
                            Long.signum(ExactDemands.computeDeficit(workload, workload.getVmsOfItem(item), dimension));
                }
            });
        }
        return new FailureRuleBuilder(workload, instance, margins).build(spreadGroups);
    }

    /** Returns rules that admit every restart that fits the exact demands, for {@link ExactDemands#relaxInstance}. */
    static FailureRules relaxRules(Workload workload, FailureRules rules) {
        Instance instance = workload.getInstance();
        return new FailureRuleBuilder(workload, instance, new int[instance.getDimensionCount()])
                .build(rules.getSpreadGroups());
    }

    private FailureRules build(Set<Integer> spreadGroups) {
        Map<FailureDomain, Integer> indexByDomain = new HashMap<>();
        List<FailureRules.ListedHost> hosts = new ArrayList<>();
        for (Host host : workload.getHosts()) {
            hosts.add(new FailureRules.ListedHost(
                    workload.getTypeOfHost(hosts.size()),
                    indexByDomain.computeIfAbsent(workload.getFailureDomain(host.name()), key -> indexByDomain.size()),
                    host.mustBeOn(),
                    computeRestartCapacities(host.acceptsVms() ? hosts.size() : Workload.NO_HOST)));
        }
        return new FailureRules(
                hosts,
                computeRestartCapacities(Workload.NO_HOST),
                spreadGroups,
                ImmutableIntArray.copyOf(workload.computePinnedItemHosts()),
                ImmutableIntArray.copyOf(
                        IntStream.range(0, instance.getItemCount()).filter(workload::isStoppedItem)),
                workload.listConfinedItems());
    }

    /** Hosts of one size have equal capacities in the instance, whatever their types. */
    private ImmutableLongArray computeRestartCapacities(int host) {
        if (!workload.toleratesFailure()) {
            return ImmutableLongArray.of();
        }
        return capacitiesBySize.computeIfAbsent(workload.getHostResources(host), resources -> {
            long[] capacities = instance.copyCapacities(workload.getTypeOfHost(host));
            return ImmutableLongArray.copyOf(IntStream.range(0, capacities.length)
                    .mapToLong(dimension -> Math.max(
                            capacities[dimension],
                            Math.max(0, resources.get(dimension).computeLongLoadLimit()) - margins[dimension])));
        });
    }
}
