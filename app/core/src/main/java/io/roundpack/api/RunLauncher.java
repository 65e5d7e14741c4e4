package io.roundpack.api;

import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.proto.RunDefinition;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Starts the search of a run on its backend. */
final class RunLauncher {
    private final RunSetup setup;
    private final RunDeadlines deadlines;
    private @Nullable LocalWorkers sharedWorkers;

    RunLauncher(RunSetup setup, RunDeadlines deadlines) {
        this.setup = setup;
        this.deadlines = deadlines;
    }

    RunDefinition getDefinition() {
        return setup.directory().getRunFile().getDefinition();
    }

    /** Makes a local backend use {@code workers}, which the caller closes. */
    void shareWorkers(LocalWorkers workers) {
        workers.reserveHeap(setup.workload().getVms().size());
        sharedWorkers = workers;
    }

    /** Implements {@link Run#submit}. */
    void submitRun() throws IOException {
        ClusterClient client = setup.client();
        if (client == null) {
            throw new IllegalStateException("Only a run with a cluster backend can be submitted.");
        }
        new ClusterSubmission(setup, client).submitRun(deadlines.search());
    }

    /** Makes no call to a cluster, which could delay the result. */
    Execution startExecution(ProgressListener listener) throws IOException {
        ClusterClient client = setup.client();
        if (client != null) {
            return new ClusterExecution(
                    client,
                    setup.directory().getStore(),
                    getDefinition().getRunId(),
                    new ClusterSubmission(setup, client),
                    deadlines,
                    setup.mode(),
                    new ClusterWarnings(listener));
        }
        int vmCount = setup.workload().getVms().size();
        if (setup.backend() instanceof Backend.Slurm slurm) {
            return EmbeddedExecution.startSlurmBackend(slurm, setup.directory(), setup.runFile(), deadlines, vmCount);
        }
        return EmbeddedExecution.startLocalWorkers(
                (Backend.Local) setup.backend(),
                setup.directory(),
                setup.runFile(),
                deadlines,
                setup.workload(),
                sharedWorkers);
    }
}
