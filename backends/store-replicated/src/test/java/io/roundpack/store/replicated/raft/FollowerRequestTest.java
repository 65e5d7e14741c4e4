package io.roundpack.store.replicated.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.roundpack.store.replicated.ReplicaCluster;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.disk.DataDirectory;
import io.roundpack.store.replicated.disk.FileSyncer;
import io.roundpack.store.replicated.membership.MasterExclusion;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Master 2 receives the requests of two leaders. Master 0 leads in term 1, and master 1 in term 2. */
class FollowerRequestTest {
    private final CountDownLatch syncStarted = new CountDownLatch(1);
    private final CountDownLatch syncAllowed = new CountDownLatch(1);
    private volatile boolean blocksSyncs;
    private DataDirectory directory;
    private RaftNode follower;

    @BeforeEach
    void startFollower(@TempDir Path root) throws IOException {
        List<HostAndPort> addresses = IntStream.rangeClosed(1, 3)
                .mapToObj(port -> HostAndPort.fromParts("127.0.0.1", port))
                .toList();
        ReplicaOptions options = new ReplicaOptions(root, addresses, 2, StartMode.JOIN);
        directory = new DataDirectory(options, File::getUsableSpace);
        FileSyncer syncer = path -> {
            if (blocksSyncs && path.endsWith("current")) {
                syncStarted.countDown();
                Uninterruptibles.awaitUninterruptibly(syncAllowed);
            }
        };
        follower = new RaftNode(
                options,
                directory,
                /* isUnconfirmed= */ false,
                syncer,
                () -> ReplicaFixture.createView(options),
                RaftSettings.DEFAULT_SNAPSHOT_INTERVAL);
    }

    @AfterEach
    void stopFollower() throws IOException {
        syncAllowed.countDown();
        follower.close();
        directory.close();
    }

    @Test
    void entriesThatArriveDuringASlowWriteAreStoredBeforeTheyAreAcknowledged()
            throws InterruptedException, ExecutionException {
        blocksSyncs = true;
        var unused = startAppend(createAppendRequest(/* term= */ 1, /* entryCount= */ 1, OptionalInt.empty()));
        ReplicaCluster.waitUntil(() -> syncStarted.getCount() == 0);

        Future<AppendEntriesReplyProto> reply =
                startAppend(createAppendRequest(/* term= */ 2, /* entryCount= */ 3, OptionalInt.empty()));
        syncAllowed.countDown();

        assertThat(reply.get().getMatchIndex()).isEqualTo(2);
        assertThat(follower.describeLog().getLastEntryIndex()).isEqualTo(2);
        assertThat(follower.describeLog().getLastEntryTerm()).isEqualTo(2);
    }

    /** Ratis may have compared the candidate's log with one that lacked the entry. */
    @Test
    void entryIsNotAcknowledgedAfterAVoteInALaterTerm() throws IOException {
        blocksSyncs = true;
        Future<AppendEntriesReplyProto> reply =
                startAppend(createAppendRequest(/* term= */ 1, /* entryCount= */ 1, OptionalInt.empty()));
        ReplicaCluster.waitUntil(() -> syncStarted.getCount() == 0);

        RequestVoteReplyProto vote = follower.requestVote(RequestVoteRequestProto.newBuilder()
                .setServerRequest(createHeader(/* term= */ 2))
                .setCandidateTerm(2)
                .setCandidateLastEntry(TermIndex.valueOf(1, 0).toProto())
                .build());
        syncAllowed.countDown();

        assertThat(vote.getServerReply().getSuccess()).isTrue();
        assertThatThrownBy(reply::get).hasMessageContaining("term 1");
    }

    @Test
    void snapshotOfADeposedLeaderChangesNoMembers() throws IOException {
        var unused = follower.appendEntries(createAppendRequest(/* term= */ 2, /* entryCount= */ 2, OptionalInt.of(0)));
        InstallSnapshotRequestProto request = InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(createHeader(/* term= */ 1))
                .setLeaderTerm(1)
                .setSnapshotChunk(SnapshotChunkProto.getDefaultInstance())
                .setLastRaftConfigurationLogEntryProto(createEntry(/* term= */ 1, /* index= */ 0, OptionalInt.empty()))
                .build();

        IOException error = catchIOException(() -> follower.installSnapshot(request));

        assertThat(MasterExclusion.holdsOnly(follower.describeLog(), 1, 2))
                .as("the exclusion of master 0")
                .isTrue();
        assertThat(error).hasMessageContaining("term 1");
    }

    /** A follower receives such a chunk if it has reloaded its log during the transfer. */
    @Test
    void followerStandsForElectionAfterARejectedSnapshotChunk() {
        InstallSnapshotRequestProto request = InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(createHeader(/* term= */ 1))
                .setLeaderTerm(1)
                .setSnapshotChunk(SnapshotChunkProto.newBuilder().setRequestIndex(1))
                .build();

        assertThatThrownBy(() -> follower.installSnapshot(request)).hasMessageContaining("chunk index 1");
        long requestCount = follower.getTransport().getVoteRequestCount();

        ReplicaCluster.waitUntil(() -> follower.getTransport().getVoteRequestCount() > requestCount);
    }

