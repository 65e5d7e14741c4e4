package io.roundpack.packing.region;

import com.google.protobuf.ByteString;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.hints.ShardOutput;
import io.roundpack.packing.hints.TaskSummary;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.lp.WarmStartRecords;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.strategy.Conclusion;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.RoundDraft;
import io.roundpack.packing.strategy.TaskKind;
import io.roundpack.records.packing.PlacementRecord;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.HeuristicTask;
import io.roundpack.search.SearchState;
import io.roundpack.search.Solution;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/** The driver's side of the search on shards: it partitions the placement for each round, and merges the new shards. */
public final class ShardTasks implements TaskKind {
    public static final String NAME = "shards";

    /** A round that gains less than this share of the remaining gap shows that the bound is the weaker side. */
    private static final double MIN_GAIN_PER_GAP = 0.25;

    /** A round that lowers the objective by at most this share counts as stalled. */
    private static final double MAX_STALLED_GAIN_SHARE = 0.00005;

    /** That takes over ten minutes, unless the shards are so easy that their tasks end early. */
    private static final int MAX_IDLE_ROUND_COUNT = 100;

    private final ProblemRecord record;
    private final Instance instance;
    private final RootTypes rootTypes;
    private final Function<SearchHints, Optional<WarmStart>> regionLp;

    /** {@code instance} and {@code rootTypes} are those of {@code record}. */
    public ShardTasks(ProblemRecord record, Instance instance, RootTypes rootTypes) {
        this(record, instance, rootTypes, hints -> Optional.empty());
    }

    private ShardTasks(
            ProblemRecord record,
            Instance instance,
            RootTypes rootTypes,
            Function<SearchHints, Optional<WarmStart>> regionLp) {
        this.rootTypes = rootTypes;
        this.record = record;
        this.instance = instance;
        this.regionLp = regionLp;
    }

    /** Returns these tasks with partitions that follow the columns of {@code newLp}, whose types are the items. */
    public ShardTasks withRegionLp(Function<SearchHints, Optional<WarmStart>> newLp) {
        return new ShardTasks(record, instance, rootTypes, newLp);
    }

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public long getMinBudget(PlanningContext context) {
        boolean replacesDives =
                HostPrices.excludesDistantSearch(context.hints().getRegion()) && context.mayImproveIncumbent();
        return context.isShardedRound() || replacesDives ? ShardSizes.selectBudget(context) : 0;
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        Start start = selectStart(context.state(), context.hints());
        List<PricedHost> hosts = start.hosts;
        List<PricedHost> unpriced =
                hosts.stream().filter(host -> !host.isPriced()).toList();
        int itemCount = PricedHost.countItems(unpriced.isEmpty() ? hosts : unpriced);
        boolean isNearRegion = start.hostPrice > 0 && PlanningContext.isRegion(context.root(), context.parameters());
        int shardCount = isNearRegion && !unpriced.isEmpty()
                ? ShardSizes.countFirstShards(context, itemCount, round.getBudget())
                : ShardSizes.countShards(context, itemCount, slotCount, round.getBudget());
        HostPartitioner partitioner =
                new HostPartitioner(instance, new SeededRandom(context.limits().round()));
        List<List<PricedHost>> shards = unpriced.isEmpty()
                ? partitioner.clusterHosts(hosts, shardCount, regionLp.apply(context.hints()))
                : partitioner.stratifyHosts(unpriced, shardCount);
        shards = shards.subList(0, Math.min(slotCount, shards.size()));
        int taskCount = isNearRegion
                ? ShardSizes.countNearTasks(context, shards.size(), slotCount)
                : ShardSizes.countTasks(context, shards.size(), slotCount);
        List<SortedMap<Integer, HostQuotas.Quota>> quotas =
                HostQuotas.divideHosts(instance.getHostSupply(), hosts, shards);
        boolean mayPinItems = mayPinItems(context.root(), record, instance);
        for (int index = 0; index < shards.size(); index++) {
            ByteString input = ShardInputs.createInput(
                            record, instance, shards.get(index), quotas.get(index), start.hostPrice)
                    .setIndex(index)
                    .setMayPinItems(mayPinItems)
                    .setRoundWork(round.getBudget())
                    .build()
                    .toByteString();
            for (int slot = index; slot < taskCount; slot += shards.size()) {
                round.addStandaloneTask(HeuristicTask.createStandalone(NAME, input, round.getBudget()));
            }
        }
    }

