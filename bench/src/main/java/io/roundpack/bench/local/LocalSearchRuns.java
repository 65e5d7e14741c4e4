package io.roundpack.bench.local;

import io.roundpack.model.InputOptions;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.packing.local.FirstFitDecreasing;
import io.roundpack.packing.local.LocalSearch;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.VolumeBound;
import io.roundpack.search.WorkBudget;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command line of the local search benchmark. */
@Command(
        name = "local.LocalSearchRuns",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Runs the local search from first fit decreasing, on one thread.")
public final class LocalSearchRuns implements Runnable {
    @Parameters(arity = "1..*", paramLabel = "FILE.vbp")
    List<Path> files = new ArrayList<>();

    @Option(names = "--seconds", description = "The work budget of each run.")
    double seconds = 6;

    @Option(names = "--seeds", description = "The number of runs per file.")
    int seedCount = 1;

    @Option(names = "--target", description = "Stop at this many hosts if the volume bound is lower.")
    int targetHostCount = 1;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new LocalSearchRuns()).execute(arguments));
    }

    @Override
    public void run() {
        files.forEach(this::searchFile);
    }

    private void searchFile(Path file) {
        PackingNode node = new RootTypes(
                        WorkloadReader.readWorkload(file, InputOptions.NONE).getInstance())
                .getNode();
        int target =
                Math.max(targetHostCount, VolumeBound.createCertificate(node).getBound());
        List<Pattern> start = FirstFitDecreasing.packItems(node);
        System.out.printf("%s: first fit decreasing %d, target %d%n", file, start.size(), target);
        for (int seed = 1; seed <= seedCount; seed++) {
            WorkBudget budget = new WorkBudget((long) (seconds * WorkBudget.UNITS_PER_SECOND));
            long startNanos = System.nanoTime();
            List<Pattern> patterns =
                    LocalSearch.reduceHosts(node, start, target, seed, budget).orElse(start);
            System.out.printf(
                    "  seed %d: %d hosts, work %.3f s, wall %.3f s%n",
                    seed,
                    patterns.size(),
                    (double) budget.getUsed() / WorkBudget.UNITS_PER_SECOND,
                    (System.nanoTime() - startNanos) / 1e9);
        }
    }
}
