package io.roundpack.migration.order;

import com.google.common.primitives.Longs;
import io.roundpack.migration.instance.DecodedMigration;
import io.roundpack.migration.proto.MoveRecord;
import io.roundpack.migration.proto.PlanRecordOrBuilder;
import io.roundpack.migration.proto.ScheduleRecord;
import io.roundpack.model.LinkSpeeds;
import io.roundpack.model.MoveDurations;
import io.roundpack.model.MoveDurations.Copy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Applies {@link MoveDurations} to the VMs and hosts of a record. */
public record MoveTimes(DecodedMigration migration) {
    Copy<Integer> createCopy(int vm, int source, int target) {
        return new Copy<>(
                migration.vms().get(vm).memoryMebibytes, source, getLinkSpeed(source), target, getLinkSpeed(target));
    }

    /** Returns the seconds that a move adds to those of a host whose slots for parallel moves are all in use. */
    public double estimateBusySeconds(int vm, int source, int target) {
        long copySeconds = createCopy(vm, source, target).computeSeconds(1, 1) - MoveDurations.SETUP_SECONDS;
        return (double) copySeconds
                + (double) MoveDurations.SETUP_SECONDS / migration.record().getMaxParallelMoves();
    }

    private long getLinkSpeed(int host) {
        ScheduleRecord schedule = migration.record().getSchedule();
        if (host < schedule.getHostLinkSpeedsCount()) {
            return schedule.getHostLinkSpeeds(host);
        }
        return schedule.hasLinkSpeed() ? schedule.getLinkSpeed() : LinkSpeeds.ASSUMED_SPEED;
    }

    /** Returns the seconds by which {@code plan} exceeds the window, which are 0 without one. */
    public long computeExcessSeconds(PlanRecordOrBuilder plan) {
        ScheduleRecord schedule = migration.record().getSchedule();
        return schedule.hasWindowSeconds() ? Math.max(0, computeSeconds(plan) - schedule.getWindowSeconds()) : 0;
    }

    public long computeSeconds(PlanRecordOrBuilder plan) {
        Map<Integer, Integer> movedHosts = new HashMap<>();
        List<Copy<Integer>> step = new ArrayList<>();
        long seconds = 0;
        for (int index = 0; index < plan.getMovesCount(); index++) {
            MoveRecord move = plan.getMoves(index);
            Integer source = movedHosts.put(move.getVm(), move.getTargetHost());
            step.add(createCopy(
                    move.getVm(),
                    source == null ? migration.vms().get(move.getVm()).host : source,
                    move.getTargetHost()));
            if (index + 1 == plan.getMovesCount() || plan.getMoves(index + 1).getStep() != move.getStep()) {
                seconds += Longs.max(MoveDurations.computeSeconds(step));
                step.clear();
            }
        }
        return seconds;
    }
}
