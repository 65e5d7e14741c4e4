package io.roundpack.packing.local;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import com.sun.management.ThreadMXBean;
import io.roundpack.model.HostSupply;
import io.roundpack.model.HostType;
import io.roundpack.model.Instance;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.search.WorkBudget;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HostSelectionTest {
    /** Types 1 and 2 are each large in one resource, and type 3 in both. The items need both resources alike. */
    private final PackingNode node = new RootTypes(new Instance(
                    new long[] {20, 20},
                    Collections.nCopies(90, new long[] {1, 1}).toArray(long[][]::new),
                    new int[90][0],
                    new HostSupply(
                            List.of(
                                    new HostType(ImmutableLongArray.of(20, 10), 0, 5),
                                    new HostType(ImmutableLongArray.of(10, 20), 1, 5),
                                    new HostType(ImmutableLongArray.of(20, 20), 0, 2)),
                            List.of(),
                            ImmutableIntArray.of(),
                            0)))
            .getNode();

    @Test
    void remainingHostsBalanceTheResourcesAmongTheTypesOfTheLp() {
        assertThat(roundCounts(6, 3.1, 1.5, 0)).containsExactly(0, 3, 3, 0);
    }

    @Test
    void countsFallBelowThoseOfTheLpButNotBelowTheMinimum() {
        assertThat(roundCounts(2, 3, 1, 2)).containsExactly(0, 0, 1, 1);
    }

    @Test
    void unusedTypesFollowOnceTheOthersAreUsedUp() {
        assertThat(roundCounts(11, 3, 3, 0)).containsExactly(0, 5, 5, 1);
        assertThat(roundCounts(13, 3, 3, 0)).containsExactly(0, 5, 5, 2);
    }

    /** Each sum of the counts allocates a stream, so the bytes show whether rating one type reads all others. */
    @Test
    void aMinimumHostCountAddsNoPassOverTheTypesToEachRating() {
        // The first call also loads the classes.
        long plainBytes = measureSelectionBytes(/* minHostCount= */ 0);

        assertThat(measureSelectionBytes(/* minHostCount= */ 2)).isLessThan(plainBytes + 1_000_000);
    }

    private static long measureSelectionBytes(int minHostCount) {
        List<HostType> types = IntStream.range(0, 200)
                .mapToObj(type -> new HostType(ImmutableLongArray.of(10 + type), 0, 1, 20 + type % 3))
                .toList();
        PackingNode root = new RootTypes(new Instance(
                        new long[] {210},
                        Collections.nCopies(1000, new long[] {10}).toArray(long[][]::new),
                        new int[1000][0],
                        new HostSupply(types, List.of(), ImmutableIntArray.of(), minHostCount)))
                .getNode();
        HostSelection selection = new HostSelection(root, List.of());
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        int[] counts = selection.selectCounts(2000, new WorkBudget(Long.MAX_VALUE));

        long byteCount = threads.getCurrentThreadAllocatedBytes() - startBytes;
        assertThat(IntStream.of(counts).sum()).isBetween(90, 100);
        return byteCount;
    }

    private int[] roundCounts(int hostCount, double... existingCounts) {
        List<WarmStart.Column> columns = IntStream.range(0, existingCounts.length)
                .mapToObj(index -> new WarmStart.Column(Pattern.of().withHostType(index + 1), existingCounts[index]))
                .toList();
        return HostSelection.roundCounts(
                node, WarmStart.createCold(node).withColumns(columns), hostCount, new WorkBudget(Long.MAX_VALUE));
    }
}
