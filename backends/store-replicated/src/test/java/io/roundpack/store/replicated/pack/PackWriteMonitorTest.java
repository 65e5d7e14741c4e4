package io.roundpack.store.replicated.pack;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PackWriteMonitorTest {
    private Duration time = Duration.ZERO;
    private final PackWriteMonitor monitor = new PackWriteMonitor(new Ticker() {
        @Override
        public long read() {
            return time.toNanos();
        }
    });

    @Test
    void hangingWriteIsReportedUntilItEnds() {
        monitor.recordWriteStart();
        time = Duration.ofSeconds(4);
        assertThat(monitor.getProblem()).isEmpty();

        time = Duration.ofHours(1);
        assertThat(monitor.getProblem()).contains("took over 5 s");

        monitor.recordWriteEnd("");
        assertThat(monitor.getProblem()).isEmpty();
    }

    @Test
    void errorExpiresOnAnIdleMaster() {
        monitor.recordWriteStart();
        monitor.recordWriteEnd("Input/output error");
        time = Duration.ofSeconds(59);
        assertThat(monitor.getProblem()).contains("Input/output error");

        time = Duration.ofSeconds(61);
        assertThat(monitor.getProblem()).isEmpty();
    }
}
