package io.roundpack.planning;

import com.google.common.primitives.Ints;
import io.roundpack.model.Plan;
import io.roundpack.model.Workload;
import io.roundpack.packing.PackingRecords;
import io.roundpack.records.packing.ProblemRecord;
import java.time.Duration;

/** Converts a workload to the search's input, and the search's best placement to a plan. */
public final class Planner {
    private Planner() {}

    /** Returns the problem definition, which holds no names. */
    public static ProblemRecord createProblemRecord(Workload workload) {
        ProblemRecord.Builder record = PackingRecords.toRecord(workload.getInstance()).toBuilder();
        if (workload.hasCurrentHosts()) {
            record.addAllCurrentHosts(Ints.asList(workload.computeCurrentItemHosts()));
        }
        return record.build();
    }

    /** Returns a plan on no more hosts than {@code hostByItem} uses, within {@code remainingTime}. */
    public static Plan createPlan(Workload workload, int[] hostByItem, Duration remainingTime) {
        return Plan.fromItemHosts(workload, hostByItem);
    }
}
