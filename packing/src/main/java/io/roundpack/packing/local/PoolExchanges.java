package io.roundpack.packing.local;

import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;

/**
 * The neighborhood of the pool search: a subset of the unassigned items replaces a cheaper subset of one host's items.
 * Each subset of each host is an index entry whose columns are the capacity that its removal leaves free and its
 * negated price. A pool subset can replace exactly the entries that dominate its demands and its negated price.
 */
final class PoolExchanges {
    private static final int MAXIMUM_SUBSET_SIZE = 8;
    /** A step scans at most this many tiles, so that its cost does not grow with the instance. */
    private static final double TILE_LIMIT = 80;

    private static final int STEPS_PER_NEW_HOST = 8;
    private static final double FIRST_QUERY_COUNT = 100;
    private static final double QUERY_SIZE = 4;

    private final Assignment assignment;
    private final ScaledItems items;
    private final SeededRandom random;
    private final WorkBudget budget;
    private final int columnCount;
    private final int priceColumn;
    private final int slotsPerHost;
    private final int queryLimit;
    /** Indexed by {@code item * columnCount + column}. */
    private final int[] itemValues;

    private final SubsetList entries;
    private final int[] entryCounts;
    private final SubsetList queries;
    private final DominanceIndex index;
    private final int[] candidates = new int[DominanceIndex.ENTRIES_PER_TILE];
    private final IntList partners = new IntList();
    private final IntList incoming = new IntList();
    private final IntList outgoing = new IntList();
    private long stepsSinceAddition;
    private int bestGain;
    private int bestEntry;
    private int bestQuery;

    PoolExchanges(Assignment assignment, int slotsPerHost, int queryLimit, SeededRandom random, WorkBudget budget) {
        this.assignment = assignment;
        this.slotsPerHost = slotsPerHost;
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
        entryCounts = new int[assignment.getHostLimit()];
        int entryCount = entryCounts.length * slotsPerHost;
        int sumLimit = ScaledItems.CAPACITY + ScaledItems.MAXIMUM_ROUNDING_ERROR;
        entries = new SubsetList(itemValues, columnCount, entryCount, MAXIMUM_SUBSET_SIZE, 2 * sumLimit);
        queries = new SubsetList(itemValues, columnCount, queryLimit, (int) QUERY_SIZE - 1, sumLimit);
        index = new DominanceIndex(columnCount, entryCount, queryLimit, ScaledItems.CAPACITY);
    }

    /** Sets the price of {@code item}. For an assigned item it takes effect when its host is indexed again. */
    void setPrice(int item, double price) {
        itemValues[item * columnCount + priceColumn] = -1 - (int) (price * ScaledItems.CAPACITY);
    }

    void indexAllHosts() {
        int hostCount = assignment.getHostCount();
        for (int host = 0; host < entryCounts.length; host++) {
            enumerateEntries(host);
        }
        int sampleCount = Math.min(2048, hostCount * slotsPerHost);
        int[] sample = new int[sampleCount * columnCount];
        for (int sampled = 0; sampled < sampleCount; sampled++) {
            int host = random.nextInt(hostCount);
            int entry = host * slotsPerHost + random.nextInt(entryCounts[host]);
            System.arraycopy(entries.sums, entry * columnCount, sample, sampled * columnCount, columnCount);
        }
        index.calibrateLevels(sample, sampleCount);
        budget.charge(8_000L * columnCount);
        for (int host = 0; host < hostCount; host++) {
            publishEntries(host);
        }
    }

    /** Empties the host with the lowest sum of {@code prices} into the pool. */
    void removeCheapestHost(double[] prices) {
        indexHost(assignment.removeCheapestHost(prices));
        indexHost(assignment.getHostCount());
    }

    private void indexHost(int host) {
        enumerateEntries(host);
        publishEntries(host);
    }

    /** Adds an empty host, on which the next steps concentrate. */
    void addHost() {
        indexHost(assignment.addHost());
        stepsSinceAddition = 0;
    }

    private void enumerateEntries(int host) {
        if (host >= assignment.getHostCount()) {
            entryCounts[host] = 0;
            return;
        }
        int first = host * slotsPerHost;
        for (int dimension = 0; dimension < priceColumn; dimension++) {
            entries.sums[first * columnCount + dimension] =
                    -assignment.getExcesses(host)[dimension] + items.roundingErrors[dimension];
        }
        // A host with more subsets than slots gets a new sample of them each time.
        IntList hostItems = assignment.getItems(host);
        hostItems.shuffle(random);
        budget.charge(3L * columnCount * hostItems.size());
        entries.startEnumeration(first);
        entryCounts[host] = entries.enumerateSubsets(hostItems, slotsPerHost);
    }

