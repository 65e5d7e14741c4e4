package io.roundpack.store.replicated.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The masters that have lost their leader exchange pre-votes, and one completes no write of the next term. */
class StalledPreVoteTest extends ReplicaFixture {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final int REQUEST_COUNT = 50;
    /** The pre-votes that were under way when a write began may wait for it. */
    private static final int MAX_BLOCKED_COUNT = 12;

    private final CountDownLatch stallEnded = new CountDownLatch(1);

    @AfterEach
    void endStall() {
        stallEnded.countDown();
    }

    @Test
    void repeatedPreVotesBlockNoFurtherThreads() throws IOException {
        startCluster(3);
        IntStream.range(0, 3).forEach(this::waitForPacks);
        IntStream.range(0, 3).forEach(this::waitForAppliedEntries);
        int leader = cluster.waitForRecovery();
        Set<Long> writerIds = ConcurrentHashMap.newKeySet();
        // Two masters with a pending write would both stop sending requests, so only the first to write stalls.
        AtomicReference<Path> stalledFile = new AtomicReference<>();
        cluster.setSyncListener(path -> {
            if (path.endsWith("term")
                    && !path.startsWith(cluster.getDirectory(leader))
                    && (stalledFile.compareAndSet(null, path) || path.equals(stalledFile.get()))) {
                writerIds.add(Thread.currentThread().getId());
                Uninterruptibles.awaitUninterruptibly(stallEnded);
            }
        });

        cluster.stopMaster(leader);
        await().atMost(TIMEOUT).until(() -> !writerIds.isEmpty());
        int initialCount = countVoteRequests();
        await().atMost(TIMEOUT).until(() -> countVoteRequests() >= initialCount + REQUEST_COUNT);

        assertThat(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false))
                .filteredOn(thread -> writerIds.contains(thread.getLockOwnerId()))
                .extracting(ThreadInfo::getThreadName)
                .hasSizeLessThanOrEqualTo(MAX_BLOCKED_COUNT);
    }

    private int countVoteRequests() {
        return cluster.countCalls(ReplicationGrpc.getRequestVoteMethod());
    }
}
