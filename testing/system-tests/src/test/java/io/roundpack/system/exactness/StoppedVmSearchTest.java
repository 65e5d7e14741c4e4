package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.roundpack.check.PlanCheck;
import io.roundpack.engine.RoundReport;
import io.roundpack.migration.DeliveredPlan;
import io.roundpack.migration.MigrationRecords;
import io.roundpack.migration.MoveLimits;
import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputSource;
import io.roundpack.model.Outcome;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Plan;
import io.roundpack.model.Resource;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.packing.PackingProblem;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.Solution;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the bounds and the plans of tiny estates with stopped VMs on tight disks with brute force on their rows. */
class StoppedVmSearchTest {
    private static final int SEED_COUNT = 60;
    private static final int HOST_COUNT = 4;
    private static final int ROW_COUNT = 8;
    private static final int CAPACITY = 12;
    private static final int ANY_HOST = -1;
    private static final int MAX_ROUND = 400;
    private static final long BUDGET = 20_000_000;

    /** {@code allowedHost} is the only host beside its own that it may use, or {@link #ANY_HOST}. */
    private record Row(boolean isStopped, int cpu, int disk, int host, int allowedHost, boolean isSeparated) {}

    /** The current placement is valid. */
    private static List<Row> generateRows(Random random) {
        List<Row> rows = new ArrayList<>();
        while (rows.size() < ROW_COUNT) {
            boolean isStopped = rows.size() % 3 == 1;
            rows.add(new Row(
                    isStopped,
                    isStopped ? 0 : random.nextInt(1, 5),
                    random.nextInt(1, 8),
                    random.nextInt(HOST_COUNT),
                    random.nextInt(5) == 0 ? random.nextInt(HOST_COUNT) : ANY_HOST,
                    random.nextInt(4) == 0));
            if (!isValid(rows, rows.stream().mapToInt(Row::host).toArray())) {
                rows.remove(rows.size() - 1);
            }
            if (random.nextInt(100) == 0) {
                rows.clear();
            }
        }
        return rows;
    }

    private static boolean isValid(List<Row> rows, int[] hostByRow) {
        int[][] loads = new int[HOST_COUNT][3];
        for (int index = 0; index < rows.size(); index++) {
            Row row = rows.get(index);
            int host = hostByRow[index];
            loads[host][0] += row.cpu;
            loads[host][1] += row.disk;
            loads[host][2] += row.isSeparated ? CAPACITY : 0;
            if (Arrays.stream(loads[host]).anyMatch(load -> load > CAPACITY)
                    || (row.allowedHost != ANY_HOST && host != row.allowedHost && host != row.host)) {
                return false;
            }
        }
        return true;
    }

    private static int computeOptimum(List<Row> rows) {
        return IntStream.range(0, 1 << (2 * ROW_COUNT))
                .mapToObj(code -> IntStream.range(0, ROW_COUNT)
                        .map(index -> (code >> (2 * index)) & 3)
                        .toArray())
                .filter(hosts -> isValid(rows, hosts))
                .mapToInt(hosts -> (int) Arrays.stream(hosts).distinct().count())
                .min()
                .orElseThrow();
    }

    private static Workload createWorkload(List<Row> rows) {
        List<Vm> vms = new ArrayList<>();
        List<UnplannedVm> stoppedVms = new ArrayList<>();
        for (int index = 0; index < rows.size(); index++) {
            Row row = rows.get(index);
            String name = Integer.toString(index);
            List<String> groups = row.isSeparated ? List.of("replicas") : List.of();
            Set<String> allowedHosts =
                    row.allowedHost == ANY_HOST ? Set.of() : Set.copyOf(List.of("h" + row.allowedHost, "h" + row.host));
            if (row.isStopped) {
                List<BigDecimal> demands = List.of(BigDecimal.ZERO, BigDecimal.valueOf(row.disk));
                stoppedVms.add(new UnplannedVm(
                                name, index, UnplannedVm.Kind.STOPPED, "h" + row.host, demands, null, groups, false)
                        .withHostRules(Set.of(), allowedHosts));
            } else {
                vms.add(new Vm(name, index, List.of((long) row.cpu, (long) row.disk), null, groups, "h" + row.host)
                        .withHostRules(Set.of(), allowedHosts));
            }
        }
        return new Workload(
                new InputSource("", InputOptions.NONE, List.of()),
                Stream.of("cpu", "disk")
                        .map(name -> new Resource(
                                name,
                                "",
                                BigInteger.ONE,
                                BigDecimal.valueOf(CAPACITY),
                                BigDecimal.ONE,
                                BigDecimal.ZERO))
                        .toList(),
                vms,
                IntStream.range(0, HOST_COUNT)
                        .mapToObj(host -> new Host("h" + host, Host.State.ON))
                        .toList(),
                stoppedVms);
    }

    private static Plan createPlan(Workload workload) {
        ProblemRecord record = MigrationRecords.createProblemRecord(workload, MoveLimits.DEFAULT);
        Solution incumbent = PackingProblem.parse(record.toByteString())
                .createInitialState()
                .state()
                .incumbent();
        ByteString content =
                DeliveredPlan.computeContent(workload, record, incumbent, ByteString.EMPTY, BUDGET, () -> false);
        DeliveredPlan delivered = DeliveredPlan.fromContent(workload, record, content);
        PlanCheck.checkFiles(delivered);
        return delivered.plan();
    }

    @Test
    void boundIsTrueAndEveryMoveLeavesTheRowsValid() throws Exception {
        int provenCount = 0;
        int relocationCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            List<Row> rows = generateRows(new Random(new SplittableRandom(seed).nextLong()));
            Workload workload = createWorkload(rows);
            int optimum = computeOptimum(rows);

            RoundReport last = HostTypeSearchTest.solveAndVerify(
                    PackingRecords.toRecord(workload.getInstance()).toBuilder(),
                    UnaryOperator.identity(),
                    MAX_ROUND,
                    BUDGET);
            Plan plan = createPlan(workload);

            assertThat(last.incumbentObjective()).as("seed %d", seed).isEqualTo(optimum);
            assertThat(last.lowerBound()).as("seed %d", seed).isLessThanOrEqualTo(optimum);
            assertThat(plan.getRelocationOutcome()).as("seed %d", seed).isEqualTo(Outcome.EXECUTABLE);
            int[] hostByRow = rows.stream().mapToInt(Row::host).toArray();
            for (Plan.Migration move : plan.listMigrations()) {
                hostByRow[Integer.parseInt(move.vmName())] =
                        Integer.parseInt(move.toHost().substring(1));
                assertThat(isValid(rows, hostByRow))
                        .as("seed %d, %s", seed, move)
                        .isTrue();
            }
            assertThat(Arrays.stream(hostByRow).distinct().count())
                    .as("seed %d", seed)
                    .isEqualTo(plan.getHostCount());
            provenCount += last.isOptimal() ? 1 : 0;
            relocationCount += plan.listVmsToRelocate().size();
        }
        assertThat(provenCount).isEqualTo(SEED_COUNT);
        assertThat(relocationCount).isGreaterThan(SEED_COUNT / 10);
    }
}
