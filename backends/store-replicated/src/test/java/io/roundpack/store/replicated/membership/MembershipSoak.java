package io.roundpack.store.replicated.membership;

import static io.roundpack.store.RunStoreContract.createBlob;
import static io.roundpack.store.RunStoreContract.writeRound;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.roundpack.store.Commit;
import io.roundpack.store.RunStore;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Stops, isolates and restores masters at random, with at most one old or empty disk at a time. It takes minutes, so
 * it runs only by name: {@code -Dtest=MembershipSoak}.
 */
class MembershipSoak extends ReplicaFixture {
    private static final int EPISODE_COUNT = 4;
    private static final int STEP_COUNT = 8;
    private static final int MAX_PAUSE_MILLIS = 3000;

    private final boolean[] stopped = new boolean[3];
    private final List<String> history = new ArrayList<>();

    static IntStream listSeeds() {
        return IntStream.range(0, 12);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void clusterRecoversWithEveryCommit(int seed) throws IOException, InterruptedException {
        Random random = new Random(seed);
        startCluster(3);
        for (int episode = 0; episode < EPISODE_COUNT; episode++) {
            int restoreStep = random.nextInt(STEP_COUNT);
            for (int step = 0; step < STEP_COUNT; step++) {
                injectFault(random, step == restoreStep);
                Thread.sleep(random.nextInt(MAX_PAUSE_MILLIS));
                tryToCommit();
            }
            cluster.healNetwork();
            for (int index = 0; index < 3; index++) {
                startIfStopped(index);
            }
            assertThatCode(cluster::waitForRecovery)
                    .as(() -> history + " "
                            + IntStream.range(0, 3).mapToObj(cluster::getStatus).toList())
                    .doesNotThrowAnyException();
            RunStore store = openLeaderStore();
            assertThat(store.listCommits(0)).as("%s", history).containsAll(acknowledgedCommits);
            for (Commit commit : acknowledgedCommits) {
                assertThat(store.readBlobs(commit.blobIds())).isNotEmpty();
            }
            // Lets every master fetch the packs that it lacks, so that the next old disk is the only fault.
            Thread.sleep(MAX_PAUSE_MILLIS);
        }
    }

    private void injectFault(Random random, boolean restoreDisk) throws IOException {
        int index = random.nextInt(3);
        Path backup = root.resolve("backup-" + index);
        int action = random.nextInt(6);
        history.add((restoreDisk ? "restore" : "action " + action) + " on " + index);
        if (restoreDisk) {
            stopIfRunning(index);
            deleteDirectory(cluster.getDirectory(index));
            if (Files.exists(backup)) {
                copyDirectory(backup, cluster.getDirectory(index));
            } else {
                Files.createDirectory(cluster.getDirectory(index));
            }
        } else if (action == 0) {
            cluster.healNetwork();
            cluster.isolateMaster(index);
        } else if (action == 1) {
            cluster.healNetwork();
        } else if (action == 2) {
            stopIfRunning(index);
            if (Files.exists(backup)) {
                deleteDirectory(backup);
            }
            copyDirectory(cluster.getDirectory(index), backup);
        } else {
            for (int other = 0; other < 3; other++) {
                startIfStopped(other);
            }
            stopIfRunning(index);
        }
    }

    private void tryToCommit() {
        for (int leader : cluster.getLeaders()) {
            try {
                RunStore store = cluster.getCatalog(leader).openStore(RUN_ID);
                long epoch = store.acquireEpoch();
                for (int count = 0; count < 3; count++) {
                    int round = store.countCommits();
                    acknowledgedCommits.add(writeRound(store, epoch, round, createBlob("frontier " + epoch + round)));
                }
            } catch (IOException e) {
                history.add("no commit");
            }
        }
    }

    private void stopIfRunning(int index) throws IOException {
        if (!stopped[index]) {
            cluster.stopMaster(index);
            stopped[index] = true;
        }
    }

    private void startIfStopped(int index) throws IOException {
        if (stopped[index]) {
            cluster.startMaster(index, StartMode.JOIN);
            stopped[index] = false;
        }
    }
}
