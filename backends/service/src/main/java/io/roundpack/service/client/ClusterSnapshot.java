package io.roundpack.service.client;

import com.google.common.net.HostAndPort;
import io.roundpack.service.proto.MasterStatus;
import io.roundpack.service.proto.WorkerGroup;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What each master says about itself. One that did not respond has the role {@code unreachable}. */
public record ClusterSnapshot(Map<HostAndPort, MasterStatus> masters) {
    static final String LEADER_ROLE = "leader";
    private static final Set<String> CAUGHT_UP_ROLES = Set.of(LEADER_ROLE, "follower");

    /** The state of the masters. */
    public enum Health {
        /** There is a leader, and every master has caught up. */
        HEALTHY,
        /** There is a leader, but the loss of another master may stop the cluster. */
        DEGRADED,
        UNAVAILABLE
    }

    public Optional<HostAndPort> findLeader() {
        return masters.entrySet().stream()
                .filter(master -> master.getValue().getRole().equals(LEADER_ROLE))
                .max(Comparator.comparingLong(master -> master.getValue().getTerm()))
                .map(Map.Entry::getKey);
    }

    public Health getHealth() {
        if (findLeader().isEmpty()) {
            return Health.UNAVAILABLE;
        }
        return masters.values().stream().allMatch(master -> CAUGHT_UP_ROLES.contains(master.getRole()))
                ? Health.HEALTHY
                : Health.DEGRADED;
    }

    /** Returns the workers that are connected to the leader. */
    public List<WorkerGroup> getWorkerGroups() {
        return findLeader()
                .map(masters::get)
                .map(MasterStatus::getWorkerGroupsList)
                .orElse(List.of());
    }
}
