package io.roundpack.apply;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import io.roundpack.apply.ApplyEvent.Kind;
import io.roundpack.drivers.Action;
import io.roundpack.drivers.Action.HostChange;
import io.roundpack.drivers.Action.Migration;
import io.roundpack.formats.output.ApplyResult;
import io.roundpack.formats.output.ApplyResult.Status;
import io.roundpack.migration.MoveLimits;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.MoveDurations;
import io.roundpack.model.Outcome;
import io.roundpack.model.Plan;
import io.roundpack.model.Workload;
import io.roundpack.result.VerifiedResult;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes one cluster from its plan to its end. It decides and records, and leaves all calls and waits to the {@link EventLoop}. */
final class HostClusterExecution {
    private static final int MAX_IDLE_PLAN_COUNT = 2;
    /** How long an idle cluster awaits the migrations that block the repair of a group. */
    private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(15);
    /** How long the effect of an action without a known end is awaited. With the default poll interval, five minutes. */
    private static final int EVIDENCE_POLL_COUNT = 300;

    /** A cluster waits for others only while its window holds its estimated duration this many times. */
    private static final int WINDOW_MARGIN_FACTOR = 2;

    enum Phase {
        EXECUTING,
        /** No action is running, and {@link #createReplanInput} has the state. */
        NEEDS_PLAN,
        PLANNING,
        ENDED
    }

    /** What all clusters share. */
    record Context(ApplyOptions options, boolean usesIds, boolean controlsPower, InstantSource clock) {}

    final String name;
    final VerifiedResult bound;

    private final Context context;
    private final InventoryMerger merger;
    private final History history = new History();
    private final Map<Action, Attempt> attempts = new LinkedHashMap<>();
    private final List<ApplyEvent> newEvents = new ArrayList<>();
    /** Those that {@link #undoDisabling} has enabled. */
    private final Set<String> restoredHosts = new HashSet<>();

    /** By host, the time of the last disabling that an inventory has shown. */
    private final Map<String, Instant> shownDisablingTimes = new HashMap<>();

    /** The complete ones that the last inventory does not show yet. */
    private final List<HostChange> laggingDisablings = new ArrayList<>();

    /** By VM, the longest estimate of its planned moves, which a repair uses. */
    private final Map<String, Duration> estimatesByVm = new HashMap<>();

    private final PlanGoals goals;
    private final boolean startsAfterWindow;
    private final Supplier<Duration> plannedDuration;

    private Plan plan;
    private MoveQueue queue;
    private Phase phase = Phase.EXECUTING;
    private @Nullable HostClusterState state;
    /** The last pass over {@link #state}, while it has started moves that are not confirmed. */
    private @Nullable MoveDispatcher dispatcher;

    /** Present while the cluster is idle and a repair is blocked. */
    private @Nullable Instant repairDeadline;

    private List<Problem> problems = List.of();
    /** Why no inventory can be used any more. */
    private @Nullable String inventoryFailure;

    /** Restores the state that {@code events}, which are those of this cluster, describe. */
    HostClusterExecution(VerifiedResult bound, List<ApplyEvent> events, Replanner replanner, Context context)
            throws IOException {
        this.bound = bound;
        this.context = context;
        events.forEach(history::addEvent);
        if (!history.resultId.orElse(bound.id()).equals(bound.id())) {
            throw new BadInputException("apply has begun the result " + history.resultId.get()
                    + ", which another command has replaced. Solve a new inventory."
                    + history.hostsToEnable.stream()
                            .map(host -> " Host " + BadInputException.quoteText(host) + " may still be disabled.")
                            .collect(joining()));
        }
        plan = bound.result().plan();
        name = getClusterName(bound);
        plannedDuration = Suppliers.memoize(
                () -> bound.result().plan().getSchedule(getLimits().schedule()).getDuration());
        merger = new InventoryMerger(plan, context.usesIds);
        queue = createQueue(plan);
        goals = new PlanGoals(
                plan, queue.listUndoneMoves().stream().map(PlannedMove::action).toList(), context.usesIds);
        history.allowEnables(context.clock.instant());
        restoreQueue(events, replanner);
        history.startedActions.values().forEach(start -> addAttempt(start, /* isInherited= */ true));
        if (history.resultId.isEmpty()) {
            addEvent(Kind.BOUND, bound.id());
        }
        if (history.isComplete) {
            phase = Phase.ENDED;
        } else {
            context.options
                    .window
                    .or(() -> history.window)
                    .or(() -> getLimits().schedule().window())
                    .filter(window -> !history.window.equals(Optional.of(window)))
                    .ifPresent(this::startWindow);
        }
        startsAfterWindow = getRemainingTime().filter(Duration::isNegative).isPresent() && !events.isEmpty();
    }

