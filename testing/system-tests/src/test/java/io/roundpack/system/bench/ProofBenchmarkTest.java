package io.roundpack.system.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.bench.proof.ProofBenchmark;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.runtime.JavaCommand;
import io.roundpack.system.harness.ProcessHarness;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProofBenchmarkTest {
    @Test
    void closesATreeOnAClusterAndWritesItsRoundsForTheScalingReport(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("vms.csv"), "name,cpu\na,40\nb,40\nc,40\n");
        BoundCertificate.Builder certificate = BoundCertificate.newBuilder().setBound(3);
        certificate.getPricesBuilder().addPrices(1).addOrder(0);
        Files.write(directory.resolve("certificate"), certificate.build().toByteArray());
        List<String> launcher = JavaCommand.createCommand(ProofBenchmark.class, List.of("-XX:TieredStopAtLevel=1"));
        try (ProcessHarness harness = new ProcessHarness(directory);
                TestCluster cluster = new TestCluster(harness, 1)) {
            harness.startProcess(launcher, cluster.getMasterArguments(0));
            harness.startProcess(launcher, "worker", cluster.getClusterOption(), "--slots=1");
            harness.runCommand("solve", "vms.csv", "--host=cpu=64", "--output=source", "--workers=1", "--max-rounds=0");
            cluster.waitUntilHealthy(1);

            harness.startProcess(
                            launcher,
                            List.of("run", "source", "--certificate=certificate", cluster.getClusterOption()),
                            List.of("--workers=1", "--output=proof"))
                    .expectExit(0);

            String scaling = Path.of("../../bench/scaling").toAbsolutePath().toString();
            assertThat(harness.startProcess(List.of(scaling), "proof")
                            .expectExit(0)
                            .readStdout())
                    .contains("3 hosts, bound 3");
        }
    }
}
