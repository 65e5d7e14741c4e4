package io.roundpack.store.replicated.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import io.roundpack.store.replicated.ReplicaCluster;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.ReplicaStatus.Role;
import java.io.IOException;
import java.nio.file.Files;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All masters have stopped, and not all of them can load their logs again. */
class WaitingMasterTest extends ReplicaFixture {
    @Test
    void minorityOfANewClusterReportsNoCopies() throws IOException {
        startCluster(5);
        cluster.waitForRecovery();
        waitForOneId();
        cluster.stopAll();

        cluster.startMaster(0, StartMode.JOIN);
        cluster.startMaster(1, StartMode.JOIN);

        assertNeverLeader(0, 1);
        assertThat(cluster.getStatus(0).problem()).startsWith("Waiting for the other masters");
        assertThat(cluster.getStatus(1).problem()).startsWith("Waiting for the other masters");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberWithoutAnyFreeBlockBlocksNoRestart(boolean wasLeader) throws IOException {
        startCluster(3);
        commitRounds(SNAPSHOT_INTERVAL);
        waitForOneId();
        int full = stopWithReplicatedLog(/* offsetFromLeader= */ wasLeader ? 0 : 1);
        exhaustDisk(full);

        cluster.startAll(StartMode.JOIN);

        commitRounds(1);
        assertNoCommitIsLost();
        assertThat(cluster.getStatus(full).role()).isEqualTo(Role.FAILED);
    }

    @Test
    void memberWithoutAnyFreeBlockProtectsTheCommitsThatOnlyItHolds() throws IOException {
        startCluster(3);
        waitForOneId();
        cluster.stopAll();
        for (int index = 0; index < 3; index++) {
            copyDirectory(cluster.getDirectory(index), root.resolve("old-" + index));
        }
        cluster.startAll(StartMode.JOIN);
        int full = cluster.waitForRecovery();
        int restored = (full + 1) % 3;
        int lagging = (full + 2) % 3;
        cluster.dropEntries(lagging, entry -> true);
        commitRounds(1);
        cluster.stopAll();
        cluster.healNetwork();
        deleteDirectory(cluster.getDirectory(restored));
        copyDirectory(root.resolve("old-" + restored), cluster.getDirectory(restored));
        exhaustDisk(full);

        cluster.startAll(StartMode.JOIN);

        waitForProblem(lagging, "Catching up");
        assertNeverLeader(0, 1, 2);
        cluster.setFreeBytes(full, Long.MAX_VALUE / 2);
        ReplicaCluster.waitUntil(() -> cluster.getStatus(full).role() != Role.FAILED);
        assertNoCommitIsLost();
    }

    /** Stops all masters, and returns the index of one whose last entry another holds too. Otherwise they would have to wait for it. */
    private int stopWithReplicatedLog(int offsetFromLeader) throws IOException {
        while (true) {
            int index = (cluster.waitForRecovery() + offsetFromLeader) % 3;
            cluster.stopAll();
            if (readLastEntry(index)
                            .compareTo(Comparators.max(readLastEntry((index + 1) % 3), readLastEntry((index + 2) % 3)))
                    <= 0) {
                return index;
            }
            cluster.startAll(StartMode.JOIN);
        }
    }

    private TermIndex readLastEntry(int index) throws IOException {
        return Streams.findLast(readLogEntries(index).stream().map(TermIndex::valueOf))
                .orElse(RecoveryGuard.EMPTY_LOG);
    }

    private void exhaustDisk(int index) throws IOException {
        Files.deleteIfExists(cluster.getDirectory(index).resolve("reserve"));
        cluster.setFreeBytes(index, 0);
    }
}
