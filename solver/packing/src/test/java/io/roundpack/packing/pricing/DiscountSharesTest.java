package io.roundpack.packing.pricing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;

class DiscountSharesTest {
    @Test
    void firstSampleDividesASmallPartOfTheDiscountByTheSquareRootsOfTheFrequencies() {
        DiscountShares shares = new DiscountShares(3, List.of());

        shares.addSample(new double[] {900, 100, 0});

        assertThat(shares.getShare(1)).isBetween(0.01, 0.03);
        assertThat(shares.getShare(0)).isCloseTo(3 * shares.getShare(1), within(1e-6));
        assertThat(shares.getShare(2)).isZero();
    }

    @Test
    void treeWithoutNodesGivesNoDiscount() {
        DiscountShares shares = new DiscountShares(2, List.of());

        shares.addSample(new double[2]);

        assertThat(shares.copyShares()).containsExactly(0f, 0f);
    }

    @Test
    void oneSampleHardlyMovesInheritedShares() {
        DiscountShares shares = new DiscountShares(2, List.of(3f, 0f));

        shares.addSample(new double[] {0, 1});

        assertThat(shares.getShare(1)).isBetween(0.01, 0.05);
        assertThat(shares.getShare(0) + shares.getShare(1)).isCloseTo(1, within(1e-6));
    }
}
