package io.roundpack.packing.region;

import com.google.protobuf.ByteString;
import io.roundpack.model.HostSupply;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.packing.hints.RegionRecord;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.hints.ShardOutput;
import io.roundpack.packing.node.SeededRandom;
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
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** The driver's side of the search on shards: it partitions the placement for each round, and merges the new shards. */
public final class ShardTasks implements TaskKind {
    public static final String NAME = "shards";

    private final ProblemRecord record;
    private final Instance instance;

    /** @param instance that of {@code record} */
    public ShardTasks(ProblemRecord record, Instance instance) {
        this.record = record;
        this.instance = instance;
    }

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public long getMinBudget(PlanningContext context) {
        return ShardSizes.selectBudget(context);
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        List<PricedHost> hosts = selectPlacement(context.state(), context.hints());
        List<PricedHost> unpriced =
                hosts.stream().filter(host -> !host.isPriced()).toList();
        int itemCount = PricedHost.countItems(unpriced.isEmpty() ? hosts : unpriced);
        int shardCount = ShardSizes.countShards(context, itemCount, slotCount, round.getBudget());
        HostPartitioner partitioner =
                new HostPartitioner(instance, new SeededRandom(context.limits().round()));
        List<List<PricedHost>> shards = unpriced.isEmpty()
                ? partitioner.clusterHosts(hosts, shardCount)
                : partitioner.stratifyHosts(unpriced, shardCount);
        shards = shards.subList(0, Math.min(slotCount, shards.size()));
        List<SortedMap<Integer, HostQuotas.Quota>> quotas =
                HostQuotas.divideHosts(instance.getHostSupply(), hosts, shards);
        for (int index = 0; index < shards.size(); index++) {
            ByteString input = ShardInputs.createInput(record, instance, shards.get(index), quotas.get(index))
                    .setIndex(index)
                    .setRoundWork(round.getBudget())
                    .build()
                    .toByteString();
            for (int slot = index; slot < slotCount; slot += shards.size()) {
                round.addStandaloneTask(HeuristicTask.createStandalone(NAME, input, round.getBudget()));
            }
        }
    }

    /** Returns the placement of the hints, which has prices, unless the incumbent is better. */
    private List<PricedHost> selectPlacement(SearchState state, SearchHints hints) {
        List<PricedHost> hosts = PricedHost.fromRecord(hints.getRegion().getPlacement());
        return hosts.isEmpty() || computeObjective(hosts) > state.incumbent().objective()
                ? PricedHost.fromPlacement(PackingRecords.parseMessage(
                        PlacementRecord.parser(), state.incumbent().content()))
                : hosts;
    }

    private int computeObjective(List<PricedHost> hosts) {
        HostSupply supply = instance.getHostSupply();
        return supply.computeObjective(PricedHost.countByType(hosts, supply.getTypeCount()));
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
        selectPlacement(state, hints).stream()
                .filter(host -> !replacedItems.get(host.items().get(0)))
                .forEachOrdered(hosts::add);
        Solution solution = new Solution(
                computeObjective(hosts),
                PricedHost.toPlacement(
                                hosts,
                                instance.getItemCount(),
                                instance.getHostSupply().getTypeCount() > 1)
                        .toByteString());
        SearchHints next = hints.toBuilder()
                .setStalledWork(hints.getStalledWork() + work)
                .setRegion(RegionRecord.newBuilder()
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
