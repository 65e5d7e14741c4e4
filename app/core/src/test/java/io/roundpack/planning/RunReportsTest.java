package io.roundpack.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.records.packing.BoundCertificate;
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
}
