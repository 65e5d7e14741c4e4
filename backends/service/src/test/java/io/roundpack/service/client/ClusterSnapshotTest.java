package io.roundpack.service.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import io.roundpack.service.proto.MasterStatus;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterSnapshotTest {
    /** Each word is a master's role, followed by +full or +problem if it reports one. */
    @ParameterizedTest
    @CsvSource({
        "leader, HEALTHY",
        "leader follower follower, HEALTHY",
        "leader follower recovering, DEGRADED",
        "leader follower unreachable, DEGRADED",
        "leader+problem follower follower, DEGRADED",
        "leader follower follower+full, DEGRADED",
        "leader+full, FULL",
        "leader follower+full follower+full, FULL",
        "leader follower+full unreachable, FULL",
        "follower+full failed+full unreachable, UNAVAILABLE"
    })
    void healthFollowsFromRolesAndDisks(String description, ClusterSnapshot.Health expectedHealth) {
        Map<HostAndPort, MasterStatus> masters = new HashMap<>();
        for (String word : Splitter.on(' ').split(description)) {
            masters.put(
                    HostAndPort.fromParts("master", masters.size() + 1),
                    MasterStatus.newBuilder()
                            .setRole(word.replaceAll("\\+.*", ""))
                            .setProblem(word.contains("+") ? word : "")
                            .setDiskFull(word.endsWith("+full"))
                            .build());
        }

        assertThat(new ClusterSnapshot(masters).getHealth()).isEqualTo(expectedHealth);
    }
}
