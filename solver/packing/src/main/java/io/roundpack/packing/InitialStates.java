package io.roundpack.packing;

import io.roundpack.model.HostSupply;
import io.roundpack.model.Instance;
import io.roundpack.packing.hosts.HostCountSearch;
import io.roundpack.packing.hosts.PriceCuts;
import io.roundpack.packing.local.FirstFitDecreasing;
import io.roundpack.packing.local.RestrictionSpreader;
import io.roundpack.packing.node.ConflictGroupBound;
import io.roundpack.packing.node.HostCut;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.VolumeBound;
import io.roundpack.packing.region.CurrentPlacement;
import io.roundpack.packing.region.HostEvacuation;
import io.roundpack.packing.region.HostPrices;
import io.roundpack.packing.region.ShardTasks;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.Solution;
import io.roundpack.search.WorkBudget;
import java.util.List;

/** Builds round 0: the better of first fit and the repaired current placement, or only that for a region, and the best bound that needs no search. */
final class InitialStates {
    private InitialStates() {}

    static Solution createSolution(ProblemRecord record, RootTypes rootTypes) {
        PackingNode root = rootTypes.getNode();
        if (record.getCurrentHostsCount() == 0) {
            return PackingProblem.toSolution(rootTypes, packItems(record, rootTypes));
        }
        if (HostPrices.isNearRegion(rootTypes, record)) {
            // First fit would move nearly every item, and a run that ends early would need many seconds to order those
            // moves. The shards start from this placement, so equal items must not exchange their hosts.
            RootTypes types = RootTypes.separateOrigins(rootTypes.getInstance(), record.getCurrentHostsList());
            return PackingProblem.toSolution(types, CurrentPlacement.repairPatterns(record, types));
        }
        Incumbent best =
                new Incumbent(root.getHosts().getSupply(), CurrentPlacement.repairPatterns(record, rootTypes), 0);
        best.offer(packItems(record, rootTypes));
        return HostEvacuation.improveSolution(
                rootTypes.getInstance(), PackingProblem.toSolution(rootTypes, best.getHosts()));
    }

    private static List<Pattern> packItems(ProblemRecord record, RootTypes rootTypes) {
        PackingNode root = rootTypes.getNode();
        if (ShardTasks.mayPinItems(root, record, rootTypes.getInstance())) {
            List<Pattern> spread = FirstFitDecreasing.repairPatterns(root, RestrictionSpreader.spreadItems(root));
            if (spread.stream().noneMatch(host -> host.getHostType() == HostSupply.UNLIMITED_TYPE)) {
                return spread;
            }
        }
        return FirstFitDecreasing.packItems(root);
    }

    /** @param objective that of a placement, which no bound exceeds */
    static BoundCertificate createCertificate(Instance instance, PackingNode root, int objective) {
        BoundCertificate volume = VolumeBound.createCertificate(root);
        BoundCertificate best = ConflictGroupBound.createCertificate(instance)
                .filter(group -> group.getBound() > volume.getBound())
                .orElse(volume);
        if (!root.hasHostTypes() && instance.getHostSupply().getMinHostCount() <= best.getBound()) {
            return best;
        }
        List<HostCut> priceCuts = root.hasHostTypes() ? PriceCuts.createMissingHostCuts(root) : List.of();
        return new HostCountSearch(root, priceCuts, new WorkBudget(Long.MAX_VALUE))
                .findHighestBound(best.getBound(), objective)
                .orElse(best);
    }
}
