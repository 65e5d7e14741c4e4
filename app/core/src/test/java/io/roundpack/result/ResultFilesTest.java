package io.roundpack.result;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.engine.StopReason;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.DirectoryStatus;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RunResult;
import io.roundpack.output.Stop;
import io.roundpack.output.proto.RunFile;
import io.roundpack.report.ReportHtml;
import io.roundpack.store.DirectoryRunStore;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.ledger.LedgerAudit;
import io.roundpack.verifier.output.AuditedOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultFilesTest {
    private final Path directory;
    private final Workload workload;
    private final RunResult result;

    ResultFilesTest(@TempDir Path parent) throws Exception {
        directory = parent.resolve("run");
        workload = WorkloadReader.readWorkload(
                Files.writeString(parent.resolve("vms.csv"), "name,cpu\na,6\nb,6\n"),
                InputOptions.forHost(Map.of("cpu", "10")));
        try (Run run = Run.create(workload, directory, new SolveOptions().setWorkerCount(1))) {
            result = run.solve(round -> {});
        }
    }

    private AuditedOutput auditFiles() throws IOException {
        return AuditedOutput.auditFiles(
                directory, LedgerAudit.auditRun(DirectoryRunStore.openReadOnly(directory.resolve("store"))));
    }

    @Test
    void resultSurvivesAReportThatExhaustsTheHeap() throws IOException {
        Files.delete(directory.resolve("placement.csv"));
        Files.delete(directory.resolve("result.json"));
        RunFile runFile = OutputDirectory.readRunFile(directory);

        try (OutputDirectory output = OutputDirectory.openRun(directory, runFile)) {
            ResultFiles files = new ResultFiles(output, report -> {
                throw new OutOfMemoryError("Java heap space");
            });
            ResultBuilder builder = new ResultBuilder(output, workload);
            files.publishResult(builder.buildResult(
                    builder.preparePlan(Duration.ZERO), result.stop(), result.bound(), result.wallTime()));
        }

        assertThat(auditFiles().plan().getHostCount()).isEqualTo(2);
        assertThat(directory.resolve("report.html")).doesNotExist();
    }

    /** An abandoned result may occupy the pool that formats the reports of large runs. */
    @Test
    void theReportOfARestatedResultNeedsNoOtherThread(@TempDir Path parent) throws Exception {
        Workload large = WorkloadReader.readWorkload(
                Files.writeString(
                        parent.resolve("large.csv"),
                        IntStream.range(0, 5000)
                                .mapToObj("vm%d,1\n"::formatted)
                                .collect(joining("", "name,cpu\n", ""))),
                InputOptions.forHost(Map.of("cpu", "100")));
        Path path = parent.resolve("large");
        try (Run run = Run.create(large, path, new SolveOptions().setWorkerCount(1))) {
            run.solve(round -> {});
        }
        AtomicReference<Thread> formattingThread = new AtomicReference<>();

        try (OutputDirectory output = OutputDirectory.openRun(path, OutputDirectory.readRunFile(path))) {
            ResultFiles files = new ResultFiles(output, report -> {
                formattingThread.set(Thread.currentThread());
                return ReportHtml.formatReport(report);
            });
            DeliveredResult staged =
                    new ResultBuilder(output, large).readResult().orElseThrow();
            DeliveredResult restated = new DeliveredResult(
                    staged.record().toBuilder().setIndex(2).build(),
                    staged.result().withStop(new Stop(StopReason.DEADLINE)));
            files.publishResult(files.restateFiles(files.prepareFiles(Delivery.of(staged)), Delivery.of(restated)));
        }

        assertThat(formattingThread).hasValue(Thread.currentThread());
    }

    @Test
    void editedResultFilesAreNotReadBackAsState() throws Exception {
        Files.writeString(directory.resolve("result.json"), "damaged");
        Files.writeString(directory.resolve("placement.csv"), "name,host\na,0\nb,0\n");

        try (Run run = Run.open(directory, new SolveOptions())) {
            assertThat(run.solve(round -> {}).getHostCount()).isEqualTo(2);
        }
        assertThat(DirectoryStatus.readStatus(directory).stop()).contains(result.stop());
    }

    @Test
    void verifierRejectsAPlanForAnInputWithoutCurrentHosts() throws IOException {
        for (Map.Entry<String, String> added : Map.of(
                        "migrations.csv", "name,from_host,to_host,step\na,1,0,1\n",
                        "hosts.csv", "host,action\n0,power_off\n")
                .entrySet()) {
            Path file = Files.writeString(directory.resolve(added.getKey()), added.getValue());
            assertThatThrownBy(this::auditFiles)
                    .isInstanceOf(VerificationException.class)
                    .hasMessageContaining(added.getKey() + " exists");
            Files.delete(file);
        }
        Path json = directory.resolve("result.json");
        Files.writeString(json, Files.readString(json).replace("\"gap\"", "\"migrations\":0,\"gap\""));

        assertThatThrownBy(this::auditFiles).hasMessageContaining("result.json has migrations");
    }
}
