package io.roundpack.store.replicated.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.protobuf.UnsafeByteOperations;
import io.roundpack.store.ChecksummedFiles;
import io.roundpack.store.replicated.ReplicaCluster;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.disk.DataDirectory;
import io.roundpack.store.replicated.disk.LogSegmentFile;
import io.roundpack.store.replicated.proto.CatalogSnapshot;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.MD5FileUtil;
import org.apache.ratis.util.ProtoUtils;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower starts with the uncommitted entries 0 to 3 of term 1 in a closed segment, and 4 to 5 of term 2 in the open one. */
@Execution(ExecutionMode.CONCURRENT)
class LogTruncationTest {
    private final AtomicInteger syncCount = new AtomicInteger();
    private ReplicaOptions options;
    private DataDirectory directory;
    private Path logDirectory;
    private RaftNode follower;

    @BeforeEach
    void startFollower(@TempDir Path root) throws IOException {
        List<HostAndPort> addresses = IntStream.rangeClosed(1, 3)
                .mapToObj(port -> HostAndPort.fromParts("127.0.0.1", port))
                .toList();
        options = new ReplicaOptions(root, addresses, 2, StartMode.JOIN);
        directory = new DataDirectory(options, File::getUsableSpace);
        logDirectory = directory.getRaftDirectory().resolve(RaftSettings.GROUP_ID.getUuid() + "/current");
        loadLog();
        for (int index = 0; index < 6; index++) {
            appendEntry(index < 4 ? 1 : 2, index);
        }
    }

    @AfterEach
    void stopFollower() throws IOException {
        follower.close();
        directory.close();
    }

    @Test
    void segmentIsTruncatedAgainAfterACrashBeforeItsRenaming() throws IOException {
        appendEntry(/* term= */ 3, /* index= */ 3);
        closeLog();
        Files.delete(logDirectory.resolve("log_inprogress_3"));
        Files.move(logDirectory.resolve("log_0-2"), logDirectory.resolve("log_0-3"));
        loadLog();

        appendEntry(/* term= */ 4, /* index= */ 2);

        assertThat(readStoredTerms()).containsExactly(1L, 1L, 4L);
    }

    /** An earlier release has continued such a log. Ratis reads a segment again by its name if over six follow it. */
    @Test
    void logLoadsWithManySegmentsAfterOneThatWasNotRenamed() throws IOException {
        for (int index = 3; index <= 12; index++) {
            appendEntry(/* term= */ index, index);
        }
        closeLog();
        Files.move(logDirectory.resolve("log_0-2"), logDirectory.resolve("log_0-3"));

        loadLog();

        assertThat(follower.readHistory().getEntryByIndexCount()).isEqualTo(13);
        follower.evictLogCache();
        assertThat(follower.readHistory().getEntryByIndexCount()).isEqualTo(13);
    }

    @Test
    void segmentThatLacksEntriesBeforeItsSuccessorIsRejectedAndKeepsItsName() throws IOException {
        appendEntry(/* term= */ 3, /* index= */ 3);
        appendEntry(/* term= */ 4, /* index= */ 4);
        closeLog();
        Files.delete(logDirectory.resolve("log_3-3"));
        Path damagedFile = Files.move(logDirectory.resolve("log_0-2"), logDirectory.resolve("log_0-3"));

        assertThatThrownBy(this::loadLog).hasMessageContaining("gap");

        assertThat(damagedFile).exists();
    }

    @ParameterizedTest
    @CsvSource({"log_inprogress_4, 5", "log_inprogress_4, 2", "log_inprogress_4, 0", "log_0-3, 2", "log_0-3, 0"})
    void failedTruncationAcknowledgesNothingAndIsRepeatedAfterAReload(String failingName, int index)
            throws IOException {
        List<Long> expectedTerms = new ArrayList<>(readStoredTerms().subList(0, index));
        expectedTerms.add(3L);
        AppendEntriesRequestProto request = createAppendRequest(/* term= */ 3, index);

        failRequestAndReload(failingName, () -> follower.appendEntries(request));

        appendEntry(/* term= */ 3, index);
        assertThat(readStoredTerms()).isEqualTo(expectedTerms);
    }

