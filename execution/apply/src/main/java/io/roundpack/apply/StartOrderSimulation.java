package io.roundpack.apply;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.roundpack.apply.MoveQueue.Batch;
import io.roundpack.migration.MoveLimits;
import io.roundpack.model.MoveDurations;
import io.roundpack.model.MoveDurations.Copy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Runs all moves of a queue in its start order, at the estimated speeds and in whole seconds. */
final class StartOrderSimulation {
    private static final class RunningMove {
        final PlannedMove move;
        final Copy<String> copy;
        final long copyStartSeconds;
        double remainingShare = 1;

        RunningMove(PlannedMove move, Copy<String> copy, long startSeconds) {
            this.move = move;
            this.copy = copy;
            copyStartSeconds = startSeconds + MoveDurations.SETUP_SECONDS;
        }
    }

    private final MoveQueue queue;
    private final MoveLimits limits;
    private final List<Batch> pendingBatches = new ArrayList<>();
    private final List<RunningMove> runningMoves = new ArrayList<>();
    private final Set<Batch> endedBatches = new HashSet<>();
    private final Multiset<Batch> openMoveCounts = HashMultiset.create();
    private final Multiset<String> sources = HashMultiset.create();
    private final Multiset<String> targets = HashMultiset.create();
    private long seconds;
    /** No move starts unless its estimate fits into the window, even if it then runs faster. */
    private long lastEstimatedEndSeconds;

    StartOrderSimulation(MoveQueue queue, MoveLimits limits) {
        this.queue = queue;
        this.limits = limits;
        queue.getStartOrder().stream().filter(Batch::isScheduled).forEach(pendingBatches::add);
    }

    /** Returns whether the last move ends within {@code maxSeconds}. Call it once. */
    boolean endsWithin(double maxSeconds) {
        startBatches();
        while (!runningMoves.isEmpty() && seconds <= maxSeconds) {
            advanceToNextEnd();
            startBatches();
        }
        return Math.max(seconds, lastEstimatedEndSeconds) <= maxSeconds;
    }

    private void startBatches() {
        Set<Batch> startedBatches = new HashSet<>();
        for (Batch batch : pendingBatches) {
            if (MoveDispatcher.hasFreeSlots(
                            batch.moves, limits, runningMoves.size(), host -> sources.count(host) + targets.count(host))
                    && endedBatches.containsAll(batch.dependencies)) {
                startedBatches.add(batch);
                openMoveCounts.add(batch, batch.moves.size());
                for (PlannedMove move : batch.moves) {
                    runningMoves.add(new RunningMove(move, queue.getCopy(move), seconds));
                    lastEstimatedEndSeconds = Math.max(
                            lastEstimatedEndSeconds, seconds + move.estimate().toSeconds());
                    sources.add(move.action().fromHost());
                    targets.add(move.action().toHost());
                }
            }
        }
        pendingBatches.removeIf(startedBatches::contains);
    }

    private void advanceToNextEnd() {
        long endSeconds =
                runningMoves.stream().mapToLong(this::computeEndSeconds).min().orElseThrow();
        List<RunningMove> endedMoves = runningMoves.stream()
                .filter(move -> computeEndSeconds(move) == endSeconds)
                .toList();
        for (RunningMove running : runningMoves) {
            running.remainingShare -= Math.max(0, endSeconds - Math.max(seconds, running.copyStartSeconds))
                    / Math.max(1.0, computeCopySeconds(running));
        }
        seconds = endSeconds;
        runningMoves.removeAll(new HashSet<>(endedMoves));
        for (RunningMove running : endedMoves) {
            sources.remove(running.copy.source());
            targets.remove(running.copy.target());
            Batch batch = queue.getBatch(running.move);
            if (openMoveCounts.remove(batch, 1) == 1) {
                endedBatches.add(batch);
            }
        }
    }

    private long computeEndSeconds(RunningMove running) {
        return Math.max(seconds, running.copyStartSeconds)
                + Math.round(running.remainingShare * computeCopySeconds(running));
    }

    /** Returns the duration of the whole copy beside the running ones. */
    private long computeCopySeconds(RunningMove running) {
        return running.copy.computeSeconds(sources.count(running.copy.source()), targets.count(running.copy.target()))
                - MoveDurations.SETUP_SECONDS;
    }
}
