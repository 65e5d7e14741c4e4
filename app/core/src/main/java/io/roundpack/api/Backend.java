package io.roundpack.api;

import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.output.proto.ClusterSettings;
import io.roundpack.output.proto.LocalSettings;
import io.roundpack.output.proto.RunFile;
import io.roundpack.output.proto.SlurmSettings;
import io.roundpack.rpc.Credentials;
import io.roundpack.service.client.ClusterClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Where the rounds of a run execute. */
public sealed interface Backend {
    /** Chooses the backend of a run. Several runs may call it at once. */
    interface Selector {
        /** @param defaultBackend the stored backend of an opened run, or the local one for a new run */
        Backend selectBackend(Backend defaultBackend) throws IOException;
    }

    /** Stores what a resume needs to use this backend again. */
    RunFile.Builder writeSettings(RunFile.Builder runFile);

    /** Returns the expected delay before the tasks of a job start, as far as it is known without a connection. */
    default Duration getLaunchCost() {
        return Duration.ZERO;
    }

    static Backend createDefault() {
        return new Local(SchedulerOptions.DEFAULT);
    }

    static Backend readSettings(RunFile runFile) {
        return switch (runFile.getBackendCase()) {
            case LOCAL, BACKEND_NOT_SET ->
                new Local(SchedulerOptions.DEFAULT.withLaunchDelay(
                        Duration.ofMillis(runFile.getLocal().getLaunchDelayMillis())));
            case SLURM -> new Slurm(runFile.getSlurm().getSbatchOptionsList());
            case CLUSTER ->
                new Cluster(
                        Lists.transform(runFile.getCluster().getMasterAddressesList(), HostAndPort::fromString),
                        Path.of(runFile.getCluster().getCredentialsDirectory()));
        };
    }

    /** A master and the driver in this process, and worker processes on this machine. */
    record Local(SchedulerOptions scheduler) implements Backend {
        @Override
        public Duration getLaunchCost() {
            return scheduler.launchDelay();
        }

        @Override
        public RunFile.Builder writeSettings(RunFile.Builder runFile) {
            return runFile.setLocal(LocalSettings.newBuilder()
                    .setLaunchDelayMillis(scheduler.launchDelay().toMillis()));
        }
    }

    /** The driver in this process, and one Slurm job array per round. Compute nodes must mount the output directory. */
    record Slurm(List<String> sbatchOptions) implements Backend {
        /** Slurm's default batch_sched_delay and the start of a JVM. */
        private static final Duration LAUNCH_COST = Duration.ofSeconds(4);

        public Slurm {
            sbatchOptions = List.copyOf(sbatchOptions);
        }

        @Override
        public Duration getLaunchCost() {
            return LAUNCH_COST;
        }

        @Override
        public RunFile.Builder writeSettings(RunFile.Builder runFile) {
            return runFile.setSlurm(SlurmSettings.newBuilder().addAllSbatchOptions(sbatchOptions));
        }
    }

    /** A running cluster, which owns the run and continues it without this process. */
    record Cluster(List<HostAndPort> masters, Path credentialsDirectory) implements Backend {
        public Cluster {
            masters = List.copyOf(masters);
        }

        public ClusterClient openClient() throws IOException {
            return openClient(ClusterClient.DEFAULT_TIMEOUT);
        }

        public ClusterClient openClient(Duration timeout) throws IOException {
            return new ClusterClient(masters, Credentials.readFiles(credentialsDirectory), timeout);
        }

        /** Returns the value of the --cluster option. */
        public String formatMasters() {
            return Joiner.on(',').join(masters);
        }

        @Override
        public RunFile.Builder writeSettings(RunFile.Builder runFile) {
            return runFile.setCluster(ClusterSettings.newBuilder()
                    .addAllMasterAddresses(Lists.transform(masters, HostAndPort::toString))
                    .setCredentialsDirectory(
                            credentialsDirectory.toAbsolutePath().toString()));
        }
    }
}
