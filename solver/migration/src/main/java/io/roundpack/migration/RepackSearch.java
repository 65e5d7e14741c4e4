package io.roundpack.migration;

import com.google.common.primitives.Ints;
import io.roundpack.migration.columns.Auction;
import io.roundpack.migration.columns.Draft;
import io.roundpack.migration.columns.Drafts;
import io.roundpack.migration.columns.HostModel;
import io.roundpack.migration.instance.HostTable;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.limit.PlanTrimmer;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.migration.search.BlockSearch;
import io.roundpack.migration.search.HostMatcher;
import io.roundpack.model.Placement;
import io.roundpack.packing.local.LocalSearch;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.region.Repacker;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** The steps that apply the methods of the search for hosts to the current placement, and so reach host counts as low as that search. See journal/stay-bonus.md. */
record RepackSearch(Findings findings) {
    /** With fewer items on a host, an auction does not improve the placement of the LP. */
    private static final double MIN_AUCTION_PATTERN_SIZE = 5;

    private static final long AUCTION_WORK_PER_ITEM = 150_000;
    private static final long MIN_AUCTION_WORK = 450_000_000;
    private static final int AUCTION_ATTEMPT = 1;

    /**
     * Offers a plan on {@code hostCount} hosts, or on as few more as {@code budget} allows.
     *
     * @param hostPrice in moves
     * @return whether it has reached {@code hostCount} with at most one host to spare. With more, auctions need fewer moves
     */
    boolean searchPlan(HostModel model, int hostCount, double hostPrice, WorkBudget budget) {
        MigrationInstance migrationInstance = findings.migrationInstance;
        Placement placement = new Repacker(
                        migrationInstance.getProblem(), migrationInstance.getInstance(), findings.random)
                .findPlacement(hostCount, hostPrice, budget);
        int[] hostByItem = matchHosts(placement);
        int spareCount = hostCount - migrationInstance.getHosts().countHosts(hostByItem);
        hostByItem = new PlanTrimmer(migrationInstance, hostByItem).restoreHosts(spareCount);
        if (spareCount > 0
                || (spareCount == 0
                        && migrationInstance.getItemCount() >= MIN_AUCTION_PATTERN_SIZE * placement.getHostCount())) {
            hostByItem = runAuction(
                    model,
                    hostByItem,
                    hostCount,
                    budget.createSlice(
                            Math.max(MIN_AUCTION_WORK, AUCTION_WORK_PER_ITEM * migrationInstance.getItemCount())));
        }
        offerPlacement(hostByItem, budget);
        return spareCount >= 0 && spareCount <= migrationInstance.getHosts().getHostStep();
    }

    /** Lowers the best plan above {@code hostCount} hosts, if there is one. Returns whether it has reached that count. */
    boolean reducePlan(int hostCount, double hostPrice, WorkBudget budget) {
        MigrationInstance migrationInstance = findings.migrationInstance;
        HostTable table = migrationInstance.getHosts();
        Optional<PlanRecord> plan = findPlanAbove(hostCount);
        if (plan.isEmpty()) {
            return false;
        }
        Placement reduced = new Repacker(
                        migrationInstance.getProblem(), migrationInstance.getInstance(), findings.random)
                .reducePlacement(
                        new Placement(Ints.toArray(plan.get().getHostsList()), table::getType),
                        hostCount,
                        hostPrice,
                        budget);
        int[] matched = matchHosts(reduced);
        int[] hostByItem =
                new PlanTrimmer(migrationInstance, matched).restoreHosts(hostCount - table.countHosts(matched));
        offerPlacement(hostByItem, budget);
        return table.countHosts(hostByItem) <= hostCount;
    }

    /** Makes the best plan above {@code hostCount} hosts, or else the current placement, feasible on that many, and then anneals it. Returns whether that has succeeded. */
    boolean repairOverloads(int hostCount, WorkBudget budget) {
        MigrationInstance migrationInstance = findings.migrationInstance;
        int[] hosts = findings.selectHosts(migrationInstance, hostCount).listHosts();
        RootTypes types = RootTypes.separateOrigins(
                migrationInstance.getInstance(), Ints.asList(migrationInstance.copyOrigins()));
        int[] startHosts = findPlanAbove(hostCount)
                .map(plan -> Ints.toArray(plan.getHostsList()))
                .orElseGet(() -> Drafts.keepItems(migrationInstance, hosts).hostByItem);
        List<Pattern> start = selectPatterns(types.groupItems(startHosts), startHosts, hosts);
        Optional<List<Pattern>> repaired = LocalSearch.repairPlacement(types.getNode(), start, findings.random, budget);
        repaired.ifPresent(patterns -> {
            int[] hostByItem = matchHosts(new Placement(
                    types.assignItems(patterns), host -> patterns.get(host).getHostType()));
            BlockSearch.improvePlacement(
                    migrationInstance,
                    hostByItem,
                    migrationInstance.getHosts().listActiveHosts(hostByItem),
                    findings.computeBound(hostCount),
                    findings.random,
                    budget);
            offerPlacement(hostByItem, budget);
        });
        return repaired.isPresent();
    }

    private Optional<PlanRecord> findPlanAbove(int hostCount) {
        return findings.getPlans().plans().stream()
                .filter(plan -> plan.getHostCount() > hostCount)
                .findFirst();
    }

    /** Returns a pattern for each of {@code hosts}: the fullest ones of its type in {@code hostByItem}, and then empty ones. */
    private List<Pattern> selectPatterns(List<Pattern> patternsByHost, int[] hostByItem, int[] hosts) {
        MigrationInstance migrationInstance = findings.migrationInstance;
        HostTable table = migrationInstance.getHosts();
        double[] sizes = new double[patternsByHost.size()];
        for (int item = 0; item < hostByItem.length; item++) {
            if (hostByItem[item] != MigrationInstance.NO_HOST) {
                sizes[hostByItem[item]] += Draft.computeSize(migrationInstance.getInstance(), item);
            }
        }
        int[] freeCounts = new int[table.getTypeCount()];
        Arrays.stream(hosts).forEach(host -> freeCounts[table.getType(host)]++);
        List<Pattern> selected = new ArrayList<>();
        for (int host : table.rankHosts(sizes.length, other -> sizes[other])) {
            if (freeCounts[table.getType(host)]-- > 0) {
                selected.add(patternsByHost.get(host).withHostType(table.getType(host)));
            }
        }
        for (int type = 0; type < freeCounts.length; type++) {
            selected.addAll(Collections.nCopies(
                    Math.max(0, freeCounts[type]), Pattern.of().withHostType(type)));
        }
        return selected;
    }

    private int[] matchHosts(Placement placement) {
        return HostMatcher.matchHosts(
                findings.migrationInstance, HostMatcher.restorePins(findings.migrationInstance, placement));
    }

    /** The searches may have used up the budget, so the order gets its work on top. */
    private void offerPlacement(int[] hostByItem, WorkBudget budget) {
        WorkBudget extra = new WorkBudget(Long.MAX_VALUE);
        findings.offerPlacement(hostByItem, extra);
        budget.charge(extra.getUsed());
    }

    private int[] runAuction(HostModel model, int[] hostByItem, int hostCount, WorkBudget budget) {
        return new Auction(model, Drafts.fromPlacement(findings.migrationInstance, hostByItem), findings.random, budget)
                .findDraft(
                        Auction.Pressure.forAttempt(AUCTION_ATTEMPT),
                        findings.computeBound(hostCount),
                        Auction.CostFunction.MOVED_VMS)
                .hostByItem;
    }
}
