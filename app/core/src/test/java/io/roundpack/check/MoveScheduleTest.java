package io.roundpack.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.ByteString;
import io.roundpack.migration.DeliveredPlan;
import io.roundpack.migration.MigrationRecords;
import io.roundpack.migration.MoveLimits;
import io.roundpack.migration.MovePolicy;
import io.roundpack.migration.instance.DecodedMigration;
import io.roundpack.migration.order.MoveTimes;
import io.roundpack.migration.proto.MigrationState;
import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.MoveSchedule;
import io.roundpack.model.MoveSchedule.ScheduledMove;
import io.roundpack.model.Plan;
import io.roundpack.model.Plan.Migration;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.ScheduleLimits;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.output.ScheduleAudit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Orders the moves between two given placements, and checks their priorities, durations and dependencies. */
class MoveScheduleTest {
    private static final int HOST_COUNT = 7;
    private static final int CAPACITY = 20;

    @TempDir
    Path directory;

    private record OrderedPlan(Plan plan, ProblemRecord problem, ByteString content) {}

    private Workload readWorkload(String vms) throws IOException {
        StringBuilder hosts = new StringBuilder("name,cpu,memory (GiB),link_speed\n");
        for (int host = 0; host < HOST_COUNT; host++) {
            hosts.append("h%d,%d,%d,%d Gbit/s\n".formatted(host, CAPACITY, CAPACITY, host == 0 ? 1 : 10));
        }
        return WorkloadReader.readWorkload(
                Files.writeString(
                        directory.resolve("vms.csv"),
                        "name,cpu,memory (GiB),current_host,anti_affinity_group,affinity_group\n" + vms),
                InputOptions.NONE.withReading(new ReadOptions.Builder()
                        .setHostsFile(Files.writeString(directory.resolve("hosts.csv"), hosts)
                                .toString())
                        .build()));
    }

    /** Every plan exceeds the window of 0 s by its whole duration. */
    private static ScheduleLimits createLimits(int maxTotalParallelMoves) {
        return new ScheduleLimits(
                Optional.of(Duration.ZERO), OptionalInt.of(maxTotalParallelMoves), OptionalLong.empty());
    }

    private static OrderedPlan orderMoves(Plan placement, int maxParallelMoves, ScheduleLimits limits) {
        ProblemRecord problem = MigrationRecords.createProblemRecord(
                placement.getWorkload(),
                new MoveLimits(OptionalInt.empty(), maxParallelMoves, MovePolicy.DEFAULT, limits));
        ByteString content = DeliveredPlan.orderMoves(placement, problem);
        DeliveredPlan delivered = DeliveredPlan.fromContent(placement.getWorkload(), problem, content);
        PlanCheck.checkFiles(delivered);
        return new OrderedPlan(delivered.plan(), problem, content);
    }

    private Plan orderMoves(String vms, String finalHosts, int maxTotalParallelMoves) throws IOException {
        Plan placement = new Plan(readWorkload(vms), List.of(finalHosts.split(" ")));
        ScheduleLimits limits =
                new ScheduleLimits(Optional.empty(), OptionalInt.of(maxTotalParallelMoves), OptionalLong.empty());
        return orderMoves(placement, 2, limits).plan();
    }

    @Test
    void overloadComesFirstAndThenTheQuickestHost() throws IOException {
        Plan plan = orderMoves("""
                a1,2,2,h1,,
                a2,2,2,h1,,
                a3,2,2,h1,,
                b1,1,1,h2,,
                b2,1,1,h2,,
                over,5,5,h3,,
                large,17,17,h3,,
                base,1,1,h4,,
                """, "h4 h4 h4 h4 h4 h4 h3 h4", 1);

        assertThat(plan.listMigrations())
                .extracting(Migration::fromHost)
                .containsExactly("h3", "h2", "h2", "h1", "h1", "h1");
    }

    @Test
    void movesOfSimilarLengthShareAStepIfTheWindowRequiresIt() throws IOException {
        Workload workload =
                readWorkload("a1,1,8,h1,,\na2,1,1,h1,,\nb1,1,8,h2,,\nb2,1,1,h2,,\nc,1,1,h3,,\nd,1,1,h4,,\n");
        Plan placement = new Plan(workload, List.of("h3", "h3", "h4", "h4", "h3", "h4"));

        assertThat(orderMoves(placement, 2, createLimits(2)).plan().listMigrations())
                .extracting(Migration::vmName)
                .containsExactly("a1", "b1", "a2", "b2");
    }

    @Test
    void moveAwaitsOnlyTheDepartureThatMakesRoomForIt() throws IOException {
        Plan plan = orderMoves("""
                blocked,10,10,h1,,
                blocker,12,12,h2,,
                stays,8,8,h2,,
                base,1,1,h3,,
                slow,4,4,h0,,
                """, "h2 h3 h2 h3 h3", 10);

        MoveSchedule schedule = plan.getSchedule(ScheduleLimits.NONE);

        assertThat(plan.listMigrations()).extracting(Migration::vmName).containsExactly("blocker", "slow", "blocked");
        assertThat(schedule.moves())
                .extracting(move -> move.dependencies().asList())
                .containsExactly(List.of(), List.of(), List.of(0));
        // 20 s and twice the memory: 12 GiB at 5 Gbit/s, 4 GiB at 1 Gbit/s, and 10 GiB at 10 Gbit/s.
        assertThat(schedule.moves()).extracting(ScheduledMove::durationSeconds).containsExactly(62L, 89L, 38L);
        assertThat(schedule.getDuration()).hasSeconds(89 + 38);
    }

