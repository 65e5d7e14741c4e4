package io.roundpack.store.replicated.disk;

import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.roundpack.store.replicated.ReplicaFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowSegmentTest extends ReplicaFixture {
    /** The first entry of a term starts a segment. Its two directory fsyncs together exceed the write timeout of 15 s. */
    @Test
    void leaderIsElectedIfItsFirstEntryTakesSeveralSlowFsyncs() throws IOException {
        int leader = startCluster(3);
        IntStream.range(0, 3).forEach(this::waitForPacks);
        CountDownLatch faultEnded = new CountDownLatch(1);
        cluster.setSyncListener(path -> {
            if (Files.isDirectory(path)) {
                var unused = Uninterruptibles.awaitUninterruptibly(faultEnded, Duration.ofSeconds(8));
            }
        });

        try {
            cluster.stopMaster(leader);

            await("a leader despite slow fsyncs")
                    .atMost(Duration.ofMinutes(2))
                    .until(() -> cluster.getLeaders().stream().anyMatch(index -> index != leader));
        } finally {
            faultEnded.countDown();
        }
        assertNoCommitIsLost();
    }
}
