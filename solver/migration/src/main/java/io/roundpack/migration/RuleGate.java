package io.roundpack.migration;

import com.google.common.primitives.Ints;
import io.roundpack.migration.instance.HostTable;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.order.MoveOrder;
import io.roundpack.migration.proto.Obstacle;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.model.FailureRules;
import io.roundpack.model.HostAssignment;
import io.roundpack.model.HostSupply;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.rules.ActiveHostSelection;
import io.roundpack.packing.rules.ExhaustiveSearch;
import io.roundpack.packing.rules.GreedyCompletion;
import io.roundpack.packing.rules.RuleModel;
import io.roundpack.packing.rules.RuleRepair;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** The only source of the plans of an instance with failure rules. Each has passed the exact check of its assignment. */
final class RuleGate {
    /** The highest weight of a move in a repair. */
    private static final double MOVE_WEIGHT = 0.5;

    private static final double FIRST_ATTEMPT_WORK_PER_ITEM = 30_000;
    private static final double MIN_ATTEMPT_WORK = 300_000;
    private static final double ATTEMPT_GROWTH = 1.3;
    private static final int MAX_EXCHANGE_COUNT = 3;
    /** Repairs end after this many in a row have saved no move. */
    private static final int MAX_STALLED_ATTEMPT_COUNT = 12;

    /** A small instance gets more attempts, of which some start from the current placement. */
    private static final int MAX_SMALL_ITEM_COUNT = 100;

    private static final int SMALL_INSTANCE_FACTOR = 8;
    private static final double NEXT_PLAN_RATIO = 1.5;
    private static final int BLOCKED_ATTEMPT_COUNT = 6;
    /** The host types that are tried instead of a restart host that is off. Each costs an exact check. */
    private static final int MAX_REPLACEMENT_COUNT = 4;

    private final MigrationInstance migrationInstance;
    private final RuleModel model;
    private final ActiveHostSelection selection;
    private final HostAssignment incumbent;
    private final int incumbentObjective;
    private final SeededRandom random;
    private PlanSet plans;

    /** @param migrationInstance that of the instance of {@code model} */
    RuleGate(
            MigrationInstance migrationInstance,
            RuleModel model,
            HostAssignment incumbent,
            PlanSet plans,
            SeededRandom random) {
        this.migrationInstance = migrationInstance;
        this.model = model;
        this.incumbent = incumbent;
        this.plans = plans;
        this.random = random;
        selection = new ActiveHostSelection(model);
        incumbentObjective = incumbent.computeObjective(model.getInstance());
    }

    int getIncumbentObjective() {
        return incumbentObjective;
    }

    PlanSet getPlans() {
        return plans;
    }

    /** Derives valid plans from {@code relaxed}, a plan of the relaxation, on as many hosts or on those of the incumbent. */
    void repairPlan(PlanRecord relaxed, WorkBudget budget) {
        var unused = repairPlan(relaxed, MAX_STALLED_ATTEMPT_COUNT, budget);
    }

    /** Like {@link #repairPlan}, but ends at the first valid plan, and takes further hosts if it finds none. */
    void admitPlan(PlanRecord relaxed, WorkBudget budget) {
        if (!repairPlan(relaxed, 0, budget)) {
            int[] hostByItem = Arrays.copyOf(Ints.toArray(relaxed.getHostsList()), migrationInstance.getItemCount());
            orderMoves(GreedyCompletion.completeAssignment(model, hostByItem, random, budget), budget);
        }
    }

    private boolean repairPlan(PlanRecord relaxed, int maxStalledCount, WorkBudget budget) {
        int[] hosts = Ints.toArray(relaxed.getHostsList());
        int[] hostByItem = Arrays.copyOf(hosts, migrationInstance.getItemCount());
        int objective = Math.max(relaxed.getHostCount(), incumbentObjective);
        Optional<HostAssignment> repaired = repairPlacement(
                hostByItem, migrationInstance.getHosts().listActiveHosts(hosts), objective, maxStalledCount, budget);
        repaired.ifPresent(assignment -> {
            if (Arrays.equals(assignment.copyHosts(), hostByItem)) {
                addPlan(relaxed.toBuilder().clearHosts().addAllHosts(Ints.asList(hostByItem)), assignment);
            } else {
                orderMoves(assignment, budget);
            }
        });
        return repaired.isPresent();
    }

