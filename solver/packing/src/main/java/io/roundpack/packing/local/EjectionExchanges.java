package io.roundpack.packing.local;

import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;

/** The neighborhood of the ejection search: a subset of the unassigned items replaces a cheaper subset of one host. */
final class EjectionExchanges {
    private static final int MAX_PARTNER_COUNT = 3;
    /** A step doubles its number of queries from here until one of them gains. */
    private static final int FIRST_QUERY_COUNT = 250;

    private final Assignment assignment;
    private final ScaledItems items;
    private final SeededRandom random;
    private final WorkBudget budget;
    private final int columnCount;
    private final int priceColumn;
    private final int queryLimit;
    /** The demands and the negated price of each item, indexed by {@code item * columnCount + column}. */
    private final int[] itemValues;

    private final HostSubsetIndex index;
    /** Each query is the step's item together with a subset of {@code partners}. */
    private final SubsetList queries;

    private final IntList partners = new IntList();
    private final IntList matches = new IntList();
    private final IntList incoming = new IntList();
    private final IntList outgoing = new IntList();
    private int bestGain;
    private int bestEntry;
    private int bestQuery;

    EjectionExchanges(Assignment assignment, int slotsPerHost, int queryLimit, SeededRandom random, WorkBudget budget) {
        this.assignment = assignment;
        this.queryLimit = queryLimit;
        this.random = random;
        this.budget = budget;
        items = assignment.items;
        priceColumn = items.dimensionCount;
        columnCount = priceColumn + 1;
        itemValues = new int[items.itemCount * columnCount];
        for (int item = 0; item < items.itemCount; item++) {
            System.arraycopy(items.demands, item * priceColumn, itemValues, item * columnCount, priceColumn);
        }
        index = new HostSubsetIndex(assignment, itemValues, slotsPerHost, random, budget);
        int sumLimit = ScaledItems.CAPACITY + ScaledItems.MAX_ROUNDING_ERROR;
        queries = new SubsetList(itemValues, columnCount, queryLimit, MAX_PARTNER_COUNT, sumLimit);
    }

    /** Sets the price of an unassigned item. */
    void setPrice(int item, double price) {
        // Assigning an item without demands must still be a gain.
        itemValues[item * columnCount + priceColumn] = -1 - (int) (price * ScaledItems.CAPACITY);
    }

    void setAllPrices(double[] prices, double[] dimensionWeights) {
        for (int item = 0; item < prices.length; item++) {
            setPrice(item, prices[item]);
        }
        index.indexAllHosts(dimensionWeights);
    }

    void addHost() {
        index.indexHost(assignment.addHost());
    }

    /** Removes the host with the lowest sum of {@code prices}, and leaves its items unassigned. */
    void removeCheapestHost(double[] prices) {
        index.indexHost(assignment.removeCheapestHost(prices));
        index.indexHost(assignment.getHostCount());
    }

    /** Applies the most profitable exchange found that assigns {@code item}, and returns whether there was one. */
    boolean tryAssign(int item) {
        selectPartners(item);
        System.arraycopy(itemValues, item * columnCount, queries.sums, 0, columnCount);
        queries.startEnumeration(0);
        long initialAdditionCount = queries.getAdditionCount();
        bestGain = 0;
        int query = 0;
        for (int limit = FIRST_QUERY_COUNT; bestGain == 0; limit *= 2) {
            int queryCount = queries.enumerateSubsets(partners, Math.min(limit, queryLimit));
            for (; query < queryCount; query++) {
                evaluateQuery(query, item);
            }
            if (queryCount < limit) {
                break;
            }
        }
        budget.charge(100 + 3L * partners.size() + columnCount * (queries.getAdditionCount() - initialAdditionCount));
        if (bestGain > 0) {
            int host = index.getHost(bestEntry);
            collectExchange(bestQuery, item, bestEntry);
            assignment.exchangeItems(host, outgoing, Assignment.NO_HOST, incoming);
            index.indexHost(host);
        }
        return bestGain > 0;
    }

    private void selectPartners(int item) {
        IntList unassigned = assignment.getItems(Assignment.NO_HOST);
        partners.clear();
        for (int position = 0; position < unassigned.size() && partners.size() < Long.SIZE; position++) {
            unassigned.swap(position, position + random.nextInt(unassigned.size() - position));
            if (unassigned.get(position) != item) {
                partners.add(unassigned.get(position));
            }
        }
    }

    private void evaluateQuery(int query, int item) {
        int priceIndex = query * columnCount + priceColumn;
        int negatedPrice = queries.sums[priceIndex];
        queries.sums[priceIndex] = negatedPrice + bestGain + 1;
        index.findMatches(queries.sums, query * columnCount, matches);
        queries.sums[priceIndex] = negatedPrice;
        for (int position = 0; position < matches.size(); position++) {
            int entry = matches.get(position);
            int gain = index.entries.sums[entry * columnCount + priceColumn] - negatedPrice;
            if (gain > bestGain && !addsConflict(query, item, entry)) {
                bestGain = gain;
                bestEntry = entry;
                bestQuery = query;
            }
        }
    }

    private boolean addsConflict(int query, int item, int entry) {
        if (!items.hasConflicts) {
            return false;
        }
        collectExchange(query, item, entry);
        int host = index.getHost(entry);
        budget.charge(items.conflictSlowdown
                * (30 + 4L * incoming.size() * assignment.getItems(host).size()));
        return assignment.countConflictsAfter(host, outgoing, incoming) > 0;
    }

    private void collectExchange(int query, int item, int entry) {
        queries.collectMembers(query, partners, incoming);
        incoming.add(item);
        index.entries.collectMembers(entry, assignment.getItems(index.getHost(entry)), outgoing);
    }
}
