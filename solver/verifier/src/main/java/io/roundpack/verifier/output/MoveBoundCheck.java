package io.roundpack.verifier.output;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.roundpack.model.ExactDemands;
import io.roundpack.model.HostSupply;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.certificate.MoveCertificateCheck;
import io.roundpack.verifier.proto.HostClaims;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.Stream;

/**
 * Derives the lower bound on moves of docs/design/move-bound.md from the named input and the stored certificates. It shares no
 * code with the search, and holds for the exact demands if {@link #listClaims} are true.
 */
public final class MoveBoundCheck {
    /** A result needs several checks of one workload, and these counts take a pass over all its demands and groups. */
    private static final LoadingCache<Workload, List<StayingCount>> STAYING_COUNTS =
            CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(MoveBoundCheck::listStayingCounts));

    private final long runningCount;
    /** For each host, by descending VMs per cost. */
    private final List<StayingCount> stayingCounts;

    private final long splitCount;

    private final MoveCertificateCheck certificates;

    /** The most VMs that can stay on a host, and what it adds to the objective. */
    private record StayingCount(long vmCount, long cost) {}

    /** Derives the counting bound alone. */
    public MoveBoundCheck(Workload workload) {
        this(workload, ByteString.EMPTY);
    }

    /**
     * Also uses the certificates in {@code refinement}, unless they are about demands that were rounded up.
     *
     * @throws VerificationException if a certificate is malformed
     */
    public MoveBoundCheck(Workload workload, ByteString refinement) {
        certificates =
                new MoveCertificateCheck(workload, ExactDemands.isRounded(workload) ? ByteString.EMPTY : refinement);
        List<Vm> runningVms = workload.getVms().stream()
                .filter(vm -> vm.currentHost() != null)
                .toList();
        runningCount = runningVms.size();
        stayingCounts = STAYING_COUNTS.getUnchecked(workload);
        splitCount =
                runningVms.stream()
                        .filter(vm -> vm.affinityGroup() != null)
                        .collect(groupingBy(Vm::affinityGroup))
                        .values()
                        .stream()
                        .mapToLong(group -> group.size()
                                - findGreatestFrequency(group.stream().map(Vm::currentHost)))
                        .sum();
    }

    /** Returns a number of VMs that every placement with at most {@code objective} moves. */
    public int computeBound(int objective) {
        long stayingCount = 0;
        long freeCost = objective;
        for (StayingCount host : stayingCounts) {
            long cost = Math.min(freeCost, host.cost);
            stayingCount += host.vmCount * cost / host.cost;
            freeCost -= cost;
        }
        return (int) Longs.max(splitCount, runningCount - stayingCount, certificates.computeBound(objective));
    }

    /** Returns an objective that every placement has which moves at most {@code maxMoves} VMs; nothing if there is no such placement. */
    public OptionalInt computeObjectiveBound(int maxMoves) {
        if (computeBound(Integer.MAX_VALUE) > maxMoves) {
            return OptionalInt.empty();
        }
        // Every placement with an objective below `low` moves more.
        int low = 0;
        for (int high = Integer.MAX_VALUE; low < high; ) {
            int middle = (low + high) >>> 1;
            if (computeBound(middle) > maxMoves) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return OptionalInt.of(low);
    }

    /** Returns the claims of the certificates that only a search can prove. */
    public List<HostClaims> listClaims() {
        return certificates.listClaims();
    }

    private static List<StayingCount> listStayingCounts(Workload workload) {
        HostSupply supply = workload.getInstance().getHostSupply();
        ListMultimap<Integer, Vm> vmsByHost = ArrayListMultimap.create();
        for (int vmIndex = 0; vmIndex < workload.getVms().size(); vmIndex++) {
            Vm vm = workload.getVms().get(vmIndex);
            int host = workload.findHostIndex(vm.currentHost());
            if (host != Workload.NO_HOST
                    && workload.getHosts().get(host).acceptsVms()
                    && supply.acceptsItem(workload.getTypeOfHost(host), workload.getItemOfVm(vmIndex))) {
                vmsByHost.put(host, vm);
            }
        }
        return vmsByHost.keySet().stream()
                .map(host -> new StayingCount(
                        countStayingVms(workload, workload.getTypeOfHost(host), vmsByHost.get(host)),
                        supply.getCost(workload.getTypeOfHost(host))))
                .sorted((first, second) -> Long.compare(second.vmCount * first.cost, first.vmCount * second.cost))
                .toList();
    }

    private static long countStayingVms(Workload workload, int hostType, List<Vm> vms) {
        long[] capacities = workload.getInstance().copyCapacities(hostType);
        long count = vms.size() + 1 - countLargestGroup(vms);
        long[] demands = new long[vms.size()];
        for (int dimension = 0; dimension < capacities.length; dimension++) {
            int index = dimension;
            long residual = capacities[dimension];
            long fittingCount = 0;
            Arrays.setAll(demands, vmIndex -> ExactDemands.getMinDemand(workload, vms.get(vmIndex), index));
            Arrays.sort(demands);
            for (long demand : demands) {
                fittingCount += demand <= residual ? 1 : 0;
                residual -= demand <= residual ? demand : 0;
            }
            count = Math.min(count, fittingCount);
        }
        return count;
    }

    /** Returns the most of {@code vms} that have one anti-affinity group, or 1. A workload's VM has no group twice. */
    private static int countLargestGroup(List<Vm> vms) {
        Map<String, Integer> countByGroup = Maps.newHashMapWithExpectedSize(
                vms.stream().mapToInt(vm -> vm.antiAffinityGroups().size()).sum());
        int maxCount = 1;
        for (Vm vm : vms) {
            for (String group : vm.antiAffinityGroups()) {
                maxCount = Math.max(maxCount, countByGroup.merge(group, 1, Integer::sum));
            }
        }
        return maxCount;
    }

    /** Returns 1 for no values. */
    private static long findGreatestFrequency(Stream<String> values) {
        return values.collect(groupingBy(value -> value, counting())).values().stream()
                .reduce(1L, Math::max);
    }
}
