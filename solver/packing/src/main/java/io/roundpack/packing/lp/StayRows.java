package io.roundpack.packing.lp;

import io.roundpack.model.HostSupply;
import io.roundpack.packing.local.ItemOrigins;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.records.packing.ProblemRecord;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The part of a pattern LP that rewards items for staying on their current hosts, their origins. A pattern claims the origin of
 * its host type on which most of its items run, and gets a bonus for each of them after the first, which any pattern can keep. One
 * row for each origin limits its claims to 1. The duals of these rows are mutable.
 */
public final class StayRows {
    static final int NO_ORIGIN = ItemOrigins.NO_ORIGIN;

    /** By origin. That of {@link #NO_ORIGIN} is 0, so its dual stays 0. */
    final double[] steps;

    /** By origin, the center's dual plus the step times the excess of the claims. */
    final double[] unclippedDuals;

    /** By item type: from 1, or {@link #NO_ORIGIN}. */
    private final int[] origins;

    /** By origin. */
    private final int[] hostTypes;

    private final int[][] typesByOrigin;
    private final double[] duals;
    private final double moveCost;

    private StayRows(int[] origins, int[] hostTypes, double[] duals, double moveCost) {
        this.origins = origins;
        this.hostTypes = hostTypes;
        this.duals = duals;
        this.moveCost = moveCost;
        steps = new double[duals.length];
        unclippedDuals = new double[duals.length];
        int[] sizes = new int[duals.length];
        for (int origin : origins) {
            sizes[origin] += origin == NO_ORIGIN ? 0 : 1;
        }
        typesByOrigin = new int[duals.length][];
        Arrays.setAll(typesByOrigin, origin -> new int[sizes[origin]]);
        for (int type = 0; type < origins.length; type++) {
            if (origins[type] != NO_ORIGIN) {
                typesByOrigin[origins[type]][--sizes[origins[type]]] = type;
            }
        }
    }

    /**
     * Returns the rows for the current hosts of {@code problem}.
     *
     * @param types {@link RootTypes#separateOrigins} of {@code problem}
     * @param moveCost in hosts of the mean cost
     */
    public static StayRows create(ProblemRecord problem, RootTypes types, double moveCost) {
        PackingNode node = types.getNode();
        int[] origins = new int[node.getTypeCount()];
        int[] hostTypes = new int[2 + problem.getCurrentHostsList().stream().reduce(0, Math::max)];
        for (int item = 0; item < problem.getCurrentHostsCount(); item++) {
            int host = problem.getCurrentHosts(item);
            int type = types.getType(item);
            int hostType =
                    host >= 0 && node.hasHostTypes() ? problem.getCurrentHostTypes(host) : HostSupply.UNLIMITED_TYPE;
            if (host >= 0 && hostType >= 0 && node.admitsType(hostType, type)) {
                origins[type] = host + 1;
                hostTypes[host + 1] = hostType;
            }
        }
        return new StayRows(origins, hostTypes, new double[hostTypes.length], moveCost);
    }

    /** Returns the bonus of {@code pattern}, less the dual of its origin. */
    public double computeNetBonus(Pattern pattern) {
        int origin = findOrigin(pattern);
        return computeNetBonus(origin, countStayingItems(pattern, origin));
    }

    /** Returns the rows for the item types {@code types}, without the origins that {@code fixedPatterns} claim. */
    public StayRows selectTypes(int[] types, List<Pattern> fixedPatterns) {
        BitSet claimed = new BitSet();
        fixedPatterns.forEach(pattern -> claimed.set(findOrigin(pattern)));
        return new StayRows(
                Arrays.stream(types)
                        .map(type -> claimed.get(origins[type]) ? NO_ORIGIN : origins[type])
                        .toArray(),
                hostTypes,
                duals.clone(),
                moveCost);
    }

    public ItemOrigins getOrigins() {
        return new ItemOrigins(origins, hostTypes);
    }

    /** Returns the number of items that {@code patterns} move. Only the first pattern that claims an origin gets it. */
    public int countMoves(List<Pattern> patterns) {
        BitSet claimed = new BitSet();
        int moveCount = 0;
        for (Pattern pattern : patterns) {
            int origin = findOrigin(pattern);
            moveCount += pattern.size() - countStayingItems(pattern, claimed.get(origin) ? NO_ORIGIN : origin);
            claimed.set(origin);
        }
        return moveCount;
    }

    public double getMoveCost() {
        return moveCost;
    }

    int getOrigin(int type) {
        return origins[type];
    }

    int getHostType(int origin) {
        return hostTypes[origin];
    }

    /** Callers must not modify the result. */
    int[] getTypes(int origin) {
        return typesByOrigin[origin];
    }

    /** Returns the origin that {@code pattern} claims, or {@link #NO_ORIGIN}. */
    int findOrigin(Pattern pattern) {
        int bestOrigin = NO_ORIGIN;
        int maxCount = 1;
        for (int index = 0; index < pattern.size(); index++) {
            int origin = origins[pattern.getType(index)];
            if (origin != bestOrigin && origin != NO_ORIGIN && hostTypes[origin] == pattern.getHostType()) {
                int count = countStayingItems(pattern, origin);
                bestOrigin = count > maxCount ? origin : bestOrigin;
                maxCount = Math.max(maxCount, count);
            }
        }
        return bestOrigin;
    }

    /** Returns the items of {@code pattern} that run on {@code origin}, or 1 for {@link #NO_ORIGIN}. */
    int countStayingItems(Pattern pattern, int origin) {
        int count = 0;
        for (int index = 0; index < pattern.size(); index++) {
            count += origins[pattern.getType(index)] == origin ? 1 : 0;
        }
        return origin == NO_ORIGIN ? 1 : count;
    }

    /** Returns the bonus for {@code stayCount} items on {@code origin}, less the dual of its row. */
    double computeNetBonus(int origin, int stayCount) {
        return moveCost * (stayCount - 1) - duals[origin];
    }

    /** Starts a solve in which no claim is counted yet. */
    void initializeSteps(double step) {
        for (int origin = 1; origin < duals.length; origin++) {
            steps[origin] = step;
            unclippedDuals[origin] = duals[origin] - step;
        }
    }

    void moveCenter() {
        for (int origin = 1; origin < duals.length; origin++) {
            double dual = Math.max(0, unclippedDuals[origin]);
            unclippedDuals[origin] += dual - duals[origin];
            duals[origin] = dual;
        }
    }
}
