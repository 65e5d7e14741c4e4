package io.roundpack.migration.limit;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.roundpack.migration.columns.Column;
import io.roundpack.migration.columns.ColumnGeneration;
import io.roundpack.migration.columns.Drafts;
import io.roundpack.migration.columns.HostModel;
import io.roundpack.migration.columns.PriceAveraging;
import io.roundpack.migration.columns.Relaxation;
import io.roundpack.migration.columns.Restrictions;
import io.roundpack.migration.instance.HostTable;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Selects the hosts that a number of moves can empty. Prices for the items give each host a value, which is what emptying it adds
 * to the moves. The moves are convex in the emptied hosts, so alternating between prices and hosts is Newton's method. See
 * journal/move-limit.md.
 */
public final class LimitPrices {
    /** The shares of the budget. */
    private static final double[] STEP_SHARES = {0.2, 0.3, 0.5};
    /** Without prices, each item seems to find room at once, so the first step aims at this share of the optional moves. */
    private static final double FIRST_AIM_SHARE = 0.6;

    /** In hosts, for each host's load that cannot stay. */
    private static final double ADDED_HOST_FACTOR = 2;

    /** A step on more hosts that moves this many times as much is discarded. */
    private static final double DIVERGENCE_RATIO = 1.3;

    private static final double AVERAGING_SHARE = 0.65;
    /** In moves. Lower prices are mostly noise, and each hole would collect them. */
    private static final double MIN_PROOF_PRICE = 0.08;

    private final HostModel model;
    private final MigrationInstance migrationInstance;
    private final HostTable table;
    private final Restrictions restrictions;
    private final int minObjective;
    /** By host: the prices of its best known pattern, plus the VMs of it that stay. */
    private final double[] values;

    /** The VMs that move if every host stays on, extrapolated from the last step. */
    private double baseMoveCount;

    /** @param minObjective no selection has less */
    public LimitPrices(HostModel model, int minObjective) {
        this.model = model;
        this.minObjective = minObjective;
        migrationInstance = model.migrationInstance;
        table = migrationInstance.getHosts();
        restrictions = Restrictions.createRoot(migrationInstance);
        values = new double[countCandidateHosts(migrationInstance)];
        Arrays.setAll(values, host -> IntStream.of(model.getStayCounts(host)).sum());
        baseMoveCount =
                migrationInstance.getVms().size() - Arrays.stream(values).sum();
    }

    /** Returns the hosts among which to select: the listed ones, and where hosts may be added, enough new ones for the overloads. */
    public static int countCandidateHosts(MigrationInstance migrationInstance) {
        HostTable table = migrationInstance.getHosts();
        if (table.hasTypes() || migrationInstance.getRecord().getGoal().hasExistingHostLimit()) {
            return table.getListedCount();
        }
        return table.getListedCount()
                + (int) Math.ceil(ADDED_HOST_FACTOR * Drafts.keepAllItems(migrationInstance).unplacedSize);
    }

    /** Converges the prices for the hosts that {@code moveCount} moves leave, and returns their relaxation. */
    public Relaxation computePrices(int moveCount, SeededRandom random, WorkBudget budget) {
        double work = (double) budget.getRemaining();
        Relaxation relaxation = new Relaxation(model, restrictions, 1);
        double movedCount = Double.POSITIVE_INFINITY;
        for (int step = 0; step < STEP_SHARES.length; step++) {
            int[] hosts =
                    selectHosts(step == 0 ? baseMoveCount + FIRST_AIM_SHARE * (moveCount - baseMoveCount) : moveCount);
            Relaxation next = relaxation.deriveRelaxation(restrictions, hosts.length);
            double nextCount = PriceAveraging.refinePrices(
                    next, hosts, random, budget.createSlice((long) (STEP_SHARES[step] * work)));
            if (hosts.length > relaxation.hostLimit && nextCount > DIVERGENCE_RATIO * movedCount) {
                // An item that the bidding cannot place keeps raising all prices.
                break;
            }
            relaxation = next;
            movedCount = nextCount;
            readValues(relaxation);
            baseMoveCount = movedCount - sumEmptiedValues(hosts);
        }
        return relaxation;
    }

    /** As {@link #computePrices}, for a proof, which loses more by a pattern that the prices overrate than by a low price. */
    public Relaxation computeProofPrices(int moveCount, SeededRandom random, WorkBudget budget) {
        Relaxation relaxation =
                computePrices(moveCount, random, budget.createSlice((long) (AVERAGING_SHARE * budget.getRemaining())));
        ColumnGeneration.improveRelaxation(relaxation, random, budget);
        relaxation.dropLowPrices(MIN_PROOF_PRICE);
        return relaxation;
    }

    /** The bidding keeps the number of {@code hosts} of each cost, and exchanges them for the most valuable ones. */
    private double sumEmptiedValues(int[] hosts) {
        Multiset<Integer> costs = HashMultiset.create();
        Arrays.stream(hosts).map(table::getCost).forEach(costs::add);
        double sum = 0;
        for (int host : table.rankHosts(values.length, this::getPriority)) {
            sum += costs.remove(table.getCost(host)) ? 0 : values[host];
        }
        return sum;
    }

    private double getPriority(int host) {
        return restrictions.isRequired(host) ? Double.POSITIVE_INFINITY : values[host] / table.getCost(host);
    }

    /** Few empty hosts take part in a relaxation. Each is worth as much as any pattern of its type without the VMs that stay. */
    private void readValues(Relaxation relaxation) {
        double[] emptyValues = new double[table.getTypeCount()];
        Arrays.fill(values, 0);
        for (Column column : relaxation.listColumns()) {
            double value = 0;
            for (int item : column.items) {
                value += restrictions.isFixed(item) ? 0 : relaxation.getPrice(item);
            }
            int type = table.getType(column.host);
            emptyValues[type] = Math.max(emptyValues[type], value);
            if (column.host < values.length) {
                values[column.host] = Math.max(values[column.host], value + column.stayCount);
            }
        }
        Arrays.setAll(values, host -> Math.max(values[host], emptyValues[table.getType(host)]));
    }

    /** Returns, ascending, the hosts that stay on if {@code moveCount} moves empty those with the least value for their cost. */
    public int[] selectHosts(double moveCount) {
        int[] ranking = table.rankHosts(values.length, this::getPriority);
        BitSet hosts = new BitSet();
        Arrays.stream(ranking).forEach(hosts::set);
        long objective = Arrays.stream(ranking).mapToLong(table::getCost).sum();
        double estimate = baseMoveCount;
        for (int index = ranking.length - 1; index > 0; index--) {
            int host = ranking[index];
            if (!restrictions.isRequired(host)
                    && estimate + values[host] <= moveCount
                    && objective - table.getCost(host) >= minObjective) {
                hosts.clear(host);
                estimate += values[host];
                objective -= table.getCost(host);
            }
        }
        return hosts.stream().toArray();
    }
}
