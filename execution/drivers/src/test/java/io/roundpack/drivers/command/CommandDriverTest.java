package io.roundpack.drivers.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.roundpack.drivers.Action.HostChange;
import io.roundpack.drivers.Action.Migration;
import io.roundpack.drivers.ActionFailedException;
import io.roundpack.model.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommandDriverTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final HostChange DISABLE = new HostChange(HostChange.Kind.DISABLE, "a");

    private Path directory;

    @BeforeEach
    void setDirectory(@TempDir Path temporaryDirectory) {
        directory = temporaryDirectory;
    }

    private CommandDriver createDriver(String script) throws IOException {
        Path program = Files.createTempFile(
                directory,
                "driver ",
                "",
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        return new CommandDriver(Files.writeString(program, "#!/bin/sh\ncd \"$(dirname \"$0\")\"\n" + script + "\n"));
    }

    @Test
    void namesArriveAsTheyAre() throws IOException, InterruptedException {
        Migration move = new Migration("web; echo $(id) 'x' *", "--help", "a \"b\"");

        createDriver("printf '%s\\n' \"$@\" >arguments").performAction(move, TIMEOUT);

        assertThat(Files.readAllLines(directory.resolve("arguments"))).isEqualTo(move.listArguments());
    }

    @Test
    void anExitStatusIsAFailureButATimeoutOrASignalLeavesTheOutcomeUnknown() {
        assertThatThrownBy(() ->
                        createDriver("printf 'no\\033 room\\n' >&2; exit 3").performAction(DISABLE, TIMEOUT))
                .isInstanceOf(ActionFailedException.class)
                .hasMessage("The program exited with status 3. Its output: no room");
        assertThatThrownBy(() -> createDriver("sleep 600").performAction(DISABLE, Duration.ofMillis(50)))
                .isExactlyInstanceOf(IOException.class)
                .hasMessageContaining("timeout");
        assertThatThrownBy(() -> createDriver("kill -9 $$").performAction(DISABLE, TIMEOUT))
                .isExactlyInstanceOf(IOException.class);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, true", "124, false", "127, true", "255, false"})
    void aFailureIsRecordedAfterTheCallerHasLeft(int status, boolean isFailure) throws IOException {
        CommandDriver driver = createDriver("until [ -e release ]; do sleep 0.05; done; exit " + status);
        Migration move = new Migration("web", "a", "b");
        Path failureFile = directory.resolve("it's $HOME");

        Thread.currentThread().interrupt();
        assertThatThrownBy(() -> driver.performRecordedAction(move, TIMEOUT, failureFile))
                .isInstanceOf(InterruptedException.class);
        await().atMost(TIMEOUT).until(() -> driver.listRunningActions().contains(move));
        Files.createFile(directory.resolve("release"));
        await().atMost(TIMEOUT).until(() -> driver.listRunningActions().isEmpty());

        if (isFailure) {
            assertThat(failureFile).hasContent("The program exited with status " + status + ".");
        } else {
            assertThat(failureFile).doesNotExist();
        }
    }

    @Test
    void aFailureAfterSigtermToAllProcessesIsReported() throws IOException {
        CommandDriver driver = createDriver("trap 'exit 1' TERM; touch started; while :; do sleep 0.05; done");
        FutureTask<Boolean> call = new FutureTask<>(() -> {
            driver.performRecordedAction(new Migration("web", "a", "b"), TIMEOUT, directory.resolve("failure"));
            return true;
        });
        new Thread(call).start();
        await().atMost(TIMEOUT).until(() -> Files.exists(directory.resolve("started")));

        ProcessHandle.current()
                .descendants()
                .filter(process -> process.info().commandLine().orElse("").contains(directory.toString()))
                .toList()
                .forEach(ProcessHandle::destroy);

        assertThatThrownBy(call::get).hasCauseInstanceOf(ActionFailedException.class);
        assertThat(directory.resolve("failure")).exists();
    }

    @Test
    void aMoveReadsNoStartupFileOfTheShell() throws IOException, InterruptedException {
        Path startupFile = Files.writeString(directory.resolve(".bashrc"), "exit 9\n");
        ProcessBuilder builder = new SupervisedProgram(Path.of("/bin/true"))
                .createBuilder(List.of(), TIMEOUT, Optional.of(directory.resolve("failure")));
        builder.environment()
                .putAll(Map.of(
                        "HOME",
                        directory.toString(),
                        "SSH_CLIENT",
                        "x",
                        "SHLVL",
                        "0",
                        "BASH_ENV",
                        startupFile.toString()));

        assertThat(builder.start().waitFor()).isZero();
    }

    @Test
    void theInventoryMayListRunningMigrations() throws IOException, InterruptedException {
        String script = "printf '%s\\n\"web,1\",a,b\\n' >\"$2/running-migrations.csv\"";

        assertThat(createDriver(script.replace("%s", "vm,from_host,to_host")).writeInventory(directory, TIMEOUT))
                .containsExactly(new Migration("web,1", "a", "b"));
        assertThatThrownBy(() -> createDriver(script.replace("%s", "vm,to_host,from_host"))
                        .writeInventory(directory, TIMEOUT))
                .hasMessageContaining("expected the columns");
        assertThatThrownBy(() -> createDriver(script.replace("%s", "\"vm")).writeInventory(directory, TIMEOUT))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("no valid CSV");
    }

    @Test
    void aCredentialWhoseKeyIsCutFromTheOutputIsReplaced() {
        assertThatThrownBy(() -> createDriver("printf 'password=hunter2 %0990d' 0; exit 1")
                        .performAction(DISABLE, TIMEOUT))
                .hasMessageNotContaining("hunter2")
                .hasMessageContaining("*** 000");
    }

    @Test
    void aProgramThatCannotRunIsBadInput() {
        assertThatThrownBy(() -> new CommandDriver(directory.resolve("absent"))).isInstanceOf(BadInputException.class);
    }
}
