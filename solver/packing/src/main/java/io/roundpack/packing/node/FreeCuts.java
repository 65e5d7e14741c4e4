package io.roundpack.packing.node;

import io.roundpack.model.HostSupply;
import io.roundpack.model.Instance;
import io.roundpack.records.packing.ConflictGroupCut;
import io.roundpack.records.packing.HostTypeCut;
import io.roundpack.records.packing.MinHostCountCut;
import io.roundpack.records.packing.VolumeCut;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Selects the cuts of docs/design/host-types.md that need no search. */
final class FreeCuts {
    /** The restrictions with the most items get cuts of their own. Each adds rows to every LP over the host counts. */
    private static final int MAX_RESTRICTION_COUNT = 24;

    private final Instance instance;
    private final HostSupply supply;
    private final long[][] capacities;
    private final List<HostCut> cuts = new ArrayList<>();

    private FreeCuts(Instance instance, long[][] capacities) {
        this.instance = instance;
        this.capacities = capacities;
        supply = instance.getHostSupply();
    }

    /** @param capacities the effective capacities, by host type and dimension */
    static List<HostCut> createCuts(Instance instance, long[][] capacities) {
        FreeCuts builder = new FreeCuts(instance, capacities);
        builder.addCuts(List.of(), item -> true, hostType -> true);
        builder.addRestrictedCuts();
        if (builder.supply.hasCosts()) {
            builder.addCut(
                    HostTypeCut.newBuilder().setMinHostCount(MinHostCountCut.getDefaultInstance()),
                    BigInteger.valueOf(builder.supply.getMinHostCount()),
                    hostType -> 1);
        }
        return List.copyOf(builder.cuts);
    }

    /** The hosts of a restriction also hold the items of every narrower one. */
    private void addRestrictedCuts() {
        int[] itemCounts = new int[supply.getRestrictionCount()];
        IntStream.range(0, instance.getItemCount()).forEach(item -> itemCounts[supply.getRestriction(item)]++);
        List<Integer> restrictions = IntStream.range(1, itemCounts.length)
                .filter(restriction -> itemCounts[restriction] > 0)
                .boxed()
                .toList();
        restrictions.stream()
                .sorted(Comparator.comparingInt(restriction -> -itemCounts[restriction]))
                .limit(MAX_RESTRICTION_COUNT)
                .forEachOrdered(restriction -> {
                    List<Integer> counted = restrictions.stream()
                            .filter(other -> isSubset(other, restriction))
                            .toList();
                    Set<Integer> countedSet = Set.copyOf(counted);
                    addCuts(
                            counted,
                            item -> countedSet.contains(supply.getRestriction(item)),
                            hostType -> supply.isTypeAllowed(restriction, hostType));
                });
    }

    private boolean isSubset(int restriction, int otherRestriction) {
        return supply.getAllowedTypes(otherRestriction).containsAll(supply.getAllowedTypes(restriction));
    }

    private void addCuts(List<Integer> restrictions, IntPredicate isCounted, IntPredicate isRelevant) {
        int[] items =
                IntStream.range(0, instance.getItemCount()).filter(isCounted).toArray();
        for (int dimension = 0; dimension < instance.getDimensionCount(); dimension++) {
            addVolumeCut(dimension, restrictions, items, isRelevant);
        }
        Map<Integer, Integer> sizeByGroup = new TreeMap<>();
        for (int item : items) {
            Arrays.stream(instance.copyConflictGroups(item))
                    .forEach(group -> sizeByGroup.merge(group, 1, Integer::sum));
        }
        sizeByGroup.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .ifPresent(largest -> addCut(
                        HostTypeCut.newBuilder()
                                .setConflictGroup(ConflictGroupCut.newBuilder()
                                        .setGroup(largest.getKey())
                                        .addAllRestrictions(restrictions)),
                        BigInteger.valueOf(largest.getValue()),
                        hostType -> isRelevant.test(hostType) ? 1 : 0));
    }

    private void addVolumeCut(int dimension, List<Integer> restrictions, int[] items, IntPredicate isRelevant) {
        VolumeCut.Builder cut = VolumeCut.newBuilder()
                .addAllWeights(Collections.nCopies(instance.getDimensionCount(), 0L))
                .setWeights(dimension, 1)
                .addAllRestrictions(restrictions);
        BigInteger total = Arrays.stream(items)
                .mapToObj(item -> BigInteger.valueOf(instance.getDemand(item, dimension)))
                .reduce(BigInteger.ZERO, BigInteger::add);
        addCut(
                HostTypeCut.newBuilder().setVolume(cut),
                total,
                hostType -> isRelevant.test(hostType) ? capacities[hostType][dimension] : 0);
    }

    private void addCut(HostTypeCut.Builder definition, BigInteger total, IntToLongFunction thresholds) {
        if (total.signum() > 0) {
            cuts.add(new HostCut(
                    definition.build(),
                    total,
                    IntStream.range(0, capacities.length)
                            .mapToObj(hostType -> BigInteger.valueOf(thresholds.applyAsLong(hostType)))
                            .toList()));
        }
    }
}
