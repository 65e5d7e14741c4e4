package io.roundpack.packing.strategy;

import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.search.BoundTree;
import io.roundpack.search.FrontierSummary;
import io.roundpack.search.SearchState;
import io.roundpack.search.TreeProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The state after a round while the kinds of task update it, each seeing the updates of the earlier ones. */
public final class Conclusion {
    public final PackingNode root;

    /** The merged incumbent and bound. */
    public final SearchState state;

    /** The merged frontier, without the changes below. */
    public final FrontierSummary frontier;

    public final SearchHints.Builder hints;
    public final List<BoundTree> openedTrees = new ArrayList<>();
    public final List<BoundTree> abandonedTrees = new ArrayList<>();
    /** The least LP value of the packing tree's open nodes, or 0. */
    public double treeEstimate;
    /** What users see of the open tree. */
    public Optional<TreeProgress> treeProgress = Optional.empty();

    Conclusion(PackingNode root, SearchState state, FrontierSummary frontier, SearchHints hints) {

        this.root = root;

        this.state = state;
        this.frontier = frontier;
        this.hints = hints.toBuilder();
    }
}
