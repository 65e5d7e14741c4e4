package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A host's capacity is the lower of --host and its cell. */
class HostCapacitiesTest {
    private HostsFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new HostsFixture(directory);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            memory / a,8 => memory / h1,64 / h2,256 / h3, => memory=128 => h1 64, h2 128, h3 128
            memory / a,8 => memory / h1,64 / h2,256 => => h1 64, h2 256
            memory / a,8GiB => memory (MiB) / h1,65536 / h2,1 TiB => memory=128GiB => h1 64 GiB, h2 128 GiB
            memory / a,8GiB => memory / h1,64 / h2,96 => memory=128GiB => h1 64 GiB, h2 96 GiB
            memory / a,8 => memory (GiB) / h1,64 / h2,96 => memory=128 => h1 64, h2 96
            cpu / a,2 => cpu / h1,7500m / h2,16 => => h1 7.5 cores, h2 16 cores
            cpu / a,2 => cpu,memory / h1,8,64 / h2,16,64 => => h1 8, h2 16
            cpu,disk / a,2,10 => disk / h1,100 / h2,200 => cpu=8 => h1 8 100, h2 8 200
            cpu / a,2 => pods / h1,3 / h2,5 => cpu=8 => h1 8 3, h2 8 5
            cpu,gpu / a,2,1 => cpu,gpu / h1,8,2 / h2,8,0 => => h1 8 2, h2 8 0
            """)
    void eachHostHasItsOwnCapacities(String vms, String hosts, @Nullable String host, String expectedSizes)
            throws IOException {
        assertThat(HostsFixture.describeHosts(fixture.readWorkload("name," + vms, "name," + hosts, host)))
                .isEqualTo(expectedSizes);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            memory / h1,65536 => memory=128 => seems to have another unit
            memory / h1,65536 => memory=128GiB => seems to have another unit
            memory (GiB) / h1,65536 => memory=128GiB => seems to have another unit
            memory / h1,1 => memory=512 => seems to have another unit
            memory / h1,65536 => => may have different units
            memory / h1,64GHz => memory=128GiB => does not convert
            memory / h1,64 / h2,32GiB => memory=128GiB => does not convert
            memory / h1,64GB => memory=128GiB => --kilobyte
            memory / h1,64 / h2, => => is missing. Write the capacity, or 0 if the host has none
            memory / h1,64 / h2,n/a => memory=128 => n/a
            """)
    void doubtfulCapacityIsRefused(String hosts, @Nullable String host, String expectedMessage) {
        assertThatThrownBy(() -> fixture.readWorkload("name,memory / a,8", "name," + hosts, host))
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void declaredUnitAndHeaderApply() throws IOException {
        assertThat(HostsFixture.describeHosts(fixture.readWorkload(
                        "name,memory / a,8GiB",
                        "name,RAM / h1,65536",
                        "memory=128GiB",
                        HostsFixture.setSchema("hosts: {RAM: {field: memory, unit: MiB}}"))))
                .isEqualTo("h1 64 GiB");
    }

    @Test
    void headersOfPowerCliStateBinaryUnits() throws IOException {
        assertThat(fixture.readWorkload(
                                "name,MemoryMB / a,1536",
                                "name,MemoryTotalGB / h1,63.5",
                                null,
                                HostsFixture.setSchema("{vms: {MemoryMB: memory}, hosts: {MemoryTotalGB: memory}}"))
                        .computeTotalDemand(0))
                .isEqualByComparingTo("1.5");
    }

    @Test
    void unitOfTheDemandsDoesNotExcusePlainCapacitiesOfAnotherMagnitude() {
        assertThatThrownBy(() -> fixture.readWorkload(
                        "name,RAM (GB) / a,48",
                        "name,memory / h1,65536",
                        null,
                        HostsFixture.setSchema("vms: {RAM (GB): memory}")))
                .hasMessageContaining("--hosts-unit memory=UNIT");
    }

    @Test
    void decimalMarkOfTheVmTableDoesNotEnlargeAHost() throws IOException {
        InputOptions options = fixture.createOptions("name,disk / h1,1.920 / h2,3.5", "disk=4000", reading -> reading)
                .withDecimalMark(InputOptions.DecimalMark.COMMA);

        assertThatThrownBy(() -> fixture.readFleet("name;disk / a;0,5", options))
                .hasMessageContaining("--decimal-mark contradicts");
    }

    @Test
    void placeholderOfTheVmTableDoesNotGiveAHostTheSizeOfTheOption() {
        assertThatThrownBy(() -> fixture.readWorkload(
                        "name,cpu,affinity_group / a,2,unknown",
                        "name,cpu / h1,unknown",
                        "cpu=8",
                        reading -> reading.setEmptyValues(List.of("unknown"))))
                .hasMessageContaining("cpu \"unknown\"");
    }

    @Test
    void wideVmDoesNotLeaveAHostInMaintenanceForASmallerOne() {
        assertThatThrownBy(() -> fixture.readFleet(
                        "name,cpu,current_host / a,24,h1",
                        fixture.createOptions("name,state,cpu / h1,maintenance,32 / h2,on,8", null, reading -> reading)
                                .withOvercommit(Map.of("cpu", "4"))))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("\"a\"");
    }
}
