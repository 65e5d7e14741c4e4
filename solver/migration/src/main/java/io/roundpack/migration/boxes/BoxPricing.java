package io.roundpack.migration.boxes;

import static io.roundpack.migration.boxes.HostValuation.STAY_PRICE;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.ImmutableLongArray;
import io.roundpack.migration.instance.HostTable;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.moves.MovePrices;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds boxes and their prices for a bound on moves. Each step values a sample of the hosts, and raises the price of the boxes
 * of which more copies move than find room. Every few steps it adds such boxes. See journal/move-boxes.md.
 */
public final class BoxPricing {
    private static final int MAX_BOX_COUNT = 96;
    private static final int NEW_BOX_COUNT = 16;
    private static final int STEPS_PER_SEPARATION = 10;
    /** From this share of the budget on, the boxes stay and their prices settle. */
    private static final double LAST_SEPARATION_PROGRESS = 0.8;

    private static final int MAX_STEP_COUNT = 400;
    private static final int SAMPLE_SIZE = 3000;

    /** In moves for a typical item that holds the box. A step also grows with the price. */
    private static final double FIRST_STEP_SIZE = 0.04;

    private static final double LAST_STEP_SIZE = 0.002;
    private static final double PRICE_GAIN = 3;
    private static final double MOMENTUM = 0.7;
    private static final double VARIANCE_DECAY = 0.95;
    /** In moves for the copies of one box in a host. All boxes together then fit an int. */
    private static final double MAX_HOST_VALUE = 1000;

    private static final long WORK_PER_HOST = 400;

    /** A box, with the moving averages of the surplus of its copies. */
    private static final class PricedBox {
        final long[] sizes;
        final double unit;
        /** In moves. */
        double price;

        double mean;
        double variance;
        double varianceWeight;

        PricedBox(BoxSeparation.Candidate candidate) {
            sizes = candidate.sizes();
            unit = 1 / candidate.meanCount();
        }
    }

    /** A valued host, with the own items that leave it and the capacity that the others leave. */
    private record Valuation(
            int host, double valuePerCost, long value, long ownValue, int[] leavingItems, long[] residual) {}

    private final BoxModel model;
    private final HostTable table;
    private final int hostCount;
    private final int moveLimit;
    private final SeededRandom random;
    private final WorkBudget budget;
    /** The listed hosts that accept VMs, of which the first are the sample. */
    private final int[] hosts;
    /** The items that can stay nowhere. */
    private final int[] homelessItems;

    private final long listedCost;
    private final List<PricedBox> pricedBoxes = new ArrayList<>();
    /** The demands that have moved since the last separation, and the capacities that were left for them. */
    private final Multiset<ImmutableLongArray> movedDemands = LinkedHashMultiset.create();

    private final Multiset<ImmutableLongArray> residuals = LinkedHashMultiset.create();
    private Boxes boxes;
    private int[] surpluses = {};

    /** The prices are for {@code hostCount} hosts, or for the fewest above that which {@code moveLimit} moves reach. */
    public BoxPricing(
            MigrationInstance migrationInstance, int hostCount, int moveLimit, SeededRandom random, WorkBudget budget) {
        this.hostCount = hostCount;
        this.moveLimit = moveLimit;
        this.random = random;
        this.budget = budget;
        model = new BoxModel(migrationInstance);
        table = migrationInstance.getHosts();
        hosts = IntStream.range(0, table.getListedCount())
                .filter(table::acceptsVms)
                .toArray();
        boolean[] hasHost = new boolean[migrationInstance.getItemCount()];
        Arrays.stream(model.ownItems).flatMapToInt(Arrays::stream).forEach(item -> hasHost[item] = true);
        homelessItems = IntStream.range(0, hasHost.length)
                .filter(item -> !hasHost[item])
                .toArray();
        listedCost = Arrays.stream(hosts).mapToLong(table::getCost).sum();
        boxes = new Boxes(List.of(), model.dimensions.length);
    }

    /** Uses up about the budget, and then proves the value of every host. */
    public MovePrices computeLeaf() {
        double totalWork = (double) budget.getRemaining();
        for (int step = 0, unusedCount = 0; step < MAX_STEP_COUNT && !budget.isExhausted(); step++) {
            double progress = Math.max((double) step / MAX_STEP_COUNT, 1 - (double) budget.getRemaining() / totalWork);
            countSurpluses();
            updatePrices(FIRST_STEP_SIZE * StrictMath.pow(LAST_STEP_SIZE / FIRST_STEP_SIZE, progress));
            unusedCount++;
            if (step % STEPS_PER_SEPARATION == 0) {
                if (progress < LAST_SEPARATION_PROGRESS && !movedDemands.isEmpty()) {
                    replaceBoxes(unusedCount);
                }
                movedDemands.clear();
                residuals.clear();
                unusedCount = 0;
            }
        }
        return BoxLeaves.createLeaf(
                model, pricedBoxes.stream().map(box -> box.sizes).toList(), scalePrices(), budget);
    }

    private int[] scalePrices() {
        int[] prices = new int[Boxes.padLength(pricedBoxes.size())];
        for (int box = 0; box < pricedBoxes.size(); box++) {
            prices[box] = (int) (STAY_PRICE * pricedBoxes.get(box).price);
        }
        return prices;
    }

