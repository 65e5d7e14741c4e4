package io.roundpack.migration.search;

import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Optional;
import java.util.stream.IntStream;

/** Makes the current placement feasible on given hosts, with few moves. */
public final class PlacementRepair {
    private static final Annealer.Schedule SCHEDULE =
            new Annealer.Schedule(3, 0.08f, 0.005f, new Annealer.Ramp(0.2f, 0.1f), new Annealer.Ramp(0.5f, 0), 2);
    /** The high weights keep the tight patterns of an auction, which annealing would not find again. */
    private static final Annealer.Schedule DRAFT_SCHEDULE =
            new Annealer.Schedule(1000, 0.08f, 0.005f, new Annealer.Ramp(0.15f, 0.1f), new Annealer.Ramp(0, 0), 2);
    /** The search moves an item on at no cost, so its first bin need not be the best. */
    private static final int MAX_SAMPLED_BIN_COUNT = 256;

    private PlacementRepair() {}

    /**
     * Returns one of {@code hosts} for each item, or nothing if the search found no feasible placement.
     *
     * @param moveBound a number of moved VMs that cannot be improved on
     */
    public static Optional<int[]> repairPlacement(
            MigrationInstance migrationInstance, int[] hosts, int moveBound, SeededRandom random, WorkBudget budget) {
        return annealPlacement(
                migrationInstance, migrationInstance.copyOrigins(), hosts, SCHEDULE, moveBound, random, budget);
    }

    /** Like {@link #repairPlacement}, on the hosts of {@code draft}, which is feasible but has no host for some items. */
    public static Optional<int[]> completePlacement(
            MigrationInstance migrationInstance, int[] draft, int moveBound, SeededRandom random, WorkBudget budget) {
        int[] hosts = migrationInstance.getHosts().listActiveHosts(draft);
        if (hosts.length == 0
                || IntStream.range(0, draft.length)
                        .anyMatch(
                                item -> migrationInstance.isPinned(item) && draft[item] == MigrationInstance.NO_HOST)) {
            return Optional.empty();
        }
        return annealPlacement(migrationInstance, draft.clone(), hosts, DRAFT_SCHEDULE, moveBound, random, budget);
    }

    private static Optional<int[]> annealPlacement(
            MigrationInstance migrationInstance,
            int[] hostByItem,
            int[] hosts,
            Annealer.Schedule schedule,
            int moveBound,
            SeededRandom random,
            WorkBudget budget) {
        Block block = new Block(
                migrationInstance, hosts, IntStream.range(0, hostByItem.length).toArray(), hostByItem);
        if (!assignEntries(block, random, budget)) {
            return Optional.empty();
        }
        block.writeHosts(block.copyBins(), hostByItem);
        int fixedMoveCount = migrationInstance.countMovedVms(hostByItem) - block.getMoveCount();
        boolean feasible = new Annealer(block, schedule, random)
                .run(hostByItem, Math.max(0, moveBound - fixedMoveCount), budget.createSlice(budget.getRemaining()));
        return feasible ? Optional.of(hostByItem) : Optional.empty();
    }

    /** Removes the conflicts and assigns every entry. Returns false if one conflicts with every bin, or after an overrun. */
    private static boolean assignEntries(Block block, SeededRandom random, WorkBudget budget) {
        int[] entries =
                IntStream.range(0, block.entryCount).filter(block::isMovable).toArray();
        random.shuffle(entries, entries.length);
        for (int entry : entries) {
            WorkBudget.checkInterrupt();
            if (block.getBin(entry) != Block.NONE
                    && block.hasConflict(entry, block.getBin(entry), Block.NONE, Block.NONE)) {
                block.moveEntry(entry, Block.NONE);
            }
        }
        for (int entry : entries) {
            if (block.getBin(entry) == Block.NONE) {
                block.moveEntry(entry, selectBin(block, entry, random.nextInt(block.binCount)));
                budget.charge(2L * Math.min(MAX_SAMPLED_BIN_COUNT, block.binCount) * block.dimensionCount
                        + block.takeConflictWork());
                if (block.getBin(entry) == Block.NONE || budget.isOverrun()) {
                    return false;
                }
            }
        }
        return true;
    }

    private static int selectBin(Block block, int entry, int firstBin) {
        int bestBin = Block.NONE;
        float lowestOverload = Float.POSITIVE_INFINITY;
        for (int offset = 0;
                offset < block.binCount && (offset < MAX_SAMPLED_BIN_COUNT || bestBin == Block.NONE);
                offset++) {
            int bin = (firstBin + offset) % block.binCount;
            float overload = 0;
            for (int dimension = 0; dimension < block.dimensionCount; dimension++) {
                overload += Math.max(
                        0, block.getExcess(bin, dimension) + block.demands[entry * block.dimensionCount + dimension]);
            }
            if (overload < lowestOverload && !block.hasConflict(entry, bin, Block.NONE, Block.NONE)) {
                lowestOverload = overload;
                bestBin = bin;
            }
        }
        return bestBin;
    }
}
