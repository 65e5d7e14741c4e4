package io.roundpack.packing.beam;

import io.roundpack.packing.lp.HeuristicPricer;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;

/**
 * Column generation for the pattern LP with an entropy term. Its prices are lower for items that have many good loads,
 * so the loads of the highest worth cover all items about evenly. The temperature is lowered until few covers remain;
 * the free energy then estimates the host count of the best cover, with the loss to integrality that the LP ignores.
 */
public final class SmoothedLp {
    private static final double TARGET_ENTROPY_PER_ITEM = 0.06;
    /** Equally good covers keep the entropy high at any temperature, and a lower one would starve the sample. */
    private static final double MIN_TEMPERATURE = 0.001;

    private static final double TEMPERATURE_GAIN = 1.5;
    private static final double MAX_LOG_TEMPERATURE_CHANGE = 0.4;
    /** In units of the temperature, like {@link #MAX_PRICE_CHANGE}. */
    private static final double MAX_REDUCED_COST = 14;

    private static final double MAX_PRICE_CHANGE = 3;
    private static final int MIN_LOADS_PER_ITEM = 45;
    private static final int MAX_LOADS_PER_ITEM = 150;
    private static final double LOAD_SURPLUS = 3;
    private static final int PROPAGATION_COUNT = 5;
    private static final int SCALING_SWEEP_COUNT = 2;
    private static final int WALK_MOVE_COUNT = 8;
    private static final int PROPAGATION_WORK_PER_ENTRY = 80;

    private final PackingNode items;
    private final SeededRandom random;
    private final double[] prices;
    private final int loadCount;
    private double temperature;
    private LoadGraph graph;
    private double freeEnergy;

    /** Starts from the columns and prices of {@code start}. Every type of {@code items} must have count 1. */
    public SmoothedLp(PackingNode items, WarmStart start, double temperature, SeededRandom random) {
        this.items = items;
        this.random = random;
        this.temperature = temperature;
        prices = start.copyPrices();
        graph = new LoadGraph(
                start.getColumns().stream().map(WarmStart.Column::pattern).toList(), prices, temperature);
        // Random loads of k items contain an exact cover from about e^(k - 1) / k loads per item on.
        double loadSize = prices.length / Math.max(1, start.computeObjective(items));
        double loadsPerItem = LOAD_SURPLUS * StrictMath.exp(loadSize - 1) / loadSize;
        loadCount = (int) (prices.length * Math.max(MIN_LOADS_PER_ITEM, Math.min(MAX_LOADS_PER_ITEM, loadsPerItem)));
    }

    /** Samples loads, then adjusts the prices and the temperature, in about {@code work} units. */
    public void runIteration(long work, double maxTemperature, WorkBudget budget) {
        sampleLoads(budget.createSlice(work - (long) PROPAGATION_WORK_PER_ENTRY * graph.entries.length));
        Beliefs beliefs = new Beliefs(graph);
        Beliefs.Workspace workspace = new Beliefs.Workspace(graph);
        for (int count = 0; count < PROPAGATION_COUNT; count++) {
            beliefs.propagateMessages(SCALING_SWEEP_COUNT, 0, workspace, budget);
        }
        double totalPrice = 0;
        for (int item = 0; item < prices.length; item++) {
            totalPrice += prices[item];
            double change = clampMagnitude(-StrictMath.log(beliefs.getSum(item)), MAX_PRICE_CHANGE);
            prices[item] = Math.max(1e-9, prices[item] + temperature * change);
        }
        for (int count = 0; count < PROPAGATION_COUNT; count++) {
            beliefs.propagateMessages(SCALING_SWEEP_COUNT, 1, workspace, budget);
        }
        double logWeight = beliefs.computeLogWeight(budget);
        freeEnergy = totalPrice - temperature * logWeight;
        double entropyShortage = TARGET_ENTROPY_PER_ITEM - (logWeight + beliefs.computeScaledCost()) / prices.length;
        double factor = StrictMath.exp(clampMagnitude(TEMPERATURE_GAIN * entropyShortage, MAX_LOG_TEMPERATURE_CHANGE));
        temperature = Math.max(MIN_TEMPERATURE, Math.min(maxTemperature, temperature * factor));
        graph = new LoadGraph(graph.loads, prices, temperature);
    }

    private void sampleLoads(WorkBudget budget) {
        LoadSample sample = new LoadSample(loadCount, 1 - MAX_REDUCED_COST * temperature, budget);
        Pattern[] starts = new Pattern[prices.length];
        Arrays.setAll(starts, Pattern::of);
        for (int item = 0; item < starts.length; item++) {
            sample.add(starts[item], prices[item]);
        }
        int[] degrees = new int[prices.length];
        for (Pattern load : graph.loads) {
            double worth = 0;
            for (int index = 0; index < load.size(); index++) {
                int item = load.getType(index);
                worth += prices[item];
                if (random.nextInt(++degrees[item]) == 0) {
                    starts[item] = load;
                }
            }
            sample.add(load, worth);
        }
        HeuristicPricer pricer = new HeuristicPricer(items, prices, random, sample);
        long previousOfferCount;
        do {
            previousOfferCount = sample.getOfferCount();
            for (int item = 0; item < starts.length; item++) {
                int anchor = item;
                pricer.walk(starts[item], item, WALK_MOVE_COUNT, 0, budget, load -> starts[anchor] = load);
            }
        } while (!budget.isExhausted() && sample.getOfferCount() > previousOfferCount);
        graph = new LoadGraph(sample.getLoads(), prices, temperature);
    }

    private static double clampMagnitude(double value, double limit) {
        return Math.max(-limit, Math.min(limit, value));
    }

    public double getFreeEnergy() {
        return freeEnergy;
    }

    public double getTemperature() {
        return temperature;
    }

    public WarmStart createSnapshot() {
        return new WarmStart(
                graph.loads.stream().map(load -> new WarmStart.Column(load, 0)).toList(), prices);
    }

    LoadGraph getGraph() {
        return graph;
    }
}
