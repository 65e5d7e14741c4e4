package io.roundpack.migration;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.roundpack.migration.bound.MoveBounds;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.instance.MoveBound;
import io.roundpack.migration.proto.MigrationResult;
import io.roundpack.migration.proto.MigrationState;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.model.DecodedProblem;
import io.roundpack.model.HostAssignment;
import io.roundpack.model.PackingRecords;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.rules.RelaxedRecords;
import io.roundpack.packing.rules.ReservedInstance;
import io.roundpack.packing.rules.RuleModel;
import io.roundpack.packing.strategy.Budgets;
import io.roundpack.records.moves.MoveCertificate;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.HeuristicTask;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.RoundRequest;
import io.roundpack.search.SearchState;
import io.roundpack.search.Solution;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The migration phase of a problem with failure rules. The ordinary phase runs on the incumbent's {@link ReservedInstance}, whose virtual items are new
 * VMs to it. Its state is nested in this one, and its plans count only once they have passed the {@link RuleGate}. See
 * docs/design/rule-search.md.
 */
final class RuleMigration implements MigrationPhase {
    /** The input of a task that only repairs. No task of the relaxation has an empty one. */
    private static final ByteString REPAIR_INPUT = ByteString.EMPTY;

    private static final int REPAIR_TASK_COUNT = 4;
    /** In seconds at 1,000 items. */
    private static final double REPAIR_TASK_BUDGET = 1;
    /** The rounds of repair tasks that may follow the last improvement of the plan to deliver. */
    private static final int MAX_STALLED_ROUND_COUNT = 2;

    /** A task of the relaxation may exceed its budget by this fraction to repair its plans. */
    private static final int REPAIR_DIVISOR = 3;

    private static final long MERGE_WORK = WorkBudget.UNITS_PER_SECOND / 5;
    private static final long MERGE_WORK_PER_ITEM = 20_000;
    private static final long FALLBACK_WORK_PER_ITEM = 100_000;
    private static final long MIN_REPAIR_WORK_PER_ITEM = 10_000;

    /**
     * The ordinary phase for one incumbent.
     *
     * @param start that incumbent on the phase's instance
     * @param digest identifies the phase's virtual items
     */
    private record InnerPhase(Solution incumbent, MigrationProblem problem, Solution start, long digest) {}

    private final DecodedProblem problem;
    private final MigrationInstance migrationInstance;
    private final Supplier<RuleModel> model;
    /** Serves the calls that do not depend on the virtual items. */
    private final Supplier<MigrationProblem> plainProblem;

    private volatile @Nullable InnerPhase lastPhase;

    RuleMigration(DecodedProblem problem) {
        this.problem = problem;
        DecodedProblem plain = problem.withoutFailureRules();
        migrationInstance = new MigrationInstance(plain);
        plainProblem = Suppliers.memoize(() -> new MigrationProblem(plain));
        model = Suppliers.memoize(() -> new RuleModel(
                problem.instance(),
                migrationInstance.copyOrigins(),
                IntStream.range(0, migrationInstance.getItemCount())
                        .map(migrationInstance::getMoveCost)
                        .toArray()));
    }

    private InnerPhase getPhase(Solution incumbent) {
        InnerPhase phase = lastPhase;
        if (phase == null || !phase.incumbent.equals(incumbent)) {
            ReservedInstance reserved = ReservedInstance.fromAssignment(model.get(), toAssignment(incumbent));
            ProblemRecord relaxed = RelaxedRecords.relaxRecord(problem, reserved.instance());
            Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
            relaxed.getRestrictionsList().forEach(restriction -> hasher.putBytes(restriction.toByteArray()));
            relaxed.getItemsList().stream()
                    .skip(migrationInstance.getItemCount())
                    .forEach(item -> hasher.putBytes(item.toByteArray()));
            phase = new InnerPhase(
                    incumbent,
                    relaxed.getItemsCount() == migrationInstance.getItemCount()
                            ? plainProblem.get()
                            : new MigrationProblem(relaxed),
                    new Solution(
                            reserved.placement().computeObjective(reserved.instance()),
                            PackingRecords.toRecord(reserved.placement()).toByteString()),
                    hasher.hash().asLong());
            lastPhase = phase;
        }
        return phase;
    }

    @Override
    public Reserve estimateReserve(RoundLimits limits) {
        return plainProblem.get().estimateReserve(limits);
    }

    @Override
    public boolean excludesObjective(int objective) {
        return plainProblem.get().excludesObjective(objective);
    }

