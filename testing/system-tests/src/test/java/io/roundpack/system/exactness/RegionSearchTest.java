package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.engine.testing.InProcessBackend.Faults;
import io.roundpack.model.HostSupply;
import io.roundpack.model.HostType;
import io.roundpack.model.IndexSet;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.packing.classes.ClassBoundTasks;
import io.roundpack.packing.waste.WasteBoundTasks;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.records.packing.SolverParameters;
import io.roundpack.runtime.TaskCode;
import io.roundpack.store.InMemoryRunStore;
import io.roundpack.verifier.ledger.LedgerAudit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the search on shards on small instances, with shards of a few items. The audit checks every committed placement. */
class RegionSearchTest {
    private static final int SLOT_COUNT = 4;
    private static final long CAPACITY = 1000;

    @Test
    void everyRoundIsFeasibleWhicheverShardsAreLost() throws Exception {
        int improvedCount = 0;
        for (int seed = 0; seed < 60; seed++) {
            Random random = new Random(new SplittableRandom(seed).nextLong());
            InstanceFamily family = InstanceFamily.values()[seed % InstanceFamily.values().length];
            Instance instance = RandomSupplies.addHostSupply(family.generateInstance(random), random);

            List<RoundReport> rounds = runRounds(
                    instance,
                    configureRegion(1 + seed % 4),
                    3_000_000,
                    new InMemoryRunStore(),
                    4,
                    new Faults(seed, 0, 0.3, 0));

            RoundReport last = rounds.get(rounds.size() - 1);
            assertThat(BruteForce.computeOptimum(instance))
                    .as("seed %d", seed)
                    .isBetween(last.lowerBound(), last.incumbentObjective());
            improvedCount += last.incumbentObjective() < rounds.get(0).incumbentObjective() ? 1 : 0;
        }
        assertThat(improvedCount).isPositive();
    }

    @Test
    void laterRoundsGainWhatNoSingleShardCan() throws Exception {
        List<RoundReport> rounds = runRounds(
                createMeasuredInstance(), configureRegion(50), 40_000_000, new InMemoryRunStore(), 8, Faults.NONE);

        assertThat(rounds.get(1).incumbentObjective()).isLessThan(rounds.get(0).incumbentObjective());
        assertThat(rounds.get(rounds.size() - 1).incumbentObjective())
                .isLessThan(rounds.get(1).incumbentObjective());
    }

    /** The current hosts have four items each. First fit needs far fewer, but would move nearly every item. */
    @Test
    void incumbentStaysNearTheCurrentHostsAlthoughShardsAreLost() throws Exception {
        Random random = new Random(1);
        int itemCount = 1200;
        long[][] demands = IntStream.range(0, itemCount)
                .mapToObj(item -> random.longs(3, 50, 300).toArray())
                .toArray(long[][]::new);
        ProblemRecord.Builder problem =
                PackingRecords.toRecord(new Instance(new long[] {CAPACITY, CAPACITY, CAPACITY}, demands)).toBuilder();
        IntStream.range(0, itemCount).forEach(item -> problem.addCurrentHosts(item / 4));
        InMemoryRunStore store = new InMemoryRunStore();

        List<RoundReport> rounds = runRounds(
                problem.setParameters(configureRegion(300)
                        .addDisabledKinds(ClassBoundTasks.NAME)
                        .addDisabledKinds(WasteBoundTasks.NAME)),
                150_000_000,
                store,
                4,
                new Faults(1, 0, 0.3, 0));

        int[] hosts =
                PackingRecords.toHosts(new CommittedRun(store).readIncumbent(4).content());
        long pairCount = IntStream.range(0, itemCount / 2)
                .filter(pair -> hosts[2 * pair] == hosts[2 * pair + 1])
                .count();
        assertThat(rounds.get(0).incumbentObjective()).isBetween(itemCount / 4, itemCount / 4 + 5);
        assertThat(rounds.get(4).incumbentObjective()).isLessThan(rounds.get(0).incumbentObjective());
        assertThat(pairCount)
                .as("the pairs of one current host that still share a host")
                .isGreaterThan(itemCount / 2 / 5);
    }

