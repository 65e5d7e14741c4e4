package io.roundpack.apply;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import io.roundpack.drivers.Action;
import io.roundpack.drivers.Action.HostChange;
import io.roundpack.drivers.Action.Migration;
import io.roundpack.formats.output.ApplyResult.Status;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What the events of one cluster say, across all its plans. Only {@link #addEvent} and {@link #allowEnables} change it. */
final class History {
    private static final int MAX_FAILURE_COUNT = 2;
    /** A host on which VMs keep arriving before it is disabled stays on. */
    private static final int MAX_DISABLE_COUNT = 3;

    private static final int MAX_REPAIR_COUNT = 3;
    private static final Duration MIN_POWER_OFF_INTERVAL = Duration.ofHours(1);
    /** The time after which any other change of unknown outcome may be sent again. A second one has no further effect. */
    private static final Duration MIN_CHANGE_INTERVAL = Duration.ofMinutes(15);
    /** A driver may show a host as off, and take it for booted, while it is still shutting down. */
    private static final Duration MAX_SHUTDOWN_TIME = Duration.ofMinutes(15);

    /** A move that may have damaged its VM on the target. */
    record FaultyArrival(Migration move, String detail) {}

    /** The event that started each action which has not ended. */
    final Map<Action, ApplyEvent> startedActions = new LinkedHashMap<>();
    /** The event of each action whose outcome is unknown. */
    final Map<Action, ApplyEvent> unknownActions = new LinkedHashMap<>();
    /** By VM, the move whose outcome is unknown. That VM occupies both hosts, and no plan moves it. */
    final Map<String, Migration> unknownMoves = new LinkedHashMap<>();

    /** By VM, the target of its last move that a plan has started. */
    final Map<String, String> plannedTargets = new HashMap<>();

    /** The hosts to which a repair has moved a VM since the last plan. */
    final Set<String> repairTargets = new LinkedHashSet<>();

    /** By target. Such a host gets no further VM, other than the partners of one that runs. */
    final ListMultimap<String, FaultyArrival> faultyArrivals = LinkedListMultimap.create();

    /** The moves of those {@link #faultyArrivals} that the result of an apply has named. */
    final Set<Migration> reportedArrivals = new LinkedHashSet<>();

    /** By VM, the target of its last complete move. */
    final Map<String, String> arrivalHosts = new HashMap<>();
    /** The hosts that may be disabled because of this journal. Each is enabled before the end, unless it is powered off. */
    final Set<String> hostsToEnable = new LinkedHashSet<>();
    /** Those of {@link #hostsToEnable} that it has disabled, and not enabled since for all it knows. */
    final Set<String> disabledHosts = new LinkedHashSet<>();

    final Set<String> poweredOffHosts = new LinkedHashSet<>();
    final Set<String> poweredOnHosts = new LinkedHashSet<>();
    final Set<String> leftDisabledHosts = new LinkedHashSet<>();
    /** The hosts whose last power change is a power-off that is complete or has an unknown outcome. */
    final Set<String> stoppedHosts = new HashSet<>();

    /** The changes that may still take effect. Their hosts get no other change until they are overdue. */
    final Set<HostChange> unknownChanges = new LinkedHashSet<>();

    Optional<String> resultId = Optional.empty();
    Optional<Duration> window = Optional.empty();
    Optional<Instant> windowEnd = Optional.empty();
    boolean isCompared;
    boolean isComplete;
    /** Whether the current plan is a further one that was made for the present window and the present failures. */
    boolean hasRecentPlan;

    int completedMoveCount;
    /** The completed moves to a planned target, less the returns of repairs. */
    int netMoveCount;

    int failedMoveCount;
    int replanCount;

    // An apply that follows the end starts these counts anew.
    int recentReplanCount;
    /** The consecutive further plans of which no action was started. */
    int idlePlanCount;

    /** Whether a VM has left the platform during a move, which may have completed before. */
    private boolean hasObsoleteStart;

    private final Multiset<String> failedVms = HashMultiset.create();
    private final Multiset<String> repairCounts = HashMultiset.create();
    private final Multiset<HostChange> failedChanges = LinkedHashMultiset.create();
    /** The hosts that someone else has enabled after their disabling. They stay on. */
    private final Set<String> reenabledHosts = new HashSet<>();

    private final Multiset<String> disableCounts = HashMultiset.create();
    private final Map<String, Instant> disablingTimes = new HashMap<>();
    private final Map<String, Instant> powerOffTimes = new HashMap<>();
    private final Map<Object, String> lastErrors = new HashMap<>();

    void addEvent(ApplyEvent event) {
        Action action = event.action();
        if (action == null) {
            addPlanEvent(event);
            return;
        }
        if (event.kind() == ApplyEvent.Kind.STARTED) {
            startedActions.put(action, event);
            idlePlanCount = 0;
        } else if (startedActions.remove(action) != null) {
            hasObsoleteStart |= event.kind() == ApplyEvent.Kind.OBSOLETE;
        }
        if (event.kind() == ApplyEvent.Kind.UNKNOWN) {
            unknownActions.put(action, event);
        } else {
            unknownActions.remove(action);
        }
        if (event.kind() == ApplyEvent.Kind.FAILED || event.kind() == ApplyEvent.Kind.UNKNOWN) {
            lastErrors.put(action instanceof Migration move ? move.vmId() : action, event.detail());
        }
        if (action instanceof Migration move) {
            if (event.kind() == ApplyEvent.Kind.COMPLETED && event.detail().startsWith(ApplyEvent.FAULT_PREFIX)) {
                faultyArrivals.put(move.toHost(), new FaultyArrival(move, event.detail()));
            }
            addMoveEvent(event.kind(), move, event.index() == ApplyEvent.NO_INDEX);
        } else {
            addHostEvent(event.kind(), (HostChange) action, event.time());
        }
    }

    private void addPlanEvent(ApplyEvent event) {
        switch (event.kind()) {
            case BOUND -> resultId = Optional.of(event.detail());
            case WINDOW_SET -> {
                windowEnd = Optional.of(Instant.parse(event.detail()));
                hasRecentPlan = false;
                window = windowEnd.map(end -> Duration.between(event.time(), end));
            }
            case COMPARED -> isCompared = true;
            case PLANNED -> {
                repairTargets.clear();
                hasRecentPlan = true;
                replanCount++;
                recentReplanCount++;
                idlePlanCount++;
            }
            case ENDED -> {
                isComplete = event.detail().equals(Status.ALL.formatName());
                hasRecentPlan = false;
                recentReplanCount = 0;
                idlePlanCount = 0;
                faultyArrivals.values().forEach(arrival -> reportedArrivals.add(arrival.move));
                failedVms.clear();
                repairCounts.clear();
                failedChanges.clear();
                unknownChanges.removeIf(change -> change.kind() == HostChange.Kind.ENABLE);
                disableCounts.clear();
            }
            default -> {}
        }
    }

    private void addMoveEvent(ApplyEvent.Kind kind, Migration move, boolean isRepair) {
        switch (kind) {
            case STARTED -> {
                if (isRepair) {
                    repairCounts.add(move.vmId());
                    repairTargets.add(move.toHost());
                } else {
                    plannedTargets.put(move.vmId(), move.toHost());
                }
            }
            case RESET -> repairCounts.remove(move.vmId(), isRepair ? 1 : 0);
            case COMPLETED -> {
                completedMoveCount++;
                netMoveCount += move.toHost().equals(plannedTargets.get(move.vmId())) ? 1 : -1;
                arrivalHosts.put(move.vmId(), move.toHost());
                unknownMoves.remove(move.vmId());
                failedVms.setCount(move.vmId(), 0);
            }
            case FAILED -> {
                failedMoveCount += unknownMoves.remove(move.vmId()) == null ? 1 : 0;
                failedVms.add(move.vmId());
            }
            case CLEARED -> {
                faultyArrivals.get(move.toHost()).removeIf(arrival -> arrival.move.equals(move));
                reportedArrivals.remove(move);
            }
            case OBSOLETE -> unknownMoves.remove(move.vmId());
            case UNKNOWN -> {
                failedMoveCount++;
                unknownMoves.put(move.vmId(), move);
            }
            default -> {}
        }
    }

    private void addHostEvent(ApplyEvent.Kind kind, HostChange change, Instant time) {
        String host = change.host();
        boolean wasUnknown = unknownChanges.remove(change);
        switch (kind) {
            case RESET -> {
                if (change.kind() == HostChange.Kind.DISABLE) {
                    disabledHosts.remove(host);
                }
            }
            case COMPLETED -> completeChange(change, time);
            case FAILED -> {
                failedChanges.add(change);
                if ((change.kind() == HostChange.Kind.DISABLE && disabledHosts.remove(host))
                        || (change.kind() == HostChange.Kind.POWER_OFF && wasUnknown && stoppedHosts.remove(host))) {
                    reenabledHosts.add(host);
                }
                // Only the journals of release 0.8.0 have this sequence.
                if (wasUnknown && change.kind() == HostChange.Kind.DISABLE) {
                    hostsToEnable.remove(host);
                }
            }
            case UNKNOWN -> {
                unknownChanges.add(change);
                if (change.kind() == HostChange.Kind.POWER_OFF) {
                    forgetDisabledHost(host);
                    stoppedHosts.add(host);
                } else if (change.kind() == HostChange.Kind.DISABLE) {
                    hostsToEnable.add(host);
                }
            }
            case LEFT_DISABLED -> {
                forgetDisabledHost(host);
                leftDisabledHosts.add(host);
            }
            default -> {}
        }
    }

    private void completeChange(HostChange change, Instant time) {
        String host = change.host();
        switch (change.kind()) {
            case DISABLE -> {
                hostsToEnable.add(host);
                disabledHosts.add(host);
                disableCounts.add(host);
                disablingTimes.put(host, time);
            }
            case ENABLE -> {
                forgetDisabledHost(host);
                leftDisabledHosts.remove(host);
            }
            case POWER_OFF -> {
                forgetDisabledHost(host);
                if (!poweredOnHosts.remove(host)) {
                    poweredOffHosts.add(host);
                }
                powerOffTimes.put(host, time);
                stoppedHosts.add(host);
            }
            case POWER_ON -> {
                // The night that powered it off has disabled it.
                hostsToEnable.add(host);
                if (!poweredOffHosts.remove(host)) {
                    poweredOnHosts.add(host);
                }
                stoppedHosts.remove(host);
            }
        }
    }

    /** Lets a new process enable the hosts that an earlier one has failed to, because nothing else returns them to service. */
    void allowEnables(Instant now) {
        failedChanges.removeIf(change -> change.kind() == HostChange.Kind.ENABLE);
        listOverdueChanges(HostChange.Kind.ENABLE, now).forEach(unknownChanges::remove);
    }

    /** Returns the changes of {@code kind} whose outcome has been unknown for longer than a platform takes for one. */
    List<HostChange> listOverdueChanges(HostChange.Kind kind, Instant now) {
        Duration interval = kind == HostChange.Kind.POWER_OFF ? MIN_POWER_OFF_INTERVAL : MIN_CHANGE_INTERVAL;
        return unknownChanges.stream()
                .filter(change -> change.kind() == kind
                        && requireNonNull(unknownActions.get(change))
                                .time()
                                .plus(interval)
                                .isBefore(now))
                .toList();
    }

    /** Requires one of {@link #disabledHosts}. */
    Instant getDisablingTime(String host) {
        return requireNonNull(disablingTimes.get(host));
    }

    private void forgetDisabledHost(String host) {
        hostsToEnable.remove(host);
        disabledHosts.remove(host);
    }

    /** Returns whether the journal leaves {@code host} on and enabled, if it was so before. */
    boolean allowsTarget(String host) {
        return !hostsToEnable.contains(host) && !isRetired(host);
    }

    /** Returns whether {@code host} is powered off, may be so, or is left disabled in place of that. */
    boolean isRetired(String host) {
        return stoppedHosts.contains(host) || leftDisabledHosts.contains(host);
    }

    /** Returns whether a power-off of {@code host} may still end a VM that moves there, or cancel a power-on. */
    boolean mayBeShuttingDown(String host, Instant now) {
        Instant time = powerOffTimes.get(host);
        return unknownChanges.contains(new HostChange(HostChange.Kind.POWER_OFF, host))
                || (time != null && now.isBefore(time.plus(MAX_SHUTDOWN_TIME)));
    }

    boolean isAbandoned(String vmId) {
        return failedVms.count(vmId) >= MAX_FAILURE_COUNT || unknownMoves.containsKey(vmId);
    }

    boolean allowsRepair(Migration move) {
        return repairCounts.count(move.vmId()) < MAX_REPAIR_COUNT;
    }

    boolean hasUnknownChange(String host) {
        return unknownChanges.stream().anyMatch(change -> change.host().equals(host));
    }

    boolean allowsChange(HostChange change) {
        return !isAbandoned(change) && !hasUnknownChange(change.host());
    }

    boolean isAbandoned(HostChange change) {
        return failedChanges.count(change) >= MAX_FAILURE_COUNT
                || unknownChanges.contains(change)
                || (change.kind() == HostChange.Kind.DISABLE
                        && (reenabledHosts.contains(change.host())
                                || disableCounts.count(change.host()) >= MAX_DISABLE_COUNT));
    }

    /** Returns the VMs that are abandoned because their moves have failed. */
    List<String> listFailedVms() {
        return failedVms.elementSet().stream()
                .filter(vmId -> isAbandoned(vmId) && !unknownMoves.containsKey(vmId))
                .sorted()
                .toList();
    }

    /** Returns the changes that are abandoned because they have failed. */
    List<HostChange> listFailedChanges() {
        return failedChanges.elementSet().stream()
                .filter(change -> failedChanges.count(change) >= MAX_FAILURE_COUNT)
                .toList();
    }

    String getLastError(String vmId) {
        return lastErrors.getOrDefault(vmId, "");
    }

    String getLastError(HostChange change) {
        return reenabledHosts.contains(change.host()) && change.kind() == HostChange.Kind.DISABLE
                ? "Someone else has enabled the host."
                : lastErrors.getOrDefault(change, "VMs keep arriving on it.");
    }

    boolean mayHaveChangedPlatform() {
        return completedMoveCount > 0
                || hasObsoleteStart
                || !hostsToEnable.isEmpty()
                || !startedActions.isEmpty()
                || !unknownActions.isEmpty()
                || !poweredOnHosts.isEmpty()
                || !poweredOffHosts.isEmpty()
                || !leftDisabledHosts.isEmpty();
    }
}
