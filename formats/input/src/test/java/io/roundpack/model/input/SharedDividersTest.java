package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.Host;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A column of both files divides the hosts if each VM has the value of its host. */
class SharedDividersTest {
    @TempDir
    private Path directory;

    private static final String HOSTS = "name,cpu,Environment/h1,8,prod/h2,8,prod/h3,8,test/h4,8,test";

    @ParameterizedTest
    @CsvSource({"Environment,h1,h2", "\u30AF\u30E9\u30B9\u30BF,h1,h2", "Tenant,'',''"})
    void hostsOfAnotherPartAreRefused(String header, String firstHost, String secondHost) {
        SiteFixture fixture = new SiteFixture(directory).withHosts(HOSTS.replace("Environment", header));
        String vms = "name,cpu,current_host,%s/a,1,%s,prod/b,2,%s,Prod".formatted(header, firstHost, secondHost);

        assertThatThrownBy(() -> fixture.readRows(vms)).hasMessageContainingAll(header, "unable to move");
        assertThat(fixture.withReading(reading -> reading.setHostsIgnoredColumns(List.of(header)))
                        .readRows(vms)
                        .getInventory())
                .hasSize(4);
        assertThat(fixture.withReading(reading -> reading.setIgnoredColumns(List.of(header)))
                        .readRows(vms)
                        .getInventory())
                .hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a,1,h1,prod/b,2,h2,test", "a,1,h1,prod/b,2,h2,/c,4,h3,"})
    void columnThatTheVmsDoNotFollowIsAccepted(String vms) {
        assertThat(new SiteFixture(directory)
                        .withHosts(HOSTS)
                        .readRows("name,cpu,current_host,Environment/" + vms)
                        .getInventory())
                .hasSize(4);
    }

    @ParameterizedTest
    @CsvSource({
        "Rack,left,right",
        "Owner,Ann,Bob",
        "Asset tag,X17,X18",
        "Sockets,2,4",
        "Backup,yes,no",
        "Location,Rack A,Rack B"
    })
    void detailIsAccepted(String header, String first, String second) {
        assertThat(new SiteFixture(directory)
                        .withHosts("name,cpu,%s/h1,8,%s/h2,8,%s".formatted(header, first, second))
                        .readRows("name,cpu,current_host,%s/a,1,h1,%s".formatted(header, first))
                        .getInventory())
                .hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"Environment=prod,", ",Environment=test"})
    void filterSelectsTheHostsOfItsPart(@Nullable String inclusion, @Nullable String exclusion) {
        assertThat(new SiteFixture(directory)
                        .withHosts(HOSTS)
                        .withReading(reading -> reading.setInclude(
                                        Stream.ofNullable(inclusion).toList())
                                .setExclude(Stream.ofNullable(exclusion).toList()))
                        .readRows("name,cpu,current_host,Environment/a,1,h1,prod/b,2,h2,prod/c,4,h3,test")
                        .getInventory())
                .extracting(Host::name)
                .containsExactly("h1", "h2");
    }

    @ParameterizedTest
    @CsvSource({
        "Env=prod,,shared,test,2",
        "Env=prod,,-,test,2",
        ",Env=test,spare,test,2",
        "Env=prod,,shared,shared,1",
        "Env=prod,,Production,test,2",
        "Env=prod,,prod;test,test,2",
        ",Env=test,Production,test,2",
        ",Env=test,prod;test,test,2",
        "Env=prod,,Testing,test,1",
        "Env=prod,,preprod,test,1",
        "Env=prod,,dev;test,test,1",
        "Env=prod,,Production,Production,1",
        "Env=prod,,dmz,test,1"
    })
    void idleHostOfNoPartStaysInItsCluster(
            @Nullable String inclusion,
            @Nullable String exclusion,
            String idlePart,
            String otherPart,
            int expectedHostCount) {
        assertThat(new SiteFixture(directory)
                        .withHosts(
                                "name,cpu,cluster,Env/h1,8,x,prod/h2,8,y,%s/h3,8,x,%s".formatted(otherPart, idlePart))
                        .withReading(reading -> reading.setInclude(
                                        Stream.ofNullable(inclusion).toList())
                                .setExclude(Stream.ofNullable(exclusion).toList()))
                        .readRows("name,cpu,current_host,cluster,Env/a,1,h1,x,prod/b,2,h2,y," + otherPart)
                        .getInventory())
                .hasSize(expectedHostCount);
    }
}
