package io.roundpack.packing.hosts;

import com.google.common.primitives.Longs;
import io.roundpack.packing.count.CountTree;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.packing.CountProofStep;
import io.roundpack.records.packing.HostTypeArgument;
import io.roundpack.records.packing.HostTypeCut;
import io.roundpack.records.packing.PriceCut;
import io.roundpack.records.packing.ThresholdClaim;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.Step;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The bound tree of a {@link HostTypeArgument}: one count tree for each claim. See docs/design/host-types.md. Not thread-safe. */
public final class ClaimTrees {
    private record Claim(PriceCut cut, ThresholdClaim threshold) {}

    private record LoadedTree(int claimIndex, CountTree tree) {}

    private final PackingNode root;
    private final List<Claim> claims;
    private @Nullable LoadedTree loaded;

    public ClaimTrees(PackingNode root, HostTypeArgument argument) {
        this.root = root;
        claims = listClaims(argument);
    }

    private static List<Claim> listClaims(HostTypeArgument argument) {
        return argument.getCutsList().stream()
                .map(HostTypeCut::getPrices)
                .flatMap(cut -> cut.getClaimsList().stream().map(claim -> new Claim(cut, claim)))
                .toList();
    }

    public static Subtree getRootChildren(HostTypeArgument argument) {
        int childCount = Math.max(1, listClaims(argument).size());
        return new Subtree(List.of(new Step(0, childCount, 0)), childCount);
    }

    /** Searches {@code subtree}, which is not the root, as {@link CountTree#search} does. */
    public BoundTreeResult search(Subtree subtree, WorkBudget budget, Consumer<Pattern> counterexamples) {
        if (claims.isEmpty()) {
            return new BoundTreeResult.Searched(List.of(subtree), List.of(), 1);
        }
        Step first = subtree.path().get(0);
        if (subtree.path().size() > 1) {
            return searchClaim(first, replaceFirstStep(subtree, CountTree.ROOT_STEP), budget, counterexamples);
        }
        List<Subtree> closed = new ArrayList<>();
        List<Subtree> open = new ArrayList<>();
        long nodeCount = 0;
        int index = first.childIndex();
        int endIndex = index + subtree.siblingCount();
        do {
            BoundTreeResult result =
                    searchClaim(first.withChildIndex(index++), CountTree.ROOT_CHILDREN, budget, counterexamples);
            nodeCount += result.nodeCount();
            if (!(result instanceof BoundTreeResult.Searched searched)) {
                return new BoundTreeResult.Refuted(nodeCount);
            }
            closed.addAll(searched.closed());
            open.addAll(searched.open());
        } while (index < endIndex && open.isEmpty() && !budget.isExhausted());
        if (index < endIndex) {
            open.add(new Subtree(List.of(first.withChildIndex(index)), endIndex - index));
        }
        return new BoundTreeResult.Searched(closed, open, nodeCount);
    }

    /** @param subtree in the claim's own count tree */
    private BoundTreeResult searchClaim(
            Step first, Subtree subtree, WorkBudget budget, Consumer<Pattern> counterexamples) {
        List<Integer> hostTypes = claims.get(first.childIndex()).threshold().getHostTypesList();
        BoundTreeResult result = loadTree(first.childIndex())
                .search(subtree, budget, PriceCuts.forwardPatterns(root, hostTypes, counterexamples));
        return result instanceof BoundTreeResult.Searched searched
                ? new BoundTreeResult.Searched(
                        searched.closed().stream()
                                .map(part -> replaceFirstStep(part, first))
                                .toList(),
                        searched.open().stream()
                                .map(part -> replaceFirstStep(part, first))
                                .toList(),
                        searched.nodeCount())
                : result;
    }

    /** Writes the proof stream of the node at the non-empty {@code path}, as {@link CountTree#writeProof} does. */
    public void writeProof(List<Step> path, Consumer<CountProofStep> sink) {
        loadTree(path.get(0).childIndex())
                .writeProof(
                        replaceFirstStep(Subtree.ofNode(path), CountTree.ROOT_STEP)
                                .path(),
                        sink);
    }

    private CountTree loadTree(int claimIndex) {
        if (loaded == null || loaded.claimIndex() != claimIndex) {
            ThresholdClaim claim = claims.get(claimIndex).threshold();
            PriceVector prices = PriceCuts.restrictPrices(
                    root.createEnvelope(claim.getHostTypesList()),
                    Longs.toArray(claims.get(claimIndex).cut().getPricesList()));
            loaded = new LoadedTree(
                    claimIndex,
                    new CountTree(
                            PriceCuts.createKnapsack(prices, claim.getTree()),
                            claim.getTree().getCountBranching(),
                            claim.getThreshold()));
        }
        return loaded.tree();
    }

    private static Subtree replaceFirstStep(Subtree subtree, Step first) {
        List<Step> path = new ArrayList<>(subtree.path());
        path.set(0, first);
        return new Subtree(path, subtree.siblingCount());
    }
}
