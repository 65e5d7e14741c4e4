package io.roundpack.cli.verify;

import static io.roundpack.verifier.VerificationException.checkCondition;

import com.google.errorprone.annotations.FormatMethod;
import io.roundpack.check.BoundCheck;
import io.roundpack.check.InputCheck;
import io.roundpack.check.ProofTasks;
import io.roundpack.cli.ClusterOptions;
import io.roundpack.cli.Console;
import io.roundpack.formats.output.SiteFiles;
import io.roundpack.formats.output.SiteIndex;
import io.roundpack.model.BadInputException;
import io.roundpack.model.ObjectiveUnit;
import io.roundpack.model.Plan;
import io.roundpack.model.Workload;
import io.roundpack.output.Json;
import io.roundpack.output.OutputDirectory;
import io.roundpack.planning.ClaimText;
import io.roundpack.result.ResultAudit;
import io.roundpack.result.ResultLedger;
import io.roundpack.result.StoredProof;
import io.roundpack.runtime.TaskCode;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.RunReader;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.ledger.ProofChecker.ProofCounts;
import io.roundpack.verifier.output.ArithmeticBound;
import io.roundpack.verifier.output.AuditedOutput;
import io.roundpack.verifier.output.MoveBoundCheck;
import io.roundpack.verifier.output.SiteAudit;
import io.roundpack.verifier.proto.HostClaims;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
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
    private static final Duration JOB_TIME_LIMIT = Duration.ofHours(12);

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
        for (Path runDirectory : SiteIndex.findRunDirectories(directory)) {
            OutputDirectory.readRunFile(runDirectory);
        }
        Path resultFile = directory.resolve(SiteFiles.RESULT_FILE_NAME);
        byte[] result = Files.isRegularFile(resultFile) ? Files.readAllBytes(resultFile) : null;
        try {
            if (SiteIndex.holdsFleet(directory)) {
                verifyFleet(SiteIndex.readIndex(directory));
            } else {
                verifyRun(directory);
            }
            return ExitCode.OK;
        } catch (VerificationException e) {
            if (result != null && !AtomicFiles.hasContent(resultFile, result)) {
                throw new IOException(
                        "Another command has just changed the result in " + directory + ". Repeat this one.", e);
            }
            Console.printError("Verification of " + directory + " failed: " + e.getMessage());
            return ExitCode.SOFTWARE;
        }
    }

    private void verifyFleet(SiteIndex index) throws IOException, InterruptedException {
        List<Plan> plans = new ArrayList<>();
        int lowerBound = 0;
        for (Path runDirectory : index.listRunDirectories(directory)) {
            String name = "Cluster "
                    + BadInputException.quoteText(index.clusterNames().get(plans.size()));
            Console.printLine(name + ", in " + runDirectory);
            try {
                AuditedOutput output = verifyRun(runDirectory);
                plans.add(output.plan());
                lowerBound += ArithmeticBound.convertToHosts(output.plan().getWorkload(), output.lowerBound());
            } catch (VerificationException e) {
                throw new VerificationException(e, name);
            }
        }
        SiteAudit.auditSite(directory, index, plans);
        InputCheck.checkNextHosts(directory, plans);
        Map<String, Object> total = Json.readObject(directory.resolve(SiteFiles.RESULT_FILE_NAME));
        if (total.containsKey("migrations_lower_bound")
                && !total.containsKey("proof_check")
                && !Objects.equals(total.get("gap"), 0)) {
            Console.printWarning(
                    "Release 0.2.0 wrote the total migrations_lower_bound, which holds only for plans that use no more hosts in any cluster.");
        }
        printFormatted(
                "Verified the total of %d clusters, which share no host: %d hosts, lower bound %d.",
                plans.size(), plans.stream().mapToInt(Plan::getHostCount).sum(), lowerBound);
        if (total.containsKey("cost")) {
            printFormatted(
                    "Verified the total cost of %s, and its lower bound %s.",
                    String.valueOf(total.get("cost")), String.valueOf(total.get("cost_lower_bound")));
        }
    }

    private AuditedOutput verifyRun(Path runDirectory) throws IOException, InterruptedException {
        ResultLedger ledger = ResultLedger.readLedger(runDirectory);
        RunReader store = ledger.store();
        AuditedRun run = ledger.run();
        AuditedOutput output = ledger.auditFiles();
        if (inputFile != null) {
            checkInputFile(output, inputFile, runDirectory);
        }
        boolean coversExactDemands = ResultAudit.auditResult(runDirectory, store, run, output);
        printAudit(run, output);
        Workload workload = output.plan().getWorkload();
        int lowerBound = output.lowerBound();
        workload.getSource().describeRounding().ifPresent(Console::printLine);
        workload.describeHostSizes().ifPresent(Console::printLine);
        boolean dependsOnRounding = BoundCheck.dependsOnRounding(workload, lowerBound);
        if (dependsOnRounding && !coversExactDemands) {
            Console.printWarning(
                    "An earlier release wrote this result, and its bound is proven only for the rounded demands."
                            + " Resume the run to get one for the exact demands.");
        } else if (dependsOnRounding) {
            AuditedRun claims = BoundCheck.selectClaims(
                    workload, ResultAudit.selectBoundRounds(runDirectory, store, run), lowerBound);
            try {
                claims.storedBounds().forEach(bound -> claims.rules().checkArithmetic(bound.certificate()));
                if (full) {
                    proveBounds(claims, "for the exact demands", lowerBound);
                }
            } catch (VerificationException e) {
                throw new VerificationException(
                        e, "lower_bound (" + lowerBound + ") is not proven for the exact demands");
            }
        }
        boolean isRefuted = StoredProof.isRefuted(runDirectory);
        boolean isOwed = !full
                && "owed"
                        .equals(Json.readObject(runDirectory.resolve(SiteFiles.RESULT_FILE_NAME))
                                .get("proof_check"));
        boolean needsSearch = !isRefuted && run.needsSearch();
        if (isRefuted) {
            Console.printLine("The search's bound was refuted, so the result states only bounds that need no search.");
        } else if (needsSearch) {
            String claims = "price certificates in the ledger: "
                    + run.listPriceBounds().size() + ", closed packing subtrees: " + run.closedSubtreeCount();
            if (full) {
                proveBounds(run, claims, lowerBound);
            } else {
                printFormatted("Not checked without --full: the searches behind the bounds (%s).", claims);
            }
        }
        if (!isRefuted) {
            checkMoveClaims(run, output);
        }
        printLimitBound(runDirectory, workload.getObjectiveUnit());
        int objective = output.plan().getObjective();
        ObjectiveUnit unit = workload.getObjectiveUnit();
        printFormatted(
                "Verified: %s, lower bound %s, %s%s%s. The bound %s.",
                ClaimText.describeObjective(workload, objective),
                unit.formatQuantity(lowerBound),
                objective == lowerBound && !(isOwed && needsSearch)
                        ? "optimal"
                        : "gap " + unit.toScaledInteger(objective - lowerBound),
                dependsOnRounding && !coversExactDemands ? " for the rounded demands" : "",
                ArithmeticBound.limitToAnySize(workload, lowerBound) < lowerBound ? " for the smallest host size" : "",
                needsSearch && !full
                        ? "holds if the recorded searches were correct"
                        : "is proved independently of the solver");
        return output;
    }

    /** {@link ResultAudit} has compared the fields with the verifier's own bound. */
    private static void printLimitBound(Path runDirectory, ObjectiveUnit unit) throws IOException {
        Map<String, Object> result = Json.readObject(runDirectory.resolve(SiteFiles.RESULT_FILE_NAME));
        Object bound = result.get(unit.getBoundField() + "_within_max_moves");
        if (bound != null) {
            printFormatted(
                    "The lower bound within --max-moves %s is %s.", String.valueOf(result.get("max_moves")), bound);
        }
    }

    private void checkMoveClaims(AuditedRun run, AuditedOutput output) throws IOException, InterruptedException {
        List<HostClaims> claims =
                new MoveBoundCheck(output.plan().getWorkload(), run.readRefinement(output.manifest())).listClaims();
        if (claims.isEmpty()) {
            return;
        }
        int claimCount = claims.stream().mapToInt(HostClaims::getClaimsCount).sum();
        if (full) {
            printFormatted(
                    "Re-proved the bound on moves (host values: %,d, knapsack nodes: %,d).",
                    claimCount,
                    runTasks(new ProofTasks(run.selectMoveClaims(claims))).nodeCount());
        } else {
            printFormatted(
                    "Not checked without --full: the searches behind the bound on moves (host values: %,d).",
                    claimCount);
        }
    }

    /** Releases differ in how they read a file, so a run of an earlier one need not follow from it. */
    private static void checkInputFile(AuditedOutput output, Path file, Path runDirectory) throws IOException {
        Optional<String> difference =
                InputCheck.compareInputFile(file, output.plan().getWorkload());
        if (difference.isEmpty()) {
            printFormatted("Checked the input: %s and the recorded options yield instance.json.", file);
            return;
        }
        String codeVersion = OutputDirectory.readRunFile(runDirectory)
                .getDefinition()
                .getSpec()
                .getCodeVersion();
        checkCondition(
                TaskCode.isEarlierRelease(codeVersion),
                "instance.json does not follow from %s and the recorded options. %s",
                file,
                difference.get());
        printFormatted("Checked only the hash of the input: the run has %s.", TaskCode.describeVersion(codeVersion));
        Console.printWarning(
                "The plan may not fit the real VMs. Solve the file again, since this release reads it differently"
                        + " or its hosts file has changed. "
                        + difference.get());
    }

    private static void printAudit(AuditedRun run, AuditedOutput output) {
        Plan plan = output.plan();
        printFormatted(
                "Checked the placement: %,d VMs on %,d hosts meet every usable capacity, group, pin, host rule and host state.",
                plan.getWorkload().getInputVms().size(), plan.getHostCount());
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
        ProofCounts counts = runTasks(tasks);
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

    private ProofCounts runTasks(ProofTasks tasks) throws IOException, InterruptedException {
        if (cluster.hasMasters()) {
            try (ClusterClient client = cluster.getCluster().openClient()) {
                return tasks.checkWithJobs(Runtime.getRuntime().availableProcessors(), client::runJob, JOB_TIME_LIMIT);
            }
        }
        return tasks.checkInProcess(Runtime.getRuntime().availableProcessors());
    }

    @FormatMethod
    private static void printFormatted(String format, Object... arguments) {
        Console.printLine(String.format(Locale.ROOT, format, arguments));
    }
}
