package io.roundpack.service.master;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.roundpack.batch.cluster.scheduler.JobRank;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
    private static final long DEADLINE_NANOS = Duration.ofMinutes(10).toNanos();
    private static final int MAX_BYTE_COUNT = 3200;
    private static final int LARGE_BYTE_COUNT = MAX_BYTE_COUNT / 8;
    private static final JobRank CHEAP = JobRank.create(0, DEADLINE_NANOS, 1, true);
    private static final JobRank COSTLY = JobRank.create(0, DEADLINE_NANOS, 100, true);
    private static final JobRank IMPROVEMENT = JobRank.create(0, DEADLINE_NANOS, 1, false);

    private final AdmissionQueue<String> queue = new AdmissionQueue<>(MAX_BYTE_COUNT, driver -> "team");

    @Test
    void improvementsDoNotKeepAFirstPlanInTheQueue() {
        admitRuns("improvement", IMPROVEMENT, 100, 1);

        queue.addDriver("first", COSTLY, 0, 1, DEADLINE_NANOS, 0);

        assertThat(queue.admitDrivers(0, 0)).containsExactly("first");
    }

    @Test
    void anImprovementWaitsUntilNoFirstPlanIsQueued() {
        List<String> admitted = admitRuns("first", CHEAP, 66, 1);
        queue.updateDriver("first-0", IMPROVEMENT, 1);
        assertThat(queue.admitDrivers(0, 0)).containsExactly("first-64");

        assertThat(queue.shouldYield("first-0", 2, 0)).isTrue();
        queue.addDriver("first-0", IMPROVEMENT, 2, 1, DEADLINE_NANOS, 0);
        assertThat(queue.admitDrivers(0, 0)).isEmpty();

        admitted.subList(1, 4).forEach(queue::removeDriver);
        assertThat(queue.admitDrivers(0, 0)).containsExactly("first-65", "first-0");
    }

    @Test
    void aSmallRunPassesALargeOneUnlessThatHasAMuchEarlierDeadline() {
        queue.addDriver("large", JobRank.create(0, DEADLINE_NANOS, 5, true), 0, 1, DEADLINE_NANOS, 0);
        queue.addDriver("small", JobRank.create(0, DEADLINE_NANOS + 1, 1, true), 0, 1, DEADLINE_NANOS + 1, 0);
        queue.addDriver(
                "large and urgent", JobRank.create(0, DEADLINE_NANOS / 10, 5, true), 0, 1, DEADLINE_NANOS / 10, 0);

        assertThat(queue.admitDrivers(0, 0)).containsExactly("large and urgent", "small", "large");
    }

    @Test
    void halfTheDeadlineSufficesToPassARunOfTheSameSize() {
        queue.addDriver("late", COSTLY, 0, 1, DEADLINE_NANOS, 0);
        queue.addDriver("urgent", JobRank.create(0, DEADLINE_NANOS / 2, 100, true), 0, 1, DEADLINE_NANOS / 2, 0);

        assertThat(queue.admitDrivers(0, 0)).containsExactly("urgent", "late");
    }

    @Test
    void anOverdueRunPassesCheaperOnesUpToItsShare() {
        queue.addDriver("costly-0", COSTLY, 0, 1, DEADLINE_NANOS, 0);
        queue.addDriver("costly-1", COSTLY, 0, 1, DEADLINE_NANOS, 0);
        admitRuns("cheap", JobRank.create(1, DEADLINE_NANOS, 1, true), 100, 1);
        assertThat(queue.admitDrivers(4, 0)).allMatch(driver -> driver.startsWith("cheap"));

        assertThat(queue.admitDrivers(4, DEADLINE_NANOS / 2)).containsExactly("costly-0");
    }

    @Test
    void aSmallFirstPlanDoesNotWaitForTheMemoryOfLargeRuns() {
        admitRuns("large", COSTLY, 20, LARGE_BYTE_COUNT);

        assertThat(admitRuns("small", CHEAP, 20, LARGE_BYTE_COUNT / 4)).hasSize(4);
    }

    @Test
    void onlyTheWorstRunsWhoseMemoryIsNeededAreOutranked() {
        admitRuns("costly", COSTLY, 8, LARGE_BYTE_COUNT);
        queue.updateDriver("costly-3", IMPROVEMENT, LARGE_BYTE_COUNT);
        queue.addDriver("equal", COSTLY, 0, LARGE_BYTE_COUNT, DEADLINE_NANOS, 0);

        assertThat(queue.takeOutrankedDrivers(0)).containsExactly("costly-3");
        assertThat(queue.takeOutrankedDrivers(0)).isEmpty();

        queue.addDriver("cheap", CHEAP, 0, LARGE_BYTE_COUNT, DEADLINE_NANOS, 0);
        assertThat(queue.takeOutrankedDrivers(0)).containsExactly("costly-0");
    }

    @Test
    void aRunDoesNotExpireEarlyForABacklogThatHasEnded() {
        List<String> admitted = admitRuns("backlog", CHEAP, 5000, MAX_BYTE_COUNT);
        queue.addDriver("last", CHEAP, 0, MAX_BYTE_COUNT, DEADLINE_NANOS, 0);
        for (int index = admitted.size(); index < 5000; index++) {
            queue.removeDriver("backlog-" + index);
        }

        assertThat(queue.takeExpiredDrivers(
                        DEADLINE_NANOS - Duration.ofSeconds(2).toNanos()))
                .isEmpty();
        assertThat(queue.takeExpiredDrivers(
                        DEADLINE_NANOS - Duration.ofSeconds(1).toNanos()))
                .containsExactly("last");
    }

    @Test
    void runsOfUnknownSizeLoadOneAtATime() {
        queue.addDriver("first", CHEAP, 0, 0, DEADLINE_NANOS, 0);
        queue.addDriver("second", CHEAP, 0, 0, DEADLINE_NANOS, 0);

        assertThat(queue.admitDrivers(0, 0)).containsExactly("first");
        queue.updateDriver("first", CHEAP, 10);
        assertThat(queue.admitDrivers(0, 0)).containsExactly("second");
    }

    /** Queues {@code runCount} runs, and returns those that are then admitted without workers. They have finished loading. */
    @CanIgnoreReturnValue
    private List<String> admitRuns(String prefix, JobRank rank, int runCount, long byteCount) {
        for (int index = 0; index < runCount; index++) {
            queue.addDriver(prefix + "-" + index, rank, 0, byteCount, DEADLINE_NANOS, 0);
        }
        List<String> admitted = queue.admitDrivers(0, 0);
        admitted.forEach(driver -> queue.updateDriver(driver, rank, byteCount));
        return admitted;
    }
}
