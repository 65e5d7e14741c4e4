package io.roundpack.packing.pool;

import com.google.common.collect.ImmutableList;
import io.roundpack.records.packing.PoolArgument;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The immutable start of one node's LP. */
public final class PoolNode {
    final List<PairDecision> decisions;
    final PatternPool pool;
    final Basis basis;
    /** Why a placement on the target uses only {@link #patterns}. Null while they are a core, which proves nothing. */
    final @Nullable PoolArgument argument;
    /** Ascending. Those that the last {@link #newDecisionCount} decisions exclude have not been removed yet. */
    private final int[] patterns;

    private final int newDecisionCount;

    PoolNode(
            List<PairDecision> decisions,
            int newDecisionCount,
            PatternPool pool,
            int[] patterns,
            Basis basis,
            @Nullable PoolArgument argument) {
        this.decisions = decisions;
        this.newDecisionCount = newDecisionCount;
        this.pool = pool;
        this.patterns = patterns;
        this.basis = basis;
        this.argument = argument;
    }

    /** Returns the descendant after {@code moreDecisions}. */
    public PoolNode addDecisions(List<PairDecision> moreDecisions) {
        return new PoolNode(
                ImmutableList.<PairDecision>builder()
                        .addAll(decisions)
                        .addAll(moreDecisions)
                        .build(),
                newDecisionCount + moreDecisions.size(),
                pool,
                patterns,
                basis,
                argument);
    }

    int[] selectPatterns() {
        int[] selected = patterns;
        for (PairDecision decision : decisions.subList(decisions.size() - newDecisionCount, decisions.size())) {
            int[] admitted = new int[selected.length];
            int count = 0;
            for (int pattern : selected) {
                admitted[count] = pattern;
                count += decision.admitsPattern(pool, pattern) ? 1 : 0;
            }
            selected = Arrays.copyOf(admitted, count);
        }
        return selected;
    }

    long estimateSelectionWork() {
        return 3L * patterns.length * newDecisionCount;
    }
}
