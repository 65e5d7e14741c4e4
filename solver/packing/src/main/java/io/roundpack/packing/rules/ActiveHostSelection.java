package io.roundpack.packing.rules;

import static io.roundpack.packing.rules.RuleModel.NO_HOST;

import io.roundpack.model.HostSupply;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Changes a set of active hosts to a given size. Each row is the demand of a set of items in one dimension, before or after the failure
 * of their largest host. A change keeps the highest utilization of any row low, and the domains balanced.
 */
public final class ActiveHostSelection {
    /** The restrictions with the most items get rows of their own. */
    private static final int MAX_RESTRICTION_COUNT = 8;

    /** The penalty of a row is its utilization to the power of 2 to this number. */
    private static final int SQUARING_COUNT = 4;

    /** Keeps the penalty of a row without hosts finite. */
    private static final double MIN_COVERAGE = 0.01;

    /** The score of a type is multiplied by up to 1 plus this, so that repeated selections differ. */
    private static final double MAX_NOISE = 2;

    private static final int RANDOM_EXCHANGE_PERIOD = 3;

    /** A change compares this many types. */
    private static final int MAX_SAMPLED_TYPE_COUNT = 32;

    private final RuleModel model;
    /** By host type and row: the share of the row's demand that one host covers. */
    private final double[][] shares;

    public ActiveHostSelection(RuleModel model) {
        this.model = model;
        HostSupply supply = model.instance.getHostSupply();
        int[] hostByType = new int[supply.getTypeCount()];
        hostByType[HostSupply.UNLIMITED_TYPE] = model.rules.getListedCount();
        Arrays.stream(model.existingHosts).forEach(host -> hostByType[model.rules.getType(host)] = host);
        int[] itemCounts = new int[supply.getRestrictionCount()];
        IntStream.range(0, model.itemCount).forEach(item -> itemCounts[supply.getRestriction(item)]++);
        List<double[]> rows = new ArrayList<>();
        List<ActiveHost> hosts = Arrays.stream(hostByType)
                .mapToObj(host -> new ActiveHost(model, host))
                .toList();
        addRows(HostSupply.UNRESTRICTED, hosts, rows);
        IntStream.range(1, itemCounts.length)
                .boxed()
                .sorted(Comparator.comparingInt(restriction -> -itemCounts[restriction]))
                .limit(MAX_RESTRICTION_COUNT)
                .forEachOrdered(restriction -> addRows(restriction, hosts, rows));
        shares = new double[hostByType.length][];
        Arrays.setAll(
                shares, type -> rows.stream().mapToDouble(row -> row[type]).toArray());
    }

    /** @param hosts one of each type */
    private void addRows(int restriction, List<ActiveHost> hosts, List<double[]> rows) {
        HostSupply supply = model.instance.getHostSupply();
        double[] demands = new double[model.dimensionCount];
        for (int item = 0; item < model.itemCount; item++) {
            if (restriction == HostSupply.UNRESTRICTED || supply.getRestriction(item) == restriction) {
                Vectors.addToTotals(demands, model.demands[item]);
            }
        }
        for (int dimension = 0; dimension < demands.length; dimension++) {
            double[] row = new double[hosts.size()];
            double[] restartRow = new double[hosts.size()];
            double maxCapacity = 0;
            for (ActiveHost host : hosts) {
                if (supply.isTypeAllowed(restriction, host.type)) {
                    row[host.type] = (double) host.capacities[dimension];
                    restartRow[host.type] = (double) host.restartCapacities[dimension];
                    maxCapacity = Math.max(maxCapacity, model.isAdded(host.index) ? 0 : restartRow[host.type]);
                }
            }
            if (demands[dimension] > 0) {
                rows.add(divideRow(row, demands[dimension]));
                if (model.rules.toleratesFailure()) {
                    rows.add(divideRow(restartRow, demands[dimension] + maxCapacity));
                }
            }
        }
    }

    private static double[] divideRow(double[] row, double divisor) {
        return Arrays.stream(row).map(value -> value / divisor).toArray();
    }

    /**
     * Returns as many hosts as {@code maxObjective} allows, and at least the required ones. It adds a host only to all existing ones.
     *
     * @param hosts the set to change
     * @param hostByItem the hosts with the least load leave first
     * @param exchangeCount the further hosts that leave and are replaced
     */
    public int[] selectHosts(
            int[] hosts,
            int[] hostByItem,
            int maxObjective,
            int exchangeCount,
            SeededRandom random,
            WorkBudget budget) {
        int existingCost = Arrays.stream(model.existingHosts).map(this::getCost).sum();
        int addedCount = (maxObjective - existingCost) / getCost(model.rules.getListedCount());
        double[] loads = new double[Arrays.stream(hosts).reduce(model.rules.getListedCount(), Math::max) + 1];
        for (int item = 0; item < model.itemCount; item++) {
            if (hostByItem[item] != NO_HOST && hostByItem[item] < loads.length) {
                loads[hostByItem[item]] += model.sizes[item];
            }
        }
        if (addedCount > 0) {
            IntStream addedHosts = Arrays.stream(hosts)
                    .filter(model::isAdded)
                    .boxed()
                    .sorted(Comparator.comparingDouble(host -> -loads[host]))
                    .mapToInt(Integer::intValue);
            IntStream candidates = IntStream.concat(
                    addedHosts,
                    IntStream.range(model.rules.getListedCount(), model.rules.getListedCount() + addedCount));
            return IntStream.concat(
                            Arrays.stream(model.existingHosts),
                            candidates.distinct().limit(addedCount))
                    .toArray();
        }
        Selection selection = new Selection(hosts, loads, random, budget);
        while (selection.objective > maxObjective && selection.changeHost(-1, Integer.MAX_VALUE)) {
            WorkBudget.checkInterrupt();
        }
        selection.isRandom = exchangeCount > 0 && random.nextInt(RANDOM_EXCHANGE_PERIOD) == 0;
        for (int count = 0; count < exchangeCount && selection.changeHost(-1, Integer.MAX_VALUE); count++) {
            WorkBudget.checkInterrupt();
        }
        while (selection.objective < maxObjective && selection.changeHost(1, maxObjective - selection.objective)) {
            WorkBudget.checkInterrupt();
        }
        return selection.active.stream().toArray();
    }

