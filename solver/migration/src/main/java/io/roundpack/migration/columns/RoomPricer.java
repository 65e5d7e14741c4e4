package io.roundpack.migration.columns;

import io.roundpack.migration.fleet.HostTable;
import io.roundpack.packing.node.SeededRandom;
import java.util.Arrays;

final class RoomPricer {
    static final int NONE = -1;
    final int RPI = (int) Tune.get("rpi", 2.29);
    final int TOP = (int) Tune.get("top", 4);
    final double RANGE = Tune.get("range", 3);
    final double OWN = Tune.get("own", 0.3);
    final double OVER = Tune.get("over", 0.5);
    final Relaxation relaxation;
    final HostModel model;
    final HostTable table;
    final BundleIndex index;
    final double[] offers;
    final SeededRandom random;
    final MutableColumn column;
    long work;
    int count;
    long[] rooms;
    float[] sizes, losses;
    Column[] columns;
    long[] masks;
    int[] forcedItems;

    RoomPricer(Relaxation relaxation, BundleIndex index, double[] offers, SeededRandom random) {
        this.relaxation = relaxation;
        model = relaxation.model;
        table = model.fleet.getHosts();
        this.index = index;
        this.offers = offers;
        this.random = random;
        column = new MutableColumn(model);
        column.heldHost = relaxation.heldHost;
        column.heldShare = relaxation.heldShare;
        int n = (RPI + 2) * 2 * offers.length + 64 + relaxation.hosts.length;
        rooms = new long[n];
        sizes = new float[n];
        losses = new float[n];
        columns = new Column[n];
        masks = new long[n];
        forcedItems = new int[n];
    }

    float[] profits = new float[64];
    int[] missing = new int[64];
    float[] missingProfit = new float[64];
    /** offers exclude this host's cover. */
    void addRooms(Column base, int factor, int[] coverCounts) {
        int host = base.host;
        int[] items = base.items;
        int size = Math.min(64, items.length);
        long[] res = column.residuals;
        System.arraycopy(table.getCapacities(host), 0, res, 0, res.length);
        for (int item : items) for (int d = 0; d < res.length; d++) res[d] -= model.demands[item * res.length + d];
        long packed = model.packed.packResiduals(res);
        float rsize = index.computeSize(res, 0);
        long over = 0;
        for (int p = 0; p < size; p++)
            profits[p] = (float) offers[items[p]]
                    + (model.fleet.getOrigin(items[p]) == host ? model.fleet.getMoveCost(items[p]) : 0);
        int mc = 0;
        for (int item : model.getOwnItems(host))
            if (mc < 64 && Arrays.binarySearch(items, item) < 0) {
                missingProfit[mc] = (float) offers[item] + model.countStayingVms(item, host);
                missing[mc++] = item;
            }
        work += 40 + 20L * size;
        int total = 1 + size * (1 + RPI);
        for (int t = 0; t < total && count < rooms.length; t++) {
            long mask = 0;
            int forced = NONE;
            long room = packed;
            float s = rsize, loss = 0;
            if (t > 0 && t <= size) mask = 1L << (t - 1);
            else if (t > 0) {
                long bits = random.nextLong();
                int k = 2 + (int) (bits & 1);
                bits >>>= 1;
                if (mc > 0 && (bits & 255) < OWN * 256) {
                    int m = (int) ((bits >>> 8 & 63) * mc >>> 6);
                    forced = missing[m];
                    loss -= missingProfit[m];
                    k -= (int) (bits >>> 14 & 1);
                }
                bits >>>= 15;
                for (; k > 0; k--, bits >>>= 16) {
                    int p = (int) ((bits & 255) * size >>> 8);
                    if (model.fleet.getOrigin(items[p]) == host) p = (int) ((bits >>> 8 & 255) * size >>> 8);
                    mask |= 1L << p;
                }
            }
            for (long m = mask; m != 0; m &= m - 1) {
                int p = Long.numberOfTrailingZeros(m);
                room += model.packed.demands[items[p]] + PackedDemands.UNIT;
                s += index.sizes[items[p]];
                loss += profits[p];
            }
            work += 20;
            if (forced != NONE) {
                if (!PackedDemands.fitsResidual(model.packed.demands[forced], room)) continue;
                room -= model.packed.demands[forced];
                s -= index.sizes[forced];
            }
            rooms[count] = room;
            sizes[count] = s;
            losses[count] = loss;
            columns[count] = base;
            masks[count] = mask;
            forcedItems[count++] = forced;
        }
    }

    final float[] topGain = new float[TOP];
    final int[] topRoom = new int[TOP], topPos = new int[TOP];

    void searchItem(int item) {
        long demand = model.packed.demands[item];
        float offer = (float) offers[item], isize = index.sizes[item];
        Arrays.fill(topGain, (float) -RANGE);
        Arrays.fill(topRoom, NONE);
        int worst = 0;
        float threshold = (float) -RANGE;
        for (int r = 0; r < count; r++) {
            if (!PackedDemands.fitsResidual(demand, rooms[r])) continue;
            Column base = columns[r];
            float gain =
                    offer - losses[r] + (model.fleet.getOrigin(item) == base.host ? model.fleet.getMoveCost(item) : 0);
            long room = rooms[r] - demand;
            work += 8;
            int pos = index.findBundle(room, Math.max(0, threshold - gain), index.findStart(sizes[r] - isize));
            for (int tries = 0; pos != NONE && !build(r, item, pos); tries++)
                pos = tries == 3 ? NONE : index.findBundle(room, Math.max(0, threshold - gain), pos + 1);
            if (pos != NONE) gain += index.prices[pos];
            else if (gain <= threshold || !build(r, item, NONE)) continue;
            int slot = worst;
            for (int k = 0; k < TOP; k++) if (topRoom[k] != NONE && columns[topRoom[k]] == base) slot = k;
            if (gain > topGain[slot]) {
                topGain[slot] = gain;
                topRoom[slot] = r;
                topPos[slot] = pos;
            }
            for (int k = 0; k < TOP; k++) if (topGain[k] < topGain[worst]) worst = k;
            threshold = topGain[worst];
        }
        work += count;
        for (int k = 0; k < TOP; k++)
            if (topRoom[k] != NONE) {
                build(topRoom[k], item, topPos[k]);
                int host = columns[topRoom[k]].host;
                for (int own : model.getOwnItems(host))
                    if (column.canAdd(own) && relaxation.restrictions.allowsItem(own, host)) column.addItem(own);
                Column c = new Column(model, host, column.copySortedItems());
                c.age = sweep;
                relaxation.addColumn(c);
                work += 300;
            }
    }

    int sweep;

    boolean add(int item, int host) {
        if (item == NONE) return true;
        if (!column.canAdd(item)
                || !relaxation.restrictions.allowsItem(item, host)
                || !relaxation.followsRanks(item, host)) return false;
        column.addItem(item);
        return true;
    }

    boolean build(int r, int item, int pos) {
        Column base = columns[r];
        work += 15;
        if (pos != NONE && (index.firstItems[pos] == item || index.secondItems[pos] == item)) return false;
        column.clear(base.host);
        for (int p = 0; p < base.items.length; p++)
            if (p >= 64 || (masks[r] >>> p & 1) == 0) column.addItem(base.items[p]);
        work += 40 + 8L * base.items.length;
        return add(item, base.host)
                && add(forcedItems[r], base.host)
                && (pos == NONE || add(index.firstItems[pos], base.host) && add(index.secondItems[pos], base.host));
    }
}
