package io.roundpack.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.migration.MoveLimits;
import io.roundpack.migration.MovePolicy;
import io.roundpack.migration.MoveSummary;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

class MoveTextTest {
    @Test
    void optionOfATradeOffReplacesAPriceOfMoves() {
        MoveSummary.TradeOff row = new MoveSummary.TradeOff(2, 4, 4, 0, false);

        assertThat(MoveText.describeOption(row, MovePolicy.DEFAULT)).isEqualTo("--max-moves 4");
        assertThat(MoveText.describeOption(row, new MovePolicy(OptionalInt.empty(), true, 0)))
                .isEqualTo("--max-moves 4 instead of --fewest-moves");
        assertThat(MoveText.describeOption(row, new MovePolicy(OptionalInt.of(1), false, 0)))
                .isEqualTo("--max-moves 4 instead of --power-off-price");
    }

    @Test
    void noOptionIsAdvisedForAPlanThatTheHostsCannotExecute() {
        MoveSummary.TradeOff row = new MoveSummary.TradeOff(3, 5, 3, 1, false);

        assertThat(MoveText.describeRow(row, 4, MoveLimits.DEFAULT)).isEqualTo("lacks a host or storage");
        assertThat(MoveText.describeRow(row, 2, MoveLimits.DEFAULT)).isEqualTo("--max-moves 5");
    }
}
