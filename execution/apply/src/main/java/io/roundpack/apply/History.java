package io.roundpack.apply;

import com.google.common.collect.HashMultiset;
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
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What the events of one cluster say, across all its plans. Only {@link #addEvent} changes it. */
final class History {
    private static final int MAX_FAILURE_COUNT = 2;
    /** A host on which VMs keep arriving before it is disabled stays on. */
    private static final int MAX_DISABLE_COUNT = 3;

    private static final int MAX_REPAIR_COUNT = 3;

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

    final Set<String> movedVms = new HashSet<>();
    /** The hosts that may be disabled because of this journal. Each is enabled before the end, unless it is powered off. */
    final Set<String> hostsToEnable = new LinkedHashSet<>();
    /** Those of {@link #hostsToEnable} that it has disabled, and not enabled since for all it knows. */
    final Set<String> disabledHosts = new HashSet<>();

    final Set<String> poweredOffHosts = new LinkedHashSet<>();
    final Set<String> poweredOnHosts = new LinkedHashSet<>();
    final Set<String> leftDisabledHosts = new LinkedHashSet<>();
    /** The hosts whose last power change is a power-off that is complete or has an unknown outcome. */
    final Set<String> stoppedHosts = new HashSet<>();

    /** The changes that may still take effect. None is repeated. */
    final Set<HostChange> unknownChanges = new LinkedHashSet<>();

    Optional<String> resultId = Optional.empty();
    Optional<Duration> window = Optional.empty();
    Optional<Instant> windowEnd = Optional.empty();
    boolean isCompared;
    boolean isComplete;
    int completedMoveCount;
    int failedMoveCount;
    int replanCount;

    // An apply that follows the end starts these counts anew.
    int recentReplanCount;
    /** The consecutive further plans of which no action was started. */
    int idlePlanCount;

    private final Multiset<String> failedVms = HashMultiset.create();
    private final Multiset<String> repairCounts = HashMultiset.create();
    private final Multiset<HostChange> failedChanges = HashMultiset.create();
    private final Multiset<String> disableCounts = HashMultiset.create();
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
        } else {
            startedActions.remove(action);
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
            addMoveEvent(event.kind(), move, event.index() == ApplyEvent.NO_INDEX);
        } else {
            addHostEvent(event.kind(), (HostChange) action);
        }
    }

    private void addPlanEvent(ApplyEvent event) {
        switch (event.kind()) {
            case BOUND -> resultId = Optional.of(event.detail());
            case WINDOW_SET -> {
                windowEnd = Optional.of(Instant.parse(event.detail()));
                window = windowEnd.map(end -> Duration.between(event.time(), end));
            }
            case COMPARED -> isCompared = true;
            case PLANNED -> {
                repairTargets.clear();
                replanCount++;
                recentReplanCount++;
                idlePlanCount++;
            }
            case ENDED -> {
                isComplete = event.detail().equals(Status.ALL.formatName());
                recentReplanCount = 0;
                idlePlanCount = 0;
                failedVms.clear();
                repairCounts.clear();
                failedChanges.clear();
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
                movedVms.add(move.vmId());
                unknownMoves.remove(move.vmId());
                failedVms.setCount(move.vmId(), 0);
            }
            case FAILED -> {
                failedMoveCount += unknownMoves.remove(move.vmId()) == null ? 1 : 0;
                failedVms.add(move.vmId());
            }
            case UNKNOWN -> {
                failedMoveCount++;
                unknownMoves.put(move.vmId(), move);
            }
            default -> {}
        }
    }

    private void addHostEvent(ApplyEvent.Kind kind, HostChange change) {
        String host = change.host();
        boolean wasUnknown = unknownChanges.remove(change);
        switch (kind) {
            case RESET -> {
                if (change.kind() == HostChange.Kind.DISABLE) {
                    disabledHosts.remove(host);
                }
            }
            case COMPLETED -> completeChange(change);
            case FAILED -> {
                failedChanges.add(change);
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

    private void completeChange(HostChange change) {
        String host = change.host();
        switch (change.kind()) {
            case DISABLE -> {
                hostsToEnable.add(host);
                disabledHosts.add(host);
                disableCounts.add(host);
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

    boolean isAbandoned(String vmId) {
        return failedVms.count(vmId) >= MAX_FAILURE_COUNT || unknownMoves.containsKey(vmId);
    }

    boolean allowsRepair(Migration move) {
        return repairCounts.count(move.vmId()) < MAX_REPAIR_COUNT;
    }

    boolean isAbandoned(HostChange change) {
        return failedChanges.count(change) >= MAX_FAILURE_COUNT
                || unknownChanges.contains(change)
                || (change.kind() == HostChange.Kind.DISABLE
                        && disableCounts.count(change.host()) >= MAX_DISABLE_COUNT);
    }

    /** Returns the VMs for which {@link #isAbandoned} holds. */
    Set<String> listAbandonedVms() {
        Set<String> vmIds = new LinkedHashSet<>(unknownMoves.keySet());
        failedVms.elementSet().stream().filter(this::isAbandoned).sorted().forEach(vmIds::add);
        return vmIds;
    }

    String getLastError(String vmId) {
        return lastErrors.getOrDefault(vmId, "");
    }

    String getLastError(HostChange change) {
        return lastErrors.getOrDefault(change, "VMs keep arriving on it.");
    }

    boolean mayHaveChangedPlatform() {
        return completedMoveCount > 0
                || !startedActions.isEmpty()
                || !unknownActions.isEmpty()
                || !poweredOnHosts.isEmpty()
                || !poweredOffHosts.isEmpty()
                || !leftDisabledHosts.isEmpty();
    }
}
