package io.roundpack.model.input;

import static io.roundpack.model.input.SiteFixture.listActions;
import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Host;
import io.roundpack.model.Workload;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A host is closed only if its excluded rows exceed its own size. */
class ClosedHostTest {
    @TempDir
    private Path directory;

    private Workload readRows(String hosts, String rows) {
        SiteFixture site = new SiteFixture(directory).withReading(reading -> reading.setExclude(List.of("name=x*")));
        return (hosts.isEmpty() ? site : site.withHosts(hosts)).readRows("name,cpu,current_host/" + rows);
    }

    @ParameterizedTest
    @CsvSource({"name/h1/h2, 8, ON", "'', 8, ON", "name/h1/h2, 9.5, UNAVAILABLE", "'', 9.5, UNAVAILABLE"})
    void hostIsClosedOnlyIfItIsOverloadedBesideItsOwnAgents(String hosts, String demand, Host.State expectedState) {
        Workload workload = readRows(hosts, "vCLS-1,1,h1/vCLS-2,3,h2/x," + demand + ",h1/a,1,h1/b,7,h2");

        assertThat(workload.getHosts().get(workload.findHostIndex("h1")).state())
                .isEqualTo(expectedState);
    }

    @Test
    void overloadedSmallHostClosesNoOther() {
        Workload workload = readRows("name,cpu/small,4/h2,10", "x1,5,small/x2,6,h2/a,1,h2");

        assertThat(listActions(workload, "h2", "h2")).contains("h2,keep", "small,unchanged");
    }
}
