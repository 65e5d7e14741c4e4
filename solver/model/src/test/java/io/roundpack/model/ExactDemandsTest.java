package io.roundpack.model;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static io.roundpack.model.WorkloadFixture.readCsv;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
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
}
