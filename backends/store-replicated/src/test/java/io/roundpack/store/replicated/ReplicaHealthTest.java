package io.roundpack.store.replicated;

import static io.roundpack.store.RunStoreContract.createBlob;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.roundpack.store.PackLocation;
import io.roundpack.store.RunStore;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.concurrent.Waiting;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A master reports no problem only while it holds the log and an intact copy of every pack. */
class ReplicaHealthTest extends ReplicaFixture {
    @ParameterizedTest
    @EnumSource
    void runningFollowerReportsAndRepairsPacksThatNobodyReads(Damage damage) throws IOException {
        int follower = (startCluster(3) + 1) % 3;
        waitForPacks(follower);
        cluster.failCalls(ReplicationGrpc.getFetchPackMethod());

        damage.applyToPacks(listPacks(follower));

        waitForProblem(follower, "Missing or damaged packs: 2");
        cluster.healNetwork();
        cluster.waitForRecovery();
        waitForPacks(follower);
    }

    @Test
    void restartedMasterReportsAProblemUntilItHasRepairedItsOldestSegment() throws IOException {
        int follower = (startCluster(3) + 1) % 3;
        commitRounds(100);
        waitForPacks(follower);
        cluster.stopMaster(follower);
        PackLocation pack = listPacks(follower).get(0);
        ByteString original = pack.readContent();
        Damage.FLIPPED_BYTE.applyToPacks(List.of(pack));
        Files.createFile(pack.file().resolveSibling("100.segment"));

        cluster.startMaster(follower, StartMode.JOIN);
        cluster.waitForRecovery();

        cluster.stopAll();
        assertThat(listPacks(follower)).map(PackLocation::readContent).contains(original);
    }

    @Test
    void followerThatCannotWritePacksReportsTheError() throws IOException {
        int follower = (startCluster(3) + 1) % 3;
        waitForPacks(follower);
        Path segmentDirectory = cluster.getDirectory(follower).resolve("packs");
        Files.move(segmentDirectory, root.resolve("moved"));
        Files.createFile(segmentDirectory);

        commitRoundsInOneTerm(1);

        waitForProblem(follower, "Missing or damaged packs: 4");
        waitForProblem(follower, segmentDirectory.toString());
        Files.delete(segmentDirectory);
        cluster.waitForRecovery();
        waitForPacks(follower);
    }

    @Test
    void singleMasterThatCannotWritePacksReportsTheError() throws IOException {
        startCluster(1);
        cluster.stopAll();
        cluster.startAll(StartMode.JOIN);
        cluster.waitForRecovery();
        Path nextSegment = Files.createFile(cluster.getDirectory(0).resolve("packs/2.segment"));

        assertThatThrownBy(() -> commitRounds(1)).isInstanceOf(IOException.class);

        assertThat(cluster.getStatus(0).problem()).contains(nextSegment.toString());
        commitRounds(1);
        assertThat(cluster.getStatus(0).problem()).isEmpty();
    }

    @Test
    void singleMasterReportsAStalledWriteAndKeepsLeading() throws IOException {
        startCluster(1);
        RunStore store = openLeaderStore();
        CountDownLatch stallEnded = new CountDownLatch(1);
        cluster.setSyncListener(path -> Uninterruptibles.awaitUninterruptibly(stallEnded));
        requireDirectorySync(Iterables.getOnlyElement(listFiles(0, "current")));
        FutureTask<Long> epoch = new FutureTask<>(store::acquireEpoch);

        try {
            new Thread(epoch).start();

            waitForProblem(0, "A write to the log took over");
        } finally {
            stallEnded.countDown();
        }
        assertThat(Waiting.awaitResult(epoch)).isPositive();
        cluster.waitForRecovery();
    }

    @Test
    void followerThatTheLeaderCannotReachReportsIt() throws IOException {
        int leader = startCluster(3);
        int follower = (leader + 1) % 3;

        cluster.cutCalls(leader, follower);

        commitRoundsInOneTerm(1);

        waitForProblem(follower, "The log lags behind");
        cluster.healNetwork();
        cluster.waitForRecovery();
        waitForPacks(follower);
    }

    @Test
    void followersThatCannotReachEachOtherReportIt() throws IOException {
        int leader = startCluster(3);

        cluster.cutCalls((leader + 1) % 3, (leader + 2) % 3);

        waitForProblem((leader + 1) % 3, "No contact with master");
    }

    @Test
    void packWithoutACopyIsReportedUntilItsRunIsDeleted() throws IOException {
        startCluster(1);

        Damage.FLIPPED_BYTE.applyToPacks(listPacks(0).subList(0, 1));

        waitForProblem(0, "Runs with packs of which no master has an intact copy: " + RUN_ID);
        cluster.getCatalog(0).deleteRun(RUN_ID);
        cluster.waitForRecovery();
    }

    @Test
    void packThatOnlyTheExcludedMasterHoldsBlocksNoRestart() throws IOException {
        startCluster(3);
        for (int index = 0; index < 3; index++) {
            waitForPacks(index);
        }
        cluster.stopMaster(2);
        cluster.waitForExclusion(2);
        cluster.stopAll();
        for (int index = 0; index < 2; index++) {
            Damage.DELETION.applyToPacks(listPacks(index));
            cluster.startMaster(index, StartMode.JOIN);
        }

        int leader = cluster.waitForLeader();

        cluster.callStableLeader(
                catalog -> catalog.createRun("other", ByteString.EMPTY, List.of(createBlob("input")), TIME_LIMIT));
        assertThat(cluster.getStatus(leader).problem()).contains("Missing or damaged packs: 2");
        cluster.startMaster(2, StartMode.JOIN);
        cluster.waitForRecovery();
        assertNoCommitIsLost();
    }
}
