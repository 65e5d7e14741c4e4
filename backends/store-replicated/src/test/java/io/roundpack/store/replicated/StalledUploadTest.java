package io.roundpack.store.replicated;

import static io.roundpack.store.RunStoreContract.writeRound;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.store.RunStore;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StalledUploadTest extends ReplicaFixture {
    private static final Duration STALL_DURATION = Duration.ofSeconds(3);

    /** An expected failure: the leader repeats an upload only after those to both followers have failed. */
    @Test
    void failedUploadIsRepeatedWhileTheOtherFollowerIsStalled() throws IOException {
        startCluster(3);
        IntStream.range(0, 3).forEach(this::waitForPacks);
        int leader = cluster.waitForLeader();
        RunStore store = openLeaderStore();
        long epoch = store.acquireEpoch();
        cluster.delayReplies(ReplicationGrpc.getPutPacksMethod(), STALL_DURATION);
        cluster.failCalls((leader + 1) % 3, ReplicationGrpc.getPutPacksMethod());
        int initialUploadCount = cluster.countCalls(ReplicationGrpc.getPutPacksMethod());

        acknowledgedCommits.add(writeRound(store, epoch, 1));

        int uploadCount = cluster.countCalls(ReplicationGrpc.getPutPacksMethod()) - initialUploadCount;
        cluster.healNetwork();
        assertNoCommitIsLost();
        assertThatThrownBy(() -> assertThat(uploadCount).isGreaterThan(12), "the known issue is fixed")
                .isInstanceOf(AssertionError.class);
    }
}
