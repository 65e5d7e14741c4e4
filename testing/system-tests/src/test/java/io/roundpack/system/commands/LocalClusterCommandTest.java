package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.HostAndPort;
import io.roundpack.api.Backend;
import io.roundpack.cli.Main;
import io.roundpack.rpc.CertificateAuthority;
import io.roundpack.rpc.Role;
import io.roundpack.runtime.JavaCommand;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.system.harness.Conditions;
import io.roundpack.system.harness.RoundpackProcess;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LocalClusterCommandTest extends CommandTestBase {
    /** The nodes are not descendants of any running command, so the harness cannot kill them. */
    @AfterEach
    void stopCluster() {
        harness.runCommand("cluster", "stop");
    }

    @Test
    void oneCommandStartsAClusterThatWorksWithTheDefaultCredentials() throws IOException {
        String startText = harness.runCommand(
                        "cluster",
                        "start",
                        "--workers=2",
                        "--port",
                        TestCluster.reserveAddressRange().getPort(),
                        "--duplicate-attempts")
                .readStdout();
        Matcher address = Pattern.compile("127\\.0\\.0\\.1:\\d+").matcher(startText);
        assertThat(address.find()).as(startText).isTrue();

        startSolve(output, "--cluster", address.group(), "--max-rounds=1").expectExit(0);

        HARD_INSTANCE.checkResult(output);
        JsonNode round = output.readRounds().get(1);
        assertThat(round.get("attempts").intValue())
                .isGreaterThanOrEqualTo(2 * round.get("tasks").intValue());
        assertThat(harness.runCommand("cluster", "status").readStdout()).contains(address.group(), "healthy", "leader");
        assertThat(harness.runCommand("cluster", "stop").readStdout()).contains("Stopped 2 processes");
        assertThat(harness.startCommand("cluster", "status").expectExit(1).readStdout())
                .contains("unavailable");
    }

    /** Like the nodes of release 0.7.0. A running node ignores a client's certificate, so it keeps its credentials. */
    @Test
    void startIsRefusedBesideRunningMastersWithOtherCredentials() throws IOException {
        harness.runCommand(
                "cluster",
                "start",
                "--workers=0",
                "--port",
                TestCluster.reserveAddressRange().getPort());
        CertificateAuthority authority = new CertificateAuthority(harness.resolvePath("authority"));
        assertThat(authority.createIfMissing()).isTrue();
        Path credentialsDirectory = harness.resolvePath("home/credentials");
        Files.move(credentialsDirectory, harness.resolvePath("previous"));
        var unused = authority.issueIdentity(credentialsDirectory, "client", Role.CLIENT, "default");

        assertThat(harness.startCommand("cluster", "start", "--workers=1")
                        .expectExit(1)
                        .readStderr())
                .contains("other credentials", "cluster stop");
        assertThat(harness.runCommand("cluster", "stop").readStdout()).contains("Stopped 1 process");
    }

    @Test
    void aClusterWithAFullDiskStartsSoThatRunsCanBeDeleted() throws IOException, InterruptedException {
        Path clusterDirectory = Files.createDirectories(harness.resolvePath("home/cluster"));
        List<String> launcher = new ArrayList<>(List.of(
                "unshare",
                "--map-root-user",
                "--mount",
                "sh",
                "-c",
                "mount -t tmpfs -o size=100m tmpfs \"$0\" && exec \"$@\"",
                clusterDirectory.toString()));
        assumeTrue(
                new ProcessBuilder(Stream.concat(launcher.stream(), Stream.of("true"))
                                        .toList())
                                .start()
                                .waitFor()
                        == 0,
                "This user cannot mount a tmpfs.");
        launcher.addAll(JavaCommand.createCommand(Main.class, List.of()));
        HostAndPort address = TestCluster.reserveAddressRange();

        RoundpackProcess start = harness.startProcess(
                        launcher, "cluster", "start", "--workers=1", "--port", address.getPort())
                .expectExit(0);

        assertThat(start.readStderr()).contains(address.toString(), "free");
        harness.runCommand("delete", "--older-than=0s", "--cluster", address);
    }

    @Test
    void fiveMastersStartAndAreAllFoundFromOneAddress() throws IOException {
        String startText = harness.runCommand(
                        "cluster",
                        "start",
                        "--masters=5",
                        "--workers=1",
                        "--port",
                        TestCluster.reserveAddressRange().getPort())
                .readStdout();
        Matcher addresses = Pattern.compile("127\\.0\\.0\\.1:\\d+(,127\\.0\\.0\\.1:\\d+){4}")
                .matcher(startText);
        assertThat(addresses.find()).as(startText).isTrue();
        String[] masters = addresses.group().split(",", -1);

        startSolve(output, "--cluster", masters[4], "--max-rounds=1").expectExit(0);

        HARD_INSTANCE.checkResult(output);
        assertThat(harness.runCommand("cluster", "status", "--cluster", masters[0])
                        .readStdout())
                .contains(masters);
    }

    /** The worker knows only the first master, which is stopped in the end. */
    @Test
    void workerAndRunsFollowTheClusterToAnotherMaster() throws IOException {
        HostAndPort first = TestCluster.reserveAddressRange();
        harness.runCommand("cluster", "start", "--workers=1", "--port", first.getPort());
        startSolve(output, "--cluster", first, "--max-rounds=0").expectExit(0);
        assertThat(harness.startCommand("cluster", "remove-master", first)
                        .expectExit(2)
                        .readStderr())
                .contains("at least one master");

        assertThat(harness.runCommand("cluster", "add-master").readStdout()).contains("2 masters");
        Matcher second = Pattern.compile("--cluster (\\S+)")
                .matcher(harness.runCommand("cluster", "remove-master", first).readStdout());

        assertThat(second.find()).isTrue();
        harness.runCommand("resume", output.directory(), "--cluster", second.group(1), "--max-rounds=1");
        HARD_INSTANCE.checkResult(output);
        assertThat(output.readRounds()).hasSize(2);
        assertThat(harness.runCommand("cluster", "status").readStdout())
                .contains(second.group(1), "healthy")
                .doesNotContain(first.toString());
    }

    /** A change continues if its command is killed, which leaves the file of masters as it was before. */
    @Test
    void startFollowsAChangeWhoseCommandWasInterrupted() throws IOException {
        harness.runCommand(
                "cluster",
                "start",
                "--masters=3",
                "--workers=0",
                "--port",
                TestCluster.reserveAddressRange().getPort());
        Path file = harness.resolvePath("home/cluster/masters");
        List<String> threeMasters = Files.readAllLines(file);
        harness.runCommand("cluster", "add-master", "--count=2");
        harness.runCommand("cluster", "stop");
        Files.write(file, threeMasters);

        harness.runCommand("cluster", "start", "--workers=0");

        assertThat(Files.readAllLines(file)).hasSize(5);
        List<String> fiveMasters = Files.readAllLines(file);
        harness.runCommand("cluster", "remove-master", fiveMasters.subList(1, 3));
        harness.runCommand("cluster", "stop");
        Files.write(file, fiveMasters);

        harness.runCommand("cluster", "start", "--masters=3", "--workers=0");

        assertThat(Files.readAllLines(file)).hasSize(3).doesNotContainAnyElementsOf(fiveMasters.subList(1, 3));
    }

    /** The leader waits 10 s for the response of a new master. */
    @Test
    void additionWaitsForAMasterThatStartsSlowly() throws IOException {
        harness.runCommand(
                "cluster",
                "start",
                "--workers=0",
                "--port",
                TestCluster.reserveAddressRange().getPort());
        Path binDirectory = Files.createDirectory(harness.resolvePath("bin"));
        Path setsid = Files.writeString(
                binDirectory.resolve("setsid"), "#!/bin/sh\nsleep 15\nPATH=${PATH#*:} exec setsid \"$@\"\n");
        assertThat(setsid.toFile().setExecutable(true)).isTrue();
        List<String> launcher = new ArrayList<>(List.of("env", "PATH=" + binDirectory + ":" + System.getenv("PATH")));
        launcher.addAll(JavaCommand.createCommand(Main.class, List.of()));

        RoundpackProcess addition = harness.startProcess(launcher, "cluster", "add-master");

        assertThat(addition.expectExit(0).readStdout()).contains("2 masters");
    }

    /** The files of an add-master that was interrupted before its request. */
    @Test
    void startDoesNotWaitForAMasterThatWasNeverAdded() throws IOException {
        HostAndPort first = TestCluster.reserveAddressRange();
        HostAndPort second = TestCluster.reserveAddressRange();
        harness.runCommand("cluster", "start", "--workers=0", "--port", first.getPort());
        harness.runCommand("cluster", "stop");
        Files.createFile(harness.resolvePath("home/cluster/growth-pending"));
        Files.write(
                harness.resolvePath("home/cluster/masters"),
                List.of(first.toString(), second + " master-at-" + second.getPort()));

        harness.runCommand("cluster", "start", "--workers=0");

        assertThat(harness.runCommand("cluster", "add-master").readStdout()).contains("2 masters");
    }

    /** The interrupted command may have made a stored master a voter. The third one cannot start, which causes the refusal. */
    @Test
    void refusedRetryOfAnAdditionKeepsTheStoredMastersRunning() throws IOException {
        HostAndPort first = TestCluster.reserveAddressRange();
        HostAndPort second = TestCluster.reserveAddressRange();
        HostAndPort third = TestCluster.reserveAddressRange();
        harness.runCommand("cluster", "start", "--workers=0", "--port", first.getPort());
        Files.createFile(harness.resolvePath("home/cluster/growth-pending"));
        Files.createFile(harness.resolvePath("home/cluster/master-at-" + third.getPort()));
        Files.write(
                harness.resolvePath("home/cluster/masters"),
                List.of(
                        first.toString(),
                        second + " master-at-" + second.getPort(),
                        third + " master-at-" + third.getPort()));

        assertThat(harness.startCommand("cluster", "add-master").expectExit(2).readStderr())
                .contains("master-at-" + third.getPort() + " has exited");

        assertThat(harness.runCommand("cluster", "stop").readStdout()).contains("Stopped 2 processes");
    }

    @Test
    void singleMasterGrowsOnlyOnceItsNextStartNamesTheNewMasters() throws IOException {
        HostAndPort first = TestCluster.reserveAddressRange();
        HostAndPort second = TestCluster.reserveAddressRange();
        harness.runCommand("cluster", "start", "--workers=0", "--port", first.getPort());
        assertThat(harness.startCommand("cluster", "add-master", second)
                        .expectExit(2)
                        .readStderr())
                .contains("--cluster " + first + "," + second, "restart it");
        // The files of an add-master that was interrupted before its request.
        Path markerFile = Files.createFile(harness.resolvePath("home/cluster/growth-pending"));
        Files.write(
                harness.resolvePath("home/cluster/masters"),
                List.of(first.toString(), second + " master-at-" + second.getPort()));

        assertThat(harness.runCommand("cluster", "add-master").readStdout())
                .contains("2 masters", "--cluster " + first + "," + second);

        assertThat(markerFile).doesNotExist();
    }

    @Test
    void singleMasterGrowsWithoutARestartOnceItsClusterFileNamesTheNewMaster() throws IOException {
        HostAndPort first = TestCluster.reserveAddressRange();
        HostAndPort second = TestCluster.reserveAddressRange();
        harness.runCommand("credentials", harness.resolvePath("home/credentials"));
        Path data = Files.createDirectory(harness.resolvePath("first"));
        Path innerFile = Files.writeString(data.resolve("masters"), first.toString());
        assertThat(harness.startCommand("master", "--address", first, "--cluster-file", innerFile, "--data", data)
                        .expectExit(2)
                        .readStderr())
                .contains("must be outside --data");
        Path file = Files.move(innerFile, harness.resolvePath("masters"));
        harness.startCommand("master", "--address", first, "--cluster-file", file, "--data", data, "--create-cluster");
        harness.startCommand(
                "master", "--address", second, "--cluster", first, "--data", harness.resolvePath("second"));
        try (ClusterClient client =
                new Backend.Cluster(List.of(first), harness.resolvePath("home/credentials")).openClient()) {
            Conditions.waitUntil("both masters", () -> client.isResponding(first) && client.isResponding(second));
        }
        assertThat(harness.startCommand("cluster", "add-master", second, "--cluster", first)
                        .expectExit(2)
                        .readStderr())
                .contains("Write " + first + "," + second + " to " + file);

        Files.write(file, List.of(first.toString(), second.toString()));

        assertThat(harness.runCommand("cluster", "add-master", second, "--cluster", first)
                        .readStdout())
                .contains("2 masters");
    }

    @Test
    void anEvenNumberOfMastersIsBadInput() throws IOException {
        assertThat(harness.startCommand("cluster", "start", "--masters=4")
                        .expectExit(2)
                        .readStderr())
                .contains("--masters (4) must be 1, 3 or 5");
    }

    @Test
    void tooFewPortsAboveTheFirstAreBadInput() throws IOException {
        assertThat(harness.startCommand("cluster", "start", "--masters=3", "--port=65535")
                        .expectExit(2)
                        .readStderr())
                .contains("--port", "65535");
    }
}
