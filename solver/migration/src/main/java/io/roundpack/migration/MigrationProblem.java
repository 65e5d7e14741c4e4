package io.roundpack.migration;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.roundpack.migration.fleet.Fleet;
import io.roundpack.migration.fleet.MoveBound;
import io.roundpack.migration.order.MoveOrder;
import io.roundpack.migration.proto.MigrationResult;
import io.roundpack.migration.proto.MigrationTask;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.model.PackingRecords;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.HeuristicTask;
import io.roundpack.search.Refinement;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.RoundRequest;
import io.roundpack.search.SearchState;
import io.roundpack.search.Solution;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Finds executable plans with few moves, on the incumbent's host count and above. See journal/migration-phase.md. */
public final class MigrationProblem implements Refinement {
    /** A tight packing needs long attempts more than many. */
    private static final int ROUND_COUNT = 2;
    /** A limit on moves needs further rounds to narrow down the host count. */
    private static final int LIMITED_ROUND_COUNT = 5;

    private static final long BUDGET_PER_ITEM = 1_000_000;
    private static final long MIN_BUDGET = WorkBudget.UNITS_PER_SECOND / 50;
    private static final long MAX_BUDGET = 6 * WorkBudget.UNITS_PER_SECOND;
    private static final int MIN_TASK_COUNT = 3;
    /** Further independent attempts gain almost nothing. */
    private static final int MAX_TASK_COUNT = 32;

    /** The driver's work for ordering the moves of merged parts. */
    private static final long MERGE_BUDGET = WorkBudget.UNITS_PER_SECOND / 5;
    /** The client's work if no round has had its whole budget. */
    private static final long FALLBACK_BUDGET_PER_ITEM = 20_000;

    private final Fleet fleet;
    private final MoveBound bound;

    /** {@code record} must have a migration phase. */
    public MigrationProblem(ProblemRecord record) {
        fleet = new Fleet(record);
        bound = new MoveBound(fleet);
    }

    /** Returns the migration phase of a serialized {@link ProblemRecord}, if it has one. */
    public static Optional<Refinement> parse(ByteString definition) {
        ProblemRecord record = PackingRecords.parseMessage(ProblemRecord.parser(), definition);
        return record.getMigration().isEmpty() ? Optional.empty() : Optional.of(new MigrationProblem(record));
    }

    @Override
    public int countRounds() {
        return fleet.getRecord().hasMaxMoves() ? LIMITED_ROUND_COUNT : ROUND_COUNT;
    }

    @Override
    public RoundRequest planRound(SearchState state, RoundLimits limits) {
        long budget = Longs.constrainToRange(BUDGET_PER_ITEM * fleet.getItemCount(), MIN_BUDGET, MAX_BUDGET);
        int taskCount = Ints.constrainToRange(limits.slotCount(), MIN_TASK_COUNT, MAX_TASK_COUNT);
        List<HeuristicTask> tasks = selectTasks(state, limits.round(), taskCount).stream()
                .map(task -> new HeuristicTask(
                        task.getImprovedHostCount() > 0 ? "migration_improvement" : "migration_repair",
                        task.toByteString(),
                        budget))
                .toList();
        return new RoundRequest(budget, tasks, 0, 0);
    }

    private List<MigrationTask> selectTasks(SearchState state, int round, int taskCount) {
        return new TaskSelector(
                        fleet,
                        bound,
                        parsePlans(state.hints()),
                        state.incumbent().objective(),
                        round,
                        taskCount)
                .selectTasks();
    }

    @Override
    public ByteString runTask(SearchState state, ByteString input, long seed, WorkBudget budget) {
        return createRunner(state, seed)
                .runTask(PackingRecords.parseMessage(MigrationTask.parser(), input), budget)
                .toByteString();
    }

    @Override
    public Solution mergeResults(SearchState state, List<ByteString> results) {
        TaskRunner runner = createRunner(state, 0);
        List<PlanRecord> newPlans = new ArrayList<>();
        List<MigrationResult> parts = new ArrayList<>();
        for (ByteString bytes : results) {
            MigrationResult result = PackingRecords.parseMessage(MigrationResult.parser(), bytes);
            newPlans.addAll(result.getPlansList());
            if (result.getImprovedHostCount() > 0) {
                parts.add(result);
            }
        }
        if (!parts.isEmpty()) {
            int[] hostByItem = runner.findPlacement(parts.get(0).getImprovedHostCount());
            for (MigrationResult part : parts) {
                for (int index = 0; index < part.getChangedItemsCount(); index++) {
                    hostByItem[part.getChangedItems(index)] = part.getChangedHosts(index);
                }
            }
            runner.createPlan(hostByItem, new WorkBudget(MERGE_BUDGET)).ifPresent(newPlans::add);
        }
        PlanSet plans = runner.plans().addPlans(newPlans);
        int hostCount = state.incumbent().objective();
        if (plans.findPlan(hostCount).isEmpty()) {
            // The task that starts from the incumbent did not run.
            plans = plans.addPlans(List.of(MoveOrder.createPlan(
                    fleet, runner.findPlacement(hostCount), runner.random(), new WorkBudget(MERGE_BUDGET))));
        }
        return new Solution(plans.selectPlan().getMovesCount(), plans.toByteString());
    }

    @Override
    public int getDeliveredObjective(SearchState state) {
        return parsePlans(state.hints()).selectPlan().getHostCount();
    }

    /**
     * Adds to {@code content} the plans of very short repairs, which the caller's thread runs.
     *
     * @param maxBudget lowers their work, down to a fixed minimum
     */
    public ByteString computeFallback(Solution incumbent, ByteString content, long maxBudget) {
        SearchState state = new SearchState(incumbent, 0, content);
        MigrationTask.Builder task = MigrationTask.newBuilder();
        for (MigrationTask selected : selectTasks(new SearchState(incumbent, 0, ByteString.EMPTY), 1, MIN_TASK_COUNT)) {
            selected.getRepairedHostCountsList().stream()
                    .filter(hostCount -> fleet.getRecord().hasMaxMoves() || hostCount == incumbent.objective())
                    .forEach(task::addRepairedHostCounts);
        }
        WorkBudget budget =
                new WorkBudget(MIN_BUDGET + Math.min(maxBudget, FALLBACK_BUDGET_PER_ITEM * fleet.getItemCount()));
        return mergeResults(
                        state,
                        List.of(createRunner(state, 0)
                                .runTask(task.build(), budget)
                                .toByteString()))
                .content();
    }

    private TaskRunner createRunner(SearchState state, long seed) {
        return new TaskRunner(
                fleet,
                bound,
                parsePlans(state.hints()),
                PackingRecords.toHosts(state.incumbent().content()),
                new SeededRandom(seed));
    }

    private PlanSet parsePlans(ByteString content) {
        return PlanSet.parsePlans(content, fleet.getRecord());
    }
}
