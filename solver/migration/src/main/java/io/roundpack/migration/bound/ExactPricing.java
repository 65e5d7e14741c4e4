package io.roundpack.migration.bound;

import static com.google.common.base.Preconditions.checkArgument;
import static io.roundpack.packing.pricing.PriceVector.HOST_DUAL_VALUE;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.roundpack.migration.columns.Column;
import io.roundpack.migration.columns.HostModel;
import io.roundpack.migration.columns.Relaxation;
import io.roundpack.migration.columns.Restrictions;
import io.roundpack.migration.instance.HostTable;
import io.roundpack.model.HostSupply;
import io.roundpack.model.Instance;
import io.roundpack.packing.count.CountKnapsacks;
import io.roundpack.packing.count.CountTree;
import io.roundpack.packing.node.ItemNode;
import io.roundpack.records.moves.MovePrices;
import io.roundpack.records.moves.RecordedTree;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Rounds the prices of a relaxation and proves the value of each host with a count tree. Better columns go to the relaxation. */
public final class ExactPricing {
    /** In moves. Lower prices are noise of the smoothing, and would only enlarge the trees. */
    private static final double MIN_PRICE = 0.003;
    /** The LP of a count tree cannot tell apart values that are closer. */
    private static final long MIN_MARGIN = 40;
    /** A pass may be behind its schedule by the work of this many hosts. */
    private static final int SLACK_HOST_COUNT = 4;

    private static final long NODE_WORK_PER_ITEM = 300;

    private final Relaxation relaxation;
    private final HostModel model;
    private final Restrictions restrictions;
    private final long stayPrice;
    private final long[] itemPrices;
    /** These are by listed host, and then for a new one: the value of its best known column, and the proven one. */
    private final long[] knownValues;

    private final long[] values;
    /** The host whose tree proves the value. The empty hosts of one type share one. */
    private final int[] representatives;
    /** A host with a lower value does not count in the bound. */
    private long marginalValue;

    private final long margin;
    private final HostTable table;
    /** The host type of {@link #knapsacks}. The trees of one type follow each other. */
    private int knapsacksType;

    private CountKnapsacks knapsacks;
    /** That of the best pattern of the last tree. */
    private long bestValue;

    private final TreeRecords records;

    /**
     * @param totalMargin in moves: what the margins of all hosts may cost the bound even if no tree is large
     * @param maxRecordBytes the most that the leaf stores of its trees
     */
    public ExactPricing(Relaxation relaxation, double totalMargin, long maxRecordBytes, WorkBudget budget) {
        records = new TreeRecords(maxRecordBytes);
        this.relaxation = relaxation;
        model = relaxation.model;
        table = model.migrationInstance.getHosts();
        restrictions = relaxation.restrictions;
        double hostValue = Math.max(0, relaxation.getHostPrice())
                + (double) (model.migrationInstance.getVms().size() + 1) / relaxation.hostLimit;
        stayPrice = Math.max(1, (long) (HOST_DUAL_VALUE / hostValue));
        itemPrices = new long[model.migrationInstance.getItemCount()];
        knownValues = new long[table.getListedCount() + 1];
        values = new long[knownValues.length];
        representatives = findRepresentatives();
        margin = Math.max(MIN_MARGIN, (long) (totalMargin * (double) stayPrice / relaxation.hostLimit));
        loadPrices(budget);
        knapsacksType = table.getType(0);
        knapsacks = createKnapsacks(budget);
    }

    /** Rounds the present prices of the relaxation. Every host must then be proven again. */
    void loadPrices(WorkBudget budget) {
        // The price of a fixed item cancels in the bound. A high one keeps it in the best pattern of its host.
        Arrays.setAll(
                itemPrices,
                item -> restrictions.isFixed(item) ? 2L * HOST_DUAL_VALUE : roundPrice(relaxation.getPrice(item)));
        Arrays.setAll(knownValues, this::findKnownValue);
        Arrays.fill(values, 0);
        records.clear();
        marginalValue = findMarginalValue();
        budget.charge(100L * itemPrices.length);
    }

