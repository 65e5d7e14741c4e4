package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.testing.ForwardingProblem;
import io.roundpack.engine.testing.ForwardingTask;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.engine.testing.InProcessBackend.Faults;
import io.roundpack.model.HostSupply;
import io.roundpack.model.HostType;
import io.roundpack.model.IndexSet;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.packing.PackingProblem;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.records.packing.SolverParameters;
import io.roundpack.runtime.SolverCountTree;
import io.roundpack.runtime.SolverHostTrees;
import io.roundpack.search.BoundTree;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.CertificateSink;
import io.roundpack.search.SearchProblem;
import io.roundpack.search.SearchState;
import io.roundpack.search.SearchTask;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import io.roundpack.store.InMemoryRunStore;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.ledger.LedgerAudit;
import io.roundpack.verifier.ledger.ProofChecker;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Reaches the parts of the search for host types that the small instances of {@link ExactnessTest} seldom need. */
class HostTypeSearchTest {
    private static final int SLOT_COUNT = 3;

    /** Without the packing tree, a small instance may stay open. */
    private static final int MAX_OPEN_ROUND = 10;

    private static final int MAX_ROUND = 200;
    private static final long SMALL_BUDGET = 2_000_000;
    private static final long PLANTED_BUDGET = 100_000_000;
    private static final long CAPACITY = 1200;
    private static final int DIMENSION_COUNT = 3;
    private static final int PLANTED_TYPE_COUNT = 3;

    /** Every subtree of a bound tree then crosses several rounds. */
    private static final UnaryOperator<SearchProblem> WITHOUT_TREE_BUDGET = solver -> new ForwardingProblem(solver) {
        @Override
        public SearchTask createTask(SearchState state, long seed) {
            return new ForwardingTask(super.createTask(state, seed)) {
                @Override
                public long closeRoot(WorkBudget budget, CertificateSink certificates) {
                    return 0;
                }

                @Override
                public BoundTreeResult searchBoundTree(BoundTree tree, Subtree subtree, WorkBudget budget) {
                    return super.searchBoundTree(tree, subtree, budget.createSlice(0));
                }
            };
        }
    };

    /** No two items share a host, so the root is a leaf that a matching solves. */
    @Test
    void matchesSingleItemsToHosts() throws Exception {
        long nodeCount = 0;
        for (int seed = 0; seed < 400; seed++) {
            Random random = createRandom(seed);
            long[][] demands = Stream.generate(() -> new long[] {random.nextLong(31, 50), random.nextLong(50)})
                    .limit(random.nextInt(1, 9))
                    .toArray(long[][]::new);
            Instance instance = RandomSupplies.addHostSupply(new Instance(new long[] {60, 60}, demands), random);

            RoundReport last = solveAndVerify(
                    PackingRecords.toRecord(instance).toBuilder().setHeuristicsDisabled(true),
                    UnaryOperator.identity(),
                    MAX_ROUND,
                    SMALL_BUDGET);

            assertThat(List.of(last.incumbentObjective(), last.lowerBound()))
                    .as("seed %d", seed)
                    .containsOnly(BruteForce.computeOptimum(instance));
            nodeCount += last.mainNodeCount();
        }
        assertThat(nodeCount).isPositive();
    }

    @Test
    void countTreesNeverProveMoreThanBruteForce() throws Exception {
        long nodeCount = 0;
        for (int seed = 0; seed < 150; seed++) {
            Random random = createRandom(seed);
            InstanceFamily family = InstanceFamily.values()[seed % InstanceFamily.values().length];
            Instance instance = RandomSupplies.addHostSupply(family.generateInstance(random), random);

            RoundReport last =
                    solveAndVerify(disablePackingTree(instance), WITHOUT_TREE_BUDGET, MAX_OPEN_ROUND, SMALL_BUDGET);

            assertThat(BruteForce.computeOptimum(instance))
                    .as("seed %d", seed)
                    .isBetween(last.lowerBound(), last.incumbentObjective());
            nodeCount += last.boundNodeCount();
        }
        assertThat(nodeCount).isPositive();
    }