    /** Ratis creates the segment of the next entry, which must not pass for the successor of an obsolete one. */
    @Test
    void logLoadsAfterAFailedTruncationDirectlyAfterTheSnapshot() throws IOException {
        var unused = follower.installSnapshot(createSnapshotRequest(TermIndex.valueOf(1, 1)));
        closeLog();
        loadLog();
        AppendEntriesRequestProto request = createAppendRequest(/* term= */ 3, /* index= */ 2);

        failRequestAndReload("log_inprogress_4", () -> follower.appendEntries(request));

        assertThat(follower.appendEntries(request).getMatchIndex()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"log_inprogress_4", "log_0-3"})
    void snapshotIsNotInstalledAfterAFailedTruncation(String failingName) throws IOException {
        TermIndex snapshotEntry = TermIndex.valueOf(3, 2);
        InstallSnapshotRequestProto request = createSnapshotRequest(snapshotEntry);

        failRequestAndReload(failingName, () -> follower.installSnapshot(request));

        assertThat(follower.installSnapshot(request).getServerReply().getSuccess())
                .isTrue();
        closeLog();
        loadLog();
        assertThat(follower.getLastEntry()).isEqualTo(snapshotEntry);
        assertThat(logDirectory.resolve("log_inprogress_4")).doesNotExist();
    }

    @Test
    void snapshotThatWasLoadedIsAcknowledgedWithoutAWriteOrATruncation() throws IOException {
        InstallSnapshotRequestProto request = createSnapshotRequest(TermIndex.valueOf(1, 1));
        var unused = follower.installSnapshot(request);
        closeLog();
        loadLog();
        int expectedSyncCount = syncCount.get();
        LogEntryProto exclusion = createEntry(/* term= */ 3, /* index= */ 6).toBuilder()
                .setConfigurationEntry(RaftConfigurationProto.newBuilder()
                        .addAllPeers(ProtoUtils.toRaftPeerProtos(ReplicaFixture.createMembers(OptionalInt.of(0)))))
                .build();

        assertThat(follower.installSnapshot(request.toBuilder()
                                .setLastRaftConfigurationLogEntryProto(exclusion)
                                .build())
                        .getServerReply()
                        .getSuccess())
                .isTrue();

        assertThat(syncCount).hasValue(expectedSyncCount);
        assertThat(follower.describeLog().hasExcludedIndex()).isFalse();
        assertThat(follower.getLastEntry()).isEqualTo(TermIndex.valueOf(2, 5));
    }

    /** The test holds the log's fair lock until the closing thread, and then any evicting thread of Ratis, waits for it. */
    @Test
    void logClosesWhileACacheEvictionIsDue() throws Exception {
        for (int index = 6; index < 16; index++) {
            appendEntry(/* term= */ index, index);
        }
        RaftLog log = ((RaftServer.Division) readField(RaftNode.class, follower, "division")).getRaftLog();
        ReentrantReadWriteLock lock = (ReentrantReadWriteLock) readField(RaftLogBase.class, log, "lock");
        AwaitToRun eviction = (AwaitToRun) readField(log.getClass(), log, "cacheEviction");
        AtomicReference<?> evictionThread = (AtomicReference<?>) readField(AwaitToRun.class, eviction, "daemon");
        FutureTask<Boolean> closing = new FutureTask<>(() -> {
            follower.close();
            return true;
        });

        lock.writeLock().lock();
        try {
            new Thread(closing).start();
            ReplicaCluster.waitUntil(lock::hasQueuedThreads);
            for (int index = 0; index < 16; index++) {
                assertThat(log.get(index)).as("cached entry %s", index).isNotNull();
            }
            ReplicaCluster.waitUntil(() -> {
                eviction.signal();
                return evictionThread.get() == null || lock.getQueueLength() > 1;
            });
        } finally {
            lock.writeLock().unlock();
        }

        assertThat(closing).succeedsWithin(Duration.ofMinutes(1));
    }