    private long roundPrice(double price) {
        return Math.abs(price) < MIN_PRICE ? 0 : Math.round(price * (double) stayPrice);
    }

    private long[] computeDualValues(int host) {
        long[] values = itemPrices.clone();
        int[] ownItems = model.getOwnItems(host);
        for (int index = 0; index < ownItems.length; index++) {
            values[ownItems[index]] += stayPrice * model.getStayCounts(host)[index];
        }
        for (int item = 0; item < values.length; item++) {
            values[item] =
                    restrictions.allowsItem(item, host) && table.canHold(host, item) ? Math.max(0, values[item]) : 0;
        }
        return values;
    }

    private long findKnownValue(int host) {
        long bestValue = 0;
        for (Column column : relaxation.getColumns(host)) {
            long value = stayPrice * column.stayCount;
            for (int item : column.items) {
                value += itemPrices[item];
            }
            bestValue = Math.max(bestValue, value);
        }
        return bestValue;
    }

    private long findMarginalValue() {
        long[] sortedValues = IntStream.range(0, table.getListedCount())
                .filter(host -> !restrictions.isRequired(host) && !restrictions.isExcluded(host))
                .mapToLong(host -> knownValues[host])
                .sorted()
                .toArray();
        long freeCount = relaxation.hostLimit
                - IntStream.range(0, table.getListedCount())
                        .filter(restrictions::isRequired)
                        .count();
        return freeCount > sortedValues.length || sortedValues.length == 0
                ? 0
                : sortedValues[sortedValues.length - (int) Math.max(1, freeCount)];
    }

    /** Returns the whole leaf. Large trees get wider margins, so that it takes about {@code budget} at most. */
    public MovePrices computeLeaf(WorkBudget budget) {
        return computePart(0, 1, budget);
    }

    /** Returns a leaf in which only every {@code partCount}-th host has its value, and the others have 0. */
    public MovePrices computePart(int partIndex, int partCount, WorkBudget budget) {
        int[] hosts = listHosts();
        proveHosts(
                IntStream.iterate(partIndex, index -> index < hosts.length, index -> index + partCount)
                        .map(index -> hosts[index])
                        .toArray(),
                budget);
        return createLeaf();
    }

