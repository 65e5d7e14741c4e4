package io.roundpack.packing.beam;

import io.roundpack.packing.lp.HeuristicPricer;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;

/**
 * Column generation for the pattern LP with an entropy term. Its prices are lower for items that have many good patterns,
 * so the patterns of the highest dual value cover all items about evenly. The temperature is lowered until few covers remain;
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
    private static final int MIN_PATTERNS_PER_ITEM = 45;
    private static final int MAX_PATTERNS_PER_ITEM = 150;
    private static final double PATTERN_SURPLUS = 3;
    private static final int PROPAGATION_COUNT = 5;
    private static final int SCALING_SWEEP_COUNT = 2;
    private static final int WALK_MOVE_COUNT = 8;
    private static final int PROPAGATION_WORK_PER_ENTRY = 80;

    private final PackingNode items;
    private final SeededRandom random;
    private final double[] prices;
    private final int patternCount;
    private double temperature;
    private PatternGraph graph;
    private double freeEnergy;

    /** Starts from the columns and prices of {@code start}. Every type of {@code items} must have count 1. */
    public SmoothedLp(PackingNode items, WarmStart start, double temperature, SeededRandom random) {
        this.items = items;
        this.random = random;
        this.temperature = temperature;
        prices = start.copyPrices();
        graph = new PatternGraph(
                start.getColumns().stream().map(WarmStart.Column::pattern).toList(), prices, temperature);
        // Random patterns of k items contain an exact cover from about e^(k - 1) / k patterns per item on.
        double patternSize = prices.length / Math.max(1, start.computeObjective(items));
        double patternsPerItem = PATTERN_SURPLUS * StrictMath.exp(patternSize - 1) / patternSize;
        patternCount = (int)
                (prices.length * Math.max(MIN_PATTERNS_PER_ITEM, Math.min(MAX_PATTERNS_PER_ITEM, patternsPerItem)));
    }

    /** Samples patterns, then adjusts the prices and the temperature, in about {@code work} units. */
    public void runIteration(long work, double maxTemperature, WorkBudget budget) {
        samplePatterns(budget.createSlice(work - (long) PROPAGATION_WORK_PER_ENTRY * graph.entries.length));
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
        graph = new PatternGraph(graph.patterns, prices, temperature);
    }

    private void samplePatterns(WorkBudget budget) {
        PatternSample sample = new PatternSample(patternCount, 1 - MAX_REDUCED_COST * temperature, budget);
        Pattern[] starts = new Pattern[prices.length];
        Arrays.setAll(starts, Pattern::of);
        for (int item = 0; item < starts.length; item++) {
            sample.add(starts[item], prices[item]);
        }
        int[] degrees = new int[prices.length];
        for (Pattern pattern : graph.patterns) {
            double dualValue = 0;
            for (int index = 0; index < pattern.size(); index++) {
                int item = pattern.getType(index);
                dualValue += prices[item];
                if (random.nextInt(++degrees[item]) == 0) {
                    starts[item] = pattern;
                }
            }
            sample.add(pattern, dualValue);
        }
        HeuristicPricer pricer = new HeuristicPricer(items, prices, random, sample);
        long previousOfferCount;
        do {
            previousOfferCount = sample.getOfferCount();
            for (int item = 0; item < starts.length; item++) {
                int anchor = item;
                pricer.walk(starts[item], item, WALK_MOVE_COUNT, 0, budget, pattern -> starts[anchor] = pattern);
            }
        } while (!budget.isExhausted() && sample.getOfferCount() > previousOfferCount);
        graph = new PatternGraph(sample.getPatterns(), prices, temperature);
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
                graph.patterns.stream()
                        .map(pattern -> new WarmStart.Column(pattern, 0))
                        .toList(),
                prices);
    }

    PatternGraph getGraph() {
        return graph;
    }
}
