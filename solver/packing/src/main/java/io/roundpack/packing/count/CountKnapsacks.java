package io.roundpack.packing.count;

import static io.roundpack.packing.pricing.PriceVector.HOST_DUAL_VALUE;

import com.google.common.primitives.Ints;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.pricing.Knapsack;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.moves.RecordedForest;
import io.roundpack.records.moves.RecordedTree;
import io.roundpack.records.packing.CountProofStep;
import io.roundpack.records.packing.CountRow;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Count trees for many knapsacks whose prices differ from common ones in a few types. They share the rows and the
 * pseudo-costs, which cost more to derive than a small tree does to search. Not thread-safe. The LPs are the most precise where a pattern is worth about {@link
 * PriceVector#HOST_DUAL_VALUE}.
 */
public final class CountKnapsacks {
    private final PackingNode node;
    private final long[] commonPrices;
    private final SizeClasses classes;
    private final BranchGains gains;
    private final int maxGroupRowCount;
    private final BitSet usedBranchings = new BitSet();

    /**
     * {@code typePrices} has the common price of each type of {@code node}. A negative one counts as 0.
     *
     * @param maxGroupRowCount see {@link CountTree#MAX_GROUP_ROW_COUNT}; 0 for no limit
     */
    public CountKnapsacks(PackingNode node, long[] typePrices, int maxGroupRowCount, WorkBudget budget) {
        this.node = node;
        this.maxGroupRowCount = maxGroupRowCount;
        commonPrices =
                Arrays.stream(typePrices).map(price -> Math.max(0, price)).toArray();
        // The classes take the price total for a host count.
        double hostCount = 1;
        for (int dimension = 0; dimension < node.getDimensionCount(); dimension++) {
            double volume = 0;
            for (int type = 0; type < commonPrices.length; type++) {
                volume += commonPrices[type] > 0 ? node.getCount(type) * node.getRelativeDemand(type, dimension) : 0;
            }
            hostCount = Math.max(hostCount, volume);
        }
        double scale =
                hostCount / (double) Math.max(1, Arrays.stream(commonPrices).sum());
        double[] prices = Arrays.stream(commonPrices)
                .mapToDouble(price -> price == 0 ? 0 : Math.max(1.0 / HOST_DUAL_VALUE, scale * (double) price))
                .toArray();
        classes = new SizeClasses(PriceVector.roundPrices(node, prices), budget);
        gains = new BranchGains(classes.rows.size() + commonPrices.length, /* isPathLocal= */ false);
    }

    /** Returns the tree of the knapsack with {@code prices}, which are non-negative and indexed by type. */
    public Tree openTree(long[] prices) {
        return new Tree(prices);
    }

    /** Returns the order and the rows of the trees that have been recorded. A row on which none branches only keeps its index. */
    public RecordedForest.Builder createForest() {
        RecordedForest.Builder forest = RecordedForest.newBuilder().addAllOrder(Ints.asList(classes.order));
        CountRow unusedRow = CountRow.newBuilder().setEnd(1).build();
        for (int index = 0; index < classes.rows.size(); index++) {
            forest.addRows(usedBranchings.get(index) ? classes.rows.get(index) : unusedRow);
        }
        return forest;
    }

    /** The count tree of one knapsack. */
    public final class Tree {
        private final int[] order;
        private final PriceVector prices;
        private final CountSearch search;

        private Tree(long[] typePrices) {
            order = IntStream.concat(
                            Arrays.stream(classes.order),
                            IntStream.range(0, typePrices.length)
                                    .filter(type -> commonPrices[type] == 0 && typePrices[type] > 0))
                    .toArray();
            double[] shares = new double[typePrices.length];
            Arrays.setAll(shares, type -> (double) typePrices[type] / HOST_DUAL_VALUE);
            prices = PriceVector.roundPrices(node, shares);
            search =
                    new CountSearch(new CountModel(new Knapsack(prices, order), classes.rows), gains, maxGroupRowCount);
        }

        /** Returns the type at each position, which the caller must not modify. */
        public int[] getOrder() {
            return order;
        }

        public List<CountRow> getRows() {
            return classes.rows;
        }

        /** Returns the record to which {@link #computeUpperBound} will add the steps that prove its result. */
        public RecordedTree.Builder startRecording() {
            RecordedTree.Builder record = RecordedTree.newBuilder()
                    .addAllExtraOrder(Ints.asList(order).subList(classes.order.length, order.length));
            search.setRecorder(new StepRecorder(record, usedBranchings));
            return record;
        }

        /**
         * Returns a value of at least {@code minValue + margin} that no pattern exceeds. A higher threshold keeps the
         * searched part valid, so each pattern above it raises it on the spot, to {@code margin} above that pattern.
         *
         * @param margin positive; it doubles after each {@code workPerMargin}, which limits the work of any tree
         * @param patterns receives the patterns that raised the threshold
         */
        public long computeUpperBound(
                long minValue, long margin, long workPerMargin, WorkBudget budget, Consumer<Pattern> patterns) {
            return search.computeUpperBound(minValue, margin, workPerMargin, budget, patterns);
        }

        /** Writes the proof stream of the root. It ends early if a pattern exceeds {@code threshold}. */
        public void writeProof(long threshold, Consumer<CountProofStep> sink) {
            search.proofSink = sink;
            search.moveToRoot(threshold);
            CountSearch.Outcome outcome;
            do {
                outcome = search.evaluateNode();
            } while (outcome != CountSearch.Outcome.REFUTED && search.moveToNext(outcome, 0));
        }
    }
}
