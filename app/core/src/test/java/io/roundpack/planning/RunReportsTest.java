package io.roundpack.planning;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputSource;
import io.roundpack.model.Resource;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.HostTypeArgument;
import io.roundpack.records.packing.PoolArgument;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.records.packing.SubsetRowCut;
import io.roundpack.report.RunReport.Argument;
import io.roundpack.report.RunReport.RootBound;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunReportsTest {
    /** A host without capacities has 10 of each resource. */
    private static Workload createWorkload(List<Host> hosts, long[][] demands) {
        return new Workload(
                new InputSource("", InputOptions.NONE, List.of()),
                IntStream.range(0, demands[0].length)
                        .mapToObj(dimension -> new Resource(
                                "r" + dimension, "", BigInteger.ONE, BigDecimal.TEN, BigDecimal.ONE, BigDecimal.ZERO))
                        .toList(),
                IntStream.range(0, demands.length)
                        .mapToObj(vm -> new Vm("vm" + vm, vm, Longs.asList(demands[vm]), null, List.of(), null))
                        .toList(),
                hosts);
    }

    /** One large host and two small ones hold 10, 4 and 4. */
    @ParameterizedTest
    @CsvSource({"2, 0, VOLUME", "3, 0, HOST_TYPES", "3, 3, REQUIRED_HOSTS"})
    void boundForHostTypesNamesAnArgumentThatSuffices(int bound, int keptCount, Argument expectedArgument) {
        List<Host> hosts = IntStream.range(0, 3)
                .mapToObj(host -> new Host("h" + host, Host.State.ON, List.of(BigDecimal.valueOf(host == 0 ? 10 : 4)))
                        .withKeepOn(host < keptCount))
                .toList();
        BoundCertificate certificate = BoundCertificate.newBuilder()
                .setBound(bound)
                .setHostTypes(HostTypeArgument.getDefaultInstance())
                .build();

        assertThat(RunReports.convertCertificate(createWorkload(hosts, new long[][] {{8}, {3}, {3}}), certificate)
                        .argument())
                .isEqualTo(expectedArgument);
    }

    @Test
    void cutDeductsItsPenaltyForEveryTwoItems() {
        Workload workload = createWorkload(List.of(), new long[][] {{4}, {5}, {4}, {5}, {4}});
        BoundCertificate certificate = BoundCertificate.newBuilder()
                .setBound(3)
                .setPrices(PriceArgument.newBuilder()
                        .addAllPrices(List.of(10L, 11L))
                        .addCuts(SubsetRowCut.newBuilder()
                                .addAllTypes(List.of(0, 1))
                                .setPenalty(7)))
                .build();

        assertThat(RunReports.convertCertificate(workload, certificate))
                .isEqualTo(new RootBound(3, Argument.PRICES, List.of(10L, 11L, 10L, 11L, 10L), 14));
    }

    @Test
    void thePricesOfAProjectionBelongToItsMergedTypes() {
        Workload workload = createWorkload(List.of(), new long[][] {{6, 1}, {6, 2}, {7, 1}});
        BoundCertificate certificate = BoundCertificate.newBuilder()
                .setBound(3)
                .setPrices(PriceArgument.newBuilder()
                        .addAllPrices(List.of(10L, 0L, 11L))
                        .addProjectedDimensions(0))
                .build();

        assertThat(RunReports.convertCertificate(workload, certificate).itemPrices())
                .containsExactly(10L, 10L, 11L);
    }

    @Test
    void aPoolCertificateIsNoVolumeBound() {
        BoundCertificate certificate = BoundCertificate.newBuilder()
                .setBound(2)
                .setPool(PoolArgument.getDefaultInstance())
                .build();

        assertThat(RunReports.convertCertificate(createWorkload(List.of(), new long[][] {{6}, {6}}), certificate)
                        .argument())
                .isEqualTo(Argument.POOL);
    }
}
