package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.system.harness.ProcessHarness;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of two hosts can be emptied, and the one with fewer VMs takes longer than the window. */
class WindowHostsTest {
    @ParameterizedTest
    @CsvSource({"100, 10 Gbit/s", "8, 1 Gbit/s"})
    void planEmptiesTheHostThatFitsTheWindow(int slowVmMemory, String slowLinkSpeed, @TempDir Path directory)
            throws IOException {
        Path vms = Files.writeString(directory.resolve("vms.csv"), """
                name,cpu,memory (GiB),current_host,pinned
                base,12,8,target,true
                large1,2,%1$d,slow,
                large2,2,%1$d,slow,
                small1,1,2,quick,
                small2,1,2,quick,
                small3,1,2,quick,
                small4,1,2,quick,
                """.formatted(slowVmMemory));
        Path hosts = Files.writeString(directory.resolve("hosts.csv"), """
                name,cpu,memory (GiB),link_speed
                target,16,256,10 Gbit/s
                slow,16,256,%s
                quick,16,256,10 Gbit/s
                """.formatted(slowLinkSpeed));
        Path output = directory.resolve("run");

        try (ProcessHarness harness = new ProcessHarness(directory)) {
            harness.runCommand("solve", vms, "--hosts", hosts, "--workers=1", "--window=2m", "--output", output);
        }

        assertThat(Files.readAllLines(output.resolve("hosts.csv"))).contains("slow,keep", "quick,power_off");
    }
}