    @Test
    void delayedDuplicateKeepsALaterConfiguration() throws IOException {
        AppendEntriesRequestProto first = createAppendRequest(/* term= */ 2, /* entryCount= */ 1, OptionalInt.empty());
        var unused = follower.appendEntries(first);
        AppendEntriesReplyProto expectedReply = follower.appendEntries(first);
        unused = follower.appendEntries(createSecondRequest(first, /* entryTerm= */ 2));

        AppendEntriesReplyProto reply = follower.appendEntries(first);

        assertThat(MasterExclusion.holdsOnly(follower.describeLog(), 1, 2))
                .as("the exclusion of master 0")
                .isTrue();
        assertThat(reply).isEqualTo(expectedReply);
    }

    /** An entry whose term decreases stands for any failure after Ratis has accepted a request, such as a full heap. */
    @Test
    void failedAppendEndsTheNode() throws IOException {
        AppendEntriesRequestProto first = createAppendRequest(/* term= */ 2, /* entryCount= */ 1, OptionalInt.empty());
        var unused = follower.appendEntries(first);

        assertThatThrownBy(() -> follower.appendEntries(createSecondRequest(first, /* entryTerm= */ 1)))
                .isInstanceOf(IOException.class);

        assertThatThrownBy(() -> follower.appendEntries(createSecondRequest(first, /* entryTerm= */ 2)))
                .isInstanceOf(IOException.class);
        assertThat(follower.findFailure()).isPresent();
    }

    @Test
    void refusedRequestDoesNotEndTheNode() throws IOException {
        AppendEntriesRequestProto first = createAppendRequest(/* term= */ 2, /* entryCount= */ 1, OptionalInt.empty());
        var unused = follower.appendEntries(first);
        AppendEntriesRequestProto second = createSecondRequest(first, /* entryTerm= */ 2);

        assertThatThrownBy(() -> follower.appendEntries(
                        second.toBuilder().clearPreviousLog().build()))
                .isInstanceOf(IOException.class);

        assertThat(follower.appendEntries(second).getMatchIndex()).isEqualTo(1);
    }

    @Test
    void noVoteIsRequestedWhileAnAppendIsPending() {
        blocksSyncs = true;
        var unused = startAppend(createAppendRequest(/* term= */ 1, /* entryCount= */ 1, OptionalInt.empty()));
        ReplicaCluster.waitUntil(() -> syncStarted.getCount() == 0);

        assertThatThrownBy(() -> follower.getTransport()
                        .requestVote(RequestVoteRequestProto.newBuilder()
                                .setCandidateTerm(2)
                                .build()))
                .hasMessageContaining("earlier leader");
    }

    /** Excludes master 0. */
    private static AppendEntriesRequestProto createSecondRequest(AppendEntriesRequestProto first, int entryTerm) {
        return first.toBuilder()
                .setPreviousLog(TermIndex.valueOf(first.getEntries(0)).toProto())
                .setEntries(0, createEntry(entryTerm, /* index= */ 1, OptionalInt.of(0)))
                .build();
    }

    /** Returns once the request waits for the disk or for an earlier request. */
    private Future<AppendEntriesReplyProto> startAppend(AppendEntriesRequestProto request) {
        FutureTask<AppendEntriesReplyProto> reply = new FutureTask<>(() -> follower.appendEntries(request));
        Thread thread = new Thread(reply);
        thread.start();
        ReplicaCluster.waitUntil(
                () -> Set.of(Thread.State.WAITING, Thread.State.TIMED_WAITING).contains(thread.getState()));
        return reply;
    }

    private static AppendEntriesRequestProto createAppendRequest(int term, int entryCount, OptionalInt excludedIndex) {
        return AppendEntriesRequestProto.newBuilder()
                .setServerRequest(createHeader(term))
                .setLeaderTerm(term)
                .setLeaderCommit(-1)
                .addAllEntries(IntStream.range(0, entryCount)
                        .mapToObj(index -> createEntry(term, index, excludedIndex))
                        .toList())
                .build();
    }

    private static LogEntryProto createEntry(int term, int index, OptionalInt excludedIndex) {
        return LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(RaftConfigurationProto.newBuilder()
                        .addAllPeers(ProtoUtils.toRaftPeerProtos(ReplicaFixture.createMembers(excludedIndex))))
                .build();
    }

    private static RaftRpcRequestProto createHeader(int term) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(RaftSettings.getPeerId(term - 1).toByteString())
                .setReplyId(RaftSettings.getPeerId(2).toByteString())
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftSettings.GROUP_ID))
                .build();
    }
}
