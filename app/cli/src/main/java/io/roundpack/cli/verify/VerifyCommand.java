package io.roundpack.cli.verify;

import com.google.errorprone.annotations.FormatMethod;
import io.roundpack.cli.ClusterOptions;
import io.roundpack.cli.Console;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Plan;
import io.roundpack.model.files.FleetIndex;
import io.roundpack.output.OutputDirectory;
import io.roundpack.runtime.SolverCountTree;
import io.roundpack.runtime.TaskCode;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.store.DirectoryRunStore;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.ledger.LedgerAudit;
import io.roundpack.verifier.ledger.ProofChecker;
import io.roundpack.verifier.ledger.ProofChecker.ProofCounts;
import io.roundpack.verifier.output.AuditedOutput;
import io.roundpack.verifier.output.FleetAudit;
import io.roundpack.verifier.proto.ProofTask;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "verify",
        description = "Check the placement and the proof in an output directory.",
        footer = {
            "  roundpack verify runs/tonight",
            "  roundpack verify runs/tonight --full --input vms.csv",
            "  roundpack verify runs/tonight --full --cluster m1:7400,m2:7400,m3:7400"
        })
public final class VerifyCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIR", description = "The output directory. It is only read.")
    private Path directory;

    @Option(
            names = "--full",
            description = "Also re-prove every bound with the verifier's own search. "
                    + "This can take as much processor time as the run.")
    private boolean full;

    @Option(names = "--input", paramLabel = "FILE", description = "Also check that the run solved this file.")
    private @Nullable Path inputFile;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (cluster.hasMasters() && !full) {
            throw new BadInputException(
                    "--cluster requires --full, since only re-proving the bounds runs as a batch job.");
        }
        // Rejects a directory that holds no run as bad input.
        for (Path runDirectory : FleetIndex.findRunDirectories(directory)) {
            OutputDirectory.readRunFile(runDirectory);
        }
        try {
            if (FleetIndex.holdsFleet(directory)) {
                verifyFleet(FleetIndex.readIndex(directory));
            } else {
                verifyRun(directory);
            }
            return ExitCode.OK;
        } catch (VerificationException e) {
            Console.printError("Verification of " + directory + " failed: " + e.getMessage());
            return ExitCode.SOFTWARE;
        }
    }

    private void verifyFleet(FleetIndex index) throws IOException, InterruptedException {
        List<Plan> plans = new ArrayList<>();
        int lowerBound = 0;
        for (Path runDirectory : index.listRunDirectories(directory)) {
            String name = "Cluster "
                    + BadInputException.quoteText(index.clusterNames().get(plans.size()));
            Console.printLine(name + ", in " + runDirectory);
            try {
                AuditedOutput output = verifyRun(runDirectory);
                plans.add(output.plan());
                lowerBound += output.manifest().getLowerBound();
            } catch (VerificationException e) {
                throw new VerificationException(e, name);
            }
        }
        FleetAudit.auditFleet(directory, index, plans);
        printFormatted(
                "Verified the total of %d clusters, which share no host: %d hosts, lower bound %d.",
                plans.size(), plans.stream().mapToInt(Plan::getHostCount).sum(), lowerBound);
    }

    private AuditedOutput verifyRun(Path runDirectory) throws IOException, InterruptedException {
        AuditedRun run =
                LedgerAudit.auditRun(DirectoryRunStore.openReadOnly(runDirectory.resolve(OutputDirectory.STORE_NAME)));
        AuditedOutput output = AuditedOutput.auditFiles(runDirectory, run);
        printAudit(run, output);
        output.plan().getWorkload().getSource().describeRounding().ifPresent(Console::printLine);
        if (inputFile != null) {
            checkInputFile(output, inputFile);
        }
        boolean needsSearch = !run.listPriceBounds().isEmpty() || run.closedSubtreeCount() > 0;
        if (needsSearch) {
            String claims = "price certificates in the ledger: "
                    + run.listPriceBounds().size() + ", closed packing subtrees: " + run.closedSubtreeCount();
            if (full) {
                proveBounds(run, claims, output.manifest().getLowerBound());
            } else {
                printFormatted("Not checked without --full: the searches behind the bounds (%s).", claims);
            }
        }
        int hostCount = output.plan().getHostCount();
        int lowerBound = output.manifest().getLowerBound();
        printFormatted(
                "Verified: %d hosts, lower bound %d, %s. The bound %s.",
                hostCount,
                lowerBound,
                hostCount == lowerBound ? "optimal" : "gap " + (hostCount - lowerBound),
                needsSearch && !full
                        ? "holds if the recorded searches were correct"
                        : "is proved independently of the solver");
        return output;
    }

    private static void checkInputFile(AuditedOutput output, Path file) throws IOException {
        Optional<String> difference = output.checkInputFile(file);
        printFormatted(
                "Checked the input: %s and the recorded options yield instance.json%s.",
                file, difference.isPresent() ? ", but only as release 0.1.0 read the file" : "");
        difference.ifPresent(text -> Console.printWarning(
                "The plan may not fit the real VMs: release 0.1.0 read a kilobyte as 1,000 bytes and dropped unknown"
                        + " columns. Solve the file again, since this release reads it differently. " + text));
    }

    private static void printAudit(AuditedRun run, AuditedOutput output) {
        Plan plan = output.plan();
        printFormatted(
                "Checked the placement: %,d VMs on %,d hosts meet every usable capacity, group, pin and host state.",
                plan.getWorkload().getVms().size(), plan.getHostCount());
        printFormatted(
                "Checked the ledger of rounds 0 to %d: hashes, manifest chain, incumbents, coverage of each tree's root, bound arithmetic.",
                run.manifests().size() - 1);
        printFormatted(
                "Checked against the ledger: result.json (round %d), instance.json, rounds.jsonl, root-prices.json%s.",
                output.manifest().getRound(),
                plan.getWorkload().hasCurrentHosts() ? ", migrations.csv, hosts.csv" : "");
        if (plan.isOrdered()) {
            Console.printLine("Replayed the " + plan.listMigrations().size() + " moves of migrations.csv in "
                    + plan.countSteps() + " steps: each can be made, and they lead to the placement.");
        }
    }

    private void proveBounds(AuditedRun run, String claims, int lowerBound) throws IOException, InterruptedException {
        ProofTasks tasks = new ProofTasks(run);
        ProofCounts counts = runTasks(run, tasks.iterateTasks());
        long skippedCount = tasks.getSkippedSubtreeCount();
        printFormatted(
                "Re-proved every bound%s (%s; certificates in all: %,d, knapsack nodes: %,d).",
                skippedCount == 0 ? "" : " except those of " + skippedCount + " subtrees that another build closed",
                claims,
                counts.certificateCount(),
                counts.nodeCount());
        if (skippedCount > 0 && tasks.computeRootBound() < lowerBound) {
            throw new IOException("No defect was found, but this build proves a lower bound of only "
                    + tasks.computeRootBound() + ". The bound " + lowerBound + " also depends on " + skippedCount
                    + " closed packing subtrees, whose replay needs " + tasks.describeRequiredBuilds() + ".");
        }
    }

    private ProofCounts runTasks(AuditedRun run, Iterator<ProofTask> tasks) throws IOException, InterruptedException {
        if (cluster.hasMasters()) {
            try (ClusterClient client = cluster.getCluster().openClient()) {
                return ClusterProof.proveBounds(run, tasks, client);
            }
        }
        return new ProofChecker(
                        run.rules(),
                        run.records().blobs(),
                        TaskCode.createTaskFunction()::replayTask,
                        SolverCountTree::new)
                .checkTasks(tasks, Runtime.getRuntime().availableProcessors());
    }

    @FormatMethod
    private static void printFormatted(String format, Object... arguments) {
        Console.printLine(String.format(Locale.ROOT, format, arguments));
    }
}
