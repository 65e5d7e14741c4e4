package io.roundpack.store.replicated.catalog;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.roundpack.store.BlobId;
import io.roundpack.store.Commit;
import io.roundpack.store.CommitRules;
import io.roundpack.store.PackId;
import io.roundpack.store.WriteRejectedException;
import io.roundpack.store.WriteRejectedException.Reason;
import io.roundpack.store.replicated.pack.PackKey;
import io.roundpack.store.replicated.proto.CatalogSnapshot;
import io.roundpack.store.replicated.proto.ClockRecord;
import io.roundpack.store.replicated.proto.Command;
import io.roundpack.store.replicated.proto.CommittedRound;
import io.roundpack.store.replicated.proto.MemberListRecord;
import io.roundpack.store.replicated.proto.RunHeader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicated state: a deterministic function of the commands in the log. Thread-safe. */
public final class CatalogState {
    /** The epoch that pins a run's attachments. Drivers get later ones. */
    static final long SUBMISSION_EPOCH = 1;

    /** After this time a reservation whose client never completed the submission is dropped. */
    private static final long RESERVATION_TIMEOUT_MILLIS = Duration.ofHours(1).toMillis();

    public static final int MAX_TOMBSTONE_COUNT = 50_000;

    /** The highest ids of deleted runs. No command depends on them, so old logs replay as before. */
    private final NavigableSet<String> deletedRunIds = new TreeSet<>();

    private final NavigableMap<Long, Run> runsByNumber = new TreeMap<>();
    private String clusterId = "";
    private ClockHistory clockHistory = new ClockHistory(0, ClockRecord.getDefaultInstance(), OptionalLong.empty());
    private long runNumberFloor;
    private volatile MemberListRecord memberList = MemberListRecord.getDefaultInstance();

    // Indexes of runsByNumber.
    private final Map<String, Run> runsById = new HashMap<>();
    private final SortedSet<RunHeader> reservations = new TreeSet<>(Comparator.comparingLong(RunHeader::getRunNumber));
    private final SortedSet<RunHeader> openRuns = new TreeSet<>(reservations.comparator());
    private final SortedSet<RunHeader> closedRuns = new TreeSet<>(
            Comparator.comparingLong(CatalogState::getClosedMillis).thenComparingLong(RunHeader::getRunNumber));
    private Set<Long> changedRunNumbers = new HashSet<>();

    /** Immutable, so that callers read it without the lock. */
    public record Run(RunHeader header, ImmutableList<CommittedRound> rounds) {
        public static Run fromMessage(CatalogSnapshot.Run message) {
            return new Run(message.getHeader(), ImmutableList.copyOf(message.getRoundsList()));
        }

        public long getNumber() {
            return header.getRunNumber();
        }

        /** Returns the packs of the attachments and the commits. */
        public Set<PackId> listRetainedPacks() {
            Set<PackId> packs = new HashSet<>();
            header.getSubmission().getPackNamesList().forEach(name -> packs.add(PackId.parseName(name)));
            rounds.forEach(round -> round.getPackNamesList().forEach(name -> packs.add(PackId.parseName(name))));
            return packs;
        }

        void checkWriter(long epoch) throws WriteRejectedException {
            checkOpen();
            CommitRules.checkEpoch(epoch, header.getEpoch());
        }

        private void checkOpen() throws WriteRejectedException {
            if (header.hasCloseReason()) {
                throw new WriteRejectedException(
                        Reason.RUN_NOT_OPEN, "Run " + header.getRunId() + " is closed: " + header.getCloseReason());
            }
        }
    }

    /**
     * What the log says about the cluster clock.
     *
     * @param medianSkewMillis the cluster clock minus the median wall clock, which is all that earlier releases record
     * @param lastMillis the reading in the last command that had one
     */
    public record ClockHistory(long medianSkewMillis, ClockRecord record, OptionalLong lastMillis) {}

