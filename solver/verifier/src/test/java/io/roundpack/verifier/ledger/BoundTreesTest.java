package io.roundpack.verifier.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.TextFormat;
import io.roundpack.records.ledger.RoundLedger;
import io.roundpack.verifier.VerificationException;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BoundTreesTest {
    private final BoundTrees trees = new BoundTrees();

    /** Tree 1 opens in round 1 and is proven in round 3. Tree 2 opens in round 1 and is refuted in round 2. */
    @BeforeEach
    void applyLedgers() throws IOException {
        applyLedger(1, "opened_trees {tree_id:1 root_child_count:1} opened_trees {tree_id:2 root_child_count:1}");
        applyLedger(2, "ended_trees {tree_id:2 outcome:REFUTED}");
        applyLedger(3, "ended_trees {tree_id:1 outcome:PROVEN}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            3 | ended_trees {tree_id:1 outcome:PROVEN}      | ends twice
            4 | ended_trees {tree_id:2 outcome:PROVEN}      | is not open
            0 | closed_bound_subtrees {tree_id:1}           | is not open
            4 | ended_trees {tree_id:3 outcome:PROVEN}      | never opened
            4 | opened_trees {tree_id:1 root_child_count:1} | tree_id
            4 | opened_trees {tree_id:3}                    | has no child
            """)
    void rejectsALedgerThatContradictsTheLifetimeOfATree(int round, String ledger, String expectedMessage) {
        assertThatThrownBy(() -> applyLedger(round, ledger))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void treePrunesOnlyOnceItIsProven() {
        assertThat(trees.getProvenTree(1, 3).getTreeId()).isEqualTo(1);
        assertThatThrownBy(() -> trees.getProvenTree(1, 2)).hasMessageContaining("not proven");
        assertThatThrownBy(() -> trees.getProvenTree(2, 3)).hasMessageContaining("not proven");
    }

    private void applyLedger(int round, String text) throws IOException {
        var unused = trees.applyLedger(round, TextFormat.parse(text, RoundLedger.class), List.of());
    }
}
