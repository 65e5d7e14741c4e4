package io.roundpack.migration;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.roundpack.migration.bound.MoveBounds;
import io.roundpack.migration.columns.HostModel;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.instance.MoveBound;
import io.roundpack.migration.proto.MigrationResult;
import io.roundpack.migration.proto.MigrationState;
import io.roundpack.migration.proto.MigrationTask;
import io.roundpack.migration.proto.Obstacle;
import io.roundpack.migration.search.HostMatcher;
import io.roundpack.migration.shards.ShardSearch;
import io.roundpack.model.DecodedProblem;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Placement;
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
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Finds executable plans with few moves, on the incumbent's host count and above. See journal/migration-phase.md. */
public final class MigrationProblem implements MigrationPhase {
    /** The first two rounds gain the most. A limit on moves needs further ones to narrow down the host count. So does a search for the lowest cost, which usually ends at its limit, with very full hosts. */
    private static final int RESERVED_ROUND_COUNT = 2;

    private static final int LIMITED_RESERVED_ROUND_COUNT = 5;
    private static final double MAX_COST_RESERVE_SHARE = 0.45;

    /** The client's work if no round has had its whole budget. */
    private static final long FALLBACK_BUDGET_PER_ITEM = 100_000;

    private static final long MIN_FALLBACK_BUDGET = WorkBudget.UNITS_PER_SECOND / 50;

    private static final int MIN_SHARED_SLOT_COUNT = 8;

    private final MigrationInstance migrationInstance;
    private final MoveBound countingBound;
    private final MigrationBudget migrationBudget;
    /** The driver never needs it. */
    private final Supplier<HostModel> model;

    /** {@code record} must have a migration phase, and no failure rules. */
    public MigrationProblem(ProblemRecord record) {
        this(DecodedProblem.fromRecord(record));
    }

    MigrationProblem(DecodedProblem problem) {
        migrationInstance = new MigrationInstance(problem);
        countingBound = new MoveBound(migrationInstance);
        migrationBudget = new MigrationBudget(migrationInstance);
        model = Suppliers.memoize(() -> new HostModel(migrationInstance));
    }

    /** Returns the migration phase of a serialized {@link ProblemRecord}, if it has one. */
    public static Optional<Refinement> parse(ByteString definition) {
        DecodedProblem problem = DecodedProblem.parseSharedProblem(definition);
        return problem.record().getMigration().isEmpty()
                ? Optional.empty()
                : Optional.of(MigrationPhase.fromProblem(problem));
    }

    /** Returns whether the non-empty {@code content} holds more than bounds and the incumbent with an order of its moves. */
    public static boolean hasSearchResult(ByteString content) {
        MigrationState state = PackingRecords.parseMessage(MigrationState.parser(), content);
        MigrationState searched = state.hasRelaxedState() ? state.getRelaxedState() : state;
        return !searched.hasShardSearch() || hasShardResult(searched);
    }

    /** A limit on moves restarts the passes, with plans that the merge has trimmed to it. */
    private static boolean hasShardResult(MigrationState state) {
        return state.getShardSearch().getPassCount() > 0
                || (state.hasShardSearch() && state.hasExchange())
                || state.getShardSearch().hasMoveLimit();
    }

    @Override
    public Reserve estimateReserve(RoundLimits limits) {
        if (migrationBudget.usesShards()) {
            return ShardSearch.estimateReserve(
                    migrationInstance.getItemCount(),
                    migrationBudget.isRegion(),
                    MigrationBudget.MAX_EXCHANGE_WORK,
                    limits);
        }
        if (migrationBudget.hasCosts()) {
            return new Reserve(
                    LIMITED_RESERVED_ROUND_COUNT,
                    migrationBudget.computeReservedBudget(limits),
                    migrationBudget.countTasks(limits),
                    MAX_COST_RESERVE_SHARE);
        }
        return new Reserve(
                new PlanGoal(migrationInstance.getMigration()).hasLimit()
                        ? LIMITED_RESERVED_ROUND_COUNT
                        : RESERVED_ROUND_COUNT,
                migrationBudget.computeReservedBudget(limits),
                migrationBudget.countTasks(limits));
    }

    @Override
    public List<HeuristicTask> planFollowUps(SearchState state, RoundLimits limits) {
        if (migrationBudget.usesShards()) {
            return List.of();
        }
        MigrationState empty = MigrationState.getDefaultInstance();
        int taskCount = Math.min(MigrationBudget.OPENING_COUNT, limits.slotCount());
        List<MigrationTask> tasks = createSelector(empty, state.incumbent(), 1).selectOpenings(taskCount);
        return toHeuristics(tasks, limits);
    }

