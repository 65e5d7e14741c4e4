package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static io.roundpack.model.WorkloadFixture.readCsv;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputOptions.DecimalMark;
import io.roundpack.model.Placement;
import io.roundpack.model.Workload;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.BigRange;
import net.jqwik.api.constraints.Scale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuantityTest {
    private static Workload readPair(InputOptions options, String header, Object first, Object second) {
        return readCsv("name;" + header + "\na;" + first + "\nb;" + second + "\n", options);
    }

    private static boolean fitsOneHost(Workload pair) {
        return new Placement(new int[2]).findViolation(pair.getInstance()).isEmpty();
    }

    @Property(tries = 200, seed = "1")
    void decimalsFitExactlyWhenTheirSumDoes(
            @ForAll @BigRange(min = "0.000001", max = "999999") @Scale(6) BigDecimal first,
            @ForAll @BigRange(min = "0.01", max = "999999") @Scale(2) BigDecimal second) {
        BigDecimal sum = first.add(second);
        InputOptions exactHost = createOptions("x=" + sum).withDecimalMark(DecimalMark.POINT);
        InputOptions smallerHost =
                createOptions("x=" + sum.subtract(new BigDecimal("1e-9"))).withDecimalMark(DecimalMark.POINT);

        assertThat(fitsOneHost(readPair(exactHost, "x", first, second))).isTrue();
        assertThat(fitsOneHost(readPair(smallerHost, "x", first, second))).isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            x=512GiB   | x        | 512MiB    | 1,5 Gi  | 2
            x=2G       | x        | 1GiB      | 0       | 1.073741824
            x=64cores  | x        | 500m      | 2       | 2.5
            x=10Gbit/s | x        | 1Gbps     | 500Mbps | 1.5
            x=3GHz     | x        | 1500 MHz  | 1ghz    | 2.5
            x=1TiB     | X (GiB)  | 512       | 256     | 0.75
            disk_gb=90 | Disk GB  | 10        | 0MB     | 10
            x=4cores   | x        | 250000000n | 500u   | 0.2505
            x=32Gi     | x        | 2469606195200m | 1Gi | 3.3
            x=4cores   | x        | <none>    | 250m    | 0.25
            x=8cores   | x        | 100m,50m  | 2,2     | 4.15
            x=64GiB    | x (MiB)  | 4,096     | 16,384  | 20
            """)
    void unitsConvertExactly(String host, String header, String first, String second, BigDecimal expectedTotal) {
        assertThat(readPair(createOptions(host), header, first, second).computeTotalDemand(0))
                .isEqualByComparingTo(expectedTotal);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            x=512GiB   | x       | 4     | 4     | row 2: x "4" has no unit, but the --host capacity (512 GiB) has one
            x=512GiB   | x       | 4GiB  | 4     | row 3: x "4" has no unit
            x=512      | x       | 4GiB  | 4GiB  | row 2: x "4GiB" has a unit (GiB), but the --host capacity (512) has none
            x=512      | x [MiB] | 4     | 4     | row 2: x "4" has a unit (MiB)
            x=64       | x       | 500m  | 2     | as in --host x=64cores
            x=10Gbit/s | x       | 4GiB  | 0     | does not convert
            x=10Gbit/s | x       | 4mb/s | 0     | unknown unit ("mb/s")
            x=5000     | x       | 1.024 | 7     | row 2: x "1.024" is ambiguous
            x=5000     | x       | 7     | 1,024 | row 3: x "1,024" is ambiguous
            x=512GiB   | x (MB)  | 4   | 4     | row 2: x "4" cannot be converted from MB to GiB, because MB may mean MiB. Pass --kilobyte
            x=2TB      | x       | 4GB   | 0     | cannot be converted from GB to TB
            x=2GB      | x       | 1GiB  | 0     | because GB may mean GiB
            x=1Gbit/s  | x       | 4MB/s | 0     | because MB/s may mean MiB/s
            x=4Gi      | x       | 512m  | 0     | row 2: x "512m" is ambiguous
            x=8cores   | x       | 500m  | 2,2   | row 3: x "2,2" is ambiguous. Pass --sum-lists
            x=8cores   | x       | 500m  | 2,500m | row 3: x "2,500m" is ambiguous. Pass --sum-lists
            x=8cores   | x       | <none> | <none> | means no request, in every row
            x=64GiB    | x (MiB) | 4,096 | 1,500 | row 3: x "1,500" is ambiguous
            x=0        | x       | 0     | 0     | --host "x=0" must be a positive number
            x=1e19     | x       | 1     | 1     | must be positive and below 2^63
            """)
    void quantitiesAreNeverGuessed(String host, String header, String first, String second, String expectedMessage) {
        assertThatThrownBy(() -> readPair(createOptions(host), header, first, second))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({"POINT, 8.024", "COMMA, 1031"})
    void decimalMarkOptionResolvesAmbiguity(DecimalMark mark, BigDecimal expectedTotal) {
        Workload workload = readPair(createOptions("x=5000").withDecimalMark(mark), "x", "1.024", "7");

        assertThat(workload.computeTotalDemand(0)).isEqualByComparingTo(expectedTotal);
    }

    @ParameterizedTest
    @CsvSource({"4, 10%, 230", "1.5, 0.25, 72", "1, 0%, 64", "1, 12.5 %, 56"})
    void usableCapacityIsRoundedDownOnce(String overcommit, String headroom, long expectedCapacity) {
        InputOptions options = createOptions("iops=64")
                .withOvercommit(Map.of("IOPS", overcommit))
                .withHeadroom(Map.of("iops", headroom));

        assertThat(readPair(options, "iops", 1, expectedCapacity).getInstance().getCapacity(0))
                .isEqualTo(expectedCapacity);
        assertThatThrownBy(() -> readPair(options, "iops", 1, expectedCapacity + 1))
                .hasMessageContaining("fits no host");
    }

    @ParameterizedTest
    @CsvSource({"1024, 32", "1000, 30.517578125"})
    void kilobyteOptionSettlesDecimalUnits(int kilobyte, BigDecimal expectedTotal) {
        InputOptions options = createOptions("x=512GiB", reading -> reading.setKilobyte(kilobyte));

        assertThat(readPair(options, "x_mb", 16384, 16384).computeTotalDemand(0))
                .isEqualByComparingTo(expectedTotal);
    }

    @Test
    void commaInTabSeparatedDemandsNeedsEvidenceOrAnOption() {
        String text = "name\tcpu\na\t8,8\nb\t1\n";
        InputOptions host = createOptions("cpu=64");

        assertThatThrownBy(() -> readCsv(text, host)).hasMessageContaining("row 2: cpu \"8,8\" is ambiguous");
        assertThat(readCsv(text, createOptions("cpu=64", reading -> reading.setSumLists(true)))
                        .computeTotalDemand(0))
                .isEqualByComparingTo("17");
        assertThat(readCsv(text, host.withDecimalMark(DecimalMark.COMMA)).computeTotalDemand(0))
                .isEqualByComparingTo("9.8");
        assertThat(readCsv(text + "c\t0,25\n", host).computeTotalDemand(0)).isEqualByComparingTo("10.05");
    }

    @Test
    void blankIsZeroOnlyForTheNamedResource() {
        InputOptions options = createOptions("cpu=8,disk=100", reading -> reading.setBlankAsZero(List.of("Disk")));

        assertThat(readCsv("name,cpu,disk\na,1,\nb,1,7\n", options).computeTotalDemand(1))
                .isEqualByComparingTo("7");
        assertThatThrownBy(() -> readCsv("name,cpu,disk\na,,1\n", options)).hasMessageContaining("--blank-as-zero cpu");
    }

    @Property(tries = 200, seed = "1")
    void longDecimalsAreRoundedUpByLessThanTheStatedFractionOfAHost(
            @ForAll @BigRange(min = "0", max = "4095") @Scale(27) BigDecimal demand) {
        Workload workload = readPair(
                createOptions("x=4096").withDecimalMark(DecimalMark.POINT), "x", demand.toPlainString(), "1e-27");

        BigDecimal rounded = workload.getResources()
                .get(0)
                .toQuantity(BigInteger.valueOf(workload.getInstance().getDemand(0, 0)));
        assertThat(rounded.subtract(demand)).isBetween(BigDecimal.ZERO, new BigDecimal("4096e-8"));
        assertThat(workload.getSource().describeRounding()).get().asString().contains("demands for x");
    }

    @Test
    void absoluteHeadroomIsSubtractedBeforeOvercommit() {
        InputOptions options =
                createOptions("x=32Gi").withHeadroom(Map.of("x", "2048Mi")).withOvercommit(Map.of("x", "2"));

        assertThat(fitsOneHost(readPair(options, "x", "30Gi", "30Gi"))).isTrue();
        assertThat(fitsOneHost(readPair(options, "x", "30Gi", "30721Mi"))).isFalse();
    }

    @Test
    void invalidPolicyIsRefusedByOptionAndValue() {
        InputOptions host = createOptions("cpu=64");

        Map.of(
                        host.withHeadroom(Map.of("cpu", "10")),
                        "--headroom \"cpu=10\" must be at least 0% and below 100%",
                        host.withOvercommit(Map.of("cpu", "0")),
                        "--overcommit \"cpu=0\" must be a positive factor",
                        host.withOvercommit(Map.of("cpus", "4")),
                        "--overcommit \"cpus=4\" must name one of: cpu",
                        host.withUnits(Map.of("cpu", "x")),
                        "the unit \"x\" of \"cpu\" is unknown",
                        InputOptions.NONE,
                        "requires --host")
                .forEach((options, expectedMessage) ->
                        assertThatThrownBy(() -> readPair(options, "cpu", 1, 1)).hasMessageContaining(expectedMessage));
    }
}