    /** Empties hosts of the plan that follows the one to deliver, if that has far fewer moves. */
    void reduceNextPlan(WorkBudget budget) {
        PlanRecord selected = plans.selectPlan();
        int index = plans.plans().indexOf(selected) + 1;
        if (index < plans.plans().size()
                && NEXT_PLAN_RATIO * plans.plans().get(index).getMovesCount() < selected.getMovesCount()) {
            repairPlan(
                    plans.plans().get(index).toBuilder()
                            .setHostCount(selected.getHostCount())
                            .build(),
                    budget);
        }
    }

    /** A tiny instance can afford to try its placements on the hosts of the incumbent, and on more while that saves moves. */
    void searchExhaustively(WorkBudget budget) {
        int step = model.getInstance().getHostSupply().getCost(HostSupply.UNLIMITED_TYPE);
        for (int objective = incumbentObjective; !budget.isExhausted(); objective += step) {
            Optional<HostAssignment> best = ExhaustiveSearch.findAssignment(
                    model, objective, random, budget.createSlice(budget.getRemaining() / 2));
            best.ifPresent(assignment -> orderMoves(assignment, budget));
            if (best.isEmpty()
                    || migrationInstance.countMovedVms(best.get().copyHosts()) == 0
                    || objective / step >= getRules().countExistingHosts()) {
                return;
            }
        }
    }

    /** While the plan to deliver has an obstacle or too many moves or hosts, repairs the current placement on other host counts. */
    void repairBlockedPlan(WorkBudget budget) {
        if (plans.plans().isEmpty()) {
            ensurePlan(budget);
        }
        new SpareSearch(migrationInstance, this::repairOnHosts)
                .searchPlans(plans, budget.createSlice(budget.getRemaining() / 2));
        long attemptWork = budget.getRemaining() / BLOCKED_ATTEMPT_COUNT;
        int existingCost = IntStream.range(0, getRules().getListedCount())
                .filter(getRules()::acceptsItems)
                .map(host ->
                        model.getInstance().getHostSupply().getCost(getRules().getType(host)))
                .sum();
        for (int attempt = 0; attempt < BLOCKED_ATTEMPT_COUNT && !budget.isExhausted(); attempt++) {
            PlanRecord selected = plans.selectPlan();
            boolean isBlocked = selected.getObstacle() != Obstacle.NO_OBSTACLE || !plans.isWithinLimit(selected);
            int range = (isBlocked ? existingCost : selected.getHostCount() - 1) - incumbentObjective;
            if (range < 0) {
                return;
            }
            repairCurrentPlacement(
                    incumbentObjective + (isBlocked && attempt == 0 ? range : random.nextInt(range + 1)),
                    budget.createSlice(attemptWork));
        }
    }

    /** Unlike {@link #repairPlacement}, this keeps {@code hosts}, whatever they cost. */
    private boolean repairOnHosts(int[] hosts, WorkBudget budget) {
        HostAssignment current = new HostAssignment(migrationInstance.copyOrigins(), new int[0]);
        Optional<HostAssignment> repaired = Optional.empty();
        for (int attempt = 0;
                attempt < BLOCKED_ATTEMPT_COUNT && repaired.isEmpty() && !budget.isExhausted();
                attempt++) {
            repaired = RuleRepair.repairAssignment(
                    model,
                    current,
                    hosts,
                    RuleRepair.Weights.drawWeights(MOVE_WEIGHT * random.nextDouble(), random),
                    random,
                    budget.createSlice(budget.getRemaining() / 2));
        }
        repaired.ifPresent(assignment -> orderMoves(assignment, budget));
        return repaired.isPresent();
    }

