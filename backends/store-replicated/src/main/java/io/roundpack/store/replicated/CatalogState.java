package io.roundpack.store.replicated;

import com.google.common.collect.Lists;
import io.roundpack.store.BlobId;
import io.roundpack.store.Commit;
import io.roundpack.store.CommitRules;
import io.roundpack.store.PackId;
import io.roundpack.store.WriteRejectedException;
import io.roundpack.store.WriteRejectedException.Reason;
import io.roundpack.store.replicated.proto.CatalogSnapshot;
import io.roundpack.store.replicated.proto.Command;
import io.roundpack.store.replicated.proto.CommandResult;
import io.roundpack.store.replicated.proto.CommittedRound;
import io.roundpack.store.replicated.proto.RunHeader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The replicated state: a deterministic function of the commands in the log. Thread-safe. */
final class CatalogState {
    /** The epoch that pins a run's attachments. Drivers get later ones. */
    static final long SUBMISSION_EPOCH = 1;

    /** After this time a reservation whose client never completed the submission is dropped. */
    private static final long RESERVATION_TIMEOUT_MILLIS = Duration.ofHours(1).toMillis();

    private final Map<Long, Run> runsByNumber = new TreeMap<>();
    private long clockSkewMillis;

    private static final class Run {
        private final RunHeader.Builder header;
        private final List<CommittedRound> rounds;

        Run(RunHeader header, List<CommittedRound> rounds) {
            this.header = header.toBuilder();
            this.rounds = new ArrayList<>(rounds);
        }
    }

    synchronized CommandResult applyCommand(long logIndex, Command command) {
        CommandResult.Builder result = CommandResult.newBuilder();
        try {
            switch (command.getOperationCase()) {
                case CLOCK_SKEW_MILLIS -> clockSkewMillis = command.getClockSkewMillis();
                case RESERVE_RUN -> result.setRun(reserveRun(logIndex, command.getReserveRun()));
                case DELETE_RUN -> runsByNumber.remove(command.getRunNumber());
                default -> result.setRun(updateRun(getRun(command.getRunNumber()), command));
            }
        } catch (WriteRejectedException e) {
            result.setRejectionReason(e.getReason().name()).setRejectionMessage(String.valueOf(e.getMessage()));
        }
        return result.build();
    }

    /** Returns every run in order of creation, reservations included. */
    synchronized List<RunHeader> listRuns() {
        return runsByNumber.values().stream().map(run -> run.header.build()).toList();
    }

    synchronized Optional<RunHeader> findRun(String runId) {
        return runsByNumber.values().stream()
                .filter(run -> run.header.getRunId().equals(runId))
                .map(run -> run.header.build())
                .findFirst();
    }

    synchronized int countCommits(long runNumber) throws WriteRejectedException {
        return getRun(runNumber).rounds.size();
    }

    synchronized CommittedRound getRound(long runNumber, int round) throws WriteRejectedException {
        return getRun(runNumber).rounds.get(round);
    }

    /** Returns the packs of the run's attachments and commits; none if the run has been deleted. */
    Set<PackId> listRetainedPacks(long runNumber) {
        List<String> names = new ArrayList<>();
        synchronized (this) {
            Run run = runsByNumber.get(runNumber);
            if (run != null) {
                names.addAll(run.header.getSubmission().getPackNamesList());
                run.rounds.forEach(round -> names.addAll(round.getPackNamesList()));
            }
        }
        return names.stream().map(PackId::parseName).collect(Collectors.toSet());
    }

    synchronized void checkWriter(long runNumber, long epoch) throws WriteRejectedException {
        Run run = getRun(runNumber);
        checkOpen(run);
        CommitRules.checkEpoch(epoch, run.header.getEpoch());
    }

    synchronized long getClockSkewMillis() {
        return clockSkewMillis;
    }

    synchronized CatalogSnapshot createSnapshot() {
        CatalogSnapshot.Builder snapshot = CatalogSnapshot.newBuilder().setClockSkewMillis(clockSkewMillis);
        for (Run run : runsByNumber.values()) {
            snapshot.addRunsBuilder().setHeader(run.header).addAllRounds(run.rounds);
        }
        return snapshot.build();
    }

