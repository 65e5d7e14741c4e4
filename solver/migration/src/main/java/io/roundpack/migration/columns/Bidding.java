package io.roundpack.migration.columns;

import io.roundpack.migration.instance.Indexes;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * The sweeps of an augmented Lagrangian method on a {@link Relaxation}. Each active host holds one pattern, and the hosts take
 * turns to select their best one at the present prices. So an item may be held by none or by several. Both errors cost a
 * penalty, which keeps the hosts from all bidding for the same item. A sweep's work is linear in the items.
 */
final class Bidding {
    /** An item's penalty and step grow with its size to this power, so that the small items settle last. */
    private static final double SIZE_EXPONENT = 0.74;

    private static final double MIN_RELATIVE_SIZE = 0.1;
    private static final double FIRST_MEAN_PRICE = 2;

    /** One sweep in this many searches for patterns. The others select among the known ones. */
    private static final int SWEEPS_PER_SEARCH = 7;

    /** A larger budget has enough sweeps, and gains more by indexing more pairs. */
    private static final double WORK_PER_PAIR = 125_000;

    private static final double MIN_PAIRS_PER_ITEM = 4;
    private static final int PRICING_STEP_COUNT = 40;
    private static final double PRICING_TOLERANCE = 0.1;
    private static final int MAX_COLUMN_COUNT = 10;
    /** A pattern that its host has held within this many sweeps counts one move more against being dropped. */
    private static final int RECENT_SWEEP_COUNT = 30;

    /** After the first sweeps, an inactive host takes part in one search in this many. */
    private static final int INACTIVE_SEARCH_INTERVAL = 4;

    private static final int OPENING_SWEEP_COUNT = 20;
    private static final int HOSTS_PER_EXCHANGE = 100;

    final PriceUpdate priceUpdate;
    /** By item, the active hosts that hold it. */
    final int[] coverCounts;

    private final Relaxation relaxation;
    private final HostModel model;
    private final MigrationInstance migrationInstance;
    private final SeededRandom random;
    private final WorkBudget budget;
    /** The hosts in the order of the present sweep. */
    private final int[] hostOrder;
    /** By host. */
    private final int[][] patterns;

    private final int[] stayCounts;
    private final boolean[] isActive;
    /** By item, what it is worth to a further host: its price, plus the penalty that this saves or less the one that it adds. */
    private final double[] offers;

    private final double[] sizeFactors;
    private final MoveGraph graph;
    private final double pairsPerItem;
    private double penalty;
    private int sweep;

    /** {@code relaxation} has all active hosts of {@code start}. Their number for each cost never changes. */
    Bidding(Relaxation relaxation, Draft start, SeededRandom random, WorkBudget budget) {
        this.relaxation = relaxation;
        this.random = random;
        this.budget = budget;
        model = relaxation.model;
        migrationInstance = model.migrationInstance;
        hostOrder = relaxation.hosts.clone();
        int hostLimit = Indexes.findHostLimit(hostOrder, 0);
        patterns = Indexes.groupIndexes(start.hostByItem, hostLimit);
        stayCounts = new int[hostLimit];
        isActive = new boolean[hostLimit];
        coverCounts = new int[migrationInstance.getItemCount()];
        offers = new double[coverCounts.length];
        for (int host : start.activeHosts) {
            toggleHost(host);
            relaxation.addColumn(host, patterns[host]);
            relaxation.getColumns(host).forEach(column -> column.isPermanent = true);
        }
        relaxation.addCurrentPatterns();
        pairsPerItem = Math.max(MIN_PAIRS_PER_ITEM, budget.getRemaining() / WORK_PER_PAIR / offers.length);
        sizeFactors = computeSizeFactors();
        graph = new MoveGraph(model, sizeFactors, hostLimit);
        priceUpdate = new PriceUpdate(relaxation, sizeFactors);
        priceUpdate.initializePrices(FIRST_MEAN_PRICE);
    }

    private double[] computeSizeFactors() {
        double totalSize = Double.MIN_NORMAL;
        for (int item : relaxation.items) {
            totalSize += model.computeSize(item);
        }
        double[] factors = new double[coverCounts.length];
        for (int item : relaxation.items) {
            double relativeSize = model.computeSize(item) / totalSize * factors.length;
            factors[item] = StrictMath.pow(Math.max(MIN_RELATIVE_SIZE, relativeSize), SIZE_EXPONENT);
        }
        return factors;
    }

    /**
     * @param newPenalty in moves, for an item of the mean size
     * @param exchangeThreshold in penalties of a host's items: what an inactive host must gain to replace an active one
     */
    void runSweep(double newPenalty, double exchangeThreshold) {
        penalty = newPenalty;
        for (int item = 0; item < offers.length; item++) {
            offers[item] = relaxation.prices[item] + penalty * sizeFactors[item] * (1 - 2 * coverCounts[item]);
        }
        random.shuffle(hostOrder, hostOrder.length);
        BundlePricer pricer = sweep++ % SWEEPS_PER_SEARCH == 0
                ? new BundlePricer(relaxation, offers, pairsPerItem, PRICING_TOLERANCE, random, budget)
                : null;
        for (int host : hostOrder) {
            addCover(host, -1);
            graph.removePattern(host, patterns[host]);
            graph.applyPenalties(host, offers);
            rateColumns(host);
            if (pricer != null
                    && (isActive[host]
                            || sweep < OPENING_SWEEP_COUNT
                            || random.nextInt(INACTIVE_SEARCH_INTERVAL) == 0)) {
                pricer.searchHost(host, PRICING_STEP_COUNT);
            }
            selectColumn(host);
            budget.charge(graph.revertPenalties(offers));
            if (isActive[host]) {
                graph.addPattern(host, patterns[host]);
            }
            addCover(host, 1);
        }
        if (pricer != null) {
            exchangeHosts(exchangeThreshold * penalty * offers.length / relaxation.hostLimit);
        }
    }