    private void startWindow(Duration window) {
        Instant time = context.clock.instant();
        queue.reopenMoves();
        addEvent(new ApplyEvent(
                time,
                name,
                Kind.WINDOW_SET,
                ApplyEvent.NO_INDEX,
                null,
                time.plus(window).toString()));
    }

    static String getClusterName(VerifiedResult result) {
        return Strings.nullToEmpty(
                result.result().plan().getWorkload().getSource().cluster());
    }

    private void restoreQueue(List<ApplyEvent> events, Replanner replanner) throws IOException {
        int planIndex = events.stream().map(ApplyEvent::kind).toList().lastIndexOf(Kind.PLANNED);
        if (planIndex >= 0) {
            ApplyEvent event = events.get(planIndex);
            VerifiedResult result = replanner.readResult(event.index(), event.detail());
            if (!result.id().equals(event.detail())) {
                throw new BadInputException("Another command has replaced the result of plan " + event.index()
                        + " of apply. Solve a new inventory.");
            }
            plan = result.result().plan();
            queue = createQueue(plan);
        }
        for (ApplyEvent event : events.subList(planIndex + 1, events.size())) {
            queue.addEvent(event);
            if (event.kind() == Kind.WINDOW_SET || (event.kind() == Kind.ENDED && !history.isComplete)) {
                queue.reopenMoves();
            }
        }
    }

    private MoveQueue createQueue(Plan newPlan) {
        MoveQueue newQueue = new MoveQueue(newPlan, getLimits(), context.usesIds);
        newQueue.listUndoneMoves()
                .forEach(move -> estimatesByVm.merge(move.action().vmId(), move.estimate(), Comparators::max));
        return newQueue;
    }

    MoveLimits getLimits() {
        return bound.result().moves().orElseThrow().limits();
    }

    Phase getPhase() {
        return phase;
    }

    MoveQueue getQueue() {
        return queue;
    }

    Optional<Duration> getRemainingTime() {
        return history.windowEnd.map(end -> Duration.between(context.clock.instant(), end));
    }

    /** Returns the moves that may have happened. */
    int countSpentMoves() {
        return history.completedMoveCount + history.unknownMoves.size();
    }

    /** Adds to {@link #countSpentMoves} those of the current plan that this apply or a later one may still start. */
    int countCommittedMoves() {
        return countSpentMoves()
                + (int) queue.listUndoneMoves().stream()
                        .filter(move -> queue.getState(move) != MoveQueue.State.UNKNOWN)
                        .count();
    }

    /** Returns how many moves the approved plan leaves to a further one. */
    int countRemainingMoves() {
        return goals.getMaxMoveCount() - Math.max(0, history.netMoveCount) - history.unknownMoves.size();
    }

    /** Returns whether only another inventory can bring progress. */
    boolean needsPolling() {
        return ((repairDeadline != null || !laggingDisablings.isEmpty()) && phase == Phase.EXECUTING)
                || attempts.values().stream().anyMatch(attempt -> !attempt.isCalling());
    }

    boolean needsInventory() {
        return (phase == Phase.EXECUTING || phase == Phase.NEEDS_PLAN) && inventoryFailure == null;
    }

    /** Returns whether it may wait for other clusters: it has left no host or action half done, and its window has room for that. */
    boolean mayStartLater() {
        return attempts.isEmpty()
                && history.hostsToEnable.isEmpty()
                && getMaxStartDelay()
                        .filter(delay -> delay.compareTo(Duration.ZERO) <= 0)
                        .isEmpty();
    }

