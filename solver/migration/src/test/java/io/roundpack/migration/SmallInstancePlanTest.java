package io.roundpack.migration;

import static io.roundpack.migration.SmallInstance.INFEASIBLE;
import static io.roundpack.migration.SmallInstance.ITEM_COUNT;
import static io.roundpack.migration.SmallInstance.LISTED_HOST_COUNT;
import static io.roundpack.migration.SmallInstance.MAX_HOST_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.roundpack.migration.bound.MoveBounds;
import io.roundpack.migration.columns.Drafts;
import io.roundpack.migration.columns.HostModel;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.instance.MoveBound;
import io.roundpack.migration.instance.RunningVm;
import io.roundpack.migration.order.MoveOrder;
import io.roundpack.migration.order.MoveSearch;
import io.roundpack.migration.proto.MigrationState;
import io.roundpack.migration.proto.MoveRecord;
import io.roundpack.migration.proto.Obstacle;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.migration.search.DirectEvacuation;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Placement;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.HeuristicTask;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.SearchState;
import io.roundpack.search.Solution;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replays the plans of the phase for small instances, and compares them with brute force. */
class SmallInstancePlanTest {
    private static final int INSTANCE_COUNT = 200;
    private static final long TASK_BUDGET = 3_000_000;

    @ParameterizedTest
    @CsvSource({"false, false, 0.95", "true, false, 0.95", "false, true, 0.7", "true, true, 0.7"})
    void everyPlanMeetsEveryRuleAndMostHaveTheFewestMoves(boolean hasTypes, boolean isFallback, double minBestShare) {
        int caseCount = 0;
        int bestCount = 0;
        for (int seed = 0; seed < INSTANCE_COUNT; seed++) {
            SmallInstance small = new SmallInstance(new SeededRandom(seed), hasTypes);
            int[] minMoveCounts = small.computeMinMoveCounts();
            int minHostCount = Ints.lastIndexOf(minMoveCounts, INFEASIBLE) + 1;
            if (minHostCount <= MAX_HOST_COUNT) {
                MigrationInstance migrationInstance = new MigrationInstance(small.record);
                List<PlanRecord> plans = runPhase(small, small.findPlacement(minHostCount), isFallback)
                        .plans();
                assertThat(plans.get(0).getHostCount())
                        .as("the hosts of seed %d", seed)
                        .isEqualTo(minHostCount);
                plans.forEach(plan -> checkPlan(small, migrationInstance, plan));
                caseCount++;
                int movedCount = migrationInstance.countMovedVms(
                        Ints.toArray(plans.get(0).getHostsList()));
                bestCount += movedCount == minMoveCounts[minHostCount] ? 1 : 0;
            }
        }

        assertThat(bestCount).isGreaterThan((int) (minBestShare * caseCount));
    }

