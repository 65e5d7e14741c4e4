package io.roundpack.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.PoolArgument;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.records.packing.SubsetRowCut;
import io.roundpack.report.RunReport.Argument;
import io.roundpack.report.RunReport.RootBound;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunReportsTest {
    @Test
    void cutDeductsItsPenaltyForEveryTwoItems() {
        Instance instance = new Instance(new long[] {10}, new long[][] {{4}, {5}, {4}, {5}, {4}});
        BoundCertificate certificate = BoundCertificate.newBuilder()
                .setBound(3)
                .setPrices(PriceArgument.newBuilder()
                        .addAllPrices(List.of(10L, 11L))
                        .addCuts(SubsetRowCut.newBuilder()
                                .addAllTypes(List.of(0, 1))
                                .setPenalty(7)))
                .build();

        assertThat(RunReports.convertCertificate(instance, certificate))
                .isEqualTo(new RootBound(3, Argument.PRICES, List.of(10L, 11L, 10L, 11L, 10L), 14));
    }

    @Test
    void thePricesOfAProjectionBelongToItsMergedTypes() {
        Instance instance = new Instance(new long[] {10, 10}, new long[][] {{6, 1}, {6, 2}, {7, 1}});
        BoundCertificate certificate = BoundCertificate.newBuilder()
                .setBound(3)
                .setPrices(PriceArgument.newBuilder()
                        .addAllPrices(List.of(10L, 0L, 11L))
                        .addProjectedDimensions(0))
                .build();

        assertThat(RunReports.convertCertificate(instance, certificate).itemPrices())
                .containsExactly(10L, 10L, 11L);
    }

    @Test
    void aPoolCertificateIsNoVolumeBound() {
        BoundCertificate certificate = BoundCertificate.newBuilder()
                .setBound(2)
                .setPool(PoolArgument.getDefaultInstance())
                .build();

        assertThat(RunReports.convertCertificate(new Instance(new long[] {10}, new long[][] {{6}, {6}}), certificate)
                        .argument())
                .isEqualTo(Argument.POOL);
    }
}
