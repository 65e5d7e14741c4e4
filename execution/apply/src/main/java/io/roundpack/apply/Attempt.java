package io.roundpack.apply;

import io.roundpack.apply.ApplyEvent.Kind;
import io.roundpack.drivers.Action;
import io.roundpack.drivers.Action.HostChange;
import io.roundpack.drivers.Action.Migration;
import io.roundpack.drivers.ActionFailedException;
import io.roundpack.model.Host;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An action that has started and has no verdict yet. The inventory decides that verdict wherever it can. */
final class Attempt {
    /** How long a platform may take to stop an action after its timeout. */
    private static final Duration STOP_TIME = Duration.ofSeconds(15);

    record Verdict(Kind kind, String detail) {}

    private enum Phase {
        /** This process is calling the driver. */
        CALLING,
        RETURNED,
        /** An earlier process has started it. */
        INHERITED
    }

    final int index;
    final Action action;
    final Duration timeout;

    private final boolean startsHost;
    private final Duration powerChangeTime;
    private Phase phase;
    private final Instant deadline;
    private @Nullable Throwable failure;
    private boolean wasSeenRunning;
    private Instant lastRunningTime;

    /**
     * Creates the attempt.
     *
     * @param powerChangeTime how long a host may take to show its new power state after the driver's call has ended
     * @param startsHost whether the action makes a host usable that is off, which only an inventory can confirm
     */
    Attempt(ApplyEvent start, Duration timeout, Duration powerChangeTime, boolean isInherited, boolean startsHost) {
        this.startsHost = startsHost;
        this.powerChangeTime = powerChangeTime;
        lastRunningTime = start.time();
        index = start.index();
        action = Objects.requireNonNull(start.action());
        this.timeout = timeout;
        phase = isInherited ? Phase.INHERITED : Phase.CALLING;
        deadline = start.time().plus(timeout);
    }

    /** Records the end of the driver's call. {@code failure} is null if it has succeeded. */
    void recordReturn(@Nullable Throwable failure) {
        phase = Phase.RETURNED;
        this.failure = failure;
    }

    boolean isCalling() {
        return phase == Phase.CALLING;
    }

    /** Returns the verdict that needs no inventory. A platform need not show a disabled host, or one that is shutting down. */
    Optional<Verdict> judgeReturn() {
        if (phase != Phase.RETURNED || action instanceof Migration) {
            return Optional.empty();
        } else if (failure == null && !startsHost) {
            return Optional.of(new Verdict(Kind.COMPLETED, ""));
        }
        return failure instanceof ActionFailedException ? Optional.of(judgeFailure(failure)) : Optional.empty();
    }

    /** Returns the verdict by an inventory that began at {@code time}, which must be after {@link #recordReturn}. */
    Optional<Verdict> judgeInventory(HostClusterState state, Platform.Inventory inventory, Instant time) {
        if (phase == Phase.CALLING) {
            return Optional.empty();
        }
        if (inventory.isRunning(action)) {
            wasSeenRunning = true;
            lastRunningTime = time;
            return time.isAfter(deadline.plus(STOP_TIME))
                    ? Optional.of(new Verdict(Kind.UNKNOWN, "It still runs after its timeout."))
                    : Optional.empty();
        }
        if (isDone(action, state)) {
            return Optional.of(new Verdict(Kind.COMPLETED, ""));
        }
        if (action instanceof Migration move && state.listRows(move.vmId()).isEmpty()) {
            return Optional.of(new Verdict(Kind.OBSOLETE, "The VM has left the cluster."));
        }
        if (failure != null) {
            return Optional.of(judgeFailure(failure));
        }
        if (phase == Phase.INHERITED) {
            if (wasSeenRunning && time.isAfter(deadline)) {
                return Optional.of(new Verdict(Kind.UNKNOWN, "It was stopped at its timeout."));
            }
            return mayBeChangingPower(time)
                    ? Optional.empty()
                    : Optional.of(new Verdict(Kind.RESET, "The platform shows it as neither done nor running."));
        }
        return time.isAfter(deadline)
                ? Optional.of(new Verdict(Kind.UNKNOWN, "The driver reports success, but no inventory shows it."))
                : Optional.empty();
    }

    /** A host that is shutting down or booting may look like one that never got the request. */
    private boolean mayBeChangingPower(Instant time) {
        return action instanceof HostChange change
                && (change.kind() == HostChange.Kind.POWER_OFF || change.kind() == HostChange.Kind.POWER_ON)
                && time.isBefore(deadline)
                && time.isBefore(lastRunningTime.plus(powerChangeTime));
    }

    /** Returns the verdict on a move of unknown outcome that is not running. */
    static Optional<Verdict> judgeLateMove(Migration move, HostClusterState state, boolean listsAllMigrations) {
        if (isDone(move, state)) {
            return Optional.of(new Verdict(Kind.COMPLETED, "It has ended after all."));
        }
        return listsAllMigrations && state.isOnHost(move.vmId(), move.fromHost())
                ? Optional.of(new Verdict(Kind.FAILED, "The platform shows it as neither done nor running."))
                : Optional.empty();
    }

    /** Returns the verdict on a change of unknown outcome that is not running. A power change may take effect much later. */
    static Optional<Verdict> judgeLateChange(HostChange change, HostClusterState state) {
        if (state.getHostState(change.host()) == Host.State.UNAVAILABLE) {
            return Optional.empty();
        } else if (isDone(change, state)) {
            return Optional.of(new Verdict(Kind.COMPLETED, "It has ended after all."));
        }
        return change.kind() == HostChange.Kind.DISABLE || change.kind() == HostChange.Kind.ENABLE
                ? Optional.of(new Verdict(Kind.FAILED, "It had no effect."))
                : Optional.empty();
    }

    private static boolean isDone(Action action, HostClusterState state) {
        if (action instanceof Migration move) {
            return state.isOnHost(move.vmId(), move.toHost()) && !state.isOnHost(move.vmId(), move.fromHost());
        }
        HostChange change = (HostChange) action;
        Host.State hostState = state.getHostState(change.host());
        return switch (change.kind()) {
            case DISABLE -> hostState == Host.State.MAINTENANCE || hostState == Host.State.OFF;
            case ENABLE -> hostState == Host.State.ON;
            case POWER_OFF -> hostState == Host.State.OFF || hostState == Host.State.UNAVAILABLE;
            case POWER_ON -> hostState == Host.State.ON || hostState == Host.State.MAINTENANCE;
        };
    }

    private static Verdict judgeFailure(Throwable failure) {
        return new Verdict(
                failure instanceof ActionFailedException ? Kind.FAILED : Kind.UNKNOWN,
                Objects.requireNonNullElse(failure.getMessage(), failure.toString()));
    }
}
