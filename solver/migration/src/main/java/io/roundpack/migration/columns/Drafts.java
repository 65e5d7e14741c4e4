package io.roundpack.migration.columns;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.roundpack.migration.instance.Assignment;
import io.roundpack.migration.instance.HostTable;
import io.roundpack.migration.instance.Indexes;
import io.roundpack.migration.instance.MigrationInstance;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Converts between placements and drafts, by first fit. */
public final class Drafts {
    /** An item is tried on this many of the hosts with the most room, and of those that were added last. That keeps the work linear. */
    private static final int MAX_TRIED_HOST_COUNT = 512;

    private Drafts() {}

    /** Returns the draft in which each of the ascending {@code activeHosts} keeps as many of its items as fit. */
    public static Draft keepItems(MigrationInstance migrationInstance, int[] activeHosts) {
        Assignment assignment = new Assignment(migrationInstance);
        int[][] itemsByOrigin = Indexes.groupIndexes(
                migrationInstance.copyOrigins(),
                Indexes.findHostLimit(activeHosts, migrationInstance.getHosts().getListedCount()));
        for (int host : activeHosts) {
            for (int item : sortItems(migrationInstance, Arrays.stream(itemsByOrigin[host]))) {
                var unused = assignment.tryMove(item, host);
            }
        }
        return new Draft(migrationInstance, assignment.copyHosts(), activeHosts);
    }

    /** As {@link #keepItems}, for all listed hosts that accept VMs. */
    public static Draft keepAllItems(MigrationInstance migrationInstance) {
        HostTable table = migrationInstance.getHosts();
        return keepItems(
                migrationInstance,
                IntStream.range(0, table.getListedCount())
                        .filter(table::acceptsVms)
                        .toArray());
    }

    /** Returns the complete draft of the feasible {@code placement}. */
    public static Draft fromPlacement(MigrationInstance migrationInstance, int[] placement) {
        return new Draft(
                migrationInstance,
                placement,
                Arrays.stream(migrationInstance.getHosts().listActiveHosts(placement))
                        .sorted()
                        .toArray());
    }

    /** Returns the pinned items, and then the others from the largest on. */
    private static int[] sortItems(MigrationInstance migrationInstance, IntStream items) {
        record SizedItem(int item, double size) {}
        return items.mapToObj(item -> new SizedItem(
                        item,
                        migrationInstance.isPinned(item)
                                ? Double.MAX_VALUE
                                : Draft.computeSize(migrationInstance.getInstance(), item)))
                .sorted(Comparator.comparingDouble(sized -> -sized.size()))
                .mapToInt(SizedItem::item)
                .toArray();
    }

    /** Returns a feasible placement. It has the items which {@code draft} leaves out on active hosts with room, or else on further hosts, existing ones first. */
    public static int[] completeDraft(MigrationInstance migrationInstance, Draft draft) {
        HostTable table = migrationInstance.getHosts();
        Assignment assignment = new Assignment(migrationInstance, draft.hostByItem);
        BitSet usedHosts = new BitSet();
        Arrays.stream(draft.activeHosts).forEach(usedHosts::set);
        double[] rooms = new double[usedHosts.length()];
        usedHosts.stream().forEach(host -> rooms[host] = assignment.computeRoom(host));
        List<Integer> roomyHosts = usedHosts.stream()
                .boxed()
                .collect(Comparators.greatest(MAX_TRIED_HOST_COUNT, Comparator.comparingDouble(host -> rooms[host])));
        List<Integer> addedHosts = new ArrayList<>();
        for (int item : sortItems(
                migrationInstance,
                IntStream.range(0, migrationInstance.getItemCount())
                        .filter(item -> assignment.getHost(item) == MigrationInstance.NO_HOST))) {
            List<Integer> lastHosts =
                    addedHosts.subList(Math.max(0, addedHosts.size() - MAX_TRIED_HOST_COUNT), addedHosts.size());
            if (!Iterables.any(
                    Iterables.concat(Lists.reverse(roomyHosts), lastHosts), host -> assignment.tryMove(item, host))) {
                int host = migrationInstance.getOrigin(item);
                if (host == MigrationInstance.NO_HOST || usedHosts.get(host)) {
                    host = usedHosts.nextClearBit(0);
                }
                while (!table.canHold(host, item)) {
                    host = usedHosts.nextClearBit(host + 1);
                }
                usedHosts.set(host);
                addedHosts.add(host);
                assignment.moveItem(item, host);
            }
        }
        return assignment.copyHosts();
    }
}
