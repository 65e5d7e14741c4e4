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
import io.roundpack.packing.region.ShardTasks;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.WorkBudget;
import java.util.List;

/** Builds round 0: the better of first fit and the repaired current placement, or only that for a region, and the best bound that needs no search. */
final class InitialStates {
    private InitialStates() {}

    static List<Pattern> createPlacement(ProblemRecord record, RootTypes rootTypes) {
        PackingNode root = rootTypes.getNode();
        List<Pattern> fresh = FirstFitDecreasing.packItems(root);
        if (ShardTasks.mayPinItems(root, record)) {
            List<Pattern> spread = FirstFitDecreasing.repairPatterns(root, RestrictionSpreader.spreadItems(root));
            fresh = spread.stream().anyMatch(host -> host.getHostType() == HostSupply.UNLIMITED_TYPE) ? fresh : spread;
        }
        if (record.getCurrentHostsCount() == 0) {
            return fresh;
        }
        Incumbent best =
                new Incumbent(root.getHosts().getSupply(), CurrentPlacement.repairPatterns(record, rootTypes), 0);
        // First fit would move nearly every item, and a run that ends early would need many seconds to order those
        // moves.
        if (!ShardTasks.staysNear(rootTypes, record, root.getHosts().computeObjective(fresh))) {
            best.offer(fresh);
        }
        return best.getHosts();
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
