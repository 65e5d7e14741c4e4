package io.roundpack.packing.local;

import com.google.common.primitives.Doubles;
import io.roundpack.model.IndexSet;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import java.util.ArrayList;
import java.util.List;

/**
 * Spreads the restricted items over many hosts. First fit would pack them together, and a shard that keeps them on their hosts
 * could never undo its poor combinations.
 */
public final class RestrictionSpreader {
    /** Of the hosts that the total demand needs, this share may get restricted items. */
    private static final double MAX_HOST_SHARE = 0.9;

    /** An item that this many host types admit has choices in every shard. */
    private static final int MAX_ADMITTING_TYPE_COUNT = 256;

    private final PackingNode node;
    private final int maxHostCount;
    private final List<Host> hosts = new ArrayList<>();

    /** By host type. */
    private final int[] usedCounts;

    private final Host[] newestHosts;

    private static final class Host {
        final int hostType;
        final IntList types = new IntList();
        double size;

        Host(int hostType) {
            this.hostType = hostType;
        }
    }

    private RestrictionSpreader(PackingNode node) {
        this.node = node;
        maxHostCount = (int) (MAX_HOST_SHARE * Doubles.max(node.computeVolumes()));
        usedCounts = new int[node.getHosts().getTypeCount()];
        newestHosts = new Host[usedCounts.length];
    }

    /** Returns a start for {@link FirstFitDecreasing#repairPatterns}, whose patterns may be infeasible. {@code node} has host types. */
    public static List<Pattern> spreadItems(PackingNode node) {
        RestrictionSpreader spreader = new RestrictionSpreader(node);
        for (int type : FirstFitDecreasing.sortTypesByDecreasingSize(node)) {
            if (node.isRestricted(type) && node.getAdmittingHostTypes(type).size() <= MAX_ADMITTING_TYPE_COUNT) {
                for (int copy = 0; copy < node.getCount(type); copy++) {
                    spreader.addCopy(type);
                }
            }
        }
        return spreader.hosts.stream()
                .map(host -> Pattern.of(host.types.toArray()).withHostType(host.hostType))
                .toList();
    }

    /** Selects an empty host while the limit allows one, and otherwise the least loaded. */
    private void addCopy(int type) {
        IndexSet admitting = node.getAdmittingHostTypes(type);
        Host best = null;
        for (int hostType = admitting.findNext(1); hostType >= 0; hostType = admitting.findNext(hostType + 1)) {
            if (hosts.size() < maxHostCount
                    && usedCounts[hostType] < node.getHosts().getMaxCount(hostType)) {
                best = new Host(hostType);
                hosts.add(best);
                newestHosts[hostType] = best;
                usedCounts[hostType]++;
                break;
            }
            Host host = newestHosts[hostType];
            best = host != null && (best == null || host.size < best.size) ? host : best;
        }
        if (best != null) {
            best.types.add(type);
            best.size += FirstFitDecreasing.computeSize(node, type);
        }
    }
}
