package io.roundpack.packing.region;

import com.google.common.primitives.Ints;
import io.roundpack.model.HostSupply;
import io.roundpack.packing.local.FirstFitDecreasing;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.records.packing.PlacementRecord;
import io.roundpack.records.packing.ProblemRecord;
import java.util.List;
import java.util.stream.IntStream;

/** Turns the current hosts of a problem into a feasible placement. */
public final class CurrentPlacement {
    private CurrentPlacement() {}

    /** Returns the patterns of the current hosts of {@code record}, with the items that do not fit there added by first fit. */
    public static List<Pattern> repairPatterns(ProblemRecord record, RootTypes rootTypes) {
        return FirstFitDecreasing.repairPatterns(rootTypes.getNode(), groupItems(record, rootTypes));
    }

    /**
     * Returns whether {@link #repairPatterns} adds a host, as for the standby of a tolerated failure if no host is empty. All existing
     * hosts then count, and a shard with a bonus for staying may not remove that host for many rounds.
     */
    static boolean needsAddedHost(ProblemRecord record, RootTypes rootTypes) {
        return record.getHostTypesCount() > 0
                && repairPatterns(record, rootTypes).stream()
                        .anyMatch(pattern -> pattern.getHostType() == HostSupply.UNLIMITED_TYPE);
    }

    /** As {@link #repairPatterns}, without prices. Equal items keep their hosts only if {@code rootTypes} separates their origins. */
    static List<PricedHost> repairHosts(ProblemRecord record, RootTypes rootTypes) {
        List<Pattern> patterns = repairPatterns(record, rootTypes);
        return PricedHost.fromPlacement(PlacementRecord.newBuilder()
                .addAllHosts(Ints.asList(rootTypes.assignItems(patterns)))
                .addAllHostTypes(patterns.stream().map(Pattern::getHostType).toList())
                .build());
    }

    /** A host without a type accepts no item, so its items count as unplaced. */
    private static List<Pattern> groupItems(ProblemRecord record, RootTypes rootTypes) {
        List<Pattern> patterns = rootTypes.groupItems(Ints.toArray(record.getCurrentHostsList()));
        return record.getHostTypesCount() == 0
                ? patterns
                : IntStream.range(0, Math.min(patterns.size(), record.getCurrentHostTypesCount()))
                        .filter(host -> record.getCurrentHostTypes(host) >= 0)
                        .mapToObj(host -> patterns.get(host).withHostType(record.getCurrentHostTypes(host)))
                        .toList();
    }
}
