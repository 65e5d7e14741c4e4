package io.roundpack.verifier.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.TextFormat;
import io.roundpack.records.ledger.SubtreeList;
import io.roundpack.verifier.VerificationException;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SubtreeRecordsTest {
    private static final Step LEFT = new Step(7, 0);
    private static final Step RIGHT = new Step(7, 1);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0 | 1     | 3     | 0     | 2       | 7       | sibling_count
            0 | 1     | 2     | 1     | 2       | 7       | sibling_count
            0 | 1     | 0     | 0     | 2       | 7       | sibling_count
            0 | 0     | 2     | 0     | 2       | 7       | sibling_count
            1 | 1     | 1     | 0     | 2       | 7       | shared_length
            0 | 2     | 1     | 0     | 2       | 7       | suffix_length
            0 | 1     | 1     | 2     | 2       | 7       | child_index 2
            0 | 1     | 1     | 0xffffffff | 2  | 7       | child_index -1
            0 | 1     | 1     | 0     | 1       | 7       | child_count 1
            0 | 2     | 1     | [0,0] | [2,1]   | 7       | child_count 1
            0 | [1,1] | 1     | 0     | 2       | 7       | inconsistent lengths
            0 | 1     | [1,1] | 0     | 2       | 7       | inconsistent lengths
            0 | 2     | 1     | [0,0] | [2,2,2] | 7       | inconsistent lengths
            0 | 2     | 1     | [0,0] | 2       | [7,7,7] | inconsistent lengths
            """)
    void rejectsAMalformedList(
            String shared,
            String suffix,
            String siblings,
            String indexes,
            String counts,
            String branchings,
            String expectedMessage)
            throws IOException {
        SubtreeList list = TextFormat.parse(
                "shared_lengths:%s suffix_lengths:%s sibling_counts:%s child_indexes:%s child_counts:%s branchings:%s"
                        .formatted(shared, suffix, siblings, indexes, counts, branchings),
                SubtreeList.class);

        assertThatThrownBy(() -> new SubtreeSet(TreeShape.BINARY).addSubtrees(list))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void childOfAnotherBranchingDoesNotCoverAChild() {
        assertThatThrownBy(() -> createSet(LEFT).checkCoveredBy(createSet(new Step(8, 0))))
                .hasMessageContaining("not covered");
    }

    @Test
    void prunedChildOfAnotherBranchingRemovesNothing() {
        SubtreeSet open = createSet(LEFT);

        open.removeDescendants(List.of(new Step(8, 0)));

        assertThatNoException().isThrownBy(() -> open.checkCoveredBy(createSet(LEFT)));
    }

    @ParameterizedTest
    @CsvSource({"1, 5", "2, 3"})
    void boundOfASiblingRangeIsThatOfItsWeakestNode(int siblingCount, int expectedBound) throws IOException {
        NodeBounds bounds = new NodeBounds();
        bounds.addBound(List.of(LEFT, LEFT), 5);
        bounds.addBound(List.of(LEFT, RIGHT), 3);

        assertThat(bounds.getSubtreeBound(readSubtree(siblingCount))).isEqualTo(expectedBound);
        assertThat(bounds.getRootBound()).isZero();
    }

    @Test
    void siblingRangeInheritsTheBoundOfItsParent() throws IOException {
        NodeBounds bounds = new NodeBounds();
        bounds.addBound(List.of(LEFT), 4);

        assertThat(bounds.getSubtreeBound(readSubtree(2))).isEqualTo(4);
    }

    /** Returns a cursor at the node LEFT, LEFT and its siblings. */
    private static SubtreeCursor readSubtree(int siblingCount) throws IOException {
        String text =
                "shared_lengths:0 suffix_lengths:2 child_indexes:[0,0] child_counts:2 branchings:7 sibling_counts:";
        SubtreeCursor cursor =
                new SubtreeCursor(TextFormat.parse(text + siblingCount, SubtreeList.class), TreeShape.BINARY);
        assertThat(cursor.moveToNext()).isTrue();
        return cursor;
    }

    private static SubtreeSet createSet(Step step) {
        SubtreeSet set = new SubtreeSet(TreeShape.BINARY);
        set.addPath(List.of(step));
        return set;
    }
}
