package io.roundpack.packing.bound;

import io.roundpack.model.HostSupply;
import io.roundpack.packing.hints.DividedRepairRecord;
import io.roundpack.packing.hosts.CountCutRepair;
import io.roundpack.packing.hosts.HostCountSearch;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.node.HostCut;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.WorkBudget;
import java.util.List;
import java.util.Optional;

/** The prover for host types, whose certificate has a count tree for each envelope. See docs/design/host-types.md. */
final class HostTypeProver extends PriceProver {
    /** Integer prices cannot resolve an LP value that is closer above an integer. */
    private static final double MIN_EXCESS = 1e-4;

    /** One in this many provers starts with envelopes that keep the restrictions apart. */
    private static final int SEPARATING_PERIOD = 6;

    /** With costs, a fallback gives up a random part of what the first target would have gained. */
    private static final double MIN_FALLBACK_SHARE = 0.2;

    private static final double FALLBACK_SHARE_RANGE = 0.6;

    private boolean mergesRestrictions;
    private Optional<Proposal> proposal = Optional.empty();

    HostTypeProver(PackingNode root, int lowerBound, SeededRandom random) {
        super(root, lowerBound, random);
        mergesRestrictions = random.nextInt(SEPARATING_PERIOD) > 0;
    }

    @Override
    int estimateBound(ColumnGeneration lp) {
        return (int) Math.ceil(
                lp.getObjective() - MIN_EXCESS * root.getHosts().getSupply().getMeanCost());
    }

    /** No pricing prover follows, so the fallbacks of all provers together must also try the weakest bounds. */
    @Override
    int selectFallback(int target, int shortfall) {
        int distance = target - shortfall - (bound + 1);
        if (root.getHosts().getSupply().hasCosts()) {
            // A few units of a cost would not make a tree smaller.
            return target
                    - shortfall
                    - (int) (distance * (MIN_FALLBACK_SHARE + FALLBACK_SHARE_RANGE * random.nextDouble()));
        }
        return target - shortfall - (int) Math.min(distance, Math.round(StrictMath.pow(distance, random.nextDouble())));
    }

    @Override
    boolean searchTrees(ColumnGeneration lp, int target, WorkBudget budget) {
        WorkBudget pass = budget.createSlice(Long.MAX_VALUE);
        CountCutRepair repair = new CountCutRepair(root, lp, target, mergesRestrictions, random);
        List<HostCut> cuts = repair.proveCut(bound + 1, pass);
        if (!cuts.isEmpty()) {
            // A cut that has not used up its slack proves more than its target. No objective exceeds this limit.
            HostSupply supply = root.getHosts().getSupply();
            int addedHostCost = supply.getCost(HostSupply.UNLIMITED_TYPE);
            int maxBound = supply.getExistingCost() + root.countItems() * addedHostCost;
            // Whole hosts may cost more than the LP's fractions.
            long expectedBound = (long) estimateBound(lp) + addedHostCost - 1;
            new HostCountSearch(root, cuts, pass)
                    .findHighestBound(bound, (int) Math.min(maxBound, expectedBound))
                    .ifPresent(certificate -> {
                        bound = certificate.getBound();
                        proposal = Optional.of(new Proposal(certificate, (double) pass.getUsed(), false));
                    });
        }
        if (repair.isFinished() && bound < target) {
            // The repairs may have gone to patterns that only an envelope can hold.
            mergesRestrictions = !mergesRestrictions;
        }
        return repair.isFinished();
    }

    @Override
    Optional<DividedRepairRecord> draftRepair(ColumnGeneration lp, int target, WorkBudget budget) {
        return new CountCutRepair(root, lp, target, mergesRestrictions, random).draftRepair(bound + 1, budget);
    }

    /** No pricing prover exists for host types, so the count provers go on. */
    @Override
    public boolean hasCatalogue() {
        return true;
    }

    @Override
    public Optional<BoundCertificate> getUnfinishedCertificate() {
        return Optional.empty();
    }

    @Override
    public Optional<Proposal> createProposal(WorkBudget budget) {
        return proposal;
    }
}
