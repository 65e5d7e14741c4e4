package io.roundpack.packing.rules;

import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Hosts in the order in which a search tries them. An item that few of them accept finds those without a scan of the others. */
final class HostSequence {
    /** A scan of this many hosts is as fast as the selection of any. */
    private static final int FREE_SCAN_LENGTH = 64;

    /** Callers must not modify it. */
    final List<ActiveHost> hosts = new ArrayList<>();

    private final RuleModel model;
    /** They accept every item. */
    private final List<ActiveHost> addedHosts = new ArrayList<>();
    /** By host index, one more than its position in {@link #hosts}, or 0. */
    private int[] ordinals = new int[0];

    HostSequence(RuleModel model, List<ActiveHost> initialHosts) {
        this.model = model;
        initialHosts.forEach(host -> insertHost(hosts.size(), host));
    }

    void insertHost(int position, ActiveHost host) {
        hosts.add(position, host);
        if (model.isAdded(host.index)) {
            addedHosts.add(host);
        }
        if (host.index >= ordinals.length) {
            ordinals = Arrays.copyOf(ordinals, 2 * host.index + 1);
        }
        for (int later = position; later < hosts.size(); later++) {
            ordinals[hosts.get(later).index] = later + 1;
        }
    }

    int getPosition(ActiveHost host) {
        return ordinals[host.index] - 1;
    }

    /** Returns a subsequence that has every host which accepts {@code item}. The caller must not modify it. */
    List<ActiveHost> listCandidates(int item) {
        long count = (long) model.countAcceptingHosts(item) + addedHosts.size();
        // A scan takes hosts.size() / count steps for each accepting host that it finds.
        if (count * count + FREE_SCAN_LENGTH > hosts.size()) {
            return hosts;
        }
        List<ActiveHost> candidates = new ArrayList<>(addedHosts);
        for (int type : model.getAllowedTypes(item).toArray()) {
            ImmutableIntArray members = model.rules.getHostsOfType(type);
            for (int index = 0; index < members.length(); index++) {
                int host = members.get(index);
                if (host < ordinals.length && ordinals[host] > 0) {
                    candidates.add(hosts.get(ordinals[host] - 1));
                }
            }
        }
        candidates.sort(Comparator.comparingInt(this::getPosition));
        return candidates;
    }
}
