package io.roundpack.migration;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.roundpack.migration.instance.DecodedMigration;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.order.MoveOrder;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.migration.proto.MigrationState;
import io.roundpack.migration.proto.MoveRecord;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.migration.search.HeadroomBalancer;
import io.roundpack.model.HostAction;
import io.roundpack.model.HostAssignment;
import io.roundpack.model.Outcome;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Plan;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.Solution;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;

/**
 * The plan that a user gets, with names.
 *
 * @param moves present if the plan's moves are ordered
 */
public record DeliveredPlan(Plan plan, Optional<MoveSummary> moves) {
    private static final long BALANCING_BUDGET = WorkBudget.UNITS_PER_SECOND / 5;

    /**
     * Completes the {@code content}, possibly empty, of a run without a full migration round, with little work.
     * Without current hosts it only balances the free capacity, which saves moves in the next run.
     *
     * @param maxBudget limits the search for few moves
     * @param isTimedOut ends that search early
     */
    public static ByteString computeContent(
            Workload workload,
            ProblemRecord stored,
            Solution incumbent,
            ByteString content,
            long maxBudget,
            BooleanSupplier isTimedOut) {
        if (workload.hasCurrentHosts()) {
            return MigrationPhase.fromRecord(completeRecord(workload, stored))
                    .computeFallback(incumbent, content, maxBudget, isTimedOut);
        }
        Optional<HostAssignment> assignment =
                PackingRecords.toPlacement(incumbent.content()).getAssignment();
        if (assignment.isPresent()) {
            // Balancing would scatter the capacity that the restarts need.
            return MigrationState.newBuilder()
                    .addPlans(PlanRecord.newBuilder()
                            .addAllHosts(Ints.asList(assignment.get().copyHosts()))
                            .addAllRestartHosts(Ints.asList(assignment.get().copyRestartHosts())))
                    .build()
                    .toByteString();
        }
        MigrationInstance migrationInstance = new MigrationInstance(stored);
        int[] hosts = PackingRecords.toHosts(incumbent.content());
        HeadroomBalancer.balanceHosts(migrationInstance, hosts, new SeededRandom(0), new WorkBudget(BALANCING_BUDGET));
        if (!migrationInstance.isFeasible(hosts)) {
            // The balancer's arithmetic is exact only up to 2^53.
            hosts = PackingRecords.toHosts(incumbent.content());
        }
        return MigrationState.newBuilder()
                .addPlans(PlanRecord.newBuilder().addAllHosts(Ints.asList(hosts)))
                .build()
                .toByteString();
    }

    /**
     * Returns {@code content}, unless it would deliver a worse plan than {@code earlierContent}, possibly empty, did on
     * {@code earlierHostCount} hosts. It then adds the earlier plans.
     */
    public static ByteString retainBetterPlans(
            Workload workload,
            ProblemRecord stored,
            ByteString content,
            ByteString earlierContent,
            int earlierHostCount) {
        if (!workload.hasCurrentHosts() || earlierContent.isEmpty()) {
            // Without moves the only criterion is the host count, which no round increases.
            return content;
        }
        DecodedMigration migration =
                DecodedMigration.parseMigration(completeRecord(workload, stored).getMigration());
        MigrationRecord record = migration.record();
        MigrationState state = PackingRecords.parseMessage(MigrationState.parser(), content);
        PlanSet plans = new PlanSet(state, migration);
        PlanSet earlier = new PlanSet(PackingRecords.parseMessage(MigrationState.parser(), earlierContent), migration);
        PlanRecord delivered = earlier.findPlan(earlierHostCount).orElseGet(earlier::selectPlan);
        PlanGoal goal = plans.goal();
        // Under limits on the totals, the site may select the earlier host count again.
        boolean isWorse = record.getGoal().getSharesLimits()
                ? plans.findPlan(earlierHostCount)
                        .filter(plan -> goal.orderByCost().compare(plan, delivered) <= 0)
                        .isEmpty()
                : goal.orderScores(Integer.MAX_VALUE)
                                .compare(goal.computeScore(plans.selectPlan()), goal.computeScore(delivered))
                        > 0;
        return isWorse
                ? plans.addPlans(earlier.listAllPlans())
                        .writePlans(state.toBuilder())
                        .build()
                        .toByteString()
                : content;
    }

    /** Selects the plan to deliver from {@code content}, and names its VMs and hosts. Its bounds on moves are 0 until the verifier states them. */
    public static DeliveredPlan fromContent(Workload workload, ProblemRecord stored, ByteString content) {
        return fromContent(workload, stored, content, OptionalInt.empty());
    }

    /** A run that shares its limits delivers the plan on {@code hostCount} hosts, which {@link SitePlans} has selected. */
    public static DeliveredPlan fromContent(
            Workload workload, ProblemRecord stored, ByteString content, OptionalInt hostCount) {
        ProblemRecord problem = completeRecord(workload, stored);
        DecodedMigration migration = DecodedMigration.parseMigration(problem.getMigration());
        MigrationRecord record = migration.record();
        PlanSet plans = new PlanSet(PackingRecords.parseMessage(MigrationState.parser(), content), migration);
        PlanRecord selected = hostCount.isPresent() && record.getGoal().getSharesLimits()
                ? plans.findPlan(hostCount.getAsInt()).orElseGet(plans::selectPlan)
                : plans.selectPlan();
        return new DeliveredPlan(
                createPlan(workload, selected),
                workload.hasCurrentHosts()
                        ? Optional.of(summarizeMoves(workload, record, plans, selected))
                        : Optional.empty());
    }

