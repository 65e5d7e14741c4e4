package io.roundpack.execution;

import static java.util.Objects.requireNonNull;

import io.roundpack.api.Backend;
import io.roundpack.api.ProgressListener;
import io.roundpack.deadline.RunDeadlines;
import io.roundpack.execution.cluster.AttachWindow;
import io.roundpack.execution.cluster.ClusterExecution;
import io.roundpack.execution.cluster.ClusterSubmission;
import io.roundpack.execution.cluster.ClusterWarnings;
import io.roundpack.result.Finisher;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.setup.RunSetup;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Starts the search of a run on its backend. */
public final class RunLauncher {
    private final RunSetup setup;
    /** Present exactly if a cluster owns the run. It is shared by all calls, because it configures the run once. */
    private final @Nullable ClusterSubmission submission;

    private @Nullable LocalWorkers sharedWorkers;

    public RunLauncher(RunSetup setup) {
        this.setup = setup;
        ClusterClient client = setup.client();
        this.submission = client == null ? null : new ClusterSubmission(setup, client);
    }

    public RunDefinition getDefinition() {
        return setup.directory().getRunFile().getDefinition();
    }

    /** Makes a local backend use {@code workers}, which the caller closes. */
    public void shareWorkers(LocalWorkers workers) {
        workers.addRun(setup.workload().getVms().size());
        sharedWorkers = workers;
    }

    /** Implements {@code Run.submit}. */
    public void submitRun(RunDeadlines deadlines) throws IOException {
        if (submission == null) {
            throw new IllegalStateException("Only a run with a cluster backend can be submitted.");
        }
        submission.submitRun(deadlines.search());
    }

    /** Makes no call to a cluster, which could delay the result. */
    public Execution startExecution(ProgressListener listener, RunDeadlines deadlines) throws IOException {
        return startExecution(listener, () -> deadlines);
    }

    /** As {@link #startExecution(ProgressListener, RunDeadlines)}. The search follows the deadlines of {@code finisher}, which may move. */
    public Execution startExecution(ProgressListener listener, Finisher finisher) throws IOException {
        ClusterClient client = setup.client();
        if (client != null) {
            return new ClusterExecution(
                    client,
                    setup.directory().getStore(),
                    getDefinition().getRunId(),
                    requireNonNull(submission),
                    finisher,
                    AttachWindow.create(setup, client),
                    setup.selectExecutionMode(),
                    new ClusterWarnings(listener));
        }
        int vmCount = setup.workload().getVms().size();
        if (setup.backend() instanceof Backend.Slurm) {
            return EmbeddedExecution.startSlurmBackend(setup.directory(), setup.runFile(), finisher, vmCount);
        }
        return EmbeddedExecution.startLocalWorkers(
                (Backend.Local) setup.backend(),
                setup.directory(),
                setup.runFile(),
                finisher,
                setup.workload(),
                sharedWorkers);
    }
}
