package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.roundpack.api.Backend;
import io.roundpack.api.FleetRun;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.engine.StopReason;
import io.roundpack.formats.output.SiteIndex;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.DirectoryLock;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.proto.RunFile;
import io.roundpack.service.master.MasterNode;
import io.roundpack.store.Blob;
import io.roundpack.store.RunStore;
import io.roundpack.store.WriteRejectedException;
import io.roundpack.system.harness.InProcessMaster;
import io.roundpack.system.harness.RoundpackProcess;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

/** A run changes only the directory that it has locked, and only until it is closed. */
class DirectoryOwnershipTest extends ApiTestBase {
    @Test
    void aRunWhoseDirectoryIsMovedLeavesTheNextRunAtThatPathAlone() throws IOException, InterruptedException {
        Path path = output.directory();
        Path next = harness.resolvePath("next");
        Path moved = harness.resolvePath("moved");
        createRun(new SolveOptions()).close();
        Files.move(path, next);
        Map<Path, String> files = new ConcurrentHashMap<>();

        try (Run run = createRun(new SolveOptions().setWorkerCount(1).setMaxRounds(3))) {
            assertThatThrownBy(() -> run.solve(round -> {
                        try {
                            if (round.round() == 1) {
                                Files.move(path, moved);
                                Files.move(next, path);
                                files.putAll(hashFiles(path));
                            }
                        } catch (IOException e) {
                            throw new UncheckedIOException(e);
                        }
                    }))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("was moved or deleted");
            assertThat(DirectoryLock.isLocked(moved)).isTrue();
            assertThat(DirectoryLock.isLocked(path)).isFalse();
        }

        assertThat(hashFiles(path)).isEqualTo(files);
        try (Run run = Run.open(moved, new SolveOptions().setMaxRounds(1))) {
            assertThat(run.solve(round -> {}).lastRound().round()).isPositive();
        }
        auditDirectory(moved);
    }

    @Test
    void aThreadThatOutlivesItsRunChangesNoFile() throws IOException {
        createRun(new SolveOptions()).close();
        RunFile runFile = OutputDirectory.readRunFile(output.directory());
        OutputDirectory directory = OutputDirectory.openRun(output.directory(), runFile);
        RunStore store = directory.getStore();
        long epoch = store.acquireEpoch();
        directory.close();
        Map<Path, String> files = hashFiles(output.directory());

        assertThatThrownBy(() -> store.putBlobs(epoch, List.of(Blob.of(ByteString.copyFromUtf8("late")))))
                .isInstanceOf(WriteRejectedException.class);
        assertThatThrownBy(store::acquireEpoch).isInstanceOf(WriteRejectedException.class);
        assertThatThrownBy(() ->
                        directory.writeRunFile(runFile.toBuilder().setMaxGap(7).build()))
                .isInstanceOf(WriteRejectedException.class);

        assertThat(hashFiles(output.directory())).isEqualTo(files);
    }

    @Test
    void aDirectoryStaysLockedWhileItsOwnerCopiesIt() throws IOException {
        Path copy = harness.resolvePath("copy");
        try (Run unused = createRun(new SolveOptions().setMaxRounds(0))) {
            for (Path path : listPaths(output.directory())) {
                Files.copy(path, copy.resolve(output.directory().relativize(path)));
            }

            assertThat(harness.startCommand("resume", output).expectExit(1).readStderr())
                    .contains("is locked");
            assertThat(readStatus(copy).get("state").textValue()).isEqualTo("interrupted");
        }
    }

    @Test
    void aCommandThatReadItsSettingsBeforeAnotherOneChangedThemIsRefused() throws IOException {
        createRun(new SolveOptions()).close();
        SolveOptions options = new SolveOptions().setBackendSelector(backend -> {
            Run.open(output.directory(), new SolveOptions().setMaxGap(7)).close();
            return backend;
        });

        assertThatThrownBy(() -> Run.open(output.directory(), options).close()).hasMessageContaining("Another command");

        assertThat(OutputDirectory.readRunFile(output.directory()).getMaxGap()).isEqualTo(7);
    }

    @Test
    void aResumeChangesNoSnapshotOfHardLinks() throws IOException, InterruptedException {
        solveRun(new SolveOptions().setMaxRounds(0));
        Path snapshot = harness.resolvePath("snapshot");
        for (Path path : listPaths(output.directory())) {
            Path link = snapshot.resolve(output.directory().relativize(path));
            if (Files.isDirectory(path)) {
                Files.createDirectory(link);
            } else {
                Files.createLink(link, path);
            }
        }

        resumeRun(new SolveOptions().setMaxRounds(1));

        auditDirectory(snapshot);
        auditDirectory(output.directory());
    }

    @Test
    void anInterruptedFleetKeepsItsTotals() throws IOException, InterruptedException {
        solveFleet();

        try (FleetRun fleet = FleetRun.open(output.directory(), new SolveOptions())) {
            Thread caller = Thread.currentThread();
            assertThatThrownBy(() -> fleet.solve(name -> {
                        caller.interrupt();
                        return round -> {};
                    }))
                    .isInstanceOf(InterruptedException.class);
        }

        harness.runCommand("verify", output);
        assertThat(output.directory().resolve("next-hosts.csv")).exists();
    }

    @Test
    void statusAsksForNewTotalsAfterACommandOnOneCluster() throws IOException, InterruptedException {
        solveFleet();
        for (Path cluster : SiteIndex.readIndex(output.directory()).listRunDirectories(output.directory())) {
            try (Run run = Run.open(cluster, new SolveOptions())) {
                assertThat(run.solve(round -> {}).stop().reason()).isEqualTo(StopReason.OPTIMAL);
            }
        }

        assertThat(readStatus(output).get("next_command").textValue()).contains(" resume ");
    }

    /** A FIFO shows when the command has opened run.pb, which a resume with another backend then replaces. */
    @Test
    void statusWorksWhileARunLeavesItsCluster() throws Exception {
        try (TestCluster cluster = new TestCluster(harness, 1);
                MasterNode unused = InProcessMaster.startMaster(cluster)) {
            solveRun(new SolveOptions().setBackend(cluster.getBackend()).setMaxRounds(0));
            Path file = output.directory().resolve("run.pb");
            byte[] clusterSettings = Files.readAllBytes(file);
            Run.open(output.directory(), new SolveOptions().setBackend(Backend.createDefault()))
                    .close();
            Path localSettings = Files.move(file, harness.resolvePath("local.pb"));
            assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor())
                    .isZero();

            RoundpackProcess status = harness.startCommand("status", output);
            try (OutputStream fifo = Files.newOutputStream(file)) {
                Files.move(localSettings, file, StandardCopyOption.ATOMIC_MOVE);
                fifo.write(clusterSettings);
            }

            status.expectExit(0);
        }
    }

    /** Leaves the results of round 0. */
    private void solveFleet() throws IOException, InterruptedException {
        try (FleetRun fleet = FleetRun.create(
                WorkloadReader.readFleet(writeCurrentHosts(2, 12), HOST),
                output.directory(),
                new SolveOptions().setWorkerCount(1))) {
            fleet.cancel();
            fleet.solve(name -> round -> {});
        }
    }
}
