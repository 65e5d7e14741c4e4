package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.engine.RoundReport;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.engine.testing.InProcessBackend.Faults;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.packing.PackingProblem;
import io.roundpack.packing.classes.ClassBoundTasks;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.records.packing.SolverParameters;
import io.roundpack.runtime.SolverCountTree;
import io.roundpack.runtime.SolverHostTrees;
import io.roundpack.runtime.TaskCode;
import io.roundpack.store.InMemoryRunStore;
import io.roundpack.system.harness.ProcessHarness;
import io.roundpack.system.harness.RunOutput;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.ledger.LedgerAudit;
import io.roundpack.verifier.ledger.ProofChecker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Treats small instances as regions, and has the verifier prove each bound from their item classes or their outliers. */
class ClassBoundTest {
    private static final int SLOT_COUNT = 8;
    private static final long CAPACITY = 100_000;

    @Test
    void neverProvesMoreThanBruteForce() throws Exception {
        int raisedCount = 0;
        for (int seed = 0; seed < 100; seed++) {
            Random random = createRandom(seed);
            Instance identical =
                    InstanceFamily.values()[seed % InstanceFamily.values().length].generateInstance(random);
            Instance instance = random.nextBoolean() ? identical : RandomSupplies.addHostSupply(identical, random);

            RoundReport last = solveAndVerify(instance, 4, 3_000_000);

            assertThat(BruteForce.computeOptimum(instance))
                    .as("seed %d", seed)
                    .isBetween(last.lowerBound(), last.incumbentObjective());
            raisedCount += last.lowerBound() > computeInitialBound(instance) ? 1 : 0;
        }
        assertThat(raisedCount).isGreaterThan(2);
    }

    @Test
    void provesAPlantedOptimumOfDistinctItems() throws Exception {
        int hostCount = 400;
        Instance instance = plantPairs(hostCount, createRandom(1));

        assertThat(computeInitialBound(instance)).isLessThan(hostCount);
        assertThat(solveAndVerify(instance, 6, 100_000_000).lowerBound()).isEqualTo(hostCount);
    }

    /** With this budget, the opening has 100 classes. */
    @Test
    void laterRoundsRefineTheClassesAndRaiseTheBoundDespiteLostTasks() throws Exception {
        Random random = createRandom(3);
        Instance instance = new Instance(
                new long[] {CAPACITY, CAPACITY},
                IntStream.range(0, 1000)
                        .mapToObj(item -> random.longs(2, 34_000, 66_000).toArray())
                        .toArray(long[][]::new));

        int openingBound = solveAndVerify(instance, 2, 30_000_000).lowerBound();
        // The backend compares the outputs of each duplicated task.
        Faults faults = new Faults(1, 0.3, 0.1, 0);

        assertThat(solveAndVerify(instance, 10, 30_000_000, faults).lowerBound())
                .isGreaterThan(openingBound);
    }

    @Test
    void provesAPlantedOptimumOnHostTypesWithRestrictions() throws Exception {
        int hostCount = 150;
        Instance instance = HostTypeSearchTest.plantOptimum(hostCount, createRandom(2));

        assertThat(computeInitialBound(instance)).isLessThan(hostCount);
        assertThat(solveAndVerify(instance, 8, 100_000_000).lowerBound()).isEqualTo(hostCount);
    }

    /** Nothing fits beside an outlier, and the other items fill their hosts in pairs. */
    @Test
    void outliersAloneProveAPlantedOptimumDespiteLostTasks() throws Exception {
        Random random = createRandom(4);
        int outlierCount = 100;
        int pairCount = 500;
        List<long[]> demands = new ArrayList<>();
        for (int outlier = 0; outlier < outlierCount; outlier++) {
            demands.add(new long[] {random.nextLong(10_000, 30_000), random.nextLong(96_000, CAPACITY)});
        }
        for (int pair = 0; pair < pairCount; pair++) {
            long demand = random.nextLong(30_000, 70_000);
            demands.add(new long[] {demand, random.nextLong(5000, 40_000)});
            demands.add(new long[] {CAPACITY - demand, random.nextLong(5000, 40_000)});
        }
        Instance instance = new Instance(new long[] {CAPACITY, CAPACITY}, demands.toArray(long[][]::new));

        RoundReport last = solveAndVerify(instance, 10, 30_000_000, new Faults(1, 0.3, 0.03, 0), ClassBoundTasks.NAME);

        assertThat(computeInitialBound(instance)).isLessThan(pairCount + outlierCount / 2);
        assertThat(last.lowerBound()).isEqualTo(pairCount + outlierCount);
    }

