package io.roundpack.store.replicated.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.roundpack.store.Blob;
import io.roundpack.store.replicated.ReplicaCluster;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.ReplicaStatus;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import io.roundpack.store.replicated.raft.RaftSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A master that returns becomes a member again, whatever state the fault has left. */
class ReadmissionTest extends ReplicaFixture {
    /** A candidate that crashes leaves the next term, and a flipped bit any term. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4000})
    void masterWithATermAboveTheLeadersIsReadmitted(int termIncrement) throws IOException {
        int leader = startCluster(3);
        int follower = (leader + 1) % 3;
        cluster.stopMaster(follower);
        cluster.waitForExclusion(follower);
        raiseTerm(follower, cluster.getStatus(leader).term() + termIncrement);

        cluster.startMaster(follower, StartMode.JOIN);

        cluster.stopMaster(cluster.waitForRecovery());
        commitRounds(1);
        assertNoCommitIsLost();
    }

    /** The two members take the term as their bound, and no request of theirs reaches the master that has it. */
    @Test
    void highTermOfTheExcludedMasterPreventsNoElection() throws IOException {
        startCluster(3);
        cluster.stopMaster(2);
        cluster.waitForExclusion(2);
        cluster.stopAll();
        raiseTerm(2, 4000);
        deleteDirectory(cluster.getDirectory(1));

        cluster.startMaster(2, StartMode.JOIN);
        cluster.startMaster(1, StartMode.JOIN);
        cluster.startMaster(0, StartMode.JOIN);

        cluster.waitForRecovery();
        assertNoCommitIsLost();
    }

    /** Only the returning master's log has it as a member, and that log is the newest one that is left. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leadersDiskIsLostDuringAReadmission(boolean restartsOthers) throws IOException {
        int returning = (startCluster(3) + 1) % 3;
        cluster.stopMaster(returning);
        cluster.waitForExclusion(returning);
        int leader = cluster.waitForLeader();
        int follower = 3 - leader - returning;
        long lastIndex = cluster.getStatus(leader).appliedIndex();
        cluster.dropEntries(follower, entry -> isReadmission(entry, lastIndex));
        cluster.startMaster(returning, StartMode.JOIN);
        ReplicaCluster.waitUntilFilesMatch(
                () -> readLogEntries(returning).stream().anyMatch(entry -> isReadmission(entry, lastIndex)));

        cluster.stopMaster(leader);
        deleteDirectory(cluster.getDirectory(leader));
        cluster.healNetwork();
        if (restartsOthers) {
            cluster.stopAll();
            cluster.startMaster(follower, StartMode.JOIN);
            cluster.startMaster(returning, StartMode.JOIN);
            assertNeverLeader(follower, returning);
        }
        cluster.startMaster(leader, StartMode.JOIN);

        cluster.waitForRecovery();
        assertNoCommitIsLost();
        assertThat(cluster.getDirectory(follower)).isDirectoryNotContaining("glob:**/raft-damaged-*");
    }

    @Test
    void readmissionEndsAlthoughItsAppenderFails() throws IOException {
        int returning = (startCluster(3) + 1) % 3;
        cluster.stopMaster(returning);
        cluster.waitForExclusion(returning);
        cluster.invalidateNextAppendReply(returning);

        cluster.startMaster(returning, StartMode.JOIN);

        cluster.waitForRecovery();
        assertNoCommitIsLost();
    }

    @Test
    void returningMasterFetchesLargePacksOneAtATime() throws IOException {
        int packBytes = 1 << 20;
        int returning = (startCluster(3) + 1) % 3;
        cluster.stopMaster(returning);
        cluster.waitForExclusion(returning);
        Blob input = Blob.of(ByteString.copyFrom(new byte[packBytes]));
        for (int count = 0; count < 6; count++) {
            createRun("large " + count, input);
        }
        int leader = cluster.waitForLeader();
        ReplicaCluster.waitUntilFilesMatch(() ->
                listPacks(3 - leader - returning).size() == listPacks(leader).size());
        cluster.delayReplies(ReplicationGrpc.getFetchPackMethod(), Duration.ofMillis(200));

        cluster.startMaster(returning, StartMode.JOIN);
        cluster.waitForRecovery();

        assertThat(cluster.getMaxFetchBytes()).isBetween((long) packBytes, 3L * packBytes);
    }

    /** The safety argument needs Ratis to log a change of priorities, and to end each change before the next. */
    @Test
    void exclusionAndReadmissionEachFollowAProvisionalExclusion() throws IOException {
        cluster = new ReplicaCluster(root, 3, RaftSettings.DEFAULT_SNAPSHOT_INTERVAL);
        int follower = (startMasters() + 1) % 3;
        cluster.stopMaster(follower);
        cluster.waitForExclusion(follower);
        cluster.startMaster(follower, StartMode.JOIN);
        int leader = cluster.waitForRecovery();
        cluster.stopAll();

        String configurations = readLogEntries(leader).stream()
                .filter(LogEntryProto::hasConfigurationEntry)
                .map(LogEntryProto::getConfigurationEntry)
                .filter(configuration -> configuration.getOldPeersCount() == 0)
                .map(ReadmissionTest::describeMembers)
                .collect(Collectors.joining(" "));

        assertThat(configurations)
                .contains("all provisional", "provisional two", "two provisional", "provisional all")
                .doesNotContain("all two", "two all");
    }

    @Test
    void masterThatHasNotLoadedItsLogIsRecovering() throws IOException {
        cluster = new ReplicaCluster(root, 3, SNAPSHOT_INTERVAL);

        cluster.openReplica(0, StartMode.CREATE, ReplicaOptions.DEFAULT_RESERVED_BYTES);

        assertThat(cluster.getStatus(0).role()).isEqualTo(ReplicaStatus.Role.RECOVERING);
    }

    private void raiseTerm(int index, long term) throws IOException {
        Path file = Iterables.getOnlyElement(listFiles(index, "raft-meta"));
        Files.writeString(file, Files.readString(file).replaceFirst("term=\\d+", "term=" + term));
    }

    private static boolean isReadmission(LogEntryProto entry, long previousIndex) {
        return entry.getIndex() > previousIndex && entry.getConfigurationEntry().getPeersCount() == 3;
    }

    private static String describeMembers(RaftConfigurationProto configuration) {
        List<RaftPeerProto> members = configuration.getPeersList();
        if (members.size() == 3) {
            return "all";
        }
        return members.get(0).getPriority() == 0 ? "two" : "provisional";
    }
}
