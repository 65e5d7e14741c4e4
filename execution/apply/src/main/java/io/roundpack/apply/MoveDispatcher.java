package io.roundpack.apply;

import static io.roundpack.model.BadInputException.quoteText;

import io.roundpack.apply.ApplyEvent.Kind;
import io.roundpack.apply.MoveQueue.Batch;
import io.roundpack.apply.MoveQueue.State;
import io.roundpack.drivers.Action.Migration;
import io.roundpack.migration.MoveLimits;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToIntFunction;

/** One pass over a queue for one inventory. It starts each move that may start, and skips those that never can. */
final class MoveDispatcher {
    static final String WINDOW_OBSTACLE = "It would not end within the window.";

    private final HostClusterState state;
    private final History history;
    private final MoveQueue queue;
    private final MoveLimits limits;
    private final EventSink events;
    private final MoveCheck check;

    private final Set<Batch> openBatches = new HashSet<>();
    private final Set<Batch> brokenBatches = new HashSet<>();
    private final Map<List<PlannedMove>, String> obstacles = new LinkedHashMap<>();
    private final Set<List<PlannedMove>> waitingMoves = new LinkedHashSet<>();
    private boolean hasBlockedRepair;

    MoveDispatcher(HostClusterState state, History history, MoveQueue queue, MoveLimits limits, EventSink events) {
        this.state = state;
        this.history = history;
        this.queue = queue;
        this.limits = limits;
        this.events = events;
        check = new MoveCheck(state, history, queue);
    }

    /**
     * Runs the pass. A group that the moves have left violated is repaired whatever the arguments are.
     *
     * @param isStopping whether all other moves stay pending
     */
    void dispatchMoves(boolean isStopping, Instant now) {
        // First, so that no check counts on the departure of a VM whose move is skipped.
        queue.getBatches().forEach(this::classifyBatch);
        repairGroups();
        if (isStopping || openBatches.isEmpty()) {
            repairSpreadGroups();
        }
        boolean isWindowTight = StepGate.isWindowTight(queue, history, limits, now);
        Optional<StepGate> gate = isWindowTight && !queue.hasFastStartOrder()
                ? Optional.of(new StepGate(queue, limits))
                : Optional.empty();
        SpreadOrder spreadOrder = new SpreadOrder(state, queue);
        for (Batch batch : gate.isPresent() ? queue.getBatches() : queue.getStartOrder()) {
            List<PlannedMove> moves = openBatches.contains(batch) ? listNextMoves(batch) : List.of();
            if (moves.isEmpty()) {
                continue;
            }
            boolean hasBegun = hasMove(batch, State.COMPLETED);
            if (!hasBegun
                    && (isStopping
                            || batch.dependencies.stream().anyMatch(openBatches::contains)
                            || (!isWindowTight && spreadOrder.awaitsDeparture(batch))
                            || (gate.isPresent() && !gate.get().allowsStart(batch)))) {
                gate.ifPresent(order -> order.addBatch(batch, /* isWaiting= */ true));
            } else if (!hasBegun
                    && exceedsWindow(moves, isWindowTight ? now : now.plus(spreadOrder.estimateDepartures(batch)))) {
                obstacles.put(moves, WINDOW_OBSTACLE);
            } else if (!hasFreeSlots(moves)) {
                obstacles.put(moves, "Other migrations use the links of its hosts.");
                waitingMoves.add(moves);
                gate.ifPresent(order -> order.addBatch(batch, /* isWaiting= */ true));
            } else {
                startMoves(moves);
                // A move that meets an obstacle delays no other.
                if (hasMove(batch, State.RUNNING)) {
                    gate.ifPresent(order -> order.addBatch(batch, /* isWaiting= */ false));
                }
            }
        }
    }

