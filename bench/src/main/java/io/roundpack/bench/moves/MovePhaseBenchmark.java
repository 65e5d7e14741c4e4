package io.roundpack.bench.moves;

import com.google.protobuf.ByteString;
import io.roundpack.migration.MigrationProblem;
import io.roundpack.migration.proto.MigrationState;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.migration.proto.RoundOutcome;
import io.roundpack.migration.shards.ShardFunction;
import io.roundpack.records.ledger.BlobReference;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.search.HeuristicTask;
import io.roundpack.search.Refinement;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.SearchState;
import io.roundpack.search.Solution;
import io.roundpack.search.WorkBudget;
import io.roundpack.store.BlobId;
import io.roundpack.store.DirectoryRunStore;
import io.roundpack.store.RunReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Counts work units, so its figures other than the CPU time are equal on every machine. */
@Command(
        name = "moves.MovePhaseBenchmark",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description =
                "Runs the migration phase again from the last incumbent of each stored run, without an engine or a deadline. Prints one CSV row for each run.")
public final class MovePhaseBenchmark implements Callable<Integer> {
    private static final String HEADER =
            "name,hosts,moves,bound,temporary_hosts,rounds,first_cost,work_seconds,path_seconds,cpu_seconds,outcomes,work_by_kind";

    @Parameters(arity = "1..*", paramLabel = "RUN_DIR")
    private List<Path> runDirectories = new ArrayList<>();

    @Option(names = "--workers", description = "The slots that the rounds are planned for.")
    private int slotCount = 26;

    @Option(names = "--threads", description = "The runs that are replayed at once, each on one thread.")
    private int threadCount = 4;

    @Option(names = "--seed")
    private long seed;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new MovePhaseBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws InterruptedException, ExecutionException {
        ExecutorService executor = Executors.newFixedThreadPool(threadCount);
        List<Future<String>> rows = runDirectories.stream()
                .map(directory -> executor.submit(() -> replayPhase(directory)))
                .toList();
        System.out.println(HEADER);
        for (Future<String> row : rows) {
            System.out.println(row.get());
        }
        return 0;
    }

    private String replayPhase(Path runDirectory) throws IOException {
        RunReader store = DirectoryRunStore.openReadOnly(runDirectory.resolve("store"));
        Manifest manifest = Manifest.parseFrom(
                store.readBlob(store.readCommit(store.countCommits() - 1).manifestId()));
        Refinement phase = MigrationProblem.parse(
                        RunSpec.parseFrom(readBlob(store, manifest.getSpec())).getProblem())
                .orElseThrow();
        Solution incumbent = new Solution(manifest.getIncumbentObjective(), readBlob(store, manifest.getIncumbent()));
        SearchState state = new SearchState(incumbent, manifest.getLowerBound(), ByteString.EMPTY);
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        Map<String, Long> workByKind = new TreeMap<>();
        long pathWork = 0;
        int roundCount = 0;
        for (List<HeuristicTask> tasks = planTasks(phase, state, 1);
                !tasks.isEmpty();
                tasks = planTasks(phase, state, roundCount + 1)) {
            roundCount++;
            List<ByteString> results = new ArrayList<>();
            long maxWork = 0;
            for (HeuristicTask task : tasks) {
                WorkBudget budget = new WorkBudget(task.budget());
                long taskSeed = (seed * 1000 + roundCount) * 1000 + results.size();
                results.add(
                        task.isStandalone()
                                ? new ShardFunction().runTask(task.input(), taskSeed, budget)
                                : phase.runTask(state, task.input(), taskSeed, budget));
                workByKind.merge(task.kind(), budget.getUsed(), Long::sum);
                maxWork = Math.max(maxWork, budget.getUsed());
            }
            pathWork += maxWork;
            results.removeIf(result -> result.isEmpty() && results.stream().anyMatch(other -> !other.isEmpty()));
            state = new SearchState(
                    incumbent,
                    state.lowerBound(),
                    phase.mergeResults(state, results).content());
        }
        long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
        return runDirectory.getFileName() + ","
                + formatRow(MigrationState.parseFrom(state.hints()), roundCount, workByKind, pathWork, cpuNanos);
    }

    private List<HeuristicTask> planTasks(Refinement phase, SearchState state, int round) {
        return phase.planRound(state, new RoundLimits(round, slotCount, 1, 1)).heuristics();
    }

    private static ByteString readBlob(RunReader store, BlobReference reference) throws IOException {
        return store.readBlob(new BlobId(reference.getSha256()));
    }

    /** {@code pathWork} is the sum of each round's longest task. */
    private static String formatRow(
            MigrationState state, int roundCount, Map<String, Long> workByKind, long pathWork, long cpuNanos) {
        PlanRecord plan = state.getPlans(0);
        StringJoiner outcomes = new StringJoiner(" ");
        for (RoundOutcome outcome : state.getOutcomesList()) {
            outcomes.add(outcome.getCost() + "/" + outcome.getBound());
        }
        StringJoiner kinds = new StringJoiner(" ");
        workByKind.forEach((kind, work) -> kinds.add(kind.replace("migration_", "") + "=" + formatSeconds(work)));
        return String.join(
                ",",
                List.of(
                        Integer.toString(plan.getHostCount()),
                        Integer.toString(plan.getMovesCount()),
                        Integer.toString(
                                state.getOutcomes(state.getOutcomesCount() - 1).getBound()),
                        Integer.toString(plan.getTemporaryHostCount()),
                        Integer.toString(roundCount),
                        Integer.toString(state.getOutcomes(0).getCost()),
                        formatSeconds(workByKind.values().stream()
                                .mapToLong(Long::longValue)
                                .sum()),
                        formatSeconds(pathWork),
                        formatSeconds(cpuNanos),
                        outcomes.toString(),
                        kinds.toString()));
    }

    private static String formatSeconds(long units) {
        return String.format(Locale.ROOT, "%.2f", (double) units / WorkBudget.UNITS_PER_SECOND);
    }
}