    /** The result of one command. */
    public record Outcome(RunHeader header, @Nullable WriteRejectedException rejection) {
        /** Returns the run after the command. */
        RunHeader getRun() throws WriteRejectedException {
            if (rejection != null) {
                throw new WriteRejectedException(rejection.getReason(), String.valueOf(rejection.getMessage()));
            }
            return header;
        }
    }

    /** Release 0.1.0 recorded no time of closing. Such a run has no age until the log has a later reading of the clock. */
    static long getClosedMillis(RunHeader run) {
        return run.getClosedMillis() == 0 ? Long.MAX_VALUE : run.getClosedMillis();
    }

    /** Returns the ids of the runs that {@code entry} would create. */
    public static List<String> listCreatedRunIds(Command entry) {
        return Stream.concat(Stream.of(entry), entry.getBatch().getCommandsList().stream())
                .flatMap(command -> Stream.of(
                        command.getCreateRun().getRunId(),
                        command.getReserveRun().getRunId()))
                .filter(runId -> !runId.isEmpty())
                .toList();
    }

    /** Returns the packs that {@code entry} would retain. */
    public static List<PackKey> listNamedPacks(Command entry) {
        List<PackKey> packs = new ArrayList<>();
        long runNumber = entry.hasCreateRun() ? entry.getCreateRun().getRunNumber() : entry.getRunNumber();
        Stream.of(
                        entry.getCreateRun().getSubmission().getPackNamesList(),
                        entry.getSubmitRun().getSubmission().getPackNamesList(),
                        entry.getCommitRound().getContent().getPackNamesList())
                .flatMap(List::stream)
                .forEach(name -> packs.add(new PackKey(runNumber, PackId.parseName(name))));
        entry.getBatch().getCommandsList().forEach(command -> packs.addAll(listNamedPacks(command)));
        return packs;
    }

    /** Returns one outcome for each command of {@code entry}. */
    public synchronized List<Outcome> applyEntry(long logIndex, Command entry) {
        List<Command> commands = List.of(entry);
        if (entry.hasBatch()) {
            commands = entry.getBatch().getCommandsList();
            // Only a leader of format 1 has completed them.
            List.copyOf(reservations).forEach(run -> removeRun(run.getRunNumber()));
        }
        runNumberFloor =
                Math.max(runNumberFloor, Math.max(logIndex, entry.getBatch().getRunNumberFloor()));
        List<Outcome> outcomes = new ArrayList<>(commands.size());
        for (Command command : commands) {
            try {
                outcomes.add(new Outcome(applyCommand(logIndex, command), null));
            } catch (WriteRejectedException e) {
                outcomes.add(new Outcome(RunHeader.getDefaultInstance(), e));
            }
        }
        return outcomes;
    }

    /** Returns every run in order of creation, reservations included. */
    public synchronized List<Run> listRuns() {
        return List.copyOf(runsByNumber.values());
    }

    public Set<PackKey> listRetainedPacks() {
        Set<PackKey> packs = new HashSet<>();
        for (Run run : listRuns()) {
            run.listRetainedPacks().forEach(id -> packs.add(new PackKey(run.getNumber(), id)));
        }
        return packs;
    }

    /** Returns the first runs with a number above {@code previousRunNumber}, without reservations. */
    synchronized List<RunHeader> listHeaders(long previousRunNumber, int maxCount) {
        // An iterator, because a stream would first count the entries of the view.
        return FluentIterable.from(runsByNumber
                        .tailMap(previousRunNumber, /* inclusive= */ false)
                        .values())
                .transform(Run::header)
                .filter(RunHeader::hasSubmission)
                .limit(maxCount)
                .toList();
    }

    synchronized List<RunHeader> listOpenRuns() {
        return List.copyOf(openRuns);
    }

    /** Returns the first runs that were closed by {@code maxClosedMillis}, in the order of closing. */
    public synchronized List<RunHeader> listClosedRuns(long maxClosedMillis, int maxCount) {
        return closedRuns.stream()
                .takeWhile(run -> getClosedMillis(run) <= maxClosedMillis)
                .limit(maxCount)
                .toList();
    }