    @Test
    void planIsNearlyAlwaysExecutableIfDirectMovesReachAPlacementOnTheExistingHosts() {
        int caseCount = 0;
        int blockedCount = 0;
        for (int seed = 0; seed < 3 * INSTANCE_COUNT; seed++) {
            SmallInstance small = new SmallInstance(new SeededRandom(seed), true);
            int minHostCount = Ints.lastIndexOf(small.computeMinMoveCounts(), INFEASIBLE) + 1;
            MigrationInstance migrationInstance = new MigrationInstance(small.record);
            if (minHostCount <= small.countExistingHosts()
                    && hasDirectPlan(small, migrationInstance, new int[ITEM_COUNT], 0)) {
                caseCount++;
                PlanRecord plan = runPhase(small, small.findPlacement(minHostCount), false)
                        .selectPlan();
                blockedCount += plan.getObstacle() == Obstacle.NO_OBSTACLE ? 0 : 1;
            }
        }
        assertThat(blockedCount).as("the plans that need a missing host").isLessThanOrEqualTo(caseCount / 100);
        assertThat(caseCount).isGreaterThan(INSTANCE_COUNT / 2);
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void searchesOnTheWholeInstanceMeetEveryRule(boolean hasTypes) {
        int[] successCounts = new int[3];
        for (int seed = 0; seed < INSTANCE_COUNT / 8; seed++) {
            SmallInstance small = new SmallInstance(new SeededRandom(seed), hasTypes);
            int hostCount = Ints.lastIndexOf(small.computeMinMoveCounts(), INFEASIBLE) + 1;
            MigrationInstance migrationInstance = new MigrationInstance(small.record);
            for (int method = 0; method < successCounts.length && hostCount < MAX_HOST_COUNT; method++) {
                Findings findings = new Findings(
                        new PlanSet(MigrationState.getDefaultInstance(), migrationInstance.getMigration()),
                        new MoveBounds(migrationInstance, new MoveBound(migrationInstance), List.of()),
                        small.findPlacement(hostCount),
                        new SeededRandom(seed));
                RepackSearch search = new RepackSearch(findings);
                WorkBudget budget = new WorkBudget(TASK_BUDGET);
                switch (method) {
                    case 0 -> search.searchPlan(new HostModel(migrationInstance), hostCount, 100, budget);
                    case 1 -> search.repairOverloads(hostCount, budget);
                    default -> {
                        findings.orderMoves(
                                Drafts.completeDraft(migrationInstance, Drafts.keepAllItems(migrationInstance)),
                                budget);
                        search.reducePlan(hostCount, 100, new WorkBudget(100 * TASK_BUDGET));
                    }
                }
                findings.getPlans().plans().forEach(plan -> checkPlan(small, migrationInstance, plan));
                successCounts[method] += findings.hasPlan(hostCount) ? 1 : 0;
            }
        }
        assertThat(Ints.min(successCounts))
                .as("the least of %s", Ints.asList(successCounts))
                .isGreaterThan(INSTANCE_COUNT / 16);
    }

    @Test
    void directEvacuationAndItsExtensionsMeetEveryRule() {
        int evacuationCount = 0;
        int extensionCount = 0;
        for (int seed = 0; seed < 20 * INSTANCE_COUNT; seed++) {
            SmallInstance small = new SmallInstance(new SeededRandom(seed), true);
            MigrationInstance migrationInstance = new MigrationInstance(small.record);
            SeededRandom random = new SeededRandom(seed);
            int[] placement = DirectEvacuation.evacuateHosts(migrationInstance, new WorkBudget(TASK_BUDGET))
                    .orElse(null);
            if (placement != null) {
                PlanRecord plan =
                        MoveOrder.createPlan(migrationInstance, placement, random, new WorkBudget(TASK_BUDGET));
                checkPlan(small, migrationInstance, plan);
                evacuationCount++;
                if (plan.getObstacle() == Obstacle.NO_OBSTACLE) {
                    Optional<PlanRecord> extended = new PlanExtension(migrationInstance, random)
                            .extendPlan(plan, plan.getHostCount() - 1, new WorkBudget(TASK_BUDGET / 10));
                    extended.ifPresent(extension -> checkPlan(small, migrationInstance, extension));
                    extensionCount += extended.filter(extension -> extension.getHostCount() < plan.getHostCount())
                                    .isPresent()
                            ? 1
                            : 0;
                }
            }
        }
        assertThat(evacuationCount).isGreaterThan(INSTANCE_COUNT);
        assertThat(extensionCount).isGreaterThan(10);
    }

    @Test
    void moveSearchMeetsEveryRuleAndFindsAPlanIfDirectMovesReachOne() {
        int planCount = 0;
        int indirectCount = 0;
        for (int seed = 0; seed < 3 * INSTANCE_COUNT; seed++) {
            SmallInstance small = new SmallInstance(new SeededRandom(seed), true);
            MigrationInstance migrationInstance = new MigrationInstance(small.record);

            Optional<PlanRecord> plan = new MoveSearch(
                            migrationInstance, small.countExistingHosts(), new SeededRandom(seed))
                    .findPlan(new WorkBudget(10 * TASK_BUDGET));

            boolean hasDirectPlan = hasDirectPlan(small, migrationInstance, new int[ITEM_COUNT], 0);
            assertThat(plan.isPresent() || !hasDirectPlan)
                    .as("a plan for seed %d", seed)
                    .isTrue();
            if (plan.isPresent()) {
                checkPlan(small, migrationInstance, plan.get());
                assertThat(plan.get().getObstacle()).isEqualTo(Obstacle.NO_OBSTACLE);
                planCount++;
                indirectCount += hasDirectPlan ? 0 : 1;
            }
        }
        assertThat(planCount).isGreaterThan(INSTANCE_COUNT);
        assertThat(indirectCount).isPositive();
    }

    /** The instance lets a host that must be added accept every item. */
    @Test
    void pinsHoldAlthoughTheIncumbentHasOnlyAddedHosts() {
        for (int seed = 0; seed < INSTANCE_COUNT / 4; seed++) {
            SmallInstance small = new SmallInstance(new SeededRandom(seed), true);

            PlanSet plans =
                    runPhase(small, new Placement(IntStream.range(0, ITEM_COUNT).toArray()), true);

            assertThat(plans.plans())
                    .isNotEmpty()
                    .allSatisfy(plan -> checkPlan(small, new MigrationInstance(small.record), plan));
        }
    }

    private static PlanSet runPhase(SmallInstance small, Placement placement, boolean isFallback) {
        MigrationInstance migrationInstance = new MigrationInstance(small.record);
        MigrationProblem problem = new MigrationProblem(small.record);
        Solution incumbent = new Solution(
                placement.computeObjective(migrationInstance.getInstance()),
                PackingRecords.toRecord(placement).toByteString());
        ByteString content = isFallback
                ? problem.computeFallback(incumbent, ByteString.EMPTY, 0, () -> false)
                : runRounds(problem, incumbent);
        return new PlanSet(
                PackingRecords.parseMessage(MigrationState.parser(), content), migrationInstance.getMigration());
    }

    private static ByteString runRounds(MigrationProblem problem, Solution incumbent) {
        ByteString content = ByteString.EMPTY;
        for (int round = 1; ; round++) {
            SearchState state = new SearchState(incumbent, 0, content);
            List<ByteString> results = new ArrayList<>();
            for (HeuristicTask task :
                    problem.planRound(state, new RoundLimits(round, 4, 1, 1)).heuristics()) {
                results.add(problem.runTask(
                        state, task.input(), 100L * round + results.size(), new WorkBudget(TASK_BUDGET)));
            }
            if (results.isEmpty()) {
                return content;
            }
            content = problem.mergeResults(state, results).content();
        }
    }

    private static void checkPlan(SmallInstance small, MigrationInstance migrationInstance, PlanRecord plan) {
        int[] hostByItem = Ints.toArray(plan.getHostsList());
        Set<Integer> activeHosts = new HashSet<>(plan.getHostsList());
        for (int item = 0; item < ITEM_COUNT; item++) {
            assertThat(allowsItem(small, hostByItem, item, ITEM_COUNT))
                    .as("item %d in %s", item, plan)
                    .isTrue();
        }
        boolean addsHost = Ints.max(hostByItem) >= LISTED_HOST_COUNT;
        boolean hasTypes = small.record.getHostTypesCount() > 0;
        IntStream.range(0, LISTED_HOST_COUNT)
                .filter(host -> small.isKeptOn[host]
                        || (hasTypes && Ints.max(hostByItem) >= LISTED_HOST_COUNT && !small.isInMaintenance[host]))
                .forEach(activeHosts::add);
        assertThat(plan.getHostCount()).isEqualTo(activeHosts.size());
        int[] hostByVm =
                migrationInstance.getVms().stream().mapToInt(vm -> vm.host).toArray();
        for (MoveRecord move : plan.getMovesList()) {
            hostByVm[move.getVm()] = move.getTargetHost();
            addsHost |= move.getTargetHost() >= LISTED_HOST_COUNT;
            assertThat(small.acceptsItem(
                                    move.getTargetHost(),
                                    migrationInstance.getVms().get(move.getVm()).item)
                            && fitsHost(
                                    small,
                                    migrationInstance,
                                    hostByVm,
                                    migrationInstance.getVms().get(move.getVm())))
                    .as("the move %s in %s", move, plan)
                    .isTrue();
        }
        assertThat(migrationInstance.getVms()).allMatch(vm -> hostByVm[vm.index] == hostByItem[vm.item]);
        assertThat(migrationInstance.getVms())
                .as("the VMs, of which none may move a third time in %s", plan)
                .allMatch(vm -> plan.getMovesList().stream()
                                .filter(move -> move.getVm() == vm.index)
                                .count()
                        <= 2);
        assertThat(plan.getObstacle()).isEqualTo(hasTypes && addsHost ? Obstacle.MISSING_HOST : Obstacle.NO_OBSTACLE);
    }

    /** Returns whether the host of {@code item} may hold it beside the others among the first {@code itemCount}. */
    private static boolean allowsItem(SmallInstance small, int[] hostByItem, int item, int itemCount) {
        int host = hostByItem[item];
        int pattern = IntStream.range(0, itemCount)
                .filter(other -> hostByItem[other] == host)
                .map(other -> 1 << other)
                .sum();
        return small.isFeasible[Math.min(host, LISTED_HOST_COUNT)][pattern]
                && !(host < LISTED_HOST_COUNT && small.isInMaintenance[host])
                && (small.pinnedHosts[item] < 0 || small.pinnedHosts[item] == host);
    }

    /** Returns whether the host of {@code arrival} is within its capacities, and has no other VM of its groups. */
    private static boolean fitsHost(
            SmallInstance small, MigrationInstance migrationInstance, int[] hostByVm, RunningVm arrival) {
        int host = hostByVm[arrival.index];
        List<RunningVm> vms = migrationInstance.getVms().stream()
                .filter(vm -> hostByVm[vm.index] == host)
                .toList();
        return IntStream.range(0, 2)
                        .allMatch(dimension -> vms.stream()
                                        .mapToLong(vm -> vm.demands[dimension])
                                        .sum()
                                <= small.getCapacity(host, dimension))
                && vms.stream()
                        .filter(vm -> vm.index != arrival.index)
                        .noneMatch(
                                vm -> Arrays.stream(vm.groups).anyMatch(group -> Ints.contains(arrival.groups, group)));
    }

    /** Tries every placement on the listed hosts that keeps the hosts of the items below {@code item}. */
    private static boolean hasDirectPlan(
            SmallInstance small, MigrationInstance migrationInstance, int[] hostByItem, int item) {
        if (item == ITEM_COUNT) {
            return canMoveDirectly(small, migrationInstance, hostByItem);
        }
        for (hostByItem[item] = 0; hostByItem[item] < LISTED_HOST_COUNT; hostByItem[item]++) {
            if (allowsItem(small, hostByItem, item, item + 1)
                    && hasDirectPlan(small, migrationInstance, hostByItem, item + 1)) {
                return true;
            }
        }
        return false;
    }

    /** Makes each move as soon as it fits, which misses a few orders. */
    private static boolean canMoveDirectly(SmallInstance small, MigrationInstance migrationInstance, int[] hostByItem) {
        int[] hostByVm =
                migrationInstance.getVms().stream().mapToInt(vm -> vm.host).toArray();
        for (int attempt = 0; attempt < ITEM_COUNT * ITEM_COUNT; attempt++) {
            int item = attempt % ITEM_COUNT;
            List<RunningVm> vms = migrationInstance.getVms().stream()
                    .filter(vm -> vm.item == item)
                    .toList();
            int[] next = hostByVm.clone();
            vms.forEach(vm -> next[vm.index] = hostByItem[item]);
            if (vms.stream().allMatch(vm -> fitsHost(small, migrationInstance, next, vm))) {
                System.arraycopy(next, 0, hostByVm, 0, next.length);
            }
        }
        return migrationInstance.getVms().stream().allMatch(vm -> hostByVm[vm.index] == hostByItem[vm.item]);
    }
}
