package io.roundpack.verifier.output;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.verifier.VerificationException.checkCondition;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.ImmutableIntArray;
import io.roundpack.formats.output.ScheduleCsv;
import io.roundpack.formats.output.SiteFiles;
import io.roundpack.model.BadInputException;
import io.roundpack.model.MoveSchedule;
import io.roundpack.model.Outcome;
import io.roundpack.model.Plan;
import io.roundpack.model.Plan.Migration;
import io.roundpack.model.ScheduleLimits;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.verifier.VerificationException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Checks schedule.csv, and the limits on a plan in time. docs/schedule.md has the argument for the dependencies. */
public final class ScheduleAudit {
    private ScheduleAudit() {}

    /** {@code plan} has passed {@link MigrationReplay}. {@code storedVms} are, by host, the stopped VMs that are there during all moves and that its workload does not count. */
    static void auditFile(Path directory, JsonRecord result, Plan plan, ListMultimap<String, UnplannedVm> storedVms)
            throws IOException {
        if (!result.hasField(SiteFiles.RESULT_ID_FIELD)) {
            return;
        }
        ScheduleLimits limits = parseLimits(result);
        checkStepSizes(plan, limits);
        MoveSchedule schedule = MoveSchedule.fromPlan(plan, limits);
        checkCondition(
                Arrays.equals(
                        AuditedOutput.readFile(directory, ScheduleCsv.FILE_NAME), ScheduleCsv.formatSchedule(schedule)),
                "%s does not follow from the moves",
                ScheduleCsv.FILE_NAME);
        checkDependencies(plan, schedule, storedVms);
        if (schedule.hasEstimate()) {
            result.checkField("estimated_seconds", schedule.getDuration().toSeconds());
        }
        checkCondition(
                !limits.isWindowExceeded(schedule.getDuration())
                        || !Outcome.EXECUTABLE
                                .formatName()
                                .equals(result.fields().get("outcome")),
                "the outcome is executable, but estimated_seconds (%d) exceeds window_seconds",
                schedule.getDuration().toSeconds());
    }

    private static ScheduleLimits parseLimits(JsonRecord result) {
        try {
            return new ScheduleLimits(
                    result.hasField("window_seconds")
                            ? Optional.of(Duration.ofSeconds(result.getCount("window_seconds")))
                            : Optional.empty(),
                    result.hasField("max_total_parallel_moves")
                            ? OptionalInt.of(result.getCount("max_total_parallel_moves"))
                            : OptionalInt.empty(),
                    result.fields().get("link_speed") instanceof Number speed
                            ? OptionalLong.of(speed.longValue())
                            : OptionalLong.empty());
        } catch (BadInputException e) {
            throw new VerificationException(e, result.location());
        }
    }

    /** Throws a {@link VerificationException} if a step has too many moves, unless all are of one affinity group. */
    public static void checkStepSizes(Plan plan, ScheduleLimits limits) {
        if (limits.maxTotalParallelMoves().isEmpty()) {
            return;
        }
        int maxCount = limits.maxTotalParallelMoves().getAsInt();
        List<Migration> migrations = plan.listMigrations();
        List<Vm> vms = plan.listMovingVms();
        Multimaps.index(
                        IntStream.range(0, vms.size()).iterator(),
                        index -> migrations.get(index).step())
                .asMap()
                .forEach((step, indexes) -> {
                    String group = vms.get(indexes.iterator().next()).affinityGroup();
                    checkCondition(
                            indexes.size() <= maxCount
                                    || (group != null
                                            && indexes.stream()
                                                    .allMatch(index -> group.equals(
                                                            vms.get(index).affinityGroup()))),
                            "step %d has %d moves, above max_total_parallel_moves (%d)",
                            step,
                            indexes.size(),
                            maxCount);
                });
    }

    /**
     * Checks that every execution that awaits the dependencies keeps capacities and anti-affinity groups. Each host receives
     * its arrivals in order, and loses only the VMs whose departures they depend on.
     */
    public static void checkDependencies(Plan plan, MoveSchedule schedule) {
        checkDependencies(plan, schedule, ImmutableListMultimap.of());
    }

    static void checkDependencies(Plan plan, MoveSchedule schedule, ListMultimap<String, UnplannedVm> storedVms) {
        MigrationReplay replay = new MigrationReplay(plan, Integer.MAX_VALUE);
        storedVms.forEach((host, vm) -> replay.addStorage(vm, host));
        List<Migration> migrations = plan.listMigrations();
        List<Vm> vms = plan.listMovingVms();
        SetMultimap<String, Integer> awaitedByHost = HashMultimap.create();
        Map<String, Integer> lastMoveByVm = new HashMap<>();
        for (int index = 0; index < migrations.size(); index++) {
            Migration move = migrations.get(index);
            ImmutableIntArray dependencies = schedule.moves().get(index).dependencies();
            Integer lastMove = lastMoveByVm.put(move.vmName(), index);
            Set<Integer> departures = dependencies.stream()
                    .filter(other -> migrations.get(other).fromHost().equals(move.toHost()))
                    .boxed()
                    .collect(Collectors.toSet());
            checkCondition(
                    dependencies.stream()
                                    .allMatch(other -> migrations.get(other).step() < move.step())
                            && (lastMove == null || dependencies.contains(lastMove))
                            && departures.containsAll(awaitedByHost.get(move.toHost()))
                            && (!continuesGroup(migrations, vms, index)
                                    || dependencies.equals(
                                            schedule.moves().get(index - 1).dependencies())),
                    "%s: the dependencies of VM %s are incomplete, or not of earlier steps",
                    ScheduleCsv.FILE_NAME,
                    quoteText(move.vmName()));
            for (int departure : departures) {
                if (awaitedByHost.put(move.toHost(), departure)) {
                    replay.leaveHost(vms.get(departure), move.toHost());
                }
            }
            try {
                replay.enterHost(vms.get(index), move.toHost());
            } catch (VerificationException e) {
                throw new VerificationException(e, ScheduleCsv.FILE_NAME + ", move " + (index + 1));
            }
        }
    }

    private static boolean continuesGroup(List<Migration> migrations, List<Vm> vms, int index) {
        return index > 0
                && vms.get(index).affinityGroup() != null
                && migrations.get(index).step() == migrations.get(index - 1).step()
                && Objects.equals(
                        vms.get(index).affinityGroup(), vms.get(index - 1).affinityGroup());
    }
}
