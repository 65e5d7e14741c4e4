package io.roundpack.store.replicated.raft;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;

/**
 * The last configuration in a master's log, by the indexes of its members.
 *
 * @param previous empty unless the configuration is a joint one
 * @param isSettled whether the configuration is committed, and no joint one
 */
public record RaftVoters(Set<Integer> current, Set<Integer> previous, boolean isProvisional, boolean isSettled) {
    static RaftVoters readVoters(RaftServer.Division division) {
        RaftConfiguration configuration = division.getRaftConf();
        return new RaftVoters(
                RaftSettings.parseIndexes(configuration.getCurrentPeers()),
                RaftSettings.parseIndexes(configuration.getPreviousPeers()),
                configuration.getCurrentPeers().stream().anyMatch(RaftSettings::isProvisional),
                configuration.getPreviousPeers().isEmpty()
                        && configuration.getLogEntryIndex()
                                <= division.getRaftLog().getLastCommittedIndex());
    }

    public Set<Integer> getAllVoters() {
        return Sets.union(current, previous);
    }

    List<Set<Integer>> listSides() {
        return previous.isEmpty() ? List.of(current) : List.of(current, previous);
    }
}
