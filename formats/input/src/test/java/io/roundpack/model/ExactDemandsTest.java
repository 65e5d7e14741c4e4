package io.roundpack.model;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static io.roundpack.model.WorkloadFixture.readCsv;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Joiner;
import io.roundpack.formats.output.InstanceJson;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rounding refuses no item that fits its host exactly. */
class ExactDemandsTest {
    private static final String THIRD = "3.333333333333333333333333333";
    private static final InputOptions OPTIONS =
            createOptions("cpu=10", reading -> reading.setExclude(List.of("team=other")));

    private static Workload readGroup(String header, String cells, String lastDemand) {
        return readCsv(
                String.join(
                        "\n",
                        "name,cpu,current_host,team," + header,
                        "a," + THIRD + ",h1," + cells,
                        "b," + THIRD + ",h1," + cells,
                        "c," + lastDemand + ",h1," + cells,
                        "d,0.000000000001,h1,us,"),
                OPTIONS);
    }

    @ParameterizedTest
    @CsvSource({"affinity_group,'us,g'", "pinned,'us,true'", "pinned,'other,'"})
    void itemThatFitsExactlyFillsItsHost(String header, String cells) {
        Workload workload = readGroup(header, cells, "3.333333333333333333333333334");

        assertThat(ExactDemands.isRounded(workload)).isTrue();
        assertThat(new Plan(workload, List.of("h1", "h1", "h1", "h2")).getHostCount())
                .isEqualTo(2);
        assertThatThrownBy(() -> new Plan(workload, List.of("h1", "h1", "h1", "h1")))
                .hasMessageContaining("overloaded");
    }

    @ParameterizedTest
    @CsvSource({"3,10,true", "7,10,true", "12,10,true", "3,9.9999995,true", "3,9.99999999,false", "7,9.99999999,false"})
    void fractionsShareAHostOnlyIfTheyFitExactly(int denominator, BigDecimal capacity, boolean isExact) {
        Random random = new Random(denominator);
        // A random row may equal the total or the average of others.
        List<String> names =
                IntStream.range(2, 10).mapToObj(row -> "row-" + row).toList();
        InputOptions options = createOptions("cpu=" + capacity, reading -> reading.setLiteralValues(names));
        for (int trial = 0; trial < 20; trial++) {
            List<BigDecimal> demands = random.ints(8, 1, 5 * denominator)
                    .mapToObj(numerator -> BigDecimal.valueOf(numerator)
                            .divide(BigDecimal.valueOf(denominator), 27, RoundingMode.FLOOR))
                    .toList();
            Workload workload = readCsv("cpu\n" + Joiner.on('\n').join(demands), options);
            Instance instance = workload.getInstance();
            for (int mask = 0; mask < 1 << demands.size(); mask++) {
                int[] items = BitSet.valueOf(new long[] {mask}).stream().toArray();
                boolean fitsScaled = Arrays.stream(items)
                                .mapToLong(item -> instance.getDemand(item, 0))
                                .sum()
                        <= instance.getCapacity(0);
                boolean fitsExactly = Arrays.stream(items)
                                .mapToObj(demands::get)
                                .reduce(BigDecimal.ZERO, BigDecimal::add)
                                .compareTo(capacity)
                        <= 0;
                if (isExact || fitsScaled) {
                    assertThat(fitsScaled).as("set %d of %s", mask, demands).isEqualTo(fitsExactly);
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"0.5", "0.25", "0.01"})
    void fractionBelowTheScaleDoesNotJoinAFullHost(String demand) {
        String capacity = "999999999.999999999999999";
        Workload workload = readCsv("name,disk\nlarge," + capacity + "\nsmall," + demand, "disk=" + capacity);

        assertThat(workload.getInstance().getDemand(1, 0)).isPositive();
    }

    /** Three thirds fit the scaled limit if they are rounded down, but not the exact one. */
    @Test
    void fractionsStayRoundedUpIfTheyCouldExceedTheLoadLimit() {
        Workload workload = readCsv("name,cpu\na,%1$s\nb,%1$s\nc,%1$s".formatted(THIRD), "cpu=9.99999999");
        Resource resource = workload.getResources().get(0);
        Resource withHeadroom = new Resource(
                "cpu", "", resource.scale(), resource.hostCapacity(), BigDecimal.ONE, new BigDecimal("0.5"));
        Resource smaller = resource.withHostCapacity(BigDecimal.valueOf(5));

        for (List<Resource> sizes : List.of(List.of(withHeadroom), List.of(smaller, resource))) {
            List<Vm> vms = new ArrayList<>(workload.getVms());
            ExactDemands.fitFractions(vms, 0, sizes, vm -> new BigDecimal(THIRD));

            assertThat(Workload.sumDemands(vms, 0)).isGreaterThan(resource.computeLoadLimit());
        }
    }

    @Test
    void planIsCheckedAgainstTheExactDemands() {
        Workload rounded = readCsv("name,cpu\na,6.%1$s\nb,4.%1$s".formatted("0".repeat(26) + "1"), "cpu=10");
        Workload understated = new Workload(
                rounded.getSource(),
                rounded.getResources(),
                rounded.getVms().stream().map(vm -> vm.withDemand(0, 1)).toList());

        assertThat(InstanceJson.parseWorkload(InstanceJson.formatWorkload(rounded)))
                .isEqualTo(rounded);
        assertThatThrownBy(() -> new Plan(understated, List.of("h1", "h1")))
                .hasMessageContaining("the exact demands for cpu exceed");
    }

    @Test
    void itemThatExceedsItsHostInTheLastDigitIsRefused() {
        assertThatThrownBy(() -> readGroup("affinity_group", "us,g", "3.333333333333333333333333335"))
                .hasMessageContaining("exceeds the usable host capacity");
    }

    @Test
    void vmThatEqualsACapacityWithManyDigitsFits() {
        Workload workload = readCsv("name,cpu\na,255.99609375\nb," + THIRD, "cpu=255.99609375");

        assertThat(workload.getInstance().getDemand(0, 0))
                .isEqualTo(workload.getInstance().getCapacity(0));
    }

    @Test
    void relaxedItemHasAtMostTheExactDemandOfAllItsVms() {
        Workload workload = readCsv(
                "name,cpu,affinity_group\na,1.%1$s,g\nb,2.%1$s,g\nc,4.%1$s,g".formatted("0".repeat(26) + "1"),
                "cpu=10");

        assertThat(ExactDemands.relaxInstance(workload).getDemand(0, 0))
                .isEqualTo(workload.getResources()
                        .get(0)
                        .scaleQuantity(BigDecimal.valueOf(7))
                        .longValueExact());
    }

    /** The large VM is rounded down to the usable capacity. */
    @ParameterizedTest
    @CsvSource({"99999999.999999999999999,0", "99999998.999999999999999,2"})
    void failureIsAbsorbedOnlyWithinTheExactLoadLimit(String smallDemand, int expectedCount) {
        Workload workload = readCsv(
                "name,disk\nlarge,899999999.1\nsmall," + smallDemand,
                createOptions("disk=999999999").withHeadroom(Map.of("disk", "10%")));

        assertThat(RestartSearch.analyzeFailures(new Plan(workload, List.of("0", "1")))
                        .absorbedCount())
                .isEqualTo(expectedCount);
    }
}