    /** Unless the instance is a region, the first round that gains little ends the rounds of only shards. */
    @Override
    public void concludeRound(TaskSummary summary, Conclusion conclusion) {
        SearchHints.Builder hints = conclusion.hints;
        // The hints still have the gap before this round, which is 0 after round 0.
        int gain = hints.getGap() - (conclusion.state.incumbent().objective() - conclusion.state.lowerBound());
        if (PlanningContext.isRegion(conclusion.root, record.getParameters())) {
            boolean isIdle = gain == 0
                    && summary.getWork() == 0
                    && conclusion.frontier.boundTrees().isEmpty();
            hints.getRegionBuilder()
                    .setIdleRoundCount(isIdle ? hints.getRegion().getIdleRoundCount() + 1 : 0);
        } else if (!hints.hasRootLp() && hints.getGap() > 0 && gain < MIN_GAIN_PER_GAP * (hints.getGap() - gain)) {
            WarmStart start = createRootStart(
                    conclusion.root, PricedHost.fromRecord(hints.getRegion().getPlacement()));
            hints.getRootLpBuilder().setWarmStart(WarmStartRecords.toRecord(start));
        }
    }

    /** Returns whether the shards of {@code problem} will mostly keep its restricted items on their hosts. */
    public static boolean mayPinItems(PackingNode root, ProblemRecord problem, Instance instance) {
        return PlanningContext.isRegion(root, problem.getParameters()) && PinnedShard.isSuitable(problem, instance);
    }

    /** Returns whether every host has been in a shard. */
    public static boolean hasSearchedAllHosts(SearchHints hints) {
        return hints.getRegion().hasPlacement()
                && !hints.getRegion().getPlacement().getWastesList().contains(PricedHost.UNPRICED);
    }

    /** Returns whether a region's bound has no work left, and its shards have long gained nothing. */
    public static boolean isStalled(SearchHints hints) {
        return hints.getRegion().getIdleRoundCount() >= MAX_IDLE_ROUND_COUNT;
    }

    private WarmStart createRootStart(PackingNode root, List<PricedHost> hosts) {
        if (hosts.isEmpty() || !hosts.stream().allMatch(PricedHost::isPriced)) {
            return WarmStart.createCold(root);
        }
        double[] prices = new double[root.getTypeCount()];
        List<Pattern> patterns = new ArrayList<>();
        for (PricedHost host : hosts) {
            int[] types = host.items().stream().map(rootTypes::getType).toArray();
            for (int index = 0; index < types.length; index++) {
                prices[types[index]] += host.prices().get(index) * PricedHost.PRICE_UNIT / root.getCount(types[index]);
            }
            patterns.add(Pattern.of(types).withHostType(host.type()));
        }
        // A column on an added host is infeasible at a root that may add none.
        patterns.removeIf(pattern -> root.getHosts().getMaxCount(pattern.getHostType()) == 0);
        return WarmStart.createFromPlacement(root, patterns, prices);
    }

    /** The placement that a round improves, and the moves that it pays for a host. */
    private record Start(List<PricedHost> hosts, double hostPrice) {}

