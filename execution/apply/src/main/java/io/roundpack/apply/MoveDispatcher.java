package io.roundpack.apply;

import static io.roundpack.model.BadInputException.quoteText;

import io.roundpack.apply.ApplyEvent.Kind;
import io.roundpack.apply.MoveQueue.Batch;
import io.roundpack.apply.MoveQueue.State;
import io.roundpack.drivers.Action.Migration;
import io.roundpack.migration.MoveLimits;
import java.time.Duration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** One pass over a queue for one inventory. It starts each move that may start, and skips those that never can. */
final class MoveDispatcher {
    static final String WINDOW_OBSTACLE = "It would not end within the window.";

    private final ClusterState state;
    private final History history;
    private final MoveQueue queue;
    private final MoveLimits limits;
    private final EventSink events;
    private final MoveCheck check;

    private final Set<Batch> openBatches = new HashSet<>();
    private final Set<Batch> brokenBatches = new HashSet<>();
    private final Map<List<PlannedMove>, String> obstacles = new LinkedHashMap<>();
    private final Set<List<PlannedMove>> waitingMoves = new LinkedHashSet<>();

    MoveDispatcher(ClusterState state, History history, MoveQueue queue, MoveLimits limits, EventSink events) {
        this.state = state;
        this.history = history;
        this.queue = queue;
        this.limits = limits;
        this.events = events;
        check = new MoveCheck(state, history, queue);
    }

    /**
     * Runs the pass. An affinity group that has moved in part is joined again whatever the arguments are.
     *
     * @param isStopping whether all other moves stay pending
     * @param remainingTime that of the window
     */
    void dispatchMoves(boolean isStopping, Optional<Duration> remainingTime) {
        // First, so that no check counts on the departure of a VM whose move is skipped.
        queue.getBatches().forEach(this::classifyBatch);
        for (Batch batch : queue.getStartOrder()) {
            if (!openBatches.contains(batch)) {
                continue;
            }
            List<PlannedMove> moves = listNextMoves(batch);
            boolean isRepair = hasMove(batch, State.COMPLETED);
            if (moves.isEmpty()
                    || (!isRepair && (isStopping || batch.dependencies.stream().anyMatch(openBatches::contains)))) {
                continue;
            }
            if (!isRepair && exceedsWindow(moves, remainingTime)) {
                obstacles.put(moves, WINDOW_OBSTACLE);
            } else if (hasFreeSlots(moves)) {
                startMoves(moves);
            } else {
                obstacles.put(moves, "Other migrations use the links of its hosts.");
                waitingMoves.add(moves);
            }
        }
    }

    /** Continues the pass with the moves that only lacked a slot, and returns how many have started. */
    int dispatchWaitingMoves(Optional<Duration> remainingTime) {
        int runningCount = state.countRunningMoves();
        for (Iterator<List<PlannedMove>> iterator = waitingMoves.iterator();
                iterator.hasNext() && state.countRunningMoves() < getTotalLimit(); ) {
            List<PlannedMove> moves = iterator.next();
            if (hasFreeSlots(moves) && !exceedsWindow(moves, remainingTime)) {
                iterator.remove();
                startMoves(moves);
            }
        }
        return state.countRunningMoves() - runningCount;
    }

    private void startMoves(List<PlannedMove> moves) {
        Optional<String> obstacle = check.findObstacle(moves);
        if (obstacle.isPresent()) {
            obstacles.put(moves, obstacle.get());
            return;
        }
        for (PlannedMove move : moves) {
            addEvent(Kind.STARTED, move, move.isRollback() ? "Its affinity_group cannot follow it." : "");
            state.addRunningAction(move.action());
        }
    }

    private int getTotalLimit() {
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
        if (hasRunningMove(batch) || !listNextMoves(batch).isEmpty()) {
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
        if (isNextMove
                && state.findMove(action.vmId()).isEmpty()
                && state.listRows(action.vmId()).isEmpty()) {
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
        if (undoneMoves.isEmpty() || hasRunningMove(batch)) {
            return List.of();
        }
        if (!hasMove(batch, State.COMPLETED)) {
            return undoneMoves.stream().allMatch(move -> queue.getState(move) == State.PENDING)
                    ? undoneMoves
                    : List.of();
        }
        List<PlannedMove> rollbacks = batch.moves.stream()
                .filter(move -> queue.getState(move) == State.COMPLETED)
                .map(queue::getRollback)
                .toList();
        boolean canAdvance = undoneMoves.stream().allMatch(this::mayStart)
                && rollbacks.stream().allMatch(move -> queue.getState(move) == State.PENDING);
        return canAdvance
                ? undoneMoves
                : rollbacks.stream().filter(this::mayStart).toList();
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

    private boolean hasRunningMove(Batch batch) {
        return hasMove(batch, State.RUNNING)
                || (batch.moves.size() > 1
                        && batch.moves.stream()
                                .anyMatch(move -> queue.getState(queue.getRollback(move)) == State.RUNNING));
    }

    private static boolean exceedsWindow(List<PlannedMove> moves, Optional<Duration> remainingTime) {
        return remainingTime.isPresent()
                && moves.stream().anyMatch(move -> move.estimate().compareTo(remainingTime.get()) > 0);
    }

    /** An affinity group may exceed a limit if it is alone under it. */
    private boolean hasFreeSlots(List<PlannedMove> moves) {

        if (state.countRunningMoves() > 0 && state.countRunningMoves() > getTotalLimit() - moves.size()) {
            return false;
        }
        for (PlannedMove move : moves) {
            for (String host : List.of(move.action().fromHost(), move.action().toHost())) {
                int runningCount = state.countRunningMoves(host);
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
