package io.roundpack.store.replicated.raft;

import static com.google.common.collect.ImmutableSet.toImmutableSet;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Ints;
import io.roundpack.store.replicated.membership.MemberView;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The configuration of Ratis. */
public final class RaftSettings {
    public static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(new UUID(0, 1));
    public static final int DEFAULT_SNAPSHOT_INTERVAL = 4096;
    public static final int MAX_ENTRY_BYTES = 256 << 10;

    // A follower samples its timer once per timeout, so it notices a lost leader within twice the maximum.
    private static final int MIN_ELECTION_TIMEOUT_MILLIS = 700;
    private static final int MAX_ELECTION_TIMEOUT_MILLIS = 1200;
    /** As long as a call to another master may take. */
    private static final int SLOW_ELECTION_TIMEOUT_MILLIS = 5000;

    /** The length of a pause that ends a leadership, and the time for which a leader without a majority does not stand again. */
    static final TimeDuration STEP_DOWN_WAIT_TIME = ofMillis(2 * MAX_ELECTION_TIMEOUT_MILLIS);

    private static final String PEER_ID_PREFIX = "master-";
    private static final int TYPICAL_ENTRY_BYTES = 256;
    /** Marks a provisional configuration of two masters. Their priorities are equal, so Ratis acts on none of them. */
    private static final int PROVISIONAL_PRIORITY = 1;

    private RaftSettings() {}

    /** Masters are identified by index, so that their addresses may change between starts. */
    public static RaftPeerId getPeerId(int masterIndex) {
        return RaftPeerId.valueOf(PEER_ID_PREFIX + masterIndex);
    }

    /** Returns {@link MemberView#NO_INDEX} unless {@code id} is a result of {@link #getPeerId}. */
    public static int parseIndex(RaftPeerId id) {
        Integer index = id.toString().startsWith(PEER_ID_PREFIX)
                ? Ints.tryParse(id.toString().substring(PEER_ID_PREFIX.length()))
                : null;
        return index == null ? MemberView.NO_INDEX : index;
    }

    static Set<Integer> parseIndexes(Collection<RaftPeer> members) {
        return members.stream().map(member -> parseIndex(member.getId())).collect(toImmutableSet());
    }

    public static List<RaftPeer> createMembers(Set<Integer> masterIndexes, boolean provisional) {
        return masterIndexes.stream()
                .sorted()
                .map(index -> RaftPeer.newBuilder()
                        .setId(getPeerId(index))
                        .setPriority(provisional ? PROVISIONAL_PRIORITY : 0)
                        .build())
                .toList();
    }

    /** Returns the configuration of an empty log. */
    static RaftGroup createInitialGroup(MemberView view) {
        return RaftGroup.valueOf(GROUP_ID, createMembers(view.getAllVoters(), /* provisional= */ false));
    }

    static boolean isProvisional(RaftPeer member) {
        return member.getPriority() == PROVISIONAL_PRIORITY;
    }

    /** @param snapshotInterval the number of log entries after which a snapshot replaces them */
    static RaftProperties createProperties(Path directory, boolean alone, int snapshotInterval) {
        RaftProperties properties = new RaftProperties();
        RaftConfigKeys.Rpc.setType(properties, new RaftTransport.Type());
        RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));

        TimeDuration never = TimeDuration.valueOf(365, DAYS);
        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, ofMillis(MIN_ELECTION_TIMEOUT_MILLIS));
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, ofMillis(MAX_ELECTION_TIMEOUT_MILLIS));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(
                properties, ofMillis(alone ? 5 : MIN_ELECTION_TIMEOUT_MILLIS));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(
                properties, ofMillis(alone ? 10 : MAX_ELECTION_TIMEOUT_MILLIS));
        RaftServerConfigKeys.Rpc.setSleepTime(properties, ofMillis(100));
        // After a JVM pause Ratis steps down, and after a longer one it shuts down. Terms already fence a paused
        // leader.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, alone ? never : STEP_DOWN_WAIT_TIME);
        RaftServerConfigKeys.setCloseThreshold(properties, never);

        SizeInBytes segmentSize = SizeInBytes.valueOf((long) snapshotInterval * TYPICAL_ENTRY_BYTES);
        RaftServerConfigKeys.Log.setSegmentSizeMax(properties, segmentSize);
        RaftServerConfigKeys.Log.setPreallocatedSize(properties, segmentSize);
        RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(MAX_ENTRY_BYTES));
        // A follower gets no heartbeat while a chunk is in transit, so a chunk must take no longer than an append.
        RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf(MAX_ENTRY_BYTES));
        RaftServerConfigKeys.Log.setWriteBufferSize(properties, SizeInBytes.valueOf(2 * MAX_ENTRY_BYTES));
        // Entries that only record the commit index would double the number of fsyncs.
        RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
        // No request is ever sent twice, so cached replies only take memory.
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, ofMillis(1000));

        RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
        RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, snapshotInterval);
        RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(properties, false);
        RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);
        RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
        RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
        return properties;
    }

    /** Replaces the timeout of the first election, which is the only one that a running server reads again. */
    static void setSlowElectionTimeout(RaftProperties properties) {
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, ofMillis(SLOW_ELECTION_TIMEOUT_MILLIS));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, ofMillis(SLOW_ELECTION_TIMEOUT_MILLIS));
    }

    private static TimeDuration ofMillis(int millis) {
        return TimeDuration.valueOf(millis, MILLISECONDS);
    }
}
