package io.roundpack.verifier.certificate;

import static io.roundpack.verifier.VerificationException.checkCondition;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.roundpack.model.Instance;
import io.roundpack.records.ledger.StepRecord;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The types of one node of the packing tree. Immutable outside this class. */
final class TypeTable {
    private static final int TOGETHER_CHILD_INDEX = 0;

    private final long[] capacities;
    private final long[][] demands;
    private final int[] counts;
    /** The restriction indexes of the items in one copy of each type. A host type must be allowed by all of them. */
    private final int[][] restrictions;
    /**
     * A symmetric relation. Rows are shared between tables, so a row is copied before its first change. Its size is
     * quadratic in the type count, so the root computes it only for a knapsack or a path that reads it.
     */
    private final Supplier<BitSet[]> conflicts;

    private final BitSet copiedRows = new BitSet();
    private int typeCount;

    /** Creates the root's table. */
    TypeTable(Instance instance) {
        this(instance, groupItems(instance));
    }

    /** Requires that the items of one type are equal. */
    TypeTable(Instance instance, int[] typeByItem) {
        typeCount = Ints.max(typeByItem) + 1;
        capacities = instance.copyCapacities();
        demands = new long[typeCount][];
        counts = new int[typeCount];
        restrictions = new int[typeCount][];
        conflicts =
                Suppliers.memoize(() -> instance.getConflictGroups().computeTypeConflicts(typeByItem, counts.length));
        int[][] singleRestrictions = new int[instance.getHostSupply().getRestrictionCount()][];
        Arrays.setAll(singleRestrictions, restriction -> new int[] {restriction});
        for (int item = 0; item < typeByItem.length; item++) {
            int type = typeByItem[item];
            demands[type] = instance.getSharedDemands(item);
            restrictions[type] = singleRestrictions[instance.getHostSupply().getRestriction(item)];
            counts[type]++;
        }
    }

    TypeTable(TypeTable root, List<StepRecord> path) {
        typeCount = root.typeCount;
        capacities = root.capacities;
        demands = Arrays.copyOf(root.demands, typeCount + path.size());
        counts = Arrays.copyOf(root.counts, demands.length);
        restrictions = Arrays.copyOf(root.restrictions, demands.length);
        conflicts = Suppliers.ofInstance(Arrays.copyOf(root.conflicts.get(), demands.length));
        path.forEach(this::applyDecision);
    }

    private TypeTable(
            long[] capacities, long[][] demands, int[] counts, int[][] restrictions, Supplier<BitSet[]> conflicts) {
        this.typeCount = counts.length;
        this.capacities = capacities;
        this.demands = demands;
        this.counts = counts;
        this.restrictions = restrictions;
        this.conflicts = conflicts;
    }

    /** Returns the table of the node at {@code path} below this one. */
    TypeTable followPath(List<StepRecord> path) {
        return path.isEmpty() ? this : new TypeTable(this, path);
    }

    /** Returns the same types on a host with positive {@code hostCapacities}, which some of them may exceed. */
    TypeTable withCapacities(long[] hostCapacities) {
        return new TypeTable(hostCapacities, demands, Arrays.copyOf(counts, typeCount), restrictions, conflicts);
    }

    /** Returns the relaxation without conflicts and restrictions in which only {@code dimensions} have demands. */
    TypeTable projectTypes(List<Integer> dimensions) {
        long[][] projectedDemands = new long[typeCount][capacities.length];
        int[] projectedCounts = new int[typeCount];
        int[] mergedTypes = mergeTypes(dimensions);
        for (int type = 0; type < typeCount; type++) {
            projectedCounts[mergedTypes[type]] += counts[type];
            for (int dimension : dimensions) {
                projectedDemands[type][dimension] = demands[type][dimension];
            }
        }
        BitSet[] noConflicts = new BitSet[typeCount];
        Arrays.fill(noConflicts, new BitSet());
        return new TypeTable(capacities, projectedDemands, projectedCounts, new int[typeCount][0], () -> noConflicts);
    }

