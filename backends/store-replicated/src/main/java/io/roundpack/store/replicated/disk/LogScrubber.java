package io.roundpack.store.replicated.disk;

import com.google.common.collect.Comparators;
import com.google.common.io.MoreFiles;
import io.roundpack.store.ChecksummedFiles;
import io.roundpack.store.replicated.catalog.CatalogStateMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;

/**
 * Checks that a running master could restart from its log and snapshot, which Ratis serves from memory. One thread calls
 * {@link #scrubLog}.
 */
public final class LogScrubber {
    private static final Duration MIN_INTERVAL = Duration.ofSeconds(1);
    private static final int BYTES_PER_SECOND = 4 << 20;
    private static final String LOST_VOTE_PREFIX = "Cannot write the vote to ";

    /**
     * Damage in the files of the log or the snapshot.
     *
     * @param committedIndex the commit index when the damage was first seen
     * @param isConfirmed whether a second pass has seen the same damage, and an error of the disk has had time to end
     */
    public record Damage(String description, long committedIndex, boolean isConfirmed) {}

    /** Ratis renames and deletes files at any time, so a failed pass counts only if this has not changed. */
    private record Layout(Set<Path> files, Optional<SingleFileSnapshotInfo> snapshot, LifeCycle.State state) {}

    private final LogStorage storage;
    private final CatalogStateMachine stateMachine;
    private final RaftLog log;
    private final Object snapshotTransferLock;

    private volatile Optional<Damage> damage = Optional.empty();
    private long firstFailureNanos;

    public LogScrubber(LogStorage storage, CatalogStateMachine stateMachine, RaftLog log, Object snapshotTransferLock) {
        this.snapshotTransferLock = snapshotTransferLock;
        this.storage = storage;
        this.stateMachine = stateMachine;
        this.log = log;
    }

    public Optional<Damage> findDamage() {
        return damage;
    }

    /** Reads the snapshot and the committed entries after it, and returns the delay before the next pass. */
    public Duration scrubLog() throws IOException {
        Layout layout = readLayout();
        // Ratis may truncate later entries.
        long committedIndex = Math.min(log.getLastCommittedIndex(), log.getFlushIndex());
        try {
            if (storage.getVoteFile().findLostTerm().isPresent()) {
                damage = Optional.of(new Damage(
                        LOST_VOTE_PREFIX + storage.getLogDirectory(), committedIndex, /* isConfirmed= */ false));
                return MIN_INTERVAL;
            }
            storage.getVoteFile().checkContent();
            // Ratis writes the members only after it has installed the leader's snapshot.
            synchronized (snapshotTransferLock) {
                stateMachine.checkMembersFile();
            }
            long byteCount = layout.snapshot().isPresent()
                    ? checkSnapshot(layout.snapshot().get())
                    : 0;
            byteCount += storage.checkEntries(
                    layout.snapshot().map(SingleFileSnapshotInfo::getIndex).orElse(RaftLog.INVALID_LOG_INDEX),
                    committedIndex);
            damage = Optional.empty();
            return Comparators.max(MIN_INTERVAL, Duration.ofSeconds(byteCount / BYTES_PER_SECOND));
        } catch (IOException e) {
            if (layout.state() == LifeCycle.State.RUNNING && layout.equals(readLayout())) {
                recordDamage(e, committedIndex);
            }
            return MIN_INTERVAL;
        }
    }

    private void recordDamage(IOException error, long committedIndex) {
        String description = "The log in " + storage.getLogDirectory() + " is unusable after a restart: " + error;
        if (damage.isEmpty() || hasLostVote()) {
            firstFailureNanos = System.nanoTime();
        }
        boolean isPermanent = LogStorage.showsDamage(error)
                && (!LogStorage.isSystemError(error)
                        || System.nanoTime() - firstFailureNanos > LogStorage.ACCESS_TIMEOUT_NANOS);
        damage = Optional.of(damage.filter(earlier -> earlier.description().equals(description))
                .map(earlier -> new Damage(description, earlier.committedIndex(), isPermanent))
                .orElse(new Damage(description, committedIndex, /* isConfirmed= */ false)));
    }

    private Layout readLayout() throws IOException {
        Set<Path> files;
        try {
            files = Set.copyOf(MoreFiles.listFiles(storage.getLogDirectory()));
        } catch (NoSuchFileException e) {
            files = Set.of();
        }
        return new Layout(files, stateMachine.findSnapshot(), stateMachine.getLifeCycleState());
    }

    /** Returns whether the last pass found the vote file empty, which the next load repairs. */
    public boolean hasLostVote() {
        return damage.filter(found -> found.description().startsWith(LOST_VOTE_PREFIX))
                .isPresent();
    }

    /** Returns the snapshot's length. A follower checks its transfer against the MD5 hash. */
    private static long checkSnapshot(SingleFileSnapshotInfo snapshot) throws IOException {
        Path file = snapshot.getFile().getPath();
        MD5Hash expectedHash = snapshot.getFile().getFileDigest();
        if (expectedHash == null) {
            return ChecksummedFiles.readContent(file).size();
        }
        long byteCount = Files.size(file);
        if (!MD5FileUtil.computeMd5ForFile(file.toFile()).equals(expectedHash)) {
            throw new IOException(file + " is truncated or damaged: its MD5 hash does not match");
        }
        return byteCount;
    }
}
