package io.roundpack.store.replicated.membership;

import static io.roundpack.store.RunStoreContract.createBlob;
import static io.roundpack.store.RunStoreContract.writeRound;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.roundpack.store.Commit;
import io.roundpack.store.RunStore;
import io.roundpack.store.replicated.NotLeaderException;
import io.roundpack.store.replicated.Quorum;
import io.roundpack.store.replicated.ReplicaCluster;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Adds and removes masters under writes, while others stop, are cut off or return with any of their earlier disks. It takes
 * minutes, so only {@code -Dtest=MemberChangeSoak} runs it. {@code -DfirstSeed=N} selects other seeds.
 */
class MemberChangeSoak extends ReplicaFixture {
    private static final int MACHINE_COUNT = 6;
    private static final int CHANGE_COUNT = 8;
    private static final int MAX_PAUSE_MILLIS = 700;
    private static final int MAX_ATTEMPT_COUNT = 10;

    private final List<String> history = Collections.synchronizedList(new ArrayList<>());
    private final int[] backupCounts = new int[MACHINE_COUNT];
    private List<Integer> members = List.of(0);
    /** The {@code --cluster} of each start. */
    private List<Integer> listedMasters = members;

    private volatile boolean isWriting;

    static IntStream listSeeds() {
        int firstSeed = Integer.getInteger("firstSeed", 0);
        return IntStream.range(firstSeed, firstSeed + 12);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void clusterKeepsEveryCommit(int seed) throws IOException {
        Random random = new Random(seed);
        cluster = new ReplicaCluster(root, 1, MACHINE_COUNT, SNAPSHOT_INTERVAL);
        startMasters();
        for (int count = 0; count < CHANGE_COUNT; count++) {
            assertThatCode(() -> changeMembers(random))
                    .as(() -> "seed " + seed + ": " + history + " " + listStatuses())
                    .doesNotThrowAnyException();
        }
    }

    private void changeMembers(Random random) throws Exception {
        boolean adds = members.size() == 1 || (members.size() < Quorum.MAX_MASTER_COUNT && random.nextInt(5) < 3);
        List<Integer> candidates = new ArrayList<>(IntStream.range(0, MACHINE_COUNT)
                .filter(index -> members.contains(index) != adds)
                .boxed()
                .toList());
        Collections.shuffle(candidates, random);
        int maxCount = adds ? Quorum.MAX_MASTER_COUNT - members.size() : members.size() - 1;
        List<Integer> changed = candidates.subList(0, Math.min(maxCount, 1 + random.nextInt(2)));
        List<Integer> involved =
                Stream.concat(members.stream(), changed.stream()).distinct().toList();
        List<Integer> nextMembers = involved.stream()
                .filter(index -> adds || !changed.contains(index))
                .toList();
        history.add((adds ? "add " : "remove ") + changed);
        if (members.size() == 1) {
            listedMasters = involved;
            cluster.stopMaster(members.get(0));
        }
        startMasters(involved);
        isWriting = true;
        FutureTask<Boolean> writes = startTask(this::writeRounds);
        FutureTask<Boolean> change = startTask(() -> repeatChange(adds, changed.toArray(Integer[]::new)));

        boolean mayLoseDisk = Math.min(members.size(), nextMembers.size()) > 1;
        for (int step = random.nextInt(4); step > 0; step--) {
            Thread.sleep(random.nextInt(MAX_PAUSE_MILLIS));
            injectFault(random, involved, mayLoseDisk && step == 1);
        }
        Thread.sleep(random.nextInt(3 * MAX_PAUSE_MILLIS));
        cluster.healNetwork();
        startMasters(involved);
        while (!change.isDone()) {
            restartLastMasterAlone(nextMembers);
            Thread.sleep(MAX_PAUSE_MILLIS);
        }
        assertThat(change.get()).isTrue();
        members = nextMembers;
        listedMasters = members;
        ReplicaCluster.waitUntil(() -> {
            restartLastMasterAlone(members);
            return !cluster.getLeaders().isEmpty();
        });
        awaitHealth();
        if (members.size() > 1) {
            injectFault(random, members, /* losesDisk= */ true);
            startMasters(members);
            awaitHealth();
        }
        isWriting = false;
        assertThat(writes.get()).isTrue();

        RunStore store = openLeaderStore();
        assertThat(store.listCommits(0)).containsAll(acknowledgedCommits);
        for (Commit commit : acknowledgedCommits) {
            assertThat(store.readBlobs(commit.blobIds())).isNotEmpty();
        }
        // Lets every master fetch the packs that it lacks, so that the next old disk is the only fault.
        Thread.sleep(3 * MAX_PAUSE_MILLIS);
        for (int index : changed) {
            if (!adds && random.nextBoolean()) {
                stopAndSaveDisk(index);
            }
        }
    }

    private void injectFault(Random random, List<Integer> indexes, boolean losesDisk) throws IOException {
        int index = indexes.get(random.nextInt(indexes.size()));
        int action = losesDisk ? -1 : random.nextInt(5);
        history.add("action " + action + " on " + index);
        if (losesDisk) {
            stopAndSaveDisk(index);
            int backupIndex = random.nextInt(backupCounts[index] + 1);
            deleteDirectory(cluster.getDirectory(index));
            if (backupIndex < backupCounts[index]) {
                copyDirectory(getBackup(index, backupIndex), cluster.getDirectory(index));
            }
        } else if (action == 0) {
            cluster.isolateMaster(index);
        } else if (action == 1) {
            cluster.getLeaders().forEach(cluster::isolateMaster);
        } else if (action == 2) {
            cluster.stopAll();
        } else {
            stopAndSaveDisk(index);
        }
    }

    private void stopAndSaveDisk(int index) throws IOException {
        if (cluster.isRunning(index)) {
            cluster.stopMaster(index);
        }
        if (Files.exists(cluster.getDirectory(index))) {
            copyDirectory(cluster.getDirectory(index), getBackup(index, backupCounts[index]++));
        }
    }

    private Path getBackup(int index, int backupIndex) {
        return root.resolve("backup-" + index + "-" + backupIndex);
    }

    private void startMasters(List<Integer> indexes) throws IOException {
        for (int index : indexes) {
            if (!cluster.isRunning(index)) {
                cluster.setListedMasters(index, listedMasters.toArray(Integer[]::new));
                cluster.startMaster(index, StartMode.JOIN);
            }
        }
    }

    /** A single master waits if its {@code --cluster} still names others. */
    private void restartLastMasterAlone(List<Integer> nextMembers) throws IOException {
        int index = nextMembers.get(0);
        if (nextMembers.size() == 1 && cluster.getStatus(index).problem().contains("also names")) {
            cluster.stopMaster(index);
            cluster.setListedMasters(index, index);
            cluster.startMaster(index, StartMode.JOIN);
        }
    }

    private void awaitHealth() {
        ReplicaCluster.waitUntil(() -> members.stream()
                .allMatch(index -> cluster.getStatus(index).problem().isEmpty()));
    }

    private boolean repeatChange(boolean adds, Integer[] indexes) throws InterruptedException {
        for (int attemptCount = 0; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
            try {
                if (adds) {
                    cluster.addMasters(indexes);
                } else {
                    cluster.removeMasters(indexes);
                }
                return true;
            } catch (IOException e) {
                history.add(String.valueOf(e.getMessage()));
                Thread.sleep(2 * MAX_PAUSE_MILLIS);
            }
        }
        return false;
    }

    private boolean writeRounds() throws InterruptedException {
        while (isWriting) {
            for (int leader : cluster.getLeaders()) {
                try {
                    RunStore store = cluster.findCatalog(leader)
                            .orElseThrow(() -> new NotLeaderException("The master has stopped"))
                            .openStore(RUN_ID);
                    long epoch = store.acquireEpoch();
                    int round = store.countCommits();
                    acknowledgedCommits.add(
                            writeRound(store, epoch, round, createBlob("frontier " + epoch + " " + round)));
                } catch (IOException e) {
                    // The next leader takes the next round.
                }
            }
            Thread.sleep(50);
        }
        return true;
    }

    private List<String> listStatuses() {
        return IntStream.range(0, MACHINE_COUNT)
                .filter(cluster::isRunning)
                .mapToObj(index -> index + " " + cluster.getStatus(index) + " " + cluster.getMasterList(index))
                .toList();
    }

    private static FutureTask<Boolean> startTask(Callable<Boolean> action) {
        FutureTask<Boolean> task = new FutureTask<>(action);
        Thread thread = new Thread(task);
        thread.setDaemon(true);
        thread.start();
        return task;
    }
}
