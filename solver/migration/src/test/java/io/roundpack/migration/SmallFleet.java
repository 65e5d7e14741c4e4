package io.roundpack.migration;

import io.roundpack.migration.proto.HostState;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.ItemRecord;
import io.roundpack.records.packing.ProblemRecord;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** A random fleet with split affinity groups, conflicts, pins, new VMs and every host state, solved by brute force. */
final class SmallFleet {
    static final int ITEM_COUNT = 9;
    static final int LISTED_HOST_COUNT = 5;
    static final int MAX_HOST_COUNT = 6;
    static final int INFEASIBLE = Integer.MAX_VALUE;

    private static final long CAPACITY = 20;
    private static final int PIN_GROUP = 2;
    /** Hosts from this one on run no VM. */
    private static final int RUNNING_HOST_COUNT = 4;

    final ProblemRecord record;
    final boolean[] isInMaintenance = new boolean[LISTED_HOST_COUNT];
    /** By item, or -1. */
    final int[] pinnedHosts = new int[ITEM_COUNT];
    /** By item, then listed host. */
    final int[][] stayCounts = new int[ITEM_COUNT][LISTED_HOST_COUNT];
    /** By a pattern's bit mask. */
    final boolean[] isFeasible = new boolean[1 << ITEM_COUNT];

    SmallFleet(SeededRandom random) {
        ProblemRecord.Builder problem =
                ProblemRecord.newBuilder().addCapacities(CAPACITY).addCapacities(CAPACITY);
        MigrationRecord.Builder migration =
                MigrationRecord.newBuilder().setMaxParallelMoves(2).addAllLoadLimits(List.of(CAPACITY, CAPACITY));
        isInMaintenance[RUNNING_HOST_COUNT - 1] = random.nextInt(3) == 0;
        for (int host = 0; host < RUNNING_HOST_COUNT; host++) {
            migration.addHosts(isInMaintenance[host] ? HostState.MAINTENANCE : HostState.ON);
        }
        migration.addHosts(HostState.OFF);
        for (int item = 0; item < ITEM_COUNT; item++) {
            pinnedHosts[item] = item < 2 && random.nextInt(3) == 0 ? item : -1;
            addItem(item, random, problem, migration);
        }
        record = problem.setMigration(migration.build().toByteString()).build();
        for (int pattern = 0; pattern < isFeasible.length; pattern++) {
            isFeasible[pattern] = fitsHost(pattern);
        }
    }

    private void addItem(
            int item, SeededRandom random, ProblemRecord.Builder problem, MigrationRecord.Builder migration) {
        boolean isPinned = pinnedHosts[item] >= 0;
        int vmCount = random.nextInt(4) == 0 ? 2 : 1;
        List<Long> demands = List.of((4L + random.nextInt(9)) / vmCount, (2L + random.nextInt(11)) / vmCount);
        List<Integer> groups = vmCount == 1 && random.nextInt(3) == 0 ? List.of(random.nextInt(2)) : List.of();
        ItemRecord.Builder itemRecord = problem.addItemsBuilder().addAllConflictGroups(groups);
        demands.forEach(demand -> itemRecord.addDemands(vmCount * demand));
        if (isPinned) {
            itemRecord.addConflictGroups(PIN_GROUP);
            migration.addPinnedItems(item);
        }
        boolean isNew = item >= RUNNING_HOST_COUNT && random.nextInt(5) == 0;
        int firstHost = item < RUNNING_HOST_COUNT ? item : random.nextInt(RUNNING_HOST_COUNT);
        problem.addCurrentHosts(isNew ? -1 : firstHost);
        for (int vm = 0; vm < vmCount && !isNew; vm++) {
            int host = vm == 0 ? firstHost : random.nextInt(RUNNING_HOST_COUNT);
            stayCounts[item][host]++;
            migration
                    .addVmsBuilder()
                    .setItem(item)
                    .setUnit(item)
                    .setHost(host)
                    .addAllDemands(demands)
                    .addAllGroups(groups);
        }
    }

