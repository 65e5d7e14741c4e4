package io.roundpack.packing.bound;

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

/** The prover for host types, whose certificate has a count tree for each envelope. See docs/host-types.md. */
final class HostTypeProver implements PriceProver {
    /** Integer prices cannot resolve an LP value that is closer above an integer. */
    private static final double MIN_EXCESS = 1e-4;

    private final PackingNode root;
    private final SeededRandom random;
    private int bound;
    private Optional<Proposal> proposal = Optional.empty();

    HostTypeProver(PackingNode root, int lowerBound, SeededRandom random) {
        this.root = root;
        this.random = random;
        bound = Math.max(1, lowerBound);
    }

    /** Without size classes, a count tree with a higher threshold serves instead of a pricing tree. */
    @Override
    public boolean hasCatalogue() {
        return true;
    }

    @Override
    public int getBound() {
        return bound;
    }

    @Override
    public boolean attemptProof(ColumnGeneration lp, int maxBound, WorkBudget budget) {
        int target = (int) Math.min(maxBound, Math.ceil(lp.getObjective() - MIN_EXCESS));
        if (target <= bound) {
            return true;
        }
        WorkBudget pass = budget.createSlice(Long.MAX_VALUE);
        CountCutRepair repair = new CountCutRepair(root, lp, target, random);
        List<HostCut> cuts = repair.proveCut(bound + 1, pass);
        if (!cuts.isEmpty()) {
            new HostCountSearch(root, cuts, pass)
                    .findHighestBound(bound, maxBound)
                    .ifPresent(certificate -> {
                        bound = certificate.getBound();
                        proposal = Optional.of(new Proposal(certificate, (double) pass.getUsed(), false));
                    });
        }
        return repair.isFinished();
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
