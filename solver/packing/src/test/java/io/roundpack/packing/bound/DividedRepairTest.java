package io.roundpack.packing.bound;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import io.roundpack.model.HostSupply;
import io.roundpack.model.HostType;
import io.roundpack.model.Instance;
import io.roundpack.packing.hints.DividedRepairRecord;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.ThresholdClaim;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DividedRepairTest {
    private static final int ITEM_COUNT = 13;

    /** The LP has had few iterations, so its prices have many counterexamples. */
    @Test
    void noPatternExceedsItsThresholdHoweverTheTreesAreDivided() {
        List<Pattern> counterexamples = new ArrayList<>();
        int continuedCount = 0;
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            PackingNode root = new RootTypes(createInstance(seed % 2 == 0, random)).getNode();
            Optional<DividedRepairRecord> start = startRepair(root, new SeededRandom(seed));
            if (start.isEmpty()) {
                continue;
            }
            DividedRepairRecord record = start.get();
            for (int round = 0; record.getOpenNodesCount() > 0; round++) {
                record = runRound(
                        root, record, 1 + random.nextInt(4), 20_000 + random.nextInt(400_000), counterexamples);
                continuedCount += round == 1 ? 1 : 0;
            }

            for (ThresholdClaim claim : record.getCut().getClaimsList()) {
                for (int hostType : claim.getHostTypesList()) {
                    assertThat(findMaxDualValue(root, hostType, record.getCut().getPricesList()))
                            .as("seed %d, host type %d", seed, hostType)
                            .isLessThanOrEqualTo(claim.getThreshold());
                }
            }
        }
        assertThat(counterexamples).hasSizeGreaterThan(1000);
        assertThat(continuedCount).isGreaterThan(50);
    }

    private static Instance createInstance(boolean hasHostTypes, Random random) {
        long[][] demands = IntStream.range(0, ITEM_COUNT)
                .mapToObj(item -> random.longs(2, 100, 450).toArray())
                .toArray(long[][]::new);
        List<HostType> types = List.of(
                new HostType(ImmutableLongArray.of(1000, 800), 0, 4),
                new HostType(ImmutableLongArray.of(700, 1000), 0, 4));
        return new Instance(
                new long[] {1000, 1000},
                demands,
                new int[ITEM_COUNT][0],
                hasHostTypes ? new HostSupply(types, List.of(), ImmutableIntArray.of(), 0) : HostSupply.IDENTICAL);
    }

    private static Optional<DividedRepairRecord> startRepair(PackingNode root, SeededRandom random) {
        WorkBudget budget = new WorkBudget(Long.MAX_VALUE);
        ColumnGeneration lp = new ColumnGeneration(root, WarmStart.createCold(root), random);
        lp.runIteration(0.1, 1, budget);
        return PriceProver.createProver(root, 1, random).startRepair(lp, Integer.MAX_VALUE, budget);
    }

    private static DividedRepairRecord runRound(
            PackingNode root, DividedRepairRecord record, int partCount, long work, List<Pattern> counterexamples) {
        return IntStream.range(0, partCount)
                .mapToObj(index -> new DividedRepair(root, record, partCount, counterexamples::add)
                        .repairPart(index, new WorkBudget(work)))
                .reduce(DividedRepair::combineParts)
                .orElseThrow();
    }

    private static long findMaxDualValue(PackingNode root, int hostType, List<Long> prices) {
        return IntStream.range(0, 1 << root.getTypeCount())
                .mapToObj(mask -> BitSet.valueOf(new long[] {mask}).stream().toArray())
                .filter(types -> root.isFeasible(Pattern.of(types).withHostType(hostType)))
                .mapToLong(types -> IntStream.of(types).mapToLong(prices::get).sum())
                .max()
                .orElseThrow();
    }
}