    /** Returns for how long its window lets it wait for other clusters. */
    Optional<Duration> getMaxStartDelay() {
        return getRemainingTime().map(time -> time.minus(plannedDuration.get().multipliedBy(WINDOW_MARGIN_FACTOR)));
    }

    boolean hasBegun() {
        return history.isCompared;
    }

    /** Returns and forgets the events since the last call. */
    List<ApplyEvent> takeEvents() {
        List<ApplyEvent> events = List.copyOf(newEvents);
        newEvents.clear();
        return events;
    }

    Attempt getAttempt(Action action) {
        return requireNonNull(attempts.get(action));
    }

    void recordReturn(Attempt attempt, @Nullable Throwable failure) {
        attempt.recordReturn(failure, context.clock.instant());
        if (failure == null && state != null && attempt.action instanceof Migration move) {
            state.releaseSlots(move);
        }
        attempt.judgeReturn().ifPresent(verdict -> endAttempt(attempt, verdict));
    }

    /** Ends an attempt for which the driver was not called. */
    void withdrawAttempt(Attempt attempt) {
        endAttempt(attempt, new Attempt.Verdict(Kind.RESET, "Its inventory was out of date before it was sent."));
    }

    /**
     * Confirms actions and starts the next ones.
     *
     * @param time when {@code inventory} began
     * @throws BadInputException if the inventory lacks this cluster or contradicts its rules. Nothing has changed then.
     */
    void advance(Platform.Inventory inventory, Instant time, boolean isCancelled) {
        HostClusterState newState = new HostClusterState(
                merger.mergeInventory(
                        inventory,
                        row -> inventory.derivesLabelsFromHost()
                                && row.host != null
                                && row.host.equals(history.plannedTargets.get(row.id))),
                context.usesIds);
        StateReview review = new StateReview(newState, history, queue);
        if (state == null && history.isCompared) {
            // This process may have the options of another platform, on which not even an enable is safe.
            Optional<String> mismatch = review.findVmMismatch(merger.getStoredRows());
            if (mismatch.isPresent()) {
                stop(mismatch.get());
                return;
            }
        }
        checkDisabledHosts(newState, time);
        state = newState;
        phase = Phase.EXECUTING;
        if (!history.isCompared) {
            Optional<String> mismatch = review.findMismatch(plan, merger.getStoredRows());
            if (mismatch.isPresent()) {
                problems = List.of(new Problem(mismatch.get(), false));
                end("");
                return;
            }
            addEvent(Kind.COMPARED, review.describeChanges(merger.getStoredRows()));
        }
        confirmActions(newState, inventory, time);
        boolean isStopping = isCancelled || startsAfterWindow;
        if (isStopping) {
            laggingDisablings.clear();
        }
        laggingDisablings.forEach(newState::addRunningAction);
        boolean isIdle;
        HostDispatcher hosts;
        MoveDispatcher moves;
        int eventCount;
        do {
            eventCount = newEvents.size();
            moves = new MoveDispatcher(newState, history, queue, getLimits(), this::addActionEvent);
            moves.dispatchMoves(isStopping, context.clock.instant());
            hosts = new HostDispatcher(
                    newState, history, queue, plan, goals, context.controlsPower, this::addActionEvent);
            hosts.dispatchChanges(isStopping, context.clock.instant());
            if (!isCancelled) {
                hosts.repeatPowerOffs(context.clock.instant());
            }
            isIdle = attempts.isEmpty() && laggingDisablings.isEmpty();
        } while (isIdle && (newEvents.size() > eventCount || moves.skipBlockedMoves()));
        dispatcher = isIdle ? null : moves;
        if (!isIdle || !moves.hasBlockedRepair()) {
            repairDeadline = null;
        } else if (repairDeadline == null) {
            repairDeadline = time.plus(REPAIR_TIMEOUT);
        }
        if (isIdle && (repairDeadline == null || time.isAfter(repairDeadline) || isCancelled)) {
            problems = listProblems(review, hosts);
            concludePlan(isCancelled);
        }
    }

