package io.roundpack.planning;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.roundpack.check.PlanCheck;
import io.roundpack.migration.DeliveredPlan;
import io.roundpack.migration.MigrationRecords;
import io.roundpack.migration.MoveLimits;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputSource;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Placement;
import io.roundpack.model.Resource;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.Solution;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RegionFallbackTest {
    private static final int HOST_COUNT = 6700;
    private static final int VM_COUNT = 3 * HOST_COUNT;
    private static final long CAPACITY = 1_000_000;

    /** Three VMs fill each host of the incumbent exactly, so no repair finds another placement on so few hosts. */
    @Test
    void regionWhoseRepairFailsGetsTheIncumbentButNoExecutablePlan() {
        Resource cpu =
                new Resource("cpu", "", BigInteger.ONE, BigDecimal.valueOf(CAPACITY), BigDecimal.ONE, BigDecimal.ZERO);
        Random random = new Random(1);
        long[] demands = new long[VM_COUNT];
        for (int host = 0; host < HOST_COUNT; host++) {
            demands[host] = random.nextLong(280_000, 380_000);
            demands[HOST_COUNT + host] = random.nextLong(280_000, 380_000);
            demands[2 * HOST_COUNT + host] = CAPACITY - demands[host] - demands[HOST_COUNT + host];
        }
        List<Vm> vms = IntStream.range(0, VM_COUNT)
                .mapToObj(vm -> new Vm("vm" + vm, vm, List.of(demands[vm]), null, List.of(), "h" + vm / 2))
                .toList();
        Workload workload = new Workload(new InputSource("", InputOptions.NONE, List.of()), List.of(cpu), vms);
        ProblemRecord problem = MigrationRecords.createProblemRecord(workload, MoveLimits.DEFAULT);
        Placement incumbent = new Placement(
                IntStream.range(0, VM_COUNT).map(vm -> vm % HOST_COUNT).toArray());

        ByteString content = DeliveredPlan.computeContent(
                workload,
                problem,
                new Solution(HOST_COUNT, PackingRecords.toRecord(incumbent).toByteString()),
                ByteString.EMPTY,
                0,
                () -> true);

        DeliveredPlan delivered =
                PlanCheck.restateBounds(DeliveredPlan.fromContent(workload, problem, content), ByteString.EMPTY);
        assertThat(delivered.plan().getHostCount()).isEqualTo(HOST_COUNT);
        if (delivered.plan().countMovedVms() >= VM_COUNT / 2) {
            assertThat(List.of(MigrationPhase.NOT_RUN, MigrationPhase.INCOMPLETE))
                    .allMatch(phase -> phase.needsSearch(delivered.moves().orElseThrow(), VM_COUNT));
        }
    }
}