    private void repairGroups() {
        AffinityRepair repair = new AffinityRepair(state, history, check);
        for (List<VmRow> members : repair.listAffectedGroups()) {
            if (members.stream().anyMatch(row -> state.isMigrating(row.id))) {
                hasBlockedRepair = true;
            } else if (state.isSplit(members.get(0))
                    // While a member may still arrive, either host may be the wrong one.
                    && members.stream()
                            .noneMatch(row -> hasOpenBatch(row) || history.unknownMoves.containsKey(row.id))) {
                startRepair(repair.selectMoves(members), "It joins its affinity_group.");
            }
        }
    }

    private void repairSpreadGroups() {
        SpreadRepair repair = new SpreadRepair(state, history, queue, check);
        for (List<VmRow> members : repair.listConflicts()) {
            if (members.stream().anyMatch(row -> state.isMigrating(row.id))) {
                hasBlockedRepair = true;
            } else if (members.stream().noneMatch(row -> history.unknownMoves.containsKey(row.id))) {
                startRepair(
                        repair.selectMoves(members),
                        "It leaves the failure_domain of another member of its spread_group.");
            }
        }
    }

    private void startRepair(List<PlannedMove> moves, String detail) {
        if (!moves.isEmpty() && hasFreeSlots(moves)) {
            moves.forEach(move -> startMove(move, detail));
        } else {
            hasBlockedRepair |= !moves.isEmpty();
        }
    }

    private boolean hasOpenBatch(VmRow row) {
        return queue.listMovesOfVm(row.id).stream().map(queue::getBatch).anyMatch(openBatches::contains);
    }

    /** Returns whether a running migration may still change a group that needs a repair, or holds the slot that its repair needs. */
    boolean hasBlockedRepair() {
        return hasBlockedRepair;
    }

    /** Continues the pass with the moves that only lacked a slot, and returns how many have started. */
    int dispatchWaitingMoves(Instant now) {
        int runningCount = state.countRunningMoves();
        for (Iterator<List<PlannedMove>> iterator = waitingMoves.iterator();
                iterator.hasNext() && state.countRunningMoves() < getTotalLimit(limits); ) {
            List<PlannedMove> moves = iterator.next();
            if (hasFreeSlots(moves) && !exceedsWindow(moves, now)) {
                iterator.remove();
                startMoves(moves);
            }
        }
        return state.countRunningMoves() - runningCount;
    }

    boolean hasWaitingMoves() {
        return !waitingMoves.isEmpty();
    }

    private void startMoves(List<PlannedMove> moves) {
        Optional<String> obstacle = check.findObstacle(moves);
        if (obstacle.isPresent()) {
            obstacles.put(moves, obstacle.get());
            return;
        }
        moves.forEach(move -> startMove(move, ""));
    }

    private void startMove(PlannedMove move, String detail) {
        addEvent(Kind.STARTED, move, detail);
        state.addRunningAction(move.action());
    }

    private static int getTotalLimit(MoveLimits limits) {
        return limits.schedule().maxTotalParallelMoves().orElse(Integer.MAX_VALUE);
    }

    /** Skips the moves that met an obstacle, and returns whether there were any. Call it if no action can remove one. */
    boolean skipBlockedMoves() {
        obstacles.forEach((moves, obstacle) -> moves.forEach(move -> addEvent(Kind.SKIPPED, move, obstacle)));
        return !obstacles.isEmpty();
    }

    private void classifyBatch(Batch batch) {
        for (PlannedMove move : batch.moves) {
            if (queue.getState(move) == State.PENDING) {
                settlePendingMove(batch, move);
            }
        }
        if (hasMove(batch, State.RUNNING) || !listNextMoves(batch).isEmpty()) {
            openBatches.add(batch);
        } else if (!batch.moves.stream().allMatch(move -> queue.getState(move).isSuccess())) {
            brokenBatches.add(batch);
            batch.moves.stream()
                    .filter(move -> queue.getState(move) == State.PENDING)
                    .forEach(move -> addEvent(Kind.SKIPPED, move, "Its affinity_group cannot move as one."));
        }
    }

