package io.roundpack.store.replicated;

import static io.roundpack.store.RunStoreContract.createBlob;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.roundpack.store.Blob;
import io.roundpack.store.Commit;
import io.roundpack.store.RunStore;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.catalog.RunCatalog;
import io.roundpack.store.replicated.catalog.RunInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReleasedDataTest extends ReplicaFixture {
    private static final Path RELEASED_DATA = Path.of("src/test/resources/release-0.2.0");
    private static final String PROVEN_RUN_ID = "20270108-165208-d52ef5e0";
    private static final String STOPPED_RUN_ID = "20270108-165210-3e868f92";
    private static final String OPEN_RUN_ID = "20270108-165532-051dbd91";

    @Test
    void runsOfRelease020AreReadContinuedAndCopiedToAnEmptyMaster() throws IOException {
        cluster = new ReplicaCluster(root, 3, SNAPSHOT_INTERVAL);
        for (int index = 0; index < 3; index++) {
            copyDirectory(RELEASED_DATA.resolve("master-" + index), cluster.getDirectory(index));
        }
        cluster.startAll(StartMode.JOIN);
        int leader = cluster.waitForRecovery();
        RunCatalog catalog = cluster.getCatalog(leader);
        assertThat(catalog.listRuns(0, Integer.MAX_VALUE).runs())
                .extracting(RunInfo::runId, RunInfo::isOpen, RunInfo::commitCount)
                .containsExactly(
                        tuple(PROVEN_RUN_ID, false, 4), tuple(STOPPED_RUN_ID, false, 3), tuple(OPEN_RUN_ID, true, 1));

        RunStore store = catalog.openStore(OPEN_RUN_ID);
        Commit first = store.readCommit(0);
        Blob manifest = createBlob("manifest");
        store.commitRound(
                store.acquireEpoch(),
                new Commit(1, first.manifestId(), manifest.id(), first.blobIds()),
                List.of(manifest));
        assertThat(catalog.deleteRun(STOPPED_RUN_ID)).isTrue();
        List<Blob> expectedBlobs = readAllBlobs(catalog);
        assertThat(expectedBlobs).contains(manifest);

        // The deleted run's directory goes, and the other two stay.
        ReplicaCluster.waitUntil(
                () -> cluster.getDirectory(leader).resolve("runs").toFile().list().length == 2);

        cluster.stopMaster(leader);
        deleteDirectory(cluster.getDirectory(leader));
        cluster.startMaster(leader, StartMode.JOIN);
        assertThat(readAllBlobs(cluster.getCatalog(cluster.waitForRecovery()))).isEqualTo(expectedBlobs);
        assertThat(cluster.getStatus(leader).fetchedPackCount()).isEqualTo(13);
    }

    private static List<Blob> readAllBlobs(RunCatalog catalog) throws IOException {
        List<Blob> blobs = new ArrayList<>();
        for (RunInfo run : catalog.listRuns(0, Integer.MAX_VALUE).runs()) {
            RunStore store = catalog.openStore(run.runId());
            blobs.addAll(store.readBlobs(run.attachmentIds()));
            for (Commit commit : store.listCommits(0)) {
                blobs.addAll(store.readBlobs(commit.blobIds()));
            }
        }
        return blobs;
    }
}
