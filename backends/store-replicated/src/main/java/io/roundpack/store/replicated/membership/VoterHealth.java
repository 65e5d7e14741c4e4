package io.roundpack.store.replicated.membership;

import io.roundpack.store.replicated.proto.ProbeReply;
import io.roundpack.store.replicated.raft.RaftNode;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** What the leader knows against relying on another voter. */
public final class VoterHealth {
    private VoterHealth() {}

    /** Returns a sentence for each peer that could not take the place of the leader, or of a master that is removed. */
    public static Map<Peer, String> findProblems(RaftNode leader, MemberView view) {
        Map<Peer, String> problemByPeer = new LinkedHashMap<>();
        for (Peer peer : view.peers()) {
            findProblem(leader, peer)
                    .ifPresent(problem -> problemByPeer.put(peer, "The " + peer + " " + problem + "."));
        }
        return problemByPeer;
    }

    private static Optional<String> findProblem(RaftNode leader, Peer peer) {
        ProbeReply reply = peer.getLastProbe().map(Peer.Probe::reply).orElse(null);
        if (reply == null) {
            return Optional.of("does not answer");
        }
        if (!reply.getLog().getCaughtUp() || !leader.getVoters().current().contains(peer.getMasterIndex())) {
            return Optional.of("has not caught up");
        }
        if (reply.getLog().getDamaged()) {
            return Optional.of("has a damaged log");
        }
        return reply.getDiskProblem().isEmpty() ? Optional.empty() : Optional.of("has a full disk");
    }
}
