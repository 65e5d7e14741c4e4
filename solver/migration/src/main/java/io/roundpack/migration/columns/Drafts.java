package io.roundpack.migration.columns;

import io.roundpack.migration.fleet.Fleet;
import io.roundpack.migration.fleet.HostTable;
import io.roundpack.migration.fleet.Indexes;
import io.roundpack.model.Instance;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Converts between placements and drafts, by first fit. */
public final class Drafts {
    /** An item is tried on this many of the hosts that were opened last, which keeps the work linear. */
    private static final int MAX_TRIED_HOST_COUNT = 256;

    private Drafts() {}

    /** The items of one host, and the capacity that they leave. */
    private static final class Load {
        private final Fleet fleet;
        private final int host;
        private final long[] residuals;
        private final List<Integer> items = new ArrayList<>();

        Load(Fleet fleet, int host) {
            this.fleet = fleet;
            this.host = host;
            residuals = fleet.getHosts().getCapacities(host).clone();
        }

        boolean tryItem(int item, int[] hostByItem) {
            Instance instance = fleet.getInstance();
            for (int dimension = 0; dimension < residuals.length; dimension++) {
                if (instance.getDemand(item, dimension) > residuals[dimension]) {
                    return false;
                }
            }
            if (!fleet.getHosts().acceptsItem(host, item)
                    || (fleet.countConflictGroups(item) > 0
                            && items.stream().anyMatch(other -> fleet.hasConflict(item, other)))) {
                return false;
            }
            Arrays.setAll(residuals, dimension -> residuals[dimension] - instance.getDemand(item, dimension));
            items.add(item);
            hostByItem[item] = host;
            return true;
        }
    }

    /** Returns the draft in which each of the ascending {@code activeHosts} keeps as many of its items as fit. */
    public static Draft keepItems(Fleet fleet, int[] activeHosts) {
        int[] hostByItem = new int[fleet.getItemCount()];
        Arrays.fill(hostByItem, Fleet.NO_HOST);
        int[][] itemsByOrigin = Indexes.groupIndexes(
                fleet.copyOrigins(),
                Indexes.findHostLimit(activeHosts, fleet.getHosts().getListedCount()));
        for (int host : activeHosts) {
            Load load = new Load(fleet, host);
            for (int item : sortItems(fleet, Arrays.stream(itemsByOrigin[host]))) {
                var unused = load.tryItem(item, hostByItem);
            }
        }
        return new Draft(fleet, hostByItem, activeHosts);
    }

    /** Returns the complete draft of the feasible {@code placement}. */
    public static Draft fromPlacement(Fleet fleet, int[] placement) {
        return new Draft(
                fleet,
                placement,
                Arrays.stream(fleet.getHosts().listActiveHosts(placement))
                        .sorted()
                        .toArray());
    }

    /** Returns the pinned items, and then the others from the largest on. */
    private static int[] sortItems(Fleet fleet, IntStream items) {
        record SizedItem(int item, double size) {}
        return items.mapToObj(item -> new SizedItem(
                        item, fleet.isPinned(item) ? Double.MAX_VALUE : Draft.computeSize(fleet.getInstance(), item)))
                .sorted(Comparator.comparingDouble(sized -> -sized.size()))
                .mapToInt(SizedItem::item)
                .toArray();
    }

    /** Returns a feasible placement that has the items which {@code draft} leaves out on further hosts, existing ones first. */
    public static int[] completeDraft(Fleet fleet, Draft draft) {
        HostTable table = fleet.getHosts();
        int[] hostByItem = draft.hostByItem.clone();
        BitSet usedHosts = new BitSet();
        Arrays.stream(table.listActiveHosts(hostByItem)).forEach(usedHosts::set);
        List<Load> loads = new ArrayList<>();
        for (int item : sortItems(
                fleet, IntStream.range(0, hostByItem.length).filter(item -> hostByItem[item] == Fleet.NO_HOST))) {
            if (loads.subList(Math.max(0, loads.size() - MAX_TRIED_HOST_COUNT), loads.size()).stream()
                    .noneMatch(load -> load.tryItem(item, hostByItem))) {
                int host = fleet.getOrigin(item);
                if (host == Fleet.NO_HOST || usedHosts.get(host)) {
                    host = usedHosts.nextClearBit(0);
                }
                while (!table.canHold(host, item)) {
                    host = usedHosts.nextClearBit(host + 1);
                }
                usedHosts.set(host);
                loads.add(new Load(fleet, host));
                var unused = loads.get(loads.size() - 1).tryItem(item, hostByItem);
            }
        }
        return hostByItem;
    }
}
