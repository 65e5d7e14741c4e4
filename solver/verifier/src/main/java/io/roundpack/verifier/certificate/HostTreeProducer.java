package io.roundpack.verifier.certificate;

import io.roundpack.model.Instance;
import io.roundpack.records.packing.CountProofStep;
import io.roundpack.records.packing.CountRow;
import java.util.List;
import java.util.function.Consumer;

/** The untrusted source of the count trees of one host type and leaf of docs/design/move-bound.md. Only one thread uses it. */
@FunctionalInterface
public interface HostTreeProducer {
    /** Must be thread-safe. */
    @FunctionalInterface
    interface Factory {
        HostTreeProducer openLeaf(Instance instance, int hostType, long[] itemPrices, int maxGroupRowCount);
    }

    /** A count tree in which each item is a type. {@code stream} writes the steps of its root to a sink. */
    record Tree(List<Integer> order, List<CountRow> rows, Consumer<Consumer<CountProofStep>> stream) {}

    /** Returns a tree which shows that no feasible pattern has a sum of {@code dualValues} above {@code threshold}. */
    Tree openTree(long[] dualValues, long threshold);
}