    /**
     * Returns the placement of the hints, which has prices, unless a kind of task that ignores moves has found a better one. A
     * search that pays for moves starts from the current hosts, and keeps them until each has been in a shard.
     */
    private Start selectStart(SearchState state, SearchHints hints) {
        List<PricedHost> hosts = PricedHost.fromRecord(hints.getRegion().getPlacement());
        int objective = state.incumbent().objective();
        if (hosts.isEmpty()) {
            double hostPrice = HostPrices.selectFirstPrice(rootTypes, record, objective);
            // The first incumbent of a region is its current placement.
            boolean needsRepair =
                    hostPrice > 0 && !PlanningContext.isRegion(rootTypes.getNode(), record.getParameters());
            return new Start(
                    needsRepair
                            ? CurrentPlacement.repairHosts(
                                    record, RootTypes.separateOrigins(instance, record.getCurrentHostsList()))
                            : HostEvacuation.evacuateHosts(instance, decodeHosts(state.incumbent())),
                    hostPrice);
        }
        double hostPrice = hints.getRegion().getHostPrice();
        return computeObjective(hosts) <= objective || (hostPrice > 0 && !hasSearchedAllHosts(hints))
                ? new Start(hosts, hostPrice)
                : new Start(decodeHosts(state.incumbent()), 0);
    }

    private static List<PricedHost> decodeHosts(Solution solution) {
        return PricedHost.fromPlacement(PackingRecords.parseMessage(PlacementRecord.parser(), solution.content()));
    }

    private int computeObjective(List<PricedHost> hosts) {
        return PricedHost.computeObjective(hosts, instance.getHostSupply());
    }

    /** Implements {@link io.roundpack.search.SearchProblem#mergeStandaloneOutputs}. */
    public SearchState mergeOutputs(SearchState state, SearchHints hints, List<ByteString> outputs) {
        SortedMap<Integer, ShardOutput> bestOutputs = new TreeMap<>();
        long work = 0;
        for (ByteString bytes : outputs) {
            ShardOutput output = PackingRecords.parseMessage(ShardOutput.parser(), bytes);
            bestOutputs.merge(
                    output.getIndex(),
                    output,
                    BinaryOperator.minBy(Comparator.comparingInt(ShardOutput::getObjective)
                            .thenComparingDouble(ShardOutput::getEstimate)));
            work += output.getWork();
        }
        List<PricedHost> hosts = new ArrayList<>();
        bestOutputs.values().forEach(output -> hosts.addAll(PricedHost.fromRecord(output.getPlacement())));
        BitSet replacedItems = new BitSet();
        hosts.forEach(host -> host.items().forEach(replacedItems::set));
        Start start = selectStart(state, hints);
        start.hosts.stream()
                .filter(host -> !replacedItems.get(host.items().get(0)))
                .forEachOrdered(hosts::add);
        Solution solution = new Solution(
                computeObjective(hosts),
                PricedHost.toPlacement(
                                hosts,
                                instance.getItemCount(),
                                instance.getHostSupply().getTypeCount() > 1)
                        .toByteString());
        boolean hasStalled =
                computeObjective(start.hosts) - solution.objective() <= MAX_STALLED_GAIN_SHARE * solution.objective();
        int stalledRoundCount = hasStalled ? hints.getRegion().getStalledRoundCount() + 1 : 0;
        double hostPrice = start.hostPrice;
        if (hasSearchedAllHosts(hints)) {
            hostPrice =
                    HostPrices.selectNextPrice(rootTypes.getNode(), record, hostPrice, hasStalled, bestOutputs.size());
        }
        SearchHints next = hints.toBuilder()
                .setStalledWork(hints.getStalledWork() + work)
                .setRegion(hints.getRegion().toBuilder()
                        .setStalledRoundCount(stalledRoundCount)
                        .setHostPrice(hostPrice)
                        .setPlacement(PricedHost.toRecord(hosts))
                        .setElapsedWork(hints.getRegion().getElapsedWork()
                                + bestOutputs.values().iterator().next().getRoundWork()))
                .build();
        return new SearchState(
                solution.objective() < state.incumbent().objective() ? solution : state.incumbent(),
                state.lowerBound(),
                next.toByteString());
    }
}
