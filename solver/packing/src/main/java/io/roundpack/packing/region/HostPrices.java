package io.roundpack.packing.region;

import io.roundpack.packing.hints.RegionRecord;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.records.packing.ProblemRecord;

/**
 * The moves that the shards of a round pay for one host. At a price of 0 they ignore the current hosts. See
 * journal/stay-bonus.md and journal/near-incumbents.md.
 */
public final class HostPrices {
    /** The price is multiplied by {@code growth} after each round, or by {@code stalledGrowth} after one that has stalled. */
    private record Schedule(double firstPrice, double growth, double stalledGrowth, double maxPrice) {}

    private static final Schedule REGION_SCHEDULE = new Schedule(250, 1.15, 1.5, 2000);

    /** Below a region, a missing host delays the proof, so the first rounds must already reach the last ones. */
    private static final Schedule NIGHT_SCHEDULE = new Schedule(1000, 1.15, 2, 10_000);

    private static final double SHARDS_PER_GROWTH = 14;

    /** With fewer item types, the shards are far faster without a bonus, and few moves are easy to find later. */
    private static final int MIN_TYPE_COUNT = 1000;

    private static final int MAX_NIGHT_HOST_TYPE_COUNT = 200;

    /** After this many stalled rounds, which include two with the whole instance as one shard, the heuristics that ignore moves start. */
    private static final int MAX_EXCLUSIVE_STALLED_COUNT = 10;

    private HostPrices() {}

    /** Returns whether {@code problem} is a region whose shards start from its current hosts. */
    public static boolean isNearRegion(RootTypes rootTypes, ProblemRecord problem) {
        return PlanningContext.isRegion(rootTypes.getNode(), problem.getParameters()) && mayStay(rootTypes, problem);
    }

    private static boolean mayStay(RootTypes rootTypes, ProblemRecord problem) {
        return problem.getCurrentHostsCount() > 0
                && rootTypes.getNode().getTypeCount() >= MIN_TYPE_COUNT
                && !ShardTasks.mayPinItems(rootTypes.getNode(), problem, rootTypes.getInstance())
                && !CurrentPlacement.needsAddedHost(problem, rootTypes);
    }

    /** Returns whether the heuristics that ignore moves must wait, since the shards may still save a host with few. */
    public static boolean excludesDistantSearch(RegionRecord region) {
        return region.getHostPrice() > 0 && region.getStalledRoundCount() < MAX_EXCLUSIVE_STALLED_COUNT;
    }

    /** Below a region, a dense night starts with the opening round, and one with costs or many host types needs the other heuristics. */
    static double selectFirstPrice(RootTypes rootTypes, ProblemRecord problem, int objective) {
        PackingNode root = rootTypes.getNode();
        boolean startsNear = PlanningContext.isRegion(root, problem.getParameters())
                || (!isDense(root, objective)
                        && !root.getHosts().getSupply().hasCosts()
                        && root.getHosts().getTypeCount() <= MAX_NIGHT_HOST_TYPE_COUNT);
        return startsNear && mayStay(rootTypes, problem) ? selectSchedule(root, problem).firstPrice : 0;
    }

    /** A round of many shards is short, and they gain all that a price allows at once. So it counts for several rounds. */
    static double selectNextPrice(
            PackingNode root, ProblemRecord problem, double price, boolean hasStalled, int shardCount) {
        Schedule schedule = selectSchedule(root, problem);
        double growth = StrictMath.pow(schedule.growth, Math.max(1, shardCount / SHARDS_PER_GROWTH));
        return Math.min(
                schedule.maxPrice,
                price * (hasStalled ? schedule.stalledGrowth : Math.min(growth, schedule.stalledGrowth)));
    }

    private static Schedule selectSchedule(PackingNode root, ProblemRecord problem) {
        return PlanningContext.isRegion(root, problem.getParameters()) ? REGION_SCHEDULE : NIGHT_SCHEDULE;
    }

    private static boolean isDense(PackingNode root, int objective) {
        return root.countItems() * root.getHosts().getSupply().getMeanCost()
                >= ShardSearch.MIN_LOCAL_SEARCH_PATTERN_SIZE * objective;
    }
}
