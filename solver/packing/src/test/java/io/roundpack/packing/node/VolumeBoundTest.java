package io.roundpack.packing.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.records.packing.BoundCertificate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VolumeBoundTest {
    @ParameterizedTest
    @CsvSource({"4, 2, 0", "5, 3, 1"})
    void boundIsThatOfTheFirstDimensionThatNeedsTheMostHosts(long demand, int expectedBound, int expectedDimension) {
        long[][] demands = {{6, 8, 1}, {6, 8, 1}, {1, demand, 1}};

        BoundCertificate certificate =
                VolumeBound.createCertificate(new RootTypes(new Instance(new long[] {10, 10, 10}, demands)).getNode());

        assertThat(certificate.getBound()).isEqualTo(expectedBound);
        assertThat(certificate.getVolume().getDimension()).isEqualTo(expectedDimension);
    }
}
