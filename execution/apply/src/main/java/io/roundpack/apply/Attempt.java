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

/**
 * An action that has started and has no verdict yet. It ends only on evidence: the driver's report, its {@link FailureFiles file}, or {@link #findEvidence}.
 * Without any, its outcome stays unknown, also across restarts.
 */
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
    private final Duration evidenceTimeout;
    private Phase phase;
    private final Instant deadline;
    private @Nullable Throwable failure;
    private boolean wasSeenRunning;
    private Instant lastRunningTime;

    /**
     * Creates the attempt.
     *
     * @param evidenceTimeout how long the effect of an action without a known end is awaited after it was last seen running
     * @param startsHost whether the action makes a host usable that is off, which only an inventory can confirm
     */
    Attempt(ApplyEvent start, Duration timeout, Duration evidenceTimeout, boolean isInherited, boolean startsHost) {
        this.startsHost = startsHost;
        this.evidenceTimeout = evidenceTimeout;
        lastRunningTime = start.time();
        index = start.index();
        action = Objects.requireNonNull(start.action());
        this.timeout = timeout;
        phase = isInherited ? Phase.INHERITED : Phase.CALLING;
        deadline = start.time().plus(timeout);
    }

    /** Records the end of the driver's call. {@code failure} is null if it has succeeded. */
    void recordReturn(@Nullable Throwable failure, Instant time) {
        lastRunningTime = time;
        phase = Phase.RETURNED;
        this.failure = failure;
    }

    boolean isCalling() {
        return phase == Phase.CALLING;
    }

    /** Returns false for enabling a host that apply has disabled, which is safe in any state. */
    boolean needsInventory() {
        return startsHost || !(action instanceof HostChange change && change.kind() == HostChange.Kind.ENABLE);
    }

    /** Returns the verdict that needs no inventory. A platform need not show that a host is shutting down. */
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
        Optional<Verdict> evidence = findEvidence(action, state, inventory);
        Optional<Verdict> recorded =
                phase == Phase.INHERITED ? inventory.recordedVerdicts().apply(action) : Optional.empty();
        // The evidence of a move also says whether its VM has arrived in spite of the failure.
        if (recorded.isPresent()
                && (recorded.get().kind() == Kind.RESET || action instanceof HostChange || evidence.isEmpty())) {
            return recorded;
        }
        if (failure instanceof ActionFailedException && action instanceof Migration && isDone(action, state)) {
            return Optional.of(new Verdict(Kind.COMPLETED, ApplyEvent.FAULT_PREFIX + failure.getMessage()));
        } else if (evidence.filter(verdict -> verdict.kind() != Kind.FAILED).isPresent()) {
            return evidence;
        } else if (failure != null) {
            Verdict verdict = judgeFailure(failure);
            if (evidence.isPresent()) {
                return Optional.of(new Verdict(Kind.FAILED, verdict.detail()));
            }
            // A move that may still run keeps its slots while its effect is awaited.
            return verdict.kind() == Kind.UNKNOWN && action instanceof Migration && awaitsEvidence(time)
                    ? Optional.empty()
                    : Optional.of(verdict);
        } else if (phase == Phase.RETURNED) {
            return time.isAfter(deadline)
                    ? Optional.of(new Verdict(Kind.UNKNOWN, "The driver reports success, but no inventory shows it."))
                    : Optional.empty();
        } else if (evidence.isPresent()) {
            return Optional.of(
                    wasSeenRunning && time.isAfter(deadline)
                            ? new Verdict(Kind.FAILED, "It was stopped at its timeout.")
                            : new Verdict(Kind.RESET, evidence.get().detail()));
        }
        return awaitsEvidence(time)
                ? Optional.empty()
                : Optional.of(new Verdict(
                        Kind.UNKNOWN, "An earlier apply has started it, and no inventory shows its effect."));
    }

    private boolean awaitsEvidence(Instant time) {
        return time.isBefore(deadline) && time.isBefore(lastRunningTime.plus(evidenceTimeout));
    }

    /**
     * Returns how {@code action} has ended, if the inventory proves that it has. That an inventory does not show it is a proof only
     * if the driver lists all actions of its kind, and none does so for the changes of hosts.
     */
    static Optional<Verdict> findEvidence(Action action, HostClusterState state, Platform.Inventory inventory) {
        if (inventory.isRunning(action)) {
            return Optional.empty();
        } else if (isDone(action, state)) {
            Optional<String> fault =
                    action instanceof Migration move ? inventory.failures().apply(move) : Optional.empty();
            return Optional.of(new Verdict(
                    Kind.COMPLETED, fault.map(ApplyEvent.FAULT_PREFIX::concat).orElse("")));
        }
        if (!(action instanceof Migration move)) {
            return Optional.empty();
        } else if (state.listRows(move.vmId()).isEmpty()) {
            return state.hasLeftCluster(move)
                    ? Optional.of(new Verdict(Kind.OBSOLETE, "The VM has left the cluster."))
                    : Optional.empty();
        }
        return inventory.listsAllMigrations()
                ? Optional.of(new Verdict(Kind.FAILED, "The platform shows it as neither done nor running."))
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
            case POWER_OFF -> hostState == Host.State.OFF;
            case POWER_ON -> hostState == Host.State.ON || hostState == Host.State.MAINTENANCE;
        };
    }

    private static Verdict judgeFailure(Throwable failure) {
        return new Verdict(
                failure instanceof ActionFailedException ? Kind.FAILED : Kind.UNKNOWN,
                Objects.requireNonNullElse(failure.getMessage(), failure.toString()));
    }
}
