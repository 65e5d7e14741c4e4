package io.roundpack.system.commands;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import io.roundpack.formats.output.PlanCsv;
import io.roundpack.system.commands.MixedCluster.HostRow;
import io.roundpack.system.commands.MixedCluster.VmRow;
import io.roundpack.system.harness.RoundpackProcess;
import io.roundpack.system.harness.RunOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Whole runs on small clusters with mixed sizes and rules on hosts, against the enumeration of all placements. */
class MixedHostsTest extends InProcessMasterTestBase {
    private static List<MixedCluster> generateClusters(int seed, int count, Predicate<MixedCluster> filter) {
        Random random = new Random(seed);
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> MixedCluster.generateCluster("c" + index, random))
                .filter(MixedCluster::usesLabel)
                .filter(filter)
                .limit(count)
                .toList();
    }

    private RoundpackProcess startSolve(List<MixedCluster> clusters, RunOutput target, Object... options)
            throws IOException {
        Files.writeString(
                harness.resolvePath("vms.csv"),
                clusters.stream().map(MixedCluster::formatVms).collect(joining("", MixedCluster.VMS_HEADER, "")));
        Files.writeString(
                harness.resolvePath("hosts.csv"),
                clusters.stream().map(MixedCluster::formatHosts).collect(joining("", MixedCluster.HOSTS_HEADER, "")));
        return harness.startCommand(
                "solve",
                "vms.csv",
                "--hosts=hosts.csv",
                "--overcommit=cpu=" + MixedCluster.CPU_OVERCOMMIT,
                "--min-hosts=" + MixedCluster.MIN_HOST_COUNT,
                "--output",
                target,
                List.of(options));
    }

    private static RunOutput getClusterOutput(RunOutput site, List<MixedCluster> clusters, int index) {
        return new RunOutput(site.directory()
                .resolve("clusters")
                .resolve((index + 1) + "-" + clusters.get(index).name()));
    }

    private static List<List<String>> readRows(RunOutput run, String fileName) throws IOException {
        List<List<String>> rows =
                PlanCsv.parseTable(Files.readAllBytes(run.directory().resolve(fileName)));
        return rows.subList(1, rows.size());
    }

    private static void checkPlan(MixedCluster cluster, RunOutput run) throws IOException {
        Map<String, HostRow> hosts = Maps.uniqueIndex(cluster.hosts(), HostRow::name);
        Map<String, VmRow> vms = Maps.uniqueIndex(cluster.vms(), VmRow::name);
        List<HostRow> hostByVm = readRows(run, "placement.csv").stream()
                .map(row -> requireNonNull(hosts.get(row.get(1))))
                .toList();
        JsonNode result = run.readResult();
        int hostCount = result.get("hosts").intValue();
        int optimum = cluster.findOptimum().orElseThrow();

        assertThat(cluster.isValid(hostByVm)).as("%s on %s", cluster, hostByVm).isTrue();
        assertThat(hostCount).as(cluster.name()).isEqualTo(cluster.countHosts(hostByVm));
        assertThat(result.get("lower_bound").intValue()).as(cluster.name()).isEqualTo(optimum);
        assertThat(result.get("status").asText()).isEqualTo(hostCount == optimum ? "optimal" : "feasible");
        assertThat(result.has("bound_caveat")).isFalse();
        assertThat(readRows(run, "migrations.csv"))
                .allMatch(row -> MixedCluster.acceptsVm(
                        requireNonNull(hosts.get(row.get(2))), requireNonNull(vms.get(row.get(0)))));
        assertThat(readRows(run, "hosts.csv"))
                .filteredOn(row -> List.of("keep", "power_on").contains(row.get(1)))
                .extracting(row -> hosts.get(row.get(0)))
                .hasSize(hostCount)
                .containsAll(hostByVm)
                .containsAll(cluster.listKeptHosts());
        assertThat(result.get("stop_reason").asText()).isEqualTo(hostCount == optimum ? "optimal" : "existing_hosts");
        if (hostCount > optimum) {
            assertThat(cluster.findReachableOptimum())
                    .as("%s%s", cluster.formatHosts(), cluster.formatVms())
                    .hasValue(hostCount);
        }
    }

    @Test
    void plansAreValidAndOptimalLocallyAndOnACluster() throws IOException {
        List<MixedCluster> clusters =
                generateClusters(1, 30, mixed -> mixed.findOptimum().isPresent());
        RunOutput remoteOutput = new RunOutput(harness.resolvePath("remote"));
        cluster.startWorker(2);

        startSolve(clusters, output, "--workers=2").expectExit(0);
        startSolve(clusters, remoteOutput, cluster.getClusterOption()).expectExit(0);

        for (RunOutput site : List.of(output, remoteOutput)) {
            for (int index = 0; index < clusters.size(); index++) {
                checkPlan(clusters.get(index), getClusterOutput(site, clusters, index));
            }
            harness.runCommand("verify", site, "--full");
            harness.startStandaloneChecker(site).expectExit(0);
        }
    }

    @Test
    void clustersWithoutAPlacementAreRefusedOrLackHosts() throws IOException {
        List<MixedCluster> clusters =
                generateClusters(2, 20, mixed -> mixed.findOptimum().isEmpty());

        String errors =
                startSolve(clusters, output, "--workers=2").expectExit(7).readStderr();

        List<MixedCluster> plannedClusters = clusters.stream()
                .filter(mixed -> !errors.contains("Cluster \"" + mixed.name() + "\" gets no plan"))
                .toList();
        assertThat(plannedClusters).hasSizeBetween(2, clusters.size() - 2);
        for (int index = 0; index < plannedClusters.size(); index++) {
            assertThat(getClusterOutput(output, plannedClusters, index)
                            .readResult()
                            .get("outcome")
                            .asText())
                    .isEqualTo("hosts_missing");
        }
        harness.runCommand("verify", output, "--full");
    }
}
