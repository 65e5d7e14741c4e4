package io.roundpack.apply;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.roundpack.drivers.Action;
import io.roundpack.drivers.Action.Migration;
import io.roundpack.migration.MoveLimits;
import io.roundpack.model.MoveDurations;
import io.roundpack.model.MoveSchedule;
import io.roundpack.model.Plan;
import io.roundpack.model.ScheduleLimits;
import io.roundpack.model.UnplannedAction;
import io.roundpack.model.Vm;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** The moves of one plan, their dependencies and their states. Only {@link #addEvent} and {@link #reopenMoves} change a state. */
final class MoveQueue {
    /** The share of the plan's estimate. The rest allows for moves that end in another order than in the simulation. */
    private static final double MAX_FAST_SHARE = 0.95;

    enum State {
        PENDING,
        RUNNING,
        COMPLETED,
        OBSOLETE,
        FAILED,
        UNKNOWN,
        SKIPPED;

        boolean isOpen() {
            return this == PENDING || this == RUNNING;
        }

        boolean isSuccess() {
            return this == COMPLETED || this == OBSOLETE;
        }
    }

    /** The moves that start together: one, or those of an affinity group in one step. Batches are compared by identity. */
    static final class Batch {
        final List<PlannedMove> moves = new ArrayList<>();
        /** All precede this batch in the queue. */
        final Set<Batch> dependencies = new LinkedHashSet<>();
        /** That of the plan. A relocation that is no move of the plan has {@link Integer#MAX_VALUE}. */
        final int step;

        private Batch(int step) {
            this.step = step;
        }

        /** Returns false for a relocation of a run of a release up to 0.8.0. */
        boolean isScheduled() {
            return step != Integer.MAX_VALUE;
        }
    }

    private final List<Batch> batches = new ArrayList<>();
    private final List<PlannedMove> moves = new ArrayList<>();
    private final List<Batch> batchByMove = new ArrayList<>();
    private final ListMultimap<String, PlannedMove> movesByVm = ArrayListMultimap.create();
    private final ListMultimap<String, PlannedMove> movesByHost = ArrayListMultimap.create();
    private final List<Batch> startOrder;
    private final Supplier<List<MoveDurations.Copy<String>>> copies;
    private final Supplier<Boolean> hasFastStartOrder;
    private final int moveCount;
    private final State[] states;

    private final Map<Integer, String> details = new HashMap<>();
    private int endedCount;

    MoveQueue(Plan plan, MoveLimits moveLimits, boolean usesIds) {
        ScheduleLimits limits = moveLimits.schedule();
        MoveSchedule schedule = MoveSchedule.fromPlan(plan, limits);
        record GroupStep(String group, int step) {}
        Map<GroupStep, Batch> groupBatches = new HashMap<>();
        List<Vm> vms = plan.listMovingVms();
        for (MoveSchedule.ScheduledMove move : schedule.moves()) {
            Vm vm = vms.get(batchByMove.size());
            Plan.Migration migration = move.migration();
            Batch batch = vm.affinityGroup() == null
                    ? addBatch(migration.step())
                    : groupBatches.computeIfAbsent(
                            new GroupStep(vm.affinityGroup(), migration.step()), key -> addBatch(key.step()));
            move.dependencies().forEach(index -> batch.dependencies.add(batchByMove.get(index)));
            addMove(
                    batch,
                    new Migration(
                            VmRow.selectId(vm.id(), vm.getInputName(), usesIds),
                            migration.fromHost(),
                            migration.toHost()),
                    move.durationSeconds(),
                    vm.isStopped());
        }
        if (!plan.getWorkload().placesStoppedVms()) {
            plan.listUnplannedActions().forEach(action -> addRelocation(action, usesIds));
        }
        startOrder = limits.window().isPresent() ? StartOrder.sortBatches(batches, plan, usesIds) : batches;
        copies = Suppliers.memoize(() -> MoveSchedule.listCopies(plan, limits));
        hasFastStartOrder = Suppliers.memoize(() -> new StartOrderSimulation(this, moveLimits)
                .endsWithin(MAX_FAST_SHARE * schedule.getDuration().toSeconds()));
        moveCount = batchByMove.size();
        states = new State[moveCount];
        Arrays.fill(states, State.PENDING);
    }

    /** A plan of a release up to 0.8.0 leaves a stopped VM its storage and its groups once the running VMs of both hosts have moved. */
    private void addRelocation(UnplannedAction action, boolean usesIds) {
        if (action.targetHost() == null) {
            return;
        }
        Batch batch = addBatch(Integer.MAX_VALUE);
        for (String host : List.of(action.vm().host(), action.targetHost())) {
            movesByHost.get(host).stream()
                    .filter(move -> !move.isStopped())
                    .forEach(move -> batch.dependencies.add(batchByMove.get(move.index())));
        }
        addMove(
                batch,
                new Migration(
                        VmRow.selectId(action.vm().id(), action.vm().name(), usesIds),
                        action.vm().host(),
                        action.targetHost()),
                MoveDurations.SETUP_SECONDS,
                /* isStopped= */ true);
    }

    private Batch addBatch(int step) {
        batches.add(new Batch(step));
        return batches.get(batches.size() - 1);
    }

    private void addMove(Batch batch, Migration action, long seconds, boolean isStopped) {
        PlannedMove move = new PlannedMove(batchByMove.size(), action, Duration.ofSeconds(seconds), isStopped);
        moves.add(move);
        batch.moves.add(move);
        batchByMove.add(batch);
        movesByVm.put(action.vmId(), move);
        movesByHost.put(action.fromHost(), move);
        movesByHost.put(action.toHost(), move);
    }

    void addEvent(ApplyEvent event) {
        if (!(event.action() instanceof Migration) || event.index() == ApplyEvent.NO_INDEX) {
            return;
        }
        State state = switch (event.kind()) {
            case STARTED -> State.RUNNING;
            case RESET -> State.PENDING;
            default -> State.valueOf(event.kind().name());
        };
        endedCount += (states[event.index()].isOpen() ? 1 : 0) - (state.isOpen() ? 1 : 0);
        states[event.index()] = state;
        details.put(event.index(), event.detail());
    }

    /** Makes the skipped and the failed moves pending again. */
    void reopenMoves() {
        for (int index = 0; index < moveCount; index++) {
            if (states[index] == State.SKIPPED || states[index] == State.FAILED) {
                states[index] = State.PENDING;
                details.remove(index);
                endedCount--;
            }
        }
    }

    List<Batch> getBatches() {
        return batches;
    }

    /** Returns the batches in the order in which they get free slots. A batch may precede its dependencies. */
    List<Batch> getStartOrder() {
        return startOrder;
    }

    /** Returns whether {@link #getStartOrder} ends clearly before the plan's steps at the estimated speeds. */
    boolean hasFastStartOrder() {
        return hasFastStartOrder.get();
    }

    /** {@code move} must be of a batch that {@linkplain Batch#isScheduled is scheduled}. */
    MoveDurations.Copy<String> getCopy(PlannedMove move) {
        return copies.get().get(move.index());
    }

    int countMoves() {
        return moveCount;
    }

    int countEndedMoves() {
        return endedCount;
    }

    State getState(PlannedMove move) {
        return states[move.index()];
    }

    /** Returns the detail of the move's last event. */
    String getDetail(PlannedMove move) {
        return details.getOrDefault(move.index(), "");
    }

    PlannedMove getMove(int index) {
        return moves.get(index);
    }

    Batch getBatch(PlannedMove move) {
        return batchByMove.get(move.index());
    }

    /** Returns whether {@code index} stands for {@code action}, and its outcome is unknown. */
    boolean isUnknown(int index, Action action) {
        return index >= 0
                && index < states.length
                && states[index] == State.UNKNOWN
                && getMove(index).action().equals(action);
    }

    List<PlannedMove> listMovesOfVm(String vmId) {
        return movesByVm.get(vmId);
    }

    /** Returns the target of the VM's last open move. */
    Optional<String> findFinalHost(String vmId) {
        return Lists.reverse(movesByVm.get(vmId)).stream()
                .filter(move -> getState(move).isOpen())
                .map(move -> move.action().toHost())
                .findFirst();
    }

    boolean hasOpenMoves(String host) {
        return movesByHost.get(host).stream().anyMatch(move -> getState(move).isOpen());
    }

    boolean hasOpenMoves() {
        return endedCount < moveCount;
    }

    /** Returns the moves that are neither complete nor obsolete. */
    List<PlannedMove> listUndoneMoves() {
        return moves.stream().filter(move -> !getState(move).isSuccess()).toList();
    }
}
