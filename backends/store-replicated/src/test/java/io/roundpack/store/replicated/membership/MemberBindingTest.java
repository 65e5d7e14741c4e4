package io.roundpack.store.replicated.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.roundpack.store.ChecksummedFiles;
import io.roundpack.store.replicated.ReplicaCluster;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.backup.ClusterRestore;
import io.roundpack.store.replicated.catalog.RunInfo;
import io.roundpack.store.replicated.disk.LogStorage;
import io.roundpack.store.replicated.proto.StoredMember;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class MemberBindingTest extends ReplicaFixture {
    private static final Path RELEASED_DATA = Path.of("src/test/resources/release-0.7.0");
    private static final String DUPLICATE_PROBLEM = "are copies of one directory";

    @ParameterizedTest
    @EnumSource
    void directoryStartsOnlyAsItsOwnMember(StartMode mode) throws IOException {
        startCluster(3);
        cluster.stopAll();
        deleteDirectory(cluster.getDirectory(1));
        copyDirectory(cluster.getDirectory(0), cluster.getDirectory(1));

        assertThatThrownBy(() -> cluster.startMaster(1, mode))
                .hasMessageContainingAll("belongs to the member master-0", "cluster restore");

        deleteDirectory(cluster.getDirectory(1));
        cluster.startAll(StartMode.JOIN);
        assertNoCommitIsLost();
    }

    @Test
    void copiesOfOneDirectoryOfRelease070FormNoQuorum() throws IOException {
        installReleasedDirectories(1, 1, 1);

        assertDuplicatesWait();
    }

    @Test
    void copiesOfOneRestoredDirectoryFormNoQuorum() throws IOException {
        cluster = new ReplicaCluster(root, 3, SNAPSHOT_INTERVAL);
        var unused = ClusterRestore.restoreBackup(
                RELEASED_DATA.resolve("master-0"),
                cluster.getDirectory(0),
                OptionalInt.empty(),
                /* allowsGaps= */ false,
                run -> true);
        copyDirectory(cluster.getDirectory(0), cluster.getDirectory(1));

        assertDuplicatesWait();
    }

    /** The directories of a cluster that release 0.7.0 has started from a backup have equal reserve files. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void directoriesOfRelease070OpenInPlace(boolean wasRestored) throws IOException {
        installReleasedDirectories(0, 1, 2);
        for (int index = 0; wasRestored && index < 3; index++) {
            Files.writeString(cluster.getDirectory(index).resolve("reserve"), "reserve");
            Files.setLastModifiedTime(
                    LogStorage.getVotePath(cluster.getDirectory(index)),
                    FileTime.from(Instant.now().plusSeconds(60)));
        }

        cluster.startAll(StartMode.JOIN);

        assertThat(cluster.getCatalog(cluster.waitForRecovery())
                        .listRuns(0, Integer.MAX_VALUE)
                        .runs())
                .extracting(RunInfo::isOpen, RunInfo::commitCount)
                .containsExactly(tuple(false, 1), tuple(false, 2), tuple(true, 1));
    }

    @Test
    void damagedMemberFileIsReplaced() throws IOException {
        startCluster(3);
        cluster.stopAll();
        Path file = cluster.getDirectory(1).resolve(MemberBinding.MEMBER_FILE);
        Damage.FLIPPED_BYTE.applyTo(List.of(file));

        cluster.startAll(StartMode.JOIN);

        cluster.waitForRecovery();
        assertThat(ChecksummedFiles.readMessage(file, StoredMember.parser()).getMemberId())
                .isEqualTo("master-1");
    }

    private void installReleasedDirectories(int... sourceIndexes) throws IOException {
        cluster = new ReplicaCluster(root, 3, SNAPSHOT_INTERVAL);
        for (int index = 0; index < 3; index++) {
            copyDirectory(RELEASED_DATA.resolve("master-" + sourceIndexes[index]), cluster.getDirectory(index));
            Files.writeString(cluster.getDirectory(index).resolve("reserve"), "reserve " + sourceIndexes[index]);
        }
    }

    private void assertDuplicatesWait() throws IOException {
        cluster.startAll(StartMode.JOIN);

        waitForProblem(0, DUPLICATE_PROBLEM);
        assertNeverLeader(0, 1, 2);
        cluster.stopAll();
        cluster.startAll(StartMode.TRUST_DISK);
        waitForProblem(1, DUPLICATE_PROBLEM);
        assertNeverLeader(0, 1, 2);
    }
}
