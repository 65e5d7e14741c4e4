package io.roundpack.system.backends;

import io.roundpack.batch.cluster.local.LocalCluster;
import io.roundpack.batch.cluster.local.LocalClusterOptions;
import io.roundpack.batch.cluster.local.LocalWorkerProcess;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.batch.slurm.EchoElement;
import io.roundpack.runtime.JavaCommand;
import java.io.IOException;
import java.nio.file.Path;

/** A local cluster has the same master, scheduler and workers as one on several machines. */
class ClusterContractTest extends BatchBackendContract<LocalCluster> {
    static final class EchoWorker {
        public static void main(String[] arguments) throws IOException {
            LocalWorkerProcess.runWorker(EchoElement::new);
        }
    }

    @Override
    LocalCluster createBackend(Path directory) throws IOException {
        return LocalCluster.start(
                new LocalClusterOptions(
                        heapBytes -> JavaCommand.createCommand(EchoWorker.class, JVM_OPTIONS),
                        1,
                        1,
                        1,
                        directory.resolve("workers.log")),
                SchedulerOptions.DEFAULT);
    }
}