    /** Returns the hosts that need a tree, with those of one type in a row. The first is a new host. */
    int[] listHosts() {
        return IntStream.rangeClosed(0, table.getListedCount())
                .map(index -> table.getListedCount() - index)
                .filter(host -> representatives[host] == host && !restrictions.isExcluded(host))
                .boxed()
                .sorted(Comparator.comparingInt(table::getType))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    /** Large trees get wider margins, so that all take about {@code totalBudget} at most. */
    void proveHosts(int[] hosts, WorkBudget totalBudget) {
        WorkBudget budget = totalBudget.createSlice(totalBudget.getRemaining());
        long hostWork = budget.getRemaining() / (hosts.length + 1);
        long startMargin = margin;
        for (int index = 0; index < hosts.length; index++) {
            values[hosts[index]] = computeValue(hosts[index], startMargin, hostWork, budget);
            // A pass that is behind its schedule widens the margins of all further hosts a little.
            boolean isLate = budget.getUsed() > hostWork * (index + SLACK_HOST_COUNT);
            startMargin = Longs.constrainToRange(
                    isLate ? startMargin * 3 / 2 : startMargin * 2 / 3, margin, Math.max(margin, stayPrice));
        }
    }

    /**
     * Proves the value of {@code host}, with a margin that doubles after each {@code workPerMargin}.
     *
     * @return in moves, by how much its tree has found a better column than the known ones
     */
    double proveHost(int host, long workPerMargin, WorkBudget budget) {
        long minValue = computeMinValue(host);
        bestValue = minValue;
        values[host] = computeValue(host, margin, workPerMargin, budget);
        return (double) (bestValue - minValue) / (double) stayPrice;
    }

    MovePrices createLeaf() {
        MovePrices.Builder leaf = MovePrices.newBuilder()
                .setStayPrice(stayPrice)
                .setMaxGroupRowCount(CountTree.MAX_GROUP_ROW_COUNT)
                .addAllItemPrices(Longs.asList(itemPrices))
                .setRecordedForests(records.serializeForests())
                .setNewHostValue(values[table.getListedCount()]);
        IntStream.range(0, table.getListedCount()).forEach(host -> leaf.addHostValues(values[representatives[host]]));
        return leaf.build();
    }

    /** Returns the leaf of which {@code parts} are all the parts. A value also holds for lower prices. */
    public static MovePrices joinParts(List<MovePrices> parts) {
        MovePrices.Builder leaf = parts.get(0).toBuilder();
        for (MovePrices part : parts) {
            checkArgument(
                    part.getStayPrice() == leaf.getStayPrice(), "The parts of a proof have different stay prices.");
            for (int item = 0; item < leaf.getItemPricesCount(); item++) {
                leaf.setItemPrices(item, Math.min(leaf.getItemPrices(item), part.getItemPrices(item)));
            }
            leaf.setNewHostValue(Math.max(leaf.getNewHostValue(), part.getNewHostValue()));
            for (int host = 0; host < leaf.getHostValuesCount(); host++) {
                leaf.setHostValues(host, Math.max(leaf.getHostValues(host), part.getHostValues(host)));
            }
        }
        return leaf.setRecordedForests(ByteString.copyFrom(Lists.transform(parts, MovePrices::getRecordedForests)))
                .build();
    }

    private int[] findRepresentatives() {
        int[] hosts = new int[knownValues.length];
        Map<Integer, Integer> emptyHostByType = new HashMap<>();
        for (int host = hosts.length - 1; host >= 0; host--) {
            boolean isEmpty = model.getOwnItems(host).length == 0
                    && !restrictions.isRequired(host)
                    && !restrictions.isExcluded(host);
            Integer other = isEmpty ? emptyHostByType.putIfAbsent(table.getType(host), host) : null;
            hosts[host] = other == null ? host : other;
        }
        return hosts;
    }

    private CountKnapsacks createKnapsacks(WorkBudget budget) {
        Instance instance = model.migrationInstance.getInstance();
        boolean isUnlimited = knapsacksType == HostSupply.UNLIMITED_TYPE;
        budget.charge(isUnlimited ? 0 : NODE_WORK_PER_ITEM * itemPrices.length);
        return new CountKnapsacks(
                isUnlimited ? model.node : ItemNode.createNode(instance, knapsacksType),
                ItemNode.createPrices(instance, knapsacksType, itemPrices),
                CountTree.MAX_GROUP_ROW_COUNT,
                budget);
    }

    private long computeMinValue(int host) {
        return restrictions.isRequired(host) ? knownValues[host] : Math.max(knownValues[host], marginalValue);
    }

    private boolean isUnusable(int host) {
        return host == table.getListedCount() && table.computeUnlimitedTypeLimit(relaxation.hostLimit) == 0;
    }

    private long computeValue(int host, long startMargin, long workPerMargin, WorkBudget budget) {
        long[] dualValues = computeDualValues(host);
        if (isUnusable(host) || budget.isOverrun()) {
            // The root of a tree cannot stop at a budget, and no pattern is worth more than all items.
            return Arrays.stream(dualValues).sum() + startMargin;
        }
        budget.charge(100L * itemPrices.length);
        if (knapsacksType != table.getType(host)) {
            knapsacksType = table.getType(host);
            knapsacks = createKnapsacks(budget);
        }
        CountKnapsacks.Tree tree = knapsacks.openTree(dualValues);
        RecordedTree.Builder record = records.isFull() ? null : tree.startRecording();
        long value = tree.computeUpperBound(computeMinValue(host), startMargin, workPerMargin, budget, pattern -> {
            int[] items = pattern.toArray();
            bestValue = Arrays.stream(items).mapToLong(item -> dualValues[item]).sum();
            relaxation.addPermanentColumn(host, items);
        });
        if (record != null) {
            records.addTree(knapsacks, (host < table.getListedCount() ? record.setHost(host) : record).build());
        }
        return value;
    }
}