    @Override
    public List<HeuristicTask> planFollowUps(SearchState state, RoundLimits limits) {
        return getPhase(state.incumbent())
                .problem
                .planFollowUps(relaxState(state, MigrationState.getDefaultInstance()), limits);
    }

    @Override
    public RoundRequest planRound(SearchState state, RoundLimits limits) {
        MigrationState parsed = readState(state);
        // A round of repairs alone is no round of the relaxation.
        int round = Math.min(limits.round(), parsed.getRelaxedState().getOutcomesCount() + 1);
        List<HeuristicTask> tasks = new ArrayList<>(getPhase(state.incumbent())
                .problem
                .planRound(
                        relaxState(state, parsed),
                        new RoundLimits(round, limits.slotCount(), limits.minBudget(), limits.suggestedBudget()))
                .heuristics());
        if (tasks.stream().noneMatch(HeuristicTask::isStandalone) && needsRepairs(parsed, state.incumbent())) {
            long budget = Math.max(
                    limits.minBudget(), Budgets.scaleBudget(migrationInstance.getItemCount(), REPAIR_TASK_BUDGET));
            tasks.addAll(
                    Collections.nCopies(REPAIR_TASK_COUNT, new HeuristicTask("migration_rules", REPAIR_INPUT, budget)));
        }
        return new RoundRequest(1, tasks, 0, 0);
    }

    /** Returns whether the plan to deliver is well behind that of the relaxation. */
    private boolean needsRepairs(MigrationState state, Solution incumbent) {
        if (state.getRelaxedState().getPlansCount() == 0 || state.getStalledRoundCount() >= MAX_STALLED_ROUND_COUNT) {
            return false;
        }
        PlanRecord selected = readPlans(state).selectPlan();
        PlanRecord relaxed = readPlans(state.getRelaxedState()).selectPlan();
        return selected.getHostCount() > Math.max(relaxed.getHostCount(), incumbent.objective())
                || selected.getObstacleValue() > relaxed.getObstacleValue()
                || (!readPlans(state).isWithinLimit(selected)
                        && readPlans(state).isWithinLimit(relaxed))
                || MigrationBudget.isLargeGap(PlanGoal.computeMoveCost(selected), PlanGoal.computeMoveCost(relaxed));
    }

    @Override
    public ByteString runTask(SearchState state, ByteString input, long seed, WorkBudget budget) {
        MigrationState parsed = readState(state);
        RuleGate gate = createGate(state.incumbent(), parsed, seed);
        MigrationResult.Builder result = MigrationResult.newBuilder();
        if (input.equals(REPAIR_INPUT)) {
            repairPlans(gate, readPlans(parsed.getRelaxedState()), budget.createSlice(budget.getRemaining() * 2 / 3));
            gate.reduceNextPlan(budget);
            gate.repairBlockedPlan(budget);
        } else {
            WorkBudget repairBudget = new WorkBudget(budget.getRemaining() / REPAIR_DIVISOR);
            ByteString relaxedResult =
                    getPhase(state.incumbent()).problem.runTask(relaxState(state, parsed), input, seed, budget);
            if (relaxedResult.isEmpty()) {
                return relaxedResult;
            }
            result = PackingRecords.parseMessage(MigrationResult.parser(), relaxedResult).toBuilder();
            repairPlans(
                    gate, readPlans(MigrationState.getDefaultInstance()).addPlans(result.getPlansList()), repairBudget);
            budget.charge(repairBudget.getUsed());
        }
        List<PlanRecord> knownPlans = readPlans(parsed).listAllPlans();
        gate.getPlans().listAllPlans().stream()
                .filter(plan -> !knownPlans.contains(plan))
                .forEach(result::addValidPlans);
        return result.setReserveDigest(parsed.getReserveDigest())
                .setWorkUnits(Math.max(1, budget.getUsed()))
                .build()
                .toByteString();
    }

    /** The plan that the relaxation would deliver gets two thirds of the work. */
    private static void repairPlans(RuleGate gate, PlanSet relaxedPlans, WorkBudget budget) {
        gate.searchExhaustively(budget.createSlice(budget.getRemaining() / 2));
        List<PlanRecord> others = new ArrayList<>(relaxedPlans.listAllPlans());
        if (!others.isEmpty()) {
            others.remove(relaxedPlans.selectPlan());
            gate.repairPlan(
                    relaxedPlans.selectPlan(),
                    others.isEmpty() ? budget : budget.createSlice(budget.getRemaining() * 2 / 3));
        }
        for (int index = 0; index < others.size() && !budget.isExhausted(); index++) {
            gate.repairPlan(others.get(index), budget.createSlice(budget.getRemaining() / (others.size() - index)));
        }
    }

