package io.roundpack.planning;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import io.roundpack.model.Plan;
import io.roundpack.model.Workload;
import io.roundpack.packing.PackingRecords;
import io.roundpack.packing.local.MigrationMinimizer;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.WorkBudget;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;

/** Converts a workload to the search's input, and the search's best placement to a plan. */
public final class Planner {
    // See journal/planning.md.
    private static final Duration WORK_PER_ITEM = Duration.ofMillis(10);
    private static final Duration MAX_WORK = Duration.ofSeconds(60);

    /** The work budget fits its time even on a machine that is this much slower than the reference core. */
    private static final int SLOWDOWN_ALLOWANCE = 3;

    private Planner() {}

    /** Returns the problem definition, which holds no names. */
    public static ProblemRecord createProblemRecord(Workload workload) {
        ProblemRecord.Builder record = PackingRecords.toRecord(workload.getInstance()).toBuilder();
        if (workload.hasCurrentHosts()) {
            record.addAllCurrentHosts(Ints.asList(workload.computeCurrentItemHosts()));
        }
        return record.build();
    }

    /** Returns the least time with which {@link #createPlan} uses its whole, deterministic work budget. */
    public static Duration computeTimeReserve(Workload workload) {
        Duration work = Comparators.min(
                MAX_WORK, WORK_PER_ITEM.multipliedBy(workload.getInstance().getItemCount()));
        return workload.hasCurrentHosts() ? work.multipliedBy(SLOWDOWN_ALLOWANCE) : Duration.ZERO;
    }

    /** Returns a plan with few migrations on no more hosts than {@code hostByItem} uses, within {@code remainingTime}. */
    public static Plan createPlan(Workload workload, int[] hostByItem, Duration remainingTime) {
        if (!workload.hasCurrentHosts()) {
            return Plan.fromItemHosts(workload, hostByItem);
        }
        long endNanos = System.nanoTime() + remainingTime.toNanos();
        long workUnits =
                Comparators.min(remainingTime, computeTimeReserve(workload)).toNanos() / SLOWDOWN_ALLOWANCE;
        ExecutorService executor = Executors.newSingleThreadExecutor();
        Future<Plan> searchedPlan = executor.submit(() -> minimizeMigrations(workload, hostByItem, workUnits));
        executor.shutdown();
        Plan renamedPlan = minimizeMigrations(workload, hostByItem, 0);
        try {
            return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(
                    searchedPlan, endNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
        } catch (TimeoutException | ExecutionException e) {
            LoggerFactory.getLogger(Planner.class)
                    .warn(
                            "The migration search ended with {}; the plan only renames hosts.",
                            Throwables.getRootCause(e).getClass().getName());
            searchedPlan.cancel(true);
            return renamedPlan;
        }
    }

    private static Plan minimizeMigrations(Workload workload, int[] hostByItem, long workUnits) {
        int[] vmCounts = IntStream.range(0, hostByItem.length)
                .map(item -> workload.getVmsOfItem(item).size())
                .toArray();
        return Plan.fromItemHosts(
                workload,
                MigrationMinimizer.minimize(
                        workload.getInstance(),
                        vmCounts,
                        workload.computeCurrentItemHosts(),
                        hostByItem,
                        new WorkBudget(workUnits)));
    }
}
