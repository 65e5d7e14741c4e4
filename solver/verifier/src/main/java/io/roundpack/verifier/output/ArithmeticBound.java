package io.roundpack.verifier.output;

import com.google.common.math.BigIntegerMath;
import com.google.common.math.IntMath;
import com.google.common.primitives.ImmutableIntArray;
import io.roundpack.model.ConflictGroups;
import io.roundpack.model.ExactDemands;
import io.roundpack.model.HostSupply;
import io.roundpack.model.HostType;
import io.roundpack.model.Instance;
import io.roundpack.model.Resource;
import io.roundpack.model.Workload;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The bound that needs no search and trusts no record. It holds for the exact demands. */
public final class ArithmeticBound {
    private ArithmeticBound() {}

    /** Returns a bound on the objective: the cost of the cheapest hosts that {@link #computeHostBound} allows. */
    public static int computeBound(Workload workload) {
        HostSupply supply = workload.getInstance().getHostSupply();
        return new HostSupply(supply.getExistingTypes(), List.of(), ImmutableIntArray.of(), computeHostBound(workload))
                .computeObjective(new int[supply.getTypeCount()]);
    }

    /** Returns a number of hosts that every placement needs, if its objective is at least {@code objectiveBound}. */
    public static int convertToHosts(Workload workload, int objectiveBound) {
        HostSupply supply = workload.getInstance().getHostSupply();
        return supply.hasCosts()
                ? Math.max(
                        computeHostBound(workload),
                        IntMath.divide(objectiveBound, supply.getCost(HostSupply.UNLIMITED_TYPE), RoundingMode.CEILING))
                : objectiveBound;
    }

    /** Returns the hosts that a total demand, a conflict group or a minimum count requires. */
    private static int computeHostBound(Workload workload) {
        Instance instance = workload.getInstance();
        int bound = computeBound(workload, dimension -> BigInteger.valueOf(instance.getCapacity(dimension)));
        return IntStream.range(0, instance.getDimensionCount())
                .map(dimension -> countExistingHosts(workload, dimension))
                .reduce(Math.max(bound, instance.getHostSupply().getMinHostCount()), Math::max);
    }

    /** Adds the largest existing hosts to those that stay on, until they hold the total demand or none is left. */
    private static int countExistingHosts(Workload workload, int dimension) {
        List<HostType> types = workload.getInstance().getHostSupply().getExistingTypes().stream()
                .sorted(Comparator.comparingLong(type -> -type.capacities().get(dimension)))
                .toList();
        if (types.isEmpty()) {
            return 0;
        }
        BigInteger demand = ExactDemands.sumMinDemands(workload, dimension);
        int hostCount = 0;
        for (HostType type : types) {
            hostCount += type.minCount();
            demand = demand.subtract(
                    BigInteger.valueOf(type.capacities().get(dimension)).multiply(BigInteger.valueOf(type.minCount())));
        }
        for (HostType type : types) {
            for (int count = type.minCount(); count < type.maxCount() && demand.signum() > 0; count++) {
                hostCount++;
                demand = demand.subtract(BigInteger.valueOf(type.capacities().get(dimension)));
            }
        }
        return hostCount + (demand.signum() > 0 ? 1 : 0);
    }

    private static int computeBound(Workload workload, IntFunction<BigInteger> capacities) {
        Instance instance = workload.getInstance();
        ConflictGroups groups = instance.getConflictGroups();
        int bound = groups.findLargestGroup().stream().map(groups::getSize).reduce(1, Math::max);
        for (int dimension = 0; dimension < instance.getDimensionCount(); dimension++) {
            bound = Math.max(bound, computeVolumeBound(workload, dimension, capacities.apply(dimension)));
        }
        return bound;
    }

    /** Returns the hosts that the total demand in {@code dimension} requires, if each has the scaled {@code capacity}. */
    public static int computeVolumeBound(Workload workload, int dimension, BigInteger capacity) {
        return BigIntegerMath.divide(ExactDemands.sumMinDemands(workload, dimension), capacity, RoundingMode.CEILING)
                .intValueExact();
    }

    /** Returns a bound that holds for the real hosts, whatever their sizes, if {@code plannedBound} holds for the planned size. */
    public static int limitToAnySize(Workload workload, int plannedBound) {
        return workload.describeHostSizes().isEmpty()
                ? plannedBound
                : Math.min(
                        plannedBound, computeBound(workload, dimension -> computeLargestCapacity(workload, dimension)));
    }

    /** Returns the scaled usable capacity of the largest host if it had no agents, rounded up. */
    private static BigInteger computeLargestCapacity(Workload workload, int dimension) {
        Resource planned = workload.getResources().get(dimension);
        BigDecimal capacity = workload.getHosts().stream()
                .filter(host -> !host.capacities().isEmpty())
                .map(host -> host.capacities().get(dimension))
                .reduce(planned.hostCapacity(), BigDecimal::max);
        BigDecimal usable = planned.withHostCapacity(capacity)
                .withAgentDemand(BigDecimal.ZERO)
                .computeUsableQuantity();
        return planned.scaleQuantity(usable.negate()).negate();
    }

    /** Returns the greatest bound that holds for the exact demands if {@code ledgerBound} holds for the rounded ones. */
    public static int limitBound(Workload workload, int ledgerBound) {
        return ExactDemands.isRounded(workload) ? Math.min(ledgerBound, computeBound(workload)) : ledgerBound;
    }
}
