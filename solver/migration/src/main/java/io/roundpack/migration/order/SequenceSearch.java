package io.roundpack.migration.order;

import static io.roundpack.migration.columns.Auction.CostFunction.TEMPORARY_HOST_COST;

import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.instance.RunningVm;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Finds the sequence of a placement's moves. If the one that cannot fail needs a temporary host, further attempts delay the
 * arrivals of a few hosts, on which VMs can then wait instead. See journal/move-completion.md.
 */
final class SequenceSearch {
    private static final int MAX_ATTEMPT_COUNT = 32;

    /** Attempts hardly ever succeed beyond these. */
    private static final int MAX_TEMPORARY_HOST_COUNT = 2;

    private static final int MAX_TRANSFER_COUNT = 2000;

    /** An attempt delays each of this many hosts with this chance. More delays block each other's departures. */
    private static final int ROOMY_HOST_COUNT = 15;

    private static final double DELAY_CHANCE = 0.15;

    /** That of the loads with which an attempt starts. */
    private static final long WORK_PER_VM = 150;

    private SequenceSearch() {}

    /** Returns valid moves to the feasible {@code hostByItem} in order, whatever the {@code budget}. */
    static List<Transfer> findSequence(
            MigrationInstance migrationInstance, int[] hostByItem, SeededRandom random, WorkBudget budget) {
        MoveSequencer sequencer = new MoveSequencer(migrationInstance, hostByItem, random);
        List<Transfer> sequence = sequencer.findSequence(budget);
        int temporaryCount = sequencer.countTemporaryHosts();
        if (temporaryCount == 0 || temporaryCount > MAX_TEMPORARY_HOST_COUNT || sequence.size() > MAX_TRANSFER_COUNT) {
            return sequence;
        }
        int moveCount = countMoves(sequence);
        int maxMoveCount =
                sequencer.needsMissingHost() ? Integer.MAX_VALUE : moveCount + TEMPORARY_HOST_COST * temporaryCount;
        if (migrationInstance.getRecord().hasMaxMoves()) {
            maxMoveCount = Math.min(
                    maxMoveCount,
                    Math.max(moveCount, migrationInstance.getRecord().getMaxMoves()));
        }
        List<Integer> roomyHosts = listRoomyHosts(migrationInstance, hostByItem);
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && !budget.isExhausted(); attempt++) {
            List<Integer> delayedHosts = new ArrayList<>(roomyHosts);
            delayedHosts.removeIf(host -> random.nextDouble() >= DELAY_CHANCE);
            budget.charge(WORK_PER_VM * migrationInstance.getVms().size());
            Optional<List<Transfer>> found =
                    new MoveSequencer(migrationInstance, hostByItem, random).trySequence(delayedHosts, budget);
            if (found.isPresent() && countMoves(found.get()) <= maxMoveCount) {
                return found.get();
            }
        }
        return sequence;
    }

    private static int countMoves(List<Transfer> sequence) {
        return sequence.stream().mapToInt(transfer -> transfer.vms().size()).sum();
    }

    /** Returns the targets of moves that have the most room between their departures and their arrivals, in descending order. */
    private static List<Integer> listRoomyHosts(MigrationInstance migrationInstance, int[] hostByItem) {
        Map<Integer, long[]> residuals = new TreeMap<>();
        for (RunningVm vm : migrationInstance.getVms()) {
            if (hostByItem[vm.item] != vm.host) {
                residuals.computeIfAbsent(
                        hostByItem[vm.item],
                        host -> migrationInstance.getHosts().getCapacities(host).clone());
            }
        }
        for (RunningVm vm : migrationInstance.getVms()) {
            long[] residual = hostByItem[vm.item] == vm.host ? residuals.get(vm.host) : null;
            for (int dimension = 0; residual != null && dimension < residual.length; dimension++) {
                residual[dimension] -= vm.demands[dimension];
            }
        }
        return residuals.entrySet().stream()
                .sorted(Comparator.comparingDouble(entry -> -computeRoom(migrationInstance, entry.getValue())))
                .limit(ROOMY_HOST_COUNT)
                .map(Map.Entry::getKey)
                .toList();
    }

    private static double computeRoom(MigrationInstance migrationInstance, long[] residual) {
        double room = 1;
        for (int dimension = 0; dimension < residual.length; dimension++) {
            room = Math.min(
                    room,
                    (double) residual[dimension]
                            / migrationInstance.getInstance().getCapacity(dimension));
        }
        return room;
    }
}
