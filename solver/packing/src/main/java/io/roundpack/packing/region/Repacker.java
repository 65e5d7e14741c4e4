package io.roundpack.packing.region;

import com.google.common.primitives.Doubles;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Placement;
import io.roundpack.packing.hints.ShardInput;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.List;

/**
 * Searches, within one task, for a placement with a given objective that is near the current one. It places all items anew with
 * a bonus for staying, and pays more for a host after each failure. So the moves grow with each host that it saves. See
 * journal/stay-bonus.md.
 */
public final class Repacker {
    /** The shard of all items gets this share of the budget, so that a failure leaves enough for a second one. */
    private static final double WHOLE_SHARE = 0.4;
    /** A short budget has only one such shard, with up to this share and this work. */
    private static final double MAX_WHOLE_SHARE = 0.9;

    private static final long WHOLE_WORK_PER_ITEM = 360_000;
    private static final long WORK_PER_ITEM = 500_000;
    private static final long MIN_WORK_PER_ITEM = 200_000;

    /** The shards of the most wasteful hosts double from this size, up to a share of all items. */
    private static final int MIN_SHARD_ITEM_COUNT = 150;

    private static final double MAX_SHARD_SHARE = 0.15;
    private static final long MIN_SHARD_WORK = 200_000_000;
    private static final double PRICE_GROWTH = 2;

    /** The shards that reduce a given placement grow slowly, since each keeps what the last has gained. */
    private static final int FIRST_REDUCED_ITEM_COUNT = 400;

    private static final int MAX_REDUCED_ITEM_COUNT = 3000;
    private static final double FIRST_REDUCED_SHARE = 0.016;
    private static final double REDUCED_GROWTH = 1.3;
    private static final long SORT_WORK_PER_HOST = 600;

    private final ProblemRecord record;
    private final Instance instance;
    private final SeededRandom random;

    /** {@code record} has current hosts, and {@code instance} is its instance. */
    public Repacker(ProblemRecord record, Instance instance, SeededRandom random) {
        this.record = record;
        this.instance = instance;
        this.random = random;
    }

    /**
     * Returns a feasible placement, whose objective exceeds {@code objective} only if {@code budget} was too low.
     *
     * @param firstHostPrice in moves
     */
    public Placement findPlacement(int objective, double firstHostPrice, WorkBudget budget) {
        int itemCount = instance.getItemCount();
        long work = (long) Math.max(
                WHOLE_SHARE * budget.getRemaining(),
                Math.min((double) WHOLE_WORK_PER_ITEM * itemCount, MAX_WHOLE_SHARE * budget.getRemaining()));
        List<PricedHost> hosts =
                CurrentPlacement.repairHosts(record, RootTypes.separateOrigins(instance, record.getCurrentHostsList()));
        double hostPrice = firstHostPrice;
        do {
            hosts = solveShard(hosts, hosts.size(), hostPrice, budget.createSlice(work));
            hosts = collectWaste(hosts, objective, hostPrice, budget);
            hostPrice *= PRICE_GROWTH;
        } while (computeObjective(hosts) > objective
                && budget.getRemaining() >= Math.max(work, MIN_WORK_PER_ITEM * itemCount));
        return toPlacement(hosts);
    }

    /**
     * Lowers the feasible {@code start} towards {@code objective}, and leaves most of its hosts as they are. Each shard has the most
     * wasteful hosts, and leaves their waste on one, which the next shard has again.
     */
    public Placement reducePlacement(Placement start, int objective, double hostPrice, WorkBudget budget) {
        HostPartitioner partitioner = new HostPartitioner(instance, random);
        RootTypes types = new RootTypes(instance);
        List<PricedHost> hosts =
                ShardTask.priceByVolume(types, PricedHost.fromPlacement(PackingRecords.toRecord(start)));
        double itemCount = Doubles.constrainToRange(
                FIRST_REDUCED_SHARE * instance.getItemCount(), FIRST_REDUCED_ITEM_COUNT, MAX_REDUCED_ITEM_COUNT);
        while (computeObjective(hosts) > objective && budget.getRemaining() >= MIN_WORK_PER_ITEM * itemCount) {
            hosts = solveWastefulHosts(partitioner.sortByWaste(hosts), (int) itemCount, hostPrice, budget);
            budget.charge(SORT_WORK_PER_HOST * hosts.size());
            itemCount = Math.min(MAX_REDUCED_ITEM_COUNT, REDUCED_GROWTH * itemCount);
        }
        return toPlacement(hosts);
    }

    private Placement toPlacement(List<PricedHost> hosts) {
        return PackingRecords.toPlacement(PricedHost.toPlacement(
                        hosts, instance.getItemCount(), instance.getHostSupply().getTypeCount() > 1)
                .toByteString());
    }

    /** A dive that ends just above a whole number of hosts leaves one nearly empty, whose items a few other hosts can take. */
    private List<PricedHost> collectWaste(
            List<PricedHost> start, int objective, double firstHostPrice, WorkBudget budget) {
        HostPartitioner partitioner = new HostPartitioner(instance, random);
        List<PricedHost> hosts = partitioner.sortByWaste(start);
        double hostPrice = firstHostPrice;
        int itemCount = MIN_SHARD_ITEM_COUNT;
        while (computeObjective(hosts) > objective
                && itemCount <= MAX_SHARD_SHARE * instance.getItemCount()
                && budget.getRemaining() >= MIN_WORK_PER_ITEM * itemCount) {
            List<PricedHost> next = solveWastefulHosts(hosts, itemCount, hostPrice, budget);
            if (computeObjective(next) < computeObjective(hosts)) {
                hosts = partitioner.sortByWaste(next);
            } else {
                itemCount *= 2;
                hostPrice *= PRICE_GROWTH;
            }
        }
        return hosts;
    }

    /** As {@link #solveShard}, for the first hosts that have {@code itemCount} items together. */
    private List<PricedHost> solveWastefulHosts(
            List<PricedHost> hosts, int itemCount, double hostPrice, WorkBudget budget) {
        int hostCount = 0;
        for (int count = 0; count < itemCount && hostCount < hosts.size(); hostCount++) {
            count += hosts.get(hostCount).items().length();
        }
        return solveShard(
                hosts, hostCount, hostPrice, budget.createSlice(Math.max(MIN_SHARD_WORK, WORK_PER_ITEM * itemCount)));
    }

    private int computeObjective(List<PricedHost> hosts) {
        return PricedHost.computeObjective(hosts, instance.getHostSupply());
    }

    /** Returns {@code hosts} with the items of the first {@code hostCount} placed anew. */
    private List<PricedHost> solveShard(List<PricedHost> hosts, int hostCount, double hostPrice, WorkBudget budget) {
        List<PricedHost> shard = hosts.subList(0, hostCount);
        ShardInput input = ShardInputs.createInput(
                        record,
                        instance,
                        shard,
                        HostQuotas.divideHosts(instance.getHostSupply(), hosts, List.of(shard))
                                .get(0),
                        hostPrice)
                .build();
        List<PricedHost> next = new ArrayList<>(PricedHost.fromRecord(
                ShardTask.solveShard(input, random, budget).getPlacement()));
        next.addAll(hosts.subList(hostCount, hosts.size()));
        return next;
    }
}
