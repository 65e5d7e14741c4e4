package io.roundpack.store.replicated.recovery;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.roundpack.store.replicated.Quorum;
import io.roundpack.store.replicated.proto.LogState;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Restricts the Raft traffic of a master that has just started, because its disk may be an old copy or empty.
 *
 * <p>Every vote that this master ever cast, and every entry that it ever acknowledged, is known to another master. So
 * the highest term and the newest log among all masters bound what it may have forgotten. Until it has these bounds it
 * takes no part in Raft. Then it follows no leader below that term, and supports no candidate below that log. While the
 * others form a quorum it leaves elections to them until it has caught up, unless they elect nobody. See journal/master-recovery.md.
 *
 * <p>If the newer of this master's and one peer's log ends in a configuration of only these two, both have been in
 * every quorum since that change, so their states alone give the bounds, unless {@link Witnesses} suspects a replacement. docs/design/replication.md has the argument.
 *
 * <p>In a cluster of four or five, {@link PartialRecovery} finds the bounds without one of the peers.
 *
 * <p>A process that reloads its log has not forgotten what it did before, so each guard passes its bounds on to the next.
 */
public final class RecoveryGuard {
    public static final TermIndex EMPTY_LOG = TermIndex.valueOf(0, -1);

    /** The vote requests of several elections. */
    private static final int MAX_ABSTENTION_COUNT = 6;

    /** Two requests per election, so about 12 s. */
    private static final int MAX_WITHHELD_REQUEST_COUNT = 24;

    /** At least the term of each vote of this master, and each entry whose commit has counted its log. */
    public record Bounds(long term, TermIndex lastEntry) {}

    private final Supplier<Quorum> quorum;
    private @Nullable Bounds bounds;
    /** Acts like the term of the bounds, but is never lowered, since other masters rely on it. */
    private long fenceTerm;
    /** The highest term of a leader or a candidate that this guard has admitted. */
    private long admittedTerm;

    private TermIndex acknowledgedEntry = EMPTY_LOG;
    /** The last log entry of each responsive peer that has caught up. */
    private List<TermIndex> livePeerEntries = List.of();

    private boolean peersFormQuorum;
    private boolean caughtUp;

    /** The vote requests that this master has left to the others since it last heard from a leader. */
    private long abstentionCount;

    /** The own vote requests that it has withheld for a peer with the blobs, since any master last led. */
    private long withheldRequestCount;

    /** The highest term in which a vote of this master may have left the process. */
    private long voteTerm;

    private String votedCandidateId = "";

    private String problem = "Waiting for the other masters";

    /** @param trustDisk whether to assume that the disk has forgotten nothing */
    public RecoveryGuard(Supplier<Quorum> quorum, boolean trustDisk) {
        this.quorum = quorum;
        if (trustDisk) {
            bounds = new Bounds(0, EMPTY_LOG);
        }
    }

    /** Ends this guard's Raft traffic for good, and returns bounds that cover all of it; empty if it admitted none. */
    public synchronized Optional<Bounds> revokeBounds() {
        Optional<Bounds> finalBounds = Optional.ofNullable(bounds)
                .map(initial -> new Bounds(
                        Longs.max(initial.term(), admittedTerm, fenceTerm),
                        Comparators.max(initial.lastEntry(), acknowledgedEntry)));
        bounds = null;
        return finalBounds;
    }

    /**
     * Returns empty, and records the problem, if too many logs are empty.
     *
     * @param logs the states of all masters, each observed after this master started
     * @param previousLogs earlier such states, which the bounds cover too
     */
    synchronized Optional<Bounds> deriveBounds(List<LogState> logs, List<LogState> previousLogs) {
        List<TermIndex> lastEntries =
                logs.stream().map(RecoveryGuard::getLastEntry).toList();
        TermIndex newestEntry = Collections.max(lastEntries);
        int emptyCount = Collections.frequency(lastEntries, EMPTY_LOG);
        if (emptyCount == logs.size() && logs.stream().noneMatch(LogState::getMayCreateCluster)) {
            problem = "All masters have empty data directories, and none was started to create the cluster";
        } else if (quorum.get().isMajority(emptyCount) && newestEntry.getIndex() >= newestEntry.getTerm()) {
            // A shorter log can be the start of a new cluster, in which each leader has appended one entry.
            problem =
                    "Most masters have empty data directories, so commits may be lost. Check their mounts. To continue"
                            + " without them, stop all masters and run `roundpack cluster restore` on a remaining directory";
        } else {
            return Optional.of(computeBounds(
                    Stream.concat(logs.stream(), previousLogs.stream()).toList()));
        }
        return Optional.empty();
    }

    /** Sets the reason for which this master has no bounds. */
    synchronized void setProblem(String newProblem) {
        problem = newProblem;
    }

    public synchronized void observeResponsivePeers(List<LogState> logs) {
        livePeerEntries = logs.stream()
                .filter(LogState::getCaughtUp)
                .map(RecoveryGuard::getLastEntry)
                .toList();
        peersFormQuorum = quorum.get().isMajority(livePeerEntries.size())
                && logs.stream().noneMatch(log -> log.hasExcludedIndex() || log.getChangingMembers());
    }

    /** From now on this master acknowledges no leader below {@code term}, not even for a request that has begun. */
    synchronized void raiseFenceTerm(long term) {
        fenceTerm = Math.max(fenceTerm, term);
    }

    public synchronized long getFenceTerm() {
        return fenceTerm;
    }

    /** Guards a request to append entries or to install a snapshot. */
    public synchronized void checkLeader(long leaderTerm) throws IOException {
        if (bounds == null || leaderTerm < Math.max(bounds.term(), fenceTerm)) {
            throw new IOException("A restarted master does not follow the leader of term " + leaderTerm);
        }
        admittedTerm = Math.max(admittedTerm, leaderTerm);
        abstentionCount = 0;
    }