    /** Returns the plan behind each of the {@link MoveSummary#tradeOffs} of {@code content}. */
    public static List<Plan> listPlans(Workload workload, ByteString content) {
        return PackingRecords.parseMessage(MigrationState.parser(), content).getPlansList().stream()
                .map(record -> createPlan(workload, record))
                .toList();
    }

    /** Returns the content with the placement of {@code unorderedPlan}, which has current hosts, and an order of its moves. */
    public static ByteString orderMoves(Plan unorderedPlan, ProblemRecord stored) {
        int[] hosts = Ints.toArray(PackingRecords.parseMessage(MigrationState.parser(), encodePlan(unorderedPlan, 0))
                .getPlans(0)
                .getHostsList());
        return MigrationState.newBuilder()
                .addPlans(MoveOrder.createPlan(
                        new MigrationInstance(completeRecord(unorderedPlan.getWorkload(), stored)),
                        hosts,
                        new SeededRandom(0),
                        new WorkBudget(Findings.ORDERING_WORK_PER_ITEM * hosts.length)))
                .build()
                .toByteString();
    }

    /** Returns the content that holds only {@code plan}, for {@link #fromContent}. */
    public static ByteString encodePlan(Plan plan, int headroomMoveCount) {
        Workload workload = plan.getWorkload();
        Map<String, Integer> hostIndexes = new HashMap<>();
        workload.getHosts().forEach(host -> hostIndexes.put(host.name(), hostIndexes.size()));
        ToIntFunction<String> hostIndexer = name -> hostIndexes.computeIfAbsent(name, unused -> hostIndexes.size());
        Map<String, Integer> vmIndexes = new HashMap<>();
        int[] hostByItem = new int[workload.getInstance().getItemCount()];
        for (int index = 0; index < workload.getVms().size(); index++) {
            hostByItem[workload.getItemOfVm(index)] = hostIndexer.applyAsInt(plan.getHostOfVm(index));
            Vm vm = workload.getVms().get(index);
            if (vm.currentHost() != null) {
                vmIndexes.put(vm.name(), vmIndexes.size());
            }
        }
        PlanRecord.Builder record =
                PlanRecord.newBuilder().addAllHosts(Ints.asList(hostByItem)).setHostCount(plan.getObjective());
        int[] restartHostByItem = new int[workload.toleratesFailure() ? hostByItem.length : 0];
        for (int index = 0; index < workload.getVms().size() && restartHostByItem.length > 0; index++) {
            restartHostByItem[workload.getItemOfVm(index)] =
                    plan.findRestartHost(index).map(hostIndexer::applyAsInt).orElse(Workload.NO_HOST);
        }
        record.addAllRestartHosts(Ints.asList(restartHostByItem));
        if (workload.hasCurrentHosts()) {
            record.setHeadroomMoveCount(headroomMoveCount)
                    .setTemporaryHostCount(
                            plan.listHosts(HostAction.Kind.TEMPORARY).size())
                    // A lower limit suffices to rank the plan below those with enough storage.
                    .setOverfilledHostCount(plan.getRelocationOutcome() == Outcome.STORAGE_MISSING ? 1 : 0);
            for (Plan.Migration move : plan.listMigrations()) {
                record.addMoves(MoveRecord.newBuilder()
                        .setVm(Objects.requireNonNull(vmIndexes.get(move.vmName())))
                        .setTargetHost(hostIndexer.applyAsInt(move.toHost()))
                        .setStep(move.step()));
            }
        }
        return MigrationState.newBuilder().addPlans(record).build().toByteString();
    }

    private static Plan createPlan(Workload workload, PlanRecord record) {
        IntFunction<String> hostNames = Plan.createHostNames(workload);
        Plan plan = Plan.fromAssignment(
                workload,
                new HostAssignment(Ints.toArray(record.getHostsList()), Ints.toArray(record.getRestartHostsList())),
                hostNames);
        return workload.hasCurrentHosts() ? plan.withMigrations(listMigrations(workload, record, hostNames)) : plan;
    }

    /** Release 0.1.0 stored no migration phase. */
    private static ProblemRecord completeRecord(Workload workload, ProblemRecord stored) {
        return workload.hasCurrentHosts() && stored.getMigration().isEmpty()
                ? MigrationRecords.createProblemRecord(workload, MoveLimits.DEFAULT)
                : stored;
    }

    private static List<Plan.Migration> listMigrations(
            Workload workload, PlanRecord plan, IntFunction<String> hostNames) {
        List<Vm> vms = workload.getVms().stream()
                .filter(vm -> vm.currentHost() != null)
                .toList();
        String[] hosts = vms.stream().map(Vm::currentHost).toArray(String[]::new);
        List<Plan.Migration> migrations = new ArrayList<>();
        for (MoveRecord move : plan.getMovesList()) {
            String target = hostNames.apply(move.getTargetHost());
            migrations.add(
                    new Plan.Migration(vms.get(move.getVm()).name(), hosts[move.getVm()], target, move.getStep()));
            hosts[move.getVm()] = target;
        }
        return migrations;
    }

    private static MoveSummary summarizeMoves(
            Workload workload, MigrationRecord record, PlanSet plans, PlanRecord selected) {
        return new MoveSummary(
                MigrationRecords.getLimits(record),
                /* lowerBound= */ 0,
                /* unavoidableMoveCount= */ 0,
                selected.getHeadroomMoveCount(),
                plans.plans().stream()
                        .map(plan -> new MoveSummary.TradeOff(
                                workload.getInstance().getHostSupply().hasCosts()
                                        ? createPlan(workload, plan).getHostCount()
                                        : plan.getHostCount(),
                                plan.getHostCount(),
                                plan.getMovesCount(),
                                /* lowerBound= */ 0,
                                plan.getTemporaryHostCount(),
                                plan.getHostCount() == selected.getHostCount()))
                        .toList());
    }
}
