package io.roundpack.packing;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.PriceCertificates;
import io.roundpack.packing.strategy.Strategy;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.packing.tasks.Escalation;
import io.roundpack.records.packing.SolverParameters;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A task closes the root only after its own search has finished the tree of its proposal. */
class RootClosingTest {
    private static final long AMPLE_BUDGET = Long.MAX_VALUE / 4;
    private static final int ITEM_COUNT = 40;

    /** No four of these items fit a host, which no single resource shows. So they need at least 14 hosts. */
    private final RootTypes types = new RootTypes(new Instance(
            new long[] {1000, 1000},
            IntStream.range(0, ITEM_COUNT)
                    .mapToObj(item -> new long[] {60 + 10 * item, 450 - 10 * item})
                    .toArray(long[][]::new)));

    @Test
    void closedTreeClosesTheRoot() {
        assertThat(closeRoot(14, AMPLE_BUDGET)).containsExactly(14);
    }

    @Test
    void unfinishedTreeLeavesTheRootOpen() {
        assertThat(closeRoot(14, 0)).isEmpty();
    }

    @Test
    void refutedTreeLeavesTheRootOpen() {
        assertThat(closeRoot(15, AMPLE_BUDGET)).isEmpty();
    }

    /** Proposes that equal prices prove an incumbent on {@code hostCount} hosts optimal, and returns the emitted bounds. */
    private List<Integer> closeRoot(int hostCount, long budget) {
        PackingNode root = types.getNode();
        SolverParameters parameters = SolverParameters.getDefaultInstance();
        TaskContext context = new TaskContext(
                root,
                parameters,
                SearchHints::getDefaultInstance,
                new Incumbent(Collections.nCopies(hostCount, Pattern.of(0)), 1),
                new SeededRandom(1));
        double[] prices = new double[ITEM_COUNT];
        Arrays.fill(prices, 1.0 / 3);
        context.summary
                .getProposalBuilder()
                .setCertificate(PriceCertificates.createCertificate(root, prices, hostCount)
                        .orElseThrow());
        List<Integer> bounds = new ArrayList<>();
        new PackingTask(types, new Strategy(root, parameters, Escalation.RULES), context, true)
                .closeRoot(new WorkBudget(budget), (path, bound, certificate) -> bounds.add(bound));
        return bounds;
    }
}
