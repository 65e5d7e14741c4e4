package io.roundpack.runtime;

import com.google.common.primitives.Ints;
import io.roundpack.model.Instance;
import io.roundpack.packing.count.CountKnapsacks;
import io.roundpack.packing.node.ItemNode;
import io.roundpack.search.WorkBudget;
import io.roundpack.verifier.certificate.HostTreeProducer;

/** Gives the verifier the solver's searches of the hosts' knapsacks as its untrusted source of proof streams. */
public final class SolverHostTrees implements HostTreeProducer {
    private final CountKnapsacks knapsacks;

    public SolverHostTrees(Instance instance, int hostType, long[] itemPrices, int maxGroupRowCount) {
        knapsacks = new CountKnapsacks(
                ItemNode.createNode(instance, hostType),
                ItemNode.createPrices(instance, hostType, itemPrices),
                maxGroupRowCount,
                new WorkBudget(Long.MAX_VALUE));
    }

    @Override
    public Tree openTree(long[] dualValues, long threshold) {
        CountKnapsacks.Tree tree = knapsacks.openTree(dualValues);
        return new Tree(Ints.asList(tree.getOrder()), tree.getRows(), sink -> tree.writeProof(threshold, sink));
    }
}
