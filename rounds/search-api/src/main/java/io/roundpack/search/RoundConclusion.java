package io.roundpack.search;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * What a problem derives from the summaries of one round.
 *
 * @param openedTrees new bound trees for the root of the main tree; no subtree waits for them
 * @param abandonedTrees unfinished bound trees that are no longer worth searching
 */
public record RoundConclusion(
        ByteString hints, List<BoundTree> openedTrees, List<BoundTree> abandonedTrees, Estimates estimates) {
    public RoundConclusion(ByteString hints, List<BoundTree> openedTrees, List<BoundTree> abandonedTrees) {
        this(hints, openedTrees, abandonedTrees, Estimates.NONE);
    }
}