    private void repairCurrentPlacement(int objective, WorkBudget budget) {
        int[] origins = migrationInstance.copyOrigins();
        repairPlacement(
                        origins,
                        migrationInstance.getHosts().listActiveHosts(origins),
                        objective,
                        MAX_STALLED_ATTEMPT_COUNT,
                        budget)
                .ifPresent(assignment -> orderMoves(assignment, budget));
    }

    /** Returns the repair with the fewest moves. Once one on {@code hosts} has failed, the next may exchange some of them. */
    private Optional<HostAssignment> repairPlacement(
            int[] hostByItem, int[] hosts, int objective, int maxStalledCount, WorkBudget budget) {
        HostAssignment start = new HostAssignment(hostByItem, new int[0]);
        HostAssignment current = new HostAssignment(migrationInstance.copyOrigins(), new int[0]);
        boolean isSmall = hostByItem.length <= MAX_SMALL_ITEM_COUNT;
        int minMoveCount = isSmall ? 0 : migrationInstance.countMovedVms(hostByItem);
        double attemptWork = Math.max(MIN_ATTEMPT_WORK, FIRST_ATTEMPT_WORK_PER_ITEM * hostByItem.length);
        Optional<HostAssignment> best = Optional.empty();
        int bestMoveCount = Integer.MAX_VALUE;
        for (int attempt = 0, stalledCount = 0;
                attempt == 0
                        || (!budget.isExhausted()
                                && bestMoveCount > minMoveCount
                                && (best.isEmpty()
                                        || stalledCount < maxStalledCount * (isSmall ? SMALL_INSTANCE_FACTOR : 1)));
                attempt++) {
            int[] selected = best.isPresent() && attempt % 2 == 0
                    ? best.get().listActiveHosts(getRules())
                    : selection.selectHosts(
                            hosts,
                            hostByItem,
                            objective,
                            attempt % 3 / 2 * (1 + random.nextInt(MAX_EXCHANGE_COUNT)),
                            random,
                            budget);
            WorkBudget slice = budget.createSlice((long) attemptWork);
            Optional<HostAssignment> repaired = RuleRepair.repairAssignment(
                    model,
                    isSmall && attempt % 5 == 4 ? current : start,
                    selected,
                    RuleRepair.Weights.drawWeights(MOVE_WEIGHT * random.nextDouble(), random),
                    random,
                    slice);
            int moveCount = repaired.map(assignment -> migrationInstance.countMovedVms(assignment.copyHosts()))
                    .orElse(Integer.MAX_VALUE);
            attemptWork *= slice.isExhausted() ? ATTEMPT_GROWTH : 1;
            stalledCount = moveCount < bestMoveCount || best.isEmpty() ? 0 : stalledCount + 1;
            if (moveCount < bestMoveCount) {
                best = repaired;
                bestMoveCount = moveCount;
            }
        }
        return best;
    }

    /** Makes sure that there is a plan on at most as many hosts as the incumbent has. */
    void ensurePlan(WorkBudget budget) {
        if (plans.findPlan(incumbentObjective).isEmpty()) {
            orderMoves(incumbent, budget);
        }
    }

    /** Adds the current placement if it is valid, with hosts for the items that have no origin and the empty hosts that the restarts need. */
    void offerCurrentPlacement(WorkBudget budget) {
        int[] origins = migrationInstance.copyOrigins();
        int moveCount = migrationInstance.countMovedVms(origins);
        int minObjective = migrationInstance.getHosts().countHosts(origins);
        for (int[] standbyHosts : listStandbyChoices(origins)) {
            if (migrationInstance.getVms().isEmpty() || !plans.mayDeliver(minObjective, moveCount)) {
                return;
            }
            HostAssignment completed =
                    GreedyCompletion.completeAssignment(model, origins, standbyHosts, random, budget);
            if (migrationInstance.countMovedVms(completed.copyHosts()) > moveCount) {
                return;
            }
            if (plans.mayDeliver(completed.computeObjective(model.getInstance()), moveCount)) {
                orderMoves(completed, budget);
            }
            if (budget.isExhausted()) {
                return;
            }
        }
    }

