package io.roundpack.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryRunStoreTest extends RunStoreContract {
    @TempDir
    private Path temporaryDirectory;

    @Override
    protected RunStore createStore(CrashPoints crashPoints) throws IOException {
        return DirectoryRunStore.open(getStoreDirectory(), crashPoints);
    }

    @Override
    protected RunStore reopenStore() throws IOException {
        return DirectoryRunStore.open(getStoreDirectory());
    }

    @Test
    void everyFlippedByteAndEveryTruncationIsReportedByFileName() throws IOException {
        writeTwoRounds();
        for (Path file : listPaths().stream().filter(Files::isRegularFile).toList()) {
            byte[] original = Files.readAllBytes(file);
            for (int offset = 0; offset < original.length; offset++) {
                byte[] flipped = original.clone();
                flipped[offset] ^= (byte) 0x80;
                for (byte[] damaged : List.of(flipped, Arrays.copyOf(original, offset))) {
                    Files.write(file, damaged);
                    assertThatThrownBy(this::readEverything)
                            .isInstanceOf(IOException.class)
                            .hasMessageContaining(file.toString());
                }
            }
            Files.write(file, original);
        }
        readEverything();
    }

    @Test
    void missingLogEntryIsNotReadAsTheEndOfTheLog() throws IOException {
        writeTwoRounds();
        Path entry = getStoreDirectory().resolve("log/00000001.entry");
        Files.delete(entry);

        assertThatThrownBy(this::readEverything).hasMessageContaining(entry + " is missing");
    }

    @Test
    void readOnlyOpenCreatesNothing() {
        assertThatThrownBy(this::readEverything).hasMessageContaining("format is missing");
        assertThat(getStoreDirectory()).doesNotExist();
    }

    @Test
    void everyFileIsOwnerOnly() throws IOException {
        writeTwoRounds();
        for (Path path : listPaths()) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                    .as("%s", path)
                    .endsWith("------");
        }
    }

    @Test
    void newEpochCollectsUncommittedPacks() throws IOException {
        writeTwoRounds();
        RunStore store = reopenStore();
        PackDirectory packs = new PackDirectory(getStoreDirectory().resolve("packs"));
        store.putBlobs(store.acquireEpoch(), List.of(createBlob("uncommitted")));
        assertThat(packs.listPacks()).hasSize(3);

        store.acquireEpoch();

        assertThat(packs.listPacks()).hasSize(2);
        readEverything();
    }

    @Test
    void concurrentDriversGetDistinctEpochs() throws Exception {
        Callable<Long> driver = () -> reopenStore().acquireEpoch();
        ExecutorService executor = Executors.newFixedThreadPool(8);
        List<Long> epochs = new ArrayList<>();
        try {
            for (Future<Long> epoch : executor.invokeAll(Collections.nCopies(40, driver))) {
                epochs.add(epoch.get());
            }
        } finally {
            executor.shutdown();
        }
        assertThat(epochs).hasSize(40).doesNotHaveDuplicates();
    }

    private Path getStoreDirectory() {
        return temporaryDirectory.resolve("store");
    }

    private List<Path> listPaths() throws IOException {
        try (Stream<Path> paths = Files.walk(getStoreDirectory())) {
            return paths.toList();
        }
    }

    private void writeTwoRounds() throws IOException {
        RunStore store = reopenStore();
        long epoch = store.acquireEpoch();
        writeRound(store, epoch, 0, createBlob("first"));
        writeRound(store, epoch, 1, createBlob("second"));
    }

    private void readEverything() throws IOException {
        RunReader reader = DirectoryRunStore.openReadOnly(getStoreDirectory());
        for (Commit commit : reader.listCommits(0)) {
            reader.readBlobs(commit.blobIds());
        }
    }
}