    @Test
    void provesAPlantedOptimumThatTheVolumeDoesNotShow() throws Exception {
        for (int seed = 0; seed < 6; seed++) {
            int hostCount = 30 + 4 * seed;
            Instance instance = plantOptimum(hostCount, createRandom(seed));

            RoundReport last = solveAndVerify(
                    disablePackingTree(instance),
                    seed % 2 == 0 ? UnaryOperator.identity() : WITHOUT_TREE_BUDGET,
                    MAX_ROUND,
                    PLANTED_BUDGET);

            assertThat(new PackingProblem(PackingRecords.toRecord(instance))
                            .createInitialState()
                            .state()
                            .lowerBound())
                    .isLessThan(hostCount);
            assertThat(List.of(last.incumbentObjective(), last.lowerBound()))
                    .as("seed %d", seed)
                    .containsOnly(hostCount);
        }
    }

    /**
     * Host type t holds t + 1 large items and no more, with room to spare. The planted hosts are all those of the higher
     * types and some of the lowest, so fewer cannot hold the large items. Small items fill part of the spare room.
     */
    static Instance plantOptimum(int hostCount, Random random) {
        int countPerType = hostCount / PLANTED_TYPE_COUNT;
        List<long[]> demands = new ArrayList<>();
        ImmutableIntArray.Builder restrictionByItem = ImmutableIntArray.builder();
        for (int host = 0; host < hostCount; host++) {
            int hostType = Math.max(1, PLANTED_TYPE_COUNT - host / countPerType);
            for (int item = 0; item <= hostType + 1; item++) {
                demands.add(
                        item == 0
                                ? random.longs(DIMENSION_COUNT, 10, 60).toArray()
                                : random.longs(DIMENSION_COUNT, 250, 270).toArray());
                restrictionByItem.add(random.nextInt(8) == 0 ? hostType : HostSupply.UNRESTRICTED);
            }
        }
        List<HostType> types = IntStream.rangeClosed(1, PLANTED_TYPE_COUNT)
                .mapToObj(hostType -> new HostType(
                        ImmutableLongArray.copyOf(Collections.nCopies(DIMENSION_COUNT, 250L * (hostType + 1) + 200)),
                        1,
                        hostType == 1 ? hostCount : countPerType))
                .toList();
        List<IndexSet> restrictions = IntStream.rangeClosed(1, PLANTED_TYPE_COUNT)
                .mapToObj(IndexSet::of)
                .toList();
        return new Instance(
                LongStream.generate(() -> CAPACITY).limit(DIMENSION_COUNT).toArray(),
                demands.toArray(long[][]::new),
                new int[demands.size()][0],
                new HostSupply(types, restrictions, restrictionByItem.build(), 0));
    }

    private static Random createRandom(int seed) {
        return new Random(new SplittableRandom(seed).nextLong());
    }

    private static ProblemRecord.Builder disablePackingTree(Instance instance) {
        return PackingRecords.toRecord(instance).toBuilder()
                .setParameters(SolverParameters.newBuilder().addDisabledKinds("packing_tree"));
    }

    static RoundReport solveAndVerify(
            ProblemRecord.Builder problem, UnaryOperator<SearchProblem> wrapper, int maxRound, long budget)
            throws Exception {
        SearchTaskFunction function =
                new SearchTaskFunction("test", definition -> wrapper.apply(PackingProblem.parse(definition)));
        InMemoryRunStore store = new InMemoryRunStore();
        RoundReport last = new InProcessBackend(function, SLOT_COUNT, Faults.NONE)
                .createDriver(store)
                .startRun(
                        new RunOptions(
                                problem.build().toByteString(),
                                1,
                                SLOT_COUNT,
                                PlanningOptions.DEFAULT.withBudgetRange(budget, budget)),
                        RunLimits.NONE.withMaxRound(maxRound),
                        report -> {})
                .lastRound();
        AuditedRun run = LedgerAudit.auditRun(store);
        ProofChecker checker =
                new ProofChecker(run.rules(), store, function::replayTask, SolverCountTree::new, SolverHostTrees::new);
        run.iterateProofTasks().forEachRemaining(checker::checkTask);
        return last;
    }
}
