package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.RunOutcome;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.StopReason;
import io.roundpack.engine.merge.CertificateChecker;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.DirectoryStatus;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RunResult;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.runtime.TaskCode;
import io.roundpack.runtime.VerifierChecks;
import io.roundpack.store.DirectoryRunStore;
import io.roundpack.store.RunStore;
import io.roundpack.system.exactness.MalformedCertificateProblem.Source;
import io.roundpack.system.harness.RunOutput;
import io.roundpack.verifier.ledger.LedgerAudit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** First fit decreasing needs three hosts for these VMs, and two suffice, so the planted bound of 3 is false. */
class MalformedCertificateTest {
    private static final String VMS = "name,cpu\na,5\nb,4\nc,4\nd,3\ne,2\nf,2\n";
    private static final int OPTIMUM = 2;

    private Path output;
    private RunStore store;

    @BeforeEach
    void createRun(@TempDir Path directory) throws IOException {
        output = directory.resolve("run");
        Workload workload = WorkloadReader.readWorkload(
                Files.writeString(directory.resolve("vms.csv"), VMS), InputOptions.forHost(Map.of("cpu", "10")));
        Run.create(
                        workload,
                        output,
                        new SolveOptions()
                                .setWorkerCount(1)
                                .setHeuristicsDisabled(true)
                                .setPlanningOverride(planning -> planning.withBudgetRange(1, 1)))
                .close();
        store = DirectoryRunStore.open(output.resolve(OutputDirectory.STORE_NAME));
    }

    private RunOutcome runDriver(Source source, Function<ByteString, CertificateChecker> checkerFactory)
            throws Exception {
        SearchTaskFunction function = new SearchTaskFunction(
                TaskCode.getVersion(),
                definition -> new MalformedCertificateProblem(definition, source),
                checkerFactory);
        return new InProcessBackend(function, 1, InProcessBackend.Faults.NONE)
                .createDriver(store)
                .startRun(
                        RunOptions.fromSpec(OutputDirectory.readRunFile(output)
                                .getDefinition()
                                .getSpec()),
                        RunLimits.NONE.withMaxRound(1000),
                        round -> {});
    }

    @ParameterizedTest
    @EnumSource
    void theDriverDropsTheCertificateAndFindsTheOptimum(Source source) throws Exception {
        RunOutcome outcome = runDriver(source, VerifierChecks::parseProblem);

        assertThat(outcome.stopReason()).isEqualTo(StopReason.OPTIMAL);
        assertThat(outcome.incumbent().objective()).isEqualTo(OPTIMUM);
        assertThat(LedgerAudit.auditRun(store).manifests()).allMatch(manifest -> manifest.getLowerBound() <= OPTIMUM);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "INITIAL_BOUND")
    void aCommittedFalseBoundIsNotReported(Source source) throws Exception {
        RunOutcome outcome = runDriver(source, definition -> CertificateChecker.ACCEPT_ALL);
        assertThat(outcome.lastRound().lowerBound()).as("the committed bound").isGreaterThan(OPTIMUM);

        assertThat(DirectoryStatus.readStatus(output).lastRound().orElseThrow().lowerBound())
                .isEqualTo(OPTIMUM);
        Manifest uncheckedManifest = new CommittedRun(store)
                .readManifest(outcome.lastRound().round()).toBuilder()
                        .clearCertificatesChecked()
                        .build();
        assertThat(TaskCode.createTaskFunction().findRootDefect(uncheckedManifest, store))
                .isPresent();
        RunResult result;
        try (Run run = Run.open(output, new SolveOptions())) {
            result = run.solve(round -> {});
        }

        assertThat(result.getLowerBound()).isEqualTo(OPTIMUM);
        assertThat(result.stop().reason()).isEqualTo(StopReason.FAILED);
        assertThat(result.stop().cause()).contains("order must list each");
        RunOutput files = new RunOutput(output);
        assertThat(files.readResult().get("status").textValue()).isEqualTo("feasible");
        assertThat(files.readRounds())
                .isNotEmpty()
                .allMatch(round -> round.get("lower_bound").intValue() == OPTIMUM);
    }
}
