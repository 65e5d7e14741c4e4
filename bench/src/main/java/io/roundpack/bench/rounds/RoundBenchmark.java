package io.roundpack.bench.rounds;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import io.roundpack.batch.BatchBackend;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.cluster.simulation.SimulatedCluster;
import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.RunDriver;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.testing.InterceptedBackend;
import io.roundpack.engine.testing.SyntheticProblem;
import io.roundpack.engine.testing.SyntheticTree;
import io.roundpack.search.CertificateSink;
import io.roundpack.search.OpenSubtree;
import io.roundpack.search.SearchProblem;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import io.roundpack.store.InMemoryRunStore;
import io.roundpack.store.RunStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command line of the round benchmark. */
@Command(
        name = "bench/rounds",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Runs the real driver and scheduler in virtual time. Durations are shown as p50/p99/maximum.")
public final class RoundBenchmark implements Callable<Integer> {
    private static final double UNITS_PER_HOUR = 3600.0 * WorkBudget.UNITS_PER_SECOND;

    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Option(names = "--hours", defaultValue = "20", description = "The duration of the sequential search.")
    private double hours;

    @Option(names = "--pricing-tree", paramLabel = "DIR", description = "Use the root's pricing tree of this run.")
    private @Nullable Path outputDirectory;

    @Option(names = "--bound-slack", defaultValue = "0", description = "Lower that tree's bound, to shrink it.")
    private int boundSlack;

    @Option(names = "--heuristic-slots", defaultValue = "0", description = "Whole-slot tasks beside that tree.")
    private int heuristicSlotCount;

    @Option(names = "--stalled-night", paramLabel = "FILE", description = "Plan heuristics for this open VBP night.")
    private @Nullable Path nightFile;

    @Option(names = "--pool-levels", defaultValue = "0", description = "Give that night a model of a pool tree.")
    private double poolLevelCount;

    @Option(names = "--solver-parameter", paramLabel = "NAME=VALUE", description = "For that night.")
    private final List<String> solverParameters = new ArrayList<>();

    @Option(names = "--cost-depth", defaultValue = "0", description = "Use a random-cost tree of this depth.")
    private int costDepth;

    @Option(names = "--children", defaultValue = "8")
    private int childCount;

    @Option(names = "--skew", defaultValue = "10000", description = "The size ratio of siblings.")
    private double skew;

    @Option(names = "--node-cost", defaultValue = "50", description = "In work units.")
    private long nodeCost;

    @Option(names = "--strategy", defaultValue = "BOUND_TREE", description = "${COMPLETION-CANDIDATES}")
    private SyntheticProblem.Strategy strategy = SyntheticProblem.Strategy.BOUND_TREE;

    @Option(names = "--disable-policy", split = ",", description = "${COMPLETION-CANDIDATES}")
    private final Set<PlanningOptions.Policy> disabledPolicies = EnumSet.noneOf(PlanningOptions.Policy.class);

    @Option(names = "--max-round-seconds", description = "Overrides the longest round.")
    private @Nullable Double maxRoundSeconds;

    @Option(names = "--frontier-limit", paramLabel = "BYTES")
    private long frontierByteLimit = PlanningOptions.DEFAULT_FRONTIER_BYTE_LIMIT;

    @Option(names = "--overhead-millis", defaultValue = "200", description = "Plan, merge and commit of one round.")
    private int overheadMillis;

    @Option(names = "--deadline-seconds", defaultValue = "1800")
    private int deadlineSeconds;

    @Option(names = "--seeds", defaultValue = "1", description = "The number of runs, each on its own tree.")
    private int seedCount;

    @Option(names = "--verbose", description = "Print every round.")
    private boolean verbose;

    /** A problem and the nodes that a sequential search of it visits, or 0 if every search visits the same. */
    private record Workload(SearchProblem problem, long sequentialNodeCount) {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new RoundBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        for (int seed = 1; seed <= seedCount; seed++) {
            measureRun(createWorkload(seed), seed);
        }
        return 0;
    }

    private Workload createWorkload(long seed) throws IOException {
        double totalUnits = hours * UNITS_PER_HOUR;
        if (nightFile != null) {
            return new Workload(new StalledNightProblem(nightFile, solverParameters, poolLevelCount), 0);
        }
        if (outputDirectory != null) {
            return new Workload(
                    new ScaledPricingProblem(outputDirectory, boundSlack, totalUnits, heuristicSlotCount), 0);
        }
        if (costDepth == 0) {
            SyntheticTree tree = new SyntheticTree.KnownSize(seed, (long) (totalUnits / nodeCost), childCount, skew);
            return new Workload(new SyntheticProblem(tree, nodeCost, strategy), 0);
        }
        SyntheticTree tree = new SyntheticTree.RandomCosts(seed, costDepth, childCount, 1000);
        SearchProblem sequential = new SyntheticProblem(tree, 1, SyntheticProblem.Strategy.MAIN_TREE);
        long nodeCount = sequential
                .createTask(sequential.createInitialState().state(), seed)
                .searchMainTree(
                        new OpenSubtree(Subtree.ROOT, 0), new WorkBudget(Long.MAX_VALUE), CertificateSink.DISCARD)
                .nodeCount();
        return new Workload(
                new SyntheticProblem(tree, (long) (totalUnits / nodeCount), SyntheticProblem.Strategy.MAIN_TREE),
                nodeCount);
    }

    private void measureRun(Workload workload, long seed) throws IOException, InterruptedException {
        SearchTaskFunction function = new SearchTaskFunction("benchmark", definition -> workload.problem());
        SimulatedCluster cluster = clusterOptions.createCluster(function, seed);
        List<Double> driverSeconds = new ArrayList<>();
        Stopwatch driverTime = Stopwatch.createUnstarted();
        BatchBackend backend = new InterceptedBackend(cluster, (delegate, job) -> {
            driverSeconds.add(RunSummary.toSeconds(driverTime.elapsed()));

            JobResult result = delegate.runJob(job);
            driverTime.reset().start();
            return result;
        });
        RunStore store = new InMemoryRunStore();
        RoundReport last = new RunDriver("benchmark", store, backend, function, cluster.getTicker())
                .startRun(
                        new RunOptions(ByteString.EMPTY, seed, clusterOptions.getSlotCount(), createPlanningOptions()),
                        RunLimits.NONE.withTimeLimit(Duration.ofSeconds(deadlineSeconds)),
                        report -> {
                            cluster.advanceTime(Duration.ofMillis(overheadMillis));
                            if (verbose) {
                                RunSummary.printRound(report);
                            }
                        })
                .lastRound();
        if (workload.sequentialNodeCount() > 0) {
            System.out.printf(
                    Locale.ROOT,
                    "%.2fx sequential nodes ",
                    (double) last.getNodeCount() / workload.sequentialNodeCount());
        }
        double usefulUnits = last.isOptimal()
                ? hours * UNITS_PER_HOUR
                : new CommittedRun(store)
                        .readReports(0).stream()
                                .mapToDouble(report -> (double) report.workUnits())
                                .sum();
        RunSummary.printRun(
                store, usefulUnits / clusterOptions.computeTotalSpeed() / WorkBudget.UNITS_PER_SECOND, driverSeconds);
    }

    private PlanningOptions createPlanningOptions() {
        PlanningOptions options = PlanningOptions.forLaunchCost(clusterOptions.getLaunchDelay())
                .withDisabledPolicies(disabledPolicies)
                .withFrontierByteLimit(frontierByteLimit);
        if (maxRoundSeconds == null) {
            return options;
        }
        long maxBudget = (long) (maxRoundSeconds * WorkBudget.UNITS_PER_SECOND);
        return options.withBudgetRange(Math.min(options.minBudget(), maxBudget), maxBudget);
    }
}
