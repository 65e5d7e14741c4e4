package io.roundpack.store.replicated;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.catalog.CatalogState.ClockHistory;
import io.roundpack.store.replicated.clock.ClusterClock;
import io.roundpack.store.replicated.clock.Uptime;
import io.roundpack.store.replicated.proto.ClockRecord;
import io.roundpack.system.harness.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SuspendedClockTest {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    /** A suspension advances the wall clock and the uptime, but not the monotonic clock. */
    @Test
    @ExpectedFailure("the time that ages no run")
    void suspensionOfASingleMasterAgesItsRuns() throws NotLeaderException {
        AtomicLong elapsedMillis = new AtomicLong();
        ClusterClock clock = new ClusterClock(
                new ReplicaOptions(
                        Path.of("unused"), List.of(HostAndPort.fromParts("127.0.0.1", 1)), 0, StartMode.JOIN),
                () -> Instant.ofEpochMilli(elapsedMillis.get()),
                () -> Optional.of(new Uptime("boot", elapsedMillis.get())));
        ClockHistory history = new ClockHistory(0, ClockRecord.getDefaultInstance(), OptionalLong.empty());
        var unused = clock.readMillis(history);

        elapsedMillis.set(DAY_MILLIS);

        assertThat(clock.createRecordCommand(history).getClockRecord().getUnconfirmedOutageMillis())
                .as("the time that ages no run")
                .isZero();
    }

    /** One machine cannot tell this jump from an outage of a day (journal/limits-of-the-masters.md). */
    @Test
    @ExpectedFailure("the cluster clock after the reboot")
    void jumpOfTheClockAcrossARebootCountsForNoDeadline() {
        ClusterClock clock = new ClusterClock(
                new ReplicaOptions(
                        Path.of("unused"), List.of(HostAndPort.fromParts("127.0.0.1", 1)), 0, StartMode.JOIN),
                () -> Instant.ofEpochMilli(DAY_MILLIS),
                () -> Optional.of(new Uptime("second boot", 0)));
        ClockHistory history = new ClockHistory(
                0, ClockRecord.newBuilder().setBootId("first boot").build(), OptionalLong.of(0));

        assertThat(clock.createRecordCommand(history).getClockRecord().getClockMillis())
                .as("the cluster clock after the reboot")
                .isLessThan(Duration.ofHours(1).toMillis());
    }
}
