package io.roundpack.migration.columns;

import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Searches each host's knapsack at fixed prices: it removes a few items, forces one in, and fills the room again. */
final class HostPricer {
    private static final int STEPS_PER_START = 20;
    private static final int MAX_NEW_COLUMN_COUNT = 8;
    /** A start is at most this many moves below the host's best column. */
    private static final double START_RANGE = 0.5;
    /** The shares of the steps that force in an own item, and any item. */
    private static final double OWN_ITEM_SHARE = 0.2;

    private static final double ANY_ITEM_SHARE = 0.3;
    private static final int MAX_REMOVED_COUNT = 3;
    /** In moves: how much worse an accepted step may be, and how that grows with the price of a host. */
    private static final double NOISE = 0.3;

    private static final double NOISE_PER_HOST_PRICE = 0.004;

    private final Relaxation relaxation;
    private final HostModel model;
    private final double temperature;
    private final SeededRandom random;
    private final WorkBudget budget;
    private final MutableColumn column;
    /** By item: barred from the host, or just removed. */
    private final boolean[] isBlocked;
    /** By item, its value on the host. */
    private final double[] profits;

    private final RankedItems ranked;
    private final List<Column> newColumns = new ArrayList<>();
    private int currentHost;
    private int[] ownItems = {};
    private int[] fixedItems = {};
    private int[] acceptedItems = new int[16];
    private int acceptedSize;
    private double acceptedValue;

    HostPricer(Relaxation relaxation, double temperature, SeededRandom random, WorkBudget budget) {
        this.relaxation = relaxation;
        this.temperature = temperature;
        this.random = random;
        this.budget = budget;
        model = relaxation.model;
        column = new MutableColumn(model);
        isBlocked = new boolean[relaxation.prices.length];
        profits = new double[isBlocked.length];
        for (int item : relaxation.items) {
            profits[item] = relaxation.prices[item];
        }
        ranked = new RankedItems(relaxation, isBlocked);
    }

    void searchHost(int host, int stepCount) {
        enterHost(host);
        List<Column> columns = relaxation.getColumns(host);
        double bestValue = relaxation.findBestValue(host);
        List<Column> starts = new ArrayList<>();
        for (Column known : columns) {
            if (known.value > bestValue - START_RANGE) {
                starts.add(known);
            }
        }
        double noise = NOISE + NOISE_PER_HOST_PRICE * Math.max(0, relaxation.hostPrice);
        double minValue = bestValue - 2 * temperature;
        long work = 300 + 10L * columns.size() + 4L * model.restrictedItems.length;
        for (int step = 0; step < stepCount; step++) {
            if (step % STEPS_PER_START == 0) {
                loadStart(starts.isEmpty() ? fixedItems : starts.get(random.nextInt(starts.size())).items);
            }
            double threshold = acceptedValue - noise * random.nextDouble() * random.nextDouble();
            double value = changeColumn(threshold);
            if (value > minValue && column.size > 0) {
                minValue = Math.max(minValue, recordColumn(host, value));
                work += columns.size();
            }
            if (value > threshold) {
                acceptColumn(value);
            } else {
                restoreColumn();
            }
            work += 120 + 12L * column.size + 6L * ownItems.length;
        }
        leaveHost(host);
        // The constants above include the conflict tests of sparse groups.
        budget.charge(Math.max(work + ranked.work, column.takeConflictWork()));
        ranked.work = 0;
    }

    private void enterHost(int host) {
        currentHost = host;
        int[] items = model.getOwnItems(host);
        ownItems = new int[items.length];
        int count = 0;
        for (int index = 0; index < items.length; index++) {
            int item = items[index];
            if (relaxation.restrictions.allowsItem(item, host)) {
                ownItems[count++] = item;
                profits[item] += model.getStayCounts(host)[index];
            }
        }
        ownItems = Arrays.copyOf(ownItems, count);
        fixedItems = relaxation.restrictions.listFixedItems(host);
        for (int item : model.restrictedItems) {
            isBlocked[item] = !model.fleet.getHosts().acceptsItem(host, item);
        }
        relaxation.restrictions.getBarredItems(host).forEach(item -> isBlocked[item] = true);
    }

    private void leaveHost(int host) {
        for (int item : ownItems) {
            profits[item] = relaxation.prices[item];
        }
        relaxation.restrictions.getBarredItems(host).forEach(item -> isBlocked[item] = false);
        newColumns.forEach(relaxation::addColumn);
        newColumns.clear();
    }

    /** The fixed items come first, and no step removes them. */
    private void loadStart(int[] items) {
        column.clear(currentHost);
        for (int item : fixedItems) {
            column.addItem(item);
        }
        for (int item : items) {
            if (!column.contains(item) && profits[item] > 0) {
                column.addItem(item);
            }
        }
        acceptColumn(computeValue());
    }

