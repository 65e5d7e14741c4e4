package io.roundpack.planning;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.roundpack.model.Instance;
import io.roundpack.model.Plan;
import io.roundpack.model.Workload;
import io.roundpack.records.packing.ItemRecord;
import io.roundpack.records.packing.ProblemRecord;
import java.time.Duration;

/** Converts a workload to the search's input, and the search's best placement to a plan. */
public final class Planner {
    private Planner() {}

    /** Returns the problem definition, which holds no names. */
    public static ProblemRecord createProblemRecord(Workload workload) {
        Instance instance = workload.getInstance();
        ProblemRecord.Builder record =
                ProblemRecord.newBuilder().addAllCapacities(Longs.asList(instance.copyCapacities()));
        for (int item = 0; item < instance.getItemCount(); item++) {
            record.addItems(ItemRecord.newBuilder()
                    .addAllDemands(Longs.asList(instance.copyDemands(item)))
                    .addAllConflictGroups(Ints.asList(instance.copyConflictGroups(item))));
        }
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
