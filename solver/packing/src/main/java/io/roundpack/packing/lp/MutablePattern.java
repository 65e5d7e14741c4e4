package io.roundpack.packing.lp;

import static io.roundpack.model.HostSupply.UNLIMITED_TYPE;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A feasible pattern under construction, over the ranks of {@link RankedTypes}. Feasibility is exact. */
final class MutablePattern {
    static final int NONE = -1;

    private static final int WORD_WORK = 7;
    private static final int EXACT_CHECK_WORK = 80;
    /** For each entry against which conflicts are tested. */
    private static final int CONFLICT_WORK = 3;

    private final PackingNode node;
    private final RankedTypes ranked;
    private final long[] demands;
    private final int[] entries;
    private final int[] freeCounts;
    private final boolean[] hasConflicts;
    private final GroupMasks groupMasks;
    private final int exactConflictWork;
    private final long[] residual;

    /** By host type, one bit for each rank that it admits. Null until a walk needs it. */
    private final long[] @Nullable [] admittedMasks;

    /** The mask of {@link #hostType}. Null if no item has a restriction. */
    private long @Nullable [] admittedMask;

    private int hostType = UNLIMITED_TYPE;
    private int size;
    private double dualValue;

    /** A rank that may not be added, or {@link #NONE}. */
    int tabuRank = NONE;

    long work;

    MutablePattern(PackingNode node, RankedTypes ranked) {
        this.node = node;
        this.ranked = ranked;
        residual = new long[node.getDimensionCount()];
        Arrays.setAll(residual, node::getCapacity);
        demands = new long[ranked.types.length * residual.length];
        freeCounts = new int[ranked.types.length];
        hasConflicts = new boolean[ranked.types.length];
        for (int rank = 0; rank < freeCounts.length; rank++) {
            freeCounts[rank] = node.getCount(ranked.types[rank]);
            hasConflicts[rank] = node.hasAnyConflict(ranked.types[rank]);
            for (int dimension = 0; dimension < residual.length; dimension++) {
                demands[rank * residual.length + dimension] = node.getDemand(ranked.types[rank], dimension);
            }
        }
        groupMasks = new GroupMasks(node, ranked.types);
        work = groupMasks.setupWork;
        exactConflictWork = CONFLICT_WORK * node.estimateConflictSlowdown();
        entries = new int[node.countItems()];
        admittedMasks = new long[node.getHosts().getTypeCount()][];
    }

    /** Moves the empty pattern to a host of {@code newHostType}. */
    void setHostType(int newHostType) {
        if (newHostType == hostType) {
            return;
        }
        hostType = newHostType;
        Arrays.setAll(residual, dimension -> node.getHostCapacity(hostType, dimension));
        if (admittedMasks[hostType] == null && node.getHosts().getSupply().getRestrictionCount() > 1) {
            long[] mask = new long[ranked.types.length / 64 + 1];
            for (int rank = 0; rank < ranked.types.length; rank++) {
                mask[rank / 64] |= node.admitsType(hostType, ranked.types[rank]) ? 1L << rank : 0;
            }
            admittedMasks[hostType] = mask;
            work += 3L * ranked.types.length;
        }
        admittedMask = admittedMasks[hostType];
    }

    int size() {
        return size;
    }

    int getEntry(int position) {
        return entries[position];
    }

    boolean hasFreeCopy(int rank) {
        return freeCounts[rank] > 0;
    }

    double getDualValue() {
        return dualValue;
    }

    long packResidual() {
        return ranked.index.packResidual(residual);
    }

    Pattern toPattern() {
        int[] types = new int[size];
        for (int position = 0; position < size; position++) {
            types[position] = ranked.types[entries[position]];
        }
        return Pattern.of(types).withHostType(hostType);
    }

    /** Like {@link FitIndex#findCandidates}, without barred types and the members of the large conflict groups of the entries. */
    long findCandidates(long packedResidual, int firstRank) {
        long candidates = ranked.index.findCandidates(packedResidual, firstRank);
        if (admittedMask != null) {
            candidates &= admittedMask[firstRank >> 6];
        }
        if (candidates == 0 || groupMasks.isEmpty()) {
            return candidates;
        }
        work += (long) CONFLICT_WORK * size;
        return groupMasks.removeConflicts(candidates, firstRank, entries, size);
    }

    /** Returns the first rank from {@code fromRank} on that can be added and has a price above {@code minPrice}. */
    int findFirstFit(int fromRank, double minPrice) {
        long packedResidual = packResidual();
        long rankMask = -1L << fromRank;
        for (int firstRank = fromRank & -64; ranked.prices[firstRank] > minPrice; firstRank += 64, rankMask = -1L) {
            work += WORD_WORK;
            long candidates = findCandidates(packedResidual, firstRank) & rankMask;
            for (; candidates != 0; candidates &= candidates - 1) {
                int rank = firstRank + Long.numberOfTrailingZeros(candidates);
                if (ranked.prices[rank] <= minPrice) {
                    return NONE;
                }
                work += 2;
                if (FitIndex.isValid(ranked.index.subtractDemand(packedResidual, rank)) && canAdd(rank)) {
                    return rank;
                }
            }
        }
        return NONE;
    }

    boolean canAdd(int rank) {
        work += EXACT_CHECK_WORK;
        if (freeCounts[rank] == 0
                || rank == tabuRank
                || (admittedMask != null && (admittedMask[rank >> 6] >>> rank & 1) == 0)) {
            return false;
        }
        for (int dimension = 0; dimension < residual.length; dimension++) {
            if (demands[rank * residual.length + dimension] > residual[dimension]) {
                return false;
            }
        }
        for (int position = 0; hasConflicts[rank] && position < size; position++) {
            work += exactConflictWork;
            if (node.hasConflict(ranked.types[rank], ranked.types[entries[position]])) {
                return false;
            }
        }
        return true;
    }

    void clear() {
        while (size > 0) {
            removeEntry(0);
        }
    }

    /** Empties the pattern, and keeps its copies from being added again. */
    void discardEntries() {
        while (size > 0) {
            int rank = removeEntry(0);
            freeCounts[rank]--;
            if (freeCounts[rank] == 0) {
                ranked.index.removeType(rank);
            }
        }
    }

    void addEntry(int rank) {
        entries[size++] = rank;
        freeCounts[rank]--;
        dualValue += ranked.prices[rank];
        for (int dimension = 0; dimension < residual.length; dimension++) {
            residual[dimension] -= demands[rank * residual.length + dimension];
        }
    }

    /** Returns the rank at {@code position}, and replaces it with the last entry. */
    int removeEntry(int position) {
        int rank = entries[position];
        entries[position] = entries[--size];
        freeCounts[rank]++;
        dualValue = size == 0 ? 0 : dualValue - ranked.prices[rank];
        for (int dimension = 0; dimension < residual.length; dimension++) {
            residual[dimension] += demands[rank * residual.length + dimension];
        }
        return rank;
    }
}
