package io.roundpack.packing.pool;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.roundpack.records.packing.PoolArgument;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The immutable start of one node's LP. */
public final class PoolNode {
    final List<PairDecision> decisions;
    /** Why a placement on the target uses only the patterns of {@link #start}. Null while they are a core, which proves nothing. */
    final @Nullable PoolArgument argument;
    /** The patterns that the last {@link #newDecisionCount} decisions exclude have not been removed yet. */
    private final LpStart start;

    private final int newDecisionCount;

    PoolNode(List<PairDecision> decisions, int newDecisionCount, LpStart start, @Nullable PoolArgument argument) {
        this.decisions = decisions;
        this.newDecisionCount = newDecisionCount;
        this.start = start;
        this.argument = argument;
    }

    /** Returns the descendant after {@code moreDecisions}. */
    public PoolNode addDecisions(List<PairDecision> moreDecisions) {
        List<PairDecision> allDecisions = ImmutableList.copyOf(Iterables.concat(decisions, moreDecisions));
        return new PoolNode(allDecisions, newDecisionCount + moreDecisions.size(), start, argument);
    }

    LpStart selectPatterns(WorkBudget budget) {
        int[] selected = start.patterns();
        budget.charge(3L * selected.length * newDecisionCount);
        for (PairDecision decision : decisions.subList(decisions.size() - newDecisionCount, decisions.size())) {
            int[] admitted = new int[selected.length];
            int count = 0;
            for (int pattern : selected) {
                admitted[count] = pattern;
                count += decision.admitsPattern(start.pool(), pattern) ? 1 : 0;
            }
            selected = Arrays.copyOf(admitted, count);
        }
        return new LpStart(start.pool(), selected, start.basis());
    }
}
