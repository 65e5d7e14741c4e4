package io.roundpack.migration.search;

import io.roundpack.migration.instance.Indexes;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Lowers the moves of a feasible placement by annealing a block of related hosts at a time. The weights start high,
 * because a tight packing is rarely found again once it is lost.
 */
public final class BlockSearch {
    private static final int BLOCK_ITEM_COUNT = 1300;
    private static final long WORK_PER_SQUARED_ENTRY = 1000;
    /** For a block in which most items are displaced, such as the incumbent's. */
    private static final Annealer.Schedule COARSE_SCHEDULE =
            new Annealer.Schedule(3000, 0.05f, 0.005f, new Annealer.Ramp(0.5f, 0.15f), new Annealer.Ramp(1, 0.4f), 8);
    /** These keep more of a plan that is already good. Some instances gain by the size bias and others lose. */
    private static final List<Annealer.Schedule> FINE_SCHEDULES = List.of(
            new Annealer.Schedule(
                    3000, 0.05f, 0.005f, new Annealer.Ramp(0.35f, 0.1f), new Annealer.Ramp(0.4f, 0.1f), 8),
            new Annealer.Schedule(3000, 0.05f, 0.005f, new Annealer.Ramp(0.3f, 0.15f), new Annealer.Ramp(0, 0), 8));

    private BlockSearch() {}

    /** Returns {@code hostCount} hosts: those that are kept on, those of {@code hostByItem}, and the others to which the most VMs could return. */
    public static int[] selectHosts(MigrationInstance migrationInstance, int[] hostByItem, int hostCount) {
        long[] values = new long
                [Indexes.findHostLimit(hostByItem, migrationInstance.getHosts().getListedCount())
                        + migrationInstance.getInstance().getHostSupply().computeMaxHostCount(hostCount)];
        for (int item = 0; item < hostByItem.length; item++) {
            values[hostByItem[item]] += Integer.MAX_VALUE;
            if (migrationInstance.getOrigin(item) != MigrationInstance.NO_HOST) {
                values[migrationInstance.getOrigin(item)] += migrationInstance.getMoveCost(item);
            }
        }
        return migrationInstance
                .getHosts()
                .extendSelection(
                        migrationInstance.getHosts().rankHosts(values.length, host -> (double) values[host]),
                        new BitSet(),
                        hostCount);
    }

    /** Returns {@code partCount} disjoint sets of the used hosts, such that many moves stay within one set. */
    public static int[][] partitionHosts(
            MigrationInstance migrationInstance, int[] hostByItem, int partCount, SeededRandom random) {
        int[] usedHosts = migrationInstance.getHosts().listActiveHosts(hostByItem);
        int[] hosts = listRelatedHosts(migrationInstance, hostByItem, usedHosts, hostByItem.length, random);
        return IntStream.range(0, partCount)
                .mapToObj(part -> Arrays.copyOfRange(
                        hosts, part * hosts.length / partCount, (part + 1) * hosts.length / partCount))
                .toArray(int[][]::new);
    }

    /** Exchanges items of {@code hostByItem} among {@code hosts} until at most {@code moveBound} VMs move. */
    public static void improvePlacement(
            MigrationInstance migrationInstance,
            int[] hostByItem,
            int[] hosts,
            int moveBound,
            SeededRandom random,
            WorkBudget budget) {
        while (hosts.length > 1 && !budget.isExhausted() && migrationInstance.countMovedVms(hostByItem) > moveBound) {
            Block block = Block.selectHosts(
                    migrationInstance,
                    listRelatedHosts(migrationInstance, hostByItem, hosts, BLOCK_ITEM_COUNT, random),
                    hostByItem);
            budget.charge(20_000 + 60L * hostByItem.length + 300L * block.entryCount);
            long work = WORK_PER_SQUARED_ENTRY * block.entryCount * block.entryCount;
            Annealer.Schedule schedule = 2 * block.getMoveCount() > block.entryCount - block.binCount
                    ? COARSE_SCHEDULE
                    : FINE_SCHEDULES.get(random.nextInt(FINE_SCHEDULES.size()));
            var unused = new Annealer(block, schedule, random).run(hostByItem, 0, budget.createSlice(work));
        }
    }

    /**
     * Returns some of {@code hosts}, at least two, that hold about {@code itemCount} items. It visits them in random
     * order along the moves, from each displaced item's host to its origin.
     */
    private static int[] listRelatedHosts(
            MigrationInstance migrationInstance, int[] hostByItem, int[] hosts, int itemCount, SeededRandom random) {
        int[][] itemsByHost =
                Indexes.groupIndexes(hostByItem, Indexes.findHostLimit(hostByItem, Indexes.findHostLimit(hosts, 0)));
        BitSet unvisited = new BitSet();
        Arrays.stream(hosts).forEach(unvisited::set);
        int[] roots = unvisited.stream().toArray();
        random.shuffle(roots, roots.length);
        int[] candidates = new int[hostByItem.length];
        int[] visited = new int[roots.length];
        int visitedCount = 0;
        for (int candidateCount = 0, nextRoot = 0, remaining = itemCount;
                visitedCount < roots.length && (remaining > 0 || visitedCount < 2); ) {
            int host;
            if (candidateCount == 0) {
                host = roots[nextRoot++];
            } else {
                int index = random.nextInt(candidateCount);
                host = candidates[index];
                candidates[index] = candidates[--candidateCount];
            }
            if (unvisited.get(host)) {
                unvisited.clear(host);
                visited[visitedCount++] = host;
                remaining -= itemsByHost[host].length;
                for (int item : itemsByHost[host]) {
                    if (migrationInstance.getOrigin(item) != MigrationInstance.NO_HOST
                            && unvisited.get(migrationInstance.getOrigin(item))) {
                        candidates[candidateCount++] = migrationInstance.getOrigin(item);
                    }
                }
            }
        }
        return Arrays.copyOf(visited, visitedCount);
    }
}
