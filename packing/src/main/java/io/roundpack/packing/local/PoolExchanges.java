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
    /** A step scans at most this many words of each bitset, so that they stay in a 1 MiB L2 cache. */
    private static final double WINDOW_WORD_COUNT = 192;

    private static final double FIRST_QUERY_COUNT = 200;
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
    private final int[] candidates;
    private final IntList partners = new IntList();
    private final IntList incoming = new IntList();
    private final IntList outgoing = new IntList();
    private int stepCount;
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
        candidates = new int[entryCounts.length * slotsPerHost];
        int sumLimit = ScaledItems.CAPACITY + ScaledItems.MAXIMUM_ROUNDING_ERROR;
        entries = new SubsetList(itemValues, columnCount, candidates.length, MAXIMUM_SUBSET_SIZE, 2 * sumLimit);
        queries = new SubsetList(itemValues, columnCount, queryLimit, (int) QUERY_SIZE - 1, sumLimit);
        index = new DominanceIndex(columnCount, candidates.length, ScaledItems.CAPACITY);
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

    /** Brings the index up to date after {@code host} was changed, added or removed. */
    void indexHost(int host) {
        enumerateEntries(host);
        publishEntries(host);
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
        entries.startEnumeration(first);
        entryCounts[host] = entries.enumerateSubsets(hostItems, slotsPerHost);
    }

    private void publishEntries(int host) {
        index.setEntries(entries.sums, host * slotsPerHost, entryCounts[host], slotsPerHost);
        budget.charge(columnCount * (3L * entryCounts[host] + 110L * ((slotsPerHost + 63) / 64)));
    }

    /** Applies the most profitable exchange found that assigns {@code item}, and returns whether there was one. */
    boolean tryAssign(int item) {
        selectPartners(item);
        int wordCount = (assignment.getHostCount() * slotsPerHost + 511) / 512 * 8;
        int windowCount = wordCount / ((int) WINDOW_WORD_COUNT + 1) + 1;
        int window = (stepCount++ >>> 5) % windowCount;
        int fromWord = wordCount / 8 * window / windowCount * 8;
        int toWord = wordCount / 8 * (window + 1) / windowCount * 8;
        System.arraycopy(itemValues, item * columnCount, queries.sums, 0, columnCount);
        bestGain = 0;
        queries.startEnumeration(0);
        long initialAdditionCount = queries.getAdditionCount();
        int query = 0;
        for (int limit = (int) FIRST_QUERY_COUNT; bestGain == 0; limit *= 2) {
            int queryCount = queries.enumerateSubsets(partners, Math.min(limit, queryLimit));
            for (; query < queryCount; query++) {
                evaluateQuery(query, fromWord, toWord, item);
            }
            if (queryCount < limit) {
                break;
            }
        }
        budget.charge(100
                + 3L * partners.size()
                + columnCount * (queries.getAdditionCount() - initialAdditionCount)
                + query * (3L * columnCount + (toWord - fromWord) * 2 / 3));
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

    private void evaluateQuery(int query, int fromWord, int toWord, int item) {
        int offset = query * columnCount;
        int negatedPrice = queries.sums[offset + priceColumn];
        queries.sums[offset + priceColumn] = negatedPrice + bestGain + 1;
        int candidateCount = index.findCandidates(queries.sums, offset, fromWord, toWord, candidates);
        if (candidateCount > 0) {
            budget.charge(30 + 6L * candidateCount);
        }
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
