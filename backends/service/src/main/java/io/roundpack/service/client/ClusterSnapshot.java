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
    static final String UNREACHABLE_ROLE = "unreachable";
    private static final Set<String> CAUGHT_UP_ROLES = Set.of(LEADER_ROLE, "follower");

    /** The state of the masters. */
    public enum Health {
        /** There is a leader, and no master reports a problem. */
        HEALTHY,
        /** There is a leader, but the loss of another master may stop the cluster. */
        DEGRADED,
        /** There is a leader, but too few masters have disk space to commit a round. */
        FULL,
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
        long writableCount = masters.values().stream()
                .filter(master -> !master.getDiskFull() && !master.getRole().equals(UNREACHABLE_ROLE))
                .count();
        if (2 * writableCount <= masters.size() && masters.values().stream().anyMatch(MasterStatus::getDiskFull)) {
            return Health.FULL;
        }
        return masters.values().stream()
                        .allMatch(master ->
                                hasJoined(master) && master.getProblem().isEmpty())
                ? Health.HEALTHY
                : Health.DEGRADED;
    }

    /** Returns whether the client's credentials reject the certificate of some master. */
    public boolean hasUntrustedMaster() {
        return masters.values().stream()
                .anyMatch(master -> master.getProblem().equals(LeaderConnection.UNTRUSTED_MASTER_CAUSE));
    }

    /** Returns whether {@code master} is the leader or a follower. It may still report a problem. */
    public static boolean hasJoined(MasterStatus master) {
        return CAUGHT_UP_ROLES.contains(master.getRole());
    }

    /** Returns the workers that are connected to the leader. */
    public List<WorkerGroup> getWorkerGroups() {
        return findLeader()
                .map(masters::get)
                .map(MasterStatus::getWorkerGroupsList)
                .orElse(List.of());
    }
}