    /** Returns what prevents the status all: the rest of the current plan, and the unmet goals of the approved one. */
    private List<Problem> listProblems(StateReview review, HostDispatcher hosts) {
        List<Problem> undone = new ArrayList<>(review.listProblems());
        undone.addAll(hosts.getProblems());
        goals.listUnmetGoals(review.state(), history, plan)
                .forEach(text -> undone.add(new Problem(text, !history.hasRecentPlan || history.idlePlanCount == 0)));
        if (!undone.isEmpty()) {
            undone.addAll(0, review.listCauses());
        }
        return undone;
    }

    /**
     * Finds the disabled hosts that the inventory shows as enabled. Such a host stays on, because someone else has enabled it. If no
     * inventory has shown it as disabled yet, the platform may only lag, so that is awaited first.
     */
    private void checkDisabledHosts(HostClusterState newState, Instant time) {
        laggingDisablings.clear();
        for (String host : List.copyOf(history.disabledHosts)) {
            HostChange disabling = new HostChange(HostChange.Kind.DISABLE, host);
            HostChange enabling = new HostChange(HostChange.Kind.ENABLE, host);
            Instant disablingTime = history.getDisablingTime(host);
            if (newState.getHostState(host) != Host.State.ON) {
                shownDisablingTimes.put(host, disablingTime);
            } else if (attempts.containsKey(enabling) || history.unknownActions.containsKey(enabling)) {
                continue;
            } else if (!disablingTime.equals(shownDisablingTimes.get(host))
                    && time.isBefore(disablingTime.plus(getEvidenceTimeout()))) {
                laggingDisablings.add(disabling);
            } else {
                addActionEvent(Kind.FAILED, ApplyEvent.NO_INDEX, disabling, "The platform shows the host as enabled.");
            }
        }
    }

    private Duration getEvidenceTimeout() {
        return context.options.pollInterval.multipliedBy(EVIDENCE_POLL_COUNT);
    }

    /** Starts the moves that the last inventory allows and that have got a slot since, and returns their number. */
    int startWaitingMoves() {
        return dispatcher == null ? 0 : dispatcher.dispatchWaitingMoves(context.clock.instant());
    }

    boolean hasWaitingMoves() {
        return dispatcher != null && dispatcher.hasWaitingMoves();
    }

    private boolean isChanging(String host) {
        return attempts.keySet().stream()
                .anyMatch(action ->
                        action instanceof HostChange change && change.host().equals(host));
    }

    private void confirmActions(HostClusterState newState, Platform.Inventory inventory, Instant time) {
        for (Attempt attempt : List.copyOf(attempts.values())) {
            attempt.judgeInventory(newState, inventory, time).ifPresent(verdict -> endAttempt(attempt, verdict));
        }
        for (ApplyEvent event : List.copyOf(history.unknownActions.values())) {
            Action action = requireNonNull(event.action());
            // The index of a move refers to the plan that was current then.
            int index = queue.isUnknown(event.index(), action) ? event.index() : ApplyEvent.NO_INDEX;
            Attempt.findEvidence(action, newState, inventory)
                    .ifPresent(verdict -> addActionEvent(
                            verdict.kind(),
                            index,
                            action,
                            verdict.kind() == Kind.FAILED
                                    ? event.detail() + " " + verdict.detail()
                                    : verdict.detail()));
        }
        endOverdueChanges(newState, inventory, time);
        for (Migration move : List.copyOf(history.reportedArrivals)) {
            if (inventory.failures().apply(move).isEmpty()) {
                addActionEvent(Kind.CLEARED, ApplyEvent.NO_INDEX, move, "");
            }
        }
        history.unknownMoves.values().forEach(newState::reserveHosts);
        attempts.keySet().forEach(newState::addRunningAction);
        for (Action action : inventory.runningActions()) {
            // A platform may list a move of this process before it shows the target that was requested.
            if (!(action instanceof Migration move && move.toHost().isEmpty() && newState.isMigrating(move.vmId()))) {
                newState.addRunningAction(action);
            }
        }
    }