    synchronized void restoreSnapshot(CatalogSnapshot snapshot) {
        clockSkewMillis = snapshot.getClockSkewMillis();
        runsByNumber.clear();
        for (CatalogSnapshot.Run run : snapshot.getRunsList()) {
            runsByNumber.put(run.getHeader().getRunNumber(), new Run(run.getHeader(), run.getRoundsList()));
        }
    }

    private RunHeader reserveRun(long logIndex, Command.ReserveRun reservation) {
        runsByNumber
                .values()
                .removeIf(run -> !run.header.hasSubmission()
                        && reservation.getNowMillis() - run.header.getCreatedMillis() > RESERVATION_TIMEOUT_MILLIS);
        return findRun(reservation.getRunId()).orElseGet(() -> {
            RunHeader header = RunHeader.newBuilder()
                    .setRunNumber(logIndex)
                    .setRunId(reservation.getRunId())
                    .setCreatedMillis(reservation.getNowMillis())
                    .setEpoch(SUBMISSION_EPOCH)
                    .build();
            runsByNumber.put(logIndex, new Run(header, List.of()));
            return header;
        });
    }

    private RunHeader updateRun(Run run, Command command) throws WriteRejectedException {
        RunHeader.Builder header = run.header;
        switch (command.getOperationCase()) {
            case SUBMIT_RUN -> {
                if (!header.hasSubmission()) {
                    header.setSubmission(command.getSubmitRun().getSubmission())
                            .setDeadlineMillis(command.getSubmitRun().getDeadlineMillis());
                }
            }
            case ACQUIRE_EPOCH -> {
                checkOpen(run);
                header.setEpoch(header.getEpoch() + 1);
            }
            case COMMIT_ROUND -> commitRound(run, command.getCommitRound());
            case CLOSE_RUN -> {
                // Ending the epoch releases its pins, and keeps its driver fenced if the run is reopened.
                if (!header.hasCloseReason()) {
                    header.setCloseReason(command.getCloseRun().getReason())
                            .setClosedMillis(command.getCloseRun().getNowMillis())
                            .setEpoch(header.getEpoch() + 1);
                }
            }
            case REOPEN_RUN -> {
                header.clearCloseReason()
                        .getSubmissionBuilder()
                        .setMetadata(command.getReopenRun().getMetadata());
                if (command.getReopenRun().hasDeadlineMillis()) {
                    header.setDeadlineMillis(command.getReopenRun().getDeadlineMillis());
                }
            }
            // Skipping a command from a later version would make this replica diverge.
            default -> throw new IllegalStateException("Unsupported command " + command.getOperationCase());
        }
        return header.build();
    }

    private void commitRound(Run run, Command.CommitRound command) throws WriteRejectedException {
        checkWriter(run.header.getRunNumber(), command.getEpoch());
        Commit commit = new Commit(
                command.getRound(),
                command.getRound() == 0 ? null : new BlobId(command.getParentManifestId()),
                new BlobId(command.getContent().getManifestId()),
                List.of());
        if (CommitRules.extendsLog(commit, Lists.transform(run.rounds, round -> new BlobId(round.getManifestId())))) {
            run.rounds.add(command.getContent());
            run.header.setCommitCount(run.rounds.size());
        }
    }

    private Run getRun(long runNumber) throws WriteRejectedException {
        Run run = runsByNumber.get(runNumber);
        if (run == null) {
            throw new WriteRejectedException(Reason.RUN_NOT_OPEN, "The run has been deleted");
        }
        return run;
    }

    private static void checkOpen(Run run) throws WriteRejectedException {
        if (run.header.hasCloseReason()) {
            throw new WriteRejectedException(
                    Reason.RUN_NOT_OPEN, "Run " + run.header.getRunId() + " is closed: " + run.header.getCloseReason());
        }
    }
}