    @Override
    public RoundRequest planRound(SearchState state, RoundLimits limits) {
        MigrationState parsed = parseState(state);
        if (migrationBudget.usesShards() && !parsed.getShardSearch().getIsFinished()) {
            ShardSearch search = loadShardSearch(parsed, state.incumbent());
            TaskSelector selector = createSelector(parsed, state.incumbent(), 1);
            boolean hasMoveLimit = search.getRecord().hasMoveLimit();
            List<HeuristicTask> tasks = new ArrayList<>(toHeuristics(selector.selectPassTasks(hasMoveLimit), limits));
            if (!hasMoveLimit) {
                tasks.addAll(toHeuristics(selector.selectRepacks(Math.max(1, limits.slotCount() / 2)), limits));
            }
            // Among few slots, the other tasks take a turn instead of a slot.
            int slotCount = limits.slotCount() - (limits.slotCount() >= MIN_SHARED_SLOT_COUNT ? tasks.size() : 0);
            tasks.addAll(search.planPass(
                    new RoundLimits(limits.round(), slotCount, limits.minBudget(), limits.suggestedBudget())));
            if (!hasMoveLimit) {
                tasks.addAll(toHeuristics(selector.selectShardProof(limits.slotCount() - tasks.size()), limits));
            }
            return new RoundRequest(1, tasks, 0, 0);
        }
        // All passes of the shards together have one outcome.
        int round = migrationBudget.usesShards() ? parsed.getOutcomesCount() + 1 : limits.round();
        RoundLimits ownLimits =
                new RoundLimits(round, limits.slotCount(), limits.minBudget(), limits.suggestedBudget());
        TaskSelector selector = createSelector(parsed, state.incumbent(), round);
        List<MigrationTask> tasks = selector.selectTasks(migrationBudget.countTasks(ownLimits), limits.slotCount());
        if (tasks.isEmpty() && migrationBudget.usesShards() && limits.round() == 1) {
            tasks = selector.selectRepetition(Math.min(limits.slotCount(), migrationBudget.countTasks(ownLimits)));
        }
        return new RoundRequest(1, toHeuristics(tasks, limits), 0, 0);
    }

    private ShardSearch loadShardSearch(MigrationState state, Solution incumbent) {
        if (state.hasShardSearch()) {
            return new ShardSearch(migrationInstance, state.getShardSearch());
        }
        ShardSearch search = startShardSearch(state, incumbent);
        return excludesObjective(search.getRecord().getHostCount())
                ? search.limitMoves(migrationInstance.getRecord().getMaxMoves())
                : search;
    }

    private ShardSearch startShardSearch(MigrationState state, Solution incumbent) {
        int hostCount = selectMinHostCount(state, incumbent);
        int[] hosts = createFindings(state, incumbent, 0)
                .selectHosts(migrationInstance, hostCount)
                .listHosts();
        return ShardSearch.startSearch(migrationInstance, hostCount, hosts);
    }

    @Override
    public boolean excludesObjective(int objective) {
        return createBounds(MigrationState.getDefaultInstance()).excludesHostCount(objective);
    }

    private TaskSelector createSelector(MigrationState state, Solution incumbent, int round) {
        return new TaskSelector(state, createBounds(state), selectMinHostCount(state, incumbent), round);
    }

    private List<HeuristicTask> toHeuristics(List<MigrationTask> tasks, RoundLimits limits) {
        return tasks.stream()
                .map(task -> new HeuristicTask(
                        "migration_" + Ascii.toLowerCase(task.getMethod().name()),
                        task.toByteString(),
                        migrationBudget.computeTaskBudget(task, limits)))
                .toList();
    }

    @Override
    public ByteString runTask(SearchState state, ByteString input, long seed, WorkBudget budget) {
        MigrationTask task = PackingRecords.parseMessage(MigrationTask.parser(), input);
        MigrationState parsed = parseState(state);
        return new TaskRunner(
                        parsed,
                        createFindings(parsed, state.incumbent(), seed),
                        model,
                        selectMinHostCount(parsed, state.incumbent()))
                .runTask(task, budget)
                .toByteString();
    }

    @Override
    public Solution mergeResults(SearchState state, List<ByteString> results) {
        return mergeResults(state, results, true);
    }