    /** The current hosts are at about 70% load. A placement that ignores them keeps hardly any two neighbors together. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "region with many items on a host, true, 2400, 24, 50",
        "night below a region, false, 1200, 4, 300",
    })
    void incumbentStaysNearTheCurrentHosts(
            String description, boolean isRegion, int itemCount, int itemsPerHost, int maxDemand) throws Exception {
        Random random = new Random(1);
        long[][] demands = IntStream.range(0, itemCount)
                .mapToObj(item -> random.longs(3, maxDemand / 6, maxDemand).toArray())
                .toArray(long[][]::new);
        ProblemRecord.Builder problem =
                PackingRecords.toRecord(new Instance(new long[] {CAPACITY, CAPACITY, CAPACITY}, demands)).toBuilder();
        int hostCount = itemCount / itemsPerHost;
        IntStream.range(0, itemCount).forEach(item -> problem.addCurrentHosts(item % hostCount));
        SolverParameters.Builder parameters = isRegion
                ? configureRegion(300).addDisabledKinds(ClassBoundTasks.NAME).addDisabledKinds(WasteBoundTasks.NAME)
                : SolverParameters.newBuilder().setMinShardedItemCount(1).setMinShardItemCount(300);
        InMemoryRunStore store = new InMemoryRunStore();

        List<RoundReport> rounds =
                runRounds(problem.setParameters(parameters), 100_000L * itemCount, store, 1, Faults.NONE);

        int[] hosts =
                PackingRecords.toHosts(new CommittedRun(store).readIncumbent(1).content());
        long pairCount = IntStream.range(hostCount, itemCount)
                .filter(item -> hosts[item] == hosts[item - hostCount])
                .count();
        assertThat(rounds.get(1).incumbentObjective()).isLessThan(hostCount * 4 / 5);
        assertThat(pairCount)
                .as("the consecutive items of one current host that still share a host")
                .isGreaterThan((itemCount - hostCount) / 5);
    }

    /** Each of 1,100 sizes has four items, and each current host has four items that fit it. */
    @Test
    void regionStartsWithEqualItemsOnTheirOwnHosts() throws Exception {
        int hostCount = 1100;
        List<long[]> demands = new ArrayList<>();
        IntStream.range(0, 4 * hostCount)
                .forEach(item -> demands.add(new long[] {1 + item % 100, 1 + item % hostCount / 100}));
        Collections.shuffle(demands, new Random(1));
        ProblemRecord.Builder problem =
                PackingRecords.toRecord(new Instance(new long[] {CAPACITY, CAPACITY}, demands.toArray(long[][]::new)))
                        .toBuilder();
        IntStream.range(0, 4 * hostCount).forEach(item -> problem.addCurrentHosts(item % hostCount));
        InMemoryRunStore store = new InMemoryRunStore();

        runRounds(problem.setParameters(configureRegion(300)), 1_000_000, store, 0, Faults.NONE);

        int[] hosts =
                PackingRecords.toHosts(new CommittedRun(store).readIncumbent(0).content());
        assertThat(IntStream.range(hostCount, hosts.length)
                        .filter(item -> hosts[item] != hosts[item - hostCount])
                        .count())
                .as("the consecutive items of one current host that no longer share a host")
                .isZero();
    }

    @Test
    void shardsSaveHostsWhereEveryHostIsATypeOfItsOwn() throws Exception {
        int improvedCount = 0;
        for (int seed = 0; seed < 12; seed++) {
            List<RoundReport> rounds = runRounds(
                    createInstanceWithAllowedHosts(new Random(seed)),
                    configureRegion(150),
                    20_000_000,
                    new InMemoryRunStore(),
                    2,
                    Faults.NONE);

            improvedCount += rounds.get(rounds.size() - 1).incumbentObjective()
                            < rounds.get(0).incumbentObjective()
                    ? 1
                    : 0;
        }
        assertThat(improvedCount).isGreaterThan(9);
    }

    @Test
    void duplicatesAndANewDriverLeaveTheDigestsEqual() throws Exception {
        Instance instance = createMeasuredInstance();
        List<RoundReport> clean =
                runRounds(instance, configureRegion(50), 20_000_000, new InMemoryRunStore(), 3, Faults.NONE);

        InMemoryRunStore store = new InMemoryRunStore();
        runRounds(instance, configureRegion(50), 20_000_000, store, 2, new Faults(1, 0.5, 0, 0));
        List<RoundReport> resumed = runRounds(instance, configureRegion(50), 20_000_000, store, 3, Faults.NONE);

        assertThat(resumed.get(resumed.size() - 1).stateDigest())
                .isEqualTo(clean.get(3).stateDigest());
    }

    @Test
    void searchOnTheWholeInstanceContinuesFromTheShardsAndProvesTheOptimum() throws Exception {
        int continuedCount = 0;
        for (int seed = 0; seed < 40; seed++) {
            Random random = new Random(new SplittableRandom(seed).nextLong());
            InstanceFamily family = InstanceFamily.values()[seed % InstanceFamily.values().length];
            Instance instance = RandomSupplies.addHostSupply(family.generateInstance(random), random);

            List<RoundReport> rounds = runRounds(
                    instance,
                    SolverParameters.newBuilder().setMinShardedItemCount(1).setMinShardItemCount(3),
                    3_000_000,
                    new InMemoryRunStore(),
                    200,
                    Faults.NONE);

            RoundReport last = rounds.get(rounds.size() - 1);
            assertThat(List.of(last.incumbentObjective(), last.lowerBound()))
                    .as("seed %d", seed)
                    .containsOnly(BruteForce.computeOptimum(instance));
            continuedCount += last.round() > 2 ? 1 : 0;
        }
        assertThat(continuedCount).isPositive();
    }