    /**
     * Ends the overdue changes whose host is still in its former state. A disabling is then repeated or undone, and a power-on is tried
     * once more. {@link HostDispatcher#repeatPowerOffs} treats the hosts that are still disabled.
     */
    private void endOverdueChanges(HostClusterState newState, Platform.Inventory inventory, Instant time) {
        for (HostChange.Kind kind :
                List.of(HostChange.Kind.DISABLE, HostChange.Kind.POWER_ON, HostChange.Kind.POWER_OFF)) {
            Host.State formerState = kind == HostChange.Kind.POWER_ON ? Host.State.OFF : Host.State.ON;
            for (HostChange change : history.listOverdueChanges(kind, time)) {
                if (newState.getHostState(change.host()) == formerState && !inventory.isRunning(change)) {
                    addActionEvent(
                            kind == HostChange.Kind.DISABLE ? Kind.RESET : Kind.FAILED,
                            ApplyEvent.NO_INDEX,
                            change,
                            formerState == Host.State.ON
                                    ? "The host is still on and enabled."
                                    : "The host is still off.");
                }
            }
        }
    }

    private void concludePlan(boolean isCancelled) {
        if (isCancelled) {
            // No event, so that the next apply continues the same plan.
            stop("apply was stopped. Run it again to continue.");
        } else if (startsAfterWindow) {
            end("The window has ended. Pass a --window of another duration to continue.");
        } else if (problems.stream().noneMatch(Problem::needsNewPlan) || context.options.isDryRun) {
            end("");
        } else if (getRemainingTime()
                .filter(time -> time.toSeconds() < 2L * MoveDurations.SETUP_SECONDS)
                .isPresent()) {
            end("The window leaves no time for another plan.");
        } else if (history.recentReplanCount >= context.options.maxReplanCount) {
            end("--max-replans (" + context.options.maxReplanCount + ") allows no further plan.");
        } else if (history.idlePlanCount >= MAX_IDLE_PLAN_COUNT) {
            end("Further plans have brought no progress.");
        } else {
            phase = Phase.NEEDS_PLAN;
        }
    }

    /** Returns the workload of the next plan, or ends the execution if there can be none. */
    Optional<Workload> createReplanInput() {
        addEvent(
                Kind.REPLANNING,
                problems.stream()
                        .filter(Problem::needsNewPlan)
                        .findFirst()
                        .orElseThrow()
                        .text());
        phase = Phase.PLANNING;
        try {
            return Optional.of(ReplanInput.createWorkload(
                    requireNonNull(state),
                    history,
                    bound.result().plan().getWorkload(),
                    context.usesIds,
                    context.controlsPower,
                    context.clock.instant()));
        } catch (BadInputException e) {
            rejectPlan(e);
            return Optional.empty();
        }
    }

    void adoptPlan(Replanner.NumberedResult replan, boolean isCancelled) {
        Outcome outcome = replan.result().result().getOutcome();
        if (isCancelled) {
            concludePlan(/* isCancelled= */ true);
        } else if (outcome != Outcome.EXECUTABLE) {
            end("The further plan " + replan.number() + " has the outcome " + outcome.formatName() + ".");
        } else {
            plan = replan.result().result().plan();
            queue = createQueue(plan);
            phase = Phase.EXECUTING;
            addEvent(new ApplyEvent(
                    context.clock.instant(),
                    name,
                    Kind.PLANNED,
                    replan.number(),
                    null,
                    replan.result().id()));
        }
    }

    void rejectPlan(Throwable failure) {
        end("No further plan was found: " + failure.getMessage());
    }

    /**
     * Enables the disabled hosts after unusable inventories, each only once. They must not stay disabled during
     * a long outage.
     */
    void undoDisabling() {
        for (String host : List.copyOf(history.hostsToEnable)) {
            if (!isChanging(host) && restoredHosts.add(host)) {
                enableHost(host);
            }
        }
    }

    private void enableHost(String host) {
        HostChange change = new HostChange(HostChange.Kind.ENABLE, host);
        // Until an inventory has matched the plan, this process may have the options of another platform.
        if (state != null && history.allowsChange(change) && !isChanging(host)) {
            addActionEvent(Kind.STARTED, ApplyEvent.NO_INDEX, change, "");
        }
    }

    /** Stops the execution. The started actions stay in the journal for the next apply. */
    void abandonInventory(String reason) {
        dispatcher = null;
        inventoryFailure = reason;
        phase = Phase.EXECUTING;
    }

