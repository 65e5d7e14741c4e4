package io.roundpack.store.replicated;

import static io.roundpack.store.RunStoreContract.createBlob;
import static io.roundpack.store.RunStoreContract.writeRound;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.roundpack.store.BlobId;
import io.roundpack.store.RunStore;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.catalog.RunCatalog;
import io.roundpack.store.replicated.catalog.RunInfo;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Overload costs time. It fails no call and ends no leadership. */
class OverloadTest extends ReplicaFixture {
    private static final int CALLER_COUNT = 100;

    private final ExecutorService callers = Executors.newCachedThreadPool();

    @AfterEach
    void stopCallers() {
        callers.shutdownNow();
    }

    @Test
    void concurrentRunsShareEntriesAndUploadsAndSurviveAFailover() throws Exception {
        int leader = startCluster(3);
        RunCatalog catalog = cluster.getCatalog(leader);
        cluster.delayReplies(ReplicationGrpc.getPutPacksMethod(), Duration.ofMillis(200));
        cluster.delayReplies(ReplicationGrpc.getAppendEntriesMethod(), Duration.ofMillis(200));
        List<Callable<RunInfo>> runs = IntStream.range(0, CALLER_COUNT)
                .<Callable<RunInfo>>mapToObj(index -> () -> commitRun(catalog, "run " + index))
                .toList();

        for (Future<RunInfo> run : callers.invokeAll(runs)) {
            assertThat(run.get().commitCount()).isOne();
        }

        // Each run has four commands, and three packs for each of two peers.
        assertThat(cluster.getStatus(leader).appliedIndex()).isLessThan(CALLER_COUNT);
        assertThat(cluster.countCalls(ReplicationGrpc.getPutPacksMethod())).isLessThan(2 * CALLER_COUNT);

        // With this many runs, snapshots are written in the background. An empty master needs one.
        cluster.healNetwork();
        while (listFiles(leader, "snapshot\\.[0-9_]*").size() < 2) {
            commitRounds(SNAPSHOT_INTERVAL);
        }
        int emptied = (leader + 1) % 3;
        cluster.stopMaster(emptied);
        deleteDirectory(cluster.getDirectory(emptied));
        cluster.startMaster(emptied, StartMode.JOIN);
        cluster.stopMaster(cluster.waitForRecovery());
        RunCatalog nextCatalog = cluster.getCatalog(cluster.waitForLeader());
        assertThat(nextCatalog.listClosedRuns(Duration.ZERO, Integer.MAX_VALUE))
                .hasSize(CALLER_COUNT)
                .allSatisfy(run -> assertThat(nextCatalog.openStore(run.runId()).readBlobs(run.attachmentIds()))
                        .containsExactly(createBlob(run.runId())));
        assertNoCommitIsLost();
    }

    @Test
    void slowDiskOfTheOnlyFollowerEndsNoLeadership() throws IOException {
        int leader = startCluster(3);
        long term = cluster.getStatus(leader).term();
        RunStore store = openLeaderStore();
        cluster.pauseMaster((leader + 1) % 3);
        cluster.delayReplies(ReplicationGrpc.getAppendEntriesMethod(), Duration.ofSeconds(3));

        store.acquireEpoch();

        assertThat(cluster.getStatus(leader))
                .extracting(ReplicaStatus::role, ReplicaStatus::term)
                .containsExactly(ReplicaStatus.Role.LEADER, term);
    }

    @Test
    void readsThatTheOnlyFollowerConfirmsRenewTheLeadership() throws IOException {
        int leader = startCluster(3);
        cluster.pauseMaster((leader + 1) % 3);
        RunStore store = openLeaderStore();

        cluster.failCalls(ReplicationGrpc.getAppendEntriesMethod());

        await().during(ELECTION_WINDOW).atMost(Duration.ofMinutes(1)).until(() -> store.countCommits() == 1);
    }

    @Test
    void failedUploadsAreRepeated() throws Exception {
        startCluster(3);
        RunStore store = openLeaderStore();
        long epoch = store.acquireEpoch();
        int uploadCount = cluster.countCalls(ReplicationGrpc.getPutPacksMethod());
        cluster.failCalls(ReplicationGrpc.getPutPacksMethod());

        Future<Boolean> write = callers.submit(() -> acknowledgedCommits.add(writeRound(store, epoch, 1)));
        ReplicaCluster.waitUntil(() -> cluster.countCalls(ReplicationGrpc.getPutPacksMethod()) > uploadCount + 8);
        assertThat(store.countCommits()).isOne();
        cluster.healNetwork();

        assertThat(write.get()).isTrue();
        assertNoCommitIsLost();
    }

    @Test
    void attachmentsAreKeptWhileTheirRunIsBeingCreatedAndNoLonger() throws Exception {
        int leader = startCluster(3);
        RunCatalog catalog = cluster.getCatalog(leader);
        cluster.failCalls(ReplicationGrpc.getPutPacksMethod());
        Future<RunInfo> abandoned = callers.submit(() -> createRun(catalog, "abandoned"));
        ReplicaCluster.waitUntil(() -> listPacks(leader).size() == 3);
        Future<RunInfo> slow = callers.submit(() -> createRun(catalog, "slow"));
        ReplicaCluster.waitUntil(() -> listPacks(leader).size() == 4);

        abandoned.cancel(true);
        await().atMost(Duration.ofMinutes(1)).ignoreExceptions().until(() -> {
            // Each log entry tells the masters which run numbers have expired.
            catalog.openStore(RUN_ID).acquireEpoch();
            return listPacks(leader).size() == 3;
        });
        cluster.healNetwork();

        List<BlobId> attachmentIds = slow.get().attachmentIds();
        assertThat(catalog.openStore("slow").readBlobs(attachmentIds)).containsExactly(createBlob("slow"));
        assertThat(cluster.getStatus(leader).fetchedPackCount()).isZero();
    }

    private static RunInfo createRun(RunCatalog catalog, String runId) throws IOException {
        return catalog.createRun(runId, ByteString.EMPTY, List.of(createBlob(runId)), TIME_LIMIT);
    }

    private static RunInfo commitRun(RunCatalog catalog, String runId) throws IOException {
        createRun(catalog, runId);
        RunStore store = catalog.openStore(runId);
        writeRound(store, store.acquireEpoch(), store.countCommits());
        return catalog.closeRun(runId, "optimal");
    }
}