    @Override
    public Solution mergeResults(SearchState state, List<ByteString> results) {
        MigrationState parsed = readState(state);
        MigrationState.Builder next = parsed.toBuilder();
        PlanSet plans = readPlans(parsed);
        List<ByteString> relaxedResults = new ArrayList<>();
        List<PlanRecord> repairedPlans =
                new ArrayList<>(parsed.getRelaxedState().getPlansList());
        for (ByteString bytes : results) {
            MigrationResult result = PackingRecords.parseMessage(MigrationResult.parser(), bytes);
            plans = plans.addPlans(result.getValidPlansList());
            // A follow-up may have had another incumbent.
            if (result.hasTask()
                    && (!result.hasReserveDigest() || result.getReserveDigest() == parsed.getReserveDigest())) {
                relaxedResults.add(bytes);
                repairedPlans.addAll(result.getPlansList());
            }
        }
        if (!relaxedResults.isEmpty()) {
            next.setRelaxedState(parseState(getPhase(state.incumbent())
                    .problem
                    .mergeResults(relaxState(state, parsed), relaxedResults)
                    .content()));
        }
        RuleGate gate = createGate(state.incumbent(), plans.writePlans(next).build(), 0);
        // A plan that the merge has joined from parts may be the last before the deadline.
        for (PlanRecord plan : next.getRelaxedState().getPlansList()) {
            if (!repairedPlans.contains(plan)) {
                gate.admitPlan(
                        plan, new WorkBudget(MERGE_WORK + MERGE_WORK_PER_ITEM * migrationInstance.getItemCount()));
            }
        }
        MigrationState merged = completeState(gate, next);
        PlanRecord selected = readPlans(merged).selectPlan();
        PlanSet previousPlans = readPlans(parsed);
        boolean isStalled = relaxedResults.isEmpty()
                && !previousPlans.plans().isEmpty()
                && !isMuchBetter(selected, previousPlans.selectPlan());
        return new Solution(
                selected.getMovesCount(),
                merged.toBuilder()
                        .setStalledRoundCount(isStalled ? parsed.getStalledRoundCount() + 1 : 0)
                        .build()
                        .toByteString());
    }

    private static boolean isMuchBetter(PlanRecord plan, PlanRecord previous) {
        return plan.getHostCount() < previous.getHostCount()
                || MigrationBudget.isLargeGap(PlanGoal.computeMoveCost(previous), PlanGoal.computeMoveCost(plan));
    }

    /** Gives {@code state} the plans of {@code gate}, of which there is then at least one, and the bounds of its relaxed state. */
    private MigrationState completeState(RuleGate gate, MigrationState.Builder state) {
        // The shards of a large instance leave out a host count that the limit on moves excludes.
        if (gate.getPlans().plans().isEmpty()
                || readPlans(state.getRelaxedState())
                        .findPlan(gate.getIncumbentObjective())
                        .isPresent()) {
            gate.ensurePlan(new WorkBudget(MERGE_WORK));
        }
        gate.offerCurrentPlacement(new WorkBudget(MERGE_WORK));
        List<MoveCertificate> certificates = state.getRelaxedState().getCertificatesList().stream()
                .map(this::removeVirtualItems)
                .toList();
        MoveBounds bounds = new MoveBounds(migrationInstance, new MoveBound(migrationInstance), certificates)
                .retainBounds(gate.getPlans().plans().stream()
                        .mapToInt(PlanRecord::getHostCount)
                        .toArray());
        return gate.getPlans()
                .writePlans(state)
                .clearCertificates()
                .addAllCertificates(bounds.certificates())
                .build();
    }

    /** Each pattern of the instance is one of the relaxation that holds no virtual item, so the values of the hosts still hold. */
    private MoveCertificate removeVirtualItems(MoveCertificate certificate) {
        MoveCertificate.Builder builder = certificate.toBuilder();
        if (certificate.hasPrices()) {
            if (certificate.getPrices().getItemPricesCount() > migrationInstance.getItemCount()) {
                // The recorded trees have the virtual items among their positions.
                builder.getPricesBuilder().clearRecordedForests();
            }
            builder.getPricesBuilder()
                    .clearItemPrices()
                    .addAllItemPrices(
                            certificate.getPrices().getItemPricesList().subList(0, migrationInstance.getItemCount()));
        } else if (certificate.getBranching().getItem() >= migrationInstance.getItemCount()) {
            return removeVirtualItems(certificate.getBranching().getIfFalse());
        } else {
            builder.getBranchingBuilder()
                    .setIfTrue(removeVirtualItems(certificate.getBranching().getIfTrue()))
                    .setIfFalse(removeVirtualItems(certificate.getBranching().getIfFalse()));
        }
        return builder.build();
    }