    /** After {@link #abandonInventory}, awaits the driver's calls and enables the disabled hosts, which is safe in any state. */
    void advanceWithoutInventory() {
        if (inventoryFailure == null || phase == Phase.ENDED) {
            return;
        }
        List.copyOf(history.hostsToEnable).forEach(this::enableHost);
        if (attempts.values().stream().noneMatch(Attempt::isCalling)) {
            problems = new ArrayList<>();
            attempts.keySet()
                    .forEach(action -> problems.add(new Problem("Not confirmed: " + action.formatText() + ".", false)));
            attempts.clear();
            stop("The inventory cannot be used: " + inventoryFailure);
        }
    }

    private void stop(String reason) {
        List<Problem> allProblems = new ArrayList<>();
        if (!reason.isEmpty()) {
            allProblems.add(new Problem(reason, false));
        }
        history.hostsToEnable.forEach(host -> allProblems.add(
                new Problem("Host " + BadInputException.quoteText(host) + " may still be disabled.", false)));
        history.unknownChanges.forEach(change -> allProblems.add(new Problem(
                "The outcome is unknown of: " + change.formatText() + ". " + history.getLastError(change), false)));
        allProblems.addAll(problems);
        problems = allProblems;
        phase = Phase.ENDED;
    }

    private void end(String reason) {
        stop(reason);
        addEvent(Kind.ENDED, getStatus().formatName());
    }

    private Status getStatus() {
        return problems.isEmpty() ? Status.ALL : history.mayHaveChangedPlatform() ? Status.PART : Status.NONE;
    }

    ApplyResult.Cluster createResult() {
        return new ApplyResult.Cluster(
                name,
                bound.id(),
                getStatus(),
                goals.moves().size(),
                history.completedMoveCount,
                history.failedMoveCount,
                history.replanCount,
                List.copyOf(history.poweredOffHosts),
                List.copyOf(history.poweredOnHosts),
                List.copyOf(Sets.union(history.leftDisabledHosts, history.disabledHosts)),
                problems.stream().map(Problem::text).toList());
    }

    private void addAttempt(ApplyEvent start, boolean isInherited) {
        Duration estimate = start.index() != ApplyEvent.NO_INDEX
                ? queue.getMove(start.index()).estimate()
                : start.action() instanceof Migration move
                        ? estimatesByVm.getOrDefault(move.vmId(), Duration.ZERO)
                        : Duration.ZERO;
        boolean startsHost = start.action() instanceof HostChange change
                && (change.kind() == HostChange.Kind.POWER_ON
                        || (change.kind() == HostChange.Kind.ENABLE && !history.hostsToEnable.contains(change.host())));
        Attempt attempt = new Attempt(
                start, context.options.selectTimeout(estimate), getEvidenceTimeout(), isInherited, startsHost);
        attempts.put(attempt.action, attempt);
    }

    private void endAttempt(Attempt attempt, Attempt.Verdict verdict) {
        attempts.remove(attempt.action);
        // The failure of a repeated power-off says nothing about the first one.
        boolean staysUnknown = verdict.kind() != Kind.COMPLETED
                && attempt.action instanceof HostChange change
                && change.kind() == HostChange.Kind.POWER_OFF
                && history.stoppedHosts.contains(change.host());
        addActionEvent(staysUnknown ? Kind.UNKNOWN : verdict.kind(), attempt.index, attempt.action, verdict.detail());
    }

    private void addActionEvent(Kind kind, int index, Action action, String detail) {
        ApplyEvent event = new ApplyEvent(context.clock.instant(), name, kind, index, action, detail);
        addEvent(event);
        if (kind == Kind.STARTED) {
            addAttempt(event, /* isInherited= */ false);
        }
    }

    private void addEvent(Kind kind, String detail) {
        addEvent(new ApplyEvent(context.clock.instant(), name, kind, ApplyEvent.NO_INDEX, null, detail));
    }

    private void addEvent(ApplyEvent event) {
        history.addEvent(event);
        queue.addEvent(event);
        newEvents.add(event);
    }
}
