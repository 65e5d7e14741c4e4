package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.rules.GreedyCompletion;
import io.roundpack.packing.rules.RuleModel;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.WorkBudget;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** If each VM has its own short list of allowed hosts, the cost must grow with the lists, not with the VMs times the hosts. */
class AllowedHostsScaleTest {
    private static final int VMS_PER_HOST = 10;

    @TempDir
    private Path directory;

    /** Round 0 completes the current placement whatever its budget and the deadline are. */
    @Test
    void workOfTheFirstRestartsGrowsWithTheLists() throws IOException {
        assertThat(countCompletionWork(1000))
                .as("the work for four times the VMs and hosts")
                .isLessThan(8 * countCompletionWork(250));
    }

    @Test
    void memoryOfAListDoesNotDependOnTheHostsThatItOmits() {
        int hostCount = 25_000;
        long firstHostsByteCount = countAllocatedBytes(createProblem(hostCount, 1));

        assertThat(countAllocatedBytes(createProblem(hostCount, hostCount - 50)))
                .as("the bytes for lists of the last hosts")
                .isLessThan(2 * firstHostsByteCount);
    }

    /** The hosts are half full, and each VM may run on its own and on four random ones. */
    private long countCompletionWork(int hostCount) throws IOException {
        Random random = new Random(1);
        String rows = IntStream.range(0, hostCount * VMS_PER_HOST)
                .mapToObj(vm -> "vm%d,5,h%d,%s\n"
                        .formatted(
                                vm,
                                vm / VMS_PER_HOST,
                                IntStream.concat(IntStream.of(vm / VMS_PER_HOST), random.ints(4, 0, hostCount))
                                        .distinct()
                                        .mapToObj(host -> "h" + host)
                                        .collect(Collectors.joining(";"))))
                .collect(Collectors.joining());
        Workload workload = WorkloadReader.readWorkload(
                Files.writeString(directory.resolve("vms.csv"), "name,cpu,current_host,allowed_hosts\n" + rows),
                InputOptions.forHost(Map.of("cpu", "100")).withToleratedFailures(1));
        Instance instance = workload.getInstance();
        int[] origins = IntStream.range(0, instance.getItemCount())
                .map(item -> item / VMS_PER_HOST)
                .toArray();
        int[] moveCosts = new int[origins.length];
        Arrays.fill(moveCosts, 1);
        WorkBudget budget = new WorkBudget(0);

        assertThat(GreedyCompletion.completeAssignment(
                                new RuleModel(instance, origins, moveCosts), origins, new SeededRandom(1), budget)
                        .copyHosts())
                .isEqualTo(origins);
        return budget.getUsed();
    }

    /** Each host is a type, and each item accepts three of the 50 types from {@code firstType}. */
    private static ProblemRecord createProblem(int hostCount, int firstType) {
        Random random = new Random(1);
        ProblemRecord.Builder problem = ProblemRecord.newBuilder().addCapacities(100);
        IntStream.range(0, hostCount)
                .forEach(
                        host -> problem.addHostTypesBuilder().addCapacities(100).setMaxCount(1));
        for (int restriction = 1; restriction <= 10_000; restriction++) {
            problem.addRestrictionsBuilder()
                    .addAllHostTypes(random.ints(firstType, firstType + 50)
                            .distinct()
                            .limit(3)
                            .sorted()
                            .boxed()
                            .toList());
            problem.addItemsBuilder().addDemands(1).setRestriction(restriction);
        }
        return problem.build();
    }

    private static long countAllocatedBytes(ProblemRecord problem) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startByteCount = threads.getCurrentThreadAllocatedBytes();
        assertThat(PackingRecords.toInstance(problem).getItemCount()).isEqualTo(problem.getItemsCount());
        return threads.getCurrentThreadAllocatedBytes() - startByteCount;
    }
}
