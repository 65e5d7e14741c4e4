package io.roundpack.migration;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Booleans;
import com.google.common.primitives.Ints;
import io.roundpack.migration.proto.HostState;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.model.Placement;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.HostTypeRecord;
import io.roundpack.records.packing.ItemRecord;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.records.packing.RestrictionRecord;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A random instance with split affinity groups, conflicts, pins, new VMs, hosts that are kept on and every host state, solved
 * by brute force. With types, the hosts also differ in their capacities and in the items that they accept.
 */
final class SmallInstance {
    static final int ITEM_COUNT = 9;
    static final int LISTED_HOST_COUNT = 5;
    static final int MAX_HOST_COUNT = 7;
    static final int PATTERN_COUNT = 1 << ITEM_COUNT;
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
    /** By listed host, with a last entry for a new one, like the next two. */
    final int[] types = new int[LISTED_HOST_COUNT + 1];

    final boolean[] isKeptOn = new boolean[types.length];
    /** Then by a pattern's bit mask. */
    final boolean[][] isFeasible = new boolean[types.length][PATTERN_COUNT];

    SmallInstance(SeededRandom random, boolean hasTypes) {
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
        for (int host = 0; host < LISTED_HOST_COUNT; host++) {
            isKeptOn[host] = !isInMaintenance[host] && random.nextInt(6) == 0;
            if (isKeptOn[host]) {
                migration.addKeepOnHosts(host);
            }
        }
        if (hasTypes) {
            addTypes(random, problem);
            for (int host = 0; host < LISTED_HOST_COUNT; host++) {
                if (!isInMaintenance[host]) {
                    List<Long> capacities =
                            problem.getHostTypes(types[host] - 1).getCapacitiesList();
                    migration
                            .addHostSizesBuilder()
                            .setHost(host)
                            .addAllUsableCapacities(capacities)
                            .addAllLoadLimits(capacities);
                }
            }
            migration
                    .getGoalBuilder()
                    .setExistingHostLimit(countExistingHosts())
                    .setHostLimit(countExistingHosts());
        } else {
            problem.setMinHostCount((int) IntStream.range(0, LISTED_HOST_COUNT)
                    .filter(this::isRequired)
                    .count());
        }
        record = problem.setMigration(migration.build().toByteString()).build();
        for (int host = 0; host < types.length; host++) {
            for (int pattern = 0; pattern < PATTERN_COUNT; pattern++) {
                isFeasible[host][pattern] = fitsHost(host, pattern);
            }
        }
    }

    private boolean isRequired(int host) {
        return isKeptOn[host] || Ints.contains(pinnedHosts, host);
    }

    int countExistingHosts() {
        return LISTED_HOST_COUNT - Booleans.countTrue(isInMaintenance);
    }

    /** Consecutive hosts may share a type. Item i has restriction i + 1. */
    private void addTypes(SeededRandom random, ProblemRecord.Builder problem) {
        for (int host = 0; host < LISTED_HOST_COUNT; host++) {
            if (!isInMaintenance[host]) {
                if (host == 0 || random.nextInt(3) > 0) {
                    // The hosts that may hold a pin fit every item.
                    int minCapacity = host < 2 ? 12 : 8;
                    problem.addHostTypesBuilder()
                            .addCapacities(Math.min(CAPACITY, minCapacity + random.nextInt(20)))
                            .addCapacities(
                                    host > 1 && random.nextInt(30) == 0
                                            ? 0
                                            : Math.min(CAPACITY, minCapacity + random.nextInt(20)));
                }
                types[host] = problem.getHostTypesCount();
                HostTypeRecord.Builder type = problem.getHostTypesBuilder(types[host] - 1);
                type.setMaxCount(type.getMaxCount() + 1).setMinCount(type.getMinCount() + (isRequired(host) ? 1 : 0));
            }
            problem.addCurrentHostTypes(isInMaintenance[host] ? -1 : types[host]);
        }
        for (int item = 0; item < ITEM_COUNT; item++) {
            RestrictionRecord.Builder restriction = problem.addRestrictionsBuilder();
            problem.getItemsBuilder(item).setRestriction(item + 1);
            for (int type = 1; type <= problem.getHostTypesCount(); type++) {
                if (pinnedHosts[item] < 0 ? random.nextInt(7) > 0 : types[pinnedHosts[item]] == type) {
                    restriction.addHostTypes(type);
                }
            }
        }
    }

    long getCapacity(int host, int dimension) {
        int type = types[Math.min(host, LISTED_HOST_COUNT)];
        return type == 0 ? CAPACITY : record.getHostTypes(type - 1).getCapacities(dimension);
    }

