package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.api.SolveOptions;
import io.roundpack.check.CheckedBound;
import io.roundpack.engine.StopReason;
import io.roundpack.model.Outcome;
import io.roundpack.runtime.TaskCode;
import io.roundpack.system.harness.ProcessHarness;
import io.roundpack.system.harness.StoredResults;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Results that were edited consistently, with all their hashes. */
class ForgedRecordTest {
    private static final String PRICED_INPUT = "name,cpu\na,6\nb,6\nc,7\nd,7\n";
    private static final Map<String, String> HOST = Map.of("cpu", "10");

    @TempDir
    private Path parent;

    @Test
    void aSearchForHostsMustBeInTheLedger() throws Exception {
        LocalRun run = LocalRun.readInput(parent, PRICED_INPUT, HOST);
        run.commitRounds(TaskCode.createTaskFunction(), 0);
        assertThat(run.writeResult(createPassedBound(3)).getOutcome()).isEqualTo(Outcome.NOT_SEARCHED);
        run.auditFiles();

        StoredResults.forgeResult(run.directory(), record -> record.setSearchMissing(false));

        assertThatThrownBy(run::auditFiles).hasMessageContaining("states a search for hosts");
    }

    @Test
    void theProofCheckMustSuitTheClaims() throws Exception {
        LocalRun run = LocalRun.readInput(parent, PRICED_INPUT, HOST);
        assertThat(run.solveRun(new SolveOptions()).stop().reason()).isEqualTo(StopReason.OPTIMAL);

        StoredResults.forgeResult(
                run.directory(), record -> record.getBoundBuilder().setStatus("OWED"));
        assertThatThrownBy(run::auditFiles).hasMessageContaining("the proof check has not passed");

        // Otherwise the searches behind this bound would not be repeated.
        StoredResults.forgeResult(
                run.directory(), record -> record.getBoundBuilder().setStatus("FAILED"));
        assertThatThrownBy(run::auditFiles).hasMessageContaining("lower_bound");
    }

    @Test
    void otherValidRestartsDifferFromTheStoredResult() throws Exception {
        Files.writeString(parent.resolve("hosts.csv"), "name,cpu,keep_on\nh1,10,true\nh2,10,true\nh3,10,true\n");
        Files.writeString(parent.resolve("vms.csv"), "name,cpu,current_host\na,4,h1\nb,4,h2\nc,4,h3\n");
        Path output = parent.resolve("run");
        try (ProcessHarness harness = new ProcessHarness(parent)) {
            harness.runCommand(
                    "solve",
                    "vms.csv",
                    "--hosts=hosts.csv",
                    "--tolerate-failures=1",
                    "--workers=1",
                    "--output",
                    output);
            Path file = output.resolve("restarts.csv");
            String restarts = Files.readString(file);
            Files.writeString(
                    file,
                    restarts.contains("a,h1,h2")
                            ? restarts.replace("a,h1,h2", "a,h1,h3")
                            : restarts.replace("a,h1,h3", "a,h1,h2"));

            assertThat(harness.startCommand("verify", output).expectExit(1).readStderr())
                    .contains("restarts.csv differs from the stored result");
        }
    }

    private static CheckedBound createPassedBound(int hostCount) {
        return new CheckedBound(hostCount, CheckedBound.Status.PASSED, "", Duration.ZERO, false);
    }
}
