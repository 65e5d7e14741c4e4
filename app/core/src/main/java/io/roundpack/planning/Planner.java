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

    /** Returns the time to keep from the search for {@link #createPlan}. Balancing alone uses only leftover time. */
    public static Duration computeTimeReserve(Workload workload) {
        return workload.hasCurrentHosts() ? computeWork(workload).multipliedBy(SLOWDOWN_ALLOWANCE) : Duration.ZERO;
    }

    private static Duration computeWork(Workload workload) {
        return Comparators.min(
                MAX_WORK, WORK_PER_ITEM.multipliedBy(workload.getInstance().getItemCount()));
    }

    /**
     * Returns a plan with few migrations on no more hosts than {@code hostByItem} uses, within {@code remainingTime}.
     * Without current hosts, the search only balances the free capacity, which saves migrations in the next run.
     */
    public static Plan createPlan(Workload workload, int[] hostByItem, Duration remainingTime) {

        long endNanos = System.nanoTime() + remainingTime.toNanos();
        long workUnits = Comparators.min(remainingTime.dividedBy(SLOWDOWN_ALLOWANCE), computeWork(workload))
                .toNanos();
        ExecutorService executor = Executors.newSingleThreadExecutor();
        Future<Plan> searchedPlan = executor.submit(() -> minimizeMigrations(workload, hostByItem, workUnits));
        executor.shutdown();
        Plan renamedPlan = workload.hasCurrentHosts()
                ? minimizeMigrations(workload, hostByItem, 0)
                : Plan.fromItemHosts(workload, hostByItem);
        try {
            return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(
                    searchedPlan, endNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
        } catch (TimeoutException | ExecutionException e) {
            LoggerFactory.getLogger(Planner.class)
                    .warn(
                            "The search for a better plan ended with {}, so the plan keeps the host loads of the incumbent.",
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
                MigrationMinimizer.minimizeMigrations(
                        workload.getInstance(),
                        vmCounts,
                        workload.computeCurrentItemHosts(),
                        hostByItem,
                        new WorkBudget(workUnits)));
    }
}
