package io.roundpack.migration.columns;

import io.roundpack.migration.instance.HostTable;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Searches each host's knapsack at fixed prices. A step removes a few items, may force one in, and asks the {@link
 * BundleIndex} for the best use of the room. Only a step that is accepted changes the column.
 */
final class BundlePricer {
    private static final int NONE = BundleIndex.NONE;
    private static final int STEPS_PER_START = 40;
    private static final double FORCED_START_SHARE = 0.08;
    private static final int MAX_NEW_COLUMN_COUNT = 3;
    /** A start is at most this many moves below the host's best column. */
    private static final double START_RANGE = 0.95;
    /** The shares of the steps that force in an own item, and a mobile one. */
    private static final double OWN_ITEM_SHARE = 0.39;

    private static final double MOBILE_ITEM_SHARE = 0.22;
    private static final int MOBILE_RANGE_COUNT = 6;
    private static final int MAX_REMOVED_COUNT = 4;
    /** With dense conflicts or many dimensions, most bundles pass the index and fail the exact test. */
    private static final int MAX_REJECTED_COUNT = 8;
    /** In moves: how much worse an accepted step may be, and how that grows with the price of a host. */
    private static final double NOISE = 0.18;

    private static final double NOISE_PER_HOST_PRICE = 0.001;

    private final Relaxation relaxation;
    private final HostModel model;
    private final HostTable table;
    private final double temperature;
    private final SeededRandom random;
    private final WorkBudget budget;
    private final MutableColumn column;
    /** By item: barred from the host by a branching. */
    private final boolean[] isBarred;
    /** By item, its value on the host. */
    private final double[] profits;

    private final BundleIndex index;
    private final List<Column> newColumns = new ArrayList<>();
    /** The members that the step removes, and the items that it adds. */
    private final int[] removedItems = new int[MAX_REMOVED_COUNT];

    private final int[] addedItems = new int[3];
    private int removedCount;
    private int addedCount;
    private int currentHost;
    private int[] ownItems = {};
    private int[] fixedItems = {};
    /** These describe {@link #column}. */
    private int[] missingOwnItems = {};

    private int missingOwnCount;
    private double value;
    private long packedResidual;
    private float residualSize;
    private long work;

    /** @param prices by item. They may change between two searches, and the index keeps the present ones */
    BundlePricer(
            Relaxation relaxation,
            double[] prices,
            double pairsPerItem,
            double temperature,
            SeededRandom random,
            WorkBudget budget) {
        this.relaxation = relaxation;
        this.temperature = temperature;
        this.random = random;
        this.budget = budget;
        model = relaxation.model;
        table = model.migrationInstance.getHosts();
        column = new MutableColumn(model);
        isBarred = new boolean[relaxation.prices.length];
        profits = prices;
        index = new BundleIndex(relaxation, prices, pairsPerItem, random);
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
        work = 300 + 10L * columns.size();
        for (int step = 0; step < stepCount; step++) {
            if (step % STEPS_PER_START == 0) {
                loadStart(
                        starts.isEmpty() ? fixedItems : starts.get(random.nextInt(starts.size())).items,
                        random.nextDouble() < FORCED_START_SHARE ? drawMobileItem() : NONE);
            } else if (!tryExchange(noise)) {
                continue;
            }
            fillColumn();
            if (value > minValue && column.size > 0) {
                minValue = Math.max(minValue, recordColumn(host));
                work += columns.size();
            }
        }
        leaveHost(host);
        budget.charge(work + index.work);
        index.work = 0;
    }

    private void enterHost(int host) {
        currentHost = host;
        int[] items = model.getOwnItems(host);
        ownItems = new int[items.length];
        int count = 0;
        for (int position = 0; position < items.length; position++) {
            int item = items[position];
            if (relaxation.restrictions.allowsItem(item, host)) {
                ownItems[count++] = item;
                profits[item] += model.getStayCounts(host)[position];
            }
        }
        ownItems = Arrays.copyOf(ownItems, count);
        missingOwnItems = new int[count];
        fixedItems = relaxation.restrictions.listFixedItems(host);
        relaxation.restrictions.getBarredItems(host).forEach(item -> isBarred[item] = true);
    }

    private void leaveHost(int host) {
        for (int item : ownItems) {
            profits[item] -= model.countStayingVms(item, host);
        }
        relaxation.restrictions.getBarredItems(host).forEach(item -> isBarred[item] = false);
        relaxation.getColumns(host).addAll(newColumns);
        newColumns.clear();
    }