    synchronized int countRuns() {
        return runsByNumber.size();
    }

    /** Finds no reservation. */
    synchronized Optional<RunHeader> findHeader(String runId) {
        return Optional.ofNullable(runsById.get(runId)).map(Run::header).filter(RunHeader::hasSubmission);
    }

    /** Includes the runs that have a tombstone. */
    public synchronized Set<String> listKnownRunIds() {
        return Set.copyOf(Sets.union(runsById.keySet(), deletedRunIds));
    }

    synchronized boolean hasTombstone(String runId) {
        return deletedRunIds.contains(runId) && !runsById.containsKey(runId);
    }

    /** The lowest tombstone is dropped first, so every dropped one is below all that remain. */
    synchronized boolean precedesTombstones(String runId) {
        return deletedRunIds.size() >= MAX_TOMBSTONE_COUNT
                && runId.compareTo(deletedRunIds.first()) < 0
                && !runsById.containsKey(runId);
    }

    public synchronized Optional<Run> findRun(long runNumber) {
        return Optional.ofNullable(runsByNumber.get(runNumber));
    }

    Run getRun(long runNumber) throws WriteRejectedException {
        return findRun(runNumber)
                .orElseThrow(() -> new WriteRejectedException(Reason.RUN_NOT_OPEN, "The run has been deleted"));
    }

    /** Returns the runs that were created, changed or deleted since the last call. */
    public synchronized Set<Long> drainChangedRunNumbers() {
        Set<Long> runNumbers = changedRunNumbers;
        changedRunNumbers = new HashSet<>();
        return runNumbers;
    }

    /** No later entry creates a run with a lower number. */
    public synchronized long getRunNumberFloor() {
        return runNumberFloor;
    }

    /** Returns a number that is valid for a new run, as are all higher ones. */
    synchronized long getUnusedRunNumber() {
        return runsByNumber.isEmpty() ? runNumberFloor : Math.max(runNumberFloor, runsByNumber.lastKey() + 1);
    }

    public synchronized ClockHistory getClockHistory() {
        return clockHistory;
    }

    /** Returns the empty string until a leader has committed an id. */
    public synchronized String getClusterId() {
        return clusterId;
    }

    /** Returns the default instance until the members have changed. */
    public MemberListRecord getMemberList() {
        return memberList;
    }

    /** Captures the present state. The supplier encodes it, on any thread. */
    public synchronized Supplier<CatalogSnapshot> captureSnapshot() {
        CatalogSnapshot.Builder snapshot = CatalogSnapshot.newBuilder()
                .setClusterId(clusterId)
                .setClockSkewMillis(clockHistory.medianSkewMillis())
                .setClockRecord(clockHistory.record())
                .setRunNumberFloor(runNumberFloor)
                .addAllDeletedRunIds(deletedRunIds);
        clockHistory.lastMillis().ifPresent(snapshot::setLastClockMillis);
        if (memberList.getVersion() > 0) {
            snapshot.setMemberList(memberList);
        }
        List<Run> runs = listRuns();
        return () -> {
            for (Run run : runs) {
                snapshot.addRuns(
                        CatalogSnapshot.Run.newBuilder().setHeader(run.header()).addAllRounds(run.rounds()));
            }
            return snapshot.build();
        };
    }

    public synchronized void restoreSnapshot(CatalogSnapshot snapshot) {
        clusterId = snapshot.getClusterId();
        memberList = snapshot.getMemberList();
        clockHistory = new ClockHistory(snapshot.getClockSkewMillis(), snapshot.getClockRecord(), OptionalLong.empty());
        runNumberFloor = snapshot.getRunNumberFloor();
        deletedRunIds.clear();
        deletedRunIds.addAll(snapshot.getDeletedRunIdsList());
        List.copyOf(runsByNumber.keySet()).forEach(this::removeRun);
        for (CatalogSnapshot.Run run : snapshot.getRunsList()) {
            putRun(Run.fromMessage(run));
            observeClock(run.getHeader().getCreatedMillis());
        }
        if (snapshot.hasLastClockMillis()) {
            observeClock(snapshot.getLastClockMillis());
        }
    }