    /** @param isRound whether {@code results} are those of a planned round, which may be a pass of the shards */
    private Solution mergeResults(SearchState state, List<ByteString> results, boolean isRound) {
        MigrationState parsed = parseState(state);
        List<MigrationResult> parsedResults = results.stream()
                .map(bytes -> PackingRecords.parseMessage(MigrationResult.parser(), bytes))
                .toList();
        ResultMerger merger = new ResultMerger(parsed, createFindings(parsed, state.incumbent(), 0), parsedResults);
        boolean isPass = isRound
                && migrationBudget.usesShards()
                && !parsed.getShardSearch().getIsFinished();
        MigrationState merged = isPass
                ? merger.mergeShards(
                        loadShardSearch(parsed, state.incumbent()), () -> startShardSearch(parsed, state.incumbent()))
                : merger.mergeResults(selectMinHostCount(parsed, state.incumbent()));
        return new Solution(
                new PlanSet(merged, migrationInstance.getMigration())
                        .selectPlan()
                        .getMovesCount(),
                merged.toByteString());
    }

    @Override
    public int getDeliveredObjective(SearchState state) {
        return new PlanSet(parseState(state), migrationInstance.getMigration())
                .selectPlan()
                .getHostCount();
    }

    @Override
    public ByteString computeFallback(
            Solution incumbent, ByteString content, long maxBudget, BooleanSupplier isTimedOut) {
        SearchState state = new SearchState(incumbent, 0, content);
        if (hasShardResult(parseState(state)) && !hasObstacle(state)) {
            // Even a shortened pass has had far more work than the caller has.
            return content;
        }
        long work = Math.min(maxBudget, FALLBACK_BUDGET_PER_ITEM * migrationInstance.getItemCount());
        // A pass without a shard trims its draft to the limit on moves. A repair would order all moves to the
        // incumbent.
        boolean isExcluded = migrationBudget.usesShards()
                && !parseState(state).getShardSearch().getIsFinished()
                && excludesObjective(selectMinHostCount(parseState(state), incumbent));
        List<ByteString> results = isExcluded
                ? List.of()
                : List.of(runTask(
                        state,
                        createSelector(parseState(state), incumbent, 1)
                                .selectFallback()
                                .toByteString(),
                        0,
                        new WorkBudget(MIN_FALLBACK_BUDGET + work, isTimedOut)));
        ByteString repaired = mergeResults(state, results, isExcluded).content();
        SearchState repairedState = new SearchState(incumbent, 0, repaired);
        if (isExcluded && !hasObstacle(repairedState)) {
            return repaired;
        }
        return createSelector(parseState(repairedState), incumbent, 1)
                .selectExecutableSearch()
                .map(task -> runFallback(repairedState, task, new WorkBudget(MIN_FALLBACK_BUDGET + work, isTimedOut)))
                .orElse(repaired);
    }

    private boolean hasObstacle(SearchState state) {
        return new PlanSet(parseState(state), migrationInstance.getMigration())
                        .selectPlan()
                        .getObstacle()
                != Obstacle.NO_OBSTACLE;
    }

    private ByteString runFallback(SearchState state, MigrationTask task, WorkBudget budget) {
        return mergeResults(state, List.of(runTask(state, task.toByteString(), 0, budget)), false)
                .content();
    }

    private int selectMinHostCount(MigrationState state, Solution incumbent) {
        if (state.hasShardSearch()) {
            return state.getShardSearch().getHostCount();
        }
        return TradeOffTable.selectMinHostCount(
                migrationInstance.getRecord().getGoal(),
                toPlacement(incumbent).computeObjective(migrationInstance.getInstance()));
    }

    private Placement toPlacement(Solution incumbent) {
        Placement placement = PackingRecords.toPlacement(incumbent.content());
        return migrationInstance.getHosts().hasTypes()
                ? HostMatcher.restorePins(migrationInstance, placement)
                : placement;
    }

    private Findings createFindings(MigrationState state, Solution incumbent, long seed) {
        return new Findings(
                new PlanSet(state, migrationInstance.getMigration()),
                createBounds(state),
                toPlacement(incumbent),
                new SeededRandom(seed));
    }

    private MoveBounds createBounds(MigrationState state) {
        return new MoveBounds(migrationInstance, countingBound, state.getCertificatesList());
    }

    private static MigrationState parseState(SearchState state) {
        return PackingRecords.parseMessage(MigrationState.parser(), state.hints());
    }
}
