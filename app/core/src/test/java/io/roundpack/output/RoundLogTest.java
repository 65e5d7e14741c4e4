package io.roundpack.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ObjectiveUnit;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.store.DirectoryRunStore;
import io.roundpack.store.RunReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RoundLogTest {
    @Test
    void failedAppendLeavesNoPartialLine(@TempDir Path directory) throws Exception {
        Workload workload = WorkloadReader.readFleet(
                        Files.writeString(directory.resolve("vms.csv"), "name,cpu\na,6\nb,6\nc,7\nd,7\n"),
                        InputOptions.forHost(Map.of("cpu", "10")))
                .get(0);
        try (Run run = Run.create(workload, directory.resolve("run"), new SolveOptions().setWorkerCount(1))) {
            var unused = run.solve(round -> {});
        }

        String firstLine = Files.readAllLines(directory.resolve("run").resolve(RoundLog.FILE_NAME))
                        .get(0) + "\n";

        Process process = new ProcessBuilder(
                        "prlimit",
                        "--fsize=" + (firstLine.length() + 10),
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:-UsePerfData",
                        "-cp",
                        System.getProperty("java.class.path"),
                        OversizedAppend.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        Path file = directory.resolve(RoundLog.FILE_NAME);
        assertThat(process.waitFor()).isNotZero();
        assertThat(output).contains("Cannot write " + file);
        assertThat(file).hasBinaryContent(firstLine.getBytes(UTF_8));
    }

    /** Appends round 0, which replaces the file, and then the rounds that exceed the limit on the size of files. */
    static final class OversizedAppend {
        private OversizedAppend() {}

        public static void main(String[] arguments) throws IOException {
            Path directory = Path.of(arguments[0]);
            RunReader store = DirectoryRunStore.openReadOnly(directory.resolve("run/store"));
            AtomicInteger commitCount = new AtomicInteger();
            RunReader growingStore = Reflection.newProxy(
                    RunReader.class,
                    (proxy, method, values) ->
                            method.getName().equals("countCommits") ? commitCount.get() : method.invoke(store, values));
            RoundLog log =
                    new RoundLog(directory, DirectoryLock.acquireLock(directory), growingStore, 0, ObjectiveUnit.HOSTS);
            for (int count : new int[] {1, store.countCommits()}) {
                commitCount.set(count);
                var unused = log.appendNewRounds();
            }
        }
    }
}
