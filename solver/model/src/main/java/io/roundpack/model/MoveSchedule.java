package io.roundpack.model;

import com.google.common.collect.Streams;
import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * The ordered moves of a plan in time. The estimate starts each step when the longest move of the one before has ended.
 *
 * @param moves one for each of {@link Plan#listMigrations}
 * @param hasEstimate whether the workload has a memory resource with a unit; otherwise each move counts only its setup
 */
public record MoveSchedule(List<ScheduledMove> moves, boolean hasEstimate) {
    /**
     * One move. Times are in seconds from the start of the first step.
     *
     * @param dependencies the ascending indexes of the moves that must have ended before it starts; all are of earlier steps
     */
    public record ScheduledMove(
            Plan.Migration migration, long startSeconds, long durationSeconds, ImmutableIntArray dependencies) {
        public long getEndSeconds() {
            return startSeconds + durationSeconds;
        }
    }

    public MoveSchedule {
        moves = List.copyOf(moves);
    }

    /** Derives the schedule of {@code plan}, whose moves must be ordered and valid. */
    public static MoveSchedule fromPlan(Plan plan, ScheduleLimits limits) {
        Workload workload = plan.getWorkload();
        List<MoveDurations.Copy<String>> allCopies = listCopies(plan, limits);
        List<Plan.Migration> migrations = plan.listMigrations();
        List<Vm> vms = plan.listMovingVms();
        List<ImmutableIntArray> dependencies = MoveDependencies.listDependencies(workload, migrations, vms);
        List<ScheduledMove> moves = new ArrayList<>();
        long startSeconds = 0;
        while (moves.size() < migrations.size()) {
            int step = migrations.get(moves.size()).step();
            List<MoveDurations.Copy<String>> copies = new ArrayList<>();
            for (int index = moves.size();
                    index < migrations.size() && migrations.get(index).step() == step;
                    index++) {
                copies.add(allCopies.get(index));
            }
            long[] durations = MoveDurations.computeSeconds(copies);
            for (long duration : durations) {
                int index = moves.size();
                moves.add(new ScheduledMove(migrations.get(index), startSeconds, duration, dependencies.get(index)));
            }
            startSeconds += Longs.max(durations);
        }
        return new MoveSchedule(moves, MemoryResource.findSizeFunction(workload).isPresent());
    }

    /** Returns the size and the link speeds of each of {@link Plan#listMigrations}. */
    public static List<MoveDurations.Copy<String>> listCopies(Plan plan, ScheduleLimits limits) {
        Workload workload = plan.getWorkload();
        ToIntFunction<Vm> sizes = MemoryResource.findSizeFunction(workload).orElse(vm -> 0);
        return Streams.zip(
                        plan.listMigrations().stream(),
                        plan.listMovingVms().stream(),
                        (move, vm) -> new MoveDurations.Copy<>(
                                sizes.applyAsInt(vm),
                                move.fromHost(),
                                limits.getLinkSpeed(workload, move.fromHost()),
                                move.toHost(),
                                limits.getLinkSpeed(workload, move.toHost())))
                .toList();
    }

    /** Returns the estimated time from the start of the first move to the end of the last. */
    public Duration getDuration() {
        return Duration.ofSeconds(
                moves.stream().mapToLong(ScheduledMove::getEndSeconds).max().orElse(0));
    }
}