    /** Prefers the items that are left out: every number of the first ones is equally likely to be the range, on a logarithmic scale. */
    private int drawMobileItem() {
        long bits = random.nextLong();
        int range = 1 + ((index.mobileItems.length - 1) >> scaleBits(bits, MOBILE_RANGE_COUNT));
        return range == 0 ? NONE : index.mobileItems[scaleBits(bits >>> 16, range)];
    }

    /**
     * The fixed items come first, and no step removes them.
     *
     * @param forced an item to hold instead of as many of {@code items} as that takes, which may be more than a step removes
     */
    private void loadStart(int[] items, int forced) {
        column.clear(currentHost);
        for (int item : fixedItems) {
            column.addItem(item);
        }
        boolean isForced = forced != NONE && isAllowed(forced) && column.canAdd(forced);
        if (isForced) {
            column.addItem(forced);
            addItems(ownItems, true);
        }
        addItems(items, isForced);
        work += 30 + (6L + model.dimensionCount) * column.size * (isForced ? 3 : 1);
    }

    private void addItems(int[] items, boolean testsFit) {
        for (int count = 0, position = random.nextInt(items.length); count < items.length; count++) {
            int item = items[position];
            if (profits[item] > 0 && (testsFit ? column.canAdd(item) : !column.contains(item))) {
                column.addItem(item);
            }
            position = position + 1 == items.length ? 0 : position + 1;
        }
    }

    /** Adds own items and then bundles while any fit, and updates the fields that describe the column. */
    private void fillColumn() {
        missingOwnCount = 0;
        for (int count = 0, position = random.nextInt(ownItems.length); count < ownItems.length; count++) {
            int item = ownItems[position];
            if (!column.contains(item) && profits[item] > 0) {
                if (column.canAdd(item)) {
                    column.addItem(item);
                } else {
                    missingOwnItems[missingOwnCount++] = item;
                }
            }
            position = position + 1 == ownItems.length ? 0 : position + 1;
        }
        removedCount = 0;
        do {
            addedCount = 0;
            packedResidual = model.packed.packResiduals(column.residuals);
            residualSize = index.computeSize(column.residuals, 0);
            work += 40;
        } while (tryBundle(packedResidual, residualSize, 0));
        value = 0;
        for (int position = 0; position < column.size; position++) {
            value += profits[column.members[position]];
        }
        work += 30 + 2L * column.size + 3L * ownItems.length + 10L * missingOwnCount + column.takeConflictWork();
    }

    /** Returns whether it has changed the column. */
    private boolean tryExchange(double noise) {
        work += 45;
        int movableCount = column.size - fixedItems.length;
        long bits = random.nextLong();
        double draw = (bits & 0xFFF) / 4096.0;
        int forced = NONE;
        if (draw < OWN_ITEM_SHARE && missingOwnCount > 0) {
            forced = missingOwnItems[scaleBits(bits >>> 12, missingOwnCount)];
        } else if (draw > 1 - MOBILE_ITEM_SHARE) {
            forced = drawMobileItem();
        }
        long forcedDemand = forced == NONE ? 0 : model.packed.demands[forced];
        int minRemovedCount = 1 + scaleBits(bits >>> 28, MAX_REMOVED_COUNT - 1);
        double loss = -noise * ((bits >>> 44) & 0x3FF) * (bits >>> 54) / (1024.0 * 1024);
        long residual = packedResidual;
        float size = residualSize;
        removedCount = 0;
        bits = random.nextLong();
        for (int attempt = 0;
                attempt < Math.min(movableCount, MAX_REMOVED_COUNT)
                        && (attempt < minRemovedCount || !PackedDemands.fitsResidual(forcedDemand, residual));
                attempt++, bits >>>= 16) {
            int item = column.members[fixedItems.length + scaleBits(bits, movableCount)];
            if (model.migrationInstance.getOrigin(item) == currentHost) {
                item = column.members[fixedItems.length + scaleBits(bits << 8, movableCount)];
            }
            if (!isRemoved(item)) {
                removedItems[removedCount++] = item;
                residual += model.packed.demands[item] + PackedDemands.UNIT;
                size += index.sizes[item];
                loss += profits[item];
            }
        }
        addedCount = 0;
        if (forced != NONE) {
            if (!PackedDemands.fitsResidual(forcedDemand, residual) || !isAllowed(forced)) {
                return false;
            }
            addedItems[addedCount++] = forced;
            residual -= forcedDemand;
            size -= index.sizes[forced];
            loss -= profits[forced];
        }
        return tryBundle(residual, size, (float) loss) || (loss < 0 && tryChange());
    }

