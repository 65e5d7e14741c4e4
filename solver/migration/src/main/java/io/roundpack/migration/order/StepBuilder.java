package io.roundpack.migration.order;

import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.instance.RunningVm;
import io.roundpack.migration.proto.MoveRecord;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.migration.proto.ScheduleRecord;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Groups a valid sequence of transfers into steps. An earlier transfer has precedence, and later ones use what it leaves. */
final class StepBuilder {
    private static final long TIME_CHECK_WORK = 300;

    private final PendingTransfers pending;
    private final @Nullable StepTimeLimit timeLimit;
    private final int maxHostMoveCount;
    private final int maxStepMoveCount;
    private final BitSet waiting = new BitSet();
    /** By host, the moves to or from it in the current step. */
    private final int[] moveCounts;

    private int stepMoveCount;

    private StepBuilder(MigrationInstance migrationInstance, List<Transfer> sequence, OptionalLong maxSharingSeconds) {
        pending = new PendingTransfers(migrationInstance, sequence);
        timeLimit = maxSharingSeconds.isPresent()
                ? new StepTimeLimit(pending.getHostLimit(), maxSharingSeconds.getAsLong())
                : null;
        maxHostMoveCount = migrationInstance.getRecord().getMaxParallelMoves();
        ScheduleRecord schedule = migrationInstance.getRecord().getSchedule();
        maxStepMoveCount =
                schedule.hasMaxTotalParallelMoves() ? schedule.getMaxTotalParallelMoves() : Integer.MAX_VALUE;
        waiting.set(0, sequence.size());
        moveCounts = new int[pending.getHostLimit()];
    }

    /**
     * Sets the moves of {@code plan}, and the number of those that use headroom.
     *
     * @param maxSharingSeconds that of the {@link StepTimeLimit}; empty for no such limit
     */
    static void addMoves(
            MigrationInstance migrationInstance,
            List<Transfer> sequence,
            OptionalLong maxSharingSeconds,
            PlanRecord.Builder plan,
            WorkBudget budget) {
        StepBuilder builder = new StepBuilder(migrationInstance, sequence, maxSharingSeconds);
        for (int step = 1; !builder.waiting.isEmpty(); step++) {
            WorkBudget.checkInterrupt();
            builder.addStep(step, plan, budget);
        }
        budget.charge(builder.pending.getLoads().getWorkUnits());
    }

    private void addStep(int step, PlanRecord.Builder plan, WorkBudget budget) {
        List<Integer> started = new ArrayList<>();
        stepMoveCount = 0;
        long visitedCount = 0;
        for (int index = waiting.nextSetBit(0);
                index >= 0 && stepMoveCount < maxStepMoveCount;
                index = waiting.nextSetBit(index + 1)) {
            visitedCount++;
            if (!started.isEmpty() && !canJoinStep(index, budget)) {
                continue;
            }
            if (timeLimit != null && started.isEmpty()) {
                timeLimit.startStep(pending.getCopies(index), pending.getSeconds(index));
            } else if (timeLimit != null) {
                timeLimit.addCopies(pending.getCopies(index));
            }
            startTransfer(index, step, plan);
            started.add(index);
        }
        for (int index : started) {
            pending.finishTransfer(index);
            moveCounts[pending.getTarget(index)] = 0;
            Arrays.stream(pending.getSources(index)).forEach(source -> moveCounts[source] = 0);
        }
        budget.charge(10 * visitedCount);
    }

    /** The tests ascend in their cost. */
    private boolean canJoinStep(int index, WorkBudget budget) {
        if (moveCounts[pending.getTarget(index)] >= maxHostMoveCount
                || !pending.mayStart(index)
                || !isWithinLimits(index)) {
            return false;
        }
        if (timeLimit != null) {
            budget.charge(TIME_CHECK_WORK);
            if (!timeLimit.allowsCopies(pending.getCopies(index))) {
                return false;
            }
        }
        return pending.canStart(index);
    }

    /** An affinity group above the limit of a host has its hosts to itself, and one above that of a step has the step. */
    private boolean isWithinLimits(int index) {
        int vmCount = pending.getSources(index).length;
        int maxCount = Math.max(0, maxHostMoveCount - vmCount);
        if (vmCount > maxStepMoveCount - stepMoveCount || moveCounts[pending.getTarget(index)] > maxCount) {
            return false;
        }
        for (int source : pending.getSources(index)) {
            if (moveCounts[source] > maxCount) {
                return false;
            }
        }
        return true;
    }

    private void startTransfer(int index, int step, PlanRecord.Builder plan) {
        Transfer transfer = pending.getTransfer(index);
        waiting.clear(index);
        plan.setHeadroomMoveCount(plan.getHeadroomMoveCount() + pending.startTransfer(index));
        for (RunningVm vm : transfer.vms()) {
            stepMoveCount++;
            moveCounts[transfer.targetHost()]++;
            moveCounts[pending.getHost(vm)]++;
            plan.addMoves(MoveRecord.newBuilder()
                    .setVm(vm.index)
                    .setTargetHost(transfer.targetHost())
                    .setStep(step));
        }
    }
}