    /** Without the class bound, nothing proves that three items of 600 need three hosts. */
    @Test
    void regionThatNoLongerGainsStops() throws Exception {
        List<RoundReport> rounds = runRounds(
                new Instance(new long[] {CAPACITY}, new long[][] {{600}, {600}, {600}}),
                configureRegion(1).addDisabledKinds(ClassBoundTasks.NAME),
                100_000,
                new InMemoryRunStore(),
                1000,
                Faults.NONE);

        assertThat(rounds).hasSizeBetween(100, 110);
    }

    /** Each host has four items. The last item fills a host and has no current one, like the standby of a tolerated failure. */
    @Test
    void regionStartsFromFirstFitIfItsCurrentPlacementNeedsAnAddedHost() throws Exception {
        Random random = new Random(1);
        int hostCount = 300;
        long[] capacities = {CAPACITY, CAPACITY, CAPACITY};
        long[][] demands = IntStream.rangeClosed(0, 4 * hostCount)
                .mapToObj(
                        item -> item < 4 * hostCount ? random.longs(3, 50, 200).toArray() : capacities)
                .toArray(long[][]::new);
        HostSupply supply = new HostSupply(
                List.of(new HostType(ImmutableLongArray.copyOf(capacities), 0, hostCount)),
                List.of(),
                ImmutableIntArray.of(),
                0);
        ProblemRecord.Builder problem =
                PackingRecords.toRecord(new Instance(capacities, demands, new int[demands.length][0], supply))
                        .toBuilder();
        IntStream.range(0, 4 * hostCount).forEach(item -> problem.addCurrentHosts(item / 4));
        IntStream.range(0, hostCount).forEach(host -> problem.addCurrentHostTypes(1));

        List<RoundReport> rounds = runRounds(
                problem.addCurrentHosts(-1).setParameters(configureRegion(300)),
                10_000_000,
                new InMemoryRunStore(),
                1,
                new Faults(1, 0, 0, 0));

        assertThat(rounds.get(0).incumbentObjective()).isLessThan(hostCount * 2 / 3);
    }

    private static SolverParameters.Builder configureRegion(int shardItemCount) {
        return SolverParameters.newBuilder().setMinRegionItemCount(1).setMinShardItemCount(shardItemCount);
    }

    /** The hosts have two sizes, and every tenth stays on. Every fifth item has its own list of about 12 hosts. */
    private static Instance createInstanceWithAllowedHosts(Random random) {
        Instance measured = createMeasuredInstance();
        int itemCount = measured.getItemCount();
        int hostCount = 150;
        List<HostType> types = IntStream.range(0, hostCount)
                .mapToObj(host -> new HostType(
                        ImmutableLongArray.of(CAPACITY, CAPACITY, host % 3 == 0 ? CAPACITY - 100 : CAPACITY),
                        random.nextInt(10) == 0 ? 1 : 0,
                        1))
                .toList();
        List<IndexSet> restrictions = IntStream.range(0, itemCount / 5)
                .mapToObj(index -> IndexSet.copyOf(random.ints(12, 1, hostCount + 1)))
                .toList();
        return new Instance(
                measured.copyCapacities(),
                IntStream.range(0, itemCount).mapToObj(measured::copyDemands).toArray(long[][]::new),
                IntStream.range(0, itemCount)
                        .mapToObj(measured::copyConflictGroups)
                        .toArray(int[][]::new),
                new HostSupply(
                        types,
                        restrictions,
                        ImmutableIntArray.copyOf(
                                IntStream.range(0, itemCount).map(item -> item % 5 == 0 ? 1 + item / 5 : 0)),
                        0));
    }

    /** Every fourth item is in a conflict group of five. */
    private static Instance createMeasuredInstance() {
        Random random = new Random(1);
        int itemCount = 300;
        return new Instance(
                new long[] {CAPACITY, CAPACITY, CAPACITY},
                IntStream.range(0, itemCount)
                        .mapToObj(item -> random.longs(3, 50, 550).toArray())
                        .toArray(long[][]::new),
                IntStream.range(0, itemCount)
                        .mapToObj(item -> item % 4 == 0 ? new int[] {item / 20} : new int[0])
                        .toArray(int[][]::new));
    }

    private static List<RoundReport> runRounds(
            Instance instance,
            SolverParameters.Builder parameters,
            long budget,
            InMemoryRunStore store,
            int maxRound,
            Faults faults)
            throws Exception {
        return runRounds(
                PackingRecords.toRecord(instance).toBuilder().setParameters(parameters),
                budget,
                store,
                maxRound,
                faults);
    }

    private static List<RoundReport> runRounds(
            ProblemRecord.Builder problem, long budget, InMemoryRunStore store, int maxRound, Faults faults)
            throws Exception {
        SearchTaskFunction function = TaskCode.createTaskFunction();
        List<RoundReport> rounds = new ArrayList<>();
        new InProcessBackend(function, SLOT_COUNT, faults)
                .createDriver(store)
                .startRun(
                        new RunOptions(
                                problem.build().toByteString(),
                                1,
                                SLOT_COUNT,
                                PlanningOptions.DEFAULT.withBudgetRange(budget, budget)),
                        RunLimits.NONE.withMaxRound(maxRound),
                        rounds::add);
        LedgerAudit.auditRun(store);
        return rounds;
    }
}
