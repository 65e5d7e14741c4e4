package io.roundpack.migration.search;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RiskSumTest {
    /** The error compensation of DoubleStream.sum may differ between JDKs. */
    @Test
    void sumIsRoundedAfterEachAdditionInIndexOrder() {
        assertThat(HeadroomBalancer.sumInOrder(new double[] {1, 1e-16, 1e-16})).isEqualTo(1);
        assertThat(HeadroomBalancer.sumInOrder(new double[] {1e-16, 1e-16, 1})).isEqualTo(Math.nextUp(1.0));
    }
}
