package io.roundpack.apply;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.math.LongMath;
import io.roundpack.apply.MoveQueue.Batch;
import io.roundpack.apply.MoveQueue.State;
import io.roundpack.migration.MoveLimits;
import io.roundpack.model.MoveDurations;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the order of the plan's steps on each host, for one pass over a queue. A move then shares its links only with moves of its own
 * step, and starts no later than planned, so the plan ends within its estimate. See journal/apply.md.
 */
final class StepGate {
    /** The delay up to which the steps are still followed. Hosts that await no other host usually make up for it. */
    private static final long MAX_DELAY_SECONDS = MoveDurations.SETUP_SECONDS;

    private final boolean hasTotalLimit;
    /** The steps of the running and the waiting moves. */
    private final SetMultimap<String, Integer> stepsByHost = HashMultimap.create();

    private int firstWaitingStep = Integer.MAX_VALUE;

    StepGate(MoveQueue queue, MoveLimits limits) {
        hasTotalLimit = limits.schedule().maxTotalParallelMoves().isPresent();
        for (Batch batch : queue.getBatches()) {
            addHosts(
                    batch.step,
                    batch.moves.stream()
                            .filter(move -> queue.getState(move) == State.RUNNING)
                            .toList());
        }
    }

    /**
     * Returns whether the open steps fit into the window, but might not after a move out of order. With more time the order does not
     * matter, and with less the {@link StartOrder} frees more hosts.
     */
    static boolean isWindowTight(MoveQueue queue, History history, MoveLimits limits, Instant now) {
        if (history.windowEnd.isEmpty()) {
            return false;
        }
        Map<Integer, Long> secondsByStep = new HashMap<>();
        long maxMoveSeconds = 0;
        for (Batch batch : queue.getBatches()) {
            for (PlannedMove move : batch.moves) {
                if (queue.getState(move).isOpen() && batch.isScheduled()) {
                    ApplyEvent start =
                            queue.getState(move) == State.RUNNING ? history.startedActions.get(move.action()) : null;
                    Duration remainingTime = start == null
                            ? move.estimate()
                            : move.estimate().minus(Duration.between(start.time(), now));
                    secondsByStep.merge(batch.step, Math.max(0, remainingTime.toSeconds()), Math::max);
                    maxMoveSeconds = Math.max(maxMoveSeconds, move.estimate().toSeconds());
                }
            }
        }
        long slackSeconds = Duration.between(now, history.windowEnd.get()).toSeconds()
                - secondsByStep.values().stream().reduce(0L, LongMath::saturatedAdd);
        // No move takes longer, whichever moves share its links.
        long maxSharedSeconds = LongMath.saturatedMultiply(maxMoveSeconds, limits.maxParallelMoves());
        return slackSeconds >= -MAX_DELAY_SECONDS && slackSeconds < maxSharedSeconds;
    }

    /** Returns whether {@code batch} may start. Call it and {@link #addBatch} in the order of the steps. */
    boolean allowsStart(Batch batch) {
        return !(hasTotalLimit && batch.step > firstWaitingStep)
                && batch.moves.stream()
                        .flatMap(move -> move.listHosts().stream())
                        .flatMap(host -> stepsByHost.get(host).stream())
                        .allMatch(step -> step == batch.step);
    }

    /** Reserves the hosts of {@code batch}, which has started or is waiting, against later steps. */
    void addBatch(Batch batch, boolean isWaiting) {
        addHosts(batch.step, batch.moves);
        if (isWaiting) {
            firstWaitingStep = Math.min(firstWaitingStep, batch.step);
        }
    }

    private void addHosts(int step, List<PlannedMove> moves) {
        moves.forEach(move -> move.listHosts().forEach(host -> stepsByHost.put(host, step)));
    }
}
