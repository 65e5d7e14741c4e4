package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkSpeedColumnTest {
    @TempDir
    Path directory;

    private Workload readWorkload(String hosts) throws IOException {
        Path hostsFile = Files.writeString(directory.resolve("hosts.csv"), hosts.replace('#', '\n'));
        return WorkloadReader.readWorkload(
                Files.writeString(directory.resolve("vms.csv"), "name,cpu,current_host\na,4,h1\n"),
                InputOptions.NONE.withReading(new ReadOptions.Builder()
                        .setHostsFile(hostsFile.toString())
                        .build()));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            name,cpu,link_speed#h1,8,10 Gbit/s#h2,8,25Gbps     | [1250000000, 3125000000]
            name,cpu,Link Speed (Mbit/s)#h1,8,1000#h2,8,1 GB/s | [125000000, 1000000000]
            name;cpu;link_speed#h1;8;2,5 Gbit/s#h2;8;          | [312500000, 0]
            name,cpu,link_speed#h1,8,10GbE#h2,8,25G            | [1250000000, 3125000000]
            name,cpu,link_speed#h1,8,10 GBit/s#h2,8,100Mb      | [1250000000, 12500000]
            name,cpu#h1,8#h2,8                                 | [0, 0]
            """)
    void speedsAreInBytesPerSecondAndSplitNoHostType(String hosts, String expectedSpeeds) throws IOException {
        Workload workload = readWorkload(hosts);

        assertThat(workload.getHosts().stream().map(Host::linkSpeed).toList()).hasToString(expectedSpeeds);
        assertThat(workload.hasIdenticalHosts()).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            10            | with its unit
            10 GB         | with its unit
            10 gb/s       | --hosts-value
            0 Gbit/s      | from 1 Mbit/s
            999 Pbit/s    | to 100 Tbit/s
            -1 Gbit/s     | must not be negative
            fast          | is not a valid number
            """)
    void refusesCellThatIsNoBandwidth(String cell, String expectedMessage) {
        assertThatThrownBy(() -> readWorkload("name,cpu,link_speed#h1,8," + cell))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void oneSpeedIsEqualInEveryUnit() throws IOException {
        Random random = new Random(1);
        for (int caseIndex = 0; caseIndex < 30; caseIndex++) {
            long megabytes = 1 + random.nextInt(100_000);
            for (String cell : List.of(
                    megabytes + " MB/s",
                    8 * megabytes + "Mbit/s",
                    BigDecimal.valueOf(8 * megabytes, 3).toPlainString() + " Gbps")) {
                assertThat(readWorkload("name,cpu,link_speed#h1,8," + cell)
                                .getHosts()
                                .get(0)
                                .linkSpeed())
                        .as(cell)
                        .isEqualTo(megabytes * 1_000_000);
            }
        }
    }
}
