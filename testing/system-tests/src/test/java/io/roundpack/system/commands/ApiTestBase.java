package io.roundpack.system.commands;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.RunResult;
import io.roundpack.result.ResultAudit;
import io.roundpack.result.ResultLedger;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Runs of the hard instance through the Java API, in the test's process. */
abstract class ApiTestBase extends CommandTestBase {
    static final InputOptions HOST =
            InputOptions.forHost(Map.of("a", "1000", "b", "1000", "c", "1000", "d", "1000", "e", "1000"));

    Run createRun(SolveOptions options) throws IOException {
        Workload workload = WorkloadReader.readWorkload(harness.resolvePath("hard.vbp"), InputOptions.NONE);
        return Run.create(
                workload,
                output.directory(),
                options.setPlanningOverride(planning -> planning.withBudgetRange(1, 1_000_000)));
    }

    @CanIgnoreReturnValue
    RunResult solveRun(SolveOptions options) throws IOException, InterruptedException {
        try (Run run = createRun(options.setWorkerCount(1))) {
            return run.solve(round -> {});
        }
    }

    @CanIgnoreReturnValue
    RunResult resumeRun(SolveOptions options) throws IOException, InterruptedException {
        try (Run run = Run.open(output.directory(), options)) {
            return run.solve(round -> {});
        }
    }

    /** Returns the hashes of the files in the output directory whose names match {@code pattern}. */
    Map<Path, String> hashOutput(String pattern) throws IOException {
        return Maps.filterKeys(
                hashFiles(output.directory()),
                path -> path.getFileName().toString().matches(pattern));
    }

    Map<Path, String> hashResultFiles() throws IOException {
        return hashOutput(".*\\.(csv|json|html|tmp)|result\\.pb");
    }

    /** Applies the checks of {@code verify} to the run in {@code directory}. */
    static void auditDirectory(Path directory) throws IOException {
        ResultLedger ledger = ResultLedger.readLedger(directory);
        var unused = ResultAudit.auditResult(directory, ledger.store(), ledger.run(), ledger.auditFiles());
    }

    /** Returns VMs on half-empty hosts of each of {@code clusterCount} clusters. Round 0 leaves a gap. */
    Path writeCurrentHosts(int clusterCount, int vmCount) throws IOException {
        Random random = new Random(1);
        List<String> lines = new ArrayList<>(List.of("name,a,b,c,d,e,current_host,cluster"));
        for (int index = 0; index < clusterCount * vmCount; index++) {
            lines.add("vm%d,%s,esx%d,c%d"
                    .formatted(index, Ints.join(",", random.ints(5, 50, 333).toArray()), index / 3, index / vmCount));
        }
        return Files.write(harness.resolvePath("current-hosts.csv"), lines);
    }

    Run createRunWithCurrentHosts(int vmCount, SolveOptions options) throws IOException {
        return Run.create(
                WorkloadReader.readWorkload(writeCurrentHosts(1, vmCount), HOST),
                output.directory(),
                options.setWorkerCount(1));
    }
}
