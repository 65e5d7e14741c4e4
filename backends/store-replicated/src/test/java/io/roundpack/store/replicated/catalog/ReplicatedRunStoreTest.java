package io.roundpack.store.replicated.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.roundpack.store.Blob;
import io.roundpack.store.CrashPoints;
import io.roundpack.store.RunStore;
import io.roundpack.store.RunStoreContract;
import io.roundpack.store.WriteRejectedException.Reason;
import io.roundpack.store.replicated.NotLeaderException;
import io.roundpack.store.replicated.ReplicaCluster;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.raft.RaftSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store contract and the catalog's operations on three healthy masters. */
class ReplicatedRunStoreTest extends RunStoreContract {
    private static final Duration TIME_LIMIT = Duration.ofMinutes(30);

    @TempDir
    private static Path root;

    private static ReplicaCluster cluster;

    private final String runId = UUID.randomUUID().toString();
    private final RunCatalog catalog = cluster.getCatalog(cluster.waitForRecovery());

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new ReplicaCluster(root, 3, RaftSettings.DEFAULT_SNAPSHOT_INTERVAL);
        cluster.startAll(StartMode.CREATE);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Override
    protected RunStore createStore(CrashPoints crashPoints) throws IOException {
        catalog.createRun(runId, ByteString.EMPTY, List.of(), TIME_LIMIT);
        return catalog.openStore(runId, crashPoints);
    }

    @Override
    protected RunStore reopenStore() throws IOException {
        return catalog.openStore(runId);
    }

    @Test
    void resentSubmissionCreatesNoSecondRunAndKeepsTheDeadline() throws IOException {
        List<Blob> attachments = List.of(createBlob("spec"), createBlob("instance"));
        ByteString metadata = ByteString.copyFromUtf8("metadata");
        RunInfo first = catalog.createRun(runId, metadata, attachments, TIME_LIMIT);

        RunInfo second = catalog.createRun(runId, metadata, attachments, TIME_LIMIT.multipliedBy(2));

        assertThat(catalog.listRuns(0, Integer.MAX_VALUE).runs())
                .extracting(RunInfo::runId)
                .containsOnlyOnce(runId);
        assertThat(second.remainingTime()).isLessThanOrEqualTo(first.remainingTime());
        assertThat(second.metadata()).isEqualTo(metadata);
        assertThat(reopenStore().readBlobs(second.attachmentIds())).isEqualTo(attachments);
        assertRejected(
                Reason.CONFLICT, () -> catalog.createRun(runId, metadata, List.of(createBlob("other")), TIME_LIMIT));
    }

    @Test
    void closedRunFencesItsDriverAlsoAfterReopening() throws IOException {
        RunStore store = createStore(CrashPoints.NONE);
        long epoch = store.acquireEpoch();
        writeRound(store, epoch, 0);

        catalog.closeRun(runId, "cancelled");

        assertThat(catalog.closeRun(runId, "optimal").closeReason()).contains("cancelled");
        assertRejected(Reason.RUN_NOT_OPEN, () -> writeRound(store, epoch, 1));
        assertRejected(Reason.RUN_NOT_OPEN, store::acquireEpoch);

        RunInfo reopened = catalog.reopenRun(runId, Optional.of(Duration.ofHours(5)), ByteString.copyFromUtf8("new"));

        assertThat(reopened.metadata().toStringUtf8()).isEqualTo("new");
        assertThat(reopened.remainingTime()).isGreaterThan(Duration.ofHours(4));
        assertRejected(Reason.STALE_EPOCH, () -> writeRound(store, epoch, 1));
        writeRound(store, store.acquireEpoch(), 1);
        assertThat(catalog.findRun(runId).orElseThrow().commitCount()).isEqualTo(2);
    }

    @Test
    void driverOfADeletedRunCannotWriteToANewRunWithTheSameId() throws IOException {
        RunStore deleted = createStore(CrashPoints.NONE);
        long epoch = deleted.acquireEpoch();

        assertThat(catalog.deleteRun(runId)).isTrue();
        assertThat(catalog.deleteRun(runId)).isFalse();
        createStore(CrashPoints.NONE).acquireEpoch();

        assertRejected(Reason.RUN_NOT_OPEN, () -> writeRound(deleted, epoch, 0));
    }

    @Test
    void openAndClosedRunsAreListedApart() throws IOException {
        createStore(CrashPoints.NONE);
        assertThat(catalog.listOpenRuns()).extracting(RunInfo::runId).contains(runId);
        assertThat(catalog.listClosedRuns(Duration.ZERO, 100))
                .extracting(RunInfo::runId)
                .doesNotContain(runId);

        catalog.closeRun(runId, "optimal");

        assertThat(catalog.peekRun(runId).orElseThrow().isOpen()).isFalse();
        assertThat(catalog.listOpenRuns()).extracting(RunInfo::runId).doesNotContain(runId);
        assertThat(catalog.listClosedRuns(Duration.ZERO, 100))
                .extracting(RunInfo::runId)
                .endsWith(runId);
        assertThat(catalog.listClosedRuns(TIME_LIMIT, 100)).isEmpty();
    }

    @Test
    void followerAnswersNoCatalogCall() {
        RunCatalog follower = cluster.getCatalog((cluster.waitForLeader() + 1) % 3);

        assertThatThrownBy(follower::listOpenRuns).isInstanceOf(NotLeaderException.class);
        assertThatThrownBy(() -> follower.createRun(runId, ByteString.EMPTY, List.of(), TIME_LIMIT))
                .isInstanceOf(NotLeaderException.class);
    }
}
