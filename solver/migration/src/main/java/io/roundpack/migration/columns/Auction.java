package io.roundpack.migration.columns;

import com.google.common.primitives.Doubles;
import io.roundpack.migration.fleet.Fleet;
import io.roundpack.migration.fleet.HostTable;
import io.roundpack.migration.fleet.Indexes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An augmented Lagrangian search for few moves, whose work is linear in the items. Each active host holds one pattern, and
 * the hosts take turns to select their best one at the present prices. So an item may be held by none or by several. Its
 * price follows that, and a penalty on both errors grows until the patterns are a placement. See journal/move-auction.md.
 */
public final class Auction {
    /** Until this share of the budget, the target of the errors falls from a share of the items to a few. */
    private static final double FREEZE_PROGRESS = 0.55;

    private static final double FIRST_ERROR_SHARE = 0.12;
    private static final double LAST_ERROR_COUNT = 5;
    private static final double ERROR_EXPONENT = 1.5;
    /** In moves for an item of the mean size, like the steps of its price. */
    private static final double MIN_PENALTY = 0.08;

    private static final double MAX_PENALTY = 20;
    /** The change of the penalty's logarithm in the whole budget, while the errors are e times their target. */
    private static final double PENALTY_GAIN = 40;

    private static final double MAX_PENALTY_CHANGE = 0.2;
    private static final double FIRST_STEP_SIZE = 0.17;
    private static final double FREEZE_STEP_SIZE = 0.1;
    /** A step is at least this share of the penalty, or no host would react to it in time. */
    private static final double MIN_STEP_SHARE = 0.2;
    /** The gain of the scale of the prices, before and after the freeze. */
    private static final double FIRST_SCALE_GAIN = 8;

    private static final double LAST_SCALE_GAIN = 2;
    /** The change of the reserve's logarithm in the whole budget: up until a draft is complete, and then down. */
    private static final double RESERVE_GROWTH = 5;

    private static final double RESERVE_DECAY = 5;
    /** An item's penalty and step grow with its size to this power, so that the small items settle last. */
    private static final double SIZE_EXPONENT = 0.45;

    private static final double MIN_RELATIVE_SIZE = 0.1;
    private static final double FIRST_MEAN_PRICE = 2;

    /** One sweep in this many searches for patterns. The others select among the known ones. */
    private static final int SWEEPS_PER_SEARCH = 6;

    private static final int PRICING_STEP_COUNT = 36;
    private static final double PRICING_TOLERANCE = 0.1;
    private static final int MAX_COLUMN_COUNT = 18;
    /** A pattern that its host has held within this many sweeps counts one move more against being dropped. */
    private static final int RECENT_SWEEP_COUNT = 30;

    /** After the first sweeps, an inactive host takes part in one search in this many. */
    private static final int INACTIVE_SEARCH_INTERVAL = 4;

    private static final int OPENING_SWEEP_COUNT = 20;
    private static final int HOSTS_PER_EXCHANGE = 100;
    /** In penalties of a host's items: what an inactive host must gain to replace an active one. */
    private static final double EXCHANGE_THRESHOLD = 4;

    /** The completion of patterns that leave more items out rarely succeeds. */
    private static final int MAX_COMPLETED_COUNT = 8;

    private static final double COMPLETION_SHARE = 0.07;
    private static final double MAX_RESERVE = 0.5;

    /**
     * How hard the auction tries to place every item.
     *
     * @param maxMeanPrice in moves, about the most that it pays to place an item of the mean size
     * @param reserveCost the moves that it pays for free capacity, in which the last items find room
     */
    public record Pressure(double maxMeanPrice, double reserveCost) {}

    private final Relaxation relaxation;
    private final HostModel model;
    private final Fleet fleet;
    private final SeededRandom random;
    private final WorkBudget budget;
    private final PriceUpdate priceUpdate;
    /** The hosts in the order of the present sweep. */
    private final int[] hostOrder;
    /** By host. */
    private final int[][] patterns;

    private final int[] stayCounts;
    private final boolean[] isActive;
    /** By item, the active hosts that hold it. */
    private final int[] coverCounts;
    /** By item, what it is worth to a further host: its price, plus the penalty that this saves or less the one that it adds. */
    private final double[] offers;