    private void acceptColumn(double value) {
        if (acceptedItems.length < column.size) {
            acceptedItems = new int[2 * column.size];
        }
        System.arraycopy(column.members, 0, acceptedItems, 0, column.size);
        acceptedSize = column.size;
        acceptedValue = value;
    }

    private void restoreColumn() {
        column.clear(currentHost);
        for (int index = 0; index < acceptedSize; index++) {
            column.addItem(acceptedItems[index]);
        }
    }

    private double computeValue() {
        double value = 0;
        for (int index = 0; index < column.size; index++) {
            value += profits[column.members[index]];
        }
        return value;
    }

    /** Makes one random change, and returns the new value. It need not find one of at most {@code threshold}. */
    private double changeColumn(double threshold) {
        int forced = selectForcedItem();
        int removed = -1;
        for (int count = forced < 0 ? 1 + random.nextInt(MAX_REMOVED_COUNT) : random.nextInt(MAX_REMOVED_COUNT - 1);
                count > 0 && column.size > fixedItems.length;
                count--) {
            int index = fixedItems.length + random.nextInt(column.size - fixedItems.length);
            removed = column.members[index];
            column.removeMember(index);
        }
        if (forced >= 0) {
            forceItem(forced);
        }
        if (removed >= 0) {
            isBlocked[removed] = true;
        }
        if (random.nextInt(4) > 0) {
            addOwnItems();
        }
        ranked.addBestPair(column, Math.max(0, threshold - computeValue()));
        addOwnItems();
        ranked.fillGreedily(column);
        if (removed >= 0) {
            isBlocked[removed] = false;
            if (profits[removed] > 0 && column.canAdd(removed)) {
                column.addItem(removed);
            }
        }
        return computeValue();
    }

    /** Returns an item that the column lacks, preferably an own one or one with a high price, or -1. */
    private int selectForcedItem() {
        double draw = random.nextDouble();
        int item = -1;
        if (draw < OWN_ITEM_SHARE && ownItems.length > 0) {
            int start = random.nextInt(ownItems.length);
            for (int offset = 0; offset < ownItems.length && (item < 0 || column.contains(item)); offset++) {
                item = ownItems[(start + offset) % ownItems.length];
            }
        } else if (draw < OWN_ITEM_SHARE + ANY_ITEM_SHARE && ranked.items.length > 0) {
            double position = random.nextDouble();
            item = ranked.items[(int) (position * position * ranked.items.length)];
        }
        return item < 0 || column.contains(item) || isBlocked[item] ? -1 : item;
    }

    /** Removes members until {@code item} fits, each the cheapest for the room that it makes, up to noise. */
    private void forceItem(int item) {
        for (int index = column.findConflict(item); index >= 0; index = column.findConflict(item)) {
            if (index < fixedItems.length) {
                return;
            }
            column.removeMember(index);
        }
        int dimensionCount = model.dimensionCount;
        for (int dimension = column.findShortDimension(item);
                dimension >= 0;
                dimension = column.findShortDimension(item)) {
            long shortage = model.demands[item * dimensionCount + dimension] - column.residuals[dimension];
            int bestIndex = -1;
            double bestScore = 0;
            for (int index = fixedItems.length; index < column.size; index++) {
                int member = column.members[index];
                double score = (double) Math.min(shortage, model.demands[member * dimensionCount + dimension])
                        * (0.3 + random.nextDouble())
                        / (Math.abs(profits[member]) + temperature);
                if (score > bestScore) {
                    bestScore = score;
                    bestIndex = index;
                }
            }
            ranked.work += 20 + 6L * column.size;
            if (bestIndex < 0) {
                return;
            }
            column.removeMember(bestIndex);
        }
        column.addItem(item);
    }

    private void addOwnItems() {
        int index = random.nextInt(ownItems.length);
        for (int count = 0; count < ownItems.length; count++) {
            int item = ownItems[index];
            if (!isBlocked[item] && profits[item] > 0 && column.canAdd(item)) {
                column.addItem(item);
            }
            index = index + 1 == ownItems.length ? 0 : index + 1;
        }
    }

    /** Keeps the column if it is new and among the best. Returns a value that further columns must exceed. */
    private double recordColumn(int host, double value) {
        long hash = 0;
        for (int index = 0; index < column.size; index++) {
            hash += Column.hashItem(column.members[index]);
        }
        boolean isKnown = relaxation.hasColumn(host, hash);
        int position = 0;
        for (Column other : newColumns) {
            isKnown |= other.hash == hash;
            position += other.value >= value ? 1 : 0;
        }
        if (!isKnown) {
            Column added = new Column(model, host, column.copySortedItems());
            added.value = value;
            newColumns.add(position, added);
            ranked.work += 100 + (long) column.size * (10 + ownItems.length / 2);
            if (newColumns.size() > MAX_NEW_COLUMN_COUNT) {
                return newColumns.remove(MAX_NEW_COLUMN_COUNT).value;
            }
        }
        return Double.NEGATIVE_INFINITY;
    }
}