    private RunHeader applyCommand(long logIndex, Command command) throws WriteRejectedException {
        switch (command.getOperationCase()) {
            case CLOCK_SKEW_MILLIS -> recordClock(command);
            case DELETE_RUN -> findRun(command.getRunNumber()).ifPresent(this::deleteRun);
            case SET_MEMBER_LIST -> {
                if (command.getSetMemberList().getVersion() == memberList.getVersion() + 1) {
                    memberList = command.getSetMemberList();
                }
            }
            case CREATE_RUN -> {
                return createRun(command.getCreateRun());
            }
            case RESERVE_RUN -> {
                return reserveRun(logIndex, command.getReserveRun());
            }
            // Skipping a command from a later version would make this replica diverge.
            case BATCH, OPERATION_NOT_SET -> throw new IllegalStateException("Unsupported command " + command);
            default -> {
                Run run = updateRun(getRun(command.getRunNumber()), command);
                putRun(run);
                if (command.getCloseRun().getNowMillis() != 0) {
                    observeCommandClock(command.getCloseRun().getNowMillis());
                }
                if (command.getCommitRound().hasNowMillis()) {
                    // It changes no run, so a master that ignores it has the same catalog.
                    observeClock(command.getCommitRound().getNowMillis());
                }
                return run.header();
            }
        }
        return RunHeader.getDefaultInstance();
    }

    private void recordClock(Command command) {
        if (clusterId.isEmpty()) {
            clusterId = command.getClusterId();
        }
        ClockRecord record = command.getClockRecord();
        clockHistory = new ClockHistory(command.getClockSkewMillis(), record, clockHistory.lastMillis());
        if (command.hasClockRecord()) {
            observeCommandClock(record.getClockMillis());
        }
        if (record.getSuspensionMillis() > 0) {
            postponeMissedDeadlines(record);
        }
        if (record.getUnconfirmedOutageMillis() > 0) {
            for (RunHeader run : List.copyOf(closedRuns)) {
                setClosedMillis(
                        run,
                        Math.min(record.getClockMillis(), run.getClosedMillis() + record.getUnconfirmedOutageMillis()));
            }
        }
    }

    /**
     * A deadline within a suspension has been missed whether or not its run ends now, and the suspension may be only a jump
     * of the hardware clock. So that run keeps the time that it had left. See journal/suspension-and-deadlines.md.
     */
    private void postponeMissedDeadlines(ClockRecord record) {
        for (RunHeader run : List.copyOf(openRuns)) {
            long overdueMillis = record.getClockMillis() - run.getDeadlineMillis();
            if (overdueMillis >= 0 && overdueMillis < record.getSuspensionMillis()) {
                putHeader(run.toBuilder().setDeadlineMillis(run.getDeadlineMillis() + record.getSuspensionMillis()));
            }
        }
    }

    /** Takes a reading in a command, which follows every closing so far. */
    private void observeCommandClock(long millis) {
        observeClock(millis);
        while (millis != 0 && !closedRuns.isEmpty() && closedRuns.last().getClosedMillis() == 0) {
            setClosedMillis(closedRuns.last(), millis);
        }
    }

    private void setClosedMillis(RunHeader header, long closedMillis) {
        putHeader(header.toBuilder().setClosedMillis(closedMillis));
    }

    private void putHeader(RunHeader.Builder header) {
        putRun(new Run(
                header.build(), findRun(header.getRunNumber()).orElseThrow().rounds()));
    }

    /** Keeps the last reading and not the highest, since the clock of an earlier release could go back. */
    private void observeClock(long millis) {
        clockHistory =
                new ClockHistory(clockHistory.medianSkewMillis(), clockHistory.record(), OptionalLong.of(millis));
    }

