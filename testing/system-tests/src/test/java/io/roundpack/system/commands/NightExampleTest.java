package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.system.harness.Distribution;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NightExampleTest extends CommandTestBase {
    /** Records the command and its first argument, and ends an apply as one whose window is over. */
    private static final String LAUNCHER = """
            #!/bin/sh
            echo "$1 $2" >>calls
            [ "$1" = apply ] && touch "$2/apply/result.json"
            exit 3
            """;

    /** An apply that sends SIGTERM to the script, and ends only after it has got that signal itself. */
    private static final String STOPPED_LAUNCHER = """
            #!/bin/sh
            trap 'sleep 1; echo "$1 was stopped" >>calls; exit 3' TERM
            kill -TERM "$PPID"
            for _ in $(seq 300); do sleep 0.1; done
            """;

    private void writeFile(String name, String content) throws IOException {
        Path file = harness.resolvePath("nights").resolve(name);
        Files.createDirectories(file.getParent());
        Files.writeString(file, content);
    }

    private void runNight(String launcherText, int expectedStatus) throws IOException {
        Path launcher = harness.writeProgram("launcher", launcherText);
        Path script = Distribution.findInstallation().resolve("examples/night/run-night");
        harness.startProcess(List.of("env", "ROUNDPACK=" + launcher, script.toString()), "nights")
                .expectExit(expectedStatus);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "The outcome is unknown of: migrate",
                "The outcome is unknown of: power-on",
                "Not confirmed: migrate",
                "Host \"h2\" may still be disabled."
            })
    void aNightFirstEndsTheApplyThatAnEarlierOneLeftUnfinished(String problem) throws IOException {
        writeFile("2020-01-01/run/apply/journal.jsonl", "");
        writeFile("2020-01-01/run/apply/result.json", "");
        writeFile("2020-01-02/run/apply/journal.jsonl", "");
        if (!problem.isEmpty()) {
            writeFile("2020-01-02/run/apply/result.json", problem);
        }

        runNight(LAUNCHER, 3);

        assertThat(harness.resolvePath("calls")).hasContent("apply nights/2020-01-02/run\nexport --driver");
    }

    @ParameterizedTest
    @ValueSource(strings = {"The outcome is unknown of: power-off", "Not confirmed: disable"})
    void aPowerOffThatFailedOnTwoNightsIsRepeatedOnTheThird(String problem) throws IOException {
        writeFile("2020-01-01/run/apply/journal.jsonl", "");
        writeFile("2020-01-01/run/apply/result.json", problem);
        writeFile("2020-01-02/run/apply/journal.jsonl", "");
        writeFile("2020-01-02/run/apply/result.json", "");

        runNight(LAUNCHER, 3);

        assertThat(harness.resolvePath("calls"))
                .content()
                .as("the calls of the third night")
                .contains("apply nights/2020-01-01/run");
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 2"})
    void onlyANightThatCanBeContinuedLaterDelaysTheNext(int status, int expectedCallCount) throws IOException {
        writeFile("2020-01-01/run/apply/journal.jsonl", "");

        runNight("#!/bin/sh\necho \"$1\" >>calls\nexit " + status + "\n", status);

        assertThat(Files.readAllLines(harness.resolvePath("calls"))).hasSize(expectedCallCount);
    }

    @Test
    void aStopReachesTheApplyOfAnEarlierNight() throws IOException {
        writeFile("2020-01-01/run/apply/journal.jsonl", "");

        runNight(STOPPED_LAUNCHER, 1);

        assertThat(harness.resolvePath("calls")).hasContent("apply was stopped");
    }

    @Test
    void aSolveThatWasKilledDuringItsSetupIsRepeated() throws IOException {
        LocalDate today = LocalDate.now(ZoneId.systemDefault());
        for (LocalDate date : List.of(today, today.plusDays(1))) {
            writeFile(date + "/input/vms.csv", "");
            writeFile(date + "/run/.lock", "");
        }

        runNight(LAUNCHER, 3);

        assertThat(harness.resolvePath("calls")).content().startsWith("solve ");
    }

    @ParameterizedTest
    @CsvSource({"cancelled, false, resume", "cancelled, true, apply", "deadline, false, apply"})
    void aSolveThatWasStoppedIsResumedUntilApplyHasBegun(String stopReason, boolean hasJournal, String expectedCommand)
            throws IOException {
        LocalDate today = LocalDate.now(ZoneId.systemDefault());
        for (LocalDate date : List.of(today, today.plusDays(1))) {
            writeFile(date + "/input/vms.csv", "");
            writeFile(date + "/run/run.pb", "");
            writeFile(date + "/run/result.json", "{\n  \"stop_reason\" : \"" + stopReason + "\"\n}");
            writeFile(date + "/run/apply/result.json", "");
            if (hasJournal) {
                writeFile(date + "/run/apply/journal.jsonl", "");
            }
        }

        runNight(LAUNCHER, 3);

        assertThat(harness.resolvePath("calls")).content().startsWith(expectedCommand + " ");
    }
}
