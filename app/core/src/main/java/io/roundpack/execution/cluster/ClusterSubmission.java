package io.roundpack.execution.cluster;

import io.grpc.Deadline;
import io.roundpack.api.Backend;
import io.roundpack.api.RunDeletedException;
import io.roundpack.execution.cluster.ClusterExecution.StartMode;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.proto.RunFile;
import io.roundpack.runtime.TaskCode;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.client.ClusterUnreachableException;
import io.roundpack.service.proto.RunMetadata;
import io.roundpack.setup.NewRun;
import io.roundpack.setup.RunFiles;
import io.roundpack.setup.RunSetup;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Gives a run to its cluster. A later command repeats that only if the response was not recorded, and then the cluster's
 * tombstone rejects a deleted run. Thread-safe. */
public final class ClusterSubmission {
    /** Short, because the cluster has already been unreachable once and the user has not been warned yet. */
    private static final long CONFIGURATION_TIMEOUT_SECONDS = 2;

    private final Backend.Cluster cluster;
    private final ClusterClient client;
    private final OutputDirectory directory;
    /** Present if the run was opened. */
    private final @Nullable ClusterResumption resumption;

    /** Present while run.pb is provisional. Guarded by this, which is never held across a call to the cluster. */
    private @Nullable NewRun unconfiguredRun;

    /** {@code setup} must be that of a run with a cluster backend. */
    public ClusterSubmission(RunSetup setup, ClusterClient client) {
        this.cluster = (Backend.Cluster) setup.backend();
        this.client = client;
        this.directory = setup.directory();
        this.resumption = setup.mode() == StartMode.CREATE ? null : new ClusterResumption(client, directory);
        this.unconfiguredRun = setup.unconfiguredRun();
    }

    /** Returns whether run.pb still waits for the cluster's worker count and launch delay. */
    synchronized boolean isProvisional() {
        return unconfiguredRun != null;
    }

    /** Returns whether the cluster is known to have stored the run, for this command or an earlier one. */
    boolean wasSubmitted() {
        return OutputDirectory.wasSubmitted(directory.getPath());
    }

    /** Returns the run file, whose definition no longer changes. Round 0 depends on it. */
    synchronized RunFile freezeRunFile() {
        unconfiguredRun = null;
        return directory.getRunFile();
    }

    /**
     * Submits the run unless an earlier command has, and resumes it if it was opened.
     *
     * @throws ClusterUnreachableException if the call must be repeated
     * @throws RunDeletedException if the cluster once had the run
     */
    public void submitRun(Deadline searchDeadline) throws IOException {
        configureRun(searchDeadline);
        RunFile runFile = freezeRunFile();
        try {
            // A client computes no round after round 0, and releases before 0.3.0 wrote no marker.
            if (resumption == null || !(wasSubmitted() || directory.getStore().countCommits() > 1)) {
                RunMetadata.Builder limits = RunFiles.getLimits(runFile).toBuilder();
                if (resumption != null) {
                    limits.addResumeIds(resumption.getResumeId());
                }
                client.submitRun(runFile.getDefinition(), searchDeadline, limits.build(), TaskCode.getVersion());
                if (resumption != null) {
                    recordCluster();
                }
                directory.recordSubmission();
            }
            if (resumption != null) {
                resumption.resumeRun(searchDeadline);
                recordCluster();
            }
        } catch (IOException e) {
            if (!RunDeletedException.isRunMissing(e)) {
                throw e;
            }
            // The cluster's tombstone expires.
            directory.recordSubmission();
            throw new RunDeletedException(e);
        }
    }

    /** Stores the addresses and credentials with which a resume has found its run. */
    private synchronized void recordCluster() throws IOException {
        directory.writeRunFile(
                cluster.writeSettings(directory.getRunFile().toBuilder()).build());
    }

    boolean isOwnResume(long resumeId) {
        return resumption != null && resumption.getResumeId() == resumeId;
    }

    private void configureRun(Deadline searchDeadline) throws IOException {
        NewRun newRun;
        synchronized (this) {
            newRun = unconfiguredRun;
        }
        if (newRun == null) {
            return;
        }
        RunFile runFile = newRun.configureForCluster(
                cluster,
                client,
                Deadline.after(CONFIGURATION_TIMEOUT_SECONDS, TimeUnit.SECONDS).minimum(searchDeadline));
        synchronized (this) {
            if (unconfiguredRun != null) {
                directory.writeRunFile(runFile);
                unconfiguredRun = null;
            }
        }
    }
}
