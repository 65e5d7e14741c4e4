package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

class RestartOnExistingHostsTest extends CommandTestBase {
    private static final int HOST_COUNT = 600;

    /** Only large has no restart, until small leaves b. The short lists of the others make every attempt for few hosts fail. */
    @Test
    void firstPlacementOfALargeClusterAddsNoHostForOneMissingRestart() throws IOException {
        StringBuilder vms = new StringBuilder("name,cpu,current_host,allowed_hosts\nlarge,8,a,a;b\nsmall,5,b,b;c;d\n");
        StringBuilder hosts = new StringBuilder("name,cpu\na,10\nb,10\nc,10\nd,10\n");
        for (int vm = 0; vm < 2 * HOST_COUNT; vm++) {
            int host = vm % HOST_COUNT;
            vms.append(
                    "vm%s,3,h%s,h%s;h%s\n".formatted(vm, host, host, (host + 1 + 7 * (vm / HOST_COUNT)) % HOST_COUNT));
            hosts.append(vm < HOST_COUNT ? "h" + host + ",10\n" : "");
        }
        Files.writeString(harness.resolvePath("vms.csv"), vms);
        Files.writeString(harness.resolvePath("hosts.csv"), hosts);

        harness.startCommand(
                        "solve",
                        "vms.csv",
                        "--hosts=hosts.csv",
                        "--tolerate-failures=1",
                        "--workers=1",
                        "--max-rounds=0",
                        "--output",
                        output)
                .expectExit(0);

        assertThat(output.readResult().get("hosts_to_add").intValue()).isZero();
    }
}