    /** Maps the lowest 16 of {@code bits} to a number below {@code bound}. */
    private static int scaleBits(long bits, int bound) {
        return (int) ((bits & 0xFFFF) * bound >>> 16);
    }

    private boolean isRemoved(int item) {
        boolean isRemoved = false;
        for (int position = 0; position < removedCount; position++) {
            isRemoved |= removedItems[position] == item;
        }
        return isRemoved;
    }

    private boolean isAllowed(int item) {
        return !column.contains(item) && !isBarred[item] && table.acceptsItem(currentHost, item);
    }

    /** Completes the step with the best bundle above {@code minPrice}, and returns whether there is one. */
    private boolean tryBundle(long residual, float size, float minPrice) {
        int forcedCount = addedCount;
        int forced = forcedCount == 0 ? NONE : addedItems[0];
        int position = index.findBundle(residual, minPrice, index.findStart(size));
        for (int rejectedCount = 0; position != NONE && rejectedCount < MAX_REJECTED_COUNT; rejectedCount++) {
            int first = index.firstItems[position];
            int second = index.secondItems[position];
            work += 10;
            if (profits[first] + (second == NONE ? 0 : profits[second]) > minPrice
                    && first != forced
                    && isAllowed(first)
                    && (second == NONE || (second != forced && isAllowed(second)))) {
                addedItems[addedCount++] = first;
                if (second != NONE) {
                    addedItems[addedCount++] = second;
                }
                if (tryChange()) {
                    return true;
                }
                addedCount = forcedCount;
            }
            position = index.findBundle(residual, minPrice, position + 1);
        }
        return false;
    }

    /** Applies the step if the column stays feasible, and returns whether it has. */
    private boolean tryChange() {
        int dimensionCount = model.dimensionCount;
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            long residual = column.residuals[dimension];
            for (int position = 0; position < removedCount; position++) {
                residual += model.demands[removedItems[position] * dimensionCount + dimension];
            }
            for (int position = 0; position < addedCount && residual >= 0; position++) {
                residual -= model.demands[addedItems[position] * dimensionCount + dimension];
            }
            work += 7;
            if (residual < 0) {
                return false;
            }
        }
        for (int position = 0; position < addedCount; position++) {
            if (model.node.hasAnyConflict(addedItems[position]) && hasConflict(position)) {
                return false;
            }
        }
        for (int position = column.size - 1; position >= fixedItems.length && removedCount > 0; position--) {
            if (isRemoved(column.members[position])) {
                column.removeMember(position);
            }
        }
        for (int position = 0; position < addedCount; position++) {
            column.addItem(addedItems[position]);
        }
        work += 30 + 3L * column.size + 2L * dimensionCount * (addedCount + removedCount);
        return true;
    }

    /** Returns whether an added item conflicts with an earlier one, or with a member that stays. */
    private boolean hasConflict(int addedPosition) {
        int item = addedItems[addedPosition];
        work += 10 + 3L * column.size;
        for (int position = 0; position < addedPosition; position++) {
            if (model.node.hasConflict(addedItems[position], item)) {
                return true;
            }
        }
        for (int position = 0; position < column.size; position++) {
            if (model.node.hasConflict(column.members[position], item) && !isRemoved(column.members[position])) {
                return true;
            }
        }
        return false;
    }

    /** Keeps the column if it is new and among the best. Returns a value that further columns must exceed. */
    private double recordColumn(int host) {
        long hash = 0;
        for (int position = 0; position < column.size; position++) {
            hash += Column.hashItem(column.members[position]);
        }
        boolean isKnown = relaxation.hasColumn(host, hash);
        int position = 0;
        for (Column other : newColumns) {
            isKnown |= other.hash == hash;
            position += other.value >= value ? 1 : 0;
        }
        work += 20 + 2L * column.size;
        if (!isKnown) {
            Column added = new Column(model, host, column.copySortedItems());
            added.value = value;
            newColumns.add(position, added);
            work += 100 + (long) column.size * (10 + ownItems.length / 2);
            if (newColumns.size() > MAX_NEW_COLUMN_COUNT) {
                return newColumns.remove(MAX_NEW_COLUMN_COUNT).value;
            }
        }
        return Double.NEGATIVE_INFINITY;
    }
}