    boolean acceptsItem(int host, int item) {
        int type = types[Math.min(host, LISTED_HOST_COUNT)];
        return type == 0 || record.getRestrictions(item).getHostTypesList().contains(type);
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

    private boolean fitsHost(int host, int pattern) {
        List<ItemRecord> items = streamItems(pattern).mapToObj(record::getItems).toList();
        List<Integer> groups = items.stream()
                .flatMap(item -> item.getConflictGroupsList().stream())
                .toList();
        return streamItems(pattern).allMatch(item -> acceptsItem(host, item))
                && groups.stream().allMatch(group -> Collections.frequency(groups, group) == 1)
                && IntStream.range(0, 2)
                        .allMatch(dimension -> items.stream()
                                        .mapToLong(item -> item.getDemands(dimension))
                                        .sum()
                                <= getCapacity(host, dimension));
    }

    static IntStream streamItems(int pattern) {
        return IntStream.range(0, ITEM_COUNT).filter(item -> (pattern >> item & 1) != 0);
    }

    /** Returns the fewest moved VMs by the greatest host count, or {@link #INFEASIBLE}. */
    int[] computeMinMoveCounts() {
        int vmCount = Arrays.stream(stayCounts).flatMapToInt(Arrays::stream).sum();
        int[] minMoveCounts = new int[MAX_HOST_COUNT + 1];
        Arrays.setAll(minMoveCounts, hostCount -> {
            int stayCount = new Search(hostCount).findStayCount(0, PATTERN_COUNT - 1, 0);
            return stayCount < 0 ? INFEASIBLE : vmCount - stayCount;
        });
        return minMoveCounts;
    }

    /** Returns a feasible placement on at most {@code hostCount} hosts, with few VMs that stay. There must be one. */
    Placement findPlacement(int hostCount) {
        Search search = new Search(hostCount);
        int[] hostByItem = new int[ITEM_COUNT];
        for (int host = 0, remaining = PATTERN_COUNT - 1, activeCount = 0; remaining > 0; host++) {
            int pattern = remaining;
            while (search.findStayCount(host, remaining, activeCount, pattern) < 0) {
                checkArgument(pattern > 0, "hostCount (%s) is too low.", hostCount);
                pattern = (pattern - 1) & remaining;
            }
            for (int item : streamItems(pattern).toArray()) {
                hostByItem[item] = host;
            }
            remaining ^= pattern;
            activeCount += isActive(host, pattern) ? 1 : 0;
        }
        return new Placement(hostByItem, host -> types[Math.min(host, LISTED_HOST_COUNT)]);
    }

    private boolean isActive(int host, int pattern) {
        return pattern > 0 || isKeptOn[Math.min(host, LISTED_HOST_COUNT)];
    }

    /** A memoized search over the pattern of each host, for one limit on the host count. */
    private final class Search {
        private static final int UNKNOWN = -2;

        private final int hostCount;
        private final int[][] gains;
        private final int[] stayCounts;

        Search(int hostCount) {
            this.hostCount = hostCount;
            int newCount = Math.max(0, hostCount - (record.getHostTypesCount() == 0 ? 0 : countExistingHosts()));
            gains = IntStream.range(0, LISTED_HOST_COUNT + newCount)
                    .mapToObj(SmallInstance.this::computeGains)
                    .toArray(int[][]::new);
            stayCounts = new int[gains.length * PATTERN_COUNT * (hostCount + 1)];
            Arrays.fill(stayCounts, UNKNOWN);
        }

        /** Returns the most VMs of the {@code remaining} items that stay on the hosts from {@code host} on, or -1. */
        int findStayCount(int host, int remaining, int activeCount) {
            if (host == gains.length || activeCount > hostCount) {
                return remaining == 0 && activeCount <= hostCount ? 0 : -1;
            }
            int key = (host * PATTERN_COUNT + remaining) * (hostCount + 1) + activeCount;
            if (stayCounts[key] == UNKNOWN) {
                int best = findStayCount(host, remaining, activeCount, 0);
                for (int pattern = remaining; pattern > 0; pattern = (pattern - 1) & remaining) {
                    best = Math.max(best, findStayCount(host, remaining, activeCount, pattern));
                }
                stayCounts[key] = best;
            }
            return stayCounts[key];
        }

        int findStayCount(int host, int remaining, int activeCount, int pattern) {
            int rest = gains[host][pattern] < 0
                    ? -1
                    : findStayCount(host + 1, remaining ^ pattern, activeCount + (isActive(host, pattern) ? 1 : 0));
            return rest < 0 ? -1 : rest + gains[host][pattern];
        }
    }

    /** Returns for each pattern the VMs that stay if {@code host} holds it, or -1 if it cannot. */
    private int[] computeGains(int host) {
        boolean isListed = host < LISTED_HOST_COUNT;
        int[] gains = new int[PATTERN_COUNT];
        Arrays.setAll(
                gains,
                pattern -> isFeasible[Math.min(host, LISTED_HOST_COUNT)][pattern]
                                && !(pattern > 0 && isListed && isInMaintenance[host])
                                && streamItems(pattern)
                                        .allMatch(item -> pinnedHosts[item] < 0 || pinnedHosts[item] == host)
                        ? streamItems(pattern)
                                .map(item -> isListed ? stayCounts[item][host] : 0)
                                .sum()
                        : -1);
        return gains;
    }
}
