package io.roundpack.engine.merge;

import io.roundpack.engine.plan.RoundSchedule;
import io.roundpack.engine.state.Frontier;
import io.roundpack.engine.tree.ClosedRange;
import io.roundpack.engine.tree.Cover;
import io.roundpack.engine.tree.OpenRange;
import io.roundpack.engine.tree.SubtreeListWriter;
import io.roundpack.records.ledger.TreeSubtrees;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The covers of all inputs of a round. They are in frontier order, so nothing needs sorting.
 *
 * @param covers one for each of {@code inputs}
 */
record RoundCovers(List<RoundSchedule.Input> inputs, List<Cover> covers) {
    /** Returns the closed subtrees of each bound tree that was not refuted, coalesced across tasks. */
    List<TreeSubtrees> encodeClosedBoundSubtrees(Set<Integer> refutedTreeIds) {
        List<TreeSubtrees> trees = new ArrayList<>();
        for (int start = 0, end = 0; start < inputs.size(); start = end) {
            int treeId = inputs.get(start).open().treeId();
            List<ClosedRange> closed = new ArrayList<>();
            for (; end < inputs.size() && inputs.get(end).open().treeId() == treeId; end++) {
                closed.addAll(covers.get(end).closed());
            }
            if (treeId != OpenRange.MAIN_TREE_ID && !refutedTreeIds.contains(treeId) && !closed.isEmpty()) {
                SubtreeListWriter writer = new SubtreeListWriter();
                ClosedRange.coalesceRanges(closed, 1).forEach(coalesced -> writer.addRange(coalesced.range()));
                trees.add(TreeSubtrees.newBuilder()
                        .setTreeId(treeId)
                        .setSubtrees(writer.buildList())
                        .build());
            }
        }
        return trees;
    }

    /** Replaces each subtree of {@code frontier} of which any part was searched. */
    Frontier updateFrontier(Frontier frontier) {
        List<Frontier.Edit> edits = new ArrayList<>();
        for (int start = 0, end = 0; start < inputs.size(); start = end) {
            int frontierIndex = inputs.get(start).frontierIndex();
            List<OpenRange> replacements = new ArrayList<>();
            boolean searched = false;
            for (; end < inputs.size() && inputs.get(end).frontierIndex() == frontierIndex; end++) {
                if (covers.get(end).isSearched()) {
                    searched = true;
                    replacements.addAll(covers.get(end).open());
                } else {
                    replacements.add(inputs.get(end).open());
                }
            }
            if (searched) {
                edits.add(new Frontier.Edit(new Frontier.Interval(frontierIndex, frontierIndex + 1), replacements));
            }
        }
        return frontier.applyEdits(edits);
    }
}
