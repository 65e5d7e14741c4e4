package io.roundpack.migration.instance;

import com.google.common.primitives.Ints;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.model.DecodedProblem;
import io.roundpack.model.Instance;
import io.roundpack.model.Placement;
import io.roundpack.records.packing.ProblemRecord;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** An instance with its hosts and running VMs. Immutable. */
public final class MigrationInstance {
    public static final int NO_HOST = -1;

    private static final long MERGE_STEP_WORK = 2;
    private static final int INCLUDED_MERGE_STEP_COUNT = 8;

    /**
     * What the annealing pays for a move.
     *
     * @param move what it pays for each VM while it searches
     * @param memory what it pays for one scaled unit of memory while it searches
     * @param memoryCost in moves, what that unit counts when it compares feasible states
     */
    public record Weights(double move, double memory, double memoryCost) {
        private static final Weights MOVES_ONLY = new Weights(1, 0, 0);
    }

    private final DecodedProblem problem;
    private final Instance instance;
    private final MigrationRecord record;
    private final HostTable hosts;
    private final List<RunningVm> vms;
    private final int[] origins;
    private final int[] moveCosts;
    private final double[] memories;
    private final Weights weights;
    private final BitSet pinnedItems = new BitSet();
    private final int[][] conflictGroups;
    /** One bit for each conflict group, modulo 64. */
    private final long[] groupMasks;

    public MigrationInstance(ProblemRecord problem) {
        this(DecodedProblem.fromRecord(problem));
    }

    public MigrationInstance(DecodedProblem problem) {
        this(problem, DecodedMigration.parseMigration(problem.record().getMigration(), problem.instance()));
    }

    private MigrationInstance(DecodedProblem problem, DecodedMigration migration) {
        this.problem = problem;
        instance = problem.instance();
        record = migration.record();
        vms = migration.vms();
        hosts = new HostTable(instance, record, problem.record().getCurrentHostTypesList());
        int itemCount = instance.getItemCount();
        origins = new int[itemCount];
        Arrays.setAll(origins, item -> {
            int host = item < problem.record().getCurrentHostsCount()
                    ? problem.record().getCurrentHosts(item)
                    : NO_HOST;
            return host != NO_HOST && hosts.canHold(host, item) ? host : NO_HOST;
        });
        moveCosts = new int[itemCount];
        vms.forEach(vm -> moveCosts[vm.item] += vm.host == origins[vm.item] ? 1 : 0);
        memories = new double[itemCount];
        vms.forEach(vm -> memories[vm.item] += vm.host == origins[vm.item] ? getMemory(vm) : 0);
        weights = Weights.MOVES_ONLY;
        record.getPinnedItemsList().forEach(pinnedItems::set);
        conflictGroups = new int[itemCount][];
        Arrays.setAll(conflictGroups, instance::getSharedConflictGroups);
        groupMasks = new long[itemCount];
        for (int item = 0; item < itemCount; item++) {
            for (int group : conflictGroups[item]) {
                groupMasks[item] |= 1L << group;
            }
        }
    }

    private MigrationInstance(MigrationInstance migrationInstance, Weights weights) {
        problem = migrationInstance.problem;
        instance = migrationInstance.instance;
        record = migrationInstance.record;
        hosts = migrationInstance.hosts;
        vms = migrationInstance.vms;
        origins = migrationInstance.origins;
        moveCosts = migrationInstance.moveCosts;
        memories = migrationInstance.memories;
        pinnedItems.or(migrationInstance.pinnedItems);
        conflictGroups = migrationInstance.conflictGroups;
        groupMasks = migrationInstance.groupMasks;
        this.weights = weights;
    }

    public MigrationInstance withWeights(Weights newWeights) {
        return new MigrationInstance(this, newWeights);
    }

