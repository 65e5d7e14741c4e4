package io.roundpack.system.exactness;

import com.google.common.primitives.Ints;
import io.roundpack.model.FailureRules;
import io.roundpack.model.HostAssignment;
import io.roundpack.model.Instance;
import io.roundpack.model.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Finds an optimal assignment of a tiny instance with failure rules, by trying every set of hosts from the cheapest on. */
final class RuleBruteForce {
    private final Instance instance;
    private final FailureRules rules;
    private final int[] hosts;
    private final int[] hostByItem;
    private final int[] restartHostByItem;

    private RuleBruteForce(Instance instance, int[] hosts) {
        this.instance = instance;
        this.hosts = hosts;
        rules = instance.getFailureRules().orElseThrow();
        hostByItem = new int[instance.getItemCount()];
        restartHostByItem = new int[rules.toleratesFailure() ? hostByItem.length : 0];
        Arrays.fill(restartHostByItem, Workload.NO_HOST);
    }

    static HostAssignment findOptimum(Instance instance) {
        int listedCount = instance.getFailureRules().orElseThrow().getListedCount();
        List<int[]> hostSets = new ArrayList<>();
        for (int mask = 1; mask < 1 << listedCount; mask++) {
            int bits = mask;
            hostSets.add(IntStream.range(0, listedCount)
                    .filter(host -> (bits >> host & 1) != 0)
                    .toArray());
        }
        for (int addedCount = 1; addedCount <= instance.getItemCount() + 1; addedCount++) {
            hostSets.add(IntStream.range(0, listedCount + addedCount).toArray());
        }
        hostSets.sort(Comparator.comparingInt(set -> new HostAssignment(set, new int[0]).computeObjective(instance)));
        RuleBruteForce search = hostSets.stream()
                .map(set -> new RuleBruteForce(instance, set))
                .filter(candidate -> candidate.assignItems(0))
                .findFirst()
                .orElseThrow();
        return new HostAssignment(search.hostByItem, search.restartHostByItem);
    }

    private boolean assignItems(int item) {
        if (item == hostByItem.length) {
            return !rules.toleratesFailure() || Arrays.stream(hosts).allMatch(host -> restartItems(host, 0));
        }
        for (int host : hosts) {
            hostByItem[item] = host;
            int[] earlierItems = IntStream.range(0, item).toArray();
            if ((rules.getPinnedHost(item) == Workload.NO_HOST || rules.getPinnedHost(item) == host)
                    && rules.mayEndOn(item, host)
                    && Arrays.stream(earlierItems)
                            .noneMatch(other -> rules.getDomain(hostByItem[other]) == rules.getDomain(host)
                                    && sharesGroup(item, other, /* isSpread= */ true))
                    && canJoin(
                            item,
                            host,
                            Arrays.stream(earlierItems).filter(other -> hostByItem[other] == host),
                            instance.copyCapacities(rules.getType(host)),
                            /* isRestart= */ false)
                    && assignItems(item + 1)) {
                return true;
            }
        }
        return false;
    }

    private boolean restartItems(int failedHost, int item) {
        if (item == hostByItem.length) {
            return true;
        } else if (hostByItem[item] != failedHost
                || rules.getPinnedHost(item) != Workload.NO_HOST
                || rules.isStopped(item)) {
            return restartItems(failedHost, item + 1);
        }
        for (int host : hosts) {
            restartHostByItem[item] = host;
            IntStream residents = IntStream.range(0, hostByItem.length)
                    .filter(other -> hostByItem[other] == host
                            || (other < item && hostByItem[other] == failedHost && restartHostByItem[other] == host));
            if (host != failedHost
                    && canJoin(item, host, residents, rules.copyRestartCapacities(host), /* isRestart= */ true)
                    && restartItems(failedHost, item + 1)) {
                return true;
            }
        }
        return false;
    }

    private boolean canJoin(int item, int host, IntStream residents, long[] capacities, boolean isRestart) {
        int[] others = residents.toArray();
        for (int dimension = 0; dimension < capacities.length; dimension++) {
            long load = instance.getDemand(item, dimension);
            for (int other : others) {
                load += instance.getDemand(other, dimension);
            }
            if (load > capacities[dimension]) {
                return false;
            }
        }
        return instance.getHostSupply().acceptsItem(rules.getType(host), item)
                && Arrays.stream(others)
                        .filter(other -> !isRestart || !rules.isStopped(other))
                        .noneMatch(other -> sharesGroup(item, other, /* isSpread= */ false));
    }

    private boolean sharesGroup(int item, int other, boolean isSpread) {
        return Arrays.stream(instance.copyConflictGroups(item))
                .anyMatch(id ->
                        rules.isSpreadGroup(id) == isSpread && Ints.contains(instance.copyConflictGroups(other), id));
    }
}
