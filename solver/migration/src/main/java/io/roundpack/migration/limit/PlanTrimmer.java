package io.roundpack.migration.limit;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.roundpack.migration.instance.Assignment;
import io.roundpack.migration.instance.Indexes;
import io.roundpack.migration.instance.MigrationInstance;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Trades hosts for moves. It uses an emptied host again: its items return, and then every item for which that makes room on
 * its own origin. The host that saves the most moves for its cost comes first.
 */
public final class PlanTrimmer {
    private record Candidate(int host, double savingsPerCost) {}

    private record Move(int item, int sourceHost) {}

    private final MigrationInstance migrationInstance;
    private final Assignment assignment;
    private final int[][] itemsByOrigin;
    /** The emptied hosts, by what they saved when they were last tried. */
    private final Queue<Candidate> candidates =
            new PriorityQueue<>(Comparator.<Candidate>comparingDouble(candidate -> -candidate.savingsPerCost)
                    .thenComparingInt(Candidate::host));

    private final Deque<Move> undoLog = new ArrayDeque<>();
    /** The VMs that are not on the origin of their item, by that item and their host. */
    private final Multiset<Move> spreadCounts = HashMultiset.create();

    private int movedCount;

    /** {@code placement} must be feasible. */
    public PlanTrimmer(MigrationInstance migrationInstance, int[] placement) {
        this.migrationInstance = migrationInstance;
        assignment = new Assignment(migrationInstance, placement);
        itemsByOrigin = Indexes.groupIndexes(
                migrationInstance.copyOrigins(), migrationInstance.getHosts().getListedCount());
        movedCount = migrationInstance.countMovedVms(placement);
        migrationInstance.getVms().stream()
                .filter(vm -> vm.host != migrationInstance.getOrigin(vm.item))
                .forEach(vm -> spreadCounts.add(new Move(vm.item, vm.host)));
        for (int host = 0; host < itemsByOrigin.length; host++) {
            if (!assignment.isEmpty(host) || migrationInstance.getHosts().isKeptOn(host)) {
                movedCount -= returnItems(host);
            }
        }
        for (int host = 0; host < itemsByOrigin.length; host++) {
            if (assignment.isEmpty(host) && itemsByOrigin[host].length > 0) {
                candidates.add(rateHost(host));
            }
        }
    }

    /** Returns the VMs that the last placement moves. */
    public int countMovedVms() {
        return movedCount;
    }

    public boolean canTrim() {
        return !candidates.isEmpty();
    }

    /** Returns a feasible placement that moves at most {@code maxMovedCount} VMs, or else the one with all emptied hosts. Each call goes on from the last. */
    public int[] trimPlacement(int maxMovedCount) {
        while (movedCount > maxMovedCount && canTrim()) {
            movedCount -= returnItems(removeBestHost());
        }
        return assignment.copyHosts();
    }

    /** Returns a feasible placement that uses emptied hosts of at most {@code maxCost} again. */
    public int[] restoreHosts(int maxCost) {
        for (int freeCost = maxCost; freeCost > 0 && canTrim(); ) {
            int host = removeBestHost();
            if (migrationInstance.getHosts().getCost(host) <= freeCost) {
                freeCost -= migrationInstance.getHosts().getCost(host);
                movedCount -= returnItems(host);
            }
        }
        return assignment.copyHosts();
    }

    private int removeBestHost() {
        while (true) {
            Candidate candidate = rateHost(candidates.remove().host);
            if (candidates.isEmpty() || candidate.savingsPerCost >= candidates.element().savingsPerCost) {
                return candidate.host;
            }
            candidates.add(candidate);
        }
    }

    private Candidate rateHost(int host) {
        int savedCount = returnItems(host);
        while (!undoLog.isEmpty()) {
            Move move = undoLog.pop();
            assignment.moveItem(move.item, move.sourceHost);
        }
        return new Candidate(
                host, (double) savedCount / migrationInstance.getHosts().getCost(host));
    }

    /** Returns the moves that this saves. */
    private int returnItems(int firstHost) {
        undoLog.clear();
        int savedCount = 0;
        Queue<Integer> hosts = new ArrayDeque<>();
        hosts.add(firstHost);
        while (!hosts.isEmpty()) {
            int host = hosts.remove();
            for (int item : itemsByOrigin[host]) {
                int source = assignment.getHost(item);
                if (source != host && assignment.tryMove(item, host)) {
                    undoLog.push(new Move(item, source));
                    // An affinity group that is spread over hosts has VMs that stay on the others too.
                    savedCount += migrationInstance.getMoveCost(item) - spreadCounts.count(new Move(item, source));
                    if (source < itemsByOrigin.length) {
                        hosts.add(source);
                    }
                }
            }
        }
        return savedCount;
    }
}
