package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.roundpack.engine.RunOutcome;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.packing.PackingProblem;
import io.roundpack.runtime.SolverCountTree;
import io.roundpack.runtime.SolverHostTrees;
import io.roundpack.search.SearchState;
import io.roundpack.store.InMemoryRunStore;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.ledger.LedgerAudit;
import io.roundpack.verifier.ledger.ProofChecker;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares whole runs with brute force, and re-proves each with the verifier. */
class ExactnessTest {
    /** Instances for each family and mode. Raise it with -Droundpack.exactness.seeds=N. */
    private static final int SEED_COUNT = Integer.getInteger("roundpack.exactness.seeds", 100);

    static Stream<Arguments> listCombinations() {
        return Lists.cartesianProduct(List.of(InstanceFamily.values()), List.of(SolverMode.values())).stream()
                .map(combination -> Arguments.of(combination.toArray()));
    }

    @ParameterizedTest
    @MethodSource("listCombinations")
    void provesTheOptimumThatBruteForceFinds(InstanceFamily family, SolverMode mode) {
        checkRuns(family, mode, family::generateInstance);
    }

    @ParameterizedTest
    @MethodSource("listHostTypeCombinations")
    void provesTheOptimumForHostTypes(InstanceFamily family, SolverMode mode) {
        checkRuns(family, mode, random -> RandomSupplies.addHostSupply(family.generateInstance(random), random));
    }

    /** Pools, count trees at nodes and deferred pricing trees need identical hosts. */
    static Stream<Arguments> listHostTypeCombinations() {
        return listCombinations()
                .filter(arguments -> !Set.of(
                                SolverMode.POOL_TREE, SolverMode.COUNT_BRANCHING, SolverMode.DEFERRED_PRICING)
                        .contains(arguments.get()[1]));
    }

    private static void checkRuns(InstanceFamily family, SolverMode mode, Function<Random, Instance> generator) {
        // Heuristic rounds use their whole budgets, which makes those runs ten times as slow.
        IntStream.range(0, mode.usesHeuristics() ? SEED_COUNT / 10 : SEED_COUNT)
                .parallel()
                .forEach(seed -> {
                    // Random's first outputs are correlated for consecutive seeds, so the seed is mixed first.
                    Random random = new Random(
                            new SplittableRandom(seed).nextLong() + mode.name().hashCode());
                    try {
                        checkRun(generateInstance(generator, random), mode, random);
                    } catch (Exception | AssertionError e) {
                        throw new AssertionError(family + ", " + mode + ", seed " + seed + ": " + e, e);
                    }
                });
    }

    /** Prefers instances that round 0 leaves open, since the others exercise no search. */
    private static Instance generateInstance(Function<Random, Instance> generator, Random random) {
        while (true) {
            Instance instance = generator.apply(random);
            SearchState initial = new PackingProblem(PackingRecords.toRecord(instance))
                    .createInitialState()
                    .state();
            if (initial.lowerBound() < initial.incumbent().objective() || random.nextInt(20) == 0) {
                return instance;
            }
        }
    }

    private static void checkRun(Instance instance, SolverMode mode, Random random) throws Exception {
        int optimum = BruteForce.computeOptimum(instance);
        InMemoryRunStore store = new InMemoryRunStore();

        RunOutcome outcome = mode.solveInstance(instance, random, store);

        assertThat(outcome.lastRound().incumbentObjective())
                .as("hosts of %s", outcome)
                .isEqualTo(optimum);
        assertThat(outcome.lastRound().lowerBound())
                .as("lower bound of %s", outcome)
                .isEqualTo(optimum);
        AuditedRun run = LedgerAudit.auditRun(store);
        assertThat(run.manifests())
                .extracting(manifest -> manifest.getLowerBound())
                .isSorted();
        ProofChecker checker = new ProofChecker(
                run.rules(), store, mode.createTaskFunction()::replayTask, SolverCountTree::new, SolverHostTrees::new);
        run.iterateProofTasks().forEachRemaining(checker::checkTask);
    }
}