    /** Returns for each type the lowest id with the same demands in {@code dimensions}. */
    int[] mergeTypes(List<Integer> dimensions) {
        checkCondition(
                dimensions.stream().allMatch(dimension -> dimension >= 0 && dimension < capacities.length),
                "projected_dimensions (%s) must be in [0, %d)",
                dimensions,
                capacities.length);
        Map<List<Long>, Integer> firstTypes = new HashMap<>();
        return IntStream.range(0, typeCount)
                .map(type -> firstTypes.computeIfAbsent(
                        dimensions.stream()
                                .map(dimension -> demands[type][dimension])
                                .toList(),
                        key -> type))
                .toArray();
    }

    /** Returns the root type of each item. */
    static int[] groupItems(Instance instance) {
        record TypeKey(List<Long> demands, List<Integer> conflictGroups, int restriction) {}
        Map<TypeKey, Integer> types = new HashMap<>();
        int[] typeByItem = new int[instance.getItemCount()];
        for (int item = 0; item < typeByItem.length; item++) {
            TypeKey key = new TypeKey(
                    Longs.asList(instance.getSharedDemands(item)),
                    Ints.asList(instance.getSharedConflictGroups(item)),
                    instance.getHostSupply().getRestriction(item));
            typeByItem[item] = types.computeIfAbsent(key, unused -> types.size());
        }
        return typeByItem;
    }

    static int getFirstType(StepRecord step) {
        return (int) (step.getBranching() >> Integer.SIZE);
    }

    static int getSecondType(StepRecord step) {
        return (int) step.getBranching();
    }

    static boolean isTogether(StepRecord step) {
        return step.getChildIndex() == TOGETHER_CHILD_INDEX;
    }

    private void applyDecision(StepRecord step) {
        int first = getFirstType(step);
        int second = getSecondType(step);
        checkCondition(
                isFeasiblePair(first, second),
                "a path branches on the infeasible pair of types (%d, %d)",
                first,
                second);
        if (!isTogether(step)) {
            addConflict(first, second);
            return;
        }
        int composite = typeCount++;
        counts[first]--;
        counts[second]--;
        counts[composite] = 1;
        restrictions[composite] = Ints.concat(restrictions[first], restrictions[second]);
        demands[composite] = new long[capacities.length];
        Arrays.setAll(demands[composite], dimension -> demands[first][dimension] + demands[second][dimension]);
        BitSet inherited = copyRow(first);
        inherited.or(conflicts.get()[second]);
        conflicts.get()[composite] = new BitSet();
        inherited.stream().forEach(type -> addConflict(type, composite));
    }

    private boolean isFeasiblePair(int first, int second) {
        if (first < 0 || first > second || second >= typeCount) {
            return false;
        }
        for (int dimension = 0; dimension < capacities.length; dimension++) {
            if (demands[first][dimension] > capacities[dimension] - demands[second][dimension]) {
                return false;
            }
        }
        return counts[first] >= (first == second ? 2 : 1) && counts[second] >= 1 && !conflicts.get()[first].get(second);
    }

    private void addConflict(int first, int second) {
        getWritableRow(first).set(second);
        getWritableRow(second).set(first);
    }

    private BitSet getWritableRow(int type) {
        if (!copiedRows.get(type)) {
            copiedRows.set(type);
            conflicts.get()[type] = copyRow(type);
        }
        return conflicts.get()[type];
    }

    /** BitSet.clone would trim its source, which other threads may be reading. */
    private BitSet copyRow(int type) {
        BitSet copy = new BitSet();
        copy.or(conflicts.get()[type]);
        return copy;
    }

    int getTypeCount() {
        return typeCount;
    }

    long[] getCapacities() {
        return capacities;
    }

    long[] getDemands(int type) {
        return demands[type];
    }

    int getCount(int type) {
        return counts[type];
    }

    int[] getRestrictions(int type) {
        return restrictions[type];
    }

    BitSet getConflicts(int type) {
        return conflicts.get()[type];
    }
}
