package io.roundpack.packing.tree;

import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.search.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** An immutable node of the packing tree: its path, its subproblem and the members of its composite types. */
public final class TreeNode {
    private final List<Step> path;
    private final PackingNode problem;
    /** The members of the composite types, which have the highest ids. */
    private final List<TypePair> composites;

    private TreeNode(List<Step> path, PackingNode problem, List<TypePair> composites) {
        this.path = path;
        this.problem = problem;
        this.composites = composites;
    }

    public static TreeNode createRoot(PackingNode problem) {
        return new TreeNode(List.of(), problem, List.of());
    }

    public TreeNode followPath(List<Step> steps) {
        PackingNode descendant = problem;
        List<TypePair> allComposites = new ArrayList<>(composites);
        for (Step step : steps) {
            TypePair pair = TypePair.decodeBranching(step.branching());
            if (step.childIndex() == TypePair.TOGETHER) {
                descendant = descendant.applyTogether(pair.first(), pair.second());
                allComposites.add(pair);
            } else {
                descendant = descendant.applyApart(pair.first(), pair.second());
            }
        }
        List<Step> allSteps = new ArrayList<>(path);
        allSteps.addAll(steps);
        return new TreeNode(List.copyOf(allSteps), descendant, allComposites);
    }

    public PackingNode getProblem() {
        return problem;
    }

    boolean admitsPair(TypePair pair) {
        return problem.isFeasible(Pattern.of(pair.first(), pair.second()));
    }

    List<Step> getPath() {
        return path;
    }

    /** Returns {@code pattern} over the root's types. */
    public Pattern expandComposites(Pattern pattern) {
        int rootTypeCount = problem.getTypeCount() - composites.size();
        List<Integer> pending =
                new ArrayList<>(IntStream.of(pattern.toArray()).boxed().toList());
        IntStream.Builder rootTypes = IntStream.builder();
        for (int index = 0; index < pending.size(); index++) {
            int type = pending.get(index);
            if (type < rootTypeCount) {
                rootTypes.add(type);
            } else {
                pending.add(getMembers(type).first());
                pending.add(getMembers(type).second());
            }
        }
        return Pattern.of(rootTypes.build().toArray()).withHostType(pattern.getHostType());
    }

    /** Converts the warm start of any ancestor: merges the members of newer composites and drops infeasible columns. */
    WarmStart adaptStart(WarmStart ancestorStart) {
        double[] ancestorPrices = ancestorStart.copyPrices();
        double[] prices = Arrays.copyOf(ancestorPrices, problem.getTypeCount());
        for (int type = ancestorPrices.length; type < prices.length; type++) {
            prices[type] =
                    prices[getMembers(type).first()] + prices[getMembers(type).second()];
        }
        List<WarmStart.Column> columns = new ArrayList<>();
        for (WarmStart.Column column : ancestorStart.getColumns()) {
            Pattern merged = column.pattern();
            for (int type = ancestorPrices.length; type < prices.length; type++) {
                merged = mergeMembers(merged, type);
            }
            boolean keepsOriginal = problem.isFeasible(column.pattern());
            if (keepsOriginal) {
                columns.add(column);
            }
            if (merged.size() < column.pattern().size() && problem.isFeasible(merged)) {
                columns.add(new WarmStart.Column(merged, keepsOriginal ? 0 : column.value()));
            }
        }
        return new WarmStart(columns, prices, ancestorStart.copyThresholds());
    }

    private TypePair getMembers(int composite) {
        return composites.get(composite - problem.getTypeCount() + composites.size());
    }

    private Pattern mergeMembers(Pattern pattern, int composite) {
        TypePair members = getMembers(composite);
        int firstIndex = -1;
        for (int index = 0; index < pattern.size(); index++) {
            if (firstIndex >= 0 && pattern.getType(index) == members.second()) {
                int[] types = pattern.toArray();
                types[firstIndex] = composite;
                types[index] = types[types.length - 1];
                return pattern.withEntries(types, types.length - 1);
            }
            if (pattern.getType(index) == members.first()) {
                firstIndex = index;
            }
        }
        return pattern;
    }
}
