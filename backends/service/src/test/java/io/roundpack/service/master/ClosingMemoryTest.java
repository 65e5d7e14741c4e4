package io.roundpack.service.master;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.grpc.Deadline;
import io.roundpack.engine.StopReason;
import io.roundpack.service.proto.RunStatus;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Any one driver fills the leader's memory, an admitted run holds it, and no further load ends before the release. */
class ClosingMemoryTest extends MasterFixture {
    private static final List<String> RUN_IDS = List.of("a", "b", "c", "d", "e", "f");

    private final CompletableFuture<Boolean> release = new CompletableFuture<>();
    private final AtomicInteger loadCount = new AtomicInteger();

    @BeforeEach
    void blockLoads() throws IOException {
        fillMemory("admitted", release);
        loadListener = definition -> {
            loadCount.incrementAndGet();
            release.join();
        };
    }

    @AfterEach
    void releaseLoads() {
        release.complete(true);
    }

    @Test
    void largeRunsThatExpireTogetherLoadOneAtATimeAndNoneFails() throws IOException {
        Deadline deadline = Deadline.after(2, TimeUnit.SECONDS);
        for (String runId : RUN_IDS) {
            client.submitRun(createDefinition(runId).build(), deadline, createLimits(1));
        }

        await().atMost(TIMEOUT).until(() -> loadCount.get() > 1 || countStoppedRuns() == RUN_IDS.size() - 1);

        assertThat(loadCount.get()).isLessThanOrEqualTo(1);
        release.complete(true);
        assertThat(RUN_IDS)
                .map(runId -> waitForStop(runId).getStop().getReason())
                .containsOnly(StopReason.DEADLINE_WITHOUT_SEARCH);
    }

    @Test
    void aCancelledRunHoldsItsMemoryUntilItsLoadHasEnded() throws IOException {
        submitRun("a", 1);
        submitRun("b", 1);

        assertThat(client.cancelRun("a").getStop().getReason()).isEqualTo(StopReason.CANCELLED);
        await().atMost(TIMEOUT).until(() -> loadCount.get() > 0);
        assertThat(client.cancelRun("b").getStop().getReason()).isEqualTo(StopReason.CANCELLED);

        assertThat(loadCount).hasValue(1);
    }

    private long countStoppedRuns() throws IOException {
        return client.listRuns().stream().filter(RunStatus::hasStop).count();
    }
}
