package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.roundpack.migration.MigrationRecords;
import io.roundpack.migration.MoveLimits;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.instance.MoveBound;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.verifier.output.MoveBoundCheck;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the counting bound on moves, of the solver and of the verifier, with the best of all placements of small instances. */
class MoveBoundTest {
    private static final int VM_COUNT = 6;
    private static final int CURRENT_HOST_COUNT = 3;
    private static final int HOST_LIMIT = 4;
    private static final int CAPACITY = 10;

    /** A group or host of -1 is none. */
    private record Row(int cpu, int memory, int host, int affinityGroup, int antiAffinityGroup) {}

    @Test
    void boundNeverExceedsTheFewestMovesAndUsuallyEqualsThem(@TempDir Path directory) throws IOException {
        Random random = new Random(1);
        int caseCount = 0;
        int tightCount = 0;
        for (int migrationInstance = 0; migrationInstance < 300; migrationInstance++) {
            List<Row> rows = IntStream.range(0, VM_COUNT)
                    .mapToObj(vm -> generateRow(vm, random))
                    .toList();
            Workload workload = readWorkload(rows, directory.resolve("vms.csv"));
            MoveBound bound = new MoveBound(
                    new MigrationInstance(MigrationRecords.createProblemRecord(workload, MoveLimits.DEFAULT)));
            int[] minMoveCounts = computeMinMoveCounts(rows);
            for (int hostCount = 1; hostCount <= HOST_LIMIT; hostCount++) {
                if (minMoveCounts[hostCount] <= VM_COUNT) {
                    assertThat(bound.computeBound(hostCount))
                            .as("%s on %d hosts", rows, hostCount)
                            .isLessThanOrEqualTo(minMoveCounts[hostCount]);
                    assertThat(new MoveBoundCheck(workload).computeBound(hostCount))
                            .isEqualTo(bound.computeBound(hostCount));
                    caseCount++;
                    tightCount += bound.computeBound(hostCount) == minMoveCounts[hostCount] ? 1 : 0;
                }
            }
        }
        assertThat(tightCount).isGreaterThan(caseCount / 2);
    }

    /** The first two VMs may have to share a host, the others may have to avoid each other, and the last may be new. */
    private static Row generateRow(int vm, Random random) {
        int maxDemand = vm < 2 ? CAPACITY / 2 : CAPACITY * 2 / 3;
        return new Row(
                1 + random.nextInt(maxDemand),
                1 + random.nextInt(maxDemand),
                vm == VM_COUNT - 1 && random.nextBoolean() ? -1 : random.nextInt(CURRENT_HOST_COUNT),
                vm < 2 ? random.nextInt(2) - 1 : -1,
                vm < 2 ? -1 : random.nextInt(3) - 1);
    }

    private static Workload readWorkload(List<Row> rows, Path file) throws IOException {
        StringBuilder text = new StringBuilder("name,cpu,memory,current_host,affinity_group,anti_affinity_group\n");
        for (int vm = 0; vm < VM_COUNT; vm++) {
            Row row = rows.get(vm);
            text.append("vm%d,%d,%d,%s,%s,%s\n"
                    .formatted(
                            vm,
                            row.cpu,
                            row.memory,
                            formatName("h", row.host),
                            formatName("g", row.affinityGroup),
                            formatName("a", row.antiAffinityGroup)));
        }
        String capacity = String.valueOf(CAPACITY);
        return WorkloadReader.readWorkload(
                Files.writeString(file, text), InputOptions.forHost(Map.of("cpu", capacity, "memory", capacity)));
    }

    private static String formatName(String prefix, int index) {
        return index < 0 ? "" : prefix + index;
    }

    /** Returns the fewest moves by the greatest number of hosts in use, or more than all VMs if nothing is feasible. */
    private static int[] computeMinMoveCounts(List<Row> rows) {
        int[] minMoveCounts = new int[HOST_LIMIT + 1];
        Arrays.fill(minMoveCounts, VM_COUNT + 1);
        List<Integer> hosts = IntStream.range(0, HOST_LIMIT).boxed().toList();
        for (List<Integer> placement : Lists.cartesianProduct(Collections.nCopies(VM_COUNT, hosts))) {
            if (isFeasible(rows, placement)) {
                int moveCount = (int) IntStream.range(0, VM_COUNT)
                        .filter(vm -> rows.get(vm).host >= 0 && rows.get(vm).host != placement.get(vm))
                        .count();
                for (int hostCount = Set.copyOf(placement).size(); hostCount <= HOST_LIMIT; hostCount++) {
                    minMoveCounts[hostCount] = Math.min(minMoveCounts[hostCount], moveCount);
                }
            }
        }
        return minMoveCounts;
    }

    private static boolean isFeasible(List<Row> rows, List<Integer> placement) {
        int[] cpu = new int[HOST_LIMIT];
        int[] memory = new int[HOST_LIMIT];
        for (int vm = 0; vm < VM_COUNT; vm++) {
            Row row = rows.get(vm);
            int host = placement.get(vm);
            cpu[host] += row.cpu;
            memory[host] += row.memory;
            for (int other = 0; other < vm; other++) {
                boolean breaksRule = placement.get(other) == host
                        ? row.antiAffinityGroup >= 0 && row.antiAffinityGroup == rows.get(other).antiAffinityGroup
                        : row.affinityGroup >= 0 && row.affinityGroup == rows.get(other).affinityGroup;
                if (breaksRule) {
                    return false;
                }
            }
        }
        return Math.max(Ints.max(cpu), Ints.max(memory)) <= CAPACITY;
    }

    @Test
    void noVmStaysOnAHostInMaintenance(@TempDir Path directory) throws IOException {
        Path hostsFile = Files.writeString(directory.resolve("hosts.csv"), "name,state\ng,maintenance\nh,on\n");
        InputOptions options = InputOptions.forHost(Map.of("cpu", "10"))
                .withReading(new ReadOptions.Builder()
                        .setHostsFile(hostsFile.toString())
                        .build());
        Workload workload = LocalRun.readInput(directory, "name,cpu,current_host\na,1,g\nb,2,g\nc,5,h\n", options)
                .workload();

        assertThat(new MoveBoundCheck(workload).computeBound(2)).isEqualTo(2);
    }
}
