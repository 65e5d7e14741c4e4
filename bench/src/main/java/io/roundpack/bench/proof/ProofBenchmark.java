package io.roundpack.bench.proof;

import com.google.common.base.Stopwatch;
import com.google.common.net.HostAndPort;
import io.grpc.Deadline;
import io.roundpack.cli.ClusterOptions;
import io.roundpack.cli.node.MasterCommand;
import io.roundpack.cli.node.WorkerCommand;
import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.model.ObjectiveUnit;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RoundLog;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.runtime.TaskCode;
import io.roundpack.search.BoundTree;
import io.roundpack.search.SearchTask;
import io.roundpack.search.Step;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.client.RunFollower;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.service.proto.RunMetadata;
import io.roundpack.service.proto.RunStatus;
import io.roundpack.store.DirectoryRunStore;
import io.roundpack.store.RunStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands of bench/proof. */
@Command(
        name = "bench/proof",
        description = "Searches one root pricing tree on a cluster. Its master and worker also serve ordinary runs.",
        mixinStandardHelpOptions = true,
        scope = CommandLine.ScopeType.INHERIT)
public final class ProofBenchmark {
    private static final long SAMPLE_WORK_UNITS = WorkBudget.UNITS_PER_SECOND / 20;

    /** Selects the tree. */
    static final class TreeSource {
        @Parameters(paramLabel = "DIR", description = "A run of the instance. Its last root tree is the default.")
        private Path outputDirectory = Path.of("");

        @Option(names = "--certificate", paramLabel = "FILE", description = "A serialized BoundCertificate.")
        private @Nullable Path certificateFile;

        ProblemRecord readDefinition() throws IOException {
            return certificateFile == null
                    ? RootProofProblem.readDefinition(outputDirectory, 0)
                    : RootProofProblem.readDefinition(
                            outputDirectory, BoundCertificate.parseFrom(Files.readAllBytes(certificateFile)));
        }
    }

    private ProofBenchmark() {}

    public static void main(String[] arguments) {
        SearchTaskFunction function = new SearchTaskFunction(TaskCode.getVersion(), RootProofProblem::parseProblem);
        System.exit(new CommandLine(new ProofBenchmark())
                .addSubcommand(new MasterCommand(function))
                .addSubcommand(new WorkerCommand(function))
                .registerConverter(HostAndPort.class, HostAndPort::fromString)
                .execute(arguments));
    }

    @Command(name = "run", description = "Search the tree on a cluster, and write rounds.jsonl for bench/scaling.")
    void runOnCluster(
            @Mixin TreeSource source,
            @Mixin ClusterOptions cluster,
            @Option(names = "--output", required = true, paramLabel = "DIR") Path outputPath,
            @Option(names = "--workers", required = true, paramLabel = "N") int workerCount,
            @Option(names = "--deadline", defaultValue = "1800", paramLabel = "SECONDS") int deadlineSeconds)
            throws IOException {
        RunOptions options =
                new RunOptions(source.readDefinition().toByteString(), 0, workerCount, PlanningOptions.DEFAULT);
        RunDefinition definition = RunDefinition.newBuilder()
                .setRunId("proof-" + System.currentTimeMillis())
                .setSpec(options.toSpec(TaskCode.getVersion()))
                .build();
        // The ledger audit rejects the placeholder incumbent, so this is no OutputDirectory, which shows only audited
        // rounds.
        RunStore store = DirectoryRunStore.open(outputPath.resolve(OutputDirectory.STORE_NAME));
        try (ClusterClient client = cluster.getCluster().openClient()) {
            client.submitRun(
                    definition,
                    Deadline.after(deadlineSeconds, TimeUnit.SECONDS),
                    RunMetadata.newBuilder().setMaxRound(Integer.MAX_VALUE).build());
            RunFollower follower = new RunFollower(client, definition.getRunId(), store, () -> {});
            RunStatus status;
            do {
                status = follower.copyNewCommits();
            } while (!status.hasStop());
            Files.writeString(
                    outputPath.resolve(RoundLog.FILE_NAME),
                    RoundLog.formatLines(new CommittedRun(store).readReports(0), ObjectiveUnit.HOSTS));
            System.out.println(status.getStop().getReason());
        }
    }

    @Command(name = "alone", description = "Print the work units and the nodes per second of a sequential search.")
    void measureSequentialRate(
            @Mixin TreeSource source, @Option(names = "--seconds", defaultValue = "15", paramLabel = "N") int seconds)
            throws IOException {
        RootProofProblem problem = new RootProofProblem(source.readDefinition(), 0);
        // The first pass only lets the JVM compile the search.
        sampleTree(problem, seconds / 2);
        System.out.println(sampleTree(problem, seconds));
    }

    /** Searches the start of random children of the root, depth-first and without the engine. */
    private static String sampleTree(RootProofProblem problem, int seconds) {
        BoundTree tree = problem.getTree();
        SearchTask task = problem.createPackingTask();
        Step firstChild = tree.rootChildren().path().get(0);
        SplittableRandom random = new SplittableRandom(0);
        WorkBudget total = new WorkBudget(Long.MAX_VALUE);
        long nodeCount = 0;
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (stopwatch.elapsed().toSeconds() < Math.max(1, seconds)) {
            Subtree child = Subtree.ofNode(List.of(firstChild.withChildIndex(random.nextInt(firstChild.childCount()))));
            nodeCount += task.searchBoundTree(tree, child, total.createSlice(SAMPLE_WORK_UNITS))
                    .nodeCount();
        }
        long millis = stopwatch.elapsed().toMillis();
        return 1000 * total.getUsed() / millis + " " + 1000 * nodeCount / millis;
    }
}
