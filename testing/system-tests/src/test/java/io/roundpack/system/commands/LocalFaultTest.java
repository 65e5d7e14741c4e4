package io.roundpack.system.commands;

import static io.roundpack.system.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.system.harness.RealTime;
import io.roundpack.system.harness.RoundpackProcess;
import io.roundpack.system.harness.RunOutput;
import java.io.IOException;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LocalFaultTest extends CommandTestBase {
    @Test
    void killsDuplicatesAndAResumeChangeNoRound() throws IOException {
        RunOutput cleanOutput = new RunOutput(harness.resolvePath("clean"));
        RoundpackProcess clean = startSolve(cleanOutput, "--max-rounds=8");
        // The launch delay keeps the run from finishing before the faults.
        RoundpackProcess faulty = startSolve(
                output, "--max-rounds=8", "--duplicate-attempts", "--launch-delay=300ms", "--launch-cost=0s");
        output.waitForRound(1);
        assertThat(faulty.getHandle().children()).isNotEmpty().allMatch(ProcessHandle::destroyForcibly);
        output.waitForRound(3);
        faulty.killProcessTree();
        assertThat(readStatus(output).get("state").textValue()).isEqualTo("interrupted");

        harness.runCommand("resume", output, "--duplicate-attempts");

        clean.expectExit(0);
        assertThat(output.readStateDigests()).hasSize(9).isEqualTo(cleanOutput.readStateDigests());
        assertThat(output.readRounds())
                .allMatch(round -> round.get("attempts").intValue()
                        >= 2 * round.get("tasks").intValue());
        HARD_INSTANCE.checkResult(output);
        harness.runCommand("verify", output);
    }

    @Test
    void workersExitWhenTheCommandIsKilled() {
        RoundpackProcess solve = startSolve(output);
        output.waitForRound(1);
        List<ProcessHandle> workers = solve.getHandle().children().toList();
        assertThat(workers).isNotEmpty();

        solve.kill();

        // An orphan that init has not reaped still counts as alive, but has no command.
        waitUntil(
                "the workers' exit",
                () -> workers.stream()
                        .allMatch(worker -> worker.info().command().isEmpty()));
    }

    @Test
    @RealTime
    void reportsThatNoSearchRanByTheDeadlineIfEveryWorkerHangs() throws IOException {
        Instant deadline = Instant.now().plusSeconds(10);
        RoundpackProcess solve = startSolve(output, "--deadline=10s");
        Set<ProcessHandle> workers = new HashSet<>();
        try {
            waitUntil("the command's exit", () -> {
                solve.getHandle()
                        .children()
                        .filter(workers::add)
                        .forEach(worker -> RoundpackProcess.sendSignal(worker, "STOP"));
                return !solve.getHandle().isAlive();
            });
        } finally {
            workers.forEach(ProcessHandle::destroyForcibly);
        }

        assertThat(workers).isNotEmpty();
        assertThat(solve.expectExit(5).readStdout()).contains("no search ran");
        assertThat(solve.readStderr()).containsPattern("warning: .*no search ran");
        assertThat(HARD_INSTANCE.checkResult(output).get("stop_reason").textValue())
                .isEqualTo("deadline_without_search");
        assertResultWrittenBy(deadline);
        assertThat(readStatus(output).get("next_command").textValue()).contains("resume", "--deadline");

        harness.runCommand(
                "resume",
                output,
                "--deadline=10m",
                "--max-rounds=" + output.readRounds().size());
        assertThat(HARD_INSTANCE.checkResult(output).get("complete_tasks").intValue())
                .isPositive();
    }
}
