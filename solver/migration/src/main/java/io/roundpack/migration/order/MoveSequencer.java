package io.roundpack.migration.order;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.instance.RunningVm;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds a sequence of valid moves to a placement. It makes every move that fits the usable capacity, and one that needs
 * headroom only if there is none. If no move is possible, it stages a unit: it moves it to an intermediate host. A unit is staged at most once,
 * and only where it also fits beside the final VMs. So every move is possible at the latest when all units are staged. Only {@link
 * #trySequence} also stages units in room that is needed later. An instance finds one sequence.
 */
final class MoveSequencer {
    private static final int MAX_CANDIDATE_COUNT = 256;
    /** With more units, the candidates become fewer in proportion, since the deadlocks become more. */
    private static final int MAX_FULLY_SAMPLED_UNIT_COUNT = 10_000;
    /** Once the budget is exhausted. */
    private static final int MIN_CANDIDATE_COUNT = 8;

    /** The hosts that are tried first for a staged unit, both of the final ones and of those that end empty. */
    private static final int SAMPLED_HOST_COUNT = 256;
    /** These temporary hosts are always tried. */
    private static final int NEWEST_HOST_COUNT = 16;
    /** All pairs of 10,000 units and 2,000 hosts. Beyond that, a search through all units would miss any deadline. */
    private static final long MAX_EXHAUSTIVE_CHECK_COUNT = 20_000_000;
    /** What leaving a whole host's volume staged costs, in completed moves. */
    private static final double STAGED_VOLUME_COST = 10;
    /** The reward for making room where a staged unit must go. */
    private static final double RELEASE_REWARD = 0.1;

    /** In completed moves: the cost of leaving a unit where it does not fit beside the final VMs. */
    private static final double TRANSIENT_ROOM_COST = 2;

    /** The hosts with room that are compared for each unit. */
    private static final int MAX_TRANSIENT_HOST_COUNT = 4;

    private final MigrationInstance migrationInstance;
    private final SeededRandom random;
    private final HostLoads loads;
    /** The running VMs on their final hosts, and the staged ones. */
    private final HostLoads reservedLoads;

    /** Includes every unit that is neither staged nor done. */
    private final List<Unit> pendingUnits = new ArrayList<>();

    private final Map<Integer, List<Unit>> unitsByTarget = new LinkedHashMap<>();
    /** The final hosts, then the others that are on, and then the temporary ones. */
    private final List<Integer> stagingHosts;

    private final int finalHostCount;
    private final int permanentHostCount;
    /** The hosts that accept VMs and are not among {@link #stagingHosts}. */
    private final List<Integer> offHosts;

    /** These receive no arrival for now. The last one is released first. */
    private List<Integer> delayedHosts = List.of();

    /** Whether an attempt to stage a unit uses headroom. An instance without any needs only one attempt. */
    private final boolean[] headroomOptions;

    private int nextNewHost;
    private long exhaustiveCheckCount;
    private final List<Transfer> transfers = new ArrayList<>();
    /** A host is added each time that a VM leaves it. */
    private final List<Integer> releasedHosts = new ArrayList<>();

    /** The VMs of an affinity group, or a single VM, that are not on their final host. */
    private static final class Unit {
        final List<RunningVm> vms = new ArrayList<>();
        final int target;
        int stagingHost = MigrationInstance.NO_HOST;
        boolean done;
        /** The size of {@link MoveSequencer#releasedHosts} when no existing host had room for it, or -1. */
        int stuckReleaseCount = -1;
        /** The sum of its VMs' largest shares of a host. */
        double size;

        Unit(int target) {
            this.target = target;
        }

        int getHost(RunningVm vm) {
            return stagingHost == MigrationInstance.NO_HOST ? vm.host : stagingHost;
        }
    }

    /** @param canLeave whether the unit's target has room for it after the moves that its staging enables */
    private record Candidate(Unit unit, double score, boolean canLeave) {}

    MoveSequencer(MigrationInstance migrationInstance, int[] hostByItem, SeededRandom random) {
        this.migrationInstance = migrationInstance;
        this.random = random;
        loads = HostLoads.createCurrentLoads(migrationInstance);
        reservedLoads = new HostLoads(migrationInstance);
        headroomOptions = IntStream.rangeClosed(0, migrationInstance.getHosts().getListedCount())
                        .anyMatch(loads::hasHeadroom)
                ? new boolean[] {false, true}
                : new boolean[] {false};
        Map<Integer, Unit> units = new LinkedHashMap<>();
        for (RunningVm vm : migrationInstance.getVms()) {
            reservedLoads.addVm(vm, hostByItem[vm.item]);
            if (hostByItem[vm.item] != vm.host) {
                Unit unit = units.computeIfAbsent(vm.unit, unused -> new Unit(hostByItem[vm.item]));
                unit.vms.add(vm);
                unit.size += IntStream.range(0, vm.demands.length)
                        .mapToDouble(dimension -> (double) vm.demands[dimension]
                                / migrationInstance.getInstance().getCapacity(dimension))
                        .max()
                        .orElseThrow();
            }
        }
        pendingUnits.addAll(units.values());
        // A large unit has the fewest chances to fit.
        pendingUnits.sort(Comparator.comparingDouble(unit -> -unit.size));
        pendingUnits.forEach(unit -> unitsByTarget
                .computeIfAbsent(unit.target, unused -> new ArrayList<>())
                .add(unit));
        int[] finalHosts = migrationInstance.getHosts().listActiveHosts(hostByItem);
        finalHostCount = finalHosts.length;
        stagingHosts = new ArrayList<>(IntStream.concat(
                        Arrays.stream(finalHosts),
                        IntStream.range(0, migrationInstance.getHosts().getListedCount())
                                .filter(migrationInstance.getHosts()::isPoweredOn))
                .distinct()
                .boxed()
                .toList());
        permanentHostCount = stagingHosts.size();
        Set<Integer> permanentHosts = new HashSet<>(stagingHosts);
        offHosts = IntStream.range(0, migrationInstance.getHosts().getListedCount())
                .filter(host -> migrationInstance.getHosts().acceptsVms(host) && !permanentHosts.contains(host))
                .boxed()
                .collect(Collectors.toCollection(ArrayList::new));
        nextNewHost = Math.max(
                migrationInstance.getHosts().getListedCount(),
                stagingHosts.stream().mapToInt(host -> host + 1).max().orElse(0));
    }

    /** Returns the moves in order. An exhausted {@code budget} only makes the choice of staged units worse. */
    List<Transfer> findSequence(WorkBudget budget) {
        moveUnits(budget, (units, changedHosts) -> {
            if (!units.isEmpty()) {
                stageUnit(units, changedHosts);
            }
            return !units.isEmpty();
        });
        return transfers;
    }

    /** Returns a sequence without a temporary host, unless it ends in a deadlock. The arrivals of {@code hosts} come as late as possible. */
    Optional<List<Transfer>> trySequence(List<Integer> hosts, WorkBudget budget) {
        delayedHosts = hosts;
        moveUnits(budget, (units, changedHosts) -> {
            if (budget.isOverrun()) {
                return false;
            } else if (stageInTransientRoom(removeDelayedUnits(units), changedHosts)) {
                return true;
            } else if (delayedHosts.isEmpty()) {
                return false;
            }
            changedHosts.add(delayedHosts.get(delayedHosts.size() - 1));
            delayedHosts = delayedHosts.subList(0, delayedHosts.size() - 1);
            return true;
        });
        return Iterables.all(Iterables.concat(unitsByTarget.values()), unit -> unit.done)
                ? Optional.of(transfers)
                : Optional.empty();
    }

    /** Requires {@link #findSequence}. */
    int countTemporaryHosts() {
        return stagingHosts.size() - permanentHostCount;
    }

    /** Requires {@link #findSequence}. */
    boolean needsMissingHost() {
        return migrationInstance.getRecord().getGoal().hasExistingHostLimit()
                && nextNewHost > migrationInstance.getHosts().getListedCount();
    }

    /** @param deadlockHandler gets some of the units that are neither staged nor done, and returns whether to go on */
    private void moveUnits(WorkBudget budget, BiPredicate<List<Unit>, Deque<Integer>> deadlockHandler) {
        Deque<Integer> changedHosts = new ArrayDeque<>(unitsByTarget.keySet());
        // Every host with an arrival that fits only with headroom is in here.
        Set<Integer> headroomHosts = new LinkedHashSet<>();
        IntConsumer hostListener = host -> {
            headroomHosts.add(host);
            releasedHosts.add(host);
        };
        int maxCandidateCount = Ints.constrainToRange(
                MAX_CANDIDATE_COUNT * MAX_FULLY_SAMPLED_UNIT_COUNT / Math.max(1, pendingUnits.size()),
                MIN_CANDIDATE_COUNT,
                MAX_CANDIDATE_COUNT);
        long chargedWork = 0;
        for (boolean isActive = true; isActive; ) {
            for (Unit unit : completeUnits(changedHosts, false, hostListener)) {
                transfers.add(new Transfer(unit.vms, unit.target, false));
            }
            if (!moveIntoHeadroom(headroomHosts, changedHosts)) {
                int candidateCount = budget.isExhausted() ? MIN_CANDIDATE_COUNT : maxCandidateCount;
                isActive = deadlockHandler.test(sampleUnits(candidateCount), changedHosts);
            }
            long work = loads.getWorkUnits() + reservedLoads.getWorkUnits();
            budget.charge(work - chargedWork);
            chargedWork = work;
        }
    }

    /** Moves every unit that fits its target, starting with those of {@code changedHosts}, and returns them in order. */
    private List<Unit> completeUnits(Deque<Integer> changedHosts, boolean usesHeadroom, IntConsumer hostListener) {
        List<Unit> completed = new ArrayList<>();
        while (!changedHosts.isEmpty()) {
            WorkBudget.checkInterrupt();
            int host = changedHosts.remove();
            hostListener.accept(host);
            for (Unit unit : getArrivals(host)) {
                if (!unit.done && loads.canReceive(unit.target, unit.vms, usesHeadroom)) {
                    completeUnit(unit, changedHosts);
                    completed.add(unit);
                }
            }
        }
        return completed;
    }

    private List<Unit> getArrivals(int host) {
        return delayedHosts.contains(host) ? List.of() : unitsByTarget.getOrDefault(host, List.of());
    }

    private void completeUnit(Unit unit, Deque<Integer> changedHosts) {
        unit.done = true;
        for (RunningVm vm : unit.vms) {
            loads.removeVm(vm, unit.getHost(vm));
            loads.addVm(vm, unit.target);
            changedHosts.add(unit.getHost(vm));
            if (unit.stagingHost != MigrationInstance.NO_HOST) {
                reservedLoads.removeVm(vm, unit.stagingHost);
            }
        }
    }

    private void undoCompletion(Unit unit) {
        unit.done = false;
        for (RunningVm vm : unit.vms) {
            loads.removeVm(vm, unit.target);
            loads.addVm(vm, unit.getHost(vm));
            if (unit.stagingHost != MigrationInstance.NO_HOST) {
                reservedLoads.addVm(vm, unit.stagingHost);
            }
        }
    }

    private boolean moveIntoHeadroom(Set<Integer> headroomHosts, Deque<Integer> changedHosts) {
        for (Iterator<Integer> hosts = headroomHosts.iterator(); hosts.hasNext(); hosts.remove()) {
            for (Unit unit : getArrivals(hosts.next())) {
                if (!unit.done && loads.canReceive(unit.target, unit.vms, true)) {
                    completeUnit(unit, changedHosts);
                    transfers.add(new Transfer(unit.vms, unit.target, true));
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns at most {@code count} random units that are neither staged nor done. */
    private List<Unit> sampleUnits(int count) {
        int sampledCount = 0;
        while (sampledCount < count && sampleUnit(sampledCount)) {
            sampledCount++;
        }
        // Staging may sample again, which would invalidate a view.
        return List.copyOf(pendingUnits.subList(0, sampledCount));
    }

    /** Swaps a random one of the pending units from {@code start} on to that index, and returns whether there is one. */
    private boolean sampleUnit(int start) {
        while (start < pendingUnits.size()) {
            int index = start + random.nextInt(pendingUnits.size() - start);
            Unit unit = pendingUnits.get(index);
            if (!unit.done && unit.stagingHost == MigrationInstance.NO_HOST) {
                Collections.swap(pendingUnits, index, start);
                return true;
            }
            Collections.swap(pendingUnits, index, pendingUnits.size() - 1);
            pendingUnits.remove(pendingUnits.size() - 1);
        }
        return false;
    }

    /** Stages the best of {@code units} that has room on a host, or else on one that is off, or else the best of all on a new host. */
    private void stageUnit(List<Unit> units, Deque<Integer> changedHosts) {
        List<Candidate> candidates = rankUnits(units);
        if (tryStaging(candidates, sampleStagingHosts(), changedHosts)) {
            return;
        }
        if (!tryStaging(candidates, offHosts, changedHosts) && !tryAllUnits(changedHosts)) {
            moveToStagingHost(candidates.get(0).unit(), nextNewHost, false, changedHosts);
            stagingHosts.add(nextNewHost++);
        }
        Integer host = transfers.get(transfers.size() - 1).targetHost();
        if (offHosts.remove(host)) {
            stagingHosts.add(host);
        }
    }

    /** Returns {@code units} without those that only wait for {@link #delayedHosts}. */
    private List<Unit> removeDelayedUnits(List<Unit> units) {
        List<Integer> hosts = delayedHosts;
        delayedHosts = List.of();
        List<Unit> completed = completeUnits(new ArrayDeque<>(hosts), true, host -> {});
        List<Unit> blocked = units.stream().filter(unit -> !unit.done).toList();
        completed.forEach(this::undoCompletion);
        delayedHosts = hosts;
        return blocked;
    }

    /** Stages one of {@code units} on any host that has room now, and returns whether there is one. The choice is partly random. */
    private boolean stageInTransientRoom(List<Unit> units, Deque<Integer> changedHosts) {
        List<Integer> hosts = Lists.newArrayList(sampleStagingHosts());
        Unit bestUnit = null;
        int bestHost = MigrationInstance.NO_HOST;
        double bestScore = Double.NEGATIVE_INFINITY;
        for (Unit unit : units) {
            int start = random.nextInt(hosts.size());
            for (int offset = 0, count = 0; offset < hosts.size() && count < MAX_TRANSIENT_HOST_COUNT; offset++) {
                int host = hosts.get((start + offset) % hosts.size());
                if (canWait(unit, host, true)) {
                    count++;
                    double score = scoreTransientStaging(unit, host) + random.nextDouble();
                    if (score > bestScore) {
                        bestScore = score;
                        bestUnit = unit;
                        bestHost = host;
                    }
                }
            }
        }
        if (bestUnit != null) {
            moveToStagingHost(bestUnit, bestHost, !loads.canReceive(bestHost, bestUnit.vms, false), changedHosts);
        }
        return bestUnit != null;
    }

    private double scoreTransientStaging(Unit unit, int host) {
        boolean isSafe = reservedLoads.canReceive(host, unit.vms, true);
        unit.vms.forEach(vm -> loads.addVm(vm, host));
        Candidate candidate = scoreStaging(unit);
        unit.vms.forEach(vm -> loads.removeVm(vm, host));
        return candidate.score() - (isSafe || candidate.canLeave() ? 0 : TRANSIENT_ROOM_COST);
    }

    private List<Candidate> rankUnits(List<Unit> units) {
        List<Candidate> candidates = new ArrayList<>();
        units.forEach(unit -> candidates.add(scoreStaging(unit)));
        candidates.sort(Comparator.comparingDouble(candidate -> -candidate.score()));
        return candidates;
    }

    /** The first missing host makes a plan unexecutable, so only {@link #MAX_EXHAUSTIVE_CHECK_COUNT} limits this search. */
    private boolean tryAllUnits(Deque<Integer> changedHosts) {
        if (!migrationInstance.getRecord().getGoal().hasExistingHostLimit() || needsMissingHost()) {
            return false;
        }
        // The hosts that end empty come first, since they have the most room.
        Iterable<Integer> hosts = Iterables.concat(Lists.reverse(stagingHosts), offHosts);
        List<Unit> units = new ArrayList<>();
        for (int index = 0;
                units.size() < MIN_CANDIDATE_COUNT
                        && exhaustiveCheckCount < MAX_EXHAUSTIVE_CHECK_COUNT
                        && sampleUnit(index);
                index++) {
            WorkBudget.checkInterrupt();
            Unit unit = pendingUnits.get(index);
            Iterable<Integer> possibleHosts = unit.stuckReleaseCount < 0
                    ? hosts
                    : releasedHosts.subList(unit.stuckReleaseCount, releasedHosts.size());
            int position = Iterables.indexOf(
                    possibleHosts, host -> migrationInstance.getHosts().acceptsVms(host) && canStage(unit, host, true));
            exhaustiveCheckCount += 1
                    + (position >= 0
                            ? position
                            : unit.stuckReleaseCount < 0
                                    ? stagingHosts.size() + offHosts.size()
                                    : releasedHosts.size() - unit.stuckReleaseCount);
            if (position < 0) {
                unit.stuckReleaseCount = releasedHosts.size();
            } else {
                units.add(unit);
            }
        }
        return tryStaging(rankUnits(units), hosts, changedHosts);
    }

    private boolean tryStaging(List<Candidate> candidates, Iterable<Integer> hosts, Deque<Integer> changedHosts) {
        for (Candidate candidate : candidates) {
            WorkBudget.checkInterrupt();
            for (boolean usesHeadroom : headroomOptions) {
                for (int host : hosts) {
                    if (canStage(candidate.unit(), host, usesHeadroom)) {
                        moveToStagingHost(candidate.unit(), host, usesHeadroom, changedHosts);
                        return true;
                    }
                }
            }
        }
        return false;
    }

    /** Returns some of the final hosts, of those that end empty, and of the temporary ones, whose newest have the most room. */
    private Iterable<Integer> sampleStagingHosts() {
        int firstNewIndex = Math.max(permanentHostCount, stagingHosts.size() - NEWEST_HOST_COUNT);
        return Iterables.concat(
                sampleHosts(0, finalHostCount),
                sampleHosts(finalHostCount, permanentHostCount),
                sampleHosts(permanentHostCount, firstNewIndex),
                stagingHosts.subList(firstNewIndex, stagingHosts.size()));
    }

    private List<Integer> sampleHosts(int start, int end) {
        int excessCount = end - start - SAMPLED_HOST_COUNT;
        int first = excessCount > 0 ? start + random.nextInt(excessCount + 1) : start;
        return stagingHosts.subList(first, Math.min(end, first + SAMPLED_HOST_COUNT));
    }

    /** Simulates the moves that become possible once {@code unit} has left its hosts. */
    private Candidate scoreStaging(Unit unit) {
        Deque<Integer> changedHosts = new ArrayDeque<>();
        double score = 0;
        for (RunningVm vm : unit.vms) {
            loads.removeVm(vm, vm.host);
            changedHosts.add(vm.host);
            for (Unit arrival : getArrivals(vm.host)) {
                score += arrival.done ? 0 : arrival.stagingHost == MigrationInstance.NO_HOST ? 0.01 : RELEASE_REWARD;
            }
        }
        unit.done = true;
        List<Unit> completed = completeUnits(changedHosts, true, host -> {});
        boolean canLeave = loads.canReceive(unit.target, unit.vms, true);
        if (!canLeave) {
            score -= STAGED_VOLUME_COST * unit.size;
        }
        for (Unit other : completed) {
            score += 1 + (other.stagingHost == MigrationInstance.NO_HOST ? 0 : STAGED_VOLUME_COST * other.size);
            undoCompletion(other);
        }
        unit.done = false;
        unit.vms.forEach(vm -> loads.addVm(vm, vm.host));
        return new Candidate(unit, score - unit.vms.size(), canLeave);
    }

    private boolean canStage(Unit unit, int host, boolean usesHeadroom) {
        return reservedLoads.canReceive(host, unit.vms, true) && canWait(unit, host, usesHeadroom);
    }

    private boolean canWait(Unit unit, int host, boolean usesHeadroom) {
        return host != unit.target
                && loads.canReceive(host, unit.vms, usesHeadroom)
                && unit.vms.stream().noneMatch(vm -> vm.host == host);
    }

    private void moveToStagingHost(Unit unit, int host, boolean usesHeadroom, Deque<Integer> changedHosts) {
        for (RunningVm vm : unit.vms) {
            loads.removeVm(vm, vm.host);
            loads.addVm(vm, host);
            reservedLoads.addVm(vm, host);
            changedHosts.add(vm.host);
        }
        unit.stagingHost = host;
        transfers.add(new Transfer(unit.vms, host, usesHeadroom));
    }
}
