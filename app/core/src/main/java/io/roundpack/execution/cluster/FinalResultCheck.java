package io.roundpack.execution.cluster;

import io.grpc.Deadline;
import io.roundpack.api.ProgressListener;
import io.roundpack.api.RunDeletedException;
import io.roundpack.deadline.RunDeadlines;
import io.roundpack.execution.Execution;
import io.roundpack.execution.cluster.ClusterExecution.StartMode;
import io.roundpack.output.RunResult;
import io.roundpack.output.proto.RunFile;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.client.ClusterUnreachableException;
import io.roundpack.service.proto.RunStatus;
import io.roundpack.setup.RunSetup;
import java.io.IOException;
import java.util.Optional;

/** Decides whether a resume delivers its stored result without an {@link Execution}. */
public record FinalResultCheck(RunSetup setup, RunDeadlines deadlines, ProgressListener listener) {
    /** Returns whether no round can follow {@code result}.  */
    public boolean confirmResult(RunResult result) throws IOException {
        return switch (result.stop().reason()) {
            case OPTIMAL, TARGET_DECIDED, STALLED, MAX_MOVES, EXISTING_HOSTS, UNCHECKED_BOUND -> {
                if (!applyBackend(setup.runFile()).equals(setup.runFile())) {
                    var unused = synchronizeRun("The new --cluster or --credentials are not stored. ");
                }
                yield true;
            }
            // The run may have been extended since, by another directory or by a command that wrote no result.
            case DEADLINE, DEADLINE_WITHOUT_SEARCH ->
                setup.mode() == StartMode.RESUME
                        && deadlines.search().isExpired()
                        && synchronizeRun("This is the stored result; the cluster may hold a better one. ").stream()
                                .noneMatch(status -> status.getCommitCount()
                                        > result.lastRound().round() + 1);
            default -> false;
        };
    }

    /** Returns the run's status if a cluster reports it. Otherwise the listener gets {@code warning} and the cause. */
    private Optional<RunStatus> synchronizeRun(String warning) throws IOException {
        ClusterClient client = setup.client();
        if (client == null) {
            return Optional.empty();
        }
        AttachWindow window = AttachWindow.create(setup, client);
        RunStatus status;
        try {
            status = readStatus(client, window);
        } catch (IOException e) {
            if (!RunDeletedException.isRunMissing(e)) {
                listener.onWarning(warning + e.getMessage());
            }
            return Optional.empty();
        }
        RunFile stored = setup.directory().getRunFile();
        RunFile runFile = applyBackend(stored);
        if (!runFile.equals(stored)) {
            setup.directory().writeRunFile(runFile);
        }

        return Optional.of(status);
    }

    private RunFile applyBackend(RunFile runFile) {
        return setup.backend().writeSettings(runFile.toBuilder()).build();
    }

    private RunStatus readStatus(ClusterClient client, AttachWindow window) throws IOException {
        while (true) {
            try {
                return client.getRunStatus(setup.runFile().getDefinition().getRunId(), selectTimeout(window));
            } catch (ClusterUnreachableException e) {
                if (!window.isOpen()) {
                    throw e;
                }
            }
        }
    }

    private Deadline selectTimeout(AttachWindow window) {
        return window.extendTimeout(
                ClusterExecution.createProbeDeadline().minimum(ClusterExecution.selectCutoff(setup.mode(), deadlines)));
    }
}
