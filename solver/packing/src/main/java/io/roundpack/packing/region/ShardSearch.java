package io.roundpack.packing.region;

import com.google.common.primitives.Doubles;
import io.roundpack.model.HostSupply;
import io.roundpack.packing.dive.PacedDive;
import io.roundpack.packing.hosts.HostCountSearch;
import io.roundpack.packing.local.LocalSearch;
import io.roundpack.packing.local.NearSearch;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.StayRows;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.AvailableHosts;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.node.VolumeBound;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Places the items of one shard anew, and prices them. A new placement with as many hosts replaces the old one too: a dive leaves
 * the fraction of a host that it has gained in its last hosts, whose waste then takes them to a shard with those of other dives.
 * If moves have a cost, that fraction must be worth them.
 */
final class ShardSearch {
    /** From this number of items per host on, local search beats the LP. */
    static final double MIN_LOCAL_SEARCH_PATTERN_SIZE = 14;

    /** From this number of dimensions on, as with samples, it does so at any number of items per host. */
    private static final int MIN_LOCAL_SEARCH_DIMENSION_COUNT = 24;

    /** With less, as before a deadline, the LP is too rough for a dive. */
    private static final long MIN_LP_WORK_PER_TYPE = 60_000;

    private static final double REMOVAL_BUDGET_SHARE = 0.1;
    /** A shard that moves more of its items has been filled, and has nothing to lose by another fill. */
    private static final double MAX_NEAR_MOVE_SHARE = 0.8;

    private static final double NEAR_REMOVAL_BUDGET_SHARE = 0.8;
    private static final double DENSE_REMOVAL_BUDGET_SHARE = 0.2;
    private static final double LP_BUDGET_SHARE = 0.35;
    private static final double COLD_STEP_SIZE = 0.5;
    private static final double WARM_STEP_SIZE = 0.05;

    /** The prices of earlier shards count as this many iterations. */
    private static final int WARM_ITERATION_COUNT = 90;

    private static final int COLUMNS_PER_TYPE = 8;

    /** In hosts. Less waste does not take a host to the shards that collect it. */
    private static final double MIN_COLLECTED_WASTE = 0.1;

    /** Without an LP, the price of a dimension grows with this power of its total demand. */
    private static final int VOLUME_EXPONENT = 16;

    private final PackingNode node;
    private final @Nullable StayRows stays;
    private final SeededRandom random;
    private List<Pattern> hosts;
    private double[] prices;
    private double[] thresholds;
    private double estimate;

    /**
     * @param start a feasible placement of {@code root}
     * @param stays null if moves are free
     */
    ShardSearch(PackingNode root, List<Pattern> start, @Nullable StayRows stays, SeededRandom random) {
        this.stays = stays;
        boolean addsHosts =
                root.hasHostTypes() && start.stream().anyMatch(host -> host.getHostType() == HostSupply.UNLIMITED_TYPE);
        node = addsHosts ? root.withHosts(root.getHosts().allowAddedHosts()) : root;
        this.random = random;
        hosts = start;
        prices = new double[node.getTypeCount()];
        thresholds = new double[node.getHosts().getTypeCount()];
    }

    /** @param startPrices by type, or empty */
    void searchPlacement(double[] startPrices, WorkBudget budget) {
        if (isDense()
                || node.getDimensionCount() >= MIN_LOCAL_SEARCH_DIMENSION_COUNT
                || budget.getRemaining() < MIN_LP_WORK_PER_TYPE * node.getTypeCount()) {
            runLocalSearch(budget);
            computeVolumePrices();
            return;
        }
        removeAddedHosts(budget);
        WarmStart solution = solveLp(startPrices, budget.createSlice((long) (LP_BUDGET_SHARE * budget.getRemaining())));
        prices = solution.copyPrices();
        thresholds = solution.copyThresholds();
        List<Pattern> candidate = PacedDive.findPlacement(node, solution, stays, random, budget);
        if (stays == null) {
            offerPlacement(candidate);
            estimate = solution.computeObjective(node);
            return;
        }
        if (computeObjective(candidate) < computeObjective(hosts)
                || computeScore(candidate, stays) < computeScore(hosts, stays)) {
            offerPlacement(candidate);
        }
        estimate = computeScore(hosts, stays);
    }

    /** Returns the cost of the moves of {@code patterns}, less the waste that a later shard can collect, in hosts. */
    private double computeScore(List<Pattern> patterns, StayRows rows) {
        return rows.getMoveCost() * rows.countMoves(patterns)
                - patterns.stream()
                        .mapToDouble(this::computeWaste)
                        .filter(waste -> waste > MIN_COLLECTED_WASTE)
                        .reduce(0, Double::sum);
    }

    /** The LP prices an added host like any other, so a dive keeps it, although it makes all existing hosts count. */
    private void removeAddedHosts(WorkBudget budget) {
        int existingCost = node.getHosts().getSupply().getExistingCost();
        if (node.hasHostTypes()
                && existingCost > 0
                && computeObjective(hosts) > existingCost
                && computeVolumeBound() <= existingCost) {
            offerPlacement(LocalSearch.removeHosts(node, hosts, existingCost, random, budget.createSlice((long)
                    (REMOVAL_BUDGET_SHARE * budget.getRemaining()))));
        }
    }