    @Test
    void everyExecutionThatAwaitsTheDependenciesMeetsTheRules() throws IOException {
        int dependentCount = 0;
        int rejectedCount = 0;
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            Optional<Plan> placement = createPlacement(random);
            if (placement.isEmpty()) {
                continue;
            }
            ScheduleLimits limits = createLimits(1 + random.nextInt(8));
            OrderedPlan ordered = orderMoves(placement.get(), 1 + random.nextInt(3), limits);
            MoveSchedule schedule = ordered.plan().getSchedule(limits);

            ScheduleAudit.checkDependencies(ordered.plan(), schedule);
            for (int execution = 0; execution < 5; execution++) {
                executeInRandomOrder(ordered.plan(), schedule, random);
            }
            MoveTimes times = new MoveTimes(
                    DecodedMigration.parseMigration(ordered.problem().getMigration()));
            assertThat(times.computeExcessSeconds(
                            MigrationState.parseFrom(ordered.content()).getPlans(0)))
                    .as("the duration in the search, with seed %d", seed)
                    .isEqualTo(schedule.getDuration().toSeconds());
            if (schedule.moves().stream().anyMatch(move -> !move.dependencies().isEmpty())) {
                dependentCount++;
                rejectedCount += isRejectedWithoutDependencies(ordered.plan(), schedule) ? 1 : 0;
            }
        }
        assertThat(dependentCount).isGreaterThan(100).isEqualTo(rejectedCount);
    }

    @Test
    void auditRejectsAStepAboveTheLimit() throws IOException {
        Plan plan = orderMoves("a,1,1,h1,,\nb,1,1,h2,,\nc,1,1,h3,,\n", "h3 h3 h3", 2);

        assertThatThrownBy(() -> ScheduleAudit.checkStepSizes(plan, createLimits(1)))
                .hasMessageContaining("step 1 has 2 moves");
    }

    private static boolean isRejectedWithoutDependencies(Plan plan, MoveSchedule schedule) {
        try {
            ScheduleAudit.checkDependencies(
                    plan,
                    new MoveSchedule(
                            schedule.moves().stream()
                                    .map(move -> new ScheduledMove(move.migration(), 0, 0, ImmutableIntArray.of()))
                                    .toList(),
                            false));
            return false;
        } catch (VerificationException e) {
            return true;
        }
    }

    /** Fills five hosts nearly to their capacity, and puts the VMs on random current hosts, which may be overloaded. */
    private Optional<Plan> createPlacement(Random random) throws IOException {
        StringBuilder vms = new StringBuilder();
        List<String> finalHosts = new ArrayList<>();
        for (int host = 0; host < 5; host++) {
            int cpu = CAPACITY;
            int memory = CAPACITY;
            for (int index = 0; cpu >= 7 && memory >= 7; index++) {
                int vmCpu = 1 + random.nextInt(7);
                int vmMemory = 1 + random.nextInt(7);
                cpu -= vmCpu;
                memory -= vmMemory;
                vms.append("vm-%d-%d,%d,%d,h%d,%s,%s\n"
                        .formatted(
                                host,
                                index,
                                vmCpu,
                                vmMemory,
                                random.nextInt(HOST_COUNT - 1),
                                index == 2 || index == 3 ? "apart-" + index : "",
                                index < 2 && host % 2 == 0 ? "pair-" + host : ""));
                finalHosts.add("h" + host);
            }
        }
        try {
            return Optional.of(new Plan(readWorkload(vms.toString()), finalHosts));
        } catch (BadInputException e) {
            // The last row of a small table may equal the sum of the others.
            return Optional.empty();
        }
    }

    /** Starts or ends a random move, with a preference for starts, and checks the target of each start. */
    private static void executeInRandomOrder(Plan plan, MoveSchedule schedule, Random random) {
        List<Vm> vms = plan.listMovingVms();
        Set<List<String>> presences = new HashSet<>();
        plan.getWorkload().getVms().forEach(vm -> presences.add(List.of(vm.name(), String.valueOf(vm.currentHost()))));
        List<Integer> waiting =
                new ArrayList<>(IntStream.range(0, vms.size()).boxed().toList());
        List<Integer> running = new ArrayList<>();
        Set<Integer> ended = new HashSet<>();
        while (ended.size() < vms.size()) {
            Collections.shuffle(waiting, random);
            Optional<Integer> ready = waiting.stream()
                    .filter(index -> ended.containsAll(
                            schedule.moves().get(index).dependencies().asList()))
                    .findFirst();
            if (ready.isPresent() && (running.isEmpty() || random.nextInt(4) > 0)) {
                Migration move = plan.listMigrations().get(ready.get());
                assertThat(presences).contains(List.of(move.vmName(), move.fromHost()));
                checkArrival(plan.getWorkload(), presences, vms.get(ready.get()), move.toHost());
                waiting.remove(ready.get());
                running.add(ready.get());
            } else {
                int index = running.remove(random.nextInt(running.size()));
                Migration move = plan.listMigrations().get(index);
                presences.remove(List.of(move.vmName(), move.fromHost()));
                ended.add(index);
            }
        }
    }

    private static void checkArrival(Workload workload, Set<List<String>> presences, Vm arriving, String host) {
        presences.add(List.of(arriving.name(), host));
        List<Vm> residents = workload.getVms().stream()
                .filter(vm -> presences.contains(List.of(vm.name(), host)))
                .toList();
        for (int dimension = 0; dimension < 2; dimension++) {
            assertThat(Workload.sumDemands(residents, dimension))
                    .isLessThanOrEqualTo(
                            workload.getHostResources(host).get(dimension).computeLoadLimit());
        }
        assertThat(residents)
                .noneMatch(vm -> !vm.equals(arriving)
                        && !Collections.disjoint(vm.antiAffinityGroups(), arriving.antiAffinityGroups()));
    }
}