    @Override
    public int getDeliveredObjective(SearchState state) {
        return readPlans(parseState(state.hints())).selectPlan().getHostCount();
    }

    @Override
    public ByteString computeFallback(
            Solution incumbent, ByteString content, long maxBudget, BooleanSupplier isTimedOut) {
        if (content.isEmpty() && !canUseRelaxedPlans(incumbent, maxBudget)) {
            MigrationState empty = MigrationState.getDefaultInstance();
            return completeState(createGate(incumbent, empty, 0), empty.toBuilder())
                    .toByteString();
        }
        MigrationState parsed = readState(new SearchState(incumbent, 0, content));
        SearchState relaxed = relaxState(new SearchState(incumbent, 0, content), parsed);
        MigrationState.Builder next = parsed.toBuilder()
                .setRelaxedState(parseState(getPhase(incumbent)
                        .problem
                        .computeFallback(relaxed.incumbent(), relaxed.hints(), maxBudget, isTimedOut)));
        if (parsed.getPlansCount() > 0 && next.getRelaxedState().equals(parsed.getRelaxedState())) {
            return content;
        }
        RuleGate gate = createGate(incumbent, parsed, 0);
        long work = Math.min(maxBudget, FALLBACK_WORK_PER_ITEM * migrationInstance.getItemCount());
        repairPlans(gate, readPlans(next.getRelaxedState()), new WorkBudget(work, isTimedOut));
        if (gate.getPlans().plans().isEmpty() && excludesObjective(incumbent.objective())) {
            // Otherwise all moves to the incumbent would be ordered, for a plan that the limit on moves excludes.
            gate.admitPlan(readPlans(next.getRelaxedState()).selectPlan(), new WorkBudget(MERGE_WORK, isTimedOut));
        }
        gate.repairBlockedPlan(new WorkBudget(work, isTimedOut));
        return completeState(gate, next).toByteString();
    }

    /**
     * A large plan of the relaxation violates some spread group, so it is of no use without the work for a repair. Only a limit on moves
     * that excludes the incumbent still needs it.
     */
    private boolean canUseRelaxedPlans(Solution incumbent, long maxBudget) {
        return maxBudget >= MIN_REPAIR_WORK_PER_ITEM * migrationInstance.getItemCount()
                || !new MigrationBudget(migrationInstance).usesShards()
                || problem.record().getFailureRules().getSpreadGroupsCount() == 0
                || excludesObjective(incumbent.objective());
    }

    /** The inner phase's objective is no higher than the incumbent's. Its tasks still see whether the search has a gap. */
    private SearchState relaxState(SearchState state, MigrationState parsed) {
        Solution start = getPhase(state.incumbent()).start;
        return new SearchState(
                start,
                start.objective() - (state.incumbent().objective() - state.lowerBound()),
                parsed.getRelaxedState().toByteString());
    }

    /** Drops an inner state that belongs to other virtual items, as that of another build may. */
    private MigrationState readState(SearchState state) {
        MigrationState parsed = parseState(state.hints());
        return parsed.getReserveDigest() == getPhase(state.incumbent()).digest
                ? parsed
                : parsed.toBuilder()
                        .clearRelaxedState()
                        .setReserveDigest(getPhase(state.incumbent()).digest)
                        .build();
    }

    private RuleGate createGate(Solution incumbent, MigrationState state, long seed) {
        return new RuleGate(
                migrationInstance, model.get(), toAssignment(incumbent), readPlans(state), new SeededRandom(seed));
    }

    private static HostAssignment toAssignment(Solution incumbent) {
        return PackingRecords.toPlacement(incumbent.content()).getAssignment().orElseThrow();
    }

    private PlanSet readPlans(MigrationState state) {
        return new PlanSet(state, migrationInstance.getMigration());
    }

    private static MigrationState parseState(ByteString content) {
        return PackingRecords.parseMessage(MigrationState.parser(), content);
    }
}
