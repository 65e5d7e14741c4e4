package io.roundpack.model;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Matches members to distinct hosts by augmenting paths. */
final class HostMatching {
    private HostMatching() {}

    /**
     * Returns members that have fewer candidates together than their number, or none if each can have its own host.
     *
     * @param candidates the hosts that each member may use
     */
    static IndexSet findDeficientSet(List<IndexSet> candidates) {
        // Each member then has a free candidate, whatever the others have taken.
        if (candidates.stream().allMatch(hosts -> hosts.size() >= candidates.size())) {
            return IndexSet.EMPTY;
        }
        Map<Integer, Integer> memberByHost = new HashMap<>();
        int[] hostByMember = new int[candidates.size()];
        Arrays.fill(hostByMember, Workload.NO_HOST);
        BitSet takenHosts = new BitSet();
        int[] predecessors = new int[candidates.size()];
        for (int start = 0; start < candidates.size(); start++) {
            BitSet reachedMembers = new BitSet();
            BitSet reachedHosts = new BitSet();
            Deque<Integer> queue = new ArrayDeque<>(List.of(start));
            int member = start;
            int host = Workload.NO_HOST;
            while (host == Workload.NO_HOST) {
                if (queue.isEmpty()) {
                    return IndexSet.copyOf(reachedMembers);
                }
                member = queue.remove();
                reachedMembers.set(member);
                BitSet newHosts = new BitSet();
                candidates.get(member).addTo(newHosts);
                newHosts.andNot(reachedHosts);
                reachedHosts.or(newHosts);
                BitSet freeHosts = (BitSet) newHosts.clone();
                freeHosts.andNot(takenHosts);
                host = freeHosts.nextSetBit(0);
                for (int taken = newHosts.nextSetBit(0);
                        host == Workload.NO_HOST && taken >= 0;
                        taken = newHosts.nextSetBit(taken + 1)) {
                    int owner = memberByHost.getOrDefault(taken, start);
                    predecessors[owner] = member;
                    queue.add(owner);
                }
            }
            takenHosts.set(host);
            for (; host != Workload.NO_HOST; member = predecessors[member]) {
                int releasedHost = hostByMember[member];
                hostByMember[member] = host;
                memberByHost.put(host, member);
                host = releasedHost;
            }
        }
        return IndexSet.EMPTY;
    }

    /** Returns the union of the {@code candidates} of {@code members}. */
    static IndexSet joinCandidates(List<IndexSet> candidates, IndexSet members) {
        BitSet union = new BitSet();
        members.stream().forEach(member -> candidates.get(member).addTo(union));
        return IndexSet.copyOf(union);
    }
}