    private boolean fitsHost(int pattern) {
        List<ItemRecord> items = streamItems(pattern).mapToObj(record::getItems).toList();
        List<Integer> groups = items.stream()
                .flatMap(item -> item.getConflictGroupsList().stream())
                .toList();
        return groups.stream().allMatch(group -> Collections.frequency(groups, group) == 1)
                && IntStream.range(0, 2)
                        .allMatch(dimension -> items.stream()
                                        .mapToLong(item -> item.getDemands(dimension))
                                        .sum()
                                <= CAPACITY);
    }

    static IntStream streamItems(int pattern) {
        return IntStream.range(0, ITEM_COUNT).filter(item -> (pattern >> item & 1) != 0);
    }

    /** Returns the fewest moved VMs by the greatest number of hosts in use, or {@link #INFEASIBLE}. */
    int[] computeMinMoveCounts() {
        int vmCount = Arrays.stream(stayCounts).flatMapToInt(Arrays::stream).sum();
        // By the hosts in use and the items on the hosts so far.
        int[][] moveCounts = new int[MAX_HOST_COUNT + 1][isFeasible.length];
        Arrays.stream(moveCounts).forEach(row -> Arrays.fill(row, INFEASIBLE));
        Arrays.stream(moveCounts).forEach(row -> row[0] = vmCount);
        for (int host = 0; host < LISTED_HOST_COUNT + MAX_HOST_COUNT; host++) {
            int[] gains = computeGains(host);
            for (int used = MAX_HOST_COUNT; used > 0; used--) {
                for (int placed = 1; placed < isFeasible.length; placed++) {
                    for (int pattern = placed; pattern > 0; pattern = (pattern - 1) & placed) {
                        int before = moveCounts[used - 1][placed ^ pattern];
                        if (gains[pattern] >= 0 && before != INFEASIBLE) {
                            moveCounts[used][placed] = Math.min(moveCounts[used][placed], before - gains[pattern]);
                        }
                    }
                }
            }
        }
        return Arrays.stream(moveCounts).mapToInt(row -> row[row.length - 1]).toArray();
    }

    /** Returns for each pattern the VMs that stay if {@code host} holds it, or -1 if it cannot. */
    private int[] computeGains(int host) {
        boolean isListed = host < LISTED_HOST_COUNT;
        int[] gains = new int[isFeasible.length];
        Arrays.setAll(
                gains,
                pattern -> isFeasible[pattern]
                                && !(isListed && isInMaintenance[host])
                                && streamItems(pattern)
                                        .allMatch(item -> pinnedHosts[item] < 0 || pinnedHosts[item] == host)
                        ? streamItems(pattern)
                                .map(item -> isListed ? stayCounts[item][host] : 0)
                                .sum()
                        : -1);
        return gains;
    }

    /** Returns a feasible placement on at most {@code hostCount} hosts, numbered from 0. There must be one. */
    int[] findPlacement(int hostCount) {
        int[] hostByItem = new int[ITEM_COUNT];
        if (!placeItems(isFeasible.length - 1, 0, hostCount, hostByItem)) {
            throw new IllegalArgumentException("hostCount (" + hostCount + ") is too low.");
        }
        return hostByItem;
    }

    private boolean placeItems(int remaining, int host, int hostCount, int[] hostByItem) {
        for (int pattern = remaining; pattern > 0 && host < hostCount; pattern = (pattern - 1) & remaining) {
            if (isFeasible[pattern]
                    && (pattern & Integer.lowestOneBit(remaining)) != 0
                    && placeItems(remaining ^ pattern, host + 1, hostCount, hostByItem)) {
                streamItems(pattern).forEach(item -> hostByItem[item] = host);
                return true;
            }
        }
        return remaining == 0;
    }
}
