package io.roundpack.site;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Deadline;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterQueueTest {
    private long nowSeconds;
    private final Deadline.Ticker ticker = new Deadline.Ticker() {
        @Override
        public long nanoTime() {
            return SECONDS.toNanos(nowSeconds);
        }
    };
    private final Deadline cutoff = Deadline.after(100, SECONDS, ticker);
    /** Four batches of two. */
    private final ClusterQueue queue = new ClusterQueue(8, cluster -> -cluster, 2, ticker);

    private UnaryOperator<Deadline> startCluster() {
        queue.recordStart();
        return queue.createCutoffLimit();
    }

    private long getYieldSeconds(UnaryOperator<Deadline> limit) {
        return nowSeconds + limit.apply(cutoff).timeRemaining(SECONDS);
    }

    @Test
    void smallClustersStartFirst() {
        assertThat(queue.getOrder()).containsExactly(7, 6, 5, 4, 3, 2, 1, 0);
    }

    @Test
    void batchesOfEndlessSearchesShareTheTimeEqually() {
        for (int batch = 1; batch <= 4; batch++) {
            UnaryOperator<Deadline> first = startCluster();
            UnaryOperator<Deadline> second = startCluster();

            assertThat(getYieldSeconds(second)).isEqualTo(25L * batch);
            assertThat(getYieldSeconds(first)).isEqualTo(25L * batch);
            nowSeconds = 25L * batch;
        }
    }

    @Test
    void aSearchKeepsItsCutoffIfTheOthersEndEarly() {
        UnaryOperator<Deadline> first = startCluster();
        nowSeconds = 20;
        IntStream.range(1, 6).forEach(cluster -> queue.recordStart());
        assertThat(getYieldSeconds(first)).isEqualTo(75);

        IntStream.range(6, 8).forEach(cluster -> queue.recordStart());
        assertThat(getYieldSeconds(first)).isEqualTo(100);
    }

    @Test
    void aLateBatchSharesWhatRemains() {
        IntStream.range(0, 3).forEach(cluster -> queue.recordStart());
        nowSeconds = 70;

        assertThat(getYieldSeconds(startCluster())).isEqualTo(80);
    }

    @Test
    void aSingleBatchNeverYields() {
        assertThat(new ClusterQueue(2, cluster -> 0, 2, ticker)
                        .createCutoffLimit()
                        .apply(cutoff))
                .isEqualTo(cutoff);
    }
}