    /** A host of 100 holds two of these VMs, and one of 130 holds three. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bothCheckersAcceptTheFilesOfAClassBound(boolean hasHostTypes, @TempDir Path directory) throws IOException {
        Path vms = Files.writeString(
                directory.resolve("vms.csv"),
                IntStream.range(0, 60)
                        .mapToObj(vm -> "vm" + vm + "," + (35 + vm / 10.0) + ",g" + vm % 30 + "\n")
                        .collect(Collectors.joining("", "name,cpu,anti_affinity_group\n", "")));
        Path hosts = Files.writeString(
                directory.resolve("hosts.csv"),
                IntStream.range(0, 40)
                        .mapToObj(host -> "host" + host + "," + (hasHostTypes && host < 10 ? 130 : 100) + "\n")
                        .collect(Collectors.joining("", "name,cpu\n", "")));

        assertCheckersAcceptBound(vms, hosts, hasHostTypes ? 25 : 30, directory);
    }

    private static void assertCheckersAcceptBound(Path vms, Path hosts, int optimum, Path directory)
            throws IOException {
        Path output = directory.resolve("run");
        try (ProcessHarness harness = new ProcessHarness(directory)) {
            harness.runCommand(
                    "solve",
                    List.of(vms, "--hosts", hosts, "--output", output, "--workers=2", "--max-rounds=6"),
                    "--solver-parameter=min_region_item_count=1");

            assertThat(new RunOutput(output).readResult().get("lower_bound").asInt())
                    .isEqualTo(optimum);
            harness.runCommand("verify", "--full", output);
            assertThat(harness.startStandaloneChecker(output).expectExit(0).readStdout())
                    .contains("At least " + optimum + " hosts are needed");
        }
    }

    /** Most of the 100 hosts are types of their own, and no host holds three of the 150 VMs. */
    @Test
    void bothCheckersAcceptABoundThatIgnoresManyListsOfAllowedHosts(@TempDir Path directory) throws IOException {
        Path vms = Files.writeString(
                directory.resolve("vms.csv"),
                IntStream.range(0, 150)
                        .mapToObj(vm -> "vm" + vm + "," + (35 + vm / 100.0) + ","
                                + (vm < 70 ? "host" + vm + ";host" + (vm + 1) : "") + "\n")
                        .collect(Collectors.joining("", "name,cpu,allowed_hosts\n", "")));
        Path hosts = Files.writeString(
                directory.resolve("hosts.csv"),
                IntStream.range(0, 100)
                        .mapToObj(host -> "host" + host + ",100\n")
                        .collect(Collectors.joining("", "name,cpu\n", "")));

        assertCheckersAcceptBound(vms, hosts, 75, directory);
    }

    /**
     * In two of three planted hosts, a large item and a small one nearly fill the first dimension. The others hold two medium
     * items, which fit beside no large one. No host holds three items, so the planted placement is optimal.
     */
    private static Instance plantPairs(int hostCount, Random random) {
        List<long[]> demands = new ArrayList<>();
        for (int host = 0; host < hostCount; host++) {
            long large = host % 3 == 0 ? random.nextLong(45_000, 47_000) : random.nextLong(56_000, 66_000);
            demands.add(new long[] {large, random.nextLong(CAPACITY / 2)});
            demands.add(new long[] {
                host % 3 == 0 ? large : CAPACITY - large - random.nextLong(100), random.nextLong(CAPACITY / 2)
            });
        }
        return new Instance(new long[] {CAPACITY, CAPACITY}, demands.toArray(long[][]::new));
    }

    private static Random createRandom(int seed) {
        return new Random(new SplittableRandom(seed).nextLong());
    }

    private static int computeInitialBound(Instance instance) {
        return new PackingProblem(PackingRecords.toRecord(instance))
                .createInitialState()
                .state()
                .lowerBound();
    }

    private static RoundReport solveAndVerify(Instance instance, int maxRound, long budget) throws Exception {
        return solveAndVerify(instance, maxRound, budget, Faults.NONE);
    }

    private static RoundReport solveAndVerify(
            Instance instance, int maxRound, long budget, Faults faults, String... disabledKinds) throws Exception {
        SearchTaskFunction function = TaskCode.createTaskFunction();
        InMemoryRunStore store = new InMemoryRunStore();
        ProblemRecord problem = PackingRecords.toRecord(instance).toBuilder()
                .setParameters(SolverParameters.newBuilder()
                        .setMinRegionItemCount(1)
                        .addAllDisabledKinds(List.of(disabledKinds)))
                .build();
        RoundReport last = new InProcessBackend(function, SLOT_COUNT, faults)
                .createDriver(store)
                .startRun(
                        new RunOptions(
                                problem.toByteString(),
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