    private int getCost(int host) {
        return model.instance.getHostSupply().getCost(model.rules.getType(host));
    }

    /** A set of existing hosts. */
    private final class Selection {
        final BitSet active = new BitSet();
        int objective;
        /** The rows know neither groups nor single items, so some exchanges ignore them. */
        boolean isRandom;

        private final double[] coverages = new double[shares[0].length];
        private final int[] countByDomain = new int[model.rules.getDomainCount()];
        private final double[] loads;
        private final SeededRandom random;
        private final WorkBudget budget;

        Selection(int[] hosts, double[] loads, SeededRandom random, WorkBudget budget) {
            this.loads = loads;
            this.random = random;
            this.budget = budget;
            IntStream.concat(
                            Arrays.stream(hosts),
                            Arrays.stream(model.existingHosts).filter(model::isRequired))
                    .filter(host -> !model.isAdded(host))
                    .distinct()
                    .forEach(host -> applyChange(host, 1));
        }

        /** Adds a host of at most {@code maxCost} if {@code sign} is 1, and removes one if it is -1. Returns false if there is none. */
        boolean changeHost(int sign, int maxCost) {
            double[] scoreByType = new double[shares.length];
            Arrays.fill(scoreByType, Double.NaN);
            double penalty = computePenalty(0, 0);
            int bestHost = NO_HOST;
            double bestPriority = 0;
            int sampledCount = 0;
            double noise = MAX_NOISE * random.nextDouble() * random.nextDouble();
            int offset = random.nextInt(Math.max(1, model.existingHosts.length));
            for (int index = 0; index < model.existingHosts.length; index++) {
                int host = model.existingHosts[(offset + index) % model.existingHosts.length];
                int type = model.rules.getType(host);
                if (active.get(host) == (sign > 0) || model.isRequired(host) || getCost(host) > maxCost) {
                    continue;
                }
                if (Double.isNaN(scoreByType[type])) {
                    scoreByType[type] = sampledCount++ < MAX_SAMPLED_TYPE_COUNT
                            ? computeScore(host, sign, penalty, noise)
                            : Double.POSITIVE_INFINITY;
                }
                double priority = computePriority(host, sign);
                double bestScore =
                        bestHost == NO_HOST ? Double.POSITIVE_INFINITY : scoreByType[model.rules.getType(bestHost)];
                if (bestHost == NO_HOST
                        || scoreByType[type] < bestScore
                        || (scoreByType[type] == bestScore && priority > bestPriority)) {
                    bestHost = host;
                    bestPriority = priority;
                }
            }
            budget.charge(15L * model.existingHosts.length
                    + 6L * coverages.length * Math.min(sampledCount, MAX_SAMPLED_TYPE_COUNT));
            if (bestHost != NO_HOST) {
                applyChange(bestHost, sign);
            }
            return bestHost != NO_HOST;
        }

        /** Returns the change in {@code penalty} for each unit of cost, or else a random number. */
        private double computeScore(int host, int sign, double penalty, double noise) {
            return isRandom
                    ? random.nextDouble()
                    : (computePenalty(model.rules.getType(host), sign) - penalty)
                            / getCost(host)
                            * (1 + noise * random.nextDouble());
        }

        /** Ranks the hosts of one type. */
        private double computePriority(int host, int sign) {
            if (isRandom) {
                return random.nextDouble();
            }
            double domainSize = countByDomain[model.rules.getDomain(host)] + 2 * random.nextDouble();
            return sign > 0 ? (model.isOccupied(host) ? 2 : 0) - domainSize : domainSize / (1 + loads[host]);
        }

        private double computePenalty(int type, int sign) {
            double penalty = 0;
            for (int row = 0; row < coverages.length; row++) {
                double utilization = 1 / Math.max(MIN_COVERAGE, coverages[row] + sign * shares[type][row]);
                for (int count = 0; count < SQUARING_COUNT; count++) {
                    utilization *= utilization;
                }
                penalty += utilization;
            }
            return penalty;
        }

        private void applyChange(int host, int sign) {
            active.set(host, sign > 0);
            objective += sign * getCost(host);
            countByDomain[model.rules.getDomain(host)] += sign;
            double[] hostShares = shares[model.rules.getType(host)];
            for (int row = 0; row < coverages.length; row++) {
                coverages[row] += sign * hostShares[row];
            }
        }
    }
}
