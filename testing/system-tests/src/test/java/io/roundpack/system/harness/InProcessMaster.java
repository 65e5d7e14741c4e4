package io.roundpack.system.harness;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.roundpack.api.Backend;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.rpc.Credentials;
import io.roundpack.runtime.TaskCode;
import io.roundpack.service.master.MasterNode;
import io.roundpack.service.master.RunPolicy;
import io.roundpack.store.replicated.ReplicaOptions;
import java.io.IOException;

/** Runs the only master of a {@link TestCluster} in the test's process, which saves the start of a JVM. */
public final class InProcessMaster {
    private InProcessMaster() {}

    /** Returns the master once it leads. The caller closes it. */
    public static MasterNode startMaster(TestCluster cluster) throws IOException {
        return startMaster(cluster, RunPolicy.DEFAULT);
    }

    public static MasterNode startMaster(TestCluster cluster, RunPolicy policy) throws IOException {
        return startMaster(cluster, ReplicaOptions.StartMode.CREATE, policy);
    }

    /** As {@link #startMaster(TestCluster)}, on the data of an earlier master. */
    public static MasterNode restartMaster(TestCluster cluster) throws IOException {
        return startMaster(cluster, ReplicaOptions.StartMode.JOIN, RunPolicy.DEFAULT);
    }

    private static MasterNode startMaster(TestCluster cluster, ReplicaOptions.StartMode mode, RunPolicy policy)
            throws IOException {
        Backend.Cluster backend = cluster.getBackend();
        ReplicaOptions replica = new ReplicaOptions(cluster.getDataDirectory(0), backend.masters(), 0, mode, 0);
        MasterNode master = MasterNode.start(
                new MasterNode.Options(backend.masters().get(0), replica, SchedulerOptions.DEFAULT, policy),
                Credentials.readFiles(backend.credentialsDirectory()),
                TaskCode.createTaskFunction(),
                new SimpleMeterRegistry());
        cluster.waitForLeader();
        return master;
    }
}
