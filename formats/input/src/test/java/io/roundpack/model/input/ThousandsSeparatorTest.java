package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.InputOptions;
import io.roundpack.model.InputOptions.DecimalMark;
import io.roundpack.model.Workload;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A separator of thousands must not make a demand 1,000 times smaller. */
class ThousandsSeparatorTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a,2.317,h1,running/b,3.141,h2,running/c,512,h1,running",
                "a,2.317,h1,running/b,3.141,h2,running",
                "a,1.500,h1,running/b,1.400,h2,running/c,5.000,h3,running/d,100,h1,running",
                "a,500,h1,running/b,2.048,h1,stopped",
                "a,500,h1,running/Z-VRA-h1,3.072,h1,running",
                "a,1.500,h1,running/b,1.400,h2,running/c,100,h1,stopped",
                "a,1.500,h1,running/b,9.100,h1,stopped/c,1.048.576,h9,stopped"
            })
    void pointThatMaySeparateThousandsIsRefused(String rows) {
        assertThatThrownBy(() -> readDisks(rows)).hasMessageContaining("--decimal-mark");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a,2.317,h1,running/b,31.415,h2,running/c,512,h1,running",
                "a,2.317,h1,running/b,0.141,h2,running",
                "a,2.048,h1,running/b,1.5,h1,stopped",
                "a,500,h1,running/b,2.048,h9,stopped",
                "a,500,h1,running/b,2.048,h1,finished"
            })
    void fractionOrUnreadNumberIsAccepted(String rows) {
        assertThat(readDisks(rows).getVms()).isNotEmpty();
    }

    @Test
    void resourceThatCannotHaveThousandsShowsTheMark() {
        SiteFixture site = new SiteFixture(directory, createOptions("cpu=64,network=25000"));

        assertThat(site.readRows("name,cpu,network/a,1.137,2.713/b,2.250,21.704")
                        .getVms())
                .hasSize(2);
        assertThatThrownBy(() -> site.readRows("name,cpu,network/a,1.137,1.500/b,2.250,500"))
                .hasMessageContaining("--decimal-mark");
    }

    private Workload readDisks(String rows) {
        return new SiteFixture(directory, createOptions("disk=4000")).readRows("name,disk,current_host,state/" + rows);
    }

    @ParameterizedTest
    @CsvSource({"COMMA, ','", "POINT, ."})
    void markThatTheHostsFileRequiresDoesNotShrinkTheVms(DecimalMark mark, String symbol) {
        InputOptions options = createOptions("memory=256GiB");
        String hosts = "name;memory (GiB)/h1;255" + symbol + "631";
        SiteFixture site = new SiteFixture(directory, options.withDecimalMark(mark)).withHosts(hosts);
        String rows = "name;memory (MiB)/a;196" + symbol + "608";

        assertThatThrownBy(() -> site.readRows(rows)).hasMessageContaining("--decimal-mark may describe --hosts alone");
        assertThat(site.readRows(rows + "/b;1" + symbol + "5").getVms()).hasSize(2);
        assertThat(site.withHosts(hosts + "0").readRows(rows).getVms()).hasSize(1);
        assertThat(new SiteFixture(directory, createOptions("memory=200000MiB"))
                        .withHosts(hosts + "0")
                        .readRows(rows)
                        .getVms()
                        .get(0)
                        .demands())
                .containsExactly(196_608L);
    }
}
