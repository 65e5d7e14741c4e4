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
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class UpgradedClockTest {
    /** The log of release 0.3.0 has no uptime, so ten idle days look like a wall clock that has jumped by ten days. */
    @Test
    @ExpectedFailure("the time that ages no run")
    void idleTimeBeforeTheUpgradeOfASingleMasterAgesItsRuns() {
        Instant lastCommandTime = Instant.parse("2027-01-01T00:00:00Z");
        ClusterClock clock = new ClusterClock(
                new ReplicaOptions(
                        Path.of("unused"), List.of(HostAndPort.fromParts("127.0.0.1", 1)), 0, StartMode.JOIN),
                InstantSource.fixed(lastCommandTime.plus(Duration.ofDays(10))),
                () -> Optional.of(new Uptime("boot", Duration.ofDays(100).toMillis())));
        ClockHistory releasedHistory =
                new ClockHistory(0, ClockRecord.getDefaultInstance(), OptionalLong.of(lastCommandTime.toEpochMilli()));

        assertThat(clock.createRecordCommand(releasedHistory).getClockRecord().getUnconfirmedOutageMillis())
                .as("the time that ages no run")
                .isZero();
    }
}