    private void settlePendingMove(Batch batch, PlannedMove move) {
        Migration action = move.action();
        List<PlannedMove> vmMoves = queue.listMovesOfVm(action.vmId());
        boolean isNextMove = vmMoves.stream()
                .noneMatch(other ->
                        other.index() < move.index() && queue.getState(other).isOpen());
        Optional<Batch> brokenDependency =
                batch.dependencies.stream().filter(brokenBatches::contains).findFirst();
        if (isNextMove && state.findMove(action.vmId()).isEmpty() && state.hasLeftCluster(action)) {
            // An inventory can miss a VM that moves, so this waits for its other migrations.
            addEvent(Kind.OBSOLETE, move, "The VM has left the cluster.");
        } else if (isNextMove
                && state.findMove(action.vmId()).isEmpty()
                && state.isOnHost(action.vmId(), action.toHost())) {
            addEvent(Kind.OBSOLETE, move, "The VM is on its target.");
        } else if (brokenDependency.isPresent()) {
            PlannedMove cause = brokenDependency.get().moves.get(0);
            addEvent(
                    Kind.SKIPPED,
                    move,
                    queue.getDetail(cause).equals(WINDOW_OBSTACLE)
                            ? WINDOW_OBSTACLE
                            : "It depends on the move of "
                                    + quoteText(cause.action().vmId()) + ".");
        } else if (vmMoves.stream()
                .anyMatch(other -> other.index() > move.index() && queue.getState(other) == State.SKIPPED)) {
            addEvent(Kind.SKIPPED, move, "The VM could not leave this intermediate host.");
        }
    }

    /** Returns the moves of {@code batch} that are to start together next. */
    private List<PlannedMove> listNextMoves(Batch batch) {
        if (batch.moves.size() == 1) {
            return queue.getState(batch.moves.get(0)) == State.PENDING ? batch.moves : List.of();
        }
        List<PlannedMove> undoneMoves = batch.moves.stream()
                .filter(move -> !queue.getState(move).isSuccess())
                .toList();
        if (undoneMoves.isEmpty() || hasMove(batch, State.RUNNING)) {
            return List.of();
        }
        if (!hasMove(batch, State.COMPLETED)) {
            return undoneMoves.stream().allMatch(move -> queue.getState(move) == State.PENDING)
                    ? undoneMoves
                    : List.of();
        }
        return undoneMoves.stream().allMatch(this::mayStart) ? undoneMoves : List.of();
    }

    private boolean mayStart(PlannedMove move) {
        State moveState = queue.getState(move);
        return moveState == State.PENDING
                || (moveState == State.FAILED
                        && !history.isAbandoned(move.action().vmId()));
    }

    private boolean hasMove(Batch batch, State moveState) {
        return batch.moves.stream().anyMatch(move -> queue.getState(move) == moveState);
    }

    private boolean exceedsWindow(List<PlannedMove> moves, Instant now) {
        return history.windowEnd
                .map(end -> Duration.between(now, end))
                .filter(time -> moves.stream().anyMatch(move -> move.estimate().compareTo(time) > 0))
                .isPresent();
    }

    private boolean hasFreeSlots(List<PlannedMove> moves) {
        return hasFreeSlots(moves, limits, state.countRunningMoves(), state::countRunningMoves);
    }

    /** An affinity group may exceed a limit if it is alone under it. The counts are those of the running moves. */
    static boolean hasFreeSlots(
            List<PlannedMove> moves, MoveLimits limits, int totalCount, ToIntFunction<String> countsByHost) {
        if (totalCount > 0 && totalCount > getTotalLimit(limits) - moves.size()) {
            return false;
        }
        for (PlannedMove move : moves) {
            for (String host : move.listHosts()) {
                int runningCount = countsByHost.applyAsInt(host);
                if (runningCount > 0 && runningCount + moves.size() > limits.maxParallelMoves()) {
                    return false;
                }
            }
        }
        return true;
    }

    private void addEvent(Kind kind, PlannedMove move, String detail) {
        events.addEvent(kind, move.index(), move.action(), detail);
    }
}
