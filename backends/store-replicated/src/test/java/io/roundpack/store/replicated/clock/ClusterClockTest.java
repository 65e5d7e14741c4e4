package io.roundpack.store.replicated.clock;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.membership.Peer;
import io.roundpack.store.replicated.proto.LogState;
import io.roundpack.store.replicated.proto.ProbeReply;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterClockTest {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    @Test
    void onlyTheLeaderOfTheHighestTermSetsTheClock() {
        List<HostAndPort> addresses = IntStream.rangeClosed(1, 3)
                .mapToObj(port -> HostAndPort.fromParts("127.0.0.1", port))
                .toList();
        ClusterClock clock = new ClusterClock(
                new ReplicaOptions(Path.of("unused"), addresses, 2, StartMode.JOIN),
                InstantSource.system(),
                Optional::empty);
        clock.observeProbe(createProbe(/* masterIndex= */ 0, /* term= */ 2, /* isLeader= */ false, DAY_MILLIS));

        clock.observeProbe(
                createProbe(/* masterIndex= */ 1, /* term= */ 1, /* isLeader= */ true, /* clockMillis= */ 0));
        assertThat(clock.findMillis().orElseThrow()).isGreaterThanOrEqualTo(DAY_MILLIS);

        clock.observeProbe(createProbe(/* masterIndex= */ 0, /* term= */ 2, /* isLeader= */ true, 2 * DAY_MILLIS));
        assertThat(clock.findMillis().orElseThrow()).isGreaterThanOrEqualTo(2 * DAY_MILLIS);
    }

    private static Peer.Probe createProbe(int masterIndex, long term, boolean isLeader, long clockMillis) {
        ProbeReply reply = ProbeReply.newBuilder()
                .setMasterIndex(masterIndex)
                .setClusterClockMillis(clockMillis)
                .setLog(LogState.newBuilder()
                        .setTerm(term)
                        .setTermVerified(true)
                        .setLeader(isLeader))
                .build();
        long nowNanos = System.nanoTime();
        return new Peer.Probe(reply, reply, nowNanos, nowNanos);
    }
}
