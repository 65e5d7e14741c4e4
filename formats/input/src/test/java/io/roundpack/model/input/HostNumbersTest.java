package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Numbers whose meaning depends on other columns. */
class HostNumbersTest {
    private static final String VMS = "name,memory,current_host / a,32,h1";

    private HostsFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new HostsFixture(directory);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            name,memory,cost / h1,"62,5",1.200 | h1 62.5 | 1200
            name,memory,cost / h1,"1,024",510.5 | h1 1024 | 510.5
            name,memory,cost / h1,1.024,"510,5" | h1 1024 | 510.5
            name;memory;cost / h1;62,5;1.200 | h1 62.5 | 1200
            name;memory;cost / h1;62,5;1,200 | h1 62.5 | 1.2
            name,memory,cost / h1,64,1.200 | h1 64 | 1.2
            """)
    void everyColumnOfTheHostsShowsTheDecimalMarkAlsoOnTheNextNight(
            String hosts, String expectedHosts, String expectedCost) throws IOException {
        Workload workload = fixture.readWorkload(VMS, hosts, null);
        Workload nextWorkload = fixture.readWorkload(VMS, fixture.writeNextHosts(List.of(workload)), null);

        assertThat(List.of(workload, nextWorkload)).allSatisfy(night -> {
            assertThat(HostsFixture.describeHosts(night)).isEqualTo(expectedHosts);
            assertThat(night.getHosts().get(0).cost()).isEqualByComparingTo(expectedCost);
        });
    }

    @Test
    void nameOfALinkSpeedShowsNoDecimalMark() {
        assertThatThrownBy(() -> fixture.readWorkload(VMS, "name;memory;cost;link_speed / h1;64;1.200;2.5GbE", null))
                .hasMessageContaining("\"1.200\" is ambiguous");
    }

    @ParameterizedTest
    @CsvSource({"Load (%), Size", "load_pct, Size", "LoadPercent, Size", "Load, Size %"})
    void percentagesBesideAmountsAreRefused(String vmHeader, String hostHeader) {
        assertThatThrownBy(() -> readLoad(vmHeader, hostHeader, List.of())).hasMessageContaining("has percentages");
    }

    @ParameterizedTest
    @CsvSource({"Load (%), Size (%), ''", "Load (%), Size, %", "CPU 95th percentile, Size, ''"})
    void amountsAndPercentagesOfOneAmountAreRead(String vmHeader, String hostHeader, String literalValue)
            throws IOException {
        assertThat(readLoad(vmHeader, hostHeader, List.of(literalValue)).getVms())
                .hasSize(1);
    }

    private Workload readLoad(String vmHeader, String hostHeader, List<String> literalValues) throws IOException {
        String schema = "{vms: {'%s': cpu}, hosts: {'%s': cpu}}".formatted(vmHeader, hostHeader);
        return fixture.readWorkload(
                "name," + vmHeader + " / a,25",
                "name," + hostHeader + " / h1,32",
                null,
                reading -> HostsFixture.setSchema(schema).apply(reading).setLiteralValues(literalValues));
    }
}