    /** See {@link MoveGraph#setPenalty}. */
    void setCyclePenalty(double cyclePenalty) {
        graph.setPenalty(cyclePenalty);
    }

    /** Changes each price at random by up to {@code range}, for an item of the mean size. Complete patterns would otherwise never change. */
    void perturbPrices(double range) {
        for (int item : relaxation.items) {
            relaxation.prices[item] += range * sizeFactors[item] * (2 * random.nextDouble() - 1);
        }
    }

    private void addCover(int host, int sign) {
        if (isActive[host]) {
            for (int item : patterns[host]) {
                coverCounts[item] += sign;
                offers[item] -= 2 * sign * penalty * sizeFactors[item];
            }
        }
    }

    private void rateColumns(int host) {
        long work = 60;
        for (Column column : relaxation.getColumns(host)) {
            column.value = sumValues(column, offers);
            work += 10 + column.items.length;
        }
        budget.charge(work);
    }

    private static double sumValues(Column column, double[] prices) {
        double value = column.stayCount;
        for (int item : column.items) {
            value += prices[item];
        }
        return value;
    }

    /** Gives {@code host} its best column, and drops its worst ones. A column's age is the last sweep that selected it. */
    private void selectColumn(int host) {
        List<Column> columns = relaxation.getColumns(host);
        if (columns.isEmpty()) {
            return;
        }
        Column selected = columns.get(0);
        for (Column column : columns) {
            selected = column.value > selected.value ? column : selected;
            column.weight = 0;
        }
        selected.weight = isActive[host] ? 1 : 0;
        selected.age = sweep;
        patterns[host] = selected.items;
        stayCounts[host] = selected.stayCount;
        while (columns.size() > MAX_COLUMN_COUNT) {
            int worstIndex = 0;
            double worstValue = Double.POSITIVE_INFINITY;
            for (int index = 0; index < columns.size(); index++) {
                Column column = columns.get(index);
                double value = column.value + (column.age > 0 && sweep - column.age < RECENT_SWEEP_COUNT ? 1 : 0);
                if (value < worstValue && !column.isPermanent) {
                    worstValue = value;
                    worstIndex = index;
                }
            }
            columns.set(worstIndex, columns.get(columns.size() - 1));
            columns.remove(columns.size() - 1);
            budget.charge(4L * columns.size());
        }
    }

    /** Replaces a few of the least valuable active hosts by inactive ones of equal cost that are worth {@code minGain} more. */
    private void exchangeHosts(double minGain) {
        if (relaxation.hostLimit == hostOrder.length) {
            return;
        }
        double[] values = new double[patterns.length];
        for (int host : hostOrder) {
            for (Column column : relaxation.getColumns(host)) {
                values[host] = Math.max(values[host], sumValues(column, relaxation.prices));
            }
            values[host] = relaxation.restrictions.isRequired(host) ? Double.POSITIVE_INFINITY : values[host];
        }
        budget.charge(150L * hostOrder.length + MAX_COLUMN_COUNT * (long) offers.length);
        int[] ranking = Arrays.stream(hostOrder)
                .boxed()
                .sorted(Comparator.comparingInt(this::getCost).thenComparingDouble(host -> -values[host]))
                .mapToInt(Integer::intValue)
                .toArray();
        for (int start = 0, end = 0; start < ranking.length; start = end) {
            while (end < ranking.length && getCost(ranking[end]) == getCost(ranking[start])) {
                end++;
            }
            int remainingCount = 1 + (end - start) / HOSTS_PER_EXCHANGE;
            for (int high = start, low = end - 1; high < low && remainingCount > 0; ) {
                if (isActive[ranking[high]]) {
                    high++;
                } else if (!isActive[ranking[low]]) {
                    low--;
                } else if (values[ranking[high]] - values[ranking[low]] > minGain) {
                    toggleHost(ranking[high++]);
                    toggleHost(ranking[low--]);
                    remainingCount--;
                } else {
                    break;
                }
            }
        }
    }

    private int getCost(int host) {
        return migrationInstance
                .getInstance()
                .getHostSupply()
                .getCost(migrationInstance.getHosts().getType(host));
    }

    private void toggleHost(int host) {
        isActive[host] = !isActive[host];
        for (int item : patterns[host]) {
            coverCounts[item] += isActive[host] ? 1 : -1;
        }
    }

    /** Returns the VMs that no active host keeps. */
    int countMovedVms() {
        int movedCount = migrationInstance.getVms().size();
        for (int host : hostOrder) {
            movedCount -= isActive[host] ? stayCounts[host] : 0;
        }
        return movedCount;
    }

    int[] listActiveHosts() {
        return Arrays.stream(relaxation.hosts).filter(host -> isActive[host]).toArray();
    }

    /** An item that several hosts hold goes to its origin if that is among them. */
    int[] createPlacement() {
        int[] hostByItem = new int[coverCounts.length];
        Arrays.fill(hostByItem, MigrationInstance.NO_HOST);
        for (int host : hostOrder) {
            for (int index = 0; isActive[host] && index < patterns[host].length; index++) {
                int item = patterns[host][index];
                if (hostByItem[item] == MigrationInstance.NO_HOST || migrationInstance.getOrigin(item) == host) {
                    hostByItem[item] = host;
                }
            }
        }
        return hostByItem;
    }
}
