package io.roundpack.packing.bound;

import static io.roundpack.packing.pricing.PriceVector.HOST_DUAL_VALUE;

import io.roundpack.model.HostSupply;
import io.roundpack.packing.count.CountRepair;
import io.roundpack.packing.count.SubtreeRepair;
import io.roundpack.packing.hints.CountNodePath;
import io.roundpack.packing.hints.DividedRepairRecord;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.WorkBudget;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The prover for identical hosts, whose certificate has one count tree. */
public final class CountProver extends PriceProver {
    /** The shares of the slack above an integer for a higher threshold and for discounts. The rest pays for repairs. */
    private static final double THRESHOLD_SHARE = 0.4;

    private static final double DISCOUNT_SHARE = 0.4;

    private @Nullable CountRepair provenRepair;
    private long provenWork;
    private BoundCertificate unfinishedCertificate = BoundCertificate.getDefaultInstance();
    private boolean hasCatalogue = true;

    /** Creates a prover of bounds above {@code lowerBound}. */
    public CountProver(PackingNode root, int lowerBound, SeededRandom random) {
        super(root, lowerBound, random);
    }

    @Override
    public boolean hasCatalogue() {
        return hasCatalogue;
    }

    @Override
    int estimateBound(ColumnGeneration lp) {
        return PriceVector.roundPrices(root, lp.copyPrices()).computeBound(RootProver.PRICING_THRESHOLD);
    }

    @Override
    int selectFallback(int target, int shortfall) {
        return Math.max(bound + 1, target - SHORTFALL_FACTOR * shortfall - 1);
    }

    @Override
    boolean searchTrees(ColumnGeneration lp, int target, WorkBudget budget) {
        PriceVector prices = PriceVector.roundPrices(root, lp.copyPrices());
        WorkBudget pass = budget.createSlice(Long.MAX_VALUE);
        SubtreeRepair.Goal goal = prepareRepair(prices, lp, target, budget);
        CountRepair repair = new CountRepair(prices, random, pass);
        hasCatalogue = repair.hasCatalogue();
        boolean isFinished = repair.repairPrices(goal.threshold(), goal.maxDiscount(), pass, lp::addViolatedPattern);
        int provenBound = prices.computeBound(goal.threshold());
        if (!isFinished) {
            // The frontier has no limit on the depth of its paths, so it must not get a tree that is known to be too
            // deep.
            if (!repair.isTooDeep() && provenBound > bound && provenBound >= unfinishedCertificate.getBound()) {
                unfinishedCertificate = repair.createCertificate(provenBound, budget);
            }
            return false;
        }
        if (provenBound > bound) {
            bound = provenBound;
            provenRepair = repair;
            provenWork = pass.getUsed();
        }
        return true;
    }

    @Override
    Optional<DividedRepairRecord> draftRepair(ColumnGeneration lp, int target, WorkBudget budget) {
        PriceVector prices = PriceVector.roundPrices(root, lp.copyPrices());
        SubtreeRepair.Goal goal = prepareRepair(prices, lp, target, budget);
        DividedRepairRecord.Builder repair = DividedRepairRecord.newBuilder()
                .addHostValues(goal.hostValue())
                .addDiscounts(goal.maxDiscount())
                .addOpenNodes(CountNodePath.getDefaultInstance());
        IntStream.range(0, root.getTypeCount()).mapToLong(prices::getPrice).forEach(repair.getCutBuilder()::addPrices);
        repair.getCutBuilder()
                .addClaimsBuilder()
                .addHostTypes(HostSupply.UNLIMITED_TYPE)
                .setThreshold(goal.threshold())
                .setTree(new CountRepair(prices, random, budget).describeTree());
        return Optional.of(repair.build());
    }

    /** Divides the slack above {@code target - 1}, and lowers {@code prices} for the known columns. */
    private static SubtreeRepair.Goal prepareRepair(
            PriceVector prices, ColumnGeneration lp, int target, WorkBudget budget) {
        double slack = (double) (prices.computeTotal() - (target - 1L) * HOST_DUAL_VALUE);
        long threshold = HOST_DUAL_VALUE + (long) (THRESHOLD_SHARE * slack / (target - 1));
        List<WarmStart.Column> columns = lp.createSnapshot(2).getColumns();
        columns.forEach(column -> prices.repairPrices(column.pattern(), threshold));
        budget.charge(200L * columns.size());
        return new SubtreeRepair.Goal(threshold, HOST_DUAL_VALUE, (long) (DISCOUNT_SHARE * slack));
    }

    @Override
    public Optional<BoundCertificate> getUnfinishedCertificate() {
        return Optional.of(unfinishedCertificate).filter(certificate -> certificate.getBound() > bound);
    }

    @Override
    public Optional<Proposal> createProposal(WorkBudget budget) {
        return Optional.ofNullable(provenRepair)
                .map(repair -> new Proposal(repair.createCertificate(bound, budget), (double) provenWork, false));
    }
}