    /** An executed plan leaves its empty restart hosts on. So the choices are no host, all empty hosts that are on, and one of each type. */
    private List<int[]> listStandbyChoices(int[] origins) {
        HostTable hosts = migrationInstance.getHosts();
        Set<Integer> activeHosts = Set.copyOf(Ints.asList(hosts.listActiveHosts(origins)));
        int[] emptyHosts = IntStream.range(0, hosts.getListedCount())
                .filter(host -> getRules().toleratesFailure() && hosts.isPoweredOn(host) && !activeHosts.contains(host))
                .toArray();
        List<int[]> choices = new ArrayList<>(List.of(new int[0]));
        if (emptyHosts.length > 1) {
            choices.add(emptyHosts);
        }
        Set<Integer> types = new HashSet<>();
        for (int host : emptyHosts) {
            if (types.add(hosts.getType(host))) {
                choices.add(new int[] {host});
            }
        }
        return choices;
    }

    private void orderMoves(HostAssignment assignment, WorkBudget totalBudget) {
        int[] hostByItem = assignment.copyHosts();
        WorkBudget budget = new WorkBudget(Findings.ORDERING_WORK_PER_ITEM * hostByItem.length);
        addPlan(MoveOrder.createPlan(migrationInstance, hostByItem, random, budget).toBuilder(), assignment);
        totalBudget.charge(budget.getUsed());
    }

    /** @param plan leads to the hosts of the valid {@code givenAssignment}, but does not count those that only restarts need */
    private void addPlan(PlanRecord.Builder plan, HostAssignment givenAssignment) {
        HostAssignment assignment = preferPoweredOnHosts(givenAssignment);
        plan.clearRestartHosts()
                .addAllRestartHosts(Ints.asList(assignment.copyRestartHosts()))
                .setHostCount(assignment.computeObjective(model.getInstance()))
                .setTemporaryHostCount(MoveOrder.countTemporaryHosts(migrationInstance.getHosts(), plan));
        if (MoveOrder.needsMissingHost(migrationInstance, plan)) {
            plan.setObstacle(Obstacle.MISSING_HOST);
        }
        plans = plans.addPlans(List.of(plan.build()));
    }

    /** Replaces each host that is off and only takes restarts by an unused one that is on, if that is valid and no dearer. */
    private HostAssignment preferPoweredOnHosts(HostAssignment assignment) {
        HostTable hosts = migrationInstance.getHosts();
        int[] hostByItem = assignment.copyHosts();
        Set<Integer> occupiedHosts = Set.copyOf(Ints.asList(hosts.listActiveHosts(hostByItem)));
        HostAssignment best = assignment;
        for (int offHost : assignment.listActiveHosts(getRules())) {
            if (occupiedHosts.contains(offHost) || hosts.isPoweredOn(offHost)) {
                continue;
            }
            Set<Integer> activeHosts = Set.copyOf(Ints.asList(best.listActiveHosts(getRules())));
            int[] restartHosts = best.copyRestartHosts();
            Set<Integer> types = new HashSet<>();
            best = IntStream.range(0, hosts.getListedCount())
                    .filter(host -> hosts.isPoweredOn(host)
                            && !activeHosts.contains(host)
                            && hosts.getCost(host) <= hosts.getCost(offHost)
                            && types.add(hosts.getType(host)))
                    .limit(MAX_REPLACEMENT_COUNT)
                    .mapToObj(host -> new HostAssignment(
                            hostByItem,
                            Arrays.stream(restartHosts)
                                    .map(target -> target == offHost ? host : target)
                                    .toArray()))
                    .filter(replaced ->
                            replaced.findViolation(model.getInstance()).isEmpty())
                    .findFirst()
                    .orElse(best);
        }
        return best;
    }

    private FailureRules getRules() {
        return model.getInstance().getFailureRules().orElseThrow();
    }
}
