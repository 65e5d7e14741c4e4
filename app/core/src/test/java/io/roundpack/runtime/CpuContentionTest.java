package io.roundpack.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The thread has waited for a core four times as long as it has run. */
class CpuContentionTest {
    private static final CpuContention START = new CpuContention(0, 0);
    private static final CpuContention END = new CpuContention(990_000_000, 4_000_000_000L);

    @Test
    void aWaitForTheOwnThreadsOfTheCommandIsNoSlowdown() {
        assertThat(END.computeSlowdown(START, () -> 1.0)).isOne();
    }

    @Test
    void onlyTheCpuTimeOfTheWorkersIsAWaitForThem() {
        assertThat(END.computeWorkerWait(START, Duration.ofSeconds(1))).isEqualTo(Duration.ofSeconds(1));
        assertThat(END.computeWorkerWait(START, Duration.ofSeconds(9))).isEqualTo(Duration.ofSeconds(4));
        assertThat(END.computeWorkerWait(START, Duration.ofSeconds(-1))).isZero();
    }

    @Test
    void aWaitForOtherProcessesIsASlowdown() {
        assertThat(END.computeSlowdown(START, () -> 0.2)).isEqualTo(6);
    }
}