    /** Solves the relaxation for a sample at the present prices. The surpluses are the gradient of its bound. */
    private void countSurpluses() {
        int[] prices = scalePrices();
        Boxes present = boxes;
        HostValuation valuation = new HostValuation(model, quantities -> present.computeValue(quantities, prices));
        int sampleSize = Math.min(SAMPLE_SIZE, hosts.length);
        double share = hosts.length == 0 ? 1 : (double) sampleSize / hosts.length;
        random.shuffle(hosts, hosts.length);
        surpluses = new int[prices.length];
        List<Valuation> sample = new ArrayList<>();
        double bound = 0;
        for (int index = 0; index < sampleSize; index++) {
            sample.add(valueHost(valuation, hosts[index]));
            bound += (double) (sample.get(index).ownValue - sample.get(index).value);
        }
        for (int item : homelessItems) {
            if (random.nextDouble() < share) {
                bound += (double) (present.computeValue(model.demands[item], prices) + STAY_PRICE);
                addPoint(model.demands[item], 1);
            }
        }
        sample.sort(Comparator.comparingDouble(Valuation::valuePerCost));
        double spareCost = share * (double) (listedCost - hostCount);
        // Random rounding makes the gradient right on average.
        double rounding = random.nextDouble();
        for (double addedCount = -spareCost / table.getCost(table.getListedCount());
                addedCount > rounding;
                addedCount--) {
            addPoint(model.maxCapacities, -1);
        }
        for (Valuation host : sample) {
            int cost = table.getCost(host.host);
            boolean isEmptied = Double.isFinite(host.valuePerCost)
                    && spareCost > rounding * cost
                    && bound + rounding * (double) host.value <= share * moveLimit * STAY_PRICE;
            spareCost = isEmptied ? spareCost - cost : 0;
            bound += isEmptied ? (double) host.value : 0;
            for (int item : isEmptied ? model.ownItems[host.host] : host.leavingItems) {
                addPoint(model.demands[item], 1);
            }
            if (!isEmptied) {
                addPoint(host.residual, -1);
            }
        }
        budget.charge(valuation.callCount * present.estimateWork() + WORK_PER_HOST * sampleSize + 10L * hosts.length);
    }

    private Valuation valueHost(HostValuation valuation, int host) {
        long value = valuation.computeValue(host);
        int[] leavingItems = new int[valuation.items.length];
        int count = 0;
        // An undecided item is part of the residual.
        for (int position = 0; position < leavingItems.length; position++) {
            if (position >= valuation.decidedCount || !valuation.bestStays[position]) {
                leavingItems[count++] = valuation.items[position];
            }
        }
        return new Valuation(
                host,
                model.restrictions.isRequired(host) ? Double.POSITIVE_INFINITY : (double) value / table.getCost(host),
                value,
                valuation.ownValue,
                Arrays.copyOf(leavingItems, count),
                valuation.bestResidual.clone());
    }

    private void addPoint(long[] quantities, int sign) {
        boxes.addCopies(quantities, sign, surpluses);
        (sign > 0 ? movedDemands : residuals).add(ImmutableLongArray.copyOf(quantities));
        budget.charge(100 + boxes.estimateWork());
    }

    /** Each box has its own scale, the root of the mean square of its surplus. */
    private void updatePrices(double stepSize) {
        for (int index = 0; index < pricedBoxes.size(); index++) {
            PricedBox box = pricedBoxes.get(index);
            double surplus = surpluses[index];
            box.mean += (1 - MOMENTUM) * (surplus - box.mean);
            box.variance += (1 - VARIANCE_DECAY) * (surplus * surplus - box.variance);
            box.varianceWeight += (1 - VARIANCE_DECAY) * (1 - box.varianceWeight);
            double direction = box.mean / Math.sqrt(Double.MIN_NORMAL + box.variance / box.varianceWeight);
            box.price = Doubles.constrainToRange(
                    box.price + stepSize * (box.unit + PRICE_GAIN * box.price) * direction,
                    0,
                    MAX_HOST_VALUE / Math.max(1, BoxLeaves.countCopies(box.sizes, model.maxCapacities)));
        }
    }

    private void replaceBoxes(int stepCount) {
        pricedBoxes.removeIf(box -> box.price == 0);
        pricedBoxes.sort(Comparator.comparingDouble(box -> -box.price / box.unit));
        pricedBoxes
                .subList(Math.min(pricedBoxes.size(), MAX_BOX_COUNT - NEW_BOX_COUNT), pricedBoxes.size())
                .clear();
        BoxSeparation separation = new BoxSeparation(model, movedDemands, residuals, stepCount, random, budget);
        List<Double> scores = new ArrayList<>();
        for (int attempt = 0; attempt < 2 * NEW_BOX_COUNT && scores.size() < NEW_BOX_COUNT; attempt++) {
            separation.findBox().filter(box -> !scores.contains(box.score())).ifPresent(box -> {
                scores.add(box.score());
                pricedBoxes.add(new PricedBox(box));
            });
        }
        boxes = new Boxes(pricedBoxes.stream().map(box -> box.sizes).toList(), model.dimensions.length);
    }
}