    private static Object readField(Class<?> type, Object owner, String name) throws ReflectiveOperationException {
        Field field = type.getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }

    /** A directory with a child replaces the segment during {@code request}, so its truncation and its deletion fail. */
    private void failRequestAndReload(String segmentName, ThrowingCallable request) throws IOException {
        Path segment = logDirectory.resolve(segmentName);
        Path savedSegment = Files.move(segment, options.dataDirectory().resolve("saved-segment"));
        Files.createDirectories(segment.resolve("child"));

        assertThatThrownBy(request).isInstanceOf(IOException.class);
        assertThatThrownBy(request, "the leader's retry").isInstanceOf(IOException.class);

        assertThat(follower.findFailure()).isPresent();
        closeLog();
        ReplicaFixture.deleteDirectory(segment);
        Files.move(savedSegment, segment);
        loadLog();
    }

    private void loadLog() throws IOException {
        follower = new RaftNode(
                options,
                directory,
                /* isUnconfirmed= */ false,
                path -> syncCount.incrementAndGet(),
                () -> ReplicaFixture.createView(options),
                RaftSettings.DEFAULT_SNAPSHOT_INTERVAL);
    }

    private void closeLog() throws IOException {
        follower.stopLogWriter();
        follower.close();
    }

    private void appendEntry(int term, int index) throws IOException {
        assertThat(follower.appendEntries(createAppendRequest(term, index)).getMatchIndex())
                .isEqualTo(index);
    }

    private List<Long> readStoredTerms() throws IOException {
        List<Long> terms = new ArrayList<>();
        for (LogSegmentFile segment : LogSegmentFile.listSegments(logDirectory)) {
            segment.readEntries().forEach(entry -> terms.add(entry.getTerm()));
        }
        return terms;
    }

    private AppendEntriesRequestProto createAppendRequest(int term, int index) throws IOException {
        AppendEntriesRequestProto.Builder request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(createHeader())
                .setLeaderTerm(term)
                .setLeaderCommit(-1)
                .addEntries(createEntry(term, index));
        if (index > 0) {
            request.setPreviousLog(TermIndex.valueOf(readStoredTerms().get(index - 1), index - 1)
                    .toProto());
        }
        return request.build();
    }

    private static LogEntryProto createEntry(long term, long index) {
        return LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(RaftConfigurationProto.newBuilder()
                        .addAllPeers(ProtoUtils.toRaftPeerProtos(ReplicaFixture.createMembers(OptionalInt.empty()))))
                .build();
    }

    private static InstallSnapshotRequestProto createSnapshotRequest(TermIndex lastEntry) {
        byte[] content = ChecksummedFiles.encodeMessage(CatalogSnapshot.newBuilder()
                        .setConfigurationEntry(
                                UnsafeByteOperations.unsafeWrap(createEntry(lastEntry.getTerm(), lastEntry.getIndex())
                                        .toByteArray()))
                        .build())
                .toByteArray();
        return InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(createHeader())
                .setLeaderTerm(3)
                .setSnapshotChunk(SnapshotChunkProto.newBuilder()
                        .setRequestId("request")
                        .setTermIndex(lastEntry.toProto())
                        .setDone(true)
                        .addFileChunks(FileChunkProto.newBuilder()
                                .setFilename("sm/snapshot." + lastEntry.getTerm() + "_" + lastEntry.getIndex())
                                .setData(ByteString.copyFrom(content))
                                .setFileDigest(
                                        ByteString.copyFrom(MD5FileUtil.newMD5().digest(content)))
                                .setDone(true)))
                .build();
    }

    private static RaftRpcRequestProto createHeader() {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(RaftSettings.getPeerId(0).toByteString())
                .setReplyId(RaftSettings.getPeerId(2).toByteString())
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftSettings.GROUP_ID))
                .build();
    }
}
