package io.roundpack.store.replicated.pack;

import static io.roundpack.store.RunStoreContract.writeRound;

import io.roundpack.store.Commit;
import io.roundpack.store.RunStore;
import io.roundpack.store.replicated.ReplicaCluster;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.concurrent.Waiting;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import java.io.IOException;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StalledUploadTest extends ReplicaFixture {
    @Test
    void failedUploadIsRepeatedWhileTheOtherFollowerIsStalled() throws IOException {
        startCluster(3);
        IntStream.range(0, 3).forEach(this::waitForPacks);
        int leader = cluster.waitForLeader();
        RunStore store = openLeaderStore();
        long epoch = store.acquireEpoch();
        cluster.failCalls((leader + 1) % 3, ReplicationGrpc.getPutPacksMethod());
        cluster.stallCalls((leader + 2) % 3, ReplicationGrpc.getPutPacksMethod());
        int initialUploadCount = cluster.countCalls(ReplicationGrpc.getPutPacksMethod());

        FutureTask<Commit> commit = new FutureTask<>(() -> writeRound(store, epoch, 1));
        new Thread(commit).start();

        ReplicaCluster.waitUntil(
                () -> cluster.countCalls(ReplicationGrpc.getPutPacksMethod()) > initialUploadCount + 12);
        cluster.restoreCalls((leader + 1) % 3, ReplicationGrpc.getPutPacksMethod());
        acknowledgedCommits.add(Waiting.awaitResult(commit));
        assertNoCommitIsLost();
    }
}
