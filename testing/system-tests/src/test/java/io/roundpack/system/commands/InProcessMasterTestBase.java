package io.roundpack.system.commands;

import static io.roundpack.system.harness.Conditions.waitUntil;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.roundpack.api.Backend;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.rpc.Credentials;
import io.roundpack.runtime.TaskCode;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.master.MasterNode;
import io.roundpack.service.master.RunPolicy;
import io.roundpack.service.proto.RunStatus;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** A single master in this process. Without a worker, a run that round 0 leaves open stays open. */
abstract class InProcessMasterTestBase extends CommandTestBase {
    final MeterRegistry registry = new SimpleMeterRegistry();

    TestCluster cluster;
    ClusterClient client;
    private MasterNode master;

    @BeforeEach
    void startMaster() throws IOException {
        cluster = new TestCluster(harness, 1);
        client = cluster.getClient();
        Backend.Cluster backend = cluster.getBackend();
        ReplicaOptions replica =
                new ReplicaOptions(cluster.getDataDirectory(0), backend.masters(), 0, ReplicaOptions.StartMode.CREATE);
        master = MasterNode.start(
                new MasterNode.Options(backend.masters().get(0), replica, SchedulerOptions.DEFAULT, RunPolicy.DEFAULT),
                Credentials.readFiles(backend.credentialsDirectory()),
                TaskCode.createTaskFunction(),
                registry);
        var unused = cluster.waitForLeader();
    }

    @AfterEach
    void stopMaster() throws IOException {
        cluster.close();
        master.close();
    }

    RunStatus waitForStop(String runId) throws IOException {
        waitUntil("the end of run " + runId, () -> client.getRunStatus(runId).hasStop());
        return client.getRunStatus(runId);
    }
}