    /** Returns the instance after {@code plan}, in which each item that has moved is pinned. The emptied hosts are still on. */
    public MigrationInstance applyPlan(PlanRecord plan) {
        int[] hostByItem = Ints.toArray(plan.getHostsList());
        BitSet fixedItems = (BitSet) pinnedItems.clone();
        plan.getMovesList().forEach(move -> fixedItems.set(vms.get(move.getVm()).item));
        MigrationRecord.Builder moved = record.toBuilder().clearPinnedItems();
        fixedItems.stream().forEach(moved::addPinnedItems);
        ProblemRecord movedProblem = problem.record().toBuilder()
                .clearCurrentHosts()
                .addAllCurrentHosts(Ints.asList(hostByItem))
                .clearMigration()
                .build();
        return new MigrationInstance(
                new DecodedProblem(movedProblem, instance),
                new DecodedMigration(
                        moved.build(),
                        vms.stream()
                                .map(vm -> new RunningVm(vm, hostByItem[vm.item]))
                                .toList()));
    }

    /** Returns the {@link DecodedProblem#record}, which has no items. */
    public ProblemRecord getProblem() {
        return problem.record();
    }

    public Instance getInstance() {
        return instance;
    }

    public DecodedMigration getMigration() {
        return new DecodedMigration(record, vms);
    }

    /** Returns the {@link DecodedMigration#record}, which has no VMs. */
    public MigrationRecord getRecord() {
        return record;
    }

    public int getItemCount() {
        return origins.length;
    }

    public List<RunningVm> getVms() {
        return vms;
    }

    public HostTable getHosts() {
        return hosts;
    }

    /** Returns whether every item has a host, and every count, restriction, capacity and conflict holds exactly. */
    public boolean isFeasible(int[] hostByItem) {
        return !Ints.contains(hostByItem, NO_HOST)
                && new Placement(hostByItem, hosts::getType)
                        .findViolation(instance)
                        .isEmpty();
    }

    /** Returns the {@link #getOrigin} of each item. */
    public int[] copyOrigins() {
        return origins.clone();
    }

    /** Returns the host on which most VMs of {@code item} can stay, or {@link #NO_HOST}. */
    public int getOrigin(int item) {
        return origins[item];
    }

    /** Returns the number of VMs that move if {@code item} leaves its origin. */
    public int getMoveCost(int item) {
        return moveCosts[item];
    }

    /** Returns what the annealing pays while {@code item} is outside its origin. */
    public double computeSearchCost(int item) {
        return weights.move * moveCosts[item] + weights.memory * memories[item];
    }

    /** Returns what the memory that moves with {@code item} counts in a feasible state, in moves. */
    public double computeMemoryCost(int item) {
        return weights.memoryCost * memories[item];
    }

    private double getMemory(RunningVm vm) {
        return record.getGoal().hasMemoryDimension()
                ? (double) vm.demands[record.getGoal().getMemoryDimension()]
                : 0;
    }

    /** Returns whether {@code item} must be on its origin. */
    public boolean isPinned(int item) {
        return pinnedItems.get(item);
    }

    public int countConflictGroups(int item) {
        return conflictGroups[item].length;
    }

    public boolean hasConflict(int firstItem, int secondItem) {
        return (groupMasks[firstItem] & groupMasks[secondItem]) != 0
                && haveCommonGroup(conflictGroups[firstItem], conflictGroups[secondItem]);
    }

    /** Returns the work of {@link #hasConflict}, which merges the groups of both items. */
    public long estimateConflictWork(int firstItem, int secondItem) {
        int stepCount = countConflictGroups(firstItem) + countConflictGroups(secondItem);
        return 1
                + countConflictGroups(firstItem)
                + MERGE_STEP_WORK * Math.max(0, stepCount - INCLUDED_MERGE_STEP_COUNT);
    }

    /** Both arrays must be ascending. */
    private static boolean haveCommonGroup(int[] firstGroups, int[] secondGroups) {
        for (int first = 0, second = 0; first < firstGroups.length && second < secondGroups.length; ) {
            if (firstGroups[first] == secondGroups[second]) {
                return true;
            } else if (firstGroups[first] < secondGroups[second]) {
                first++;
            } else {
                second++;
            }
        }
        return false;
    }

    /** Returns the scaled memory of the VMs that move. */
    public double sumMovedMemory(int[] hostByItem) {
        double memory = 0;
        for (RunningVm vm : vms) {
            memory += hostByItem[vm.item] == vm.host ? 0 : getMemory(vm);
        }
        return memory;
    }

    public int countMovedVms(int[] hostByItem) {
        return (int) vms.stream().filter(vm -> hostByItem[vm.item] != vm.host).count();
    }
}
