package io.roundpack.api;

import io.roundpack.model.InputOptions;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.master.MasterNode;
import io.roundpack.system.harness.InProcessMaster;
import io.roundpack.system.harness.ProcessHarness;
import io.roundpack.system.harness.RunServiceProxy;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;

/** A single master in this process, behind a proxy and without a worker. */
abstract class SingleMasterTestBase {
    static final InputOptions HOST = InputOptions.forHost(Map.of("cpu", "10"));

    final ProcessHarness harness;
    final ClusterClient client;
    final RunServiceProxy proxy;
    final Path directory;
    final TestCluster cluster;

    private final MasterNode master;

    SingleMasterTestBase(Path parent) throws IOException {
        harness = new ProcessHarness(parent);
        cluster = new TestCluster(harness, 1);
        master = InProcessMaster.startMaster(cluster);
        client = cluster.getClient();
        proxy = new RunServiceProxy(cluster.getBackend());
        directory = harness.resolvePath("run");
    }

    @AfterEach
    void stopMaster() throws Exception {
        try (harness;
                MasterNode unused = master;
                cluster) {
            proxy.close();
        }
    }

    /** Round 0 has 4 hosts, and a lower bound of 3. */
    Run createRun(SolveOptions options) throws IOException {
        Path input = Files.writeString(harness.resolvePath("vms.csv"), "name,cpu\na,6\nb,6\nc,7\nd,7\n");
        return Run.create(
                WorkloadReader.readWorkload(input, HOST),
                directory,
                options.setBackend(proxy.getBackend()).setClusterRequired(true));
    }
}
