package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.ResultAudit;
import io.roundpack.output.RunResult;
import io.roundpack.store.DirectoryRunStore;
import io.roundpack.store.RunReader;
import io.roundpack.system.harness.RunOutput;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.ledger.LedgerAudit;
import io.roundpack.verifier.output.AuditedOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** A run of a small CSV file through the Java API. */
record LocalRun(Workload workload, Path directory) {
    static LocalRun readInput(Path parent, String table, Map<String, String> host) throws IOException {
        Path file = Files.writeString(Files.createTempFile(parent, "vms", ".csv"), table);
        return new LocalRun(WorkloadReader.readWorkload(file, InputOptions.forHost(host)), Path.of(file + ".run"));
    }

    RunResult solveRun(SolveOptions options) throws IOException, InterruptedException {
        try (Run run = Run.create(workload, directory, options.setWorkerCount(1))) {
            return run.solve(round -> {});
        }
    }

    RunResult resumeRun() throws IOException, InterruptedException {
        try (Run run = Run.open(directory, new SolveOptions())) {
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

    String readReport() throws IOException {
        return Files.readString(directory.resolve("report.html"));
    }

    private RunReader openStore() throws IOException {
        return DirectoryRunStore.openReadOnly(directory.resolve(OutputDirectory.STORE_NAME));
    }
}
