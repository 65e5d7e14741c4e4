package io.roundpack.engine.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.search.Step;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class CoverTest {
    private static final NodeRange INPUT = createRange(2, 1);

    @Test
    void acceptsACompletePrefixFreeCover() {
        Cover cover = createCover(List.of(createRange(1, 1, 0), createRange(1, 2)), List.of(createRange(3, 1, 1)));

        cover.checkCovers(INPUT);

        List<OpenRange> inputs = List.of(new OpenRange(0, INPUT, 0, 0));
        assertThat(TreeRecords.decodeCovers(inputs, TreeRecords.encodeCovers(inputs, List.of(cover))))
                .hasToString(List.of(cover).toString());
    }

    @Test
    void rejectsADroppedSubtree() {
        assertRejected(List.of(createRange(1, 1, 0), createRange(1, 2)), List.of(createRange(2, 1, 1)));
    }

    @Test
    void rejectsADuplicateThatKeepsTheCountRight() {
        assertRejected(List.of(createRange(1, 1)), List.of(createRange(1, 1)));
    }

    @Test
    void rejectsASubtreeBelowAnother() {
        assertRejected(List.of(createRange(2, 1)), List.of(createRange(4, 2, 0)));
    }

    @Test
    void rejectsASubtreeAfterACompleteCover() {
        assertRejected(List.of(createRange(2, 1), createRange(1, 3)), List.of());
        assertRejected(List.of(createRange(2, 1)), List.of(createRange(1, 3)));
    }

    @Test
    void rejectsASiblingOutsideTheInput() {
        assertRejected(List.of(createRange(3, 1)), List.of());
    }

    @Test
    void rejectsSiblingsOfDifferentSplits() {
        NodeRange otherSplit = new NodeRange(INPUT.path().appendStep(9, 4, 1), 3);
        assertRejected(List.of(createRange(1, 1, 0), createRange(1, 2)), List.of(otherSplit));
    }

    @Test
    void coalescingMergesCompleteSiblingsUpwardsAndKeepsTheLeastBound() {
        List<ClosedRange> ranges = List.of(
                new ClosedRange(createRange(1, 0), 7),
                new ClosedRange(createRange(3, 1, 0), 5),
                new ClosedRange(createRange(1, 1, 3), 6),
                new ClosedRange(createRange(1, 3), 4));

        assertThat(ClosedRange.coalesceRanges(ranges, 1))
                .hasToString(List.of(new ClosedRange(createRange(2, 0), 5), ranges.get(3))
                        .toString());
    }

    private static void assertRejected(List<NodeRange> closed, List<NodeRange> open) {
        assertThatThrownBy(() -> createCover(closed, open).checkCovers(INPUT))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("cover");
    }

    private static Cover createCover(List<NodeRange> closed, List<NodeRange> open) {
        return new Cover(
                closed.stream().map(range -> new ClosedRange(range, 3)).toList(),
                open.stream().map(range -> new OpenRange(0, range, 1, 2)).toList());
    }

    /** Returns a range of a tree in which every node has four children. */
    private static NodeRange createRange(int siblingCount, int... childIndexes) {
        List<Step> steps = Arrays.stream(childIndexes)
                .mapToObj(index -> new Step(0, 4, index))
                .toList();
        return new NodeRange(TreePath.fromSteps(steps), siblingCount);
    }
}