    /** Guards a request of this master as a leader. Ratis keeps running until a stalled write has ended. */
    public synchronized void checkOpen() throws IOException {
        if (bounds == null) {
            throw new IOException("The log is closed");
        }
    }

    /** Guards a reply to appended entries, on the follower and on the leader, since it can commit them on both. */
    public synchronized void checkAppendReply(AppendEntriesRequestProto request, AppendEntriesReplyProto reply)
            throws IOException {
        checkOpen();
        if (request.getLeaderTerm() < fenceTerm) {
            throw new IOException("The leader of term " + request.getLeaderTerm() + " is fenced by term " + fenceTerm);
        }
        withheldRequestCount = 0;
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS && request.getEntriesCount() > 0) {
            acknowledgedEntry =
                    Comparators.max(acknowledgedEntry, TermIndex.valueOf(Iterables.getLast(request.getEntriesList())));
        }
    }

    /** Guards a vote request that this master sends, and in which it votes for itself. */
    public synchronized void checkCandidacy(RequestVoteRequestProto request) throws IOException {
        checkVote(request);
        TermIndex ownEntry = TermIndex.valueOf(request.getCandidateLastEntry());
        if (!caughtUp && hasLivePeerWithEntry(ownEntry) && ++withheldRequestCount <= MAX_WITHHELD_REQUEST_COUNT) {
            throw new IOException("A restarted master leaves the election to one that already holds the blobs");
        }
        reserveVote(request);
    }

    /** Returns whether a responsive peer has caught up, and has a log that is at least as new as {@code entry}. */
    public synchronized boolean hasLivePeerWithEntry(TermIndex entry) {
        return livePeerEntries.stream().anyMatch(peerEntry -> peerEntry.compareTo(entry) >= 0);
    }

    /**
     * Must precede every message that carries this master's vote for the sender of {@code request}. Ratis 3.3.0 can vote
     * twice in a term, since it starts an election without the lock under which it grants votes (RATIS-2761).
     */
    public synchronized void reserveVote(RequestVoteRequestProto request) throws IOException {
        if (request.getPreVote()) {
            return;
        }
        String candidateId = request.getServerRequest().getRequestorId().toStringUtf8();
        if (request.getCandidateTerm() < voteTerm
                || (request.getCandidateTerm() == voteTerm && !candidateId.equals(votedCandidateId))) {
            throw new IOException("This master has voted for " + votedCandidateId + " in term " + voteTerm);
        }
        voteTerm = request.getCandidateTerm();
        votedCandidateId = candidateId;
    }

    /** Guards a vote request that this master receives. */
    public synchronized void checkVote(RequestVoteRequestProto request) throws IOException {
        TermIndex candidateEntry = TermIndex.valueOf(request.getCandidateLastEntry());
        boolean allowed = bounds != null
                && (request.getPreVote() || request.getCandidateTerm() > Math.max(bounds.term(), fenceTerm))
                && (caughtUp
                        || (candidateEntry.compareTo(bounds.lastEntry()) >= 0 && !(peersFormQuorum && tryAbstain())));
        if (!allowed) {
            throw new IOException("A restarted master does not vote in term %d for a log that ends at %s"
                    .formatted(request.getCandidateTerm(), candidateEntry));
        }
        if (!request.getPreVote()) {
            admittedTerm = Math.max(admittedTerm, request.getCandidateTerm());
        }
    }

    /** Returns whether a log that is applied up to {@code lastApplied} holds all that this master may have forgotten. */
    public synchronized boolean isLogComplete(TermIndex lastApplied) {
        return bounds != null && lastApplied.getIndex() >= 0 && lastApplied.compareTo(bounds.lastEntry()) >= 0;
    }

    /** Returns whether a log that ends at {@code lastEntry} may win an election. */
    public synchronized boolean coversBounds(TermIndex lastEntry) {
        return bounds != null && (caughtUp || lastEntry.compareTo(bounds.lastEntry()) >= 0);
    }

    public synchronized void markCaughtUp() {
        caughtUp = true;
    }

    public synchronized boolean isCaughtUp() {
        return caughtUp;
    }

    /** Returns the highest term in which this master may have voted before it started, once that is known. */
    public synchronized OptionalLong findTermBound() {
        return bounds == null ? OptionalLong.empty() : OptionalLong.of(bounds.term());
    }

    public synchronized String getProblem() {
        if (caughtUp) {
            return "";
        }
        return bounds == null ? problem : "Catching up with the committed log and its blobs";
    }

    static boolean isNewer(LogState log, LogState otherLog) {
        return getLastEntry(log).compareTo(getLastEntry(otherLog)) > 0;
    }

    public static Bounds computeBounds(List<LogState> logs) {
        return new Bounds(
                logs.stream().mapToLong(LogState::getTerm).max().orElseThrow(),
                Collections.max(logs.stream().map(RecoveryGuard::getLastEntry).toList()));
    }

    /** Every observation gives valid bounds. Keeping the lowest stops the target from moving under load. */
    public synchronized void lowerBounds(Bounds observed) {
        bounds = bounds == null
                ? observed
                : new Bounds(
                        Math.min(bounds.term(), observed.term()),
                        Comparators.min(bounds.lastEntry(), observed.lastEntry()));
    }

    /** Returns false once the others have failed to elect a leader, as they do if the disk of one has stalled. */
    private boolean tryAbstain() {
        return ++abstentionCount <= MAX_ABSTENTION_COUNT;
    }

    public static TermIndex getLastEntry(LogState log) {
        return TermIndex.valueOf(log.getLastEntryTerm(), log.getLastEntryIndex());
    }
}
