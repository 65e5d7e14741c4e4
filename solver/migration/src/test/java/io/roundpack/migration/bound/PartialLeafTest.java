package io.roundpack.migration.bound;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.TextFormat;
import io.roundpack.records.moves.MovePrices;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The parts of a proof normally have equal prices, but no bound may depend on that. */
class PartialLeafTest {
    private static final String FIRST_PART = "stay_price:9 item_prices:[5,2] host_values:[7,0] new_host_value:3";

    private static MovePrices parseLeaf(String text) throws IOException {
        return TextFormat.parse(text, MovePrices.class);
    }

    @Test
    void joinedLeafHasTheLeastPricesAndEveryValue() throws IOException {
        assertThat(ExactPricing.joinParts(
                        List.of(parseLeaf(FIRST_PART), parseLeaf("stay_price:9 item_prices:[4,3] host_values:[0,8]"))))
                .isEqualTo(parseLeaf("stay_price:9 item_prices:[4,2] host_values:[7,8] new_host_value:3"));
    }

    @Test
    void partsWithDifferentStayPricesAreRefused() throws IOException {
        List<MovePrices> parts =
                List.of(parseLeaf(FIRST_PART), parseLeaf("stay_price:8 item_prices:[5,2] host_values:[0,8]"));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> ExactPricing.joinParts(parts))
                .withMessageContaining("stay prices");
    }
}
