package io.roundpack.system.exactness;

import io.roundpack.engine.tree.TreeRecords;
import io.roundpack.packing.count.CountTree;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.records.ledger.StepRecord;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

final class CountTreePaths {
    private CountTreePaths() {}

    /** Returns at most {@code maxPathCount} paths that cover the root. Only some of them are in depth-first order. */
    static List<List<StepRecord>> splitRoot(
            PackingNode root, BoundCertificate certificate, int maxPathCount, RandomGenerator random) {
        CountTree tree = new CountTree(root, certificate);
        List<Subtree> cover = new ArrayList<>(List.of(CountTree.ROOT_CHILDREN));
        for (int split = 1; split < maxPathCount; split++) {
            int index = random.nextInt(cover.size());
            if (tree.search(cover.get(index), new WorkBudget(0), pattern -> {})
                            instanceof BoundTreeResult.Searched searched
                    && !searched.open().isEmpty()) {
                cover.remove(index);
                cover.addAll(random.nextInt(4) == 0 ? 0 : index, searched.open());
            }
        }
        return cover.stream()
                .map(subtree -> TreeRecords.encodePath(subtree.path()))
                .toList();
    }
}
