package io.roundpack.store.replicated;

import static io.roundpack.store.RunStoreContract.writeRound;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.roundpack.store.RunStore;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StalledUploadTest extends ReplicaFixture {
    private static final long RETRY_WINDOW_MILLIS = 3000;

    /** An expected failure: the leader repeats an upload only after those to both followers have failed. */
    @Test
    void failedUploadIsRepeatedWhileTheOtherFollowerIsStalled() throws Exception {
        startCluster(3);
        IntStream.range(0, 3).forEach(this::waitForPacks);
        int leader = cluster.waitForLeader();
        RunStore store = openLeaderStore();
        long epoch = store.acquireEpoch();
        CountDownLatch stallEnded = new CountDownLatch(1);
        AtomicBoolean isStalled = new AtomicBoolean();
        cluster.setSyncListener(path -> {
            if (path.startsWith(cluster.getDirectory((leader + 1) % 3).resolve("packs"))) {
                isStalled.set(true);
                Uninterruptibles.awaitUninterruptibly(stallEnded);
            }
        });
        cluster.failCalls((leader + 2) % 3, ReplicationGrpc.getPutPacksMethod());
        FutureTask<?> write = new FutureTask<>(() -> writeRound(store, epoch, 1));
        try {
            new Thread(write).start();
            ReplicaCluster.waitUntil(() -> isStalled.get() || write.isDone());
            int uploadCount = cluster.countCalls(ReplicationGrpc.getPutPacksMethod());

            Thread.sleep(RETRY_WINDOW_MILLIS);

            int retryCount = cluster.countCalls(ReplicationGrpc.getPutPacksMethod()) - uploadCount;
            assertThatThrownBy(() -> assertThat(retryCount).isGreaterThan(5), "the known issue is fixed")
                    .isInstanceOf(AssertionError.class);
        } finally {
            stallEnded.countDown();
            cluster.healNetwork();
            ReplicaCluster.waitUntil(write::isDone);
        }
    }
}
