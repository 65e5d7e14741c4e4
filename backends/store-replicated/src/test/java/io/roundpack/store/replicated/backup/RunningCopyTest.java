package io.roundpack.store.replicated.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.SortedSet;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A copy of a running master's directory has each file as it was at some time, and lacks one that was absent then. */
class RunningCopyTest extends ReplicaFixture {
    private static final int COPY_COUNT = 60;

    @ParameterizedTest
    @CsvSource({"1, 2", "1, 20", "3, 2", "3, 20"})
    void copyIsRefusedOrHasEveryCommitFromBeforeItsStart(int masterCount, int laterRoundCount) throws IOException {
        startCluster(masterCount);
        commitRounds(SNAPSHOT_INTERVAL + 2);
        int earlierRoundCount = acknowledgedCommits.size();
        Path earlier = saveDirectory("earlier");
        cluster.startAll(StartMode.JOIN);
        commitRounds(laterRoundCount);
        List<Path> versions = List.of(earlier, saveDirectory("later"));
        SortedSet<Path> names = new TreeSet<>();
        for (Path version : versions) {
            MoreFiles.fileTraverser().depthFirstPreOrder(version).forEach(path -> names.add(version.relativize(path)));
        }
        Random random = new Random(masterCount + laterRoundCount);

        int acceptedCount = 0;
        for (int index = 0; index < COPY_COUNT; index++) {
            Path copy = root.resolve("copy");
            for (Path name : names) {
                // The first copy has only earlier files, and the last one only later files.
                Path source = versions.get(random.nextInt(COPY_COUNT - 1) < index ? 1 : 0)
                        .resolve(name);
                if (Files.isDirectory(source)) {
                    Files.createDirectories(copy.resolve(name));
                } else if (Files.exists(source) && !name.endsWith("reserve")) {
                    MoreFiles.createParentDirectories(copy.resolve(name));
                    Files.copy(source, copy.resolve(name));
                }
            }
            try {
                BackupReport report = ClusterRestore.restoreBackup(
                        copy,
                        root.resolve("restored-" + index),
                        OptionalInt.of(1),
                        /* allowsGaps= */ false,
                        run -> true);
                assertThat(report.roundCount()).as("copy %d", index).isGreaterThanOrEqualTo(earlierRoundCount);
                acceptedCount++;
            } catch (InvalidBackupException refusal) {
                assertThat(index).as(refusal.toString()).isStrictlyBetween(0, COPY_COUNT - 1);
            }
            deleteDirectory(copy);
        }
        assertThat(acceptedCount).isLessThan(COPY_COUNT);
    }

    private Path saveDirectory(String name) throws IOException {
        waitForPacks(0);
        waitForAppliedEntries(0);
        cluster.stopAll();
        copyDirectory(cluster.getDirectory(0), root.resolve(name));
        return root.resolve(name);
    }
}
