package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.roundpack.rpc.Credentials;
import io.roundpack.system.harness.Conditions;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TeamCommandTest extends CommandTestBase {
    @AfterEach
    void stopCluster() {
        harness.runCommand("cluster", "stop");
    }

    @Test
    void teamsSeeTheirOwnLabelledRunsAndTheMasterLogsEachCaller() throws IOException {
        int port = TestCluster.reserveAddressRange().getPort();
        harness.runCommand("cluster", "start", "--workers=1", "--port", port);
        Path red = harness.resolvePath("red");
        Path blue = harness.resolvePath("blue");
        harness.runCommand("credentials", "issue", "--role=client", "--team=red", red);
        harness.runCommand("credentials", "issue", "--role=client", "--team=blue", blue);
        Path input = Files.writeString(harness.resolvePath("fleet.csv"), "name,cpu,cluster\na,1,west\nb,1,east\n");

        harness.runCommand(
                "solve",
                input,
                "--host=cpu=4",
                "--output",
                output,
                "--cluster=127.0.0.1:" + port,
                "--credentials",
                red,
                "--label=site=one");

        List<String> lines = harness.runCommand("list", "--credentials", red, "--label=site=one")
                .readStdout()
                .lines()
                .toList();
        assertThat(lines).hasSize(3);
        assertThat(lines.get(1)).containsSubsequence("red", "east", "site=one");
        assertThat(lines.get(2)).containsSubsequence("red", "west", "site=one");
        String runId = lines.get(1).substring(0, lines.get(1).indexOf(' '));
        assertThat(harness.runCommand("list", "--team=red").readStdout()).contains(runId);
        assertThat(harness.runCommand("list", "--label=site=two").readStdout()).doesNotContain(runId);
        assertThat(harness.runCommand("list", "--credentials", blue).readStdout())
                .doesNotContain(runId);
        assertThat(harness.startCommand("delete", runId, "--credentials", blue)
                        .expectExit(1)
                        .readStderr())
                .contains("does not belong to the team blue");
        assertThat(harness.runCommand("cluster", "status", "--workers", "--credentials", blue)
                        .readStdout())
                .contains("RUNNING_TASKS");
        assertThat(readAuditLines())
                .anyMatch(line -> Stream.of("SubmitRun", runId, "red-client").allMatch(line::contains))
                .anyMatch(line ->
                        Stream.of("PERMISSION_DENIED", runId, "blue-client").allMatch(line::contains));
    }

    @Test
    void untrustedCertificateIsAudited() throws IOException {
        HostAndPort address = TestCluster.reserveAddressRange();
        harness.runCommand("cluster", "start", "--workers=0", "--port", address.getPort());
        Path foreign = harness.resolvePath("foreign");
        String serial = Credentials.generateFiles(foreign).getHolder().serial();
        Files.write(
                foreign.resolve("authority.pem"),
                Files.readAllBytes(harness.resolvePath("home/credentials/authority.pem")));

        harness.startCommand("cluster", "status", "--cluster", address, "--credentials", foreign)
                .expectExit(1);

        Conditions.waitUntil(
                "an audit line",
                () -> readAuditLines().stream()
                        .anyMatch(line -> Stream.of("UNAUTHENTICATED", serial, "127.0.0.1")
                                .allMatch(line::contains)));
    }

    private List<String> readAuditLines() throws IOException {
        try (Stream<Path> paths = Files.walk(harness.resolvePath(""))) {
            Path log = paths.filter(path -> path.endsWith("master-0.log"))
                    .findFirst()
                    .orElseThrow();
            return Files.readAllLines(log).stream()
                    .filter(line -> line.contains("io.roundpack.audit"))
                    .toList();
        }
    }
}
