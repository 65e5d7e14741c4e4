package io.roundpack.setup;

import io.grpc.Deadline;
import io.roundpack.api.Backend;
import io.roundpack.deadline.CpuPermit;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Workload;
import io.roundpack.output.proto.RunFile;
import io.roundpack.runtime.TaskCode;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.client.ClusterUnreachableException;
import io.roundpack.service.client.StoredDefinition;
import io.roundpack.service.proto.LeaderStatus;
import io.roundpack.service.proto.RunDefinition;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.OptionalLong;

/** A run whose worker count and launch cost still depend on its backend. */
public record NewRun(RunDefinition draft, Workload workload, SolveSettings options, long deadlineUnixMillis) {
    private static final double BYTES_PER_MIB = 1 << 20;

    /** Few threads at once get past this, so a burst of runs does not link the cold code that follows in each of them. */
    static NewRun create(Workload workload, SolveSettings options, long deadlineUnixMillis) {
        try (CpuPermit unused = acquirePermit(workload, deadlineUnixMillis)) {
            return new NewRun(
                    RunFiles.createDraft(RunFiles.generateRunId(), workload, options),
                    workload,
                    options,
                    deadlineUnixMillis);
        }
    }

    /** Configures the run for this machine's cores unless the options set a worker count. */
    RunFile configureWithoutLeader(Backend backend) {
        return createRunFile(backend, 0, backend.getLaunchCost());
    }

    /**
     * Configures the run for the cluster's workers.
     *
     * @throws ClusterUnreachableException if no leader responds by {@code timeout}
     * @throws BadInputException if the cluster cannot store the run
     */
    public RunFile configureForCluster(Backend.Cluster cluster, ClusterClient client, Deadline timeout)
            throws IOException {
        LeaderStatus leader = client.getLeaderStatus(timeout);
        if (!leader.getCodeVersion().equals(TaskCode.getVersion())) {
            throw new IOException("The cluster has code version " + leader.getCodeVersion() + ", but this build has "
                    + TaskCode.getVersion() + ". Use the same build as the cluster. No data has changed.");
        }
        RunFile runFile = createRunFile(
                new Backend.Cluster(client.getMasters(), cluster.credentialsDirectory()),
                leader.getWorkerCount(),
                Duration.ofMillis(leader.getLaunchDelayMillis()));
        OptionalLong byteCount =
                StoredDefinition.findExcessiveSize(runFile.getDefinition(), leader.getMaxDefinitionBytes());
        if (byteCount.isPresent()) {
            throw new BadInputException(String.format(
                    Locale.ROOT,
                    "This input takes %.1f MiB on a cluster, and this cluster accepts at most %.1f MiB: a sixteenth of"
                            + " its leader's heap. Give the masters more memory, or solve it without --cluster.",
                    byteCount.getAsLong() / BYTES_PER_MIB,
                    leader.getMaxDefinitionBytes() / BYTES_PER_MIB));
        }
        return runFile;
    }

    CpuPermit acquirePermit() {
        return acquirePermit(workload, deadlineUnixMillis);
    }

    private static CpuPermit acquirePermit(Workload workload, long deadlineUnixMillis) {
        return CpuPermit.acquire(
                Duration.ofMillis(deadlineUnixMillis - System.currentTimeMillis()),
                workload.getVms().size());
    }

    private RunFile createRunFile(Backend backend, int knownWorkerCount, Duration launchCost) {
        int workerCount = options.workerCount()
                .orElse(
                        knownWorkerCount > 0
                                ? knownWorkerCount
                                : Runtime.getRuntime().availableProcessors());
        return RunFiles.createRunFile(
                        RunFiles.completeDefinition(draft, workload, options, workerCount, launchCost),
                        backend,
                        deadlineUnixMillis,
                        options.maxRounds().orElse(Integer.MAX_VALUE),
                        options.maxWorkerSeconds().orElse(0))
                .toBuilder()
                .setSiteReserveMillis(options.siteReserve().toMillis())
                .build();
    }
}