    private final double[] sizeFactors;
    private double penalty = MIN_PENALTY;
    private int sweep;
    private long completionWork;
    private Draft best;

    /** The auction keeps the number of the active hosts of {@code start} for each cost, and uses only the listed hosts. */
    public Auction(HostModel model, Draft start, SeededRandom random, WorkBudget totalBudget) {
        this.model = model;
        this.random = random;
        budget = totalBudget.createSlice(totalBudget.getRemaining());
        fleet = model.fleet;
        best = start;
        int hostLimit =
                Indexes.findHostLimit(start.activeHosts, fleet.getHosts().getListedCount());
        hostOrder = IntStream.range(0, hostLimit)
                .filter(fleet.getHosts()::acceptsVms)
                .toArray();
        relaxation = new Relaxation(
                model,
                Restrictions.createRoot(fleet),
                IntStream.range(0, fleet.getItemCount()).toArray(),
                hostOrder.clone(),
                start.activeHosts.length);
        patterns = Indexes.groupIndexes(start.hostByItem, hostLimit);
        stayCounts = new int[hostLimit];
        isActive = new boolean[hostLimit];
        coverCounts = new int[fleet.getItemCount()];
        offers = new double[coverCounts.length];
        Arrays.stream(start.activeHosts).forEach(this::toggleHost);
        Arrays.stream(start.activeHosts).forEach(host -> relaxation.addColumn(host, patterns[host]));
        relaxation.addCurrentPatterns();
        sizeFactors = computeSizeFactors();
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

    /** Returns the best draft, which is the start unless it finds a better one. It ends early at {@code moveBound} moved VMs. */
    public Draft findDraft(Pressure pressure, int moveBound) {
        double totalWork = (double) budget.getRemaining();
        double reserveCost = pressure.reserveCost();
        double progress = 0;
        while (!budget.isExhausted() && !(best.isComplete() && best.movedCount <= moveBound)) {
            double opening = Math.min(1, progress / FREEZE_PROGRESS);
            runSweep(opening);
            double stepSize = Math.max(
                    MIN_STEP_SHARE * penalty,
                    FIRST_STEP_SIZE * StrictMath.pow(FREEZE_STEP_SIZE / FIRST_STEP_SIZE, opening));
            double totalPrice = priceUpdate.computeMeanPrice() * coverCounts.length;
            budget.charge(priceUpdate.updatePrices(
                    coverCounts,
                    stepSize,
                    opening < 1 ? FIRST_SCALE_GAIN : LAST_SCALE_GAIN,
                    Math.min(MAX_RESERVE / relaxation.hostLimit, reserveCost / totalPrice),
                    pressure.maxMeanPrice()));
            offerPatterns(opening == 1);
            double elapsed = (double) budget.getUsed() / totalWork - progress;
            progress += elapsed;
            adaptPenalty(opening, elapsed);
            if (opening == 1) {
                reserveCost *= StrictMath.exp(elapsed * (best.isComplete() ? -RESERVE_DECAY : RESERVE_GROWTH));
            }
        }
        if (!best.isComplete()) {
            offerDraft(completeDraft(createPlacement(), listActiveHosts()));
            offerDraft(completeDraft(best.hostByItem.clone(), best.activeHosts));
        }
        return best;
    }

    /** The penalty at which the errors end differs tenfold between fleets, so it follows a target for their number. */
    private void adaptPenalty(double opening, double elapsed) {
        int errorCount = 0;
        for (int count : coverCounts) {
            errorCount += Math.abs(count - 1);
        }
        double firstCount = Math.max(LAST_ERROR_COUNT, FIRST_ERROR_SHARE * coverCounts.length);
        double target = firstCount * StrictMath.pow(LAST_ERROR_COUNT / firstCount, StrictMath.pow(opening, ERROR_EXPONENT));
        double change = PENALTY_GAIN * elapsed * StrictMath.log((errorCount + 1) / (target + 1));
        penalty = Doubles.constrainToRange(
                penalty * StrictMath.exp(Doubles.constrainToRange(change, -MAX_PENALTY_CHANGE, MAX_PENALTY_CHANGE)),
                MIN_PENALTY,
                MIN_PENALTY * StrictMath.pow(MAX_PENALTY / MIN_PENALTY, opening));
    }

    private void runSweep(double opening) {
        for (int item = 0; item < offers.length; item++) {
            offers[item] = relaxation.prices[item] + penalty * sizeFactors[item] * (1 - 2 * coverCounts[item]);
        }
        random.shuffle(hostOrder, hostOrder.length);
        BundlePricer pricer = sweep++ % SWEEPS_PER_SEARCH == 0
                ? new BundlePricer(relaxation, offers, PRICING_TOLERANCE, random, budget)
                : null;
        for (int host : hostOrder) {
            addCover(host, -1);
            rateColumns(host);
            if (pricer != null
                    && (isActive[host]
                            || sweep < OPENING_SWEEP_COUNT
                            || random.nextInt(INACTIVE_SEARCH_INTERVAL) == 0)) {
                pricer.searchHost(host, PRICING_STEP_COUNT);
            }
            selectColumn(host);
            addCover(host, 1);
        }
        if (pricer != null) {
            exchangeHosts(EXCHANGE_THRESHOLD * opening * penalty * offers.length / relaxation.hostLimit);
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
                if (value < worstValue) {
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
        HostTable table = fleet.getHosts();
        return fleet.getInstance().getHostSupply().getCost(table.getType(host));
    }

    private void toggleHost(int host) {
        isActive[host] = !isActive[host];
        for (int item : patterns[host]) {
            coverCounts[item] += isActive[host] ? 1 : -1;
        }
    }

    /** Offers the draft of the present patterns, if it may be the best one. */
    private void offerPatterns(boolean isFrozen) {
        int unplacedCount = 0;
        double unplacedSize = 0;
        for (int item = 0; item < coverCounts.length; item++) {
            if (coverCounts[item] == 0) {
                unplacedCount++;
                unplacedSize += Draft.computeSize(fleet.getInstance(), item);
            }
        }
        int movedCount = fleet.getVms().size();
        for (int host : hostOrder) {
            movedCount -= isActive[host] ? stayCounts[host] : 0;
        }
        if (best.isComplete() && movedCount >= best.movedCount) {
            return;
        }
        if (unplacedCount > 0
                && unplacedCount <= MAX_COMPLETED_COUNT
                && completionWork < COMPLETION_SHARE * (double) budget.getUsed()) {
            long initialWork = budget.getUsed();
            offerDraft(completeDraft(createPlacement(), listActiveHosts()));
            completionWork += budget.getUsed() - initialWork;
        } else if (unplacedCount == 0 || (isFrozen && unplacedSize < best.unplacedSize)) {
            offerDraft(new Draft(fleet, createPlacement(), listActiveHosts()));
        }
    }

    private void offerDraft(Draft draft) {
        budget.charge(10L * coverCounts.length);
        best = Draft.ORDER.compare(draft, best) < 0 ? draft : best;
    }

    private int[] listActiveHosts() {
        return Arrays.stream(relaxation.hosts).filter(host -> isActive[host]).toArray();
    }

    /** An item that several hosts hold goes to its origin if that is among them. */
    private int[] createPlacement() {
        int[] hostByItem = new int[coverCounts.length];
        Arrays.fill(hostByItem, Fleet.NO_HOST);
        for (int host : hostOrder) {
            for (int index = 0; isActive[host] && index < patterns[host].length; index++) {
                int item = patterns[host][index];
                if (hostByItem[item] == Fleet.NO_HOST || fleet.getOrigin(item) == host) {
                    hostByItem[item] = host;
                }
            }
        }
        return hostByItem;
    }

    /** Places the items that {@code hostByItem} leaves out, the most expensive first, as far as there is room. */
    private Draft completeDraft(int[] hostByItem, int[] activeHosts) {
        EjectionChains chains = new EjectionChains(relaxation, activeHosts, hostByItem, budget);
        int failedCount = 0;
        for (int item : IntStream.range(0, hostByItem.length)
                .filter(item -> hostByItem[item] == Fleet.NO_HOST)
                .boxed()
                .sorted(Comparator.comparingDouble(item -> -relaxation.prices[item]))
                .toList()) {
            if (failedCount < MAX_COMPLETED_COUNT && !budget.isOverrun() && !chains.placeItem(item)) {
                failedCount++;
            }
        }
        return new Draft(fleet, hostByItem, activeHosts);
    }
}
