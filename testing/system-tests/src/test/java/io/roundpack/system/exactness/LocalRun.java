package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.check.CheckedBound;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.StopReason;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RunResult;
import io.roundpack.output.Stop;
import io.roundpack.result.ResultAudit;
import io.roundpack.result.ResultBuilder;
import io.roundpack.result.ResultFiles;
import io.roundpack.store.DirectoryRunStore;
import io.roundpack.store.RunReader;
import io.roundpack.system.harness.RunOutput;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.ledger.LedgerAudit;
import io.roundpack.verifier.output.AuditedOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/** A run of a small CSV file through the Java API. */
record LocalRun(Workload workload, Path directory) {
    static LocalRun readInput(Path parent, String table, Map<String, String> host) throws IOException {
        return readInput(parent, table, InputOptions.forHost(host));
    }

    static LocalRun readInput(Path parent, String table, InputOptions options) throws IOException {
        Path file = Files.writeString(Files.createTempFile(parent, "vms", ".csv"), table);
        return new LocalRun(WorkloadReader.readWorkload(file, options), Path.of(file + ".run"));
    }

    RunResult solveRun(SolveOptions options) throws IOException, InterruptedException {
        try (Run run = Run.create(workload, directory, options.setWorkerCount(1))) {
            return run.solve(round -> {});
        }
    }

    RunResult resumeRun() throws IOException, InterruptedException {
        return resumeRun(new SolveOptions());
    }

    RunResult resumeRun(SolveOptions options) throws IOException, InterruptedException {
        try (Run run = Run.open(directory, options)) {
            return run.solve(round -> {});
        }
    }

    /** Creates the run, and commits the rounds up to {@code maxRound} that {@code function} computes, but no result. */
    void commitRounds(SearchTaskFunction function, int maxRound) throws IOException, InterruptedException {
        Run.create(workload, directory, new SolveOptions().setWorkerCount(1)).close();
        RunOptions options = RunOptions.fromSpec(
                OutputDirectory.readRunFile(directory).getDefinition().getSpec());
        new InProcessBackend(function, 1, InProcessBackend.Faults.NONE)
                .createDriver(DirectoryRunStore.open(directory.resolve(OutputDirectory.STORE_NAME)))
                .startRun(options, RunLimits.NONE.withMaxRound(maxRound), report -> {});
    }

    /** Writes the result of the last round, as a command does whose proof check had the verdict {@code bound}. */
    RunResult writeResult(CheckedBound bound) throws IOException {
        try (OutputDirectory output = openDirectory()) {
            ResultBuilder builder = new ResultBuilder(output, workload);
            return new ResultFiles(output)
                    .publishResult(builder.buildResult(
                            builder.preparePlan(Duration.ZERO), new Stop(StopReason.MAX_ROUNDS), bound, Duration.ZERO));
        }
    }

    OutputDirectory openDirectory() throws IOException {
        return OutputDirectory.openRun(directory, OutputDirectory.readRunFile(directory));
    }

    AuditedRun auditLedger() throws IOException {
        return LedgerAudit.auditRun(openStore());
    }

    /** Applies the checks of {@code verify} to the files. */
    void auditFiles() throws IOException {
        AuditedRun run = auditLedger();
        assertThat(ResultAudit.auditResult(directory, openStore(), run, AuditedOutput.auditFiles(directory, run)))
                .isTrue();
    }

    JsonNode readResult() throws IOException {
        return new RunOutput(directory).readResult();
    }

    JsonNode readPossiblyRefutedResult() throws IOException {
        return new RunOutput(directory).readPossiblyRefutedResult();
    }

    String readReport() throws IOException {
        return Files.readString(directory.resolve("report.html"));
    }

    private RunReader openStore() throws IOException {
        return DirectoryRunStore.openReadOnly(directory.resolve(OutputDirectory.STORE_NAME));
    }
}