    private RunHeader createRun(RunHeader header) throws WriteRejectedException {
        Run existingRun = runsById.get(header.getRunId());
        if (existingRun != null) {
            return existingRun.header();
        }
        if (header.getRunNumber() < runNumberFloor || runsByNumber.containsKey(header.getRunNumber())) {
            throw new WriteRejectedException(
                    Reason.STALE_EPOCH, "Run number " + header.getRunNumber() + " has expired");
        }
        putRun(new Run(header, ImmutableList.of()));
        observeCommandClock(header.getCreatedMillis());
        return header;
    }

    private RunHeader reserveRun(long logIndex, Command.ReserveRun reservation) throws WriteRejectedException {
        for (RunHeader run : List.copyOf(reservations)) {
            if (reservation.getNowMillis() - run.getCreatedMillis() > RESERVATION_TIMEOUT_MILLIS) {
                removeRun(run.getRunNumber());
            }
        }
        return createRun(RunHeader.newBuilder()
                .setRunNumber(logIndex)
                .setRunId(reservation.getRunId())
                .setCreatedMillis(reservation.getNowMillis())
                .setEpoch(SUBMISSION_EPOCH)
                .build());
    }

    private static Run updateRun(Run run, Command command) throws WriteRejectedException {
        RunHeader.Builder header = run.header().toBuilder();
        ImmutableList<CommittedRound> rounds = run.rounds();
        switch (command.getOperationCase()) {
            case SUBMIT_RUN -> {
                if (!header.hasSubmission()) {
                    header.setSubmission(command.getSubmitRun().getSubmission())
                            .setDeadlineMillis(command.getSubmitRun().getDeadlineMillis());
                }
            }
            case ACQUIRE_EPOCH -> {
                run.checkOpen();
                header.setEpoch(header.getEpoch() + 1);
            }
            case COMMIT_ROUND -> {
                rounds = commitRound(run, command.getCommitRound());
                header.setCommitCount(rounds.size());
            }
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
            default -> throw new IllegalStateException("Unsupported command " + command.getOperationCase());
        }
        return new Run(header.build(), rounds);
    }

    private static ImmutableList<CommittedRound> commitRound(Run run, Command.CommitRound command)
            throws WriteRejectedException {
        run.checkWriter(command.getEpoch());
        Commit commit = new Commit(
                command.getRound(),
                command.getRound() == 0 ? null : new BlobId(command.getParentManifestId()),
                new BlobId(command.getContent().getManifestId()),
                List.of());
        if (!CommitRules.extendsLog(
                commit, Lists.transform(run.rounds(), round -> new BlobId(round.getManifestId())))) {
            return run.rounds();
        }
        return ImmutableList.<CommittedRound>builderWithExpectedSize(
                        run.rounds().size() + 1)
                .addAll(run.rounds())
                .add(command.getContent())
                .build();
    }

    private void putRun(Run run) {
        removeRun(run.getNumber());
        runsByNumber.put(run.getNumber(), run);
        runsById.put(run.header().getRunId(), run);
        selectIndex(run.header()).add(run.header());
    }

    private void deleteRun(Run run) {
        removeRun(run.getNumber());
        deletedRunIds.add(run.header().getRunId());
        if (deletedRunIds.size() > MAX_TOMBSTONE_COUNT) {
            deletedRunIds.pollFirst();
        }
    }

    private void removeRun(long runNumber) {
        Run run = runsByNumber.remove(runNumber);
        if (run != null) {
            runsById.remove(run.header().getRunId());
            selectIndex(run.header()).remove(run.header());
        }
        changedRunNumbers.add(runNumber);
    }

    private SortedSet<RunHeader> selectIndex(RunHeader run) {
        if (!run.hasSubmission()) {
            return reservations;
        }
        return run.hasCloseReason() ? closedRuns : openRuns;
    }
}
