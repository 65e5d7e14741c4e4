package io.roundpack.migration.columns;

import com.google.common.primitives.Ints;
import io.roundpack.migration.instance.HostTable;
import io.roundpack.migration.instance.Indexes;
import io.roundpack.model.HostSupply;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The Dantzig-Wolfe relaxation of placing the items on at most {@link #hostLimit} of some hosts, so that the most VMs
 * stay. A price is in moves. See journal/move-bound.md.
 */
public final class Relaxation {
    /** What it costs to leave an item out. */
    static final double MAX_PRICE = 1000;

    private static final double MIN_WEIGHT = 1e-4;
    private static final int MAX_COLUMN_AGE = 5;
    /** For each item: the pairs that the pricing indexes for each of its steps on a host. */
    private static final double PAIRS_PER_STEP = 0.5;
    /** Hosts beyond the limit, on which a limit on the price of a host can take effect. */
    private static final int EXTRA_HOST_COUNT = 2;

    public final HostModel model;
    public final Restrictions restrictions;
    public final int hostLimit;
    /** The objective that the plans of this relaxation keep to. It is {@link #hostLimit} unless the hosts have costs. */
    int objective;

    final int[] items;

    final int[] hosts;
    /** By item. A price may be slightly below its floor. */
    final double[] prices;

    double hostPrice;
    double maxHostPrice = MAX_PRICE;
    /** The {@link #estimateBound} before {@link #limitHostPrice}, or 0. */
    double unlimitedEstimate;

    /** By host; null for one that does not take part. */
    private final List<@Nullable List<Column>> columnsByHost;

    /** Creates the relaxation of the whole instance, with no column and prices of 0. */
    public Relaxation(HostModel model, Restrictions restrictions, int hostLimit) {
        this(model, restrictions, listHosts(model, restrictions, hostLimit), hostLimit);
    }

    /** {@code hosts} are those that take part, in ascending order. */
    Relaxation(HostModel model, Restrictions restrictions, int[] hosts, int hostLimit) {
        this.model = model;
        this.restrictions = restrictions;
        items = IntStream.range(0, model.migrationInstance.getItemCount()).toArray();
        this.hosts = hosts;
        this.hostLimit = hostLimit;
        objective = hostLimit;
        prices = new double[model.migrationInstance.getItemCount()];
        columnsByHost =
                new ArrayList<>(Collections.nCopies(Arrays.stream(hosts).max().orElse(0) + 1, null));
        for (int host : hosts) {
            columnsByHost.set(host, new ArrayList<>());
        }
    }

    /** An empty host is no better than an unused one of its type that runs VMs and bars no item, so few empty hosts take part. */
    private static int[] listHosts(HostModel model, Restrictions restrictions, int hostLimit) {
        HostTable table = model.migrationInstance.getHosts();
        IntPredicate isDistinct = host -> restrictions.isRequired(host) || model.getOwnItems(host).length > 0;
        int[] emptyCounts = new int[table.getTypeCount()];
        Arrays.fill(emptyCounts, hostLimit);
        IntStream.range(0, table.getListedCount())
                .filter(isDistinct.and(host -> !restrictions.isExcluded(host)))
                .forEach(host -> emptyCounts[table.getType(host)]--);
        int extraCount = restrictions.countBarringHosts() + EXTRA_HOST_COUNT;
        Arrays.setAll(emptyCounts, type -> Math.max(0, emptyCounts[type]) + extraCount);
        if (table.hasTypes()) {
            emptyCounts[HostSupply.UNLIMITED_TYPE] = table.computeUnlimitedTypeLimit(hostLimit);
        }
        IntStream.Builder hosts = IntStream.builder();
        for (int host = 0; host < table.getListedCount() || emptyCounts[HostSupply.UNLIMITED_TYPE] > 0; host++) {
            if (!restrictions.isExcluded(host) && (isDistinct.test(host) || emptyCounts[table.getType(host)]-- > 0)) {
                hosts.add(host);
            }
        }
        return hosts.build().toArray();
    }

    /** Returns the relaxation of the whole instance with these prices, and what the arguments allow of these columns. */
    public Relaxation deriveRelaxation(Restrictions newRestrictions, int newHostLimit) {
        Relaxation derived = new Relaxation(model, newRestrictions, newHostLimit);
        System.arraycopy(prices, 0, derived.prices, 0, prices.length);
        derived.hostPrice = hostPrice;
        derived.maxHostPrice = maxHostPrice;
        listColumns().forEach(column -> derived.addColumn(column.host, column.items));
        return derived;
    }

    public double getPrice(int item) {
        return prices[item] > model.minPrices[item] ? prices[item] : model.minPrices[item];
    }

    public int getObjective() {
        return objective;
    }

    public boolean hasPrices() {
        return Arrays.stream(prices).anyMatch(price -> price != 0);
    }

    public double getUnlimitedEstimate() {
        return unlimitedEstimate;
    }

    public double getHostPrice() {
        return hostPrice;
    }

    /** A limit weakens the bound, and makes the knapsacks easier. */
    public void limitHostPrice(double limit) {
        unlimitedEstimate = Math.max(unlimitedEstimate, hasPrices() ? estimateBound() : 0);
        maxHostPrice = limit;
        double scale = Math.min(1, limit / Math.max(limit, hostPrice));
        Arrays.setAll(prices, item -> scale * prices[item]);
        hostPrice *= scale;
    }

    /** Sets the prices between 0 and {@code minPrice} to 0. */
    public void dropLowPrices(double minPrice) {
        replacePrices(Arrays.stream(prices)
                .map(price -> price < minPrice ? Math.min(0, price) : price)
                .toArray());
    }

    /** Also rates the columns anew, and sets the price of a host to the value of the last one within the limit. */
    void replacePrices(double[] newPrices) {
        System.arraycopy(newPrices, 0, prices, 0, prices.length);
        for (Column column : listColumns()) {
            column.value = computeValue(column);
            column.age = 0;
        }
        double[] values = Arrays.stream(hosts)
                .mapToDouble(host -> restrictions.isRequired(host) ? Double.POSITIVE_INFINITY : findBestValue(host))
                .sorted()
                .toArray();
        double value = values[Math.max(0, hosts.length - hostLimit)];
        hostPrice = Double.isFinite(value) ? value : 0;
    }

    /** Returns the live list, which is empty for a host that does not take part. */
    public List<Column> getColumns(int host) {
        return Objects.requireNonNullElse(findColumns(host), List.of());
    }

    private @Nullable List<Column> findColumns(int host) {
        return host >= 0 && host < columnsByHost.size() ? columnsByHost.get(host) : null;
    }

    public List<Column> listColumns() {
        List<Column> columns = new ArrayList<>();
        for (int host : hosts) {
            columns.addAll(getColumns(host));
        }
        return columns;
    }

    /** Adds the pattern of each host of a feasible placement. */
    public void addPlacement(int[] hostByItem) {
        int[][] patterns = Indexes.groupIndexes(hostByItem, Indexes.findHostLimit(hostByItem, 0));
        for (int host = 0; host < patterns.length; host++) {
            addColumn(host, patterns[host]);
        }
    }

    /** Adds for each host as many of its own items as fit. */
    void addCurrentPatterns() {
        MutableColumn column = new MutableColumn(model);
        for (int host : hosts) {
            column.clear(host);
            for (int item : Ints.concat(restrictions.listFixedItems(host), model.getOwnItems(host))) {
                if (column.canAdd(item)) {
                    column.addItem(item);
                }
            }
            addColumn(host, column.copySortedItems());
        }
    }

    /** Adds those of the ascending items of a feasible pattern that {@code host} may hold, unless one that it must is missing. */
    public void addColumn(int host, int[] pattern) {
        int[] allowed = new int[pattern.length];
        int count = 0;
        for (int item : pattern) {
            if (restrictions.allowsItem(item, host)) {
                allowed[count++] = item;
            }
        }
        if (count > 0
                && findColumns(host) != null
                && Arrays.stream(restrictions.listFixedItems(host))
                        .allMatch(item -> Arrays.binarySearch(pattern, item) >= 0)) {
            addColumn(new Column(model, host, Arrays.copyOf(allowed, count)));
        }
    }

    /** As {@link #addColumn(int, int[])}, for a pattern that the heuristic pricing is unlikely to find again. */
    public void addPermanentColumn(int host, int[] pattern) {
        // A host that does not take part is empty, so the one of its type with the least value gains most by the
        // pattern.
        int target = findColumns(host) != null
                ? host
                : Arrays.stream(hosts)
                        .filter(other -> model.migrationInstance.getHosts().getType(other)
                                == model.migrationInstance.getHosts().getType(host))
                        .boxed()
                        .min(Comparator.comparingDouble(this::findBestValue))
                        .orElse(host);
        List<Column> columns = getColumns(target);
        int count = columns.size();
        addColumn(target, pattern);
        columns.subList(count, columns.size()).forEach(column -> column.isPermanent = true);
    }

    void addColumn(Column column) {
        if (!hasColumn(column.host, column.hash)) {
            column.value = computeValue(column);
            getColumns(column.host).add(column);
        }
    }

    /** Returns negative infinity for a host without a column. */
    double findBestValue(int host) {
        double bestValue = Double.NEGATIVE_INFINITY;
        for (Column column : getColumns(host)) {
            bestValue = column.value > bestValue ? column.value : bestValue;
        }
        return bestValue;
    }

    boolean hasColumn(int host, long hash) {
        for (Column column : getColumns(host)) {
            if (column.hash == hash) {
                return true;
            }
        }
        return false;
    }

    private double computeValue(Column column) {
        double value = column.stayCount;
        for (int item : column.items) {
            value += getPrice(item);
        }
        return value;
    }

    /** Moves the prices toward the optimum for the present columns, and drops those that have long been unused. */
    void improvePrices(double temperature, double proximity, int maxStepCount, WorkBudget budget) {
        new SmoothedDual(this, temperature, proximity).improvePrices(maxStepCount, budget);
        for (int host : hosts) {
            List<Column> columns = getColumns(host);
            double maxValue = findBestValue(host);
            for (Column column : columns) {
                // An unused host keeps its best column, from which its pricing starts.
                column.age = column.weight > MIN_WEIGHT || column.value == maxValue ? 0 : column.age + 1;
            }
            columns.removeIf(column -> column.age > MAX_COLUMN_AGE && !column.isPermanent);
        }
    }

    /** Adds columns that are within a few temperatures of the best of their host, with {@code stepCount} steps for each host. An overrun skips the remaining hosts. */
    void generateColumns(int stepCount, double temperature, SeededRandom random, WorkBudget budget) {
        BundlePricer pricer =
                new BundlePricer(this, prices.clone(), PAIRS_PER_STEP * stepCount, temperature, random, budget);
        for (int host : hosts) {
            if (budget.isOverrun()) {
                return;
            }
            pricer.searchHost(host, stepCount);
        }
    }

    /** Returns the VMs that could stay at most, if the columns held the best pattern of each host. Items may be left out. */
    double estimateStayCount() {
        double count = 0;
        for (int item : items) {
            count -= Math.min(MAX_PRICE, getPrice(item));
        }
        double[] values = new double[hosts.length];
        int optionalCount = 0;
        for (int host : hosts) {
            double value = 0;
            for (Column column : getColumns(host)) {
                value = Math.max(value, computeValue(column));
            }
            if (restrictions.isRequired(host)) {
                count += value;
            } else {
                values[optionalCount++] = value;
            }
        }
        Arrays.sort(values, 0, optionalCount);
        for (int index = Math.max(0, hosts.length - hostLimit); index < optionalCount; index++) {
            count += values[index];
        }
        return count;
    }

    /** Returns the bound on the moves of the whole instance that the prices would prove if no better column existed. */
    public double estimateBound() {
        return model.migrationInstance.getVms().size() - estimateStayCount();
    }
}