    private void offerPlacement(List<Pattern> candidate) {
        if (computeObjective(candidate) <= computeObjective(hosts)) {
            hosts = candidate;
        }
    }

    private int computeObjective(List<Pattern> patterns) {
        AvailableHosts available = node.getHosts();
        return available.getSupply().computeObjective(available.countByType(patterns));
    }

    /** The overload search spreads the free room over all hosts. Once no host can be saved, a fill collects it in a few. */
    private void runLocalSearch(WorkBudget budget) {
        int lowerBound = computeVolumeBound();
        if (stays != null && runNearSearch(Math.max(1, lowerBound), stays, budget)) {
            return;
        }
        LocalSearch.reduceHosts(node, hosts, lowerBound, random.nextLong(), budget)
                .ifPresent(this::offerPlacement);
        if (!budget.isExhausted()) {
            // A target that cannot be reached makes the fill waste nothing before its last hosts.
            offerPlacement(LocalSearch.fillHosts(node, Math.max(1, lowerBound - 1), random, budget));
        }
    }

    /**
     * Returns whether a search with a cost for moves has settled the shard. A dense one must reach {@code lowerBound}, since a fill,
     * which moves every item, may otherwise need fewer hosts. See journal/near-incumbents.md.
     */
    private boolean runNearSearch(int lowerBound, StayRows rows, WorkBudget budget) {
        if (rows.countMoves(hosts) > MAX_NEAR_MOVE_SHARE * node.countItems()) {
            return false;
        }
        boolean isDense = isDense();
        NearSearch search = new NearSearch(node, rows.getOrigins(), random);
        double share = isDense ? DENSE_REMOVAL_BUDGET_SHARE : NEAR_REMOVAL_BUDGET_SHARE;
        offerPlacement(
                search.removeHosts(hosts, lowerBound, budget.createSlice((long) (share * budget.getRemaining()))));
        if (isDense && computeObjective(hosts) > lowerBound) {
            return false;
        }
        offerPlacement(search.drainHost(hosts, budget));
        return true;
    }

    /** The current hosts may be half empty, so a search from them counts the hosts that the items need. */
    private boolean isDense() {
        double maxHostCount = node.countItems() / MIN_LOCAL_SEARCH_PATTERN_SIZE;
        return hosts.size() <= maxHostCount
                || (stays != null
                        && hosts.size() <= 2 * maxHostCount
                        && computeVolumeBound()
                                <= maxHostCount * node.getHosts().getSupply().getMeanCost());
    }

    private int computeVolumeBound() {
        int bound = VolumeBound.createCertificate(node).getBound();
        return node.hasHostTypes()
                ? new HostCountSearch(node, List.of(), new WorkBudget(Long.MAX_VALUE))
                        .findHighestBound(bound, computeObjective(hosts))
                        .map(BoundCertificate::getBound)
                        .orElse(bound)
                : bound;
    }

    void computeVolumePrices() {
        double[] volumes = node.computeVolumes();
        double maxVolume = Math.max(Double.MIN_NORMAL, Doubles.max(volumes));
        double[] weights = Arrays.stream(volumes)
                .map(volume -> StrictMath.pow(volume / maxVolume, VOLUME_EXPONENT))
                .toArray();
        double totalWeight = Math.max(1, Arrays.stream(weights).reduce(0, Double::sum));
        for (int dimension = 0; dimension < weights.length; dimension++) {
            double weight = weights[dimension] / totalWeight / node.getCapacity(dimension);
            for (int type = 0; type < prices.length; type++) {
                prices[type] += weight * node.getDemand(type, dimension);
            }
            for (int hostType = 0; hostType < thresholds.length; hostType++) {
                thresholds[hostType] += weight * node.getHostCapacity(hostType, dimension);
            }
        }
    }

    private WarmStart solveLp(double[] startPrices, WorkBudget budget) {
        boolean isWarm = startPrices.length > 0;
        WarmStart start = isWarm
                ? WarmStart.createFromPlacement(node, hosts, startPrices)
                : WarmStart.createCold(node)
                        .withColumns(hosts.stream()
                                .map(host -> new WarmStart.Column(host, 1))
                                .toList());
        ColumnGeneration lp = new ColumnGeneration(node, start, stays, random);
        lp.runIterations(isWarm ? WARM_STEP_SIZE : COLD_STEP_SIZE, isWarm ? WARM_ITERATION_COUNT : 0, budget);
        return lp.createSnapshot(COLUMNS_PER_TYPE);
    }

    /** Returns the best placement, which has no empty host. */
    List<Pattern> getHosts() {
        return hosts;
    }

    double getPrice(int type) {
        return prices[type];
    }

    double computeWaste(Pattern host) {
        return thresholds[host.getHostType()]
                - host.sumPrices(prices)
                - (stays == null ? 0 : stays.computeNetBonus(host));
    }

    double getEstimate() {
        return estimate;
    }
}