    private void publishEntries(int host) {
        index.setEntries(entries.sums, host * slotsPerHost, entryCounts[host], slotsPerHost);
        budget.charge(columnCount * (5L * entryCounts[host] + 110L * ((slotsPerHost + 63) / 64)));
    }

    /** Applies the most profitable exchange found that assigns {@code item}, and returns whether there was one. */
    boolean tryAssign(int item) {
        selectPartners(item);
        int tileCount = DominanceIndex.countTiles(assignment.getHostCount() * slotsPerHost);
        int firstTile = stepsSinceAddition++ < STEPS_PER_NEW_HOST ? tileCount - 1 : random.nextInt(tileCount);
        int scannedTileCount = Math.min(tileCount, (int) TILE_LIMIT);
        System.arraycopy(itemValues, item * columnCount, queries.sums, 0, columnCount);
        bestGain = 0;
        queries.startEnumeration(0);
        long initialAdditionCount = queries.getAdditionCount();
        int query = 0;
        for (int limit = (int) FIRST_QUERY_COUNT; bestGain == 0; limit *= 2) {
            int queryCount = queries.enumerateSubsets(partners, Math.min(limit, queryLimit));
            for (int next = query; next < queryCount; next++) {
                index.setQuery(next, queries.sums);
            }
            for (int offset = 0; offset < scannedTileCount; offset++) {
                scanTile((firstTile + offset) % tileCount, query, queryCount, item);
            }
            query = queryCount;
            if (queryCount < limit) {
                break;
            }
        }
        budget.charge(100
                + 3L * partners.size()
                + columnCount * (queries.getAdditionCount() - initialAdditionCount)
                + query * (4L * columnCount + 6L * scannedTileCount));
        if (bestGain > 0) {
            int host = bestEntry / slotsPerHost;
            collectExchange(bestQuery, item, bestEntry);
            assignment.exchangeItems(host, outgoing, Assignment.NO_HOST, incoming);
            indexHost(host);
        }
        return bestGain > 0;
    }

    private void selectPartners(int item) {
        IntList pool = assignment.getItems(Assignment.NO_HOST);
        partners.clear();
        for (int position = 0; position < pool.size() && partners.size() < Long.SIZE; position++) {
            pool.swap(position, position + random.nextInt(pool.size() - position));
            if (pool.get(position) != item) {
                partners.add(pool.get(position));
            }
        }
    }

    private void scanTile(int tile, int fromQuery, int toQuery, int item) {
        for (int query = index.findNextQuery(tile, fromQuery, toQuery);
                query < toQuery;
                query = index.findNextQuery(tile, query + 1, toQuery)) {
            evaluateCandidates(tile, query, item);
        }
    }

    private void evaluateCandidates(int tile, int query, int item) {
        int offset = query * columnCount;
        int negatedPrice = queries.sums[offset + priceColumn];
        index.setQueryValue(query, priceColumn, negatedPrice + bestGain + 1);
        int candidateCount = index.collectCandidates(tile, query, candidates);
        budget.charge(40 + 6L * candidateCount);
        for (int position = 0; position < candidateCount; position++) {
            int entry = candidates[position];
            int gain = entries.sums[entry * columnCount + priceColumn] - negatedPrice;
            if (gain > bestGain && fits(offset, entry * columnCount) && !addsConflict(query, item, entry)) {
                bestGain = gain;
                bestEntry = entry;
                bestQuery = query;
            }
        }
    }

    private boolean fits(int queryOffset, int entryOffset) {
        int signs = 0;
        for (int dimension = 0; dimension < priceColumn; dimension++) {
            signs |= entries.sums[entryOffset + dimension] - queries.sums[queryOffset + dimension];
        }
        return signs >= 0;
    }

    private boolean addsConflict(int query, int item, int entry) {
        if (!items.hasConflicts) {
            return false;
        }
        collectExchange(query, item, entry);
        int host = entry / slotsPerHost;
        budget.charge(20 + 2L * incoming.size() * assignment.getItems(host).size());
        return assignment.countConflictsAfter(host, outgoing, incoming) > 0;
    }

    private void collectExchange(int query, int item, int entry) {
        queries.collectMembers(query, partners, incoming);
        incoming.add(item);
        entries.collectMembers(entry, assignment.getItems(entry / slotsPerHost), outgoing);
    }
}
